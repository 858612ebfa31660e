//! Strict priority for live relay: a batch of history, in or out, gets the thread only when nothing else wants it.
//!
//! Such a batch is a hundred times the work of the flood's usual message. With fair shares, a node that is short of processor
//! time would fall behind the flood in a heal, and would then have to pull that too. This way nothing has to detect a heal.
//!
//! A link keeps the order of its messages, so on one that carries both, the flood waits for as long as the history before it.
//! Those few links therefore have a queue of their own, and do not wait for the many that carry only history.

use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::workers::is_on_worker;

/// The batches that may be under way from each queue, and so the most that anything else waits for.
const BATCHES_MAX: usize = 2;
/// A link counts as carrying the flood for so long after the node has sent some of that on it, or asked for it.
const FLOOD_MEMORY: Duration = Duration::from_secs(3);

/// Where batches of history wait, in the order in which they came. The second queue is for links that carry the flood.
#[derive(Clone)]
pub(crate) struct Leisure([Arc<Semaphore>; 2]);

/// When one link last carried the flood.
#[derive(Default)]
pub(crate) struct FloodUse(Mutex<Option<Instant>>);

impl FloodUse {
    pub fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    fn is_recent(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < FLOOD_MEMORY)
    }
}

impl Default for Leisure {
    fn default() -> Self {
        Self([(); 2].map(|()| Arc::new(Semaphore::new(BATCHES_MAX))))
    }
}

impl Leisure {
    /// Waits until the thread has done all else that it can. Keep the result until the batch is finished.
    pub async fn wait(&self, link: &FloodUse) -> OwnedSemaphorePermit {
        let permit = self.0[usize::from(link.is_recent())].clone().acquire_owned().await.expect("it is never closed");
        if is_on_worker() {
            return permit;
        }
        // A task that yields goes on once the others have run out of work and the sockets have been looked at. The second
        // time is for what those have brought.
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
        permit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    #[tokio::test]
    async fn a_message_waits_for_no_more_batches_however_many_links_have_history() {
        let (leisure, batches) = (Leisure::default(), Arc::new(AtomicUsize::new(0)));
        for (leisure, batches) in vec![(leisure, batches.clone()); 50] {
            tokio::spawn(async move {
                loop {
                    let _permit = leisure.wait(&FloodUse::default()).await;
                    batches.fetch_add(1, Relaxed);
                }
            });
        }
        let (mut near, mut far) = tokio::net::UnixStream::pair().unwrap();
        for _ in 0..100 {
            let before = batches.load(Relaxed);
            far.write_u8(1).await.unwrap();
            near.read_buf(&mut Vec::with_capacity(2)).await.unwrap();
            assert!(batches.load(Relaxed) - before <= BATCHES_MAX);
        }
        assert!(batches.load(Relaxed) > 0, "history got no time at all");
    }

    #[tokio::test]
    async fn a_link_that_carries_the_flood_does_not_queue_behind_the_others() {
        let (leisure, link) = (Leisure::default(), FloodUse::default());
        let _under_way: [_; BATCHES_MAX] = [leisure.wait(&link).await, leisure.wait(&link).await];
        assert!(tokio::time::timeout(Duration::from_millis(50), leisure.wait(&link)).await.is_err());
        link.note();
        assert!(tokio::time::timeout(FLOOD_MEMORY, leisure.wait(&link)).await.is_ok());
    }
}
