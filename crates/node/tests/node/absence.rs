//! A node that may lack something does not say that it is absent.

use std::net::TcpListener;
use tidewire_node::{Config, SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, eventually, forward, payment};

/// So short that a test can wait for a stamp to grow too old.
const CLOCK_ERROR_MS: u64 = 2000;

fn shorten_clock_error(config: &mut Config) {
    config.relay.lifetime.max_clock_error_ms = CLOCK_ERROR_MS;
}

/// Stamps anew at each try, since a busy machine may let a stamp grow too old.
fn accept_one(node: &TestNode) -> Transaction {
    std::iter::repeat_with(|| payment(100)).take(100).find(|it| node.submit(it) == "accepted").unwrap()
}

fn path_of(transaction: &Transaction) -> String {
    format!("/v1/transactions/{}", transaction.id())
}

#[test]
fn a_wiped_node_denies_nothing_until_it_has_caught_up() {
    let (holder, detour) = (TestNode::start(shorten_clock_error), TcpListener::bind("127.0.0.1:0").unwrap());
    let earlier = accept_one(&holder);
    let wiped = TestNode::start(|config| {
        shorten_clock_error(config);
        (config.seeds, config.listen) = (vec![detour.local_addr().unwrap().into()], None);
    });
    eventually("the stamp is too old", || SystemClock.unix_ms() > earlier.id().created_ms + CLOCK_ERROR_MS + 100);

    for path in [&path_of(&earlier), "/v1/digest", "/v1/digest?partial=false", "/v1/admissions?follow=false"] {
        assert_eq!(wiped.request("GET", path, b"").0, 503, "{path}");
        assert_eq!(wiped.json("GET", path, b"")["code"], "not_ready", "{path}");
    }
    assert_eq!(wiped.submit(&earlier), "busy");
    assert_eq!(wiped.submit(&Transaction::new(SystemClock.unix_ms() + 600_000, &[], b"ahead").unwrap()), "clock");
    assert_eq!(wiped.json("GET", "/v1/status", b"")["partial"], true);

    // What it does hold it serves, and what is new it accepts.
    let fresh = accept_one(&wiped);
    assert_eq!(wiped.request("GET", &path_of(&fresh), b""), (200, fresh.bytes().to_vec()));
    assert!(wiped.json("GET", "/v1/digest?partial=true", b"")["count"].as_u64() >= Some(1));
    assert_eq!(wiped.request("GET", "/v1/admissions?follow=false&partial=true", b"").0, 200);

    forward(detour, holder.node.listen_address().unwrap());
    eventually("it has caught up", || wiped.request("GET", "/v1/digest", b"").0 == 200);
    assert_eq!(wiped.request("GET", &path_of(&earlier), b"").0, 200);
    assert_eq!(wiped.submit(&earlier), "accepted");

    // From then on it lacks only what is on its way, as any node may, so losing its peers changes nothing.
    drop(holder);
    eventually("it is alone", || wiped.json("GET", "/v1/status", b"")["caught_up"] == false);
    assert_eq!(wiped.request("GET", &path_of(&payment(100)), b"").0, 404);
    assert_eq!(wiped.submit(&Transaction::new(earlier.id().created_ms, &[], b"never sent").unwrap()), "clock");
}

#[test]
fn a_node_that_knows_of_no_other_has_nothing_to_catch_up_on() {
    for node in [TestNode::start(|_| {}), TestNode::start(|config| config.listen = None)] {
        assert_eq!(node.request("GET", &path_of(&payment(100)), b"").0, 404);
        assert_eq!(node.json("GET", "/v1/digest", b"")["count"], 0);
        assert_eq!(node.request("GET", "/v1/admissions?follow=false", b"").0, 200);
        assert_eq!(node.submit(&Transaction::new(0, &[], b"").unwrap()), "clock");
    }
}
