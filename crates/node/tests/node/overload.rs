//! More clients than a node can serve. Each is owed an answer, and a true one.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{Tap, TestNode, admin_header, answer, eventually, framed, payment, room_for_a_crowd};

/// More than the API has seats for.
const CROWD: usize = 3000;

fn send(node: &TestNode, transaction: &Transaction) -> TcpStream {
    let mut client = node.begin("POST", "/v1/transactions", transaction.size());
    client.write_all(transaction.bytes()).unwrap();
    client
}

fn child_of(parent: &Transaction, payload: &[u8]) -> Transaction {
    Transaction::new(parent.id().created_ms, &[*parent.id()], payload).unwrap()
}

#[test]
fn none_of_a_batch_is_taken_once_the_whole_has_been_refused() {
    let tap = Tap::default();
    let node = TestNode::start_tapped(&tap, |_| {});
    let stall = tap.stall();
    let batch: Vec<u8> = (0..100).flat_map(|_| framed(&payment(100))).collect();
    assert_eq!(node.request("POST", "/v1/batches", &batch).0, 503);
    assert_eq!(node.submit(&payment(100)), "busy");
    drop(stall);
    // The driver serves requests in order, so it has come to those before this one.
    node.accept(&payment(100));
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 1);
}

#[test]
fn a_node_whose_relay_stands_still_says_so_when_asked_how_it_is() {
    let tap = Tap::default();
    let node = TestNode::start_tapped(&tap, |_| {});
    let _stall = tap.stall();
    for (path, asker) in ["/readyz", "/v1/status", "/metrics"].map(|path| (path, node.begin("GET", path, 0))) {
        assert_eq!(answer(asker).map(|(status, _)| status), Some(503), "{path}");
    }
}

#[test]
fn all_who_are_waiting_to_hear_whether_a_node_is_ready_share_one_answer() {
    let _room = room_for_a_crowd();
    let tap = Tap::default();
    let node = TestNode::start_tapped(&tap, |_| {});
    let stall = tap.stall();
    let askers: Vec<_> = (0..500).map(|_| node.begin("GET", "/readyz", 0)).collect();
    assert_eq!(node.request("GET", "/healthz", b"").0, 200);
    let before = tap.ticks();
    drop(stall);
    assert!(askers.into_iter().all(|asker| answer(asker).is_some()));
    assert!(tap.ticks() - before < 250, "it was inspected {} times", tap.ticks() - before);
}

#[test]
fn every_client_in_a_storm_gets_an_answer() {
    let _room = room_for_a_crowd();
    let tap = Tap::default();
    let node = TestNode::start_tapped(&tap, |_| {});
    let stall = tap.stall();
    let clients: Vec<_> = (0..CROWD).map(|_| send(&node, &payment(100))).collect();
    let unanswered = clients.into_iter().map(answer).filter(Option::is_none).count();
    assert_eq!(unanswered, 0);
    drop(stall);
    node.accept(&payment(100));
}

#[test]
fn children_that_wait_for_parents_do_not_take_every_seat() {
    let _room = room_for_a_crowd();
    let (node, parent) = (TestNode::start(|_| {}), payment(100));
    let clients: Vec<_> = (0..CROWD).map(|serial| send(&node, &child_of(&parent, &serial.to_be_bytes()))).collect();
    node.accept(&parent);
    let answers: Vec<_> = clients.into_iter().map(|client| answer(client).unwrap()).collect();
    // These words are for a child that was admitted, and whose sync is overdue.
    let is_admitted = |(status, body): &(u16, Vec<u8>)| {
        *status == 200 || String::from_utf8_lossy(body).contains("the disk is falling behind")
    };
    assert!(answers.iter().any(is_admitted), "the parent got in only when all its children had given up");
    assert!(node.json("GET", "/v1/status", b"")["transactions"].as_u64() > Some(1));
}

#[test]
fn idle_connections_do_not_lock_out_a_client() {
    let _room = room_for_a_crowd();
    let node = TestNode::start(|_| {});
    let _idle: Vec<_> = (0..CROWD).map(|_| TcpStream::connect(node.node.api_address()).unwrap()).collect();
    eventually("it is accepted", || node.submit(&payment(100)) == "accepted");
}

#[test]
fn uploads_that_do_not_fit_together_are_all_answered_and_some_get_in() {
    const PIECE: usize = 100_000;
    let node = TestNode::start(|_| {});
    let batch: Vec<u8> = (0..60).flat_map(|_| framed(&payment(65_000))).collect();
    let mut clients: Vec<_> = (0..12).map(|_| node.begin("POST", "/v1/batches", batch.len())).collect();
    // Memory runs out halfway, when they have taken longer than a client may stall.
    for piece in batch.chunks(PIECE) {
        clients.iter_mut().for_each(|client| client.write_all(piece).expect("it was hung up on"));
        std::thread::sleep(Duration::from_millis(75));
    }
    let answers: Vec<_> = clients.into_iter().map(|client| answer(client).expect("it was hung up on")).collect();
    let is_judged =
        |(status, body): &(u16, Vec<u8>)| *status == 200 || !String::from_utf8_lossy(body).contains("too many");
    assert!(answers.iter().all(|(status, _)| [200, 503].contains(status)) && answers.iter().any(is_judged));
}

#[test]
fn a_short_digest_does_not_queue_behind_long_ones() {
    let _room = room_for_a_crowd();
    let (node, crowded_ms) = (TestNode::start(|config| config.listen = None), SystemClock.unix_ms() + 60_000);
    let make = |serial: u64| Transaction::new(crowded_ms, &[], &serial.to_be_bytes()).unwrap();
    crate::feeds::accept_all(&node, &(0..30_000).map(make).collect::<Vec<_>>());
    // A starved test may be slow to look, so it has several tries.
    eventually("it overtakes most of them", || {
        let long: Vec<_> = (0..200).map(|_| node.begin("GET", "/v1/digest", 0)).collect();
        assert_eq!(node.json("GET", &format!("/v1/digest?to_ms={}", crowded_ms - 1000), b"")["count"], 0);
        let is_waiting =
            |client: &&TcpStream| client.set_nonblocking(true).and_then(|()| client.peek(&mut [0])).is_err();
        long.iter().filter(is_waiting).count() > long.len() / 2
    });
}

/// Makes the API's threads work hard whenever they read the time, and notes whether the last to do so was a helper.
#[derive(Default)]
struct Laborious(std::sync::Mutex<bool>);

impl WallClock for Laborious {
    fn unix_ms(&self) -> u64 {
        if std::thread::current().name().is_some_and(|name| name.starts_with("api")) {
            let began = std::time::Instant::now();
            while began.elapsed() < Duration::from_millis(20) {}
            *self.0.lock().unwrap() = tidewire_node::is_helper_thread();
        }
        SystemClock.unix_ms()
    }
}

/// It needs two cores, and most of one for a moment.
#[test]
fn a_connection_moves_to_a_helper_to_submit_and_back_to_read_and_loses_no_request() {
    use std::io::{BufRead, BufReader};
    use tidewire_node::{Config, Directory, Node};

    let (folder, clock) = (tempfile::tempdir().unwrap(), std::sync::Arc::<Laborious>::default());
    let disk = Box::new(Directory::lock(&folder.path().join("pool")).unwrap());
    let node = Node::start_on(Config::local(folder.path()), disk, clock.clone()).unwrap();
    let client = TcpStream::connect(node.api_address()).unwrap();
    let mut answers = BufReader::new(&client).lines().map(Result::unwrap).filter(|line| line.starts_with(['{', '[']));
    let mut ask = |requests: &[&[u8]]| {
        (&client).write_all(&requests.concat()).unwrap();
        (Vec::from_iter(answers.by_ref().take(requests.len())), *clock.0.lock().unwrap())
    };
    let post = |it: Transaction| {
        let head =
            format!("POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", it.size());
        [head.as_bytes(), it.bytes()].concat()
    };
    // Both a stale stamp and a listing of the bans have the time read.
    let listing = format!("GET /v1/admin/bans HTTP/1.1\r\n{}\r\n", admin_header(&Config::local(folder.path())));
    let (stale, listing) = (post(Transaction::new(0, &[], b"").unwrap()), listing.as_bytes());
    eventually("it has moved", || ask(&[&stale[..]; 10]).1);
    assert!(!ask(&[listing]).1 && ask(&[&stale]).1);
    let (answers, _) = ask(&[&post(payment(100)), listing, &post(payment(60_000)), listing, &post(payment(100))]);
    assert!(answers.iter().map(|it| it.contains("accepted")).eq([true, false, true, false, true]), "{answers:?}");
    node.stop().unwrap();
}
