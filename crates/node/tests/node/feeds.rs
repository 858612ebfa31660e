//! Where the admissions start, and the forms that they come in.

use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewire_node::{POOL_FOLDER, SystemClock, WallClock};
use tidewire_store::{Checkpoint, Store};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, eventually, framed, payment};

/// An answer that is read line by line.
pub struct Lines(BufReader<TcpStream>);

impl Lines {
    /// Returns once the answer has begun.
    pub fn open(node: &TestNode, path: &str) -> Self {
        Self::open_with(node, path, "")
    }

    fn open_with(node: &TestNode, path: &str, headers: &str) -> Self {
        let mut client = TcpStream::connect(node.node.api_address()).unwrap();
        client.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        write!(client, "GET {path} HTTP/1.0\r\n{headers}\r\n").unwrap();
        let mut lines = Self(BufReader::new(client));
        let head = lines.paragraph();
        assert!(head[0].contains("200"), "{head:?}");
        lines
    }

    pub fn take(&mut self, count: usize) -> Vec<Value> {
        (&mut self.0).lines().take(count).map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect()
    }

    /// A head, or an event.
    fn paragraph(&mut self) -> Vec<String> {
        (&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect()
    }
}

pub fn accept_all(node: &TestNode, transactions: &[Transaction]) {
    for batch in transactions.chunks(1000).map(|members| members.iter().flat_map(framed).collect::<Vec<_>>()) {
        eventually("the batch is accepted", || {
            let answer = node.json("POST", "/v1/batches", &batch);
            answer["results"].as_array().is_some_and(|results| results.iter().all(|it| it["code"] == "accepted"))
        });
    }
}

pub fn ids(lines: &[Value]) -> Vec<String> {
    lines.iter().map(|line| line["id"].as_str().unwrap().to_owned()).collect()
}

pub fn ids_of(transactions: &[Transaction]) -> Vec<String> {
    transactions.iter().map(|transaction| transaction.id().to_string()).collect()
}

#[test]
fn a_page_can_start_so_long_ago() {
    let (node, paid) = (TestNode::start(|_| {}), payment(100));
    node.accept(&paid);
    std::thread::sleep(Duration::from_millis(5));
    let count = |ago_ms| {
        node.json("GET", &format!("/v1/admissions/page?from=now-{ago_ms}"), b"")["admissions"].as_array().unwrap().len()
    };
    assert_eq!([0, 600_000, u64::MAX].map(count), [0, 1, 1]);
    node.faults.clock_ahead_ms.fetch_add(100_000, std::sync::atomic::Ordering::SeqCst);
    assert_eq!(count(60_000), 1, "a step of the clock is no time that has passed");
}

#[test]
fn a_stream_starts_now_or_at_a_time_of_admission_whatever_the_stamps() {
    let node = TestNode::start(|_| {});
    let stamped = |ahead_ms| Transaction::new(node.faults.unix_ms().saturating_add_signed(ahead_ms), &[], b"").unwrap();
    let (early, late, future) = (stamped(60_000), stamped(-30_000), stamped(0));
    node.accept(&early);
    let (time_ms, node) = (node.faults.unix_ms() + 1, node.restart(|_| {}));
    let mut from_now = Lines::open(&node, "/v1/admissions?from=now");
    let mut from_the_future = Lines::open(&node, &format!("/v1/admissions?from={}", time_ms + 600_000));
    node.accept(&late);
    let mut from_then = Lines::open(&node, &format!("/v1/admissions?from={time_ms}"));
    node.accept(&future);
    for stream in [&mut from_now, &mut from_then] {
        assert_eq!(ids(&stream.take(2)), ids_of(&[late.clone(), future.clone()]));
    }
    assert_eq!(ids(&Lines::open(&node, "/v1/admissions?from=0").take(1)), ids_of(&[early]));

    node.faults.clock_ahead_ms.store(600_000, SeqCst);
    let last = Transaction::new(node.faults.unix_ms(), &[], b"ten minutes on").unwrap();
    node.accept(&last);
    assert_eq!(ids(&from_the_future.take(1)), ids_of(&[last]));
}

#[test]
fn a_stream_from_a_time_that_has_come_skips_nothing_if_the_clock_is_then_set_back() {
    let node = TestNode::start(|_| {});
    node.faults.clock_ahead_ms.store(30_000, SeqCst);
    let mut stream = Lines::open(&node, &format!("/v1/admissions?from={}", node.faults.unix_ms()));
    node.faults.clock_ahead_ms.store(0, SeqCst);
    let [first, second] = [(); 2].map(|()| payment(100));
    node.accept(&first);
    node.faults.clock_ahead_ms.store(30_000, SeqCst);
    node.accept(&second);
    assert_eq!(ids(&stream.take(1)), ids_of(&[first]));
}

#[test]
fn a_time_that_has_yet_to_come_is_not_forgotten_on_resuming() {
    let node = TestNode::start(|_| {});
    let page = |query: &str| node.json("GET", &format!("/v1/admissions/page?{query}"), b"");
    let mut next = page(&format!("from={}", node.faults.unix_ms() + 600_000))["next"].clone();
    for _ in 0..2 {
        node.accept(&payment(100));
        let early = page(&format!("after={}", next.as_str().unwrap()));
        assert_eq!(early["admissions"], Value::Array(vec![]));
        next = early["next"].clone();
    }

    node.faults.clock_ahead_ms.store(600_000, SeqCst);
    let last = Transaction::new(node.faults.unix_ms(), &[], b"ten minutes on").unwrap();
    node.accept(&last);
    let late = page(&format!("after={}", next.as_str().unwrap()));
    assert_eq!(ids(late["admissions"].as_array().unwrap()), ids_of(&[last]));

    // Another node's clock and order of admission are its own.
    let (other, payment) = (TestNode::start(|_| {}), payment(100));
    other.accept(&payment);
    let moved = other.json("GET", &format!("/v1/admissions/page?after={}", next.as_str().unwrap()), b"");
    assert_eq!(ids(moved["admissions"].as_array().unwrap()), ids_of(&[payment]));
}

#[test]
fn pages_give_what_the_stream_does() {
    let (node, payments) = (TestNode::start_alone(|_| {}), Vec::from_iter((0..2500).map(|_| payment(300))));
    accept_all(&node, &payments[..1500]);
    let node = node.restart(|_| {});
    accept_all(&node, &payments[1500..]);
    let (mut paged, mut after) = (Vec::new(), String::new());
    loop {
        let page = node.json("GET", &format!("/v1/admissions/page?bodies=true&limit=700{after}"), b"");
        let admissions = page["admissions"].as_array().unwrap();
        assert!(admissions.len() <= 700 && page["partial"] == false);
        paged.extend_from_slice(admissions);
        after = format!("&after={}", page["next"].as_str().unwrap());
        if page["more"] == false {
            break;
        }
    }
    assert_eq!(paged, Lines::open(&node, "/v1/admissions?bodies=true").take(2500));
    assert_eq!(
        node.json("GET", &format!("/v1/admissions/page?wait=50ms{after}"), b"")["admissions"],
        Value::Array(vec![])
    );
}

#[test]
fn events_resume_at_the_last_id_even_if_that_was_a_heartbeats() {
    const PATH: &str = "/v1/admissions/events?from=now";
    let (node, payments) = (TestNode::start_alone(|_| {}), [(); 3].map(|()| payment(100)));
    node.accept(&payments[0]);
    let heartbeat = Lines::open(&node, PATH).paragraph();
    assert_eq!(heartbeat[0], "event: heartbeat");
    let mut id = heartbeat[1].clone();
    payments[1..].iter().for_each(|payment| node.accept(payment));
    for payment in &payments[1..] {
        let event = Lines::open_with(&node, PATH, &format!("Last-Event-{id}\r\n")).paragraph();
        let data: Value = serde_json::from_str(event[1].strip_prefix("data: ").unwrap()).unwrap();
        assert_eq!(data["id"], payment.id().to_string());
        id = event[0].clone();
    }
}

#[test]
fn a_node_that_has_yet_to_fetch_the_pool_takes_over_another_nodes_follower_only_if_asked_to_or_alone() {
    let first = TestNode::start_alone(|_| {});
    let mut cursor = String::new();
    eventually("there is a checkpoint", || {
        cursor = first.json("GET", "/v1/admissions/page", b"")["next"].as_str().unwrap().to_owned();
        cursor.contains('~')
    });
    let (began, path) = (Instant::now(), format!("/v1/admissions/page?after={cursor}"));
    let wiped = TestNode::start(|config| config.seeds = vec!["127.0.0.1:1".parse().unwrap()]);
    assert_eq!(wiped.json("GET", &format!("/v1/admissions/page?after={cursor}&partial=true"), b"")["partial"], true);
    assert_eq!(wiped.json("GET", &format!("/v1/admissions/page?after={cursor}AAAA"), b"")["code"], "invalid");
    eventually("it has found no peer", || wiped.json("GET", &path, b"")["code"] != "not_ready");
    assert!(began.elapsed() >= Duration::from_secs(5));
}

fn page_after(node: &TestNode, cursor: &str, query: &str) -> Value {
    let page = node.json("GET", &format!("/v1/admissions/page?after={cursor}{query}"), b"");
    assert!(page["next"].is_string(), "{page}");
    page
}

fn cursor_with_a_checkpoint(node: &TestNode) -> String {
    let mut cursor = String::new();
    eventually("there is a checkpoint", || {
        cursor = node.json("GET", "/v1/admissions/page", b"")["next"].as_str().unwrap().to_owned();
        cursor.contains('~')
    });
    cursor
}

#[test]
fn pages_get_on_though_each_is_from_another_node_and_skip_nothing() {
    let (nodes, common) =
        ([(); 3].map(|()| TestNode::start_alone(|_| {})), Vec::from_iter((0..50).map(|_| payment(100))));
    let (portable, mut all) = (cursor_with_a_checkpoint(&nodes[0]), ids_of(&common));
    for node in &nodes {
        let own = payment(100);
        all.push(own.id().to_string());
        accept_all(node, &[&common[..], &[own]].concat());
    }
    for mut cursor in [portable.split('~').next().unwrap().to_owned(), portable] {
        let mut given = Vec::new();
        for node in nodes.iter().cycle().take(8 * nodes.len()) {
            let page = page_after(node, &cursor, "&limit=10");
            given.extend(ids(page["admissions"].as_array().unwrap()));
            cursor = page["next"].as_str().unwrap().to_owned();
        }
        assert!(all.iter().all(|id| given.contains(id)) && cursor.len() < 500, "{cursor}");
    }
}

#[test]
fn a_single_move_gives_a_cursor_that_earlier_releases_take() {
    let [first, second] = [(); 2].map(|()| TestNode::start_alone(|_| {}));
    let moved = page_after(&second, &cursor_with_a_checkpoint(&first), "");
    assert_eq!(moved["next"].as_str().unwrap().matches('~').count(), 1);
}

#[test]
fn a_node_that_is_behind_says_so_ahead_of_its_lines_and_in_its_pages() {
    let node = TestNode::start(|config| config.seeds = vec!["127.0.0.1:1".parse().unwrap()]).once_told();
    node.accept(&payment(100));
    let lines = Lines::open(&node, "/v1/admissions?heartbeats=true").take(2);
    assert!(lines[0]["behind"] == true && lines[0]["partial"] == true && lines[1]["id"].is_string(), "{lines:?}");
    assert_eq!(Lines::open(&node, "/v1/admissions/events").paragraph()[2], r#"data: {"behind":true,"partial":true}"#);
    assert_eq!(node.json("GET", "/v1/admissions/page", b"")["behind"], true);
}

#[test]
fn a_follower_that_was_away_for_over_a_ttl_is_told() {
    let node = TestNode::start_alone(|_| {});
    let cursor = cursor_with_a_checkpoint(&node);
    assert_eq!(page_after(&node, &cursor, "")["overdue"], false);
    let later = TestNode::start_ahead(7_201_000, |config| config.listen = None);
    assert_eq!(page_after(&later, &cursor, "")["overdue"], true);
    assert_eq!(
        Lines::open(&later, &format!("/v1/admissions?heartbeats=true&after={cursor}")).take(1)[0]["overdue"],
        true
    );
}

#[test]
fn but_not_by_a_clock_that_has_jumped_and_expires_nothing() {
    let node = TestNode::start(|_| {});
    let cursor = cursor_with_a_checkpoint(&node);
    node.faults.clock_ahead_ms.store(10_800_000, SeqCst);
    assert_eq!(page_after(&node, &cursor, "")["overdue"], false);
}

/// W179.
#[test]
fn so_is_one_whose_node_never_got_what_a_peer_had_shown_and_that_has_expired() {
    let node = TestNode::start_alone(|_| {});
    let cursor = cursor_with_a_checkpoint(&node);
    let node = node.restart(|config| {
        let end = (config.relay.lifetime.oldest_alive_ms(SystemClock.unix_ms()) + 1000) / 64;
        let debt = format!("{:064x} 127.0.0.1:1 claimed {end} {}:{end}:5\n", 1, end - 1);
        std::fs::write(config.data_dir.join("debts.txt"), debt).unwrap();
        config.seeds = vec!["127.0.0.1:1".parse().unwrap()];
    });
    eventually("it is told", || page_after(&node, &cursor, "&partial=true")["overdue"] == true);
    assert_eq!(node.json("GET", "/v1/admissions/page", b"")["overdue"], false, "a new one has missed nothing");
}

/// W267. It keeps another peer, and so counts as caught up throughout.
#[test]
fn so_is_one_whose_node_was_parted_from_a_running_peer_for_a_ttl() {
    let short =
        |config: &mut tidewire_node::Config| (config.relay.lifetime.ttl_ms, config.relay.discovers) = (20_000, false);
    let (near, far, detour) =
        (TestNode::start(short), TestNode::start(short), TcpListener::bind("127.0.0.1:0").unwrap());
    let node = TestNode::start(|config| {
        short(config);
        config.seeds = vec![near.node.listen_address().unwrap().into(), detour.local_addr().unwrap().into()];
    });
    std::thread::sleep(Duration::from_secs(30));
    let mut cursor = cursor_with_a_checkpoint(&node);
    crate::harness::forward(detour, far.node.listen_address().unwrap());
    eventually("it is told, though it keeps up", || {
        let page = page_after(&node, &cursor, "&partial=true");
        cursor = page["next"].as_str().unwrap().to_owned();
        page["overdue"] == true
    });
}

/// A node whose pool has payments with so many seconds left to live, in this order.
fn node_with_lives_left(seconds: &[u64]) -> (TestNode, Vec<Transaction>) {
    let mut payments = Vec::new();
    let node = TestNode::start_alone(|config| {
        let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
        let mut pool = Store::open(&config.data_dir.join(POOL_FOLDER), limits, 0).unwrap();
        let now_ms = SystemClock.unix_ms();
        for left in seconds {
            let created_ms = now_ms - limits.lifetime.span_ms() + 1000 * left;
            payments.push(Transaction::new(created_ms, &[], payment(100).payload()).unwrap());
            pool.insert(payments.last().unwrap(), now_ms);
        }
    });
    (node, payments)
}

/// W311.
#[test]
fn so_is_one_that_begins_at_a_time_since_which_something_has_come_and_expired() {
    let before_ms = SystemClock.unix_ms();
    let (node, payments) = node_with_lives_left(&[1, 5_000]);
    let after_ms = SystemClock.unix_ms() + 1;
    eventually("it has expired", || crate::disk::status_of(&node, &payments[0]) == 404);
    let overdue = |from_ms| node.json("GET", &format!("/v1/admissions/page?from={from_ms}"), b"")["overdue"] == true;
    assert_eq!([before_ms, after_ms].map(overdue), [true, false]);
}

/// W309. Nothing tells the stamp of what was damaged.
#[test]
fn so_is_one_that_had_yet_to_read_what_damage_has_taken() {
    let (node, victim) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&payment(100));
    let before = cursor_with_a_checkpoint(&node);
    [&victim, &payment(100)].into_iter().for_each(|it| node.accept(it));
    crate::disk::damage(&node, &victim);
    let node = node.restart(|_| {});
    eventually("it is dropped", || crate::disk::status_of(&node, &victim) != 200);
    eventually("it is told", || page_after(&node, &before, "&partial=true")["overdue"] == true);
    assert_eq!(
        node.json("GET", "/v1/admissions/page?partial=true", b"")["overdue"],
        false,
        "a new one has missed nothing"
    );
}

/// W326.
#[test]
fn even_if_the_node_has_restarted_since_it_mended_that() {
    let (node, victim) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&payment(100));
    let before = cursor_with_a_checkpoint(&node);
    [&victim, &payment(100)].into_iter().for_each(|it| node.accept(it));
    crate::disk::damage(&node, &victim);
    let node = node.restart(|_| {});
    let other = Transaction::new(victim.id().created_ms - 1000, &[], b"").unwrap();
    eventually("it is mended", || crate::disk::status_of(&node, &other) == 404);
    assert_eq!(crate::disk::status_of(&node, &victim), 503);
    let node = node.restart(|_| {}).restart(|_| {});
    assert_eq!(node.json("GET", "/v1/status", b"")["damage_found"], 0);
    eventually("it is told", || page_after(&node, &before, "&partial=true")["overdue"] == true);
}

/// W168. Its last node never had that payment.
#[test]
fn so_is_one_that_moves_within_seconds_if_something_has_expired_meanwhile() {
    let parted = TestNode::start_alone(|_| {});
    let cursor = cursor_with_a_checkpoint(&parted);
    let (node, payments) = node_with_lives_left(&[4, 5_000]);
    let path = format!("/v1/transactions/{}", payments[0].id());
    eventually("it has expired", || node.request("GET", &path, b"").0 == 404);
    assert_eq!(page_after(&node, &cursor, "")["overdue"], true);
}

#[test]
fn so_is_one_that_was_away_for_less_if_something_ahead_of_it_has_expired_and_no_other() {
    let (node, payments) = node_with_lives_left(&[5_000, 600, 5_000]);
    let after_so_many = |count| node.json("GET", &format!("/v1/admissions/page?limit={count}"), b"")["next"].clone();
    let cursors = [1, 2, 3].map(|count| after_so_many(count).as_str().unwrap().to_owned());
    let overdue = |node: &TestNode| cursors.each_ref().map(|cursor| page_after(node, cursor, "")["overdue"] == true);
    assert_eq!(overdue(&node), [false; 3]);

    let later = TestNode::start_ahead(1_000_000, |config| {
        std::fs::create_dir_all(config.data_dir.join(POOL_FOLDER)).unwrap();
        for file in std::fs::read_dir(node.config.data_dir.join(POOL_FOLDER)).unwrap().map(Result::unwrap) {
            let _ = std::fs::copy(file.path(), config.data_dir.join(POOL_FOLDER).join(file.file_name()));
        }
    });
    eventually("it has expired", || {
        later.request("GET", &format!("/v1/transactions/{}", payments[1].id()), b"").0 != 200
    });
    assert_eq!(overdue(&later), [true, false, false]);
    let listing = format!("/v1/admissions?follow=false&partial=true&heartbeats=true&after={}", cursors[0]);
    assert_eq!(Lines::open(&later, &listing).take(1)[0]["overdue"], true);
    assert_eq!(later.json("GET", "/v1/admissions/page", b"")["overdue"], false, "a new one has missed nothing");
}

/// All that any node had admitted by the checkpoint's time would be taken for read.
#[test]
fn a_checkpoint_is_dated_no_later_than_when_its_node_had_last_caught_up() {
    let checkpoint_after = |node: &TestNode, cursor: &str| {
        let cursor = page_after(node, cursor, "&partial=true")["next"].as_str().unwrap().to_owned();
        let taken_at_ms = cursor.split('~').nth(1).unwrap().parse::<Checkpoint>().unwrap().taken_at_ms();
        (cursor, taken_at_ms)
    };
    let is_ready = |node: &TestNode| node.request("GET", "/readyz", b"").0 == 200;
    let seed = TestNode::start(|_| {});
    let mut node = seed.start_dialler(None);
    eventually("it is ready", || is_ready(&node));
    let mut cursor = node.json("GET", "/v1/admissions/page", b"")["next"].as_str().unwrap().to_owned();
    drop(seed);
    eventually("it is cut off", || node.json("GET", "/v1/status", b"")["caught_up"] == false);
    let cut_at_ms = SystemClock.unix_ms();
    for wait in [Duration::from_millis(5500), Duration::from_millis(500)] {
        node.accept(&payment(100));
        cursor = checkpoint_after(&node, &cursor).0;
        std::thread::sleep(wait);
        assert!(checkpoint_after(&node, &cursor).1 <= cut_at_ms);
        node = node.restart(|_| {});
    }

    let seed = TestNode::start(|_| {});
    let node = node.restart(|config| config.seeds.clear());
    checkpoint_after(&node, &cursor);
    let pin = format!("/v1/admin/pins?peer={}", seed.node.listen_address().unwrap());
    assert_eq!(node.request("PUT", &pin, b"").0, 204);
    eventually("it has caught up", || node.json("GET", "/v1/admissions/page?limit=9", b"")["partial"] == false);
    assert!(checkpoint_after(&node, &cursor).1 > cut_at_ms, "it has had everything since");
}
