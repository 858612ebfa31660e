//! A node that is told to stop may never come back, so it first hands on what only it holds.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Instant;
use tidewire_node::{Config, SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{Health, Tap, TestNode, answer, eventually, forward, framed, payment, request};

#[test]
fn all_that_was_accepted_up_to_a_stop_reaches_a_peer() {
    let peer = TestNode::start(|_| {});
    let (leaver, is_stopping) = (peer.start_dialler(None), AtomicBool::new(false));
    eventually("they are linked", || leaver.json("GET", "/v1/status", b"")["peers"]["outbound"] == 1);
    let api = leaver.node.api_address();
    let accepted = thread::scope(|scope| {
        let wallet = scope.spawn(|| {
            let (mut accepted, mut transaction) = (Vec::new(), payment(400));
            while let Some((status, _)) = request(api, "POST", "/v1/transactions", transaction.bytes()) {
                if status == 200 {
                    accepted.push(std::mem::replace(&mut transaction, payment(400)));
                }
                is_stopping.store(accepted.len() >= 50, SeqCst);
            }
            accepted
        });
        eventually("the load is steady", || is_stopping.load(SeqCst));
        leaver.node.stop().unwrap();
        wallet.join().unwrap()
    });
    eventually("the peer has read to the end", || peer.json("GET", "/v1/status", b"")["peers"]["inbound"] == 0);
    let held = peer.json("GET", "/v1/status", b"")["transactions"].as_u64().unwrap();
    assert!(held >= accepted.len() as u64, "the peer holds {held} of {}", accepted.len());
    accepted.iter().for_each(|transaction| peer.wait_for(transaction));
}

#[test]
fn a_stopping_node_turns_clients_away_and_waits_for_a_peer() {
    let (peer, detour) = (TestNode::start(|_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    let leaver = TestNode::start(|config| config.seeds = vec![detour.local_addr().unwrap().into()]).once_told();
    let (api, stranded) = (leaver.node.api_address(), payment(100));
    leaver.accept(&stranded);
    assert_eq!(leaver.json("GET", "/v1/status", b"")["unbroadcast"], 1);
    let stop = thread::spawn(move || leaver.node.stop());

    let says_so =
        |(status, body): (u16, Vec<u8>)| status == 503 && String::from_utf8(body).unwrap().contains("stopping");
    eventually("it is not ready", || says_so(request(api, "GET", "/readyz", b"").unwrap()));
    assert!(says_so(request(api, "POST", "/v1/transactions", payment(100).bytes()).unwrap()));
    forward(detour, peer.node.listen_address().unwrap());
    stop.join().unwrap().unwrap();
    peer.wait_for(&stranded);
    assert_eq!(peer.json("GET", "/v1/status", b"")["transactions"], 1);
}

/// Stops a node, and does something once it says that it is stopping, if it lives to.
fn stop_and_then(leaver: TestNode, meanwhile: impl FnOnce()) {
    let api = leaver.node.api_address();
    let stop = thread::spawn(move || leaver.node.stop());
    let is_stopping = |(_, body): (u16, Vec<u8>)| String::from_utf8(body).unwrap().contains("stopping");
    eventually("it is stopping", || request(api, "GET", "/readyz", b"").is_none_or(is_stopping));
    meanwhile();
    stop.join().unwrap().unwrap();
}

/// One that the flood is done with, so that the repair takes it up at once.
fn old_payment() -> Transaction {
    Transaction::new(SystemClock.unix_ms() - 30_000, &[], b"old").unwrap()
}

#[test]
fn a_stop_hands_on_what_an_earlier_run_accepted() {
    let (peer, detour) = (TestNode::start(|_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    let (leaver, stranded) = (TestNode::start(|config| config.listen = None), old_payment());
    leaver.accept(&stranded);
    let leaver = leaver.restart(|config| config.seeds = vec![detour.local_addr().unwrap().into()]);
    stop_and_then(leaver, || forward(detour, peer.node.listen_address().unwrap()));
    peer.wait_for(&stranded);
}

#[test]
fn a_stop_is_not_content_with_the_receipt_of_a_peer_that_passes_nothing_on() {
    let tap = Tap::default();
    let hermit = |config: &mut Config| config.relay.discovers = false;
    let (swallower, honest) = (TestNode::start(hermit), TestNode::start_tapped(&tap, hermit));
    let seeds = [&swallower, &honest].map(|peer| peer.node.listen_address().unwrap().into());
    let leaver = TestNode::start(|config| (config.seeds, config.listen) = (seeds.into(), None));
    eventually("they are linked", || leaver.json("GET", "/v1/status", b"")["peers"]["outbound"] == 2);
    let (stall, swallowed) = (tap.stall(), old_payment());
    leaver.accept(&swallowed);
    eventually("it has a receipt", || leaver.json("GET", "/v1/status", b"")["unbroadcast"] == 0);
    stop_and_then(leaver, || drop(stall));
    honest.wait_for(&swallowed);
}

#[test]
fn a_stop_waits_for_a_peer_to_read_what_it_was_sent_but_not_for_ever() {
    let tap = Tap::default();
    let peer = TestNode::start_tapped(&tap, |_| {});
    let leaver = peer.start_dialler(None);
    eventually("they are linked", || leaver.json("GET", "/v1/status", b"")["peers"]["outbound"] == 1);
    let (_stall, began) = (tap.stall(), Instant::now());
    leaver.node.stop().unwrap();
    assert!((5..30).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}

#[test]
fn a_stop_answers_everyone_who_has_asked() {
    let (node, taken) = (TestNode::start(|config| config.listen = None), payment(100));
    let child = Transaction::new(SystemClock.unix_ms(), &[*old_payment().id()], b"early").unwrap();
    let batch = [framed(&taken), framed(&child)].concat();
    let mut uploader = node.begin("POST", "/v1/transactions", 100);
    uploader.write_all(&[0; 50]).unwrap();
    let waiter = node.begin("GET", &format!("/v1/transactions/{}?wait=5m", child.id()), 0);
    eventually("it waits", || node.metric("tidewire_api_waiters") == 1);
    let mut submitter = node.begin("POST", "/v1/batches", batch.len());
    submitter.write_all(&batch).unwrap();
    node.wait_for(&taken);
    node.node.stop().unwrap();

    let (status, body) = answer(submitter).expect("the batch has no answer");
    let results = &serde_json::from_slice::<serde_json::Value>(&body).unwrap()["results"];
    // On a busy machine the sync may be overdue, and the child's own wait over.
    assert!(status == 200 && results[0]["code"].is_string() && results[1]["code"] != "accepted", "{results}");
    assert_eq!([uploader, waiter].map(|client| answer(client).map(|(status, _)| status)), [Some(503); 2]);
}

fn submission_of(payment: &Transaction) -> Vec<u8> {
    let head =
        format!("POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", payment.size());
    [head.as_bytes(), payment.bytes()].concat()
}

/// T185.
#[test]
fn so_it_does_those_who_are_pipelined_behind_a_wait() {
    let node = TestNode::start(|config| config.listen = None);
    let wait = format!("GET /v1/transactions/{}?wait=5m HTTP/1.1\r\nHost: localhost\r\n\r\n", payment(100).id());
    let mut client = TcpStream::connect(node.node.api_address()).unwrap();
    client.write_all(&[wait.into_bytes(), submission_of(&payment(100)).repeat(3)].concat()).unwrap();
    eventually("it waits", || node.metric("tidewire_api_waiters") == 1);
    node.node.stop().unwrap();
    assert_eq!(std::io::read_to_string(client).unwrap().matches("HTTP/1.1 503").count(), 4);
}

/// T185. Otherwise thousands would be left for the last second, and a close could cross their next requests.
#[test]
fn a_submitter_is_told_to_close_as_soon_as_a_stop_begins() {
    let leaver = TestNode::start(|config| config.seeds = vec!["127.0.0.1:1".parse().unwrap()]).once_told();
    let (mut client, taken) = (TcpStream::connect(leaver.node.api_address()).unwrap(), payment(100));
    let child = Transaction::new(SystemClock.unix_ms(), &[*old_payment().id()], b"early").unwrap();
    let batch = [framed(&taken), framed(&child)].concat();
    write!(client, "POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", batch.len()).unwrap();
    client.write_all(&batch).unwrap();
    leaver.wait_for(&taken);
    leaver.node.stop().unwrap();
    let mut reply = String::new();
    client.read_to_string(&mut reply).unwrap();
    assert!(reply.contains("connection: close"), "{reply}");
}

#[test]
fn a_full_disk_does_not_make_a_stop_fail() {
    let (node, saved) = (TestNode::start(|config| config.listen = None), payment(100));
    node.accept(&saved);
    node.faults.set_disk(Health::Full);
    eventually("something waits to be written", || {
        assert_eq!(node.submit(&payment(100)), "busy");
        node.json("GET", "/v1/status", b"")["transactions"] != 1
    });
    node.restart(|_| {}).wait_for(&saved);
}
