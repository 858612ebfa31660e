//! What has expired is gone, even if the relay has not yet looked at the clock.

use std::thread::{scope, sleep};
use std::time::Duration;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::{Lifetime, Transaction};

use crate::harness::{Tap, TestNode, request};

/// So it is just after a pause, if the API is first to run.
#[test]
fn nothing_is_shown_that_has_expired_while_the_relay_stood_still() {
    let (tap, lifetime) = (Tap::default(), Lifetime { ttl_ms: 1000, max_clock_error_ms: 2000 });
    let node = TestNode::start_tapped(&tap, |config| (config.listen, config.relay.lifetime) = (None, lifetime));
    let mut payments = (0..).map(|_| Transaction::new(SystemClock.unix_ms(), &[], b"payment").unwrap());
    let id = payments.find(|payment| node.submit(payment) == "accepted").unwrap().id().to_string();
    let stall = tap.stall();
    sleep(Duration::from_secs(4));
    let paths = [&format!("/v1/transactions/{id}"), "/v1/digest", "/v1/admissions?follow=false", "/v1/admissions/page"];
    let api = node.node.api_address();
    scope(|scope| {
        let requests = paths.map(|path| (path, scope.spawn(move || request(api, "GET", path, b"").unwrap())));
        sleep(Duration::from_millis(300));
        drop(stall);
        for (path, request) in requests {
            let (status, body) = request.join().unwrap();
            let body = String::from_utf8_lossy(&body);
            let is_shown = body.ends_with("payment") || body.contains(&id) || body.contains(r#""count":1"#);
            assert!(status != 200 || !is_shown, "{path}: {body}");
        }
    });
}
