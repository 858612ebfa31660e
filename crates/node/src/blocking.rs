//! Work that blocks, such as reading the disk, done on other threads.
//!
//! The runtime's queue for such work has no limit, and keeps what nobody waits for any more. Whoever asked and hung up,
//! over and over, could fill it faster than it empties. So a blocking task needs a permit, which it keeps until its
//! result has been fetched. Those that wait for a permit wait in their own tasks, and are gone when those are.

use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::task::JoinError;

use crate::runtime_thread;

/// Permits for one kind of blocking task. Clones share them.
#[derive(Clone)]
pub(crate) struct BlockingPool(Arc<Semaphore>);

impl BlockingPool {
    pub fn at_most(permits: usize) -> Self {
        Self(Arc::new(Semaphore::new(permits)))
    }

    /// It fails only if the runtime is shutting down.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, JoinError> {
        let permit = self.0.clone().acquire_owned().await.expect("it is never closed");
        runtime_thread::home().spawn_blocking(move || (work(), permit)).await.map(|(result, _permit)| result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use std::sync::Mutex;

    #[test]
    fn tasks_that_are_given_up_do_not_pile_up_behind_a_slow_disk() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        let (_context, blocking_pool, reads) = (runtime.enter(), BlockingPool::at_most(3), Arc::new(Mutex::new(0)));
        let stall = reads.lock().unwrap();
        for _ in 0..1000 {
            let reads = reads.clone();
            assert!(blocking_pool.run(move || *reads.lock().unwrap() += 1).now_or_never().is_none());
        }
        drop(stall);
        assert_eq!(runtime.block_on(blocking_pool.run(move || *reads.lock().unwrap())).unwrap(), 3);
    }
}
