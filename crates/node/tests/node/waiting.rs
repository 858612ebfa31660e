//! Waiting for one payment, by its ID or by its key.

use data_encoding::HEXLOWER;
use serde_json::Value;
use std::borrow::Cow;
use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewire_node::{Refusal, SystemClock, Validator, WallClock};
use tidewire_transaction::{Lifetime, Transaction};

use crate::feeds::{Lines, accept_all, ids, ids_of};
use crate::harness::{Health, TestNode, answer, eventually, payment, room_for_a_crowd};

/// A payload begins with its payee's number.
#[derive(Debug, Default)]
pub struct Payees {
    keys_given: AtomicUsize,
}

impl Validator for Payees {
    fn name(&self) -> &str {
        "payees"
    }

    fn check(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }

    fn key_size(&self) -> Option<usize> {
        Some(4)
    }

    fn key<'a>(&self, transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        self.keys_given.fetch_add(1, SeqCst);
        transaction.payload().get(..4).map(Cow::Borrowed)
    }
}

fn start() -> (TestNode, Arc<Payees>) {
    let rule = Arc::<Payees>::default();
    (TestNode::start_alone(|config| config.validator = Some(rule.clone())), rule)
}

pub fn payment_to(payee: u32) -> Transaction {
    let payload = [&payee.to_be_bytes()[..], payment(400).payload()].concat();
    Transaction::new(SystemClock.unix_ms(), &[], &payload).unwrap()
}

fn key(payee: u32) -> String {
    HEXLOWER.encode(&payee.to_be_bytes())
}

fn path(transaction: &Transaction, wait: &str) -> String {
    format!("/v1/transactions/{}?wait={wait}", transaction.id())
}

#[test]
fn a_waiter_is_answered_when_a_peer_brings_its_transaction_or_as_usual_when_its_time_is_up() {
    let node = TestNode::start(|_| {});
    let (peer, awaited) = (node.start_dialler(None), payment(100));
    let waiters = [(); 2].map(|()| node.begin("GET", &path(&awaited, "5m"), 0));
    let hangs_up = node.begin("GET", &path(&awaited, "5m"), 0);
    eventually("they wait", || node.metric("tidewire_api_waiters") == 3);
    drop(hangs_up);
    eventually("one has gone", || node.metric("tidewire_api_waiters") == 2);
    peer.accept(&awaited);
    for waiter in waiters {
        assert_eq!(answer(waiter), Some((200, awaited.bytes().to_vec())));
    }
    assert_eq!(node.request("GET", &path(&awaited, "5m"), b"").0, 200);

    eventually("it is ready to deny", || {
        let (began, status) = (Instant::now(), node.request("GET", &path(&payment(100), "300ms"), b"").0);
        assert!([404, 503].contains(&status) && began.elapsed() >= Duration::from_millis(300), "{status}");
        status == 404
    });
}

#[test]
fn more_waiters_than_there_are_seats_keep_theirs_and_keep_nobody_out() {
    const COUNT: usize = 2100;
    let _room = room_for_a_crowd();
    let (node, awaited) = (TestNode::start(|_| {}), Vec::from_iter((0..COUNT).map(|_| payment(20))));
    let waiters: Vec<_> = awaited.iter().map(|it| node.begin("GET", &path(it, "5m"), 0)).collect();
    eventually("they wait", || node.metric("tidewire_api_waiters") == COUNT as u64);
    accept_all(&node, &awaited);
    for (waiter, awaited) in waiters.into_iter().zip(awaited) {
        assert_eq!(answer(waiter), Some((200, awaited.bytes().to_vec())));
    }
}

#[test]
fn a_payee_hears_of_its_own_payments_and_no_others_in_every_form() {
    let ((node, _), earlier) = (start(), payment_to(7));
    node.accept(&earlier);
    let mut live = Lines::open(&node, &format!("/v1/admissions?key={}&from=now", key(7)));
    let mut all = Lines::open(&node, &format!("/v1/admissions?key={}", key(7)));
    let first = node.json("GET", &format!("/v1/admissions/page?key={}", key(7)), b"");
    let path = format!("/v1/admissions/page?key={}&wait=5m&after={}", key(7), first["next"].as_str().unwrap());
    let page = node.begin("GET", &path, 0);
    eventually("they wait", || node.metric("tidewire_api_waiters") == 3);

    let mut expected = vec![earlier];
    for _ in 0..20 {
        let payments = [7, 8, 7, 9].map(payment_to);
        accept_all(&node, &payments);
        expected.extend([payments[0].clone(), payments[2].clone()]);
    }
    let listed = node.request("GET", &format!("/v1/admissions?key={}&follow=false", key(7)), b"").1;
    let listed: Vec<Value> = serde_json::Deserializer::from_slice(&listed).into_iter().map(Result::unwrap).collect();
    assert_eq!(sorted(ids(&listed)), sorted(ids_of(&expected)));
    assert_eq!(ids(&all.take(41)), ids(&listed));
    assert_eq!(ids(&live.take(40)), ids(&listed[1..]));
    assert_eq!(ids(first["admissions"].as_array().unwrap()), ids(&listed[..1]));
    let page: Value = serde_json::from_slice(&answer(page).unwrap().1).unwrap();
    assert_eq!(page["admissions"][0]["id"], listed[1]["id"]);
    assert!(node.json("GET", "/v1/admissions?key=07", b"")["detail"].as_str().unwrap().contains("8 hex digits"));
}

#[test]
fn followers_of_a_few_keys_share_one_reading_of_the_log_and_get_their_payments_in_order() {
    const WALLETS: u32 = 100;
    let (node, rule) = start();
    let follow = |wallet| {
        let mut client = node.begin("POST", "/v1/admissions?from=now", 12);
        client.write_all(&[wallet, wallet + WALLETS, wallet].map(u32::to_be_bytes).concat()).unwrap();
        let mut lines = BufReader::new(client).lines().map(Result::unwrap);
        lines.find(String::is_empty).unwrap();
        lines.map(|line| serde_json::from_str::<Value>(&line).unwrap())
    };
    let wallets = Vec::from_iter((0..WALLETS).map(follow));
    let payments = Vec::from_iter((0..4000).rev().map(|number| payment_to(number % (2 * WALLETS))));
    accept_all(&node, &payments);
    for (at, lines) in wallets.into_iter().rev().enumerate() {
        let own = Vec::from_iter(payments[at..].iter().step_by(WALLETS as usize).cloned());
        assert_eq!(ids(&Vec::from_iter(lines.take(own.len()))), ids_of(&own));
    }
    let readings = rule.keys_given.load(SeqCst) / payments.len();
    assert!(readings < WALLETS as usize / 4, "each payment was looked at {readings} times");
}

/// The wait is too short for the watcher, which looks only now and then.
#[test]
fn a_page_for_a_key_does_not_say_that_there_is_no_more_before_all_has_been_looked_at() {
    let (node, _) = start();
    let page = |query: &str| node.json("GET", &format!("/v1/admissions/page?key={}&wait=1ms&{query}", key(7)), b"");
    let mut last = page("from=now");
    for payment in std::iter::repeat_with(|| payment_to(7)).take(30) {
        node.accept(&payment);
        let mut given = Vec::new();
        eventually("there is no more", || {
            last = page(&format!("after={}", last["next"].as_str().unwrap()));
            given.extend(ids(last["admissions"].as_array().unwrap()));
            last["more"] == false
        });
        assert_eq!(given, ids_of(&[payment]));
    }
}

fn sorted(mut ids: Vec<String>) -> Vec<String> {
    ids.sort();
    ids
}

#[test]
fn payees_that_resume_together_after_a_restart_share_one_reading_of_the_log() {
    const PAYEES: u32 = 200;
    let (node, rule) = start();
    let cursor = node.json("GET", "/v1/admissions/page", b"")["next"].as_str().unwrap().to_owned();
    let payments: Vec<_> = (0..20_000).map(payment_to).collect();
    accept_all(&node, &payments);
    let node = node.restart(|_| {});
    let payees = (0..PAYEES).map(|number| number * 99);
    let open = |payee| (payee, Lines::open(&node, &format!("/v1/admissions?key={}&after={cursor}", key(payee))));
    let mut streams: Vec<_> = payees.map(open).collect();
    let later: Vec<_> = streams.iter().map(|(payee, _)| payment_to(*payee)).collect();
    accept_all(&node, &later);
    for ((payee, stream), later) in streams.iter_mut().zip(later) {
        assert_eq!(ids(&stream.take(2)), ids_of(&[payments[*payee as usize].clone(), later]));
    }
    // Each still reads the step that has its payment, which here is a fifteenth of the log.
    assert!(rule.keys_given.load(SeqCst) < payments.len() * PAYEES as usize / 4);
}

const DAY_MS: u64 = 24 * 3_600_000;

/// It has lost its record of the time, so it cannot tell that from a long downtime, and hides all that it holds.
fn restart_a_day_ahead(node: TestNode) -> TestNode {
    let faults = node.faults.clone();
    node.restart(|config| {
        faults.clock_ahead_ms.store(DAY_MS, SeqCst);
        tidewire_node::forget(&config.data_dir, tidewire_node::Memory::Clock).unwrap();
    })
}

#[test]
fn a_lone_node_whose_uptime_shows_that_its_clock_was_set_ahead_hides_nothing() {
    let (mut node, held) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&held);
    for _ in 0..2 {
        let faults = node.faults.clone();
        node = node.restart(|_| faults.clock_ahead_ms.store(DAY_MS, SeqCst));
        assert_eq!(node.request("GET", &path(&held, "0s"), b"").0, 200);
        node.accept(&held);
    }
}

/// The folder is put back as it was before the payment, but for the pool, as a kill at that moment leaves it.
#[test]
fn nor_if_that_came_before_the_time_of_its_first_payment_was_saved() {
    let (node, held) = (TestNode::start(|config| config.listen = None), payment(100));
    let files = ["state", "state.tidewire-copy"].map(|name| node.config.data_dir.join(name));
    let before = files.each_ref().map(|path| std::fs::read(path).ok());
    node.accept(&held);
    let faults = node.faults.clone();
    let node = node.restart(|_| {
        faults.clock_ahead_ms.store(DAY_MS, SeqCst);
        for (path, bytes) in files.iter().zip(before) {
            bytes.map_or_else(|| std::fs::remove_file(path), |bytes| std::fs::write(path, bytes)).unwrap();
        }
    });
    assert_eq!(node.request("GET", &path(&held, "0s"), b"").0, 200);
}

/// L10. No peer has told it the time, so the clock may as well have been put right, or have come up ahead.
#[test]
fn nor_if_that_came_with_a_reboot() {
    let (mut node, held) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&held);
    for (days, is_reboot) in [(1, true), (1, false), (2, true)] {
        let faults = node.faults.clone();
        node = node.restart(|config| {
            faults.clock_ahead_ms.store(days * DAY_MS, SeqCst);
            is_reboot.then(|| crate::harness::reboot(&config.data_dir));
        });
        assert_eq!(node.request("GET", &path(&held, "0s"), b"").0, 200);
        node.accept(&Transaction::new(SystemClock.unix_ms() + days * DAY_MS, &[], b"").unwrap());
    }
}

/// L10. No peer can take it any more, but its OK has promised a `ttl`.
#[test]
fn nor_does_it_deny_that_once_a_peer_has_confirmed_the_later_time() {
    let (node, held, unknown) = (TestNode::start(|_| {}), payment(100), payment(100));
    node.accept(&held);
    let faults = node.faults.clone();
    let node = node.restart(|config| {
        faults.clock_ahead_ms.store(DAY_MS, SeqCst);
        crate::harness::reboot(&config.data_dir);
    });
    let seeds = vec![node.node.listen_address().unwrap().into()];
    let _peer = TestNode::start_ahead(DAY_MS, |config| config.seeds = seeds);
    eventually("it has expired", || node.metric("tidewire_clock_expired_transactions_total") == 1);
    assert_eq!(node.get_when_ready(&path(&unknown, "0s")).0, 404);
    let (status, body) = node.request("GET", &path(&held, "0s"), b"");
    assert!(status == 503 && String::from_utf8_lossy(&body).contains("less than a ttl ago"), "{status}");
}

#[test]
fn nor_does_it_revive_what_it_hid_without_a_record() {
    let (node, expired) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&expired);
    let node = restart_a_day_ahead(node).restart(|_| {});
    assert_eq!(node.request("GET", &path(&expired, "0s"), b"").0, 404);
}

#[test]
fn nor_do_restarts_keep_it_from_believing_that_clock_after_a_lifetime() {
    let lifetime = Lifetime { ttl_ms: 1000, max_clock_error_ms: 1000 };
    let mut node = TestNode::start(|config| (config.listen, config.relay.lifetime) = (None, lifetime));
    eventually("one is accepted", || node.submit(&payment(100)) == "accepted");
    let (faults, mut held) = (node.faults.clone(), payment(100));
    node = node.restart(|_| faults.clock_ahead_ms.store(DAY_MS, SeqCst));
    eventually("one is accepted by the new clock", || {
        held = Transaction::new(SystemClock.unix_ms() + DAY_MS, &[], b"").unwrap();
        node.submit(&held) == "accepted"
    });
    let accepted_at = Instant::now();
    loop {
        let is_overdue = accepted_at.elapsed() > Duration::from_secs(5);
        node = node.restart(|_| {});
        if node.request("GET", &path(&held, "0s"), b"").0 != 200 {
            break;
        }
        assert!(!is_overdue, "it is still served");
        std::thread::sleep(Duration::from_millis(500));
    }
}

/// The wait is longer than the test's client has patience for.
fn assert_waiter_is_served(node: &TestNode, held: &Transaction, bring_back: impl FnOnce()) {
    let waiter = node.begin("GET", &path(held, "5m"), 0);
    eventually("it waits", || node.metric("tidewire_api_waiters") == 1);
    assert_ne!(node.request("GET", &path(held, "0s"), b"").0, 200);
    bring_back();
    assert_eq!(answer(waiter), Some((200, held.bytes().to_vec())));
}

#[test]
fn a_waiter_is_served_once_a_wrong_clock_hides_its_transaction_no_longer() {
    let (node, hidden) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&hidden);
    let node = restart_a_day_ahead(node);
    assert_waiter_is_served(&node, &hidden, || node.faults.clock_ahead_ms.store(0, SeqCst));
}

#[test]
fn a_waiter_is_served_once_the_disk_can_be_read_again() {
    let (node, held) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&held);
    let node = node.restart(|_| {});
    node.faults.set_disk(Health::ReadsFail);
    assert_waiter_is_served(&node, &held, || node.faults.set_disk(Health::Sound));
}

/// A payee is paid while it is away. The node restarts with a wrong clock, the payee resumes, and the clock is put right.
#[test]
fn a_follower_of_a_key_is_given_what_a_wrong_clock_hid_as_any_other_is() {
    for filter in ["limit=1000".into(), format!("key={}", key(7))] {
        let ((node, _), hidden) = (start(), payment_to(7));
        let first = node.json("GET", &format!("/v1/admissions/page?{filter}"), b"");
        node.accept(&hidden);
        let node = restart_a_day_ahead(node);

        let next =
            |page: &Value| format!("/v1/admissions/page?{filter}&wait=3s&after={}", page["next"].as_str().unwrap());
        let waiting = node.begin("GET", &next(&first), 0);
        std::thread::sleep(Duration::from_secs(1));
        node.faults.clock_ahead_ms.store(0, SeqCst);
        node.wait_for(&hidden);
        let mut page: Value = serde_json::from_slice(&answer(waiting).unwrap().1).unwrap();

        let (later, mut given) = (payment_to(7), Vec::new());
        node.accept(&later);
        loop {
            given.extend(page["admissions"].as_array().unwrap().iter().map(|line| line["id"].clone()));
            if given.last().is_some_and(|id| *id == later.id().to_string()) {
                break;
            }
            page = node.json("GET", &next(&page), b"");
        }
        assert_eq!(given, [hidden.id().to_string(), later.id().to_string()], "{filter}");
    }
}

/// Side by side, since each trial spends most of its time stopping its node.
fn ten_times(trial: fn() -> bool) -> [bool; 10] {
    [(); 10].map(|()| std::thread::spawn(trial)).map(|thread| thread.join().unwrap())
}

/// Whether a whole listing of a key has a payment that a wrong clock had hidden.
fn is_listed_again(is_searched_meanwhile: bool) -> bool {
    let ((node, _), hidden) = (start(), payment_to(7));
    node.accept(&hidden);
    let node = restart_a_day_ahead(node);
    let _other_payee = is_searched_meanwhile.then(|| node.begin("GET", &format!("/v1/admissions?key={}", key(9)), 0));
    std::thread::sleep(Duration::from_millis(500));

    node.faults.clock_ahead_ms.store(0, SeqCst);
    // Traffic resumes at once, as it does from peers.
    assert!((0..100_000).any(|_| node.submit(&payment_to(8)) == "accepted"));
    node.wait_for(&hidden);
    std::thread::sleep(Duration::from_millis(500));
    let (path, mut listing) = (format!("/v1/admissions?key={}&follow=false", key(7)), (0, Vec::new()));
    eventually("it lists", || {
        listing = node.request("GET", &path, b"");
        listing.0 == 200
    });
    let mut lines = serde_json::Deserializer::from_slice(&listing.1).into_iter::<Value>();
    lines.any(|line| line.unwrap()["id"] == hidden.id().to_string())
}

#[test]
fn what_a_wrong_clock_hid_is_listed_by_its_key_if_nobody_searched() {
    assert_eq!(ten_times(|| is_listed_again(false)), [true; 10]);
}

#[test]
fn what_a_wrong_clock_hid_is_listed_by_its_key_if_another_payee_searched_meanwhile() {
    assert_eq!(ten_times(|| is_listed_again(true)), [true; 10]);
}
