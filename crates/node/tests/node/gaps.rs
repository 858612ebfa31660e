//! What clients and operators see of a gap, at its node and at a peer of that.

use serde_json::{Value, json};
use std::ops::Range;
use tidewire_node::{SystemClock, WallClock};
use tidewire_protocol::NodeKey;
use tidewire_transaction::{Slice, Transaction};

use crate::harness::{TestNode, eventually};

const GRAIN_MS: u64 = 16_384;
const DEPARTED: [NodeKey; 2] = [NodeKey([7; 32]), NodeKey([8; 32])];

/// Two peers have each left a gap at one node, 80 s apart. There is a payment in the first gap, one between the two, and one after.
struct Story {
    bereaved: TestNode,
    peer: TestNode,
    /// With no peer that is sure, a node refuses all between its peers' gaps too.
    _sure: TestNode,
    gaps: [Range<u64>; 2],
    between: Transaction,
}

impl Story {
    fn begin() -> Self {
        let (peer, now_ms) = (TestNode::start(|_| {}), SystemClock.unix_ms());
        let _sure = TestNode::start(|config| config.seeds = vec![peer.node.listen_address().unwrap().into()]);
        let slices = [100_000, 20_000].map(|ago_ms| Slice::containing(now_ms - ago_ms).0).map(|it| it..it + 2);
        let line =
            |(key, Range { start, end }): (_, &Range<u64>)| format!("{key} 127.0.0.1:1 claimed {end} {start}?{end}\n");
        let bereaved = TestNode::start(|_| {}).restart(|config| {
            config.seeds = vec![peer.node.listen_address().unwrap().into()];
            let lines = String::from_iter(DEPARTED.iter().zip(&slices).map(line));
            std::fs::write(config.data_dir.join("debts.txt"), lines).unwrap();
        });
        let gaps = slices.map(|it| Slice(it.start).start_ms()..Slice(it.end).start_ms());
        let [inside, between, after] =
            [gaps[0].start, now_ms - 60_000, now_ms].map(|created_ms| Transaction::new(created_ms, &[], b"").unwrap());
        for payment in [&inside, &between, &after] {
            peer.accept(payment);
            bereaved.wait_for(payment);
        }
        Self { bereaved, peer, _sure, gaps, between }
    }

    /// Once there is one that leaves out the two gaps, each a grain wide at most, and nothing else.
    fn digest(&self, node: &TestNode, more: &str) -> Value {
        let mut digest = Value::Null;
        eventually("it leaves out just the gaps", || {
            digest = node.json("GET", &format!("/v1/digest?gaps=true{more}"), b"");
            self.are_the_gaps(&digest["gaps"])
        });
        digest
    }

    fn are_the_gaps(&self, listed: &Value) -> bool {
        let is_around = |(gap, it): (&Range<u64>, Range<u64>)| {
            it.start <= gap.start && gap.end <= it.end && it.end - it.start <= 2 * GRAIN_MS
        };
        ranges(listed).len() == 2 && self.gaps.iter().zip(ranges(listed)).all(is_around)
    }
}

fn ranges(listed: &Value) -> Vec<Range<u64>> {
    let range = |it: &Value| it["from_ms"].as_u64().unwrap()..it["to_ms"].as_u64().unwrap_or(u64::MAX);
    listed.as_array().into_iter().flatten().map(range).collect()
}

#[test]
fn a_digest_with_gaps_answers_for_all_else_and_can_be_compared_with_a_peers() {
    let story @ Story { bereaved, peer, gaps, between, .. } = &Story::begin();
    assert_eq!(ranges(&story.digest(bereaved, "")["gaps"]), gaps);
    let theirs = story.digest(peer, "");
    let except = Vec::from_iter(ranges(&theirs["gaps"]).iter().map(|it| format!("{}-{}", it.start, it.end))).join(",");
    assert_eq!(story.digest(bereaved, &format!("&except={except}")), theirs);
    let held = peer.json("GET", &format!("/v1/digest?partial=true&except={except}"), b"");
    assert!(held == theirs && held["count"].as_u64() < Some(3), "{held}");

    let at_ms = between.id().created_ms;
    for node in [bereaved, peer] {
        let path = format!("/v1/digest?from_ms={at_ms}&to_ms={}", at_ms + 1);
        eventually("a digest between the gaps needs no flag", || node.json("GET", &path, b"")["count"] == 1);
        let path = format!("/v1/digest?gaps=true&from_ms={}&to_ms={}", gaps[0].start, gaps[0].end);
        assert_eq!(node.request("GET", &path, b"").0, 503, "there is nothing to answer for");
    }
}

#[test]
fn a_refusal_names_the_gaps_and_a_listing_with_gaps_ends_with_them() {
    let story @ Story { bereaved, peer, gaps, .. } = &Story::begin();
    for path in ["/v1/digest", "/v1/admissions?follow=false"] {
        eventually("it names them", || ranges(&bereaved.json("GET", path, b"")["gaps"]) == gaps);
        eventually("its peer names their hull", || {
            let problem = peer.json("GET", path, b"");
            problem["code"] == "not_ready"
                && ranges(&problem["gaps"]) == std::slice::from_ref(&(gaps[0].start..gaps[1].end))
        });
    }
    for node in [bereaved, peer] {
        eventually("it lists all that it holds, and then the gaps", || {
            let (_, text) = node.request("GET", "/v1/admissions?follow=false&gaps=true", b"");
            let lines = Vec::from_iter(serde_json::Deserializer::from_slice(&text).into_iter::<Value>().flatten());
            lines.len() == 4
                && lines[..3].iter().all(|it| it["id"].is_string())
                && story.are_the_gaps(&lines[3]["gaps"])
        });
    }
}

#[test]
fn an_operator_sees_each_gaps_peer_and_ends_it_for_good_without_a_restart() {
    let Story { bereaved, peer, gaps, _sure, .. } = Story::begin();
    eventually("it is ready", || bereaved.request("GET", "/readyz", b"").0 == 200);
    let status = bereaved.json("GET", "/v1/status", b"");
    let (first, key) = (&status["gaps"][0], DEPARTED[0].to_string());
    assert_eq!((ranges(&status["gaps"]), &status["partial"]), (gaps.to_vec(), &json!(true)));
    assert_eq!([&first["peer"], &first["address"], &first["cause"]], [&key[..], "127.0.0.1:1", "no_claim"]);
    assert!(first["age_ms"].as_u64() > Some(99_000));
    let labels = format!(r#"{{peer="{key}",address="127.0.0.1:1",cause="no_claim"}}"#);
    assert_eq!(bereaved.metric(&format!("tidewire_gap_from_timestamp_seconds{labels}")), gaps[0].start / 1000);
    eventually("its peer is ready, and says what it may lack", || {
        let said = String::from_utf8(peer.request("GET", "/readyz", b"").1).unwrap();
        said == format!("ready\nmay lack transactions created from {} to {}\n", gaps[0].start, gaps[1].end)
    });

    assert_eq!(peer.request("GET", "/readyz?whole=true", b"").0, 503);

    assert_eq!(ranges(&bereaved.json("DELETE", &format!("/v1/admin/gaps?peer={key}"), b"")["gaps"]), gaps[..1]);
    assert_eq!(bereaved.request("GET", "/v1/digest", b"").0, 503);
    assert_eq!(ranges(&bereaved.json("DELETE", "/v1/admin/gaps", b"")["gaps"]), gaps[1..]);
    for node in [&bereaved, &peer] {
        eventually("it is whole", || node.json("GET", "/v1/digest", b"")["count"] == 3);
        eventually("it is ready for all", || node.request("GET", "/readyz?whole=true", b"").0 == 200);
        eventually("it says so", || node.json("GET", "/v1/status", b"")["partial"] == false);
    }
    let bereaved = bereaved.restart(|_| {});
    eventually("it is whole after a restart", || bereaved.json("GET", "/v1/digest", b"")["count"] == 3);
}

#[test]
fn a_node_that_has_not_caught_up_gives_no_digest_with_gaps_either() {
    let problem = TestNode::start(|_| {}).json("GET", "/v1/digest?gaps=true", b"");
    assert_eq!((&problem["code"], &problem["gaps"]), (&json!("not_ready"), &json!([{"from_ms": 0, "to_ms": null}])));
}

#[test]
fn malformed_requests_about_gaps_are_refused() {
    let node = TestNode::start_alone(|_| {});
    for (method, path) in [
        ("GET", "/v1/digest?except=5"),
        ("GET", "/v1/digest?except=5-4"),
        ("GET", "/v1/digest?gaps=true&partial=true"),
        ("GET", "/v1/admissions?gaps=true"),
        ("DELETE", "/v1/admin/gaps?peer=07"),
    ] {
        assert_eq!(node.request(method, path, b"").0, 400, "{path}");
    }
}
