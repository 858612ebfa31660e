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
    /// The time that a node takes to allow one payment, by its waits: the longer of them tend to that.
    waited: Duration,
    /// The limits that it has told.
    transactions_per_second: Option<u64>,
    bytes_per_second: Option<u64>,
    /// Of the payments that it has last refused, on average.
    size: usize,
    since: Instant,
}

impl Known {
    fn told_interval(self, size: usize) -> Option<Duration> {
        let costs = [(1, self.transactions_per_second), (size, self.bytes_per_second)];
        costs.into_iter().filter_map(|(cost, rate)| Some(Duration::from_secs_f64(cost as f64 / rate? as f64))).max()
    }

    fn interval(self, size: usize) -> Duration {
        self.told_interval(size).unwrap_or(self.waited)
    }
}

impl Pace {
    /// For a batch whose members have this size on average.
    pub fn note(&self, limit: Limit, size: usize) {
        let (waited, since) = (Duration::from_millis(limit.retry_after_ms), Instant::now());
        let untold = Known { waited, transactions_per_second: None, bytes_per_second: None, size, since };
        let last = Known { size, ..self.known().unwrap_or(untold) };
        let known = match (limit.name, limit.value) {
            (Some(LimitName::TransactionsPerSecond), rate @ Some(1..)) => {
                Known { transactions_per_second: rate, ..last }
            }
            (Some(LimitName::BytesPerSecond), rate @ Some(1..)) => Known { bytes_per_second: rate, ..last },
            _ => {
                let [least, most] = [FALL_MAX, RISE_MAX].map(|factor| last.interval(size).mul_f64(factor));
                Known { waited: waited.clamp(least, most), since: last.since, ..untold }
            }
        };
        *self.0.lock().expect("no holder panics") = Some(known);
    }

    /// A node that has shown no limit may have none. Both are compared for payments of one size, or equal limits would seem
    /// to differ.
    pub fn is_worth_a_move_from(&self, other: &Self) -> bool {
        let is_faster = |there: Known, here: Known| {
            let are_told = [there, here].iter().all(|it| it.told_interval(here.size).is_some());
            there.interval(here.size).mul_f64(if are_told { MARGIN_IF_TOLD } else { MARGIN }) < here.interval(here.size)
        };
        self.known().is_none_or(|there| other.known().is_some_and(|here| is_faster(there, here)))
    }

    pub fn known(&self) -> Option<Known> {
        self.0.lock().expect("no holder panics").filter(|it| it.since.elapsed() < MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// T1603.
    #[test]
    fn limits_on_bytes_are_compared_for_payments_of_one_size() {
        let pace = |rate, size| {
            let pace = Pace::default();
            pace.note(Limit { retry_after_ms: 10, name: Some(LimitName::BytesPerSecond), value: Some(rate) }, size);
            pace
        };
        assert!(!pace(50_000, 100).is_worth_a_move_from(&pace(50_000, 1000)));
        assert!(pace(60_000, 1000).is_worth_a_move_from(&pace(50_000, 100)));
    }
}
