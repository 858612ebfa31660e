//! Whether the end of the process would cost an answer, asked from a thread that no disk or log holds up.

use std::sync::{Arc, Weak};
use tidewire_store::Reader;

/// What a stopping node still has to do that its clients, or the answers of its next run, depend on.
///
/// That is to answer those who wait, to write what it has admitted, and to save what peers have shown it. The address book
/// and the time are left out, since older ones cost only time.
#[derive(Clone)]
pub struct Unsaved {
    pub(crate) pending: Vec<Weak<()>>,
    pub(crate) pool: Reader,
}

impl Unsaved {
    /// Whether there is none of that. It never waits for the disk.
    pub fn is_empty(&self) -> bool {
        self.pending.iter().all(|pending| pending.strong_count() <= 1) && self.pool.is_written()
    }
}

/// The changes that have yet to reach one file. Each holds a reference to the count, first here and then in the task that saves it.
#[derive(Default)]
pub(crate) struct Pending {
    count: Arc<()>,
    waiting: Option<Arc<()>>,
}

impl Pending {
    /// It has one change, until it is dropped.
    pub fn noted() -> Self {
        let count = Arc::new(());
        Self { waiting: Some(count.clone()), count }
    }

    /// There is one whose save has not begun.
    pub fn note(&mut self) {
        self.waiting = Some(self.count.clone());
    }

    /// A save of all so far begins, and lasts until this is dropped.
    pub fn take(&mut self) -> Option<Arc<()>> {
        self.waiting.take()
    }

    pub fn watch(&self) -> Weak<()> {
        Arc::downgrade(&self.count)
    }
}
