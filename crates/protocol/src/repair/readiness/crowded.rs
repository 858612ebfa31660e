//! The slices that clients keep filling after the flood has left them, at several nodes at once.
//!
//! Something is always in flight there, so a peer's fingerprint becomes no [claim](super::record), and others soon meet its count.
//! Thousands of its own can hide behind that. So where its count has been far from the node's, its last fingerprint is kept until
//! the repair has had its time. If it leaves meanwhile, those slices are [unproven](super::unproven).

use std::collections::BTreeMap;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::unproven::Unproven;
use super::{Debt, Readiness, Witness};
use crate::Instant;
use crate::wire::{Fingerprint, SliceFingerprint};

/// Scattered late stamps differ by less, and would leave something unproven whenever a peer leaves.
const FAR_FROM: u64 = 16;
/// More than a slice of the peak has. A flood that merely lags leaves ordinary slices as far apart.
const CROWDED_FROM: u64 = 512;
/// The oldest are dropped.
const SLICES_MAX: usize = 64;

/// Each with when the peer gave that fingerprint.
#[derive(Default)]
pub(in crate::repair) struct Crowded(BTreeMap<Slice, (Instant, Fingerprint)>);

impl Crowded {
    /// The peer differs in a slice that is not the flood's, where the node holds so many.
    pub fn note(&mut self, now: Instant, slice: Slice, theirs: SliceFingerprint, ours: u64) {
        let is_kept = self.0.get(&slice).is_some_and(|&(at, _)| now - at < TIMEOUT);
        let count = theirs.whole.count;
        let is_far = count > 0 && count.max(ours) >= CROWDED_FROM && count.abs_diff(ours) >= FAR_FROM;
        if is_kept || theirs.is_in_flight && is_far {
            self.0.insert(slice, (now, theirs.whole));
        }
        if self.0.len() > SLICES_MAX {
            self.0.pop_first();
        }
    }

    /// The node has been seen to hold all that the peer did at that time, but in the slices that `are_left`.
    pub(super) fn proven(&mut self, as_of: Instant, are_left: impl Fn(Slice) -> bool) {
        self.0.retain(|&slice, &mut (at, _)| at > as_of || are_left(slice));
    }
}

impl Readiness {
    /// What a peer that is leaving owes for them. A catch-up keeps all of its fingerprints anyway.
    pub(super) fn crowded_debt(&self, now: Instant, witness: &Witness) -> Option<Debt> {
        let is_heeded = witness.is_outbound() && !witness.lag.is_distrusted(now) && !witness.is_outvoted;
        let recent = witness.record.crowded.0.iter().filter(|(_, (at, _))| now - *at < TIMEOUT);
        let unproven = Vec::from_iter(recent.map(|(&slice, &(_, it))| Unproven::of_slice(witness.salt, slice, it)));
        (is_heeded && self.absence.is_none() && !unproven.is_empty())
            .then(|| Debt { unproven, ..witness.debt(Vec::new(), self.latest_stamp()) })
    }
}
