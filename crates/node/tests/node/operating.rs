//! What an operator sees, and the token.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering::SeqCst;
use tidewire_node::status::{CLOCK_TOLERANCE_MS, Report};
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, eventually, payment};

fn status(node: &TestNode) -> Report {
    serde_json::from_value(node.json("GET", "/v1/status", b"")).unwrap()
}

#[test]
fn both_ends_describe_a_link_alike() {
    let listener = TestNode::start(|_| {});
    let (dialler, transaction) = (listener.start_dialler(None), payment(10_000));
    listener.accept(&transaction);
    dialler.wait_for(&transaction);
    eventually("they agree", || {
        let (near, far) = (status(&dialler), status(&listener));
        let ([outbound], [inbound]) = (&near.links[..], &far.links[..]) else { return false };
        assert_eq!((&outbound.key, &inbound.key), (&far.key, &near.key));
        outbound.upstream && inbound.downstream && (10_000..=inbound.sent_bytes).contains(&outbound.received_bytes)
    });
    assert_eq!(dialler.metric("tidewire_admitted_transactions_total"), 1);
    assert!(listener.metric("tidewire_submission_duration_seconds_count") >= 1);
}

#[test]
fn a_transaction_is_counted_once_at_its_age_on_arrival() {
    let listener = TestNode::start(|_| {});
    let dialler = listener.start_dialler(None);
    let [late, early] = [-31_000, 100_000]
        .map(|offset_ms| Transaction::new(SystemClock.unix_ms().saturating_add_signed(offset_ms), &[], b"").unwrap());
    [&late, &late, &early].into_iter().for_each(|transaction| listener.accept(transaction));
    dialler.wait_for(&late);
    let up_to = |node: &TestNode, bound| node.metric(&format!("tidewire_arrival_age_seconds_bucket{{le=\"{bound}\"}}"));
    assert_eq!(["0.05", "30", "120", "+Inf"].map(|bound| up_to(&listener, bound)), [1, 1, 2, 2]);
    dialler.wait_for(&early);
    assert_eq!(["30", "120"].map(|bound| up_to(&dialler, bound)), [1, 2]);
}

#[test]
fn a_client_with_a_slow_clock_does_not_count_as_a_slow_delivery() {
    let listener = TestNode::start(|_| {});
    let dialler = listener.start_dialler(None);
    let late = |name| {
        let up_to = |bound| dialler.metric(&format!("tidewire_{name}_seconds_bucket{{le=\"{bound}\"}}"));
        up_to("120") - up_to("30")
    };
    eventually("it has subscribed", || status(&dialler).peers.upstream == 1 && status(&dialler).caught_up);
    let slow = || Transaction::new(SystemClock.unix_ms() - 60_000, &[], payment(100).payload()).unwrap();
    crate::feeds::accept_all(
        &listener,
        &Vec::from_iter((1..=500).map(|at| if at % 50 == 25 { slow() } else { payment(100) })),
    );
    eventually("all are counted", || dialler.metric("tidewire_delivery_seconds_count") == 500);
    assert_eq!(late("arrival_age"), 10);
    assert!(late("delivery") <= dialler.metric("tidewire_repaired_transactions_total"));
    assert!(late("delivery") + dialler.metric("tidewire_misdated_transactions_total") >= 10);
}

#[test]
fn the_dashboard_and_the_alerts_name_only_metrics_that_exist() {
    let listener = TestNode::start(|_| {});
    let dialler = listener.start_dialler(None);
    eventually("it has compared clocks", || status(&dialler).clock_ahead_ms.is_some());
    let start = tidewire_node::WallClock::unix_ms(&tidewire_node::SystemClock) / 64 - 1000;
    let debt = format!("{:064x} - claimed {1} {start}?{1}\n", 1, start + 1);
    let bereaved =
        TestNode::start(|_| {}).restart(|config| std::fs::write(config.data_dir.join("debts.txt"), debt).unwrap());
    let metrics =
        [dialler, listener, bereaved].map(|node| String::from_utf8(node.request("GET", "/metrics", b"").1).unwrap());
    let metrics = metrics.concat();
    let exported: Vec<_> = metrics.lines().filter_map(|line| line.split([' ', '{']).next()).collect();
    let files = [include_str!("../../../../deploy/dashboard.json"), include_str!("../../../../deploy/alerts.yml")];
    let words = files.iter().flat_map(|file| file.split(|it: char| !it.is_ascii_lowercase() && it != '_'));
    let unknown: Vec<_> = words.filter(|word| word.starts_with("tidewire_") && !exported.contains(word)).collect();
    assert_eq!(unknown, [""; 0]);
}

#[test]
fn a_node_knows_that_its_clock_is_ahead_of_its_peers() {
    let listener = TestNode::start(|_| {});
    let dialler = listener.start_dialler(None);
    dialler.faults.clock_ahead_ms.store(600_000, SeqCst);
    eventually("it has compared", || {
        status(&dialler).clock_ahead_ms.is_some_and(|ahead_ms| ahead_ms.abs_diff(600_000) < CLOCK_TOLERANCE_MS)
    });
}

#[test]
fn with_a_token_only_those_who_show_it_are_served() {
    const TOKEN: &str = "correct-horse-battery-staple";
    let node = TestNode::start(|config| (config.api_token, config.listen) = (TOKEN.parse().ok(), None));
    let get = |path: &str, authorization: &str| {
        let (mut stream, mut reply) = (TcpStream::connect(node.node.api_address()).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.0\r\nAuthorization: {authorization}\r\n\r\n").unwrap();
        stream.read_to_string(&mut reply).unwrap();
        reply
    };
    for path in ["/v1/status", "/v1/digest", "/v1/admissions?follow=false", "/metrics"] {
        for wrong in ["", "Bearer", &format!("Bearer {TOKEN}s"), &format!("Bearer {}", &TOKEN[1..]), TOKEN] {
            let reply = get(path, wrong);
            assert!(reply.starts_with("HTTP/1.0 401") && reply.contains("www-authenticate: Bearer"), "{reply}");
        }
        assert!(get(path, &format!("bearer {TOKEN}")).starts_with("HTTP/1.0 200"));
    }
    assert_eq!(node.submit(&payment(100)), "unauthorized");
    assert_eq!(node.json("POST", "/v1/batches", b"")["code"], "unauthorized");
    assert!(get("/v1/digest", &format!("Bearer {TOKEN}")).contains(r#""count":0"#));
    assert_eq!(["/healthz", "/readyz"].map(|path| node.request("GET", path, b"").0), [200, 200]);
}

#[test]
fn a_pool_that_is_too_small_for_the_traffic_says_so_while_it_is_nearly_empty() {
    let node = TestNode::start(|config| config.max_pool_size = 16 << 20);
    assert!(status(&node).needed_disk_bytes < 1 << 20);
    (0..4).for_each(|_| node.accept(&payment(60_000)));
    eventually("it needs more", || node.metric("tidewire_pool_needed_disk_bytes") > 16 << 20);
    let Report { disk_bytes, max_disk_bytes, needed_disk_bytes, .. } = status(&node);
    assert!(50 * disk_bytes < max_disk_bytes && needed_disk_bytes > max_disk_bytes);
}
