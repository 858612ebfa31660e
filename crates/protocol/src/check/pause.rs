//! When a peer may be asked again whose line or processor is short. Questions must not crowd out what it has to deliver.

use std::time::Duration;

use crate::Instant;
use crate::links::Peer;

/// The pause doubles with each refusal in a row, since a thin uplink has no room for refusals either.
const REFUSAL_MIN: Duration = Duration::from_millis(250);
const REFUSAL_MAX: Duration = Duration::from_secs(4);
const YIELD_MAX: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Pause {
    answered_at: Instant,
    until: Instant,
    for_refusal: Duration,
}

impl Pause {
    /// An answer has come, after which the link is to `rest` for so long in any case.
    pub fn answered(&mut self, now: Instant, rest: Duration, is_refusal: bool) {
        let doubled = (2 * self.for_refusal).clamp(REFUSAL_MIN, REFUSAL_MAX);
        self.for_refusal = if is_refusal { doubled } else { Duration::ZERO };
        (self.answered_at, self.until) = (now, now + rest.min(YIELD_MAX) + self.for_refusal);
    }

    /// Ends the rest once a later probe has been answered promptly. The peer had only stood still.
    pub fn review(&mut self, peer: &Peer) {
        if peer.answered_at - peer.echo_took > self.answered_at
            && peer.echo_took <= 2 * peer.round_trip().least() + REFUSAL_MIN
        {
            self.end_rest();
        }
    }

    pub fn end_rest(&mut self) {
        self.until = self.until.min(self.answered_at + self.for_refusal);
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until
    }
}
