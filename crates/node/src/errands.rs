//! Work that blocks, such as reading the disk, done on other threads.
//!
//! The runtime's queue for such work has no limit, and keeps what nobody waits for any more. Whoever asked and hung up,
//! over and over, could fill it faster than it empties. So an errand needs a place, which it keeps until its result has been
//! fetched. Those that wait for a place wait in their own tasks, and are gone when those are.

use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};

/// Places for one kind of errand. Clones share them.
#[derive(Clone)]
pub(crate) struct Errands(Arc<Semaphore>);

impl Errands {
    pub fn at_most(places: usize) -> Self {
        Self(Arc::new(Semaphore::new(places)))
    }

    /// It fails only if the runtime is shutting down.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, JoinError> {
        let place = self.0.clone().acquire_owned().await.expect("it is never closed");
        spawn_blocking(move || (work(), place)).await.map(|(result, _place)| result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::sync::Mutex;

    #[test]
    fn errands_that_are_given_up_do_not_pile_up_behind_a_slow_disk() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (_context, errands, reads) = (runtime.enter(), Errands::at_most(3), Arc::new(Mutex::new(0)));
        let stall = reads.lock().unwrap();
        for _ in 0..1000 {
            let reads = reads.clone();
            assert!(errands.run(move || *reads.lock().unwrap() += 1).now_or_never().is_none());
        }
        drop(stall);
        assert_eq!(runtime.block_on(errands.run(move || *reads.lock().unwrap())).unwrap(), 3);
    }
}
