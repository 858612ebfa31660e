//! The only holder of a backlog leaves soon after it has begun to send it. The others have each other, so none has to catch up, and
//! each would say "no" for the rest. Yet a node that has fetched some of it from the holder must deny none of it.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use tidewire_protocol::{Config, Message, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::{milliseconds, seconds};

const LISTENERS: [usize; 3] = [0, 1, 2];
const HOLDER: usize = 3;
const BACKLOG: u64 = 16_000;

#[derive(Debug, Clone, Copy)]
struct World {
    /// Whether the listeners dial the holder, or it dials them.
    is_dialled: bool,
    /// How many the listeners accept during the cut, for each one that the holder does. With 1, every count is equal.
    own: u64,
    /// How far the backlog's stamps are from the clocks.
    offset_ms: i64,
    /// The holder's uplink, in bytes a second.
    line: u32,
    /// It leaves so long after the first has come, by a kill or by a cut.
    after_ms: u64,
    is_killed: bool,
}

impl World {
    fn draw(seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        Self {
            is_dialled: random.random(),
            own: *[0, 1, 1, 2].choose(random).unwrap(),
            offset_ms: *[0, 0, -80_000, 80_000].choose(random).unwrap(),
            line: *[100_000, 300_000].choose(random).unwrap(),
            after_ms: *[0, 200, 1000, 4000].choose(random).unwrap(),
            is_killed: random.random(),
        }
    }

    /// Returns the holder's backlog, once the cut has ended.
    fn cut_and_heal(self, network: &mut Network) -> Vec<Transaction> {
        let config = |listens| Config { listens, discovers: false, ..Config::default() };
        LISTENERS.into_iter().for_each(|node| _ = network.join(config(true), &LISTENERS[..node]));
        network.join(config(self.is_dialled), if self.is_dialled { &[] } else { &LISTENERS });
        LISTENERS.into_iter().filter(|_| self.is_dialled).for_each(|node| network.introduce(node, HOLDER));
        network.run_for(seconds(20));
        network.cut_off([HOLDER]);
        network.run_for(seconds(12));
        let mut backlog = Vec::new();
        for _ in 0..BACKLOG / 20 {
            let stamp = network.now_ms().saturating_add_signed(self.offset_ms);
            for at in 0..20 * (1 + self.own) {
                let payment = network.stamped(stamp, &[]);
                let ticket = network.submit(if at < 20 { HOLDER } else { LISTENERS[at as usize % 3] }, &payment);
                backlog.extend((at < 20 && network.verdict(ticket) == Some(Verdict::Held)).then_some(payment));
            }
            network.run_for(milliseconds(20));
        }
        network.run_for(seconds(12));
        network.limit_uplink(HOLDER, self.line);
        network.take_overheard();
        network.heal();
        backlog
    }

    /// How many of the backlog are denied in the 40 s after the holder has left, and in which ways.
    fn denials(self, seed: u64) -> (usize, BTreeSet<String>) {
        let network = &mut Network::watched(seed);
        network.excuse_the_status();
        let (backlog, mut sent_to) = (self.cut_and_heal(network), BTreeSet::new());
        let mut leaves_at = None;
        while leaves_at.is_none_or(|at| network.now() < at) {
            network.run_for(milliseconds(20));
            for (reader, link, message) in network.take_overheard() {
                let is_sent = message.is_backlog()
                    && matches!(&message, Message::Bodies { transactions, .. } if !transactions.is_empty());
                sent_to.extend((is_sent && network.peer_on(link, reader) == HOLDER).then_some(reader));
            }
            leaves_at = leaves_at.or((!sent_to.is_empty()).then(|| network.now() + milliseconds(self.after_ms)));
        }
        if self.is_killed {
            network.kill(HOLDER)
        } else {
            network.cut_off([HOLDER])
        }
        for _ in 0..40 {
            for &node in &sent_to {
                network.look_for(node, backlog.iter().rev().step_by(1499).map(|it| *it.id()));
            }
            network.run_for(seconds(1));
        }
        network.await_answers();
        let denials = network.take_denials();
        let denied = BTreeSet::from_iter(denials.iter().map(|it| it.id));
        (denied.len(), denials.iter().map(|it| format!("{:?} at {}", it.form, it.node)).collect())
    }
}

/// W450. `SEEDS=0..500` runs others.
#[test]
fn a_node_denies_none_of_a_backlog_whose_only_holder_has_left_while_sending_it() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let denies = |&seed: &u64| {
        let (count, ways) = World::draw(seed).denials(seed);
        if count > 0 {
            println!("seed {seed}: {count} are denied, {ways:?}, in {:?}", World::draw(seed));
        }
        count > 0
    };
    assert_eq!(Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(denies)), [0; 0]);
}
