//! Many nodes stop at about the same time, and each pool is removed as soon as its node has handed over. No peer loses what it holds here.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Config, MemoryPool, Room, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

const STEP_MS: u64 = 50;
const TIMEOUT_MS: u64 = 4000;

/// Each node accepts a chain of its own while it is alone. Then it is told of a few others.
fn network_with_unshared_chains(random: &mut ChaCha8Rng, count: usize) -> (Network, Vec<Transaction>) {
    let (mut network, mut accepted) = (Network::default(), Vec::new());
    for _ in 0..count {
        let node = network.join(Config { listens: true, discovers: false, ..Config::default() }, &[]);
        let mut parent: Option<Transaction> = None;
        for _ in 0..random.random_range(1..20) {
            let stamp = network.now_ms() + random.random_range(0..60_000) - 30_000;
            let child = network
                .stamped(stamp.max(parent.as_ref().map_or(0, |it| it.id().created_ms)), parent.as_ref().as_slice());
            network.accept(node, &child);
            accepted.push(child.clone());
            parent = Some(child);
        }
        network.starve(node, milliseconds(if random.random_ratio(1, 6) { 200 } else { 0 }));
    }
    network.run_for(seconds(random.random_range(0..60)));
    for node in (0..count).chain(0..count) {
        network.introduce(node, random.random_range(0..count));
    }
    network.run_for(milliseconds(random.random_range(0..1500)));
    (network, accepted)
}

/// Something goes wrong with a node's disk, or comes right.
fn upset_disk(network: &mut Network, random: &mut ChaCha8Rng, node: usize) {
    let (pool, is_sound) = (network.pool(node), random.random::<bool>());
    match random.random_range(0..3) {
        0 | 1 => pool.fails_summaries = !is_sound,
        _ => pool.room = if is_sound { Room::Plenty } else { Room::Full },
    }
}

/// Returns how many pools were removed.
fn stop_all(seed: u64) -> usize {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (count, spread_ms) = (random.random_range(3..7), [1000, 4000, 15_000][random.random_range(0..3)]);
    let (mut network, mut accepted) = network_with_unshared_chains(random, count);
    let mut stops_at: Vec<_> = (0..count).map(|_| Some(random.random_range(0..spread_ms))).collect();
    // Keeps the network's time going.
    network.join(Config { discovers: false, ..Config::default() }, &[]);
    let mut removed = 0;
    for at_ms in (0..spread_ms + TIMEOUT_MS).step_by(STEP_MS as usize) {
        for (node, stop_at) in stops_at.iter_mut().enumerate() {
            let Some(since_ms) = stop_at.map(|it| at_ms.checked_sub(it)) else { continue };
            if random.random_ratio(1, 500) {
                upset_disk(&mut network, random, node);
            }
            if since_ms.is_none() && random.random_ratio(1, 10) {
                let payment = network.transaction();
                let ticket = network.submit(node, &payment);
                accepted.extend((network.verdict(ticket) == Some(Verdict::Held)).then_some(payment));
            }
            let is_clear = since_ms.is_some() && network.hand_over(node).is_complete();
            if is_clear {
                (*network.pool(node), removed) = (MemoryPool::default(), removed + 1);
            }
            if is_clear || since_ms >= Some(TIMEOUT_MS) {
                network.restart(node);
                network.pause(node);
                *stop_at = None;
            }
        }
        network.run_for(milliseconds(STEP_MS));
    }
    let lost = accepted.iter().filter(|it| !(0..count).any(|node| network.holds(node, it))).count();
    assert_eq!(lost, 0, "with seed {seed}");
    removed
}

#[test]
fn however_stops_are_staggered_a_pool_that_is_left_holds_each_transaction() {
    let removed: usize = (0..300).map(stop_all).sum();
    assert!(removed >= 150, "only {removed} pools were removed");
}
