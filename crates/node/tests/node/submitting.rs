//! The corners of the submit path.

use std::io::Write;
use std::thread::sleep;
use std::time::Duration;
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use crate::harness::{Health, Tap, TestNode, answer, eventually, framed, payment};

#[test]
fn a_malformed_batch_is_refused_whole() {
    let (node, member) = (TestNode::start(|_| {}), framed(&payment(100)));
    for (batch, status, hint) in [
        ([&member[..], &member[..50]].concat(), 400, "within transaction 2"),
        ([&member[..], &member[..], &member[..3]].concat(), 400, "within transaction 3"),
        (member.repeat(1001), 413, "at most 1000"),
    ] {
        let problem = node.json("POST", "/v1/batches", &batch);
        assert!(problem["status"] == status && problem["detail"].as_str().unwrap().contains(hint), "{problem}");
    }
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 0);
}

#[test]
fn a_child_waits_for_its_parent_for_longer_than_for_the_driver_however_many_have_waited_before() {
    let node = TestNode::start(|_| {});
    // Together these are more than may wait at once. In each, the last member waits until the parent is sent.
    let stale = framed(&Transaction::new(0, &[], b"").unwrap()).repeat(999);
    let send_child = |others: &[u8]| {
        let parent = payment(8);
        let batch =
            [others, &framed(&Transaction::new(parent.id().created_ms, &[*parent.id()], b"").unwrap())].concat();
        let mut client = node.begin("POST", "/v1/batches", batch.len());
        client.write_all(&batch).unwrap();
        (client, parent)
    };
    let earlier: Vec<_> = (0..40).map(|_| send_child(&stale)).collect();
    for (client, parent) in earlier {
        node.accept(&parent);
        answer(client).unwrap();
    }

    eventually("the child is accepted", || {
        let (client, parent) = send_child(b"");
        sleep(Duration::from_millis(1500));
        node.accept(&parent);
        String::from_utf8(answer(client).unwrap().1).unwrap().contains("accepted")
    });
}

#[test]
fn a_client_that_hangs_up_withdraws_what_the_driver_has_not_come_to() {
    let tap = Tap::default();
    let node = TestNode::start_tapped(&tap, |_| {});
    let (stall, transaction) = (tap.stall(), payment(100));
    let mut client = node.begin("POST", "/v1/transactions", transaction.size());
    client.write_all(transaction.bytes()).unwrap();
    // The API has one thread, so by its answer to a later client it has seen what this one did.
    node.request("GET", "/healthz", b"");
    drop(client);
    assert_eq!(node.submit(&payment(100)), "busy");
    drop(stall);
    node.accept(&payment(100));
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 1);
}

#[test]
fn while_syncs_hang_the_saved_members_of_a_batch_are_still_confirmed() {
    let (node, saved, unsaved) = (TestNode::start(|_| {}), payment(100), payment(100));
    node.accept(&saved);
    node.faults.set_disk(Health::SyncsHang);
    let batch = [framed(&saved), framed(&unsaved)].concat();
    eventually("it tells the two apart", || {
        let results = node.json("POST", "/v1/batches", &batch)["results"].take();
        assert_ne!(results[1]["code"], "accepted");
        results[0]["code"] == "accepted"
    });
    node.faults.set_disk(Health::Sound);
}

#[test]
fn so_are_those_of_the_batch_that_first_meets_the_trouble() {
    for trouble in [Health::SyncsHang, Health::Full] {
        let (node, saved) = (TestNode::start(|_| {}), payment(100));
        // A starved node may refuse a whole batch, or fail to read a repeat back in time.
        eventually("a repeat is accepted beside the first that is refused", || {
            node.accept(&payment(100));
            node.accept(&saved);
            node.faults.set_disk(trouble);
            let batch = [framed(&saved), framed(&payment(100))].concat();
            let results = node.json("POST", "/v1/batches", &batch)["results"].take();
            node.faults.set_disk(Health::Sound);
            assert_ne!(results[1]["code"], "accepted");
            results[0]["code"] == "accepted"
        });
    }
}

/// W323
#[test]
fn busy_says_not_stored_of_what_is_turned_away_and_never_of_what_only_lacks_its_sync() {
    let node = TestNode::start_alone(|_| {});
    let submit = |it: &Transaction| node.json("POST", "/v1/transactions", it.bytes());
    // A starved node may turn any request away unseen.
    let is_about_the_disk = |answer: &serde_json::Value| answer["detail"].as_str().unwrap().contains("disk");
    let (mut unsynced, mut answer) = (payment(100), serde_json::Value::Null);
    eventually("one is stored whose sync hangs", || {
        node.faults.set_disk(Health::Sound);
        node.accept(&payment(100));
        node.faults.set_disk(Health::SyncsHang);
        unsynced = payment(100);
        answer = submit(&unsynced);
        answer["detail"].as_str().unwrap().starts_with("the disk is falling behind")
    });
    assert!(answer["cause"].is_null(), "{answer}");
    eventually("its repeat is judged", || {
        answer = submit(&unsynced);
        is_about_the_disk(&answer)
    });
    assert!(answer["cause"].is_null(), "{answer}");
    let refused = payment(100);
    eventually("a new one is judged", || {
        answer = submit(&refused);
        is_about_the_disk(&answer)
    });
    assert_eq!(answer["cause"], "not_stored");
    node.faults.set_disk(Health::Sound);
    for (transaction, status) in [(unsynced, 200), (refused, 404)] {
        let path = format!("/v1/transactions/{}", transaction.id());
        eventually("only the first is held", || node.request("GET", &path, b"").0 == status);
    }
}

/// W165
#[test]
fn a_child_whose_stamp_grows_too_old_in_its_wait_gets_clock_from_a_node_that_has_caught_up() {
    let (node, created_ms) = (TestNode::start(|config| config.listen = None), SystemClock.unix_ms() - 118_000);
    let parent = Transaction::new(created_ms, &[], b"parent").unwrap();
    assert_eq!(node.submit(&Transaction::new(created_ms + 500, &[*parent.id()], b"child").unwrap()), "clock");
}

/// T116. The peer falls silent just before the wait is over, and is then asked about the stale member.
#[test]
fn an_early_child_is_answered_within_ten_seconds_beside_a_member_that_a_silent_peer_is_asked_about() {
    let tap = Tap::default();
    let peer = TestNode::start_tapped(&tap, |_| {});
    let node = peer.start_dialler(None);
    // A starved test may be slow to look, so it has several tries.
    eventually("the answer comes in time", || {
        node.get_when_ready("/v1/digest");
        let (parent, began) = (payment(8), std::time::Instant::now());
        let child = Transaction::new(parent.id().created_ms, &[*parent.id()], b"").unwrap();
        let stale = Transaction::new(SystemClock.unix_ms() - 130_000, &[], b"").unwrap();
        let batch = [framed(&child), framed(&stale)].concat();
        let mut client = node.begin("POST", "/v1/batches", batch.len());
        client.write_all(&batch).unwrap();
        sleep(Duration::from_millis(7800));
        let _stall = tap.stall();
        let answer: serde_json::Value = serde_json::from_slice(&answer(client).unwrap().1).unwrap();
        [0, 1].map(|at| answer["results"][at]["code"].clone()) == ["missing_parents", "busy"]
            && began.elapsed() < Duration::from_secs(10)
    });
}
