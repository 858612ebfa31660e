//! What clients may submit whatever strangers say: a token bucket for a little more than their usual rate.
//!
//! It grows for as long as the node is held on hearsay, so liars can slow a rise in the load, and cannot stop it.

use std::time::Duration;

use super::Response;
use crate::Instant;

/// It doubles in so long while the node is held, and halves again as fast afterwards.
const DOUBLES_IN: Duration = Duration::from_secs(20);
const GROWTH_MAX: f64 = 65_536.0;
/// The bucket holds a second of its rate and so many more, since few submissions come unevenly.
const BURST: f64 = 10.0;

#[derive(Default)]
pub(super) struct Reserve {
    tokens: f64,
    has_room: bool,
    growth: f64,
    filled_at: Instant,
}

impl Reserve {
    /// `usual` is in submissions a second.
    pub fn update(&mut self, now: Instant, response: Response, usual: f64) {
        let elapsed = now - std::mem::replace(&mut self.filled_at, now);
        let doublings = elapsed.div_duration_f64(DOUBLES_IN) * if response == Response::Hold { 1.0 } else { -1.0 };
        self.growth = (self.growth * doublings.exp2()).clamp(1.0, GROWTH_MAX);
        let rate = usual * self.growth;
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
