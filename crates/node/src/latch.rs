//! A fact that one thread establishes, once and for all, and others read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Starts unset. Clones share it, and whoever finds it set also sees all that was done before it was.
#[derive(Clone, Default)]
pub(crate) struct Latch(Arc<AtomicBool>);

impl Latch {
    pub fn set(&self) {
        self.0.store(true, Ordering::Release);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}
