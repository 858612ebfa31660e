//! A node that is told to stop may never come back, so it first hands on what only it holds.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Instant;

use crate::harness::{Tap, TestNode, eventually, forward, payment, request};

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
    let leaver = TestNode::start(|config| config.seeds = vec![detour.local_addr().unwrap().into()]);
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
