//! The operator's limit on all that the node sends.
//!
//! Everything is counted, but only parcels are ever held back: the rest is small, and keeps the links alive. History,
//! and the exchanges that lead to it, may use only the upper half of the balance, so they get just what
//! live traffic leaves.

use std::num::NonZeroU64;

use crate::Instant;
use crate::allowance::Allowance;
use crate::wire::Lane;

/// Parcels that were held back leave at the next tick. Two ticks' worth lets either lane use the whole rate.
const BURST_SECONDS: f64 = 0.2;

pub(crate) struct UploadCap(Option<Allowance>);

impl UploadCap {
    pub fn new(bytes_per_second: Option<NonZeroU64>, now: Instant) -> Self {
        Self(bytes_per_second.map(|rate| Allowance::new(BURST_SECONDS * rate.get() as f64, rate.get() as f64, now)))
    }

    pub fn allows(&mut self, lane: Lane, now: Instant) -> bool {
        let reserve = if lane == Lane::Live { 0.0 } else { 0.5 };
        self.0.as_mut().is_none_or(|balance| balance.level(now) > reserve)
    }

    /// `bytes` is not called if there is no cap.
    pub fn spend(&mut self, bytes: impl FnOnce() -> usize) {
        if let Some(balance) = &mut self.0 {
            balance.spend(bytes() as f64);
        }
    }
}
