//! What all peers together may owe, in bytes.
//!
//! Windows count transactions, and every peer has a floor. On a thin line, one large transaction from each peer is already
//! more than arrives in the time that the other rules wait. So while peers owe more than the line has just carried, one whose
//! last answer was slow rests. That leaves a few suppliers, whose answers come in a second or two.
//!
//! Nor is a slow peer asked for what another owes, until it would have had the time to send that itself. The usual timeouts
//! are shorter than one such answer takes, and would have everything sent twice.
//!
//! Others can pretend to owe much. But only a peer's own slow answer makes it rest, and for a fixed multiple of that time.

use std::time::Duration;
use tidewire_transaction::Slice;

use super::Pulls;
use super::source::Source;
use crate::links::Peer;
use crate::measure::Rate;
use crate::{Instant, LinkId};

/// Peers may owe what pulls have brought in about this time, and at least so many bytes.
const OWED_FOR_MS: u64 = 2000;
const OWED_BYTES_MIN: f64 = (128 << 10) as f64;
/// An answer that has queued for so long is slow. Its peer may have to rest for so many times as long.
const SLOW_FROM: Duration = Duration::from_millis(500);
const REST_FACTOR: u32 = 8;
/// And it leaves to others what they have owed for less than so many times as long.
const PATIENCE_FACTOR: u32 = 4;
const QUEUED_MAX: Duration = Duration::from_secs(30);

/// The bytes that pulls have lately brought.
pub(super) type Downlink = Rate<OWED_FOR_MS>;

/// A peer's last answer to a pull.
#[derive(Default)]
pub(super) struct LastAnswer {
    count: usize,
    bytes: usize,
    at: Instant,
    /// For how long it queued, if it was slow.
    queued: Duration,
}

impl LastAnswer {
    pub fn new(now: Instant, peer: &Peer, asked_at: Instant, (count, bytes): (usize, usize)) -> Self {
        // A thin line keeps bringing something. One that was cut for a moment says nothing of the next answer.
        let silence = peer.last_silence.end.max(asked_at) - peer.last_silence.start.max(asked_at);
        let queued = peer.round_trip().queued((now - asked_at).saturating_sub(silence));
        let queued = if queued >= SLOW_FROM { queued } else { Duration::ZERO };
        Self { count, bytes, at: now, queued: queued.min(QUEUED_MAX) }
    }

    fn rests_until(&self) -> Instant {
        self.at + self.queued * REST_FACTOR
    }
}

impl Pulls {
    /// The bodies that have just been [received](Self::received) have so many bytes.
    pub fn weigh(&mut self, now: Instant, link: LinkId, bytes: usize) {
        self.downlink.add(now, bytes);
        if let Some(open) = self.sources.get_mut(&link).and_then(|source| source.open.front_mut()) {
            open.bytes += bytes;
        }
    }

    /// How many transactions like those of a peer's last answer fit in so many bytes. None do if that was empty.
    pub fn fitting(&self, link: LinkId, bytes: usize) -> usize {
        self.sources.get(&link).map_or(0, |it| bytes * it.last_answer.count / it.last_answer.bytes.max(1))
    }

    /// The slices that a peer is to leave to others, in order.
    pub(super) fn left_to_others(&self, now: Instant, link: LinkId) -> Vec<Slice> {
        let Some(Source { last_answer, claims, .. }) = self.sources.get(&link) else { return Vec::new() };
        let patience = last_answer.queued * PATIENCE_FACTOR;
        if now >= last_answer.rests_until() + patience {
            return Vec::new();
        }
        let open = self.sources.values().flat_map(|source| &source.open).filter(|open| now - open.asked_at < patience);
        let mut slices: Vec<_> = open.flat_map(|open| &open.claims).map(|(slice, _)| *slice).collect();
        // Others could take turns at owing it. But by the end of a long backlog every claim has waited, so each slow answer
        // begins the wait anew. That is less than the rest that they could have made it take.
        let has_just_answered = now < last_answer.at + patience;
        slices.retain(|slice| claims.get(slice).is_some_and(|claim| has_just_answered || claim.waited < patience));
        slices.sort_unstable();
        slices
    }

    /// Whether a peer is not to be asked for more yet. Each open pull is taken to be as large as its peer's last answer.
    pub fn is_resting(&self, now: Instant, link: LinkId) -> bool {
        let owed = || self.sources.values().map(|source| source.open.len() * source.last_answer.bytes).sum::<usize>();
        self.sources.get(&link).is_some_and(|source| now < source.last_answer.rests_until())
            && owed() as f64 > self.downlink.count(now).max(OWED_BYTES_MIN)
    }
}
