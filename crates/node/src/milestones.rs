//! The moments in a node's run after which it answers differently. Each is passed once, and both threads go by it.

use std::sync::OnceLock;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Milestones {
    caught_up: OnceLock<()>,
    stops_by: OnceLock<Instant>,
}

impl Milestones {
    pub fn note_caught_up(&self) {
        let _ = self.caught_up.set(());
    }

    /// Whether the node has caught up at any time since it started. Until then its pool may be any part of the whole.
    ///
    /// Ask before reading the pool, or the node could catch up between the two, and deny what it then holds.
    pub fn has_caught_up(&self) -> bool {
        self.caught_up.get().is_some()
    }

    pub fn note_stopping(&self, by: Instant) {
        let _ = self.stops_by.set(by);
    }

    /// When it will wait for its peers no longer, if it has been told to stop.
    pub fn stops_by(&self) -> Option<Instant> {
        self.stops_by.get().copied()
    }
}
