//! A visit to a debtor does not last into a lapse, unless the debtor is delivering, or no other outbound peer is whole.
//!
//! Otherwise a liar that was once drawn would be waited for as if it still had a slot, and leave a new debt each time.
//! The node is left as if the visit had been over a moment before: what was unproven stays so, and the debtor is visited again.

use super::Readiness;
use super::witness::Witness;
use crate::{Instant, LinkId};

impl Readiness {
    /// The link that has to be closed for that, before anything more is said on it.
    pub fn take_ended_visit(&mut self) -> Option<LinkId> {
        self.ended_visit.take()
    }

    /// The proof is about to lapse.
    pub(super) fn end_idle_visit(&mut self, now: Instant) {
        if self.has_lapsed() || !self.has_other_whole_peer() {
            return;
        }
        let is_idle = |it: &Witness| it.is_visited && !it.is_supplier && !it.lag.is_delivering(now);
        if let Some((&link, _)) = self.witnesses.iter().find(|(_, witness)| is_idle(witness)) {
            self.link_down(now, link);
            self.ended_visit = Some(link);
        }
    }

    /// Whether a lapse has begun that the node's other outbound peers may soon end.
    pub(super) fn is_too_late_for_visit(&self) -> bool {
        let is_catching_up = self.absence.as_ref().is_some_and(|absence| !absence.has_timed_out());
        (self.is_resuming() || is_catching_up) && self.has_other_whole_peer()
    }

    fn has_other_whole_peer(&self) -> bool {
        self.witnesses.values().any(|witness| witness.is_outbound() && !witness.is_visited && witness.doubt == 0)
    }
}
