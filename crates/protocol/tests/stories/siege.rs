//! A node among attackers, with one honest peer or a few.

use tidewire_protocol::Config;
use tidewire_transaction::Transaction;

use crate::interceptors::{Kept, behave, is_delivery, never_announce, pull_everything, stay_mute, withhold_bodies};
use crate::network::Network;
use crate::*;

/// A node with eight peers, any of which it can subscribe to. But only one answers what it announces, or reconciles with it.
struct Siege {
    network: Network,
    victim: usize,
    honest: usize,
    hostile_upstream: usize,
}

impl Siege {
    fn new(is_the_honest_peer_upstream: bool) -> Self {
        let (mut network, peers) = (Network::mesh(8, |_, _| {}), [0, 1, 2, 3, 4, 5, 6, 7]);
        let victim = network.join(Config { listens: true, discovers: false, ..Config::default() }, &peers);
        network.run_for(seconds(5));
        let upstream = network.upstream(victim);
        let honest = peers.into_iter().find(|peer| upstream.contains(peer) == is_the_honest_peer_upstream).unwrap();
        for peer in peers.into_iter().filter(|&peer| peer != honest) {
            network
                .intercept(peer, move |to, message| if to == victim { stay_mute(to, message) } else { Some(message) });
        }
        Self { network, victim, honest, hostile_upstream: upstream.into_iter().find(|&peer| peer != honest).unwrap() }
    }

    /// Submits 100 a second for half a minute, each of which must be out in 10 s. The attackers act between any two.
    fn assert_submissions_get_out(&mut self, mut attack: impl FnMut(&mut Network, usize)) {
        let mut submissions = Vec::new();
        for number in 0..3000_usize {
            attack(&mut self.network, number);
            submissions.extend(self.network.load(&[self.victim], 100, milliseconds(10)));
            if let Some(due) = number.checked_sub(1000) {
                assert!(self.network.holds(self.honest, &submissions[due]), "number {due} took over 10 s");
            }
        }
    }
}

#[test]
fn peers_that_never_answer_do_not_keep_a_nodes_submissions_from_its_one_honest_peer() {
    for is_upstream in [true, false] {
        let mut siege = Siege::new(is_upstream);
        siege.network.load(&[siege.hostile_upstream], 1, seconds(5));
        siege.assert_submissions_get_out(|_, _| {});
    }
}

#[test]
fn nor_do_strangers_that_are_always_the_first_to_ask() {
    for is_upstream in [true, false] {
        let mut siege = Siege::new(is_upstream);
        let Siege { ref mut network, victim, hostile_upstream, .. } = siege;
        let strangers =
            [(); 3].map(|()| network.join(Config { discovers: false, upstream: 0, ..Config::default() }, &[victim]));
        network.load(&[hostile_upstream], 200, seconds(5));
        strangers.into_iter().for_each(|stranger| network.make_puppet(stranger));
        siege.assert_submissions_get_out(|network, turn| {
            network.forge(strangers[turn % 3], victim, pull_everything(network.now_ms() + 14_000, 400));
            let transaction = network.transaction();
            network.accept(hostile_upstream, &transaction);
        });
        assert!(siege.network.peers(victim, |_| true).is_superset(&strangers.into()), "the strangers were gone");
    }
}

/// A peer whose body batches for one node leave at 300 kB a second, which is a good pace but less than the load.
struct Dawdler {
    node: usize,
    body_batches: Kept,
    allowance: isize,
}

impl Dawdler {
    fn new(network: &mut Network, node: usize, victim: usize) -> Self {
        let body_batches = network.hold_back(node, move |to, message| to == victim && is_delivery(message), behave);
        Self { node, body_batches, allowance: 0 }
    }

    fn send_for_10_ms(&mut self, network: &mut Network) {
        self.allowance = self.allowance.min(0) + 3000;
        if let Some((victim, body_batch)) = self.body_batches.borrow_mut().pop_front_if(|_| self.allowance > 0) {
            self.allowance -= body_batch.encoded_size() as isize;
            network.forge(self.node, victim, body_batch);
        }
    }
}

#[test]
fn upstream_peers_that_fall_behind_cannot_hold_a_node_up() {
    let (mut network, peers) = (Network::mesh(8, |_, _| {}), [0, 1, 2, 3, 4, 5, 6, 7]);
    let victim = network.join(Config { discovers: false, ..Config::default() }, &peers);
    network.run_for(seconds(5));
    let upstream = network.upstream(victim);
    let others: Vec<_> = peers.into_iter().filter(|peer| !upstream.contains(peer)).collect();
    let mut dawdlers: Vec<_> = upstream.iter().map(|&peer| Dawdler::new(&mut network, peer, victim)).collect();
    let mut transactions = Vec::new();
    for number in 0..3000_usize {
        transactions.push(Transaction::new(network.now_ms(), &[], &[0; 20_000]).unwrap());
        network.accept(others[2 + number % 4], &transactions[number]);
        network.run_for(milliseconds(10));
        dawdlers.iter_mut().for_each(|dawdler| dawdler.send_for_10_ms(&mut network));
        if let Some(due) = number.checked_sub(1000) {
            assert!(network.holds(victim, &transactions[due]), "number {due} took over 10 s");
        }
    }
}

#[test]
fn when_thirty_one_peers_turn_and_withhold_the_last_brings_everything_within_the_bound() {
    for honest_interceptor in [behave, never_announce] {
        let mut network = Network::mesh(32, |_, config| config.outbound = 4);
        let peers = Vec::from_iter(0..32);
        let victim = network.join(Config { discovers: false, ..Config::default() }, &peers);
        network.load(&peers, 500, seconds(5));
        let honest = peers.iter().copied().rfind(|peer| !network.upstream(victim).contains(peer)).unwrap();
        for &peer in &peers {
            let interceptor = if peer == honest { honest_interceptor } else { withhold_bodies };
            network.intercept(
                peer,
                move |to, message| if to == victim { interceptor(to, message) } else { Some(message) },
            );
        }
        // The bound is 7 s and some round trips, of which eight are allowed here.
        let mut tenths = Vec::new();
        for tenth in 0..200_usize {
            tenths.push(network.load(&peers, 500, milliseconds(100)));
            if let Some(due) = (tenth + 1).checked_sub(78) {
                assert!(
                    network.holds_all(victim, &tenths[due]),
                    "what was made {due} tenths after they turned is late"
                );
            }
        }
    }
}
