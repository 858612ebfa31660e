//! What passes between the repair and the [handover](super::handover), at both ends.

use super::Repair;
use super::handover::Handover;
use crate::context::Context;
use crate::links::Links;
use crate::wire::HandoverStep;
use crate::{HandoverProgress, Instant, LinkId};

impl Repair {
    /// The node holds more than its earlier comparisons covered: a client's transaction, or what a wrong clock hid.
    pub fn hand_over_again(&mut self, now: Instant) {
        self.handover.iter_mut().for_each(|handover| handover.begin_again(now));
    }

    /// Takes a peer's step in its handover, or in this node's.
    pub fn handover_step(&mut self, now: Instant, link: LinkId, step: HandoverStep) {
        match (step, &mut self.handover) {
            (HandoverStep::Keep(round), _) => {
                if self.keeper.asked(now, link, round) {
                    self.readiness.handed_over(now, link);
                }
            }
            (HandoverStep::Kept(round), Some(handover)) => handover.kept(link, round),
            (HandoverStep::Leaving, Some(handover)) => handover.leaving(link),
            (HandoverStep::Retracted, Some(handover)) => handover.retracted(link),
            (_, None) => {}
        }
    }

    /// The node has lost something that a peer may have seen it hold, or got back something that no peer has.
    pub fn damaged(&mut self, context: &mut Context, links: &Links) {
        self.hand_over_again(context.now);
        self.keeper.damaged(context, links);
    }

    /// Begins the handover, unless it has begun.
    pub fn hand_over(&mut self, now: Instant, links: &Links) -> HandoverProgress {
        self.handover.get_or_insert_with(|| Handover::new(now)).progress(links)
    }
}
