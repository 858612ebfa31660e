//! Whether a peer is working off a backlog, and not just sending late stamps that the flood has missed.
//!
//! Those come promptly, and so do old stamps that a stranger feeds to the peer. So a delivery is *tardy* only if it was
//! claimed long ago, or if the peer's answers have been queueing without a break. Others can bring neither about, short of
//! overloading one of the two.

use std::time::Duration;

use super::{FLIGHT_TIME, HEDGE_AFTER, PROMPT_WITHIN};
use crate::Instant;
use crate::links::Peer;

/// A claim may have to ripen, and then to wait for what others owe.
const CLAIM_AGE_MAX: Duration = FLIGHT_TIME.saturating_add(HEDGE_AFTER).saturating_add(PROMPT_WITHIN);
/// Longer than a lost packet holds a link up.
const QUEUEING_MAX: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Tardiness {
    /// From the asking of the first to the delivery of the last, of pulls that have queued one after the other.
    queueing: Option<(Instant, Instant)>,
}

impl Tardiness {
    /// Something has come that was claimed and asked for at these times. Returns whether it is tardy.
    pub fn note(&mut self, now: Instant, peer: &Peer, claimed_at: Instant, asked_at: Instant) -> bool {
        self.queueing.take_if(|(_, last)| asked_at > *last + FLIGHT_TIME);
        if !peer.round_trip().queued(now - asked_at).is_zero() {
            self.queueing = Some((self.queueing.map_or(asked_at, |(first, _)| first), now));
        }
        self.queueing.is_some_and(|(first, last)| last - first >= QUEUEING_MAX)
            || now - claimed_at >= CLAIM_AGE_MAX + 4 * peer.round_trip().least()
    }
}
