//! Strict priority for live relay: a batch of history, in or out, gets the thread only when nothing else wants it.
//!
//! Such a batch is a hundred times the work of the flood's usual message. With fair shares, a node that is short of processor
//! time would fall behind the flood in a heal, and would then have to pull that too. This way nothing has to detect a heal.

use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The batches that may be under way, and so the most that anything else waits for.
const BATCHES_MAX: usize = 2;

/// Where batches of history wait, in the order in which they came.
#[derive(Clone)]
pub(crate) struct Leisure(Arc<Semaphore>);

impl Default for Leisure {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BATCHES_MAX)))
    }
}

impl Leisure {
    /// Waits until the thread has done all else that it can. Keep the result until the batch is finished.
    pub async fn wait(&self) -> OwnedSemaphorePermit {
        let permit = self.0.clone().acquire_owned().await.expect("it is never closed");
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
                    let _permit = leisure.wait().await;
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
}
