//! One node on 100 Mbit/s makes up 90 s of the peak, while every wallet spends its last payment. Its line needs 20 of the
//! 30 s for the backlog alone, so it can neither idle nor carry much in vain.

use rand::{Rng, SeedableRng};
use tidewire_protocol::Config;
use tidewire_transaction::{Transaction, TransactionId};

use crate::network::Network;
use crate::*;

const PEAK: u64 = 7000;

struct Heal {
    peers: usize,
    one_way_ms: u64,
    /// The payments of so long are submitted together.
    batch_ms: u64,
    /// The node has never run before.
    is_new: bool,
}

const USUAL: Heal = Heal { peers: 4, one_way_ms: 50, batch_ms: 100, is_new: false };

impl Heal {
    fn assert_in_time(&self) {
        let (mut network, peers) = (Network::watched(1), Vec::from_iter(0..self.peers));
        for &peer in &peers {
            network.path(peer, self.peers).one_way = milliseconds(self.one_way_ms);
            network.join(Config { listens: true, discovers: false, ..Config::default() }, &peers[..peer]);
        }
        let join = |network: &mut Network| {
            let node = network.join(Config { discovers: false, ..Config::default() }, &peers);
            network.limit_downlink(node, 12_500_000);
        };
        if !self.is_new {
            join(&mut network);
        }
        network.run_for(seconds(5));
        let (mut tips, mut random) = (vec![None::<TransactionId>; 10_000], rand_chacha::ChaCha12Rng::seed_from_u64(1));
        let mut pay_for_a_second = |network: &mut Network, second: u64| {
            let mut payments = Vec::new();
            for ms in (1000 * second..1000 * (second + 1)).step_by(20) {
                for _ in 0..if ms % self.batch_ms == 0 { PEAK * self.batch_ms / 1000 } else { 0 } {
                    let (tip, payload) = (&mut tips[random.random_range(0..10_000)], random.random::<[u8; 8]>());
                    let payment = Transaction::new(network.now_ms(), tip.as_slice(), &payload.repeat(44)).unwrap();
                    *tip = Some(*payment.id());
                    network.accept(self.peers - 1, &payment);
                    payments.push(payment);
                }
                network.run_for(milliseconds(20));
            }
            payments
        };
        let node = self.peers;
        network.cut_off((!self.is_new).then_some(node));
        let mut lacking = Vec::from_iter((0..90).flat_map(|second| pay_for_a_second(&mut network, second)));
        network.heal();
        if self.is_new {
            join(&mut network);
        }
        let took_s = (1..=60).find(|second| {
            pay_for_a_second(&mut network, 89 + second);
            while lacking.pop_if(|it| network.holds(node, it)).is_some() {}
            lacking.is_empty()
        });
        println!("it took {took_s:?} s");
        assert!(took_s.is_some_and(|it| it <= 30), "the heal is late: it took {took_s:?} s");
    }
}

#[test]
fn batches_that_leave_a_third_of_the_slices_empty_heal_in_time() {
    USUAL.assert_in_time();
}

#[test]
fn so_does_a_burst_in_each_second() {
    Heal { batch_ms: 1000, ..USUAL }.assert_in_time();
}

#[test]
fn a_far_node_heals_in_time() {
    Heal { one_way_ms: 150, ..USUAL }.assert_in_time();
}

#[test]
fn so_does_one_with_many_peers() {
    Heal { peers: 12, ..USUAL }.assert_in_time();
}

#[test]
fn a_new_node_catches_up_as_soon() {
    Heal { is_new: true, ..USUAL }.assert_in_time();
}
