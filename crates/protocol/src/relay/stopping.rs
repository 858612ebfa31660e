//! The [handover](crate::reconcile::Handover) of a node that is stopping, at both ends.

use super::Relay;
use crate::wire::HandoverStep;
use crate::{HandoverProgress, LinkId, Message, Pool, SliceRange};

impl<P: Pool> Relay<P> {
    /// Has the node see to it that its peers hold all that it does, and says how far that has come. Call it once the node
    /// takes no more submissions, and as often as needed. From then on it admits nothing from its peers either.
    pub fn hand_over(&mut self) -> HandoverProgress {
        self.holdings.latecomers.get_or_insert_default();
        // No comparison covers what is hidden.
        if self.holdings.hides_in_doubt(self.context.config.lifetime, &self.clock) {
            self.repair.handover.begin_again(self.context.now);
        }
        if !self.repair.handover.has_begun() {
            Vec::from_iter(self.links.iter().map(|(link, _)| link))
                .into_iter()
                .for_each(|link| self.name_orphans(link));
        }
        self.repair.handover.begin(self.context.now, self.repair.readiness.unverified_before().is_some());
        self.say_leaving();
        self.repair.handover.progress(self.context.now, &self.links)
    }

    /// Call it after the last input, and then keep what is [saved](Self::saved). That then has all that peers have shown and not sent.
    pub fn end_run(&mut self) {
        self.flood.requests.unsettle_all();
        self.keep_unsettled();
        self.repair.readiness.record_last_gaps(self.context.now);
    }

    /// Peers take the pool to stand still from then on, so they are told again after each change.
    pub(super) fn say_leaving(&mut self) {
        if self.repair.handover.has_begun() {
            self.links.iter().for_each(|(link, _)| self.repair.handover.tell(&mut self.context, link));
        }
    }

    /// Orphans outlast neither their link nor the run, and names do.
    pub(super) fn name_orphans(&mut self, link: LinkId) {
        self.repair.readiness.name_orphans(self.context.now, &mut self.holdings, link);
    }

    pub(super) fn receive_handover(&mut self, link: LinkId, step: HandoverStep) {
        let (now, links, repair) = (self.context.now, &self.links, &mut self.repair);
        match step {
            // It may have been held up until the peer's next run has linked, with the same key and more payments.
            HandoverStep::Done if repair.handover.is_undamaged(now) => {
                let run = links.get(link).map(|peer| (peer.link.key, peer.naming));
                let of_that_run = links.iter().filter(|(_, peer)| Some((peer.link.key, peer.naming)) == run);
                of_that_run.for_each(|(link, _)| repair.readiness.handed_over(now, link));
            }
            HandoverStep::Done => {}
            HandoverStep::Leaving => {
                repair.readiness.leaving(link);
                repair.handover.leaving(link);
            }
        }
    }

    /// A peer holds all that the node did in a range, when it said that its pool stood still with this number.
    pub(super) fn receive_covered(&mut self, link: LinkId, version: u64, range: Option<SliceRange>) {
        if self.repair.handover.covered(link, self.context.now, version, range) {
            self.context.send(link, Message::Handover(HandoverStep::Done));
        }
    }
}
