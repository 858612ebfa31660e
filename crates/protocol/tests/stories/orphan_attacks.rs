//! Strangers who send children of parents that come late, or never.

use std::time::Duration;
use tidewire_protocol::wire::{Fingerprint, Outcome, Reason, SliceFingerprint};
use tidewire_protocol::{Config, Event, Message};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

use crate::interceptors::Kept;
use crate::network::Network;
use crate::*;

/// A stranger that has dialled one listener, and answers its pulls with transactions of its own.
struct Feeder {
    node: usize,
    listener: usize,
    pulls: Kept,
    stock: Vec<Transaction>,
    is_wanted: bool,
}

impl Feeder {
    fn new(network: &mut Network, listener: usize) -> Self {
        let node = network.join(Config { discovers: false, upstream: 0, ..Config::default() }, &[listener]);
        network.run_for(seconds(5));
        network.make_puppet(node);
        let pulls = network.overhear(listener, move |to, message| to == node && matches!(message, Message::Pull(_)));
        Self { node, listener, pulls, stock: Vec::new(), is_wanted: false }
    }

    fn act(&mut self, network: &mut Network) {
        if !self.stock.is_empty() && !std::mem::replace(&mut self.is_wanted, true) {
            let whole = Fingerprint { count: 30_000, hash: 1 };
            let slice = Slice::containing(network.now_ms() - 7_000_000);
            let offer = Message::Offer(vec![(slice, SliceFingerprint { whole, sample: 1, is_in_flight: false })]);
            network.forge(self.node, self.listener, offer);
        }
        for (_, message) in self.pulls.take() {
            let Message::Pull(pull) = message else { continue };
            let sent: Vec<_> = self.stock.drain(..self.stock.len().min(pull.limit as usize)).collect();
            let largest = sent.iter().map(Transaction::size).max().unwrap_or(1);
            for transactions in sent.chunks((240_000 / largest).min(50)).map(Vec::from) {
                network.forge(self.node, self.listener, Message::Bodies { reason: Reason::Pulled, transactions });
            }
            network.forge(self.node, self.listener, Message::PullEnd(vec![Outcome::Done; pull.slices.len()]));
            self.is_wanted = false;
        }
    }
}

/// The longest that a payment takes to a node with eight honest outbound peers, whose clock is a minute behind.
fn slowest(has_parents: bool) -> Duration {
    let count = 8;
    let (mut network, listeners) = (Network::mesh(count, |_, _| {}), Vec::from_iter(0..count));
    let victim = network.join(Config { discovers: false, ..Config::default() }, &listeners);
    network.set_clock_error(victim, -60_000);
    network.restart(victim);
    let mut feeder = Feeder::new(&mut network, 0);
    // Its upstream peer earns the largest share of the orphans' room that there is.
    let bulky = |network: &mut Network| {
        let payload = [&network.transaction().bytes()[..], &[0; 60_000]].concat();
        Transaction::new(network.now_ms(), &[], &payload).unwrap()
    };
    network.load_with(&listeners, 20, seconds(20), bulky);

    let (before, mut waiting, mut slowest) = (network.fetched(victim), Vec::new(), Duration::ZERO);
    let Lifetime { ttl_ms, max_clock_error_ms } = Lifetime::default();
    let stamp = network.now_ms() - max_clock_error_ms - 1000;
    let parents = Vec::from_iter(has_parents.then_some(TransactionId { created_ms: stamp - ttl_ms, hash: [0; 32] }));
    for number in 0..6000_u64 {
        feeder.stock.push(
            Transaction::new(stamp - number / 50, &parents, &[&number.to_le_bytes()[..], &[0; 4000]].concat()).unwrap(),
        );
    }
    for tenth in 0..900_u32 {
        feeder.act(&mut network);
        waiting.extend(network.load(&listeners, 50, milliseconds(100)).into_iter().map(|it| (tenth, it)));
        waiting.retain(|(_, payment)| !network.holds(victim, payment));
        slowest = slowest.max(waiting.first().map_or(Duration::ZERO, |(since, _)| milliseconds(100) * (tenth - since)));
    }
    println!("the slowest took {slowest:?}, and it fetched {} MB", (network.fetched(victim) - before) >> 20);
    slowest
}

#[test]
fn a_burst_of_old_transactions_holds_nothing_up() {
    assert!(slowest(false) <= seconds(10));
}

#[test]
fn children_of_a_parent_that_has_just_expired_do_not_cut_off_a_node_whose_clock_is_behind() {
    assert!(slowest(true) <= seconds(10));
}

/// Each orphan names 32 parents that the node holds and the same 32 that it lacks, which then come newest first.
#[test]
fn parents_that_many_orphans_share_cannot_stop_the_node() {
    let mut network = Network::line(1);
    let mut feeder = Feeder::new(&mut network, ALICE);
    let mut feed = |network: &mut Network, stock: Vec<Transaction>, tenths| {
        feeder.stock = stock;
        let tenth = |_| {
            let before = network.pool(ALICE).lookups;
            feeder.act(network);
            network.run_for(milliseconds(100));
            network.pool(ALICE).lookups - before
        };
        (0..tenths).map(tenth).max().unwrap()
    };
    let stamp = network.now_ms();
    let make =
        |parents: &[_], number: u64, words| Transaction::new(stamp, parents, &number.to_le_bytes().repeat(words));
    // It earns its share of the orphans' room.
    feed(&mut network, (0..285).map(|number| make(&[], number, 7500).unwrap()).collect(), 50);
    let mut parents: Vec<_> = (0..64).map(|number| make(&[], number, 1).unwrap()).collect();
    parents.sort_by_key(|parent| std::cmp::Reverse(*parent.id()));
    let ids: Vec<_> = parents.iter().map(|parent| *parent.id()).collect();
    let children: Vec<_> = (0..5000).map(|number| make(&ids, number, 1).unwrap()).collect();
    feed(&mut network, [&parents[32..], &children].concat(), 50);
    assert_eq!(network.events(ALICE, Event::Orphaned), 5000);

    let most = feed(&mut network, parents[..32].to_vec(), 100);
    assert!(most < 100_000, "{most} parents were looked up in a tenth of a second");
    assert!(network.holds_all(ALICE, &children));
}

/// Bob is cut off from Alice, and misses twenty of her payments in one slice. A stranger fills that with orphans.
#[test]
fn forged_orphans_hide_no_payment_in_their_slice() {
    let mut network = Network::line(2);
    let mut feeder = Feeder::new(&mut network, BOB);
    let stamp = network.now_ms() - 60_000;
    network.cut_off([ALICE]);
    let payments: Vec<_> = (0..120).map(|_| network.stamped(stamp, &[])).collect();
    payments.iter().for_each(|payment| network.accept(ALICE, payment));
    payments[20..].iter().for_each(|payment| network.accept(BOB, payment));
    let parents = [TransactionId { created_ms: stamp, hash: [0; 32] }];
    let forge = |number: u64| Transaction::new(stamp, &parents, &number.to_le_bytes()).unwrap();
    feeder.stock = (0..60_000).map(forge).collect();
    for _ in 0..400 {
        feeder.act(&mut network);
        network.run_for(milliseconds(100));
    }
    assert_eq!(network.events(BOB, Event::Orphaned), 60_000);
    network.heal();
    network.run_for(seconds(7));
    assert!(network.holds_all(BOB, &payments));
}

/// Its only outbound peer has a clock that is ahead, and has children of a parent that has expired by that.
#[test]
fn a_peer_that_stages_a_race_with_its_expiry_cannot_take_more_than_the_orphans_room() {
    let mut network = Network::line(2);
    let oldest_ms = Lifetime::default().oldest_alive_ms(network.now_ms());
    let parent = TransactionId { created_ms: oldest_ms + 100_000, hash: [0; 32] };
    for number in 0..6000_u64 {
        let child = Transaction::new(oldest_ms + 200_000 + 5 * number, &[parent], &[0; 50_000]).unwrap();
        network.salvage(ALICE, &child);
    }
    network.set_clock_error(ALICE, 119_000);
    network.restart(ALICE);
    let size_after_a_second = |_| {
        network.run_for(seconds(1));
        network.status(BOB).orphan_bytes
    };
    let most = (0..60).map(size_after_a_second).max().unwrap();
    assert!((8 << 20..=32 << 20).contains(&most), "the orphans took {} MiB", most >> 20);
}
