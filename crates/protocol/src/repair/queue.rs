//! The peers that wait for a place to catch up.
//!
//! Places are few, and a peer keeps one for as long as it goes on asking, so attackers could keep them all. Whoever has
//! been refused for long enough is therefore served beside them. That takes the longer the more peers wait, so a heal
//! in which everyone asks at once still gains only one place a second.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Instant, LinkId};

/// In a heal, a peer has found a place somewhere by then.
const WAIT_MIN: Duration = Duration::from_secs(10);
const WAIT_PER_PEER: Duration = Duration::from_secs(1);
/// A peer that has not asked for this long has left the queue. That is also what bounds it.
const ABSENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Queue(BTreeMap<LinkId, Waiter>);

struct Waiter {
    asked_at: Instant,
    turn_at: Instant,
}

impl Queue {
    /// Whether a peer that asks for a backlog is served.
    /// Once its turn has come, it needs no place while it keeps asking.
    pub fn admits(&mut self, link: LinkId, has_place: bool, now: Instant) -> bool {
        let earlier = self.0.remove(&link).map(|waiter| waiter.turn_at);
        let turn_at = earlier.unwrap_or(now + WAIT_MIN + WAIT_PER_PEER * self.0.len() as u32);
        let is_its_turn = turn_at <= now;
        if is_its_turn || !has_place {
            self.0.insert(link, Waiter { asked_at: now, turn_at });
        }
        is_its_turn || has_place
    }

    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|_, waiter| now - waiter.asked_at < ABSENCE_MAX);
    }
}
