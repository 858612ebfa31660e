//! What passes between the repair and the [handover](super::handover), at both ends.

use std::time::Duration;

use super::Repair;
use crate::context::Context;
use crate::links::Links;
use crate::reconcile::Handover;
use crate::wire::HandoverStep;
use crate::{HandoverProgress, Instant, LinkId, Message};

/// Longer than a handover lasts. A peer that is done sooner after damage may have compared what has been lost since.
const DOUBT_AFTER_DAMAGE: Duration = Duration::from_secs(5);

impl Repair {
    /// The node holds more than its earlier comparisons covered: a client's transaction, or what a wrong clock hid.
    pub fn hand_over_again(&mut self, now: Instant) {
        self.handover.iter_mut().for_each(|handover| handover.begin_again(now));
    }

    /// Takes the word of a peer that is stopping.
    pub fn handover_step(&mut self, now: Instant, links: &Links, link: LinkId, step: HandoverStep) {
        match step {
            HandoverStep::Done if self.damaged_at.is_some_and(|at| now - at < DOUBT_AFTER_DAMAGE) => {}
            // It may have been held up until the peer's next run has linked, with the same key and more payments.
            HandoverStep::Done => {
                let run = links.get(link).map(|peer| (peer.link.key, peer.naming));
                let of_that_run = links.iter().filter(|(_, peer)| Some((peer.link.key, peer.naming)) == run);
                of_that_run.for_each(|(link, _)| self.readiness.handed_over(now, link));
            }
            HandoverStep::Leaving => {
                self.readiness.leaving(link);
                self.handover.iter_mut().for_each(|handover| handover.leaving(link));
            }
        }
    }

    /// Must go before each echo, so that no two nodes that are stopping count on each other.
    pub fn tell_if_leaving(&self, context: &mut Context, link: LinkId) {
        if self.handover.is_some() {
            context.send(link, Message::Handover(HandoverStep::Leaving));
        }
    }

    /// The node has lost something that a peer may have seen it hold, or got back something that no peer has.
    pub fn damaged(&mut self, now: Instant) {
        self.hand_over_again(now);
        self.damaged_at = Some(now);
    }

    /// Begins the handover, unless it has begun.
    pub fn hand_over(&mut self, now: Instant, links: &Links) -> HandoverProgress {
        self.handover.get_or_insert_with(|| Handover::new(now)).progress(links)
    }
}
