//! What a peer has shown while the node had no room to take it.
//!
//! Other transactions can meet its counts, so the [samples](super::sample) of its latest slices have to come too. Those
//! are where a peer that is cut off has its own.

use std::collections::BTreeMap;
use tidewire_transaction::Slice;

use super::absence::TIMEOUT;
use super::sample::{SAMPLES_MAX, Sample};
use crate::holdings::Holdings;
use crate::{Instant, Pool};

#[derive(Default)]
pub(super) struct TurnedAway {
    /// Some count that it showed then has yet to be met.
    has_counts: bool,
    samples: BTreeMap<Slice, Sample>,
    /// A peer that has stayed so long since there has been room has had its chance. That is longer than a dead link lasts.
    kept_until: Instant,
    is_kept: bool,
}

impl TurnedAway {
    pub fn note(&mut self, sample: Sample) {
        self.samples.insert(sample.slice, sample);
        if self.samples.len() > SAMPLES_MAX {
            self.samples.pop_first();
        }
    }

    /// `has_outstanding` says whether any count that the peer has shown has yet to be met.
    pub fn tick(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>, has_outstanding: bool) {
        self.has_counts = (self.has_counts || holdings.is_full()) && has_outstanding;
        if holdings.is_full() {
            self.kept_until = now + TIMEOUT;
        } else if now >= self.kept_until {
            self.samples.clear();
        }
        self.is_kept = now < self.kept_until;
        while let Some(mut latest) = self.samples.last_entry()
            && latest.get_mut().is_met(holdings)
        {
            latest.remove();
        }
    }

    /// Whether the node has lately had no room, and has not covered the peer since.
    pub fn is_recent(&self) -> bool {
        self.is_kept
    }

    /// Whether the node has had room ever since then.
    pub fn was_before(&self, time: Instant) -> bool {
        self.kept_until < time + TIMEOUT
    }

    pub fn is_empty(&self) -> bool {
        !self.has_counts && !self.has_samples()
    }

    pub fn has_samples(&self) -> bool {
        !self.samples.is_empty()
    }

    pub fn samples(&self) -> impl Iterator<Item = Sample> {
        self.samples.values().copied()
    }
}
