//! The memory that digests take. This has a process to itself, whose peak it reads.

#![cfg(target_os = "linux")]

#[allow(dead_code, reason = "it serves the other tests too")]
#[path = "node/harness.rs"]
mod harness;

use sha2::{Digest, Sha256};
use tidewire_node::{SystemClock, WallClock};
use tidewire_transaction::Transaction;

use harness::{TestNode, answer, eventually, framed};

fn peak_memory_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    kilobytes.parse::<u64>().unwrap() >> 10
}

#[test]
fn many_digests_of_crowded_slices_are_right_and_take_little_memory() {
    let (node, first_ms) = (TestNode::start(|config| config.listen = None), SystemClock.unix_ms());
    let make = |serial: u64| Transaction::new(first_ms + serial % 2 * 100, &[], &serial.to_be_bytes()).unwrap();
    let transactions: Vec<_> = (0..100_000).map(make).collect();
    for batch in transactions.chunks(1000) {
        let body: Vec<u8> = batch.iter().flat_map(framed).collect();
        let accepted = || String::from_utf8(node.request("POST", "/v1/batches", &body).1).unwrap();
        eventually("all are accepted", || accepted().matches(r#""accepted""#).count() == batch.len());
    }
    let mut ids: Vec<_> = transactions.iter().map(|transaction| transaction.id().to_bytes()).collect();
    ids.sort();
    let expected = format!(r#"{{"count":100000,"sha256":"{}"}}"#, const_hex::encode(Sha256::digest(ids.concat())));

    let before_mb = peak_memory_mb();
    let clients: Vec<_> = (0..150).map(|_| node.begin("GET", "/v1/digest?partial=true", 0)).collect();
    for client in clients {
        assert_eq!(String::from_utf8(answer(client).unwrap().1).unwrap().trim(), expected);
    }
    assert!(peak_memory_mb() < before_mb + 100, "from {before_mb} MB to {} MB", peak_memory_mb());
}
