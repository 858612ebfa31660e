//! Shards, sets of keys, and the binary form.

use bytes::Buf;
use serde_json::Value;
use std::sync::Arc;
use tidewire_transaction::Transaction;

use crate::feeds::{accept_all, ids, ids_of};
use crate::harness::{TestNode, payment};
use crate::waiting::{Payees, payment_to};

fn start() -> TestNode {
    TestNode::start_alone(|config| config.validator = Some(Arc::<Payees>::default()))
}

/// Each run of a binary listing, with the cursor of the mark that ends it.
fn runs(node: &TestNode, query: &str, keys: &[u8]) -> Vec<(Vec<Transaction>, String)> {
    let path = format!("/v1/admissions?follow=false&format=binary&bodies=true&{query}");
    let (status, answer) = node.request(if keys.is_empty() { "GET" } else { "POST" }, &path, keys);
    assert_eq!(status, 200, "{}", String::from_utf8_lossy(&answer));
    let (mut rest, mut run, mut runs) = (&answer[..], Vec::new(), Vec::new());
    while !rest.is_empty() {
        let size = rest.get_u32() as usize;
        let frame = rest.copy_to_bytes(size);
        if frame[0] == 0 {
            let mark: Value = serde_json::from_slice(&frame[1..]).unwrap();
            runs.push((std::mem::take(&mut run), mark["cursor"].as_str().unwrap().to_owned()));
        } else {
            let transaction = Transaction::parse(frame.slice(49..)).unwrap();
            assert_eq!((frame[0], &frame[1..41]), (1, &transaction.id().to_bytes()[..]));
            assert!((&frame[41..]).get_u64().abs_diff(transaction.id().created_ms) < 120_000);
            run.push(transaction);
        }
    }
    assert!(run.is_empty() && runs[0].0.is_empty(), "a mark comes first and last");
    runs
}

fn listed(node: &TestNode, query: &str, keys: &[u8]) -> Vec<Transaction> {
    runs(node, query, keys).into_iter().flat_map(|(run, _)| run).collect()
}

fn those(all: &[Transaction], is_wanted: impl Fn(&Transaction) -> bool) -> Vec<Transaction> {
    all.iter().filter(|it| is_wanted(it)).cloned().collect()
}

fn even_keys() -> Vec<u8> {
    (0..100_000u32).rev().flat_map(|half| (2 * half).to_be_bytes()).collect()
}

#[test]
fn shards_divide_the_feed_by_id_or_by_key_in_memory_and_on_disk() {
    let (mut node, all) = (start(), Vec::from_iter((0..3000).map(|number| payment_to(number % 50))));
    accept_all(&node, &all);
    for _ in 0..2 {
        for index in 0..3 {
            let by_id = those(&all, |it| it.id().sample_number() % 3 == index);
            assert_eq!(listed(&node, &format!("shard={index}/3"), b""), by_id);
            let sampled = those(&by_id, |it| it.id().sample_number().is_multiple_of(2));
            assert_eq!(listed(&node, &format!("shard={index}/3&sample=2"), b""), sampled);
            let by_key = those(&all, |it| crc32fast::hash(&it.payload()[..4]) % 3 == index);
            assert_eq!(listed(&node, &format!("shard={index}/3&shard_by=key"), b""), by_key);
            let page = node.json("GET", &format!("/v1/admissions/page?shard={index}/3&limit=9"), b"");
            assert_eq!(ids(page["admissions"].as_array().unwrap()), ids_of(&by_id[..9]));
        }
        node = node.restart(|_| {});
    }
}

#[test]
fn every_mark_resumes_just_after_its_run() {
    let (node, all) = (start(), Vec::from_iter((0..4000).map(payment_to)));
    accept_all(&node, &all);
    let (runs, mut had) = (runs(&node, "", b""), 0);
    assert!(runs.len() > 3);
    for (run, cursor) in runs {
        had += run.len();
        assert_eq!(listed(&node, &format!("after={cursor}"), b""), all[had..]);
    }
    assert_eq!(had, all.len());
}

#[test]
fn a_follower_of_a_shard_or_of_100_000_keys_moves_to_another_node_and_skips_nothing() {
    let (first, second) = (start(), start());
    let old =
        |number| Transaction::new(payment(0).id().created_ms - 60_000, &[], payment_to(number).payload()).unwrap();
    let (common, only_second) = (Vec::from_iter((0..500).map(old)), Vec::from_iter((0..500).map(payment_to)));
    accept_all(&second, &only_second);
    [&first, &second].into_iter().for_each(|node| accept_all(node, &common));
    let check = |query: &str, keys: &[u8], is_wanted: fn(&Transaction) -> bool| {
        assert_eq!(listed(&first, query, keys), those(&common, is_wanted));
        let (_, cursor) = runs(&first, query, keys).pop().unwrap();
        assert_eq!(listed(&second, &format!("{query}&after={cursor}"), keys), those(&only_second, is_wanted));
    };
    check("shard=1/4", b"", |it| it.id().sample_number() % 4 == 1);
    check("shard=1/4&shard_by=key", b"", |it| crc32fast::hash(&it.payload()[..4]) % 4 == 1);
    check("", &even_keys(), |it| it.payload()[3].is_multiple_of(2));
    let page = first.json("POST", "/v1/admissions/page", &[0, 0, 0, 9, 0, 0, 0, 7]);
    assert_eq!(ids(page["admissions"].as_array().unwrap()), ids_of(&[common[7].clone(), common[9].clone()]));
}

#[test]
fn a_shard_or_a_set_that_cannot_be_is_invalid() {
    let (node, keyless) = (start(), TestNode::start(|_| {}));
    for query in ["shard=4/4", "shard=0/0", "shard=1", "shard=-1/2", "shard=0/2&shard_by=key"] {
        assert_eq!(keyless.request("GET", &format!("/v1/admissions/page?{query}"), b"").0, 400, "{query}");
    }
    assert_eq!(node.request("POST", "/v1/admissions?key_size=2", b"four").0, 400);
    for (node, keys) in [(&keyless, &b"four"[..]), (&node, b"seven.."), (&node, b"")] {
        assert_eq!(node.request("POST", "/v1/admissions", keys).0, 400);
    }
}
