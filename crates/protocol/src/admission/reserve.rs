//! What clients may submit whatever strangers say: a token bucket for a little more than their usual rate.
//!
//! It grows for as long as the node is held on hearsay, so liars can slow a rise in the load, and cannot stop it.
//! It shrinks only while the node is shut, since the network may no longer carry even the usual rate. No hearsay keeps it there.

use std::time::Duration;

use super::Response;
use crate::Instant;

/// It doubles in so long while the node is held, and returns as fast afterwards.
const DOUBLES_IN: Duration = Duration::from_secs(20);
/// It halves in so long while the node is shut, and then doubles in so long until it is the usual rate again.
const HALVES_IN: Duration = Duration::from_secs(7);
const RESTORED_DOUBLES_IN: Duration = Duration::from_secs(2);
const DOUBLINGS_MIN: f64 = -2.0;
const DOUBLINGS_MAX: f64 = 16.0;
/// The bucket holds a second of its rate and so many more, since few submissions come unevenly.
const BURST: f64 = 10.0;

#[derive(Default)]
pub(super) struct Reserve {
    tokens: f64,
    has_room: bool,
    doublings: f64,
    filled_at: Instant,
}

impl Reserve {
    /// `usual` is in submissions a second. An alarm is more than hearsay to a node that `was_shut` lately.
    pub fn update(&mut self, now: Instant, response: Response, was_shut: bool, usual: f64) {
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        let step = elapsed.div_duration_f64(DOUBLES_IN);
        self.doublings = match response {
            Response::Shut => (self.doublings - elapsed.div_duration_f64(HALVES_IN)).max(DOUBLINGS_MIN),
            _ if self.doublings < 0.0 => (self.doublings + elapsed.div_duration_f64(RESTORED_DOUBLES_IN)).min(0.0),
            Response::Hold if was_shut => self.doublings,
            Response::Hold => (self.doublings + step).min(DOUBLINGS_MAX),
            Response::Open => (self.doublings - step).max(0.0),
        };
        let rate = usual * self.doublings.exp2();
        self.tokens = match response {
            // It stays empty for a second more, so that what follows a real overload is the throttle's to let in.
            Response::Shut => -rate,
            Response::Hold | Response::Open => (self.tokens + rate * elapsed.as_secs_f64()).min(rate + BURST),
        };
        self.has_room = self.tokens > 0.0;
    }

    /// It changes only with a tick, so that a batch is not torn apart.
    pub fn has_room(&self) -> bool {
        self.has_room
    }

    /// A submission has been accepted. What the throttle lets in uses the reserve up too, but runs up no debt.
    pub fn take(&mut self) {
        self.tokens -= f64::from(self.has_room);
    }
}
