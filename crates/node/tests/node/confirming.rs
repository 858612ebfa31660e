//! An OK says that a transaction and its ancestors are on the disk at the moment that it is given.

use serde_json::Value;
use std::fs;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::time::Duration;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::disk::{damage, oldest_segment, status_of};
use crate::harness::{Health, TestNode, answer, eventually, forward, framed, payment};

fn send(node: &TestNode, path: &str, body: &[u8]) -> TcpStream {
    let mut wallet = node.begin("POST", path, body.len());
    wallet.write_all(body).unwrap();
    wallet
}

/// Returns once the node has taken the first member. It may be too busy for the whole batch at any time.
fn send_batch(node: &TestNode, query: &str, members: &[&Transaction]) -> TcpStream {
    let (path, body) = (format!("/v1/batches{query}"), members.iter().copied().flat_map(framed).collect::<Vec<_>>());
    let (wait, mut wallet) = (format!("/v1/transactions/{}?wait=5s", members[0].id()), None);
    eventually("it takes the batch", || {
        wallet = Some(send(node, &path, &body));
        node.request("GET", &wait, b"").0 == 200
    });
    wallet.unwrap()
}

fn reply(wallet: TcpStream) -> Value {
    serde_json::from_slice(&answer(wallet).unwrap().1).unwrap()
}

fn held(node: &TestNode) -> Value {
    node.json("GET", "/v1/status", b"")["transactions"].take()
}

/// A node that has this on its disk, and not in memory.
fn restarted_with(transactions: &[&Transaction]) -> TestNode {
    let node = TestNode::start(|_| {});
    transactions.iter().for_each(|transaction| node.accept(transaction));
    node.restart(|_| {})
}

/// Has the node find damage to a transaction, and drop it.
fn lose(node: &TestNode, victim: &Transaction, left: u64) {
    damage(node, victim);
    assert_ne!(status_of(node, victim), 200);
    eventually("it is dropped", || held(node) == left);
}

#[test]
fn a_payment_that_is_written_to_a_removed_file_is_not_accepted_until_it_is_in_another() {
    let (node, payment) = (TestNode::start(|_| {}), payment(400));
    fs::remove_file(oldest_segment(&node.config)).unwrap();
    node.accept(&payment);
    let files = node.config.data_dir.join("pool").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut files = files.filter_map(|path| fs::read(path).ok());
    assert!(files.any(|bytes| bytes.windows(400).any(|window| window == payment.payload())));
}

#[test]
fn a_batch_that_waits_for_a_parent_does_not_accept_a_member_that_damage_has_taken_meanwhile() {
    let (victim, witness, parent) = (payment(400), payment(400), payment(400));
    let child = Transaction::new(parent.id().created_ms, &[*parent.id()], b"").unwrap();
    let node = restarted_with(&[&victim]);
    let wallet = send_batch(&node, "", &[&witness, &victim, &child]);
    lose(&node, &victim, 1);
    node.accept(&parent);
    assert_eq!(reply(wallet)["results"][1]["code"], "busy");
}

#[test]
fn waiting_for_receipts_does_not_end_in_an_ok_for_what_damage_has_taken_meanwhile() {
    let (victim, witness) = (payment(400), payment(400));
    let nobody = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = restarted_with(&[&victim])
        .once_told()
        .restart(|config| config.seeds = vec![nobody.local_addr().unwrap().into()]);
    let wallet = send_batch(&node, "?until=relayed", &[&witness, &victim]);
    eventually("it waits for receipts", || node.metric("tidewire_submission_duration_seconds_count") > 0);
    lose(&node, &victim, 1);
    assert_eq!(reply(wallet)["results"][1]["code"], "busy");
}

#[test]
fn a_child_is_not_accepted_while_the_parent_that_came_back_cannot_be_synced() {
    let parent = Transaction::new(SystemClock.unix_ms() - 30_000, &[], payment(400).payload()).unwrap();
    let child = Transaction::new(parent.id().created_ms, &[*parent.id()], b"child").unwrap();
    let (peer, detour) = (TestNode::start(|_| {}), TcpListener::bind("127.0.0.1:0").unwrap());
    [&parent, &child].into_iter().for_each(|it| peer.accept(it));
    let node = restarted_with(&[&parent, &child]).once_told();
    lose(&node, &parent, 1);
    let node = node.restart(|config| config.seeds = vec![detour.local_addr().unwrap().into()]);

    let wallet = send(&node, "/v1/transactions", child.bytes());
    std::thread::sleep(Duration::from_millis(500));
    node.faults.set_disk(Health::SyncsHang);
    forward(detour, peer.node.listen_address().unwrap());
    let code = reply(wallet)["code"].take();
    node.faults.set_disk(Health::Sound);
    node.wait_for(&parent);
    assert_eq!(code, "busy");
    node.accept(&child);
}
