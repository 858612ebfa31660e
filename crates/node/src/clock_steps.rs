//! The steps of the wall clock in this run. Followers that start some time ago go by the times of admission, which those shift.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::WallClock;

/// NTP slews for less than 128 ms, which moves both clocks alike.
const STEP_MIN_MS: u64 = 50;
const STEPS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct ClockSteps(Mutex<History>);

#[derive(Default)]
struct History {
    /// Both clocks, just after the last step.
    base: Option<(Instant, u64)>,
    /// When each step ahead was noticed, and its size.
    ahead: VecDeque<(Instant, u64)>,
    steps_back: u64,
}

impl ClockSteps {
    /// Looks for a step. One that is noticed late counts as that much later.
    pub fn watch(&self, clock: &dyn WallClock) {
        let mut history = self.0.lock().expect("panics abort");
        let (now, unix_ms) = read_together(clock);
        let (base_at, base_ms) = *history.base.get_or_insert((now, unix_ms));
        let expected_ms = base_ms + (now - base_at).as_millis() as u64;
        if unix_ms.abs_diff(expected_ms) < STEP_MIN_MS {
            return;
        }
        history.base = Some((now, unix_ms));
        match unix_ms.checked_sub(expected_ms) {
            Some(step_ms) => history.ahead.push_back((now, step_ms)),
            None => history.steps_back += 1,
        }
        if history.ahead.len() > STEPS_MAX {
            history.ahead[1].1 += history.ahead[0].1;
            history.ahead.pop_front();
        }
    }

    /// The sum of the steps ahead in the last so many milliseconds.
    pub fn gained_ms(&self, clock: &dyn WallClock, within_ms: u64) -> u64 {
        self.watch(clock);
        let history = self.0.lock().expect("panics abort");
        let within = Duration::from_millis(within_ms);
        history.ahead.iter().filter(|(at, _)| at.elapsed() <= within).map(|(_, step_ms)| step_ms).sum()
    }

    pub fn steps_back(&self, clock: &dyn WallClock) -> u64 {
        self.watch(clock);
        self.0.lock().expect("panics abort").steps_back
    }
}

/// A pause between the two readings would pass for a step.
fn read_together(clock: &dyn WallClock) -> (Instant, u64) {
    let read = |_| {
        let (now, unix_ms) = (Instant::now(), clock.unix_ms());
        (now.elapsed(), now, unix_ms)
    };
    let (_, now, unix_ms) = (0..2).map(read).min().expect("it has read twice");
    (now, unix_ms)
}
