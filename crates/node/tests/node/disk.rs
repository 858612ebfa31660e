//! Reads that fail, and files that are damaged or vanish.

use serde_json::Value;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use tidewire_node::{Config, POOL_FOLDER, SystemClock, WallClock, verify};
use tidewire_transaction::Transaction;

use crate::harness::{Health, Tap, TestNode, answer, eventually, framed, payment};

/// Enough for several segments of the smallest pool.
const COUNT: u64 = 1000;

/// Payments from half a minute ago, which the flood is done with. Two calls in a row share their slices.
fn history() -> Vec<Transaction> {
    let start_ms = SystemClock.unix_ms() - 30_000;
    (0..COUNT).map(|at| Transaction::new(start_ms + 5 * at, &[], payment(400).payload()).unwrap()).collect()
}

fn submit_all(node: &TestNode, transactions: &[Transaction]) -> Vec<Value> {
    let mut reply = node.json("POST", "/v1/batches", &transactions.iter().flat_map(framed).collect::<Vec<_>>());
    match reply["results"].as_array_mut() {
        Some(results) => results.iter_mut().map(|result| result["code"].take()).collect(),
        None => vec![reply["code"].take()],
    }
}

/// A node that has these on its disk. Of the first it has not even the index in memory.
pub fn holding(transactions: &[Transaction]) -> TestNode {
    let node = TestNode::start(|config| config.max_pool_size = 4 << 20);
    eventually("they are accepted", || submit_all(&node, transactions).iter().all(|code| code == "accepted"));
    // Only an index holds IDs.
    eventually("a segment is sealed", || find(&node.config, &transactions[0].id().hash).is_some());
    node.restart(|_| {})
}

pub fn dial(config: &mut Config, listener: &TestNode) {
    config.seeds = vec![listener.node.listen_address().unwrap().into()];
}

fn digest(node: &TestNode) -> Value {
    node.json("GET", "/v1/digest", b"")
}

fn wait_until_both_hold(count: u64, nodes: [&TestNode; 2]) {
    eventually("they hold the same", || {
        let [one, other] = nodes.map(digest);
        one == other && one["count"] == count && nodes.iter().all(|node| node.request("GET", "/readyz", b"").0 == 200)
    });
    // The digest would not show a transaction that is stored twice.
    eventually("each is held once", || {
        nodes.iter().all(|node| node.json("GET", "/v1/status", b"")["transactions"] == count)
    });
}

pub fn oldest_segment(config: &Config) -> PathBuf {
    let files = config.data_dir.join(POOL_FOLDER).read_dir().unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|extension| extension == "segment")).min().unwrap()
}

/// The oldest segment's file, and where it has these bytes. The compactor may rename it before it is opened.
fn find(config: &Config, wanted: &[u8]) -> Option<(fs::File, u64)> {
    let open = || fs::File::options().read(true).write(true).open(oldest_segment(config));
    let (mut file, mut bytes) = (open().or_else(|_| open()).unwrap(), Vec::new());
    file.read_to_end(&mut bytes).unwrap();
    Some((file, bytes.windows(wanted.len()).position(|it| it == wanted)? as u64))
}

/// Of one in the oldest segment.
pub fn damage(node: &TestNode, victim: &Transaction) {
    let (segment, offset) = find(&node.config, victim.payload()).unwrap();
    segment.write_all_at(&[0; 32], offset).unwrap();
}

pub fn status_of(node: &TestNode, transaction: &Transaction) -> u16 {
    node.request("GET", &format!("/v1/transactions/{}", transaction.id()), b"").0
}

fn is_sound(config: &Config) -> bool {
    !verify(&config.data_dir, |_, _| ()).unwrap().flaws.iter().any(|(_, flaw)| flaw.is_damage())
}

#[test]
fn a_node_that_cannot_read_says_so_and_never_that_it_does_not_hold() {
    let held = history();
    let node = holding(&held);
    let whole = digest(&node);
    node.faults.set_disk(Health::ReadsFail);
    let first = format!("/v1/transactions/{}", held[0].id());
    for path in ["/v1/digest", &first, "/v1/admissions?follow=false"] {
        assert_eq!(node.request("GET", path, b"").0, 503, "{path}");
    }
    assert_eq!(node.json("GET", "/readyz", b"")["detail"], "the disk cannot be read");
    // Later the stamps are too old for a new submission, and `clock` would have the wallet pay again.
    for ahead_ms in [0, 600_000] {
        node.faults.clock_ahead_ms.store(ahead_ms, SeqCst);
        assert!(submit_all(&node, &held).iter().all(|code| code == "busy"));
    }

    node.faults.clock_ahead_ms.store(0, SeqCst);
    node.faults.set_disk(Health::Sound);
    assert_eq!(digest(&node), whole);
    node.accept(&payment(100));
    let status = node.json("GET", "/v1/status", b"");
    assert!(status["transactions"] == COUNT + 1 && status["damage_found"] == 0, "{status}");
}

#[test]
fn a_node_whose_reads_hang_answers_all_the_same() {
    let held = history();
    let node = holding(&held);
    node.faults.set_disk(Health::ReadsHang);
    let paths =
        [&format!("/v1/transactions/{}", held[0].id()), "/v1/digest", "/v1/admissions/page", "/v1/admissions?from=1"];
    let readers = paths.map(|path| (path, node.begin("GET", path, 0)));
    assert_eq!(node.submit(&held[0]), "busy");
    for (path, reader) in readers {
        assert_eq!(answer(reader).map(|(status, _)| status), Some(503), "{path}");
    }
    node.faults.set_disk(Health::Sound);
    node.wait_for(&held[0]);
    node.accept(&held[0]);
}

/// T102.
#[test]
fn and_should_do_so_within_a_second() {
    let held = history();
    let node = holding(&held);
    node.faults.set_disk(Health::ReadsHang);
    let reader = node.begin("GET", &format!("/v1/transactions/{}", held[0].id()), 0);
    reader.set_read_timeout(Some(std::time::Duration::from_secs(2))).unwrap();
    let status = answer(reader).map(|(status, _)| status);
    node.faults.set_disk(Health::Sound);
    assert_eq!(status, Some(503), "the refusal is late");
}

#[test]
fn a_lone_node_does_not_deny_what_it_has_given_up_reading_and_has_it_again_once_it_can() {
    let (node, held) = (TestNode::start(|config| config.listen = None), payment(400));
    node.accept(&held);
    let node = node.restart(|_| {});
    node.faults.set_disk(Health::OldReadsFail);
    eventually("it is given up", || {
        assert_eq!(status_of(&node, &held), 503);
        node.json("GET", "/v1/status", b"")["transactions"] == 0
    });
    node.accept(&payment(100));
    eventually("it is ready", || node.request("GET", "/readyz", b"").0 == 200);
    assert_eq!((status_of(&node, &held), node.request("GET", "/v1/digest", b"").0), (503, 503));

    node.faults.set_disk(Health::Sound);
    node.wait_for(&held);
    eventually("it denies things again", || status_of(&node, &payment(100)) == 404);
}

#[test]
fn reads_that_fail_during_a_heal_only_delay_it() {
    let [ours, theirs] = [history(), history()].map(|held| holding(&held));
    ours.faults.set_disk(Health::ReadsFail);
    let theirs = theirs.restart(|config| dial(config, &ours));
    eventually("the heal has begun", || theirs.metric("tidewire_peer_received_bytes_total") > 0);
    std::thread::sleep(std::time::Duration::from_secs(3));
    ours.faults.set_disk(Health::Sound);
    wait_until_both_hold(2 * COUNT, [&ours, &theirs]);
}

#[test]
fn a_damaged_transaction_is_fetched_again_from_a_peer() {
    let held = history();
    let peer = holding(&held);
    let node = holding(&held).restart(|config| dial(config, &peer));
    wait_until_both_hold(COUNT, [&node, &peer]);
    // Far enough into the past that the hash tree has its slice summed up with others.
    let victim = &held[220];
    damage(&node, victim);

    assert_ne!(status_of(&node, victim), 200);
    node.wait_for(victim);
}

#[test]
fn what_is_lost_to_damage_is_not_denied_while_a_peer_may_have_it() {
    let (held, tap) = (history(), Tap::default());
    let peer = TestNode::start_tapped(&tap, |_| {});
    eventually("they are accepted", || submit_all(&peer, &held).iter().all(|code| code == "accepted"));
    let node = holding(&held).restart(|config| dial(config, &peer));
    wait_until_both_hold(COUNT, [&node, &peer]);
    let (victim, too_old, stall) = (&held[220], Transaction::new(0, &[], b"").unwrap(), tap.stall());
    damage(&node, victim);

    assert_eq!(status_of(&node, victim), 503);
    eventually("it is dropped", || node.json("GET", "/v1/status", b"")["transactions"] == COUNT - 1);
    for path in [&format!("/v1/transactions/{}", victim.id()), "/v1/digest", "/v1/admissions?follow=false"] {
        assert_eq!(node.request("GET", path, b"").0, 503, "{path}");
    }
    assert_eq!(node.submit(&too_old), "busy");

    drop(stall);
    eventually("it denies things again", || status_of(&node, &too_old) == 404);
    assert_eq!(status_of(&node, victim), 200);
    assert_eq!(node.get_when_ready("/v1/digest"), peer.get_when_ready("/v1/digest"));
}

#[test]
fn a_listing_that_meets_damage_is_broken_off_and_a_node_with_nobody_to_ask_denies_the_loss_only_on_its_operators_word()
{
    let held = history();
    let node = holding(&held).restart(|config| config.listen = None);
    damage(&node, &held[220]);
    let (mut client, mut reply) = (TcpStream::connect(node.node.api_address()).unwrap(), Vec::new());
    write!(client, "GET /v1/admissions?follow=false HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    let _ = client.read_to_end(&mut reply);
    assert!(reply.starts_with(b"HTTP/1.1 200") && !reply.ends_with(b"\r\n0\r\n\r\n"));
    eventually("it denies other stamps", || {
        assert_eq!(status_of(&node, &held[220]), 503);
        status_of(&node, &payment(100)) == 404
    });
    assert_eq!(status_of(&node, &held[220]), 503);
    let node = node.restart(|config| tidewire_node::forget(&config.data_dir, tidewire_node::Memory::Missing).unwrap());
    eventually("it is denied", || status_of(&node, &held[220]) == 404);
}

#[test]
fn a_running_node_gives_up_what_damage_has_taken_at_its_operators_word_and_for_good() {
    let held = history();
    let node = holding(&held).restart(|config| config.listen = None);
    damage(&node, &held[220]);
    eventually("it denies other stamps", || {
        status_of(&node, &held[220]) == 503 && status_of(&node, &payment(100)) == 404
    });
    assert_eq!(node.json("GET", "/v1/status", b"")["partial"], true);
    assert_eq!(node.request("DELETE", "/v1/admin/missing", b"").0, 200);
    eventually("it is denied", || status_of(&node, &held[220]) == 404);
    let node = node.restart(|_| {});
    eventually("it is denied after a restart", || status_of(&node, &held[220]) == 404);
}

const VANISHINGS: [fn(&Path); 2] = [|path| fs::write(path, b"").unwrap(), |path| fs::remove_file(path).unwrap()];

#[test]
fn a_segment_that_is_emptied_or_removed_is_reported_and_fetched_again() {
    let held = history();
    let peer = holding(&held);
    for vanish in VANISHINGS {
        let node = holding(&held).restart(|config| {
            vanish(&oldest_segment(config));
            assert!(!is_sound(config));
            dial(config, &peer);
        });
        assert_eq!(node.json("GET", "/v1/status", b"")["damage_found"], 1);
        wait_until_both_hold(COUNT, [&node, &peer]);
        node.restart(|config| assert!(is_sound(config)));
    }
}

#[test]
fn a_running_node_notices_such_a_segment_without_reading_it() {
    let held = history();
    let peer = holding(&held);
    let nodes = VANISHINGS.map(|vanish| (holding(&held).restart(|config| dial(config, &peer)), vanish));
    for (node, vanish) in &nodes {
        wait_until_both_hold(COUNT, [node, &peer]);
        vanish(&oldest_segment(&node.config));
    }
    for (node, _) in nodes {
        eventually("it notices", || node.json("GET", "/v1/status", b"")["damage_found"] == 1);
        held.iter().step_by(50).for_each(|transaction| node.wait_for(transaction));
        wait_until_both_hold(COUNT, [&node, &peer]);
    }
}

#[test]
fn damage_that_nobody_reads_is_found_too() {
    // They live for two minutes more than the `ttl`, which leaves a busy machine time.
    let short_lived = |config: &mut Config| {
        config.max_pool_size = 4 << 20;
        config.relay.lifetime.ttl_ms = 4_000;
    };
    let stamp_ms = SystemClock.unix_ms();
    let held: Vec<_> = (0..COUNT).map(|_| Transaction::new(stamp_ms, &[], payment(400).payload()).unwrap()).collect();
    let node = TestNode::start(short_lived);
    eventually("they are accepted", || submit_all(&node, &held).iter().all(|code| code == "accepted"));
    damage(&node, &held[220]);
    eventually("it is dropped", || node.json("GET", "/v1/status", b"")["transactions"] == COUNT - 1);
    assert_eq!(node.json("GET", "/v1/status", b"")["damage_found"], 1);
}
