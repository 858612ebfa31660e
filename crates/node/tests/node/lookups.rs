//! What became of many transactions.

use serde_json::{Value, json};
use std::net::TcpListener;
use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;
use tidewire_transaction::{Lifetime, Transaction, TransactionId};

use crate::harness::{Health, Tap, TestNode, eventually, payment, request};
use crate::pauses::Pauses;

fn body(ids: &[TransactionId]) -> Vec<u8> {
    json!({"ids": Vec::from_iter(ids.iter().map(ToString::to_string))}).to_string().into()
}

fn look_up(node: &TestNode, query: &str, ids: &[TransactionId]) -> Vec<Value> {
    let answer = node.json("POST", &format!("/v1/lookups{query}"), &body(ids));
    let results = answer["results"].as_array().unwrap_or_else(|| panic!("{answer}")).clone();
    assert!(results.iter().map(|it| it["id"].as_str().unwrap()).eq(ids.iter().map(ToString::to_string)));
    results
}

fn states(node: &TestNode, ids: &[TransactionId]) -> Vec<Value> {
    look_up(node, "", ids).into_iter().map(|mut it| it["state"].take()).collect()
}

fn expired() -> TransactionId {
    *Transaction::new(1_000_000, &[], b"old").unwrap().id()
}

#[test]
fn each_id_gets_its_state_and_what_a_peer_has_just_accepted_is_never_absent() {
    let peer = TestNode::start(|_| {});
    let (node, held, never_sent) = (peer.start_dialler(None), payment(100), *payment(100).id());
    node.accept(&held);
    let ids = [never_sent, *held.id(), expired(), never_sent];
    eventually("all are settled", || states(&node, &ids) == ["absent", "held", "expired", "absent"]);
    for fresh in std::iter::repeat_with(|| payment(100)).take(20) {
        peer.accept(&fresh);
        assert_ne!(states(&node, &[never_sent, *fresh.id()])[1], "absent");
    }
}

#[test]
fn a_node_that_has_not_caught_up_or_cannot_read_calls_nothing_absent() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = TestNode::start(|config| config.seeds = vec![silent.local_addr().unwrap().into()]).once_told();
    let (held, lone) = (payment(100), TestNode::start(|_| {}));
    node.accept(&held);
    assert_eq!(states(&node, &[*held.id(), *payment(100).id(), expired()]), ["held", "unknown", "unknown"]);

    lone.accept(&held);
    let lone = lone.restart(|_| {});
    lone.faults.set_disk(Health::ReadsFail);
    assert_eq!(states(&lone, &[*held.id()]), ["unknown"]);
}

#[test]
fn one_that_the_disk_has_damaged_is_not_held() {
    let (node, [sound, damaged]) = (TestNode::start(|_| {}), [100; 2].map(payment));
    [&damaged, &sound].into_iter().for_each(|transaction| node.accept(transaction));
    let (node, ids) = (node.restart(|_| {}), [*sound.id(), *damaged.id()]);
    assert_eq!(states(&node, &ids), ["held"; 2]);
    crate::disk::damage(&node, &damaged);
    let states = states(&node, &ids);
    assert!(states[0] == "held" && states[1] != "held", "{states:?}");
}

#[test]
fn a_node_whose_only_peer_does_not_reply_calls_nothing_absent() {
    let tap = Tap::default();
    let peer = TestNode::start_tapped(&tap, |_| {});
    let (node, id) = (peer.start_dialler(None), *payment(100).id());
    eventually("it denies", || states(&node, &[id]) == ["absent"]);
    let _stall = tap.stall();
    assert_eq!(states(&node, &[id]), ["unknown"]);
}

#[test]
fn the_peers_that_say_that_they_hold_one_are_counted() {
    let (tap, held) = (Tap::default(), payment(100));
    let peers = [TestNode::start(|_| {}), TestNode::start(|_| {}), TestNode::start_tapped(&tap, |_| {})];
    let seeds = peers.iter().map(|peer| peer.node.listen_address().unwrap().into()).collect();
    let node = TestNode::start(|config| (config.seeds, config.listen) = (seeds, None));
    node.accept(&held);
    let counts = |id| {
        let result = look_up(&node, "?peers=true", &[id]).remove(0);
        json!([result["state"], result["peers_asked"], result["peers_holding"]])
    };
    eventually("all hold it", || counts(*held.id()) == json!(["held", 3, 3]));
    eventually("none holds another", || counts(*payment(100).id()) == json!(["absent", 3, 0]));
    let _stall = tap.stall();
    eventually("the silent one does not count", || counts(*held.id())[2] == 2);
}

/// W304. The peer keeps it for other nodes for 20 s more.
#[test]
fn none_is_counted_once_it_has_expired() {
    let lifetime = Lifetime { ttl_ms: 5000, max_clock_error_ms: 20_000 };
    let peer = TestNode::start(|config| config.relay.lifetime = lifetime);
    let seeds = vec![peer.node.listen_address().unwrap().into()];
    let node = TestNode::start(|config| (config.seeds, config.relay.lifetime) = (seeds, lifetime));
    eventually("it denies", || states(&node, &[*payment(100).id()]) == ["absent"]);
    let old = Transaction::new(payment(0).id().created_ms - 15_000, &[], b"old").unwrap();
    peer.accept(&old);
    std::thread::sleep(std::time::Duration::from_secs(10));
    eventually("it has expired", || states(&node, &[*old.id()]) == ["expired"]);
    assert_eq!(look_up(&node, "?peers=true", &[*old.id()])[0]["peers_holding"], 0);
}

#[test]
fn lookups_beyond_the_budget_leave_a_single_question_its_turn() {
    let mut pauses = Pauses::default();
    let peer = pauses.start(None, |_| {});
    // It allows 500 IDs a second.
    let node = pauses.start(Some(&peer), |config| config.relay.max_upload = NonZeroU64::new(20_000));
    let (denied, was_over_budget) = denials_beside_greed(&node, &pauses, payment(0).id().created_ms);
    assert!(was_over_budget && denied >= 36, "{denied}");
}

#[test]
fn nor_do_they_use_up_the_time_that_a_peer_has_for_questions() {
    let mut pauses = Pauses::default();
    let (peer, created_ms) = (pauses.start(None, |_| {}), payment(0).id().created_ms);
    let crowd = (0..20_000u32).map(|number| Transaction::new(created_ms, &[], &number.to_be_bytes()).unwrap());
    crate::feeds::accept_all(&peer, &Vec::from_iter(crowd));
    let (denied, _) = denials_beside_greed(&pauses.start(Some(&peer), |_| {}), &pauses, created_ms);
    assert!(denied >= 36, "{denied}");
}

/// How many of 40 GETs are answered 404 beside lookups of absent IDs with this stamp, and whether any of those was unknown.
fn denials_beside_greed(node: &TestNode, pauses: &Pauses, created_ms: u64) -> (usize, bool) {
    let absent = || TransactionId { created_ms, hash: rand::random() };
    let is_denied = || node.request("GET", &format!("/v1/transactions/{}", absent()), b"").0 == 404;
    eventually("it denies", is_denied);
    let (api, many) = (node.node.api_address(), body(&Vec::from_iter((0..1000).map(|_| absent()))));
    let [is_over_budget, is_done] = [false; 2].map(AtomicBool::new);
    let greed = || {
        while !is_done.load(SeqCst) {
            let answer = request(api, "POST", "/v1/lookups", &many).unwrap().1;
            is_over_budget.fetch_or(String::from_utf8_lossy(&answer).contains("unknown"), SeqCst);
        }
    };
    let denied = std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(greed));
        // What is asked around a pause does not count, whatever its answer.
        let (began, answers) = (Instant::now(), std::iter::repeat_with(|| (Instant::now(), is_denied())));
        let answers = answers.take_while(|_| began.elapsed().as_secs() < 120);
        let fair = answers.filter(|(asked_at, _)| !pauses.bear_on(*asked_at));
        let denied = fair.take(40).filter(|&(_, is_denied)| is_denied).count();
        is_done.store(true, SeqCst);
        denied
    });
    (denied, is_over_budget.into_inner())
}

#[test]
fn a_malformed_or_oversized_lookup_is_invalid() {
    let node = TestNode::start(|_| {});
    let bodies = [body(&[]), b"{}".to_vec(), br#"{"ids":["00"]}"#.to_vec(), body(&vec![expired(); 1001])];
    assert_eq!(bodies.map(|body| node.request("POST", "/v1/lookups", &body).0), [200, 400, 400, 413]);
}
