//! Clients with tokens, scopes and limits of their own.

use serde_json::Value;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tidewire_node::{Config, CustomerConfig, Limit, Refusal, Scope, Validator};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, answer, eventually, framed, payment};
use crate::waiting::Payees;

fn token_of(name: &str) -> String {
    format!("the-secret-token-of-{name}")
}

fn customer(name: &str, scopes: &[Scope], limits: &[(Limit, u64)]) -> CustomerConfig {
    let limits = limits.iter().map(|&(limit, most)| (limit, most.try_into().unwrap())).collect();
    CustomerConfig { name: name.into(), tokens: vec![token_of(name).parse().unwrap()], scopes: scopes.into(), limits }
}

fn start(customers: &[CustomerConfig], adjust: impl FnOnce(&mut Config)) -> TestNode {
    TestNode::start(|config| {
        (config.customers, config.listen) = (Some(customers.into()), None);
        config.api_token = token_of("default").parse().ok();
        adjust(config);
    })
}

fn reload(node: &TestNode, customers: &[CustomerConfig]) {
    node.node.reload(&Config { customers: Some(customers.into()), ..node.config.clone() }).unwrap();
}

fn send(node: &TestNode, name: &str, request: &str, body: &[u8]) -> TcpStream {
    let (mut client, token) = (TcpStream::connect(node.node.api_address()).unwrap(), token_of(name));
    let head = format!("{request} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n", body.len());
    client.write_all(&[head.as_bytes(), body].concat()).unwrap();
    client
}

fn ask(node: &TestNode, name: &str, request: &str, body: &[u8]) -> (u16, Value) {
    let (status, body) = answer(send(node, name, request, body)).unwrap();
    (status, serde_json::from_slice(&body).unwrap_or_else(|_| String::from_utf8_lossy(&body).into()))
}

fn batch(count: usize, size: usize) -> Vec<u8> {
    (0..count).flat_map(|_| framed(&payment(size))).collect()
}

#[test]
fn a_customer_may_do_what_its_scopes_say_and_never_change_the_node() {
    let node = start(&Scope::ALL.map(|scope| customer(scope.name(), &[scope], &[])), |config| {
        config.admin_token = token_of("admin").parse().ok();
    });
    for (request, allowed) in [
        ("POST /v1/batches", &["default", "submit"][..]),
        ("GET /v1/digest?partial=true", &["default", "read"]),
        ("GET /v1/admissions?follow=false&partial=true", &["default", "read"]),
        ("GET /metrics", &["default", "metrics"]),
        ("GET /v1/status", &["default", "submit", "read", "metrics"]),
        ("GET /v1/admin/bans", &[]),
        ("POST /v1/imports", &[]),
    ] {
        for name in ["admin", "default", "submit", "read", "metrics"] {
            let expected = if name == "admin" || allowed.contains(&name) { 200 } else { 403 };
            assert_eq!(ask(&node, name, request, b"").0, expected, "{name}: {request}");
        }
        assert_eq!(ask(&node, "nobody", request, b"").0, 401);
    }
}

#[test]
fn a_list_with_no_customer_lets_nobody_in() {
    let node = start(&[], |config| config.api_token = None);
    assert_eq!(["/v1/status", "/healthz"].map(|path| node.request("GET", path, b"").0), [401, 200]);
}

#[test]
fn a_limit_counts_the_members_of_a_batch_and_outlasts_a_reload() {
    // One payment is a hundred seconds' worth.
    let shop = [customer("shop", &Scope::ALL, &[(Limit::BytesPerSecond, 1)])];
    let node = start(&shop, |_| {});
    let results = ask(&node, "shop", "POST /v1/batches", &batch(3, 90)).1["results"].take();
    assert_eq!([0, 1, 2].map(|at| results[at]["status"] == 429), [false, true, true]);
    reload(&node, &shop);

    let mut reply = String::new();
    send(&node, "shop", "POST /v1/transactions", payment(90).bytes()).read_to_string(&mut reply).unwrap();
    let (head, body) = reply.split_once("\r\n\r\n").unwrap();
    let problem: Value = serde_json::from_str(body).unwrap();
    let seconds = problem["limit"]["retry_after_ms"].as_u64().unwrap().div_ceil(1000);
    assert!(head.contains(" 429 ") && head.contains(&format!("retry-after: {seconds}")) && seconds > 30, "{head}");
    assert!(problem["code"] == "busy" && problem["limit"]["name"] == "bytes-per-second");
    let metrics = ask(&node, "shop", "GET /metrics", b"").1;
    for sample in
        [r#"limited_total{customer="shop",limit="bytes-per-second"} 2"#, r#"bytes_total{customer="shop"} 100"#]
    {
        assert!(metrics.as_str().unwrap().contains(sample), "{sample}");
    }
    assert!(ask(&node, "shop", "GET /v1/status", b"").1["transactions"].as_u64() <= Some(1));

    reload(&node, &[customer("shop", &Scope::ALL, &[])]);
    eventually("it is free", || ask(&node, "shop", "POST /v1/transactions", payment(90).bytes()).0 == 200);
}

#[test]
fn a_stream_counts_as_open_until_it_ends_as_it_does_when_its_scope_is_taken_away() {
    let ledger = |scope| [customer("ledger", &[scope], &[(Limit::OpenReads, 1)])];
    let node = start(&ledger(Scope::Read), |_| {});
    let mut stream = send(&node, "ledger", "GET /v1/admissions", b"");
    stream.read_exact(&mut [0]).unwrap();
    assert_eq!(ask(&node, "ledger", "GET /v1/digest", b"").1["limit"]["name"], "open-reads");
    reload(&node, &ledger(Scope::Submit));
    assert_eq!(answer(stream), None);
    reload(&node, &ledger(Scope::Read));
    eventually("it may read again", || ask(&node, "ledger", "GET /v1/digest", b"").0 == 200);
}

#[test]
fn a_stream_that_is_not_read_ends_with_its_token() {
    let ledger = customer("ledger", &Scope::ALL, &[(Limit::OpenReads, 1)]);
    let node = start(std::slice::from_ref(&ledger), |_| {});
    for _ in 0..300 {
        eventually("it is accepted", || {
            ask(&node, "ledger", "POST /v1/transactions", payment(65_000).bytes()).0 == 200
        });
    }
    let mut stream = send(&node, "ledger", "GET /v1/admissions?bodies=true", b"");
    stream.read_exact(&mut [0]).unwrap();
    // The socket fills.
    std::thread::sleep(Duration::from_secs(1));
    reload(&node, &[CustomerConfig { tokens: vec![token_of("new").parse().unwrap()], ..ledger }]);
    eventually("it may read again", || ask(&node, "new", "GET /v1/digest?partial=true", b"").0 == 200);
    assert_eq!(answer(stream), None);
}

#[test]
fn a_wait_whose_client_has_closed_gives_way_to_a_new_read_and_only_then() {
    let (node, awaited) = (start(&[customer("shop", &Scope::ALL, &[(Limit::OpenReads, 2)])], |_| {}), payment(100));
    let has_sample = |sample: &str| ask(&node, "shop", "GET /metrics", b"").1.as_str().unwrap().contains(sample);
    let waits = [(); 2].map(|()| send(&node, "shop", &format!("GET /v1/transactions/{}?wait=5m", awaited.id()), b""));
    eventually("both wait", || has_sample("tidewire_api_waiters 2"));
    for (wait, left) in waits.iter().zip([1, 0]) {
        wait.shutdown(Shutdown::Write).unwrap();
        eventually("the node has seen it", || has_sample(&format!("tidewire_api_waiters {left}")));
    }
    assert_eq!(ask(&node, "shop", "GET /v1/digest?partial=true", b"").0, 200);
    eventually("it is accepted", || ask(&node, "shop", "POST /v1/transactions", awaited.bytes()).0 == 200);
    assert_eq!(waits.map(|wait| answer(wait).unwrap().0), [503, 200]);
}

#[test]
fn one_customers_sets_of_keys_leave_room_for_those_of_others() {
    let customers = ["ledger", "shop"].map(|name| customer(name, &[Scope::Read], &[]));
    let (node, keys) = (start(&customers, |it| it.validator = Some(Arc::<Payees>::default())), vec![7; 4 << 20]);
    let follow = |name, keys: &[u8]| {
        let (mut stream, mut head) = (send(&node, name, "POST /v1/admissions", keys), [0; 12]);
        stream.read_exact(&mut head).unwrap();
        head.ends_with(b"200").then_some(stream)
    };
    let streams = Vec::from_iter((0..32).filter_map(|_| follow("ledger", &keys)));
    assert_eq!(streams.len(), 28);
    assert!(follow("shop", &keys).is_some() && follow("ledger", b"two keys").is_some());
}

/// T258.
#[test]
fn closed_waits_give_way_to_a_set_of_keys_too() {
    let node = start(&[customer("ledger", &Scope::ALL, &[])], |it| it.validator = Some(Arc::<Payees>::default()));
    let (keys, waiters) = (vec![7; 4 << 20], |count| format!("tidewire_api_waiters {count}\n"));
    let until_waiting = |count| {
        eventually("so many wait", || {
            ask(&node, "ledger", "GET /metrics", b"").1.as_str().unwrap().contains(&waiters(count))
        })
    };
    let wait = |count| (send(&node, "ledger", "POST /v1/admissions/page?wait=5m", &keys), until_waiting(count)).0;
    let waits = Vec::from_iter((1..=28).map(wait));
    waits.iter().for_each(|wait| wait.shutdown(Shutdown::Write).unwrap());
    until_waiting(0);
    assert_eq!(ask(&node, "ledger", "POST /v1/admissions/page", &keys).0, 200);
}

/// Takes a while over each, and refuses those with a short payload.
#[derive(Debug)]
struct Slow;

impl Validator for Slow {
    fn name(&self) -> &str {
        "slow"
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        std::thread::sleep(Duration::from_micros(100));
        if transaction.payload().len() < 100 { Err(Refusal::new("it is forged")) } else { Ok(()) }
    }
}

#[test]
fn a_customer_that_floods_the_validator_has_only_its_own_refused() {
    let customers = ["forger", "shop"].map(|name| customer(name, &Scope::ALL, &[]));
    let node =
        start(&customers, |it| (it.validator, it.validator_threads) = (Some(Arc::new(Slow) as _), 1.try_into().ok()));
    let (forged, is_refused, is_over) = (batch(1000, 8), AtomicBool::new(false), AtomicBool::new(false));
    let refusals = std::thread::scope(|scope| {
        for _ in 0..16 {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    is_refused.fetch_or(ask(&node, "forger", "POST /v1/batches", &forged).0 == 503, SeqCst);
                }
            });
        }
        eventually("the validator is overloaded", || is_refused.load(SeqCst));
        let answers = (0..20).map(|_| ask(&node, "shop", "POST /v1/transactions", payment(100).bytes()).1);
        let refusals = answers.filter(|it| it["status"] == 429 || it.to_string().contains("validated")).count();
        is_over.store(true, SeqCst);
        refusals
    });
    assert_eq!(refusals, 0);
}

/// H118.
#[test]
fn a_child_stops_waiting_when_its_sender_loses_the_right_to_submit_and_no_other_does() {
    let customers = ["kept", "removed"].map(|name| customer(name, &[Scope::Submit], &[]));
    let (node, parent) = (start(&customers, |_| {}), payment(100));
    let [kept, removed] = ["kept", "removed"].map(|name| {
        let child = Transaction::new(parent.id().created_ms, &[*parent.id()], name.as_bytes()).unwrap();
        let witness = payment(100);
        let client = send(&node, name, "POST /v1/batches", &[framed(&child), framed(&witness)].concat());
        ask(&node, "default", &format!("GET /v1/transactions/{}?wait=30s", witness.id()), b"");
        client
    });
    reload(&node, &customers[..1]);
    let text = |client| String::from_utf8(answer(client).unwrap().1).unwrap();
    assert!(text(removed).contains("the token has been replaced"));
    ask(&node, "kept", "POST /v1/transactions", parent.bytes());
    let kept = text(kept);
    assert!(!kept.contains("token") && !kept.contains("too many"), "{kept}");
}

#[test]
fn a_full_uplink_refuses_the_customer_that_has_filled_it_and_serves_a_light_one() {
    let peer = TestNode::start(|_| {});
    let node = start(&["bulk", "urgent"].map(|name| customer(name, &[Scope::Submit], &[])), |config| {
        config.seeds = vec![peer.node.listen_address().unwrap().into()];
        config.relay.max_upload = 20_000.try_into().ok();
    });
    eventually("the link is up", || peer.json("GET", "/v1/status", b"")["peers"]["inbound"] == 1);
    let submit = |name| ask(&node, name, "POST /v1/transactions", payment(400).bytes()).0;
    assert_eq!(ask(&node, "bulk", "POST /v1/batches", &batch(1000, 1000)).0, 200);
    eventually("the uplink is full", || submit("bulk") == 503);
    assert_eq!([submit("urgent"), submit("bulk"), submit("urgent")], [200, 503, 200]);
}
