//! How far apart two clocks may be, and still agree.

use tidewire_transaction::Lifetime;

use super::{JITTER_MS, Offset};
use crate::Instant;

/// How old a reading may be when it is heard. That makes a peer's clock look behind, and never ahead.
const LAG_MAX_MS: i64 = 10_000;

#[derive(Clone, Copy, Default)]
pub(super) struct Tolerance {
    pub error_ms: i64,
}

impl Tolerance {
    pub fn of(lifetime: &Lifetime) -> Self {
        Self { error_ms: lifetime.max_clock_error_ms.min(1 << 60) as i64 }
    }

    /// Whether a clock agrees with what a peer has said.
    pub fn agrees(self, clock: Offset, said: Offset) -> bool {
        !self.is_behind(clock, said) && !self.is_ahead(clock, said)
    }

    /// Such a clock stamps what peers will not keep for a whole `ttl`.
    pub fn is_behind(self, clock: Offset, said: Offset) -> bool {
        clock < said - self.error_ms
    }

    /// Such a clock stamps what they may not take yet, and hides what they still hold.
    pub fn is_ahead(self, clock: Offset, said: Offset) -> bool {
        clock > said + self.error_ms + LAG_MAX_MS
    }

    /// Whether two peers have said the same.
    pub fn is_same(self, one: Offset, other: Offset) -> bool {
        (one - other).abs() <= self.error_ms.max(JITTER_MS)
    }
}

/// The node's own clocks, to hold its peers' against.
#[derive(Clone, Copy)]
pub(super) struct Own {
    pub tolerance: Tolerance,
    pub wall: Offset,
    /// What is heard from then on was said after the wall clock's last step.
    pub unchanged_from: Instant,
    /// Unless it has only peers' word for that.
    pub reckoned: Option<Offset>,
}

impl Own {
    pub fn agrees(self, said: Offset) -> bool {
        self.tolerance.agrees(self.wall, said)
    }

    pub fn is_ahead_of(self, said: Offset) -> bool {
        self.tolerance.is_ahead(self.wall, said)
    }

    /// Whether this time is earlier than the wall clock's, and the reckoning shows that it may be right.
    pub fn bears_out(self, said: Offset) -> bool {
        let allows = |reckoned| self.is_ahead_of(reckoned) && !self.tolerance.is_ahead(reckoned, said);
        self.is_ahead_of(said) && self.reckoned.is_some_and(allows)
    }
}
