//! Once a partition has healed and all has come, nodes soon give 404s again.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

const NODES: usize = 18;
const LISTENERS: usize = 6;

/// 400 a second, of which 24 are stamped up to a minute off.
fn pay(network: &mut Network, random: &mut ChaCha8Rng, duration: Duration) -> Vec<Transaction> {
    network.load_with(&Vec::from_iter(0..NODES), 400, duration, |it| {
        let error_ms = random.random_range(-60_000..60_000) * i64::from(random.random_ratio(6, 100));
        it.stamped(it.now_ms().saturating_add_signed(error_ms), &[])
    })
}

/// How long it takes until all nodes hold what was accepted during a cut, and how much longer until all are ready.
fn heal(seed: u64) -> (Duration, Duration) {
    let listeners = Vec::from_iter(0..LISTENERS);
    let mut network = Network::new(&[&listeners[..]; NODES], |node, config| config.listens = node < LISTENERS);
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    pay(&mut network, random, seconds(10));
    network.cut_off([0, 1, 6, 7]);
    let apart = pay(&mut network, random, seconds(60));
    network.heal();
    let healed_at = network.now();
    while !(0..NODES).all(|node| network.holds_all(node, &apart)) && network.now() - healed_at < seconds(60) {
        pay(&mut network, random, milliseconds(100));
    }
    let filled_at = network.now();
    while !(0..NODES).all(|node| network.is_ready(node)) && network.now() - filled_at < seconds(60) {
        pay(&mut network, random, milliseconds(100));
    }
    (filled_at - healed_at, network.now() - filled_at)
}

#[test]
fn nodes_are_ready_soon_after_the_last_payment_of_a_heal() {
    let (filled, ready) = heal(0);
    assert!(filled < seconds(20) && ready < seconds(6), "filled after {filled:?}, and ready {ready:?} later");
}
