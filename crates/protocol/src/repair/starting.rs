//! The order in which a node catches up after its start.
//!
//! The nodes of one machine start together, so each may have a few hundredths of a core. Its backlog takes little of that. But all
//! its peers differ from it, and the work for each of them would leave no time for the backlog, which then grows.
//!
//! 1. **A node that is short of processor time puts its backlog first.** It [ticks less often](crate::Relay), and follows differences
//!    only on links with a [seat](crate::reconcile::Seats). Its replay keeps a wide window, since
//!    the queue is its own. A listener leaves new diallers waiting, if a peer that it has dialled has caught up.
//! 2. **Once the backlog is in, a node in a busy flood covers all its peers at once.** They hardly differ by then, and their reads
//!    wait for it. A light flood makes no node late, so little holds those proofs up.
//!
//! None of that proves anything, and the node denies nothing meanwhile. It ends when the node is first fit for use, or after 15 s.
//! So whoever can starve the node and make up a backlog gains that long, once.
//!
//! A node that [rests](crate::links) goes through the same two stages.

use super::Repair;
use crate::Instant;
use crate::links::{Rest, Strain};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Usual,
    BacklogFirst,
    Covering,
}

impl Repair {
    pub(super) fn review_start(&mut self, now: Instant, is_short_of_time: bool, listens: bool, rest: &Rest) {
        let has_rested = rest.is_recent(now) && !self.readiness.is_fit();
        self.stage = match self.readiness.is_behind() {
            _ if self.handover.has_begun() => Stage::Usual,
            _ if rest.is_on && is_short_of_time => Stage::BacklogFirst,
            _ if has_rested && !self.replay.is_on() => Stage::Covering,
            _ if !self.readiness.is_starting(now) => Stage::Usual,
            true if is_short_of_time => Stage::BacklogFirst,
            false if !self.replay.is_on() && self.mark.is_busy() => Stage::Covering,
            _ => Stage::Usual,
        };
        self.puts_off_diallers =
            self.puts_backlog_first() && listens && !rest.is_on && self.readiness.put_off_diallers(now);
    }

    /// What keeps the node from using more of its outbound slots.
    pub fn strain(&self, is_short_of_time: bool) -> Strain {
        let has_backlog = self.readiness.is_behind() || self.replay.is_on();
        let is_network_up = self.readiness.has_whole_peer();
        Strain {
            is_short_of_time: is_short_of_time || !is_network_up && self.mark.is_starved(),
            has_backlog,
            is_network_up,
        }
    }

    pub fn puts_backlog_first(&self) -> bool {
        self.stage == Stage::BacklogFirst
    }
}
