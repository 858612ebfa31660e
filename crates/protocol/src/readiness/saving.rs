//! The list of gaps that is kept for the next run.
//!
//! A crash ends every link at once. So that list also has what each linked peer would leave if it went now.

use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::{Lapse, Readiness};
use crate::absence::Gaps;
use crate::wire::{Claim, Holding};
use crate::{Instant, LinkId, SavedGap};

/// How often the list is renewed while it has any.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// The room for all linked peers together, in IDs, and for each one beyond that. What they show keeps changing, and is mostly
/// never read. The first is enough for a whole list, beside what comes with it.
const LINKS_IDS_MAX: usize = Holding::INVENTORY_MAX + 1024;
const LINK_IDS_MIN: usize = 64;

#[derive(Default)]
pub(super) struct Ledger {
    saved: Arc<[SavedGap]>,
    due_at: Instant,
    ids_left: usize,
    has_new_peer: bool,
    /// The run is ending, so nothing that a peer has shown is about to come.
    pub is_last: bool,
    /// Those of the last run as they were, for as long as the clock by which they expire may be ahead.
    recalled: Vec<SavedGap>,
}

impl Ledger {
    pub fn new(saved: &[SavedGap], present: Slice) -> Self {
        let dated = |it: &SavedGap| SavedGap { since: if it.since.0 == 0 { present } else { it.since }, ..it.clone() };
        let recalled = saved.iter().filter(|it| it.lead.is_none()).map(dated).collect();
        Self { saved: saved.into(), recalled, ids_left: LINKS_IDS_MAX, ..Self::default() }
    }

    /// Puts the last run's in the place of whatever is left of them.
    pub fn restore(&self, now: Instant, gaps: &mut Gaps) {
        gaps.remove(|gap| self.is_recalled(gap));
        gaps.add(now, self.recalled.iter().cloned());
    }

    fn is_recalled(&self, gap: &SavedGap) -> bool {
        self.recalled.iter().any(|it| (it.since, it.cause, &it.peer) == (gap.since, gap.cause, &gap.peer))
    }

    pub fn forget(&mut self, now: Instant, is_meant: impl Fn(&SavedGap) -> bool) {
        self.recalled.retain(|it| !is_meant(it));
        self.due_at = now;
    }
}

impl Readiness {
    pub fn saved_gaps(&self) -> (Arc<[SavedGap]>, Claim) {
        (self.ledger.saved.clone(), self.tracker.claim().clone())
    }

    /// Whether those have gained a peer since the last call.
    pub fn take_new_gap(&mut self) -> bool {
        std::mem::take(&mut self.ledger.has_new_peer)
    }

    /// Brings them up to date, unless it has just done so.
    pub(super) fn record_gaps(&mut self, now: Instant) {
        if now < self.ledger.due_at {
            return;
        }
        let mut all = self.ledger.recalled.clone();
        all.extend(self.tracker.gaps.iter().filter(|it| !self.ledger.is_recalled(it)).map(|it| SavedGap::clone(it)));
        self.ledger.ids_left = if self.ledger.is_last { usize::MAX } else { LINKS_IDS_MAX };
        for link in Vec::from_iter(self.witnesses.iter().map(|(&link, _)| link)) {
            all.extend(self.gaps_to_record(now, link));
        }
        all.extend(self.uncrossed.links().flat_map(|link| self.gaps_of_circuit(now, link)));
        all.extend(self.outvoted.saved(self.present.0.saturating_mul(Slice::MS)));
        self.ledger.due_at = if all.is_empty() { now } else { now + RECORD_INTERVAL };
        if *self.ledger.saved != *all {
            self.ledger.saved = all.into();
        }
    }

    fn gaps_to_record(&mut self, now: Instant, link: LinkId) -> Vec<SavedGap> {
        let gaps = self.gaps_of(now, (link, &self.witnesses[&link]), self.ledger.ids_left.max(LINK_IDS_MIN));
        self.ledger.ids_left = self.ledger.ids_left.saturating_sub(gaps.iter().map(SavedGap::id_count).sum());
        gaps
    }

    /// Adds at once those of a peer of which it has kept nothing since its return. So no crash loses a gap but one that comes
    /// before the disk has had its time.
    pub(super) fn record_new_gap(&mut self, now: Instant, link: LinkId) {
        if self.witnesses.get(&link).is_some_and(|it| it.recorded_at < Some(self.returned.0))
            && let gaps @ [_, ..] = &self.gaps_to_record(now, link)[..]
        {
            self.with(link, |it| it.recorded_at = Some(now));
            self.ledger.saved = self.ledger.saved.iter().chain(gaps).cloned().collect();
            self.ledger.has_new_peer = true;
        }
    }

    /// The run ends, and with it each link.
    pub fn record_last_gaps(&mut self, now: Instant) {
        (self.ledger.due_at, self.ledger.is_last) = (now, true);
        self.record_gaps(now);
    }

    /// The time has moved back, so what had expired of the last run's gaps may be lacking again.
    pub fn time_moved_back(&mut self, now: Instant, present: Slice) {
        if !self.ledger.recalled.is_empty() {
            self.ledger.restore(now, &mut self.tracker.gaps);
            self.lapse(now, present, Lapse::Absence);
        }
    }

    /// It can no longer do that.
    pub fn time_is_certain(&mut self) {
        self.ledger.recalled = Vec::new();
    }
}
