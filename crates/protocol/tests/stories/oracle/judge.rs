//! Looks at every node at every tick, and judges by "What ready means" and "Delivering" in `docs/promises.md`.
//!
//! A node's *duties* are the payments that it may not call absent. They follow from what its peers really held, and from
//! what it has read on its links. The peers that it *goes by* are its outbound ones, or all if it has none.

mod asking;
mod duties;
mod linked;
mod watching;

use fixedbitset::FixedBitSet as Set;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use tidewire_protocol::wire::Probe;
use tidewire_protocol::{Gap, LinkId, Status, Ticket};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

use super::world::{FOR_GOOD, Fault, Ingredient, World};
use crate::network::Network;

/// In milliseconds, like all times here. No relay ticks more often.
pub const LOOK: u64 = 40;
/// Outside a lapse, a payment may be "still on its way" for as long as its delivery may take.
const ON_ITS_WAY: u64 = 10_000;
/// The 2.7 s without an answer that end the proof, and a tick or two.
const SILENCE: u64 = 3000;
/// What is so near its expiry is not judged.
const LAST_MOMENTS: u64 = 3000;
const HEAL: u64 = 30_000;
/// A peer's word lives for 30 s after its last delivery.
const SETTLING: u64 = 40_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// It is ready, though it has read nothing from any peer for 3 s.
    Unheard,
    /// It denies what a linked peer held when the client asked. That is an outbound one, or has delivered something.
    Linked,
    /// The same of any other, which nothing has kept from replying in time.
    Stranger,
    /// It denies what a peer that it goes by held when its proof had ended. After a short lapse it takes most of them.
    Lapse,
    /// The same of a peer that it knows and would go by, which was in reach all along, but is not linked again yet.
    Unasked,
    /// It denies what was shown to it 10 s ago: in a long lapse, by the only peer that it goes by, or by one that delivers.
    Shown,
    /// The same of any outbound peer, for as long as a heal may take.
    Claimed,
    /// It denies what most of the peers that it goes by have held for 10 s, on links that have never fallen silent.
    Stale,
    /// It denies what is a duty of all those peers, which are not whole themselves, since its lapse or for 10 s.
    Behind,
    /// It denies nothing wrongly, but is ready while it lacks such payments, and has not waited 30 s in vain.
    Ready,
    /// It admitted a child before a living parent.
    Order,
    /// It has room and lacks a payment 30 s after all faults, beyond twice the time that thin lines need.
    Late,
    /// The same, where another node has been full meanwhile.
    LatePastFull,
    /// It still will not deny some stamps 40 s later, though it lacks nothing and no node is full.
    Unsure,
    /// The same, where a node has gone for good or lost its folder, but held nothing of its own.
    UnsureAfterLoss,
    Panic,
}

pub type Failures = BTreeMap<Rule, String>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    #[default]
    Running,
    Paused,
    Dead,
}

/// For each node, what it held at some moment, and what it could not have vouched without.
#[derive(Clone)]
struct Moment {
    held: Vec<Set>,
    known: Vec<Set>,
}

struct Lapse {
    ended_at: u64,
    /// Less what has been lost since.
    then: Moment,
    /// The peers that it went by when it was ready again, and those that it should have waited for.
    asked: Vec<usize>,
    unasked: Vec<usize>,
    is_over: bool,
}

struct Shown {
    by: usize,
    at: u64,
    payments: Set,
    word: Word,
    /// In the zone of the flood.
    is_of_present: bool,
    is_outbound: bool,
}

/// How much it counts that a peer has shown something.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Word {
    /// A minority's, to a node that has caught up.
    Claim,
    /// The same of an outbound peer.
    Chosen,
    /// That of the only peer that it goes by, until it has another outbound one.
    Sole,
    /// In a long lapse, or borne out by a delivery.
    Firm,
}

#[derive(Default)]
struct Node {
    life: Life,
    life_since: u64,
    status: Status,
    is_ready: bool,
    held: Set,
    /// In the order of admission, and how many of each slice.
    admitted: Vec<usize>,
    counts: BTreeMap<Slice, u64>,
    next_position: u64,
    goes_by: BTreeMap<usize, LinkId>,
    has_met: BTreeSet<usize>,
    linked_at: BTreeMap<LinkId, u64>,
    /// The payments that it has been sent, and when each link was surely the first to bring one.
    read: Set,
    suppliers: BTreeMap<LinkId, u64>,
    /// Since when each link has not fallen silent, and when it was last heard.
    heard: BTreeMap<LinkId, (u64, u64)>,
    heard_at: u64,
    /// The last pause of up to 2 s or want of room, and the last start, silence or longer pause.
    lapses: [Option<Lapse>; 2],
    shown: Vec<Shown>,
    room_at: u64,
    full_at: Option<u64>,
    whole_at: u64,
    gaps: Vec<Gap>,
    /// Since when it has kept on admitting what is overdue, and when it last did.
    gaining: (u64, u64),
    /// The open questions for what nobody has, when they were asked, and how they and the last have fared.
    probes: Vec<Ticket>,
    probed_at: u64,
    was_probe_refused: bool,
    gives_answers: bool,
}

pub struct Judge<'a> {
    pub now: u64,
    pub failures: Failures,
    /// A question for a duty has got past a node's first refusal, and so may have changed the course of things.
    pub has_asked: bool,
    world: &'a World,
    lifetime: Lifetime,
    start_ms: u64,
    nodes: Vec<Node>,
    /// With when and where each was accepted. A set has their places in this list.
    payments: Vec<(Transaction, u64, usize)>,
    places: HashMap<TransactionId, usize>,
    slices: BTreeMap<Slice, Vec<usize>>,
    alive: Set,
    /// The last 10 s, newest first.
    past: VecDeque<Moment>,
    /// The probe that is open on each link, with what its reader had more than its sender.
    probes: BTreeMap<(LinkId, usize), (Probe, Set)>,
    /// When the last fault ends that does end, the same with the loads, and the bytes that have been accepted by then.
    calm_at: u64,
    quiet_at: u64,
    bytes: u64,
    unsettled_at: u64,
    trace: Option<Vec<String>>,
}

impl<'a> Judge<'a> {
    pub fn new(world: &'a World, lifetime: Lifetime, start_ms: u64, is_traced: bool) -> Self {
        let end = |time: &Range<u64>| if time.end == FOR_GOOD { time.start } else { time.end };
        let calm_at = world.faults().map(|it| end(it.0)).max().unwrap_or(0);
        let loads = world.ingredients.iter().map(|it| if let Ingredient::Load(time, _) = it { end(time) } else { 0 });
        let quiet_at = loads.fold(calm_at, u64::max) + 5000;
        let nothing = Moment { held: vec![Set::new(); world.size], known: vec![Set::new(); world.size] };
        let (now, failures, has_asked, payments, places, slices, alive, probes, bytes, unsettled_at) =
            Default::default();
        let nodes = (0..world.size).map(|_| Node::default()).collect();
        let (past, trace) =
            (vec![nothing; (ON_ITS_WAY / LOOK) as usize].into(), is_traced.then(|| vec![String::new(); world.size]));
        #[rustfmt::skip]
        let mut judge = Self {
            now, failures, has_asked, world, lifetime, start_ms, nodes, payments, places, slices, alive, past, probes, calm_at, quiet_at, bytes, unsettled_at, trace,
        };
        (0..world.size).for_each(|node| judge.lapse(node, true));
        judge
    }

    pub fn life(&self, node: usize) -> Life {
        self.nodes[node].life
    }

    pub fn count(&self, node: usize) -> usize {
        self.nodes[node].held.intersection_count(&self.alive)
    }

    pub fn latest(&self, node: usize, count: usize) -> impl Iterator<Item = TransactionId> {
        self.nodes[node].admitted.iter().rev().take(count).map(|&at| *self.payments[at].0.id())
    }

    pub fn note_accepted(&mut self, node: usize, payment: Transaction) {
        // Two clients may draw the same dice, and the same bytes are the same payment.
        if self.places.contains_key(payment.id()) {
            return;
        }
        let place = self.payments.len();
        self.bytes += if self.now <= self.quiet_at { payment.size() as u64 + 20 } else { 0 };
        self.places.insert(*payment.id(), place);
        self.slices.entry(payment.id().slice()).or_default().push(place);
        self.alive.grow_and_insert(place);
        self.nodes[node].admitted.push(place);
        self.payments.push((payment, self.now, node));
    }

    pub fn note_life(&mut self, node: usize, life: Life) {
        let (it, now) = (&mut self.nodes[node], self.now);
        let (was, lasted) = (std::mem::replace(&mut it.life, life), now - it.life_since);
        if life != was {
            (it.life_since, it.heard_at, it.heard) = (now, now, BTreeMap::new());
            // It may have been shown too late to be saved.
            it.shown.retain(|shown| {
                life != Life::Dead || now - shown.at > 600 && it.full_at.is_none_or(|at| at < shown.at)
            });
        }
        if life == Life::Running && (was == Life::Dead || was == Life::Paused && lasted > 250) {
            self.lapse(node, was == Life::Dead || lasted > 2000);
        }
    }

    pub fn note_other_folder(&mut self, node: usize) {
        self.nodes[node] = Node { life: Life::Dead, ..Node::default() };
    }

    /// Once all has been well for a while, or has had all its time.
    pub fn has_seen_enough(&self) -> bool {
        self.now > self.quiet_at.max(self.unsettled_at) + ON_ITS_WAY
            || self.now > (self.quiet_at + self.time_to_heal() + SETTLING).min(400_000)
    }

    pub fn look(&mut self, network: &mut Network) {
        self.now += LOOK;
        let oldest = Slice::containing(self.lifetime.oldest_alive_ms(self.start_ms + self.now + LAST_MOMENTS));
        while let Some(slice) = self.slices.first_entry().filter(|it| *it.key() <= oldest) {
            slice.remove().into_iter().for_each(|place| self.alive.remove(place));
        }
        network
            .take_overheard()
            .into_iter()
            .for_each(|(node, link, message)| self.overhear(network, node, link, message));
        (0..self.nodes.len()).for_each(|node| self.note_admissions(network, node));
        (0..self.nodes.len()).for_each(|node| self.note_status(network, node));
        let duties = self.duties();
        self.nodes.iter_mut().enumerate().for_each(|(node, it)| it.gaps = network.gaps(node));
        self.judge_answers(network, &duties);
        if self.now >= self.calm_at && self.now.is_multiple_of(200) {
            (0..self.nodes.len()).for_each(|node| self.judge_progress(node));
        }
    }

    // Liveness.

    fn time_to_heal(&self) -> u64 {
        let speeds = self.world.ingredients.iter().filter_map(|it| match it {
            Ingredient::MaxUpload { bytes_per_s, .. } => Some(bytes_per_s),
            Ingredient::Fault(time, Fault::ThinUplink { bytes_per_s, .. }) if time.end == FOR_GOOD => Some(bytes_per_s),
            _ => None,
        });
        HEAL + speeds.map(|speed| 2000 * self.bytes * (self.world.size as u64 - 1) / speed).sum::<u64>()
    }

    fn judge_progress(&mut self, node: usize) {
        let (world, mut part) = (self.world, BTreeSet::from([node]));
        for other in (0..world.size * world.size).map(|it| it % world.size).filter(|&it| self.life(it) != Life::Dead) {
            part.extend(part.iter().any(|&it| world.dials(it, other) || world.dials(other, it)).then_some(other));
        }
        let it = &self.nodes[node];
        if it.life == Life::Dead || part.len() == 1 {
            return;
        }
        let surviving = &in_at_least(1, part.iter().map(|&it| self.nodes[it].held.clone()).collect()) & &self.alive;
        let (lacking, heal) = (without(&surviving, &it.held), self.time_to_heal());
        let age = lacking.minimum().map_or(0, |oldest| self.now - self.payments[oldest].1);
        let full_at = part.iter().filter_map(|&it| self.nodes[it].full_at).max().unwrap_or(0);
        // It may go on doubting while any payment is out of its reach, or a node is full.
        let is_all_there = self.alive.difference(&surviving).next().is_none() && full_at <= self.calm_at + LOOK;
        let is_unsure = is_all_there && it.whole_at < self.quiet_at;
        if age > 3000 && it.room_at == self.now
            || it.whole_at < self.now && (is_all_there || self.now < self.calm_at + SETTLING)
        {
            self.unsettled_at = self.now;
        }
        let is_time_up = age < 3000 && self.now + 200 > self.quiet_at + heal + SETTLING;
        if age.min(self.now - self.calm_at.max(it.full_at.unwrap_or(0))) > heal {
            // An orphan whose parent was lost with their holder is admitted only when that expires, and sets out then.
            let was_held = |it| part.iter().any(|&other| self.past.back().unwrap().held[other].contains(it));
            let late: Set =
                lacking.ones().filter(|&it| self.now - self.payments[it].1 > heal && was_held(it)).collect();
            if !late.is_clear() {
                self.fail(
                    if full_at > self.calm_at + LOOK { Rule::LatePastFull } else { Rule::Late },
                    node,
                    "lacks",
                    &late,
                );
            }
        } else if is_unsure && is_time_up {
            let is_loss = |(time, it): (&Range<u64>, &Fault)| match it {
                Fault::Kill(_) => time.end == FOR_GOOD,
                _ => matches!(it, Fault::Restore { .. }),
            };
            let rule = if world.faults().any(is_loss) { Rule::UnsureAfterLoss } else { Rule::Unsure };
            let causes = Vec::from_iter(it.gaps.iter().map(|gap| gap.cause));
            self.fail(
                rule,
                node,
                &format!("has not been whole since {}, with gaps {causes:?}", it.whole_at),
                &Set::new(),
            );
        }
    }

    // Telling.

    fn slices_of(&self, set: &Set) -> impl Iterator<Item = Slice> {
        let mut last = None;
        set.ones().map(|it| self.payments[it].0.id().slice()).filter(move |&it| last.replace(it) != Some(it))
    }

    fn fail(&mut self, rule: Rule, node: usize, what: &str, set: &Set) {
        self.failures.entry(rule).or_insert_with(|| {
            let example = set.minimum().map_or(String::new(), |first| {
                let (payment, at, origin) = &self.payments[first];
                let (count, stamp) = (set.count_ones(..), payment.id().created_ms as i64 - self.start_ms as i64);
                format!(" {count}, the first stamped {stamp} and accepted by node {origin} at {at}")
            });
            let how = format!("at {} node {node} {what}{example}", self.now);
            self.trace.iter().for_each(|_| println!("        {rule:?}: {how}"));
            how
        });
    }

    /// Prints a node's state when that changes, and every 2 s.
    fn trace(&mut self, network: &Network, node: usize) {
        let (Some(trace), Node { status, held, .. }) = (&mut self.trace, &self.nodes[node]) else { return };
        let [outbound, inbound] = [true, false].map(|wanted| network.peers(node, |it| it.dialled.is_some() == wanted));
        let (Status { caught_up, busy, orphan_bytes, .. }, since) =
            (status, |ms: u64| ms as i64 - self.start_ms as i64);
        let unproven = Some(&status.unproven_ms).filter(|it| !it.is_empty()).map(|it| since(it.start)..since(it.end));
        let (unverified, count) = (status.unverified_before_ms.map(since), held.intersection_count(&self.alive));
        let state = format!("out {outbound:?} in {inbound:?} ready {caught_up} busy {busy:?}");
        let gaps = self.nodes[node].gaps.iter();
        let gaps = Vec::from_iter(gaps.map(|it| (it.cause, since(it.created_ms.start)..since(it.created_ms.end))));
        let state = if gaps.is_empty() { state } else { format!("{state} gaps {gaps:?}") };
        let brief = format!("{state} {} {} {}", unverified.is_some(), unproven.is_some(), self.now / 2000);
        if std::mem::replace(&mut trace[node], brief) != trace[node] {
            let doubts = format!("unverified {unverified:?} unproven {unproven:?}");
            println!("{:>7} node {node}: {state} {doubts} holds {count}, and {orphan_bytes} B of orphans", self.now);
        }
    }
}

fn is_whole(status: &Status) -> bool {
    status.caught_up && status.unverified_before_ms.is_none()
}

fn without(set: &Set, other: &Set) -> Set {
    let mut rest = set.clone();
    rest.difference_with(other);
    rest
}

fn in_at_least(count: usize, sets: Vec<Set>) -> Set {
    let mut levels = vec![Set::new(); count];
    for set in sets {
        (1..count).rev().for_each(|at| levels[at] = &levels[at] | &(&levels[at - 1] & &set));
        levels[0].union_with(&set);
    }
    levels.pop().unwrap()
}
