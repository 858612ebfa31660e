//! What a node holds when a fault is over, and when it says that it is ready again.

use fixedbitset::FixedBitSet;
use std::ops::Range;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::{Acceptance, CLOCK_SLACK_MS, Checker, Rule};
use crate::{Episode, FaultKind};

/// What was accepted this shortly before a node came back may still be on its way, as it is to a node that never left.
const IN_FLIGHT: Duration = Duration::from_secs(3);

/// A node's return from a fault.
pub(super) struct Comeback {
    at: Duration,
    /// What it has to catch up on.
    due: FixedBitSet,
}

impl Checker {
    /// A node that was started again at `now` holds these transactions, in this order, before it has met any peer.
    ///
    /// Unless its folder was wiped, they must include all that it had said OK to.
    pub fn restarted(&self, now: Duration, node: usize, kind: FaultKind, ids: impl IntoIterator<Item = TransactionId>) {
        self.restarted_and_listed(now..now, node, kind, ids);
    }

    /// The same as [`Self::restarted`], where the `listing` has taken time.
    ///
    /// On a starved machine that is more than the slack for clocks covers, and what expires before it ends may rightly be
    /// missing from it. So one that lasts a whole `ttl` shows nothing, and fails the run.
    pub fn restarted_and_listed(
        &self,
        listing: Range<Duration>,
        node: usize,
        kind: FaultKind,
        ids: impl IntoIterator<Item = TransactionId>,
    ) {
        let took = listing.end - listing.start;
        if took >= self.plan.scenario.node.ttl {
            self.failed(listing.end, node, format!("took {took:.1?} to list its pool, which is no less than `ttl`"));
        }
        let now = listing.start.max(listing.end.saturating_sub(Duration::from_millis(CLOCK_SLACK_MS)));
        let record = &mut *self.nodes[node].lock();
        // What has expired need not be listed again, and keeps the standing that it had.
        record.held =
            record.held.ones().filter(|&serial| self.has_expired_at(node, &self.entries[serial].id, now)).collect();
        record.lapsed = record.held.clone();
        record.orphans.intersect_with(&record.held);
        for id in ids {
            if self.has_expired_at(node, &id, now) {
                self.serial(&id).into_iter().for_each(|serial| _ = super::take(&mut record.lapsed, serial));
            } else {
                self.hold(now, node, record, &id);
            }
        }
        if kind == FaultKind::Wipe {
            record.promised.retain(|&(_, at)| at >= listing.start);
        }
        for &(serial, at) in &record.promised {
            let id = self.entries[serial].id;
            if at < listing.start && !record.held.contains(serial) && !self.has_expired_at(node, &id, now) {
                self.breach(Rule::Durable, now, node, format!("lost {id}, which it had accepted at {at:.1?}"));
            }
        }
    }

    /// A node is back from this fault. Before it is [ready](Self::ready), it must get what most nodes hold by now.
    pub fn returned(&self, now: Duration, node: usize, fault: &Episode) {
        let due = self.missed(node, fault);
        self.nodes[node].lock().comeback = Some(Comeback { at: now, due });
    }

    /// A node says that it is ready, for the first time since this fault. All that it has admitted must have been told.
    ///
    /// It must also hold what most nodes have gained since its return, unless a fault has only just let go of that.
    pub fn ready(&self, now: Duration, node: usize, fault: &Episode) {
        let Some(Comeback { due, .. }) = self.nodes[node].lock().comeback.take() else { return };
        // It cannot know of what only the other side of a partition has.
        let side = |cut: &Episode| (0..self.nodes.len()).filter(|&other| !cut.separates(other, node)).count();
        let mut since = self.plan.episodes_ending_after(fault.until).map(|(_, episode)| episode);
        if since.any(|it| it.kind.is_partition() && it.from <= now && !self.is_most(side(it))) {
            return;
        }
        let missed = self.missed(node, fault);
        let gained = missed.difference(&due).filter(|&serial| !self.is_just_released(serial, node, now));
        let record = &mut *self.nodes[node].lock();
        record.comebacks += 1;
        let lacking = due.difference(&record.held).chain(gained).map(|serial| &self.entries[serial]);
        let mut lacking = lacking.filter(|entry| !self.has_expired_at(node, &entry.id, now));
        if let Some(&Acceptance { at, node: origin }) = lacking.next().and_then(|first| first.accepted.get()) {
            let (kind, missed, release) = (fault.kind.name(), 1 + lacking.count(), self.last_fault_end(origin, now));
            let what = format!(
                "was ready after a {kind} that ended at {:.1?}, while it lacked {missed} transactions. Node {origin} \
                 accepted the first at {at:.1?}, and its own last fault ended at {release:.1?}",
                fault.until
            );
            self.breach(Rule::Ready, now, node, what);
        }
    }

    fn last_fault_end(&self, node: usize, now: Duration) -> Duration {
        let over = self.plan.episodes.iter().filter(|episode| episode.strikes(node) && episode.until <= now);
        over.map(|episode| episode.until).max().unwrap_or_default()
    }

    /// What a node lacks and most nodes hold, of all that was accepted well before the end of its fault.
    fn missed(&self, node: usize, fault: &Episode) -> FixedBitSet {
        let owed = self.clients.lock().owed.clone();
        let held = self.nodes[node].lock().held.clone();
        let is_settled =
            |&serial: &usize| self.entries[serial].accepted.get().is_some_and(|it| it.at + IN_FLIGHT < fault.until);
        let mut holders: Vec<_> = owed.difference(&held).filter(is_settled).map(|serial| (serial, 0)).collect();
        for record in self.nodes.iter().map(|record| record.lock()) {
            holders.iter_mut().for_each(|(serial, count)| *count += usize::from(record.held.contains(*serial)));
        }
        holders.into_iter().filter(|&(_, count)| self.is_most(count)).map(|(serial, _)| serial).collect()
    }

    /// Whether a fault caught a transaction at its origin, and ended so lately that it is as good as new.
    fn is_just_released(&self, serial: usize, node: usize, now: Duration) -> bool {
        let Some(accepted) = self.entries[serial].accepted.get() else { return false };
        self.plan.episodes_ending_after(now.saturating_sub(IN_FLIGHT)).any(|(_, it)| {
            let holds_origin = it.kind.is_partition() || it.strikes(accepted.node);
            let caught_it = holds_origin && it.separates(accepted.node, node) && it.from <= accepted.at + IN_FLIGHT;
            caught_it && it.until <= now
        })
    }

    pub(super) fn find_unready(&self, now: Duration) {
        for (node, record) in self.nodes.iter().enumerate() {
            if let Some(Comeback { at, .. }) = record.lock().comeback {
                self.breach(Rule::Ready, now, node, format!("came back at {at:.1?}, and was never ready"));
            }
        }
    }

    fn is_most(&self, nodes: usize) -> bool {
        2 * nodes > self.nodes.len()
    }

    /// A node whose clock has jumped is asked at `now` for one in `sample` of its transactions, and lists these.
    ///
    /// They must include all that it had said OK to and that have not expired by a clock that is right.
    pub fn listed_after_jump(&self, now: Duration, node: usize, sample: u32, ids: &[TransactionId]) {
        let listed: FixedBitSet = ids.iter().filter_map(|id| self.serial(id)).collect();
        let mut record = self.nodes[node].lock();
        record.jumps += 1;
        for &(serial, at) in record.promised.iter().filter(|&&(serial, at)| at < now && !listed.contains(serial)) {
            let id = self.entries[serial].id;
            if id.sample_number().is_multiple_of(sample) && !self.has_expired_at(node, &id, now) {
                self.breach(Rule::Expiry, now, node, format!("dropped {id}, which it had accepted at {at:.1?}"));
            }
        }
    }
}
