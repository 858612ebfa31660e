//! Whether the end of the process would cost an answer, asked from a thread that no disk or log holds up.

use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewire_store::Reader;

use super::Saver;
use crate::timed_disk::Calls;

/// What a stopping node still has to do that its clients, or the answers of its next run, depend on.
///
/// That is to answer those who wait, to write what it has admitted, and to save what peers have shown it. The address book
/// and the time are left out, since older ones cost only time.
#[derive(Clone)]
pub struct Unsaved {
    answers: Weak<()>,
    /// Each with the calls that save it.
    state: (Weak<()>, Calls),
    pool: (Reader, Calls),
}

impl Unsaved {
    pub(crate) fn of(answers: &Pending, saver: &Saver, pool: (Reader, Calls)) -> Self {
        Self { answers: answers.watch(), state: (saver.pending.watch(), saver.saves.clone()), pool }
    }

    /// Whether any of that is left, but for what lies behind a call to the disk that has lasted for `patience`. It never waits.
    pub fn is_worth_waiting_for(&self, patience: Duration) -> bool {
        let Self { answers, state: (changes, saves), pool: (pool, writes) } = self;
        answers.strong_count() > 1
            || changes.strong_count() > 1 && saves.longest() < patience
            || !pool.is_written() && writes.longest() < patience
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
