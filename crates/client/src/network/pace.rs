//! Which node a chain is best sent to, where nodes hold the customer to limits.
//!
//! Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.

use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// A limit can be raised, so a node's pace is learnt anew so often.
const MEMORY: Duration = Duration::from_secs(600);
/// One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment.
const FALL_MAX: f64 = 0.9;
const RISE_MAX: f64 = 1.5;

/// The longer waits that a node has lately asked for at a limit. They tend to the time that it takes to allow one payment.
#[derive(Debug, Default)]
pub(super) struct Pace(Mutex<Option<(Duration, Instant)>>);

impl Pace {
    pub fn note(&self, wait: Duration) {
        let (pace, since) = self.known().unwrap_or((wait, Instant::now()));
        *self.0.lock().expect("no holder panics") =
            Some((wait.clamp(pace.mul_f64(FALL_MAX), pace.mul_f64(RISE_MAX)), since));
    }

    /// A node that has shown no limit may have none.
    pub fn is_worth_a_move_from(&self, other: &Self) -> bool {
        self.known().is_none_or(|(wait, _)| other.known().is_some_and(|(longer, _)| 2 * wait < longer))
    }

    pub fn known(&self) -> Option<(Duration, Instant)> {
        self.0.lock().expect("no holder panics").filter(|(_, since)| since.elapsed() < MEMORY)
    }
}
