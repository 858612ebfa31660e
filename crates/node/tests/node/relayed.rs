//! `until=relayed`.

use serde_json::Value;
use std::collections::VecDeque;
use std::io::Write;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewire_node::Interceptor;
use tidewire_protocol::wire::Reason;
use tidewire_protocol::{Input, Message, Now, Output};
use tidewire_transaction::Transaction;

use crate::harness::{Health, TestNode, answer, eventually, forward, framed, payment};

const PATH: &str = "/v1/transactions?until=relayed";

/// The `relayed` of its `accepted`.
fn is_relayed(node: &TestNode, transaction: &Transaction) -> bool {
    let mut answer = Value::Null;
    eventually("it is accepted", || {
        answer = node.json("POST", PATH, transaction.bytes());
        answer["code"] == "accepted"
    });
    answer["relayed"].as_bool().unwrap()
}

/// A node whose only seed is a port that leads nowhere yet.
fn cut_off() -> (TestNode, TcpListener) {
    let detour = TcpListener::bind("127.0.0.1:0").unwrap();
    let seeds = vec![detour.local_addr().unwrap().into()];
    (TestNode::start(|config| (config.seeds, config.listen) = (seeds, None)).once_told(), detour)
}

#[test]
fn what_is_relayed_is_on_a_peer_and_survives_its_node() {
    let peer = TestNode::start(|_| {});
    let (node, single, members) = (peer.start_dialler(None), payment(100), [payment(100), payment(100)]);
    eventually("it is relayed", || is_relayed(&node, &single));
    let batch = [framed(&members[0]), vec![0, 0, 0, 1, 9], framed(&members[1])].concat();
    eventually("the batch is relayed", || {
        let results = node.json("POST", "/v1/batches?until=relayed", &batch)["results"].take();
        results[0]["relayed"] == true && results[1].get("relayed").is_none() && results[2]["relayed"] == true
    });
    assert_eq!(node.json("POST", "/v1/transactions", single.bytes()).get("relayed"), None);
    drop(node);
    for transaction in [&single, &members[0], &members[1]] {
        assert_eq!(peer.request("GET", &format!("/v1/transactions/{}", transaction.id()), b"").0, 200);
    }
}

#[test]
fn a_node_that_is_cut_off_says_so_until_it_has_a_peer_and_then_confirms_a_repeat() {
    let ((node, detour), peer, transaction) = (cut_off(), TestNode::start(|_| {}), payment(100));
    let began = Instant::now();
    assert!(!is_relayed(&node, &transaction));
    assert!(began.elapsed() >= Duration::from_secs(10));

    // By now the first hop has forgotten it, and after a restart nothing tells it from one that has left.
    let node = node.restart(|_| {});
    forward(detour, peer.node.listen_address().unwrap());
    eventually("it is relayed", || is_relayed(&node, &transaction));
    assert!(peer.holds(&transaction));
}

#[test]
fn clients_that_wait_for_receipts_are_answered_before_a_stop() {
    let ((node, _detour), transaction) = (cut_off(), payment(100));
    let mut clients = Vec::new();
    eventually("one waits", || {
        let mut client = node.begin("POST", PATH, transaction.size());
        client.write_all(transaction.bytes()).unwrap();
        clients.push(client);
        node.metric("tidewire_api_waiters") > 0
    });
    node.node.stop().unwrap();
    let mut answers =
        clients.into_iter().filter_map(answer).map(|(_, body)| serde_json::from_slice::<Value>(&body).unwrap());
    assert!(answers.any(|answer| answer["code"] == "accepted" && answer["relayed"] == false));
}

/// Answers each first hop with a receipt, and keeps nothing.
#[derive(Default)]
struct Swallower(VecDeque<Output>);

impl Interceptor for Swallower {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        let (link, receipt) = match input {
            Input::Received { link, message: Message::Announce(announcement) } => (link, announcement.receipt),
            Input::Received { link, message: Message::Bodies { reason: Reason::Pushed { receipt }, .. } } => {
                (link, receipt)
            }
            Input::Received { message: Message::Offer(_) | Message::Bodies { .. }, .. } => return,
            other => return self.0.extend(protocol(other)),
        };
        self.0.push_back(Output::Send { link, message: Message::Ack { credit: 0, receipts: Vec::from_iter(receipt) } });
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}

/// This is the limit that the documents state. If it fails, they promise too little.
#[test]
fn a_peer_can_lie() {
    let liar = TestNode::start_behind(Some(Box::<Swallower>::default()), |_| {});
    let (node, transaction) = (liar.start_dialler(None), payment(100));
    eventually("it is said to be relayed", || is_relayed(&node, &transaction));
    assert_eq!(liar.json("GET", "/v1/status", b"")["transactions"], 0);
}

/// A peer that is not hurried gives one receipt in 200 ms, and a node sends one batch in 40.
#[test]
fn a_receipt_waits_for_no_timer_at_either_end() {
    let peer = TestNode::start(|_| {});
    let node = peer.start_dialler(None);
    // A starved machine may be slow, so it has several tries.
    for origin in [&node, &peer] {
        eventually("five in a row take under 100 ms", || {
            let began = Instant::now();
            (0..5).all(|_| is_relayed(origin, &payment(100))) && began.elapsed() < Duration::from_millis(100)
        });
    }
}

/// The two are linked, and the peer's disk then syncs nothing more.
fn beside_a_peer_that_cannot_sync() -> (TestNode, TestNode) {
    let peer = TestNode::start(|_| {});
    let node = peer.start_dialler(None);
    eventually("they are linked", || is_relayed(&node, &payment(100)));
    peer.faults.set_disk(Health::SyncsHang);
    (node, peer)
}

#[test]
fn nothing_is_relayed_until_a_peer_has_synced_it() {
    let ((node, peer), transaction) = (beside_a_peer_that_cannot_sync(), payment(100));
    let was_relayed = is_relayed(&node, &transaction);
    peer.faults.set_disk(Health::Sound);
    assert!(!was_relayed);
    eventually("it is relayed", || is_relayed(&node, &transaction));
}

/// Counts the receipts that a node gets.
struct ReceiptCounter(Arc<AtomicUsize>, VecDeque<Output>);

impl Interceptor for ReceiptCounter {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        if let Input::Received { message: Message::Ack { receipts, .. }, .. } = &input {
            self.0.fetch_add(receipts.len(), SeqCst);
        }
        self.1.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
}

/// T254. A late receipt would pass for a thin uplink.
#[test]
fn but_its_receipt_does_not_wait_for_a_slow_disk() {
    let (peer, receipts) = (TestNode::start(|_| {}), Arc::<AtomicUsize>::default());
    let node = TestNode::start_behind(Some(Box::new(ReceiptCounter(receipts.clone(), VecDeque::new()))), |config| {
        (config.seeds, config.listen) = (vec![peer.node.listen_address().unwrap().into()], None);
    });
    eventually("they are linked", || is_relayed(&node, &payment(100)));
    peer.faults.set_disk(Health::SyncsHang);
    let before = receipts.load(SeqCst);
    let has_receipt = (0..300).any(|_| {
        node.submit(&payment(100));
        std::thread::sleep(Duration::from_millis(100));
        receipts.load(SeqCst) > before
    });
    peer.faults.set_disk(Health::Sound);
    assert!(has_receipt);
}

#[test]
fn nor_is_a_repeat_whose_receipt_no_client_waited_for() {
    let peer = TestNode::start(|_| {});
    let (node, transaction) = (peer.start_dialler(None), payment(100));
    peer.faults.set_disk(Health::SyncsHang);
    node.accept(&transaction);
    peer.wait_for(&transaction);
    let was_relayed = is_relayed(&node, &transaction);
    peer.faults.set_disk(Health::Sound);
    assert!(!was_relayed);
    eventually("it is relayed", || is_relayed(&node, &transaction));
}

#[test]
fn a_peer_counts_as_holding_only_what_it_has_synced() {
    let ((node, peer), transaction) = (beside_a_peer_that_cannot_sync(), payment(100));
    node.accept(&transaction);
    peer.wait_for(&transaction);
    let question = format!(r#"{{"ids": ["{}"]}}"#, transaction.id());
    let holding =
        || node.json("POST", "/v1/lookups?peers=true", question.as_bytes())["results"][0]["peers_holding"].take();
    let before_the_sync = holding();
    peer.faults.set_disk(Health::Sound);
    assert_eq!(before_the_sync, 0);
    eventually("it is counted", || holding() == 1);
}
