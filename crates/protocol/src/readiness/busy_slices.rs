//! Settling a peer's fingerprint of a *busy* slice while that peer is still linked.
//!
//! Wallets that inherit one stamp add hundreds of payments a second to its slice. No two nodes ever hold the same there, and no
//! [guess](super::prover) finds which a peer had. So if the peer died, the fingerprint would be owed until it expired.
//! The node therefore asks at once about a range around the slice, which is answered with a parity.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Readiness;
use crate::types::range::{BUCKET, FLIGHT_TIME};
use crate::wire::Query;
use crate::{Instant, LinkId, SliceRange};

/// With fewer in flight in one slice, a guess will mostly do.
pub(super) const BUSY_FROM: u64 = 16;
/// Between two questions to any peers, so that the cost does not grow with the links.
const INTERVAL: Duration = Duration::from_millis(250);
/// Between two to one peer. Its parity is judged after a flight's time.
const PEER_INTERVAL: Duration = FLIGHT_TIME.saturating_mul(2);

impl Readiness {
    /// The next peer to ask, of those that are `idle`, and about what.
    pub fn next_busy_range(&mut self, now: Instant, is_idle: impl Fn(LinkId) -> bool) -> Option<(LinkId, SliceRange)> {
        let is_time = self.grounds.is_whole && self.witnesses.values().all(|it| now - it.busy_asked_at >= INTERVAL);
        let due = self.witnesses.iter_mut().filter(|(link, it)| {
            is_time
                && it.busy_slice.is_some_and(|slice| it.differences.contains(slice))
                && now - it.busy_asked_at >= PEER_INTERVAL
                && !it.record.is_unheard()
                && is_idle(**link)
        });
        let (&link, witness) = due.min_by_key(|(_, it)| it.busy_asked_at)?;
        witness.busy_asked_at = now;
        // Only a range that is too wide to be answered by slices gets parities.
        let start = witness.busy_slice.take()?.0 / BUCKET * BUCKET;
        let end = (start + Query::SLICES_MAX + 1).next_multiple_of(BUCKET);
        Some((link, SliceRange { start: Slice(start), end: Slice(end) }))
    }
}
