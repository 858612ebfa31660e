//! How far apart two clocks may be, and still agree.

use tidewire_transaction::Lifetime;

use super::{JITTER_MS, Offset};

/// How old a reading may be when it is heard. That makes a peer's clock look behind, and never ahead.
const LAG_MAX_MS: i64 = 10_000;

#[derive(Clone, Copy)]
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
