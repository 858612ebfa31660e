//! T278: a node stops for good under load. Its pool stands still for seconds, while busy wallets go on filling one slice.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::Message;
use tidewire_protocol::wire::Check;

use crate::interceptors::{is_delivery, never_announce};
use crate::network::Network;
use crate::*;

const LISTENERS: usize = 4;
const NODES: usize = 8;

/// Returns whether its handover was complete after 4 s, and the nodes that keep a debt 3 s after it has gone.
/// `midway` is given the busy stamp, a second into the stop.
fn owed_after_a_stop(leaver: usize, seed: u64, mut midway: impl FnMut(&mut Network, u64)) -> (bool, Vec<usize>) {
    let listeners = Vec::from_iter(0..LISTENERS);
    let mut network = Network::new(&[&listeners[..]; NODES], |node, config| config.listens = node < LISTENERS);
    (0..NODES).for_each(|node| network.starve(node, milliseconds(30 * (node as u64 * 3 % 5))));
    network.run_for(seconds(3));
    let (stamp, mut random) = (network.now_ms() + 50_000, ChaCha8Rng::seed_from_u64(seed));
    let staying = Vec::from_iter((0..NODES).filter(|&it| it != leaver));
    for step in 0..4000 {
        for created_ms in [stamp, network.now_ms()] {
            let (node, payment) = (random.random_range(0..NODES), network.stamped(created_ms, &[]));
            if node != leaver || step < 2000 {
                network.submit(node, &payment);
            }
        }
        network.run_for(milliseconds(2));
        match step {
            2000 => _ = network.hand_over(leaver),
            2500 => midway(&mut network, stamp),
            _ => {}
        }
    }
    let is_complete = network.hand_over(leaver).is_complete();
    network.restart(leaver);
    network.cut_off([leaver]);
    network.run_for(seconds(3));
    (is_complete, staying.into_iter().filter(|&node| network.recalls_a_gap(node)).collect())
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`.
#[test]
#[should_panic(expected = "(true, [7])")]
fn its_handover_ends_in_time_and_it_leaves_nothing_unproven() {
    let outcomes = (0..NODES).map(|leaver| owed_after_a_stop(leaver, leaver as u64, |_, _| {}));
    assert_eq!(Vec::from_iter(outcomes), vec![(true, Vec::new()); NODES]);
}

/// Its parities have been given by then. It shows that payment, and neither delivers nor names it.
#[test]
fn but_one_whose_disk_gives_a_payment_back_meanwhile_does() {
    let (_, owed) = owed_after_a_stop(LISTENERS, 1, |network, stamp| {
        network.intercept(LISTENERS, |to, message| {
            let is_name = matches!(&message, Message::Check(it) if matches!(**it, Check::Named(..)));
            never_announce(to, message).filter(|it| !is_name && !is_delivery(it))
        });
        let payment = network.stamped(stamp, &[]);
        network.salvage(LISTENERS, &payment);
    });
    assert!(!owed.is_empty());
}
