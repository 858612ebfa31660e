//! The one place where the node reads the time of day.

use std::time::{SystemTime, UNIX_EPOCH};

/// The wall clock, which stamps are compared with. It may be wrong, and it may jump: no timer runs on it.
pub trait WallClock: Send + Sync + 'static {
    /// Milliseconds since 1970.
    fn unix_ms(&self) -> u64;
}

/// The operating system's clock.
#[derive(Debug, Clone, Copy)]
pub struct SystemClock;

impl WallClock for SystemClock {
    fn unix_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
    }
}
