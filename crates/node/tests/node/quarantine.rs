//! A file that cannot be read may hold the only copy of a payment, whatever peers say.

use std::net::TcpListener;
use tidewire_node::{POOL_FOLDER, StartError, SystemClock, WallClock};
use tidewire_store::Store;
use tidewire_transaction::Transaction;

use crate::disk::status_of;
use crate::harness::{Health, TestNode, eventually, forward, payment};

/// Too old to be taken anew.
fn old_payment() -> Transaction {
    Transaction::new(SystemClock.unix_ms() - 600_000, &[], b"old").unwrap()
}

/// A node that has given up reading its copy of a payment, and can reach a peer only once the port is forwarded.
fn robbed_of(held: &Transaction) -> (TestNode, TcpListener) {
    let detour = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = TestNode::start(|config| {
        let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
        let mut pool = Store::open(&config.data_dir.join(POOL_FOLDER), limits, 0).unwrap();
        pool.insert(held, held.id().created_ms);
        pool.close().unwrap();
        config.seeds = vec![detour.local_addr().unwrap().into()];
    });
    node.faults.set_disk(Health::OldReadsFail);
    eventually("it is given up", || {
        assert_eq!(status_of(&node, held), 503);
        node.json("GET", "/v1/status", b"")["transactions"] == 0
    });
    (node, detour)
}

#[test]
fn a_node_that_has_caught_up_denies_all_but_what_its_unread_file_may_hold() {
    let (peer, held) = (TestNode::start(|_| {}), old_payment());
    let (node, detour) = robbed_of(&held);
    forward(detour, peer.node.listen_address().unwrap());
    let (stamp_ms, status) = (held.id().created_ms, |path: &str| node.request("GET", path, b"").0);
    let older = Transaction::new(stamp_ms - 1_000, &[], b"").unwrap();
    eventually("it denies the rest", || {
        assert_eq!((status_of(&node, &held), node.submit(&held)), (503, "busy".into()));
        assert_eq!(["/v1/digest", "/v1/admissions?follow=false"].map(status), [503, 503]);
        let digests = [format!("to_ms={}", stamp_ms - 1_000), format!("from_ms={}", stamp_ms + 1_000)];
        digests.iter().all(|range| status(&format!("/v1/digest?{range}")) == 200)
            && (status_of(&node, &payment(100)), node.submit(&older)) == (404, "clock".into())
    });
    assert_eq!(status_of(&node, &held), 503);

    node.faults.set_disk(Health::Sound);
    peer.wait_for(&held);
    eventually("it sums up its pool", || node.json("GET", "/v1/digest", b"")["count"] == 1);
}

#[test]
fn a_file_that_stays_unreadable_is_done_without_once_a_peer_has_made_up_for_it() {
    let held = Transaction::new(SystemClock.unix_ms() - 10_000, &[], b"").unwrap();
    let peer = TestNode::start(|_| {});
    peer.accept(&held);
    let (node, detour) = robbed_of(&held);
    forward(detour, peer.node.listen_address().unwrap());
    eventually("it sums up its pool", || node.json("GET", "/v1/digest", b"")["count"] == 1);
}

#[test]
fn nor_does_its_pool_pass_for_an_empty_one_that_takes_any_settings() {
    let (node, _) = robbed_of(&old_payment());
    let faults = node.faults.clone();
    node.restart(|config| {
        let mut other = config.clone();
        other.relay.lifetime.ttl_ms /= 2;
        let outcome = tidewire_node::Node::start_behind(None, other, faults.disk_in(&config.data_dir), faults.clone());
        assert!(matches!(outcome, Err(StartError::OtherNetwork(..))));
        faults.set_disk(Health::Sound);
    });
}

/// The file may hold what the new settings forbid, and would bring that back unchecked.
#[test]
fn new_settings_are_not_adopted_until_a_file_in_quarantine_has_been_read() {
    let (node, _) = robbed_of(&old_payment());
    let faults = node.faults.clone();
    node.restart(|config| {
        config.relay.lifetime.ttl_ms /= 2;
        let record = || std::fs::read(config.data_dir.join("network")).unwrap();
        let (before, adopt) = (record(), || tidewire_node::adopt_on(config, faults.disk_in(&config.data_dir)));
        assert!(matches!(adopt(), Err(StartError::Unread(_))) && record() == before);
        faults.set_disk(Health::Sound);
        assert_eq!(adopt().unwrap().kept, 1);
    });
}
