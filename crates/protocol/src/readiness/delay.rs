//! Whether a peer is slow to say how it differs, or to send what the node has pulled there, or what it has announced.
//!
//! All that takes a few round trips, unless its line is full, as that of the holder of a backlog is. During such a *spell*,
//! its [differences](super::differences) are unproven.
//!
//! A peer whose answers wait, or are refused, may also differ where it has had no chance to say so. Most such are merely behind.
//! So that counts only if it owes what it has announced, or has lately been the first to bring something late.

use std::time::Duration;

use super::LEASE;
use super::events::Waits;
use super::record::OVERDUE;
use crate::links::Peer;
use crate::{Instant, STATUS_LIFE, SliceRange};

/// A longer one is a queue's, which is just what is being looked for.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);
/// A peer that was last heard so long before an answer was late has not been seen to keep it waiting.
const SILENT_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Delay {
    pub spell: Option<Spell>,
    /// The stamps of its own clients' payments, if it has been heard long after it announced them, and they have not come.
    pub submissions: Option<SliceRange>,
    /// They wait in a queue, whether or not for that long.
    pub do_submissions_queue: bool,
    /// It is there, and has let its open question go unanswered for a lease.
    pub is_slow: bool,
    /// The node has asked it for something that it has announced.
    pub owes_bodies: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Spell {
    pub since: Instant,
    /// When something was last late.
    pub until: Instant,
    /// It may differ anywhere.
    pub is_everywhere: bool,
}

impl Delay {
    /// The peer may hold something that should have come by now.
    pub fn note(&mut self, now: Instant) -> &mut Spell {
        let spell = self.spell.get_or_insert(Spell { since: now, until: now, is_everywhere: false });
        spell.until = spell.until.max(now);
        spell
    }

    /// Takes the stamps of the submissions that it has announced and that have not come, and when the first were announced.
    pub fn note_submissions(&mut self, peer: &Peer, all: Option<(SliceRange, Instant)>) {
        let waited = all.map_or(Duration::ZERO, |(_, since)| peer.link.heard_at - since);
        self.do_submissions_queue = is_queued(peer, waited);
        self.submissions = all.filter(|_| !is_prompt(peer, waited)).map(|(range, _)| range);
    }

    /// A spell lasts until the queue has gone, and all `has_come` that the peer had shown by then.
    pub fn review(&mut self, now: Instant, peer: &Peer, waits: &Waits, has_come: impl Fn(Instant) -> bool) {
        let heard_at = peer.link.heard_at;
        let waited = waits.comparison.map_or(Duration::ZERO, |(_, asked_at)| heard_at - asked_at);
        (self.is_slow, self.owes_bodies) = (waited > LEASE + 2 * peer.round_trip().least(), peer.flood.owed > 0);
        let mut open = waits.comparison.map(|(began_at, _)| began_at).into_iter().chain(waits.pull);
        if self.submissions.is_some() || open.any(|since| !is_prompt(peer, now.min(heard_at + SILENT_AFTER) - since)) {
            self.note(now);
        } else if self.spell.is_some() && is_queued(peer, waited) {
            self.note(heard_at);
        }
        // The answer that ended it came before the next tick.
        self.spell.take_if(|it| !is_prompt(peer, now - it.until) && has_come(it.until + STATUS_LIFE));
    }
}

fn is_queued(peer: &Peer, waited: Duration) -> bool {
    waited > ROUND_TRIP_MAX + peer.round_trip().least().min(ROUND_TRIP_MAX)
}

/// Whether it has taken no longer than a few splits do.
fn is_prompt(peer: &Peer, took: Duration) -> bool {
    took < OVERDUE + 4 * peer.round_trip().least().min(ROUND_TRIP_MAX)
}
