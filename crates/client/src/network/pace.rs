//! Which node a chain is best sent to, where nodes hold the customer to limits.
//!
//! Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.

use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

use crate::replies::{Limit, LimitName};

/// A limit can be raised, so a node's pace is learnt anew so often.
const MEMORY: Duration = Duration::from_secs(600);
/// One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment.
const FALL_MAX: f64 = 0.9;
const RISE_MAX: f64 = 1.5;
/// How much faster another node must be: if both have told their limits, and if their waits are all that is known.
const MARGIN_IF_TOLD: f64 = 1.1;
const MARGIN: f64 = 2.0;

#[derive(Debug, Default)]
pub(super) struct Pace(Mutex<Option<Known>>);

#[derive(Debug, Clone, Copy)]
pub(super) struct Known {
    /// The time that a node takes to allow one payment. Unless it has told its limit, the longer of its waits tend to that.
    interval: Duration,
    is_told: bool,
    since: Instant,
}

impl Pace {
    /// For a batch whose members have this size on average.
    pub fn note(&self, limit: Limit, size: usize) {
        let told = match (limit.name, limit.value) {
            (Some(LimitName::TransactionsPerSecond), Some(rate @ 1..)) => Some(1.0 / rate as f64),
            (Some(LimitName::BytesPerSecond), Some(rate @ 1..)) => Some(size as f64 / rate as f64),
            _ => None,
        };
        let wait = Duration::from_millis(limit.retry_after_ms);
        let (last, since) = self.known().map_or((wait, Instant::now()), |it| (it.interval, it.since));
        let interval = told.map_or(wait.clamp(last.mul_f64(FALL_MAX), last.mul_f64(RISE_MAX)), Duration::from_secs_f64);
        *self.0.lock().expect("no holder panics") = Some(Known { interval, is_told: told.is_some(), since });
    }

    /// A node that has shown no limit may have none.
    pub fn is_worth_a_move_from(&self, other: &Self) -> bool {
        let is_faster = |there: Known, here: Known| {
            there.interval.mul_f64(if there.is_told && here.is_told { MARGIN_IF_TOLD } else { MARGIN }) < here.interval
        };
        self.known().is_none_or(|there| other.known().is_some_and(|here| is_faster(there, here)))
    }

    pub fn known(&self) -> Option<Known> {
        self.0.lock().expect("no holder panics").filter(|it| it.since.elapsed() < MEMORY)
    }
}
