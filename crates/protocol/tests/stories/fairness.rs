//! Every difference with every honest peer is repaired, whatever else differs and whoever else is sending.

use rand::{Rng, SeedableRng};
use std::time::Duration;
use tidewire_protocol::wire::{Announcement, Fingerprint, Outcome, Reason, SliceFingerprint};
use tidewire_protocol::{Config, Input, Message, Pool, Room};
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::interceptors::Kept;
use crate::network::Network;
use crate::{ALICE, BOB, milliseconds, seconds};

/// A stranger that has dialled one listener, and answers its pulls with transactions of its own.
pub struct Feeder {
    node: usize,
    listener: usize,
    pulls: Kept,
    pub stock: Vec<Transaction>,
    is_wanted: bool,
}

impl Feeder {
    pub fn new(network: &mut Network, listener: usize) -> Self {
        let node = network.join(Config { discovers: false, upstream: 0, ..Config::default() }, &[listener]);
        network.run_for(seconds(5));
        network.make_puppet(node);
        let pulls = network.overhear(listener, move |to, message| to == node && matches!(message, Message::Pull(_)));
        Self { node, listener, pulls, stock: Vec::new(), is_wanted: false }
    }

    pub fn act(&mut self, network: &mut Network) {
        if !self.stock.is_empty() && !std::mem::replace(&mut self.is_wanted, true) {
            let whole = Fingerprint { count: 30_000, hash: 1 };
            let slice = Slice::containing(network.now_ms() - 7_000_000);
            let offer = Message::Offer(vec![(slice, SliceFingerprint { whole, sample: 1, is_in_flight: false })]);
            network.forge(self.node, self.listener, offer);
        }
        for (_, message) in self.pulls.take() {
            let Message::Pull(pull) = message else { continue };
            let sent: Vec<_> = self.stock.drain(..self.stock.len().min(pull.limit as usize)).collect();
            for transactions in sent.chunks(50).map(Vec::from) {
                network.forge(self.node, self.listener, Message::Bodies { reason: Reason::Pulled, transactions });
            }
            network.forge(self.node, self.listener, Message::PullEnd(vec![Outcome::Done; pull.slices.len()]));
            self.is_wanted = false;
        }
    }
}

/// How many of 45 payments from a partition of 90 s some listener still lacks 30 s after the heal.
fn lacking_beside_old_stamps(old_per_second: u64) -> usize {
    let (mut network, listeners) = (Network::mesh(12, |_, _| {}), Vec::from_iter(0..12));
    let origin = network.join(Config { discovers: false, ..Config::default() }, &listeners);
    let (mut feeder, mut random) = (Feeder::new(&mut network, 0), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut payments = Vec::new();
    for tenth in 0..1400 {
        for _ in 0..old_per_second / 10 {
            let stamp = network.now_ms() - random.random_range(10_000..6_900_000);
            feeder.stock.push(Transaction::new(stamp, &[], &random.random::<[u8; 6]>()).unwrap());
        }
        feeder.act(&mut network);
        network.load(&listeners, 50, milliseconds(100));
        match tenth {
            200 => network.cut_off([origin]),
            1100 => network.heal(),
            201..1100 if tenth % 20 == 10 => {
                payments.push(network.transaction());
                network.accept(origin, &payments[payments.len() - 1]);
            }
            _ => {}
        }
    }
    payments.iter().filter(|payment| listeners.iter().any(|&node| !network.holds(node, payment))).count()
}

#[test]
fn what_was_accepted_in_a_partition_spreads_within_30_s() {
    assert_eq!(lacking_beside_old_stamps(0), 0);
}

#[test]
fn a_trickle_of_old_stamps_does_not_hide_what_was_accepted_in_a_partition() {
    assert_eq!(lacking_beside_old_stamps(100), 0);
}

/// How many of the 900 that a dialler accepted in a partition of 90 s its listener lacks 30 s after the heal, and 300 s.
fn lacking_beside_strangers(strangers: usize) -> [usize; 2] {
    let mut network = Network::new(&[&[], &[ALICE]], |node, config| config.listens = node == ALICE);
    let config = Config { discovers: false, upstream: 0, ..Config::default() };
    let strangers: Vec<_> = (0..strangers).map(|_| network.join(config.clone(), &[ALICE])).collect();
    network.run_for(seconds(5));
    strangers.iter().for_each(|&stranger| network.make_puppet(stranger));
    network.cut_off([BOB]);
    let payments = network.load(&[BOB], 10, seconds(90));

    let pulls = network.overhear(ALICE, |to, message| to > BOB && matches!(message, Message::Pull(_)));
    let claim = SliceFingerprint { whole: Fingerprint { count: 40, hash: 1 }, sample: 1, is_in_flight: false };
    let (stamp, mut made) = (network.now_ms(), 0_u32);
    let nobody = TransactionId { created_ms: stamp, hash: [0; 32] };
    let mut feed_for = |network: &mut Network, duration: Duration| {
        for _ in 0..duration.as_millis() / 100 {
            for (stranger, message) in pulls.take() {
                let Message::Pull(pull) = message else { continue };
                let orphan = |_| Transaction::new(stamp, &[nobody], &(made += 1, made).1.to_le_bytes()).unwrap();
                let transactions = (0..pull.limit.min(10)).map(orphan).collect();
                network.forge(stranger, ALICE, Message::Bodies { reason: Reason::Pulled, transactions });
                network.forge(stranger, ALICE, Message::PullEnd(vec![Outcome::Truncated; pull.slices.len()]));
            }
            for &stranger in &strangers {
                let slice = Slice::containing(stamp - 1_000_000 * stranger as u64);
                network.forge(stranger, ALICE, Message::Offer(vec![(slice, claim)]));
            }
            network.run_for(milliseconds(100));
        }
        payments.iter().filter(|payment| !network.holds(ALICE, payment)).count()
    };
    feed_for(&mut network, seconds(10));
    network.heal();
    [30, 270].map(|time| feed_for(&mut network, seconds(time)))
}

#[test]
fn three_strangers_do_not_hold_up_a_heal() {
    assert_eq!(lacking_beside_strangers(3), [0, 0]);
}

#[test]
fn four_strangers_do_not_starve_a_peer_that_only_dials() {
    assert_eq!(lacking_beside_strangers(4), [0, 0]);
}

struct Case {
    strangers: usize,
    /// Otherwise the victim has eight honest outbound peers.
    has_one_inbound_peer: bool,
    /// How far the payer's clock is behind.
    lag_ms: u64,
    /// What the strangers make in each second.
    old: usize,
    orphans: usize,
}

/// Inbound strangers announce chosen payments to a listener first, withhold them, and keep claiming their slices. They
/// answer its pulls with orphans, and with old stamps. Returns how many of 20 payments take over 10 s.
fn late(case: Case) -> usize {
    let (mut network, listeners) = (Network::mesh(8, |_, _| {}), Vec::from_iter(0..8));
    let dialler = Config { discovers: false, ..Config::default() };
    let seeds = if case.has_one_inbound_peer { &[][..] } else { &listeners };
    let victim = network.join(Config { listens: true, ..dialler.clone() }, seeds);
    if case.has_one_inbound_peer {
        network.join(dialler.clone(), &[&listeners[..], &[victim]].concat());
    }
    let stranger = |_| network.join(Config { upstream: 0, ..dialler.clone() }, &[victim]);
    let strangers: Vec<_> = (0..case.strangers).map(stranger).collect();
    network.run_for(seconds(2));
    let (naming, first) = (network.learn_naming(victim), strangers[0]);
    network.load(&listeners, 50, seconds(10));
    strangers.iter().for_each(|&it| network.make_puppet(it));
    let pulls = network.overhear(victim, move |to, message| to >= first && matches!(message, Message::Pull(_)));
    let claim = SliceFingerprint { whole: Fingerprint { count: 40, hash: 1 }, sample: 1, is_in_flight: false };
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut chosen, mut tenths, mut stock) = (Vec::new(), Vec::new(), Vec::new());
    for tenth in 0..1800_usize {
        let now = network.now_ms();
        if (200..1200).contains(&tenth) && tenth % 50 == 0 {
            let payment = network.stamped(now - case.lag_ms, &[]);
            let (short_ids, checksum) = (vec![naming.short_id(payment.id())], naming.long_id(payment.id()));
            network.forge(first, victim, Message::Announce(Announcement { short_ids, checksum, receipt: None }));
            network.accept(tenth / 50 % listeners.len(), &payment);
            chosen.push((tenth, payment));
        }
        for _ in 0..case.old / 10 {
            let stamp = now - random.random_range(10_000..6_900_000);
            stock.push(Transaction::new(stamp, &[], &random.random::<[u8; 6]>()).unwrap());
        }
        let nobody = TransactionId { created_ms: now + 500_000, hash: [1; 32] };
        for _ in 0..case.orphans / 10 {
            stock.push(Transaction::new(nobody.created_ms, &[nobody], &random.random::<[u8; 6]>()).unwrap());
        }
        let asked = pulls.take();
        let each = stock.len().div_ceil(asked.len().max(1));
        for (stranger, message) in asked {
            let Message::Pull(pull) = message else { continue };
            let transactions = stock.drain(..stock.len().min(each).min(pull.limit as usize)).collect();
            network.forge(stranger, victim, Message::Bodies { reason: Reason::Pulled, transactions });
            network.forge(stranger, victim, Message::PullEnd(vec![Outcome::Done; pull.slices.len()]));
        }
        for (at, &stranger) in strangers.iter().enumerate() {
            let bait = Slice::containing(now - 7_000_000 - 1000 * at as u64);
            let slices = [bait].into_iter().chain(chosen.iter().rev().take(2).rev().map(|it| it.1.id().slice()));
            network.forge(stranger, victim, Message::Offer(slices.map(|it| (it, claim)).collect()));
        }
        network.load(&listeners, 200, milliseconds(100));
        tenths.extend(chosen.extract_if(.., |it| network.holds(victim, &it.1)).map(|it| tenth - it.0));
    }
    let [held, all] = [victim, 0].map(|node| network.pool(node).admitted().len());
    println!("in tenths of a second: {tenths:?}; {} had not come after 60 s; it holds {held} of {all}", chosen.len());
    chosen.len() + tenths.iter().filter(|&&it| it > 100).count()
}

#[test]
fn chosen_payments_come_from_outbound_peers() {
    assert_eq!(late(Case { strangers: 4, has_one_inbound_peer: false, lag_ms: 0, old: 400, orphans: 400 }), 0);
}

#[test]
fn chosen_payments_come_though_their_stamps_are_30_s_old() {
    assert_eq!(late(Case { strangers: 1, has_one_inbound_peer: false, lag_ms: 30_000, old: 400, orphans: 20 }), 0);
}

#[test]
fn an_inbound_peer_is_enough_beside_one_stranger() {
    assert_eq!(late(Case { strangers: 1, has_one_inbound_peer: true, lag_ms: 0, old: 0, orphans: 400 }), 0);
}

#[test]
fn an_inbound_peer_is_enough_beside_four_strangers() {
    assert_eq!(late(Case { strangers: 4, has_one_inbound_peer: true, lag_ms: 0, old: 0, orphans: 400 }), 0);
}

/// A node is cut off for 90 s, in which it accepts one payment a second and the others 1,000. Returns how many of its own
/// are not everywhere 30 s after the heal.
fn stranded(room_for: usize) -> usize {
    let (mut network, others) = (Network::mesh(4, |_, _| {}), [0, 1, 2, 3]);
    let small = network.join(Config { discovers: false, ..Config::default() }, &others);
    network.run_for(Duration::from_secs(10));
    network.cut_off([small]);
    let mut own = Vec::new();
    for _ in 0..90 {
        own.extend(network.load(&[small], 1000, Duration::from_millis(1)));
        network.load(&others, 1000, Duration::from_secs(1));
    }
    network.heal();
    for _ in 0..1500 {
        if network.pool(small).room != Room::Full && network.pool(small).admitted().len() >= room_for {
            network.pool(small).room = Room::Full;
        }
        network.load(&others, 100, Duration::from_millis(20));
    }
    own.iter().filter(|payment| others.iter().any(|&node| !network.holds(node, payment))).count()
}

#[test]
fn the_payments_of_a_node_that_a_heal_fills_get_out() {
    assert_eq!(stranded(10_000), 0);
}

#[test]
fn the_payments_of_a_node_that_has_room_for_a_heal_get_out() {
    assert_eq!(stranded(usize::MAX), 0);
}

/// It turns down comparisons then, and its own offers may be crowded out.
#[test]
fn a_node_whose_uplink_stays_thin_is_still_swept() {
    let (mut network, others) = (Network::mesh(3, |_, _| {}), [0, 1, 2]);
    let thin = network.join(Config { discovers: false, ..Config::default() }, &others);
    network.run_for(seconds(5));
    network.intercept(thin, |_, message| Some(message).filter(|it| !matches!(it, Message::Offer(_))));
    network.limit_uplink(thin, 60_000);
    network.offer(thin, 2000, seconds(15));
    let now_ms = network.now_ms();
    let payment = network.stamped(now_ms - 60_000, &[]);
    network.pool(thin).insert(&payment, now_ms);
    network.tell(thin, Input::Damaged(payment.id().slice()));
    assert!(network.offer(thin, 2000, seconds(30)).len() < 30_000, "it was not busy");
    assert!(others.iter().all(|&node| network.holds(node, &payment)));
}
