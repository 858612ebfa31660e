//! Putting things off.

use std::collections::VecDeque;
use tidewire_protocol::Instant;

/// Things put off, in the order in which they fall due. Those that fall due together keep their order.
pub(crate) struct Later<T>(VecDeque<(Instant, T)>);

impl<T> Default for Later<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Later<T> {
    pub fn add(&mut self, due: Instant, item: T) {
        self.0.insert(self.0.partition_point(|(other, _)| *other <= due), (due, item));
    }

    pub fn take_due(&mut self, now: Instant) -> Option<T> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, item)| item)
    }
}
