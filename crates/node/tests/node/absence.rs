//! A node that may lack something does not say that it is absent.

use std::net::TcpListener;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;
use tidewire_node::{Config, SystemClock, WallClock};
use tidewire_protocol::{NodeKey, STATUS_LIFE};
use tidewire_transaction::{Slice, Transaction};

use crate::harness::{Tap, TestNode, answer, eventually, forward, payment};

/// So short that a test can wait for a stamp to grow too old.
const CLOCK_ERROR_MS: u64 = 2000;
/// How long a node keeps a client waiting for a sync.
const SYNC_TIMEOUT: Duration = Duration::from_millis(800);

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

/// The transaction must be too old to accept.
#[track_caller]
fn assert_denies_nothing(node: &TestNode, lacking: &Transaction) {
    for path in [&path_of(lacking), "/v1/digest", "/v1/digest?partial=false", "/v1/admissions?follow=false", "/readyz"]
    {
        assert_eq!(node.request("GET", path, b"").0, 503, "{path}");
        assert_eq!(node.json("GET", path, b"")["code"], "not_ready", "{path}");
    }
    assert_eq!(node.submit(lacking), "busy");
    assert_eq!(node.json("GET", "/v1/status", b"")["partial"], true);
}

/// W128. Another node's clock may be ahead of this one's, and its wallet's ahead of that.
#[test]
fn before_a_catch_up_a_stamp_that_is_too_new_gets_clock_only_if_no_node_could_have_taken_it() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let node = TestNode::start(|config| config.seeds = vec![silent.local_addr().unwrap().into()]).once_told();
    let code = |ahead_ms| node.submit(&Transaction::new(SystemClock.unix_ms() + ahead_ms, &[], b"ahead").unwrap());
    node.accept(&payment(100));
    assert_eq!([230_000, 300_000].map(code), ["busy", "clock"]);
}

/// L10. A machine without a battery comes up with the time at which it went down.
#[test]
fn a_node_with_a_seed_accepts_only_once_a_peer_has_told_it_the_time_since_the_boot() {
    let assert_is_untold = |node: &TestNode| {
        for ahead_ms in [0, 3 * 3_600_000] {
            let stamped = Transaction::new(SystemClock.unix_ms() + ahead_ms, &[], b"early").unwrap();
            eventually("it says why its dial failed", || {
                let answer = node.json("POST", "/v1/transactions", stamped.bytes());
                assert_eq!(answer["code"], "busy");
                ["the time since", "could not dial"].iter().all(|it| answer["detail"].as_str().unwrap().contains(it))
            });
        }
        for member in ["busy", "not_ready"] {
            assert!(node.json("GET", "/v1/status", b"")[member].as_str().unwrap().contains("could not dial"));
        }
    };
    let node = TestNode::start(|config| config.seeds = vec!["127.0.0.1:1".parse().unwrap()]);
    assert_is_untold(&node);
    let (peer, dead) = (TestNode::start(|_| {}), node.config.seeds.clone());
    let node = node.restart(|config| config.seeds = vec![peer.node.listen_address().unwrap().into()]);
    node.accept(&payment(100));
    drop(peer);
    let (node, held) = (node.restart(|config| config.seeds = dead), payment(100));
    node.accept(&held);
    let node = node.restart(|config| crate::harness::reboot(&config.data_dir));
    assert_is_untold(&node);
    node.accept(&held);
    node.wait_for(&held);
}

/// All nodes of a network may be given one list of seeds, and one of them starts first.
#[test]
fn but_a_new_listener_that_finds_only_itself_among_its_seeds_is_the_first_of_its_network() {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let seeds = vec![door.local_addr().unwrap().into(), "127.0.0.1:1".parse().unwrap()];
    let node = TestNode::start(|config| config.seeds = seeds);
    assert_eq!(node.submit(&payment(100)), "busy");
    forward(door, node.node.listen_address().unwrap());
    node.accept(&payment(100));
}

#[test]
fn a_wiped_node_denies_nothing_until_it_has_caught_up() {
    let (holder, detour) = (TestNode::start(shorten_clock_error), TcpListener::bind("127.0.0.1:0").unwrap());
    let earlier = accept_one(&holder);
    let wiped = TestNode::start(|config| {
        shorten_clock_error(config);
        (config.seeds, config.listen) = (vec![detour.local_addr().unwrap().into()], None);
    })
    .once_told();
    eventually("the stamp is too old", || SystemClock.unix_ms() > earlier.id().created_ms + CLOCK_ERROR_MS + 100);

    assert_denies_nothing(&wiped, &earlier);
    assert_eq!(wiped.submit(&Transaction::new(SystemClock.unix_ms() + 600_000, &[], b"ahead").unwrap()), "clock");
    // W128. A node whose clock is ahead of this one's may have accepted that.
    let ahead = Transaction::new(SystemClock.unix_ms() + 2 * CLOCK_ERROR_MS, &[], b"a repeat").unwrap();
    assert_ne!(wiped.submit(&ahead), "clock");

    // What it does hold it serves, and what is new it accepts.
    let fresh = accept_one(&wiped);
    assert_eq!(wiped.request("GET", &path_of(&fresh), b""), (200, fresh.bytes().to_vec()));
    assert!(wiped.json("GET", "/v1/digest?partial=true", b"")["count"].as_u64() >= Some(1));
    assert_eq!(wiped.request("GET", "/v1/admissions?follow=false&partial=true", b"").0, 200);

    forward(detour, holder.node.listen_address().unwrap());
    eventually("it has caught up", || wiped.request("GET", "/v1/digest", b"").0 == 200);
    assert_eq!(wiped.request("GET", &path_of(&earlier), b"").0, 200);
    // Its copy has only just come, so this may wait for a sync until the node gives up. Any later payment's OK covers it.
    let mut is_synced = false;
    wiped.repeat(&earlier, |detail, took| {
        let is_overdue = !is_synced && detail.starts_with("the disk is falling behind") && took >= SYNC_TIMEOUT;
        if is_overdue {
            eventually("the disk has caught up", || wiped.submit(&payment(100)) == "accepted");
            is_synced = true;
        }
        is_overdue
    });

    let never_sent = Transaction::new(earlier.id().created_ms, &[], b"never sent").unwrap();
    eventually("it denies", || wiped.request("GET", &path_of(&never_sent), b"").0 == 404);
    eventually("it knows that it is no repeat", || wiped.submit(&never_sent) == "clock");

    // Alone, it cannot know what others accept. It still serves and accepts.
    drop(holder);
    eventually("it is alone", || wiped.json("GET", "/v1/status", b"")["peers"]["outbound"] == 0);
    assert_denies_nothing(&wiped, &never_sent);
    assert_eq!(wiped.request("GET", &path_of(&earlier), b""), (200, earlier.bytes().to_vec()));
    eventually("it accepts a repeat", || wiped.submit(&earlier) == "accepted");
    accept_one(&wiped);
}

/// W296. A listener may have lost its folder.
#[test]
fn a_node_that_knows_of_no_other_has_nothing_to_catch_up_on_unless_it_listens() {
    for (node, expected) in
        [(TestNode::start_alone(|_| {}), ([404, 200, 200], "clock")), (TestNode::start(|_| {}), ([503; 3], "busy"))]
    {
        let paths = [&path_of(&payment(100)), "/v1/digest", "/v1/admissions?follow=false"];
        assert_eq!(paths.map(|path| node.request("GET", path, b"").0), expected.0);
        assert_eq!(node.json("GET", "/v1/digest?partial=true", b"")["count"], 0);
        assert_eq!(node.submit(&Transaction::new(SystemClock.unix_ms() - 600_000, &[], b"").unwrap()), expected.1);
        node.accept(&payment(100));
    }
}

#[test]
fn a_node_whose_relay_stands_still_denies_nothing() {
    let (holder, tap) = (TestNode::start(|_| {}), Tap::default());
    let node = TestNode::start_tapped(&tap, |config| config.seeds = vec![holder.node.listen_address().unwrap().into()]);
    eventually("it has caught up", || node.request("GET", "/v1/digest", b"").0 == 200);

    let stall = tap.stall();
    let missed = accept_one(&holder);
    sleep(STATUS_LIFE);
    for path in [&path_of(&missed), "/v1/digest", "/v1/admissions?follow=false"] {
        assert_eq!(node.json("GET", path, b"")["code"], "not_ready", "{path}");
    }
    drop(stall);
    eventually("it has the payment", || {
        let status = node.request("GET", &path_of(&missed), b"").0;
        assert_ne!(status, 404);
        status == 200
    });
}

#[test]
fn a_page_that_has_waited_says_if_the_node_was_cut_off_meanwhile() {
    let holder = TestNode::start(|_| {});
    let node = holder.start_dialler(None);
    eventually("it has caught up", || node.request("GET", "/v1/digest", b"").0 == 200);
    let waiter = node.begin("GET", "/v1/admissions/page?wait=5m", 0);
    // The API has one thread, so by its answer to a later client it has seen what this one did.
    node.request("GET", "/healthz", b"");
    drop(holder);
    eventually("it knows", || node.request("GET", "/v1/digest", b"").0 == 503);
    eventually("it is alone", || node.json("GET", "/v1/status", b"")["peers"]["outbound"] == 0);
    accept_one(&node);
    let page: serde_json::Value = serde_json::from_slice(&answer(waiter).unwrap().1).unwrap();
    assert_eq!(page["partial"], true);
}

#[test]
fn a_node_whose_clock_is_refuted_does_not_blame_the_stamp_of_a_repeat() {
    // Its clock is the one that is right, so the node's is three hours behind.
    let holder = TestNode::start(|_| {});
    holder.faults.clock_ahead_ms.store(3 * 3_600_000, SeqCst);
    let payment = Transaction::new(holder.faults.unix_ms(), &[], b"a payment").unwrap();
    holder.accept(&payment);
    let node = holder.start_dialler(None);
    eventually("it is refuted", || node.json("GET", "/v1/status", b"")["busy"].to_string().contains("clock"));
    assert_eq!(node.submit(&payment), "busy");
}

/// It cannot tell a repeat that has yet to reach it from a new payment, and only a new one is sure not to have come.
#[test]
fn nor_does_one_whose_clock_is_ahead() {
    let peer = TestNode::start(|_| {});
    let seed = peer.node.listen_address().unwrap().into();
    let node = TestNode::start_ahead(3 * 3_600_000, |config| (config.seeds, config.listen) = (vec![seed], None));
    eventually("it is refuted", || node.json("GET", "/v1/status", b"")["busy"].to_string().contains("clock"));
    eventually("it blames its own clock", || {
        let answer = node.json("POST", "/v1/transactions", payment(100).bytes());
        assert_eq!(answer["code"], "busy");
        answer["detail"].to_string().contains("clock")
    });
}

#[test]
fn the_first_node_of_a_network_is_that_no_longer_once_it_has_had_a_peer() {
    let first = TestNode::start(shorten_clock_error);
    let dialler = TestNode::start(|config| {
        shorten_clock_error(config);
        (config.seeds, config.listen) = (vec![first.node.listen_address().unwrap().into()], None);
    });
    eventually("it is ready", || first.request("GET", "/readyz", b"").0 == 200);
    drop(dialler);
    let first = first.restart(|config| std::fs::remove_dir_all(config.data_dir.join("pool")).unwrap());
    assert_denies_nothing(&first, &Transaction::new(SystemClock.unix_ms() - 60_000, &[], b"").unwrap());
}

/// Release 0.1.0 kept no such record.
#[test]
fn nor_is_one_whose_operator_has_noted_that_it_had_peers() {
    let note = |config: &mut Config| std::fs::write(config.data_dir.join("has-had-peers"), "").unwrap();
    let upgraded = TestNode::start(|_| {}).restart(note);
    assert_denies_nothing(&upgraded, &Transaction::new(SystemClock.unix_ms() - 600_000, &[], b"").unwrap());
}

#[test]
fn what_a_peer_had_shown_in_an_earlier_run_is_still_owed() {
    let (other, now_ms) = (TestNode::start(|_| {}), SystemClock.unix_ms());
    let (start, end) = (Slice::containing(now_ms - 1000).0, Slice::containing(now_ms + 100_000).0);
    let debt = format!("{} 192.0.2.1:7400 delivered {end} {start}:{end}:1\n", NodeKey([7; 32]));
    let node = TestNode::start(|_| {}).restart(|config| {
        config.seeds = vec![other.node.listen_address().unwrap().into()];
        std::fs::write(config.data_dir.join("debts.txt"), &debt).unwrap();
    });
    eventually("it has a peer", || node.json("GET", "/v1/status", b"")["backlog"] == 0);
    // A node that had forgotten the debt would have emptied the file by then.
    sleep(Duration::from_secs(2));
    assert_eq!(node.json("GET", "/v1/digest", b"")["code"], "not_ready");
    let node = node.restart(|config| {
        let [gap] = &recorded(config, "gap ")[..] else { panic!("there is not just one gap") };
        assert!(gap.contains("192.0.2.1:7400") && gap.contains(&format!("[[[{start},{end}],1]]")), "{gap}");
    });
    eventually("it has a peer again", || node.json("GET", "/v1/status", b"")["backlog"] == 0);
    assert_eq!(node.json("GET", "/v1/digest", b"")["code"], "not_ready");

    accept_one(&other);
    eventually("it is met", || node.request("GET", "/v1/digest", b"").0 == 200);
    eventually("it is struck off", || recorded(&node.config, "gap ").is_empty());
}

#[test]
fn a_node_whose_debts_are_damaged_denies_nothing_from_before_and_still_serves() {
    let (other, lacking) = (TestNode::start(|_| {}), payment(100));
    let mut node = TestNode::start(|_| {}).restart(|config| {
        config.seeds = vec![other.node.listen_address().unwrap().into()];
        std::fs::write(config.data_dir.join("debts.txt"), "0707 192.0.2.1:7400 deliv").unwrap();
    });
    let much_later = Transaction::new(SystemClock.unix_ms() + 3_600_000, &[], b"").unwrap();
    let later_digest = format!("/v1/digest?from_ms={}", much_later.id().created_ms);
    let assert_denies_only_what_is_later = |node: &TestNode| {
        for path in ["/readyz", "/v1/digest?partial=true", &later_digest] {
            eventually("it serves", || node.request("GET", path, b"").0 == 200);
        }
        eventually("it denies what is later", || node.request("GET", &path_of(&much_later), b"").0 == 404);
        for path in [&path_of(&lacking), "/v1/digest", "/v1/admissions?follow=false"] {
            assert_eq!(node.request("GET", path, b"").0, 503, "{path}");
        }
    };
    // The second run has only what the first has saved to go by.
    for _ in 0..2 {
        assert_denies_only_what_is_later(&node);
        node = node.restart(|_| {});
    }
    // A peer that is sure would overrule the node's doubt.
    let follower = TestNode::start(|config| {
        (config.seeds, config.relay.discovers) = (vec![node.node.listen_address().unwrap().into()], false);
    });
    assert_denies_only_what_is_later(&follower);
}

#[test]
fn what_no_peer_has_confirmed_is_listed_through_restarts_until_a_peer_holds_it() {
    let node = TestNode::start(|_| {});
    let config = node.config.clone();
    let listed = || recorded(&config, "unbroadcast ").len();
    // The same bytes at each try, since one that gets `busy` for a slow sync is held and listed too.
    let first = payment(100);
    node.accept(&first);
    eventually("it is listed", || listed() == 1);
    let node = node.restart(|_| {});
    node.accept(&payment(100));
    eventually("both are", || listed() == 2);

    let other = TestNode::start(|_| {});
    let _node = node.restart(|config| config.seeds = vec![other.node.listen_address().unwrap().into()]);
    other.wait_for(&first);
    eventually("they are struck off", || listed() == 0);
}

/// The lines of a node's record that have this key, without it.
fn recorded(config: &Config, key: &str) -> Vec<String> {
    let record = std::fs::read_to_string(config.data_dir.join("state")).unwrap();
    record.lines().filter_map(|line| line.strip_prefix(key)).map(Into::into).collect()
}
