//! Offering a world its load, and judging the answers in both directions.

use tidewire_protocol::{Message, Verdict};
use tidewire_transaction::{Transaction, TransactionId};

use super::world::World;
use crate::network::Network;
use crate::*;

pub const STEP_MS: u64 = 50;
/// The load begins so long before any outage, and goes on for so long after it.
const PRELUDE_MS: u64 = 3000;
const LOAD_MS: u64 = 90_000;
const LIMIT_MS: u64 = 10_000;
const HEAL_MS: u64 = 30_000;
/// By then a node has had all the time that it needs to notice.
const NOTICED_MS: u64 = 20_000;
/// If payments are late by then, the load goes on for up to so much longer, to see whether they stay so.
const OVERTIME_MS: u64 = 120_000;
const COINS: usize = 50;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// What is accepted arrives in 10 s at p99, once the node has had time to notice.
    Late,
    /// And before that.
    LateAtFirst,
    /// What was accepted in an outage arrives in 30 s and four times what the line needs, whatever clients offer meanwhile.
    Backlog,
    /// A time comes at which nothing has waited for over 20 s, though clients never stop.
    Behind,
    /// If it does not, no peer lacks more at the end than after the first 90 s.
    Diverges,
    /// Up to half of what the line carries is not refused.
    Needless,
    /// A node that refuses puts a third of its line to use.
    Idle,
}

struct Payment {
    transaction: Transaction,
    at_ms: u64,
    arrived_ms: Option<u64>,
}

pub struct Trial {
    world: World,
    network: Network,
    now_ms: u64,
    /// When the outage ends, or 0.
    healed_ms: u64,
    tips: [Option<TransactionId>; COINS],
    offered: usize,
    accepted: Vec<Payment>,
    /// Those of them that some peer lacks.
    pending: Vec<usize>,
    /// The bytes since the last line of the trace: of the flood's bodies, of pulled ones, and of the rest.
    sent: [usize; 3],
}

impl Trial {
    /// Returns the rules that are broken, and how.
    pub fn run(world: World, is_traced: bool) -> Vec<(Rule, String)> {
        let healed_ms = world.outage.map_or(0, |(_, seconds)| PRELUDE_MS + 1000 * seconds);
        let (network, (now_ms, offered, accepted, pending, sent)) = (world.build(), Default::default());
        let mut trial =
            Self { world, network, now_ms, healed_ms, tips: [None; COINS], offered, accepted, pending, sent };
        while trial.now_ms < healed_ms + LOAD_MS {
            trial.step(is_traced);
        }
        let mut broken = trial.judge();
        let lacked = trial.lacked();
        let is_behind = |trial: &Self| trial.longest_wait_ms() > 2 * LIMIT_MS;
        while is_behind(&trial) && trial.now_ms < trial.cleared_ms().max(healed_ms + LOAD_MS) + OVERTIME_MS {
            trial.step(is_traced);
        }
        if is_behind(&trial) && trial.lacked() > lacked {
            broken.push((Rule::Diverges, format!("peers lack {} where they lacked {lacked}", trial.lacked())));
        }
        if is_behind(&trial) {
            broken.push((
                Rule::Behind,
                format!(
                    "one has waited for {} ms, and peers lack {} where they lacked {lacked}",
                    trial.longest_wait_ms(),
                    trial.lacked()
                ),
            ));
        }
        broken
    }

    fn step(&mut self, is_traced: bool) {
        if [PRELUDE_MS, self.healed_ms].contains(&self.now_ms) {
            self.world.set_outage(&mut self.network, self.now_ms < self.healed_ms);
        }
        let due_ms = self.now_ms - self.now_ms % self.world.burst_ms;
        let due = self.world.load * self.world.capacity() * due_ms as f64 / 1000.0 / self.world.size as f64;
        while (self.offered as f64) < due {
            self.offer();
        }
        self.network.run_for(milliseconds(STEP_MS));
        for (reader, link, message) in self.network.take_overheard() {
            let kind = match message {
                Message::Bodies { .. } => usize::from(message.is_backlog()),
                _ => 2,
            };
            self.sent[kind] += if self.network.peer_on(link, reader) == ALICE { message.encoded_size() } else { 0 };
        }
        self.now_ms += STEP_MS;
        if self.now_ms.is_multiple_of(500) {
            self.pending.retain(|&at| {
                let payment = &mut self.accepted[at];
                let has_arrived = self.world.payees().all(|peer| self.network.holds(peer, &payment.transaction));
                payment.arrived_ms = has_arrived.then_some(self.now_ms);
                !has_arrived
            });
        }
        if is_traced && self.now_ms.is_multiple_of(1000) {
            self.trace();
        }
    }

    /// How many the peer lacks that is furthest behind.
    fn lacked(&self) -> usize {
        let lacks =
            |peer| self.pending.iter().filter(|&&at| !self.network.holds(peer, &self.accepted[at].transaction)).count();
        self.world.payees().map(lacks).max().unwrap_or(0)
    }

    fn longest_wait_ms(&self) -> u64 {
        self.pending.first().map_or(0, |&at| self.now_ms - self.accepted[at].at_ms)
    }

    fn offer(&mut self) {
        let tip = &mut self.tips[self.offered % COINS];
        let parents = Vec::from_iter(tip.filter(|_| self.world.has_chains));
        let mut payload = self.offered.to_le_bytes().to_vec();
        payload.resize(self.world.size - 10 - 40 * parents.len(), 0);
        let transaction = Transaction::new(self.network.now_ms(), &parents, &payload).unwrap();
        let ticket = self.network.submit(ALICE, &transaction);
        self.offered += 1;
        if self.network.verdict(ticket) == Some(Verdict::Held) {
            *tip = Some(*transaction.id());
            self.pending.push(self.accepted.len());
            self.accepted.push(Payment { transaction, at_ms: self.now_ms, arrived_ms: None });
        }
    }

    fn trace(&mut self) {
        let waited_ms = self.longest_wait_ms();
        let (second, accepted, pending) = (self.now_ms / 1000, self.accepted.len(), self.pending.len());
        let [flooded, pulled, rest] = std::mem::take(&mut self.sent).map(|bytes| bytes / 1000);
        print!("{second} s: {accepted} of {} accepted, {pending} pending for {waited_ms} ms, ", self.offered);
        println!("sent {flooded} + {pulled} + {rest} kB");
    }

    /// When what was accepted in the outage has to have arrived.
    fn cleared_ms(&self) -> u64 {
        let (world, healed_ms) = (self.world, self.healed_ms);
        let backlog = self.accepted.partition_point(|it| it.at_ms < healed_ms) * world.size;
        if healed_ms > 0 { healed_ms + HEAL_MS + (4000.0 * backlog as f64 / world.capacity()) as u64 } else { 0 }
    }

    fn judge(&self) -> Vec<(Rule, String)> {
        let (world, healed_ms, cleared_ms) = (self.world, self.healed_ms, self.cleared_ms());
        // A child cannot arrive before the backlog that it descends from.
        let due_ms = |it: &Payment| match it.at_ms < healed_ms || world.has_chains {
            true => cleared_ms.max(it.at_ms + LIMIT_MS),
            false => it.at_ms + LIMIT_MS,
        };
        let noticed_ms = healed_ms + NOTICED_MS;
        // Links take some seconds to come back.
        let linked_ms = if healed_ms > 0 { healed_ms + 8000 } else { 0 };
        let periods = [
            (Rule::Late, noticed_ms..u64::MAX),
            (Rule::LateAtFirst, linked_ms..noticed_ms),
            (Rule::Backlog, 0..healed_ms),
        ];
        let mut broken = Vec::new();
        for (rule, period) in periods {
            let payments = self.accepted.iter().filter(|it| period.contains(&it.at_ms));
            let late = payments.filter(|it| it.arrived_ms.unwrap_or(self.now_ms) > due_ms(it));
            let took = Vec::from_iter(late.map(|it| it.arrived_ms.unwrap_or(self.now_ms) - it.at_ms));
            if let Some(slowest) = took.iter().max().filter(|_| 100 * took.len() > self.accepted.len()) {
                broken.push((rule, format!("{} of {} took up to {slowest} ms", took.len(), self.accepted.len())));
            }
        }
        let refused = self.offered - self.accepted.len();
        if world.load <= 0.5 && 100 * refused > self.offered {
            broken.push((Rule::Needless, format!("{refused} of {} were refused", self.offered)));
        }
        let arrived = self.accepted.iter().filter(|it| it.arrived_ms > Some(healed_ms)).count() * world.size;
        let used = arrived as f64 / (world.capacity() * LOAD_MS as f64 / 1000.0);
        if world.load > 1.0 && used < 1.0 / 3.0 {
            broken.push((Rule::Idle, format!("{used:.2} of the line was used")));
        }
        broken
    }
}
