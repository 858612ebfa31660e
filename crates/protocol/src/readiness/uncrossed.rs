//! Whether something may be waiting beyond a full peer, which leaves all stamps [unproven](super::unproven).
//!
//! A circuit goes at its carrier's pace, and its far end is no witness. So that holds for a while once one has begun on a backlog.
//! It also holds beside a full peer that is of the last release or leads to one, since neither circuits nor questions get through.
//!
//! Anyone may dial in and bring a valid transaction now and then. So it is only for a peer that the node trusts, or for a large backlog.
//!
//! While the carrier is linked, it forwards questions to the far end, or doubts what that has shown it. So what such a circuit has
//! shown is kept, and is the carrier's [debt](super::debts) if that leaves.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::differences::{Differences, Weight};
use super::unproven::{Unproven, hull};
use super::{Readiness, Shown};
use crate::measure::Rate;
use crate::{Instant, LinkId, NodeKey, Salt, SliceRange};

/// Longer than the pause between two deliveries along the longest row.
const AWAITED_FOR: Duration = Duration::from_secs(20);
/// As for any stranger, 100 a second are a backlog.
const BACKLOG_FROM: f64 = 500.0;
const BACKLOG_MEMORY: Duration = Duration::from_secs(5);
/// Fewer cross in a few round trips, and may be no more than a batch that the flood has missed.
const SURPLUS_FROM: f64 = 32.0;
/// The circuits that keep their fingerprints after their end, in 2 MB at most.
const ENDED_MAX: usize = 32;

pub(super) struct Uncrossed {
    until: Option<Instant>,
    crossed: Rate,
    circuits: BTreeMap<LinkId, Circuit>,
}

struct Circuit {
    carrier: NodeKey,
    salt: Salt,
    differences: Differences,
    /// It has begun to bring a backlog, so those are no mere claim.
    is_borne_out: bool,
    /// It is kept after that while its carrier doubts, since that may leave too.
    ended_at: Option<Instant>,
}

impl Default for Uncrossed {
    fn default() -> Self {
        Self { until: None, crossed: Rate::new(BACKLOG_MEMORY), circuits: BTreeMap::new() }
    }
}

impl Uncrossed {
    pub fn tick(&mut self, now: Instant, alive_from: Slice, is_doubting: impl Fn(NodeKey) -> bool) {
        self.until.take_if(|until| now >= *until);
        self.circuits.retain(|_, it| {
            it.ended_at.is_none_or(|at| {
                it.is_borne_out
                    && (now - at < AWAITED_FOR || is_doubting(it.carrier) && it.differences.unproven().next().is_some())
            })
        });
        self.join_ended();
        self.circuits.values_mut().for_each(|it| it.differences.tick(now, alive_from));
    }

    /// Beyond so many, the oldest circuit of some carrier is kept only as a range of its next.
    fn join_ended(&mut self) {
        let ended = || self.circuits.iter().filter_map(|(&link, it)| Some((link, it.carrier, it.ended_at?)));
        let next_of = |(link, carrier, _)| Some((link, ended().find(|it| it.0 > link && it.1 == carrier)?));
        if ended().count() > ENDED_MAX
            && let Some((oldest, (next, _, at))) = ended().find_map(next_of)
            && let Some((oldest, next)) = self.circuits.remove(&oldest).zip(self.circuits.get_mut(&next))
            && let Some(stamps) = hull([&oldest, next].into_iter().filter_map(|it| it.differences.stamps(Weight::Any)))
        {
            next.differences.note(at, Unproven::all_of(stamps), true, false);
        }
    }

    /// Like the next two, it does nothing for a link that is no circuit.
    pub fn link_down(&mut self, now: Instant, link: LinkId) {
        self.circuits.entry(link).and_modify(|it| it.ended_at = Some(now));
    }

    pub fn shown(&mut self, now: Instant, link: LinkId, live: SliceRange, shown: &Shown) {
        let Some(Circuit { salt, differences, .. }) = self.circuits.get_mut(&link) else { return };
        let ranges = shown.ranges.iter().filter(|it| it.1.count > 0).map(|it| Unproven::of(*salt, it.0, it.1));
        let slices = shown.slices.iter().filter(|it| it.1.whole.count > 0 && !live.contains(it.0));
        for theirs in ranges.chain(slices.map(|it| Unproven::of_slice(*salt, it.0, it.1.whole))) {
            differences.note(now, theirs, shown.is_echo, false);
        }
    }

    pub fn covered(&mut self, link: LinkId, as_of: Instant, ranges: &[SliceRange]) {
        self.circuits.entry(link).and_modify(|it| ranges.iter().for_each(|&range| it.differences.close(as_of, range)));
    }

    /// What has yet to cross this peer.
    pub fn beyond(&self, carrier: NodeKey) -> Vec<Unproven> {
        let circuits = self.circuits.values().filter(|it| it.is_borne_out && it.carrier == carrier);
        circuits.flat_map(|it| it.differences.unproven()).map(|(_, it)| it).collect()
    }
}

impl Readiness {
    pub fn circuit_up(&mut self, circuit: LinkId, salt: Salt, first_link: LinkId) {
        if let Some(carrier) = self.witnesses.get(&first_link).map(|it| it.identity.key) {
            let (differences, is_borne_out, ended_at) = Default::default();
            self.uncrossed.circuits.insert(circuit, Circuit { carrier, salt, differences, is_borne_out, ended_at });
        }
    }

    /// Something has been admitted that came along a circuit through this full peer. Its far end has so many more, or it
    /// `is_tardy` if it has been long in coming.
    pub fn crossed(&mut self, now: Instant, (circuit, link): (LinkId, LinkId), surplus: f64, is_tardy: bool) {
        self.uncrossed.crossed.add(now, 1);
        let (Some(circuit), Some(carrier)) = (self.uncrossed.circuits.get_mut(&circuit), self.witnesses.get(&link))
        else {
            return;
        };
        let is_backlog = surplus >= SURPLUS_FROM || is_tardy && (carrier.is_trusted || circuit.is_borne_out);
        if self.uncrossed.crossed.count(now) > BACKLOG_FROM || is_backlog && !carrier.is_bypassed() {
            (self.uncrossed.until, circuit.is_borne_out) = (Some(now + AWAITED_FOR), true);
        }
    }

    /// Something may lie beyond this full peer.
    pub fn may_be_beyond(&mut self, now: Instant, link: LinkId) {
        if self.is_trusted(link) && !self.witnesses[&link].is_bypassed() {
            self.uncrossed.until = Some(now + AWAITED_FOR);
        }
    }

    pub(super) fn uncrossed(&self) -> Option<SliceRange> {
        self.uncrossed.until.map(|_| SliceRange { start: Slice(0), end: self.latest_stamp() })
    }
}
