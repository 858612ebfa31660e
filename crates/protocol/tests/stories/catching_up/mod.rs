//! One node fetches a large backlog, and something goes wrong meanwhile. Each story is judged by what clients see: the node
//! denies nothing that it lacks, the backlog is there in 30 s, and new payments keep coming.

mod departures;
mod faults;
mod liars;

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::{CloseReason, Config, Instant, Message, Verdict};
use tidewire_transaction::{Transaction, TransactionId};

use crate::network::Network;
use crate::{ALICE, milliseconds, seconds};

const STEP: Duration = Duration::from_millis(50);
/// What is promised of a heal, and of a new payment.
const HEAL: Duration = Duration::from_secs(30);
const DELIVERY: Duration = Duration::from_secs(10);
/// So many of those that the node lacks are asked for at each step.
const SOUGHT: usize = 8;
const PAYLOAD_SIZE: usize = 352;

#[derive(Clone, Copy)]
struct Setup {
    /// Listeners, which are linked to each other and hold the backlog.
    peers: usize,
    /// The backlog has 1,000 payments for each of these seconds.
    cut_s: u64,
    /// Each spends its last payment.
    wallets: usize,
    /// The node starts empty at the heal. Otherwise it has been cut off.
    is_new: bool,
    /// The node's downlink, in bytes a second.
    line: u32,
    configure: fn(usize, &mut Config),
}

/// The line needs 8 s for the backlog.
const USUAL: Setup = Setup { peers: 3, cut_s: 40, wallets: 100, is_new: false, line: 2_000_000, configure: |_, _| {} };

struct CatchUp {
    network: Network,
    node: usize,
    /// Where new payments are made: one at each step, without parents.
    origin: usize,
    backlog: Vec<Transaction>,
    /// Those of the backlog and of the new payments that the node has yet to admit.
    lacking: Vec<Transaction>,
    awaited: Vec<(Instant, Transaction)>,
    /// The longest that a new payment has taken.
    slowest: Duration,
    /// The bodies of the backlog that each peer has sent the node.
    supplied: BTreeMap<usize, usize>,
    healed_at: Instant,
    /// What others do at each step.
    meddle: Box<dyn FnMut(&mut Network)>,
}

impl Setup {
    /// Runs until the cut has just ended.
    fn heal(self) -> CatchUp {
        let mut it = self.cut();
        it.heal(self);
        it
    }

    /// Runs until the cut is about to end.
    fn cut(self) -> CatchUp {
        let (mut network, node) = (Network::watched(1), self.peers);
        for peer in 0..self.peers {
            network.join(self.config(peer), &Vec::from_iter(0..peer));
        }
        if !self.is_new {
            self.join(&mut network);
        }
        network.run_for(seconds(5));
        network.cut_off((!self.is_new).then_some(node));
        let backlog = network.load_with(&[ALICE], 1000, seconds(self.cut_s), wallets(self.wallets, 0));
        network.run_for(seconds(1));
        network.take_overheard();
        let (lacking, healed_at, (awaited, slowest, supplied)) = (backlog.clone(), network.now(), Default::default());
        CatchUp {
            network,
            node,
            origin: ALICE,
            backlog,
            lacking,
            awaited,
            slowest,
            supplied,
            healed_at,
            meddle: Box::new(|_| {}),
        }
    }

    fn join(self, network: &mut Network) {
        let node = network.join(self.config(self.peers), &Vec::from_iter(0..self.peers));
        network.limit_downlink(node, self.line);
    }

    fn config(self, node: usize) -> Config {
        let mut config = Config { listens: node < self.peers, discovers: false, ..Config::default() };
        (self.configure)(node, &mut config);
        config
    }
}

/// So many wallets take turns to spend their last payment. `name` keeps them apart from others.
fn wallets(count: usize, name: u8) -> impl FnMut(&mut Network) -> Transaction {
    let (mut tips, mut made) = (vec![None::<TransactionId>; count], 0usize);
    move |network| {
        made += 1;
        let (tip, mut payload) = (&mut tips[made % count], [name; PAYLOAD_SIZE]);
        payload[..8].copy_from_slice(&made.to_le_bytes());
        let payment = Transaction::new(network.now_ms(), tip.as_slice(), &payload).unwrap();
        *tip = Some(*payment.id());
        payment
    }
}

impl CatchUp {
    fn heal(&mut self, setup: Setup) {
        self.network.heal();
        self.healed_at = self.network.now();
        if setup.is_new {
            setup.join(&mut self.network);
        }
    }

    /// Makes a new payment, moves time on, and asks the node for some of what it lacks.
    #[track_caller]
    fn step(&mut self) {
        let (network, node) = (&mut self.network, self.node);
        let payment = network.transaction();
        let ticket = network.submit(self.origin, &payment);
        self.awaited.extend((network.verdict(ticket) == Some(Verdict::Held)).then(|| (network.now(), payment)));
        (self.meddle)(network);
        network.run_for(STEP);
        for (reader, link, message) in network.take_overheard() {
            if let (true, Message::Bodies { transactions, .. }) = (reader == node && message.is_backlog(), message) {
                *self.supplied.entry(network.peer_on(link, node)).or_default() += transactions.len();
            }
        }
        self.awaited.retain(|(_, payment)| !network.holds(node, payment));
        self.slowest = self.slowest.max(self.awaited.first().map_or(Duration::ZERO, |it| network.now() - it.0));
        self.lacking.retain(|payment| !network.holds(node, payment));
        let spread = self.lacking.iter().step_by(self.lacking.len() / SOUGHT + 1).chain(self.lacking.last());
        network.assert_undenied(node, &Vec::from_iter(spread.cloned()));
    }

    #[track_caller]
    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.step();
        }
    }

    /// Runs until the node holds so many in a hundred of the backlog.
    #[track_caller]
    fn run_until(&mut self, percent: usize) {
        self.run_until_within(percent, HEAL);
    }

    /// The same, in this time from the heal.
    #[track_caller]
    fn run_until_within(&mut self, percent: usize, limit: Duration) {
        while 100 * self.lacking.len() > (100 - percent) * self.backlog.len() {
            let (lacking, all, supplied) = (self.lacking.len(), self.backlog.len(), &self.supplied);
            assert!(self.elapsed() < limit, "after {limit:?} it lacks {lacking} of {all}. Its peers sent {supplied:?}");
            self.step();
        }
    }

    fn elapsed(&self) -> Duration {
        self.network.now() - self.healed_at
    }

    /// The peer that has sent most of the backlog. New payments are made at another from now on.
    fn single_out_supplier(&mut self) -> usize {
        let supplier = *self.supplied.iter().max_by_key(|(_, count)| **count).expect("nothing has come").0;
        self.origin = usize::from(supplier == ALICE);
        supplier
    }

    /// The rest comes in time, as did all new payments. Then the node is soon ready.
    #[track_caller]
    fn assert_ends_in_time(&mut self) {
        self.assert_ends_within(HEAL);
        assert!(self.slowest < DELIVERY, "a new payment took {:?}", self.slowest);
    }

    /// The same, and no peer was taken for a liar.
    #[track_caller]
    fn assert_ends_well(&mut self) {
        self.assert_ends_in_time();
        for node in 0..=self.node {
            let violation = self.network.close_reasons(node).iter().find(|it| matches!(it, CloseReason::Violation(_)));
            assert_eq!(violation, None, "node {node} took a peer for a liar");
        }
    }

    #[track_caller]
    fn assert_ends_within(&mut self, limit: Duration) {
        self.run_until_within(100, limit);
        let took = self.elapsed();
        while !self.network.is_ready(self.node) {
            assert!(self.elapsed() < took + DELIVERY, "it holds all, and is still not ready");
            self.step();
        }
        let (ready, slowest, copies) = (self.elapsed(), self.slowest, self.copies());
        println!("healed in {took:?}, ready in {ready:?}, new payments in {slowest:?}, {copies:.2} copies");
        self.network.run_for(milliseconds(500));
    }

    /// How many times the backlog's size the node has been sent.
    fn copies(&self) -> f64 {
        self.network.fetched(self.node) as f64 / self.backlog.iter().map(Transaction::size).sum::<usize>() as f64
    }
}
