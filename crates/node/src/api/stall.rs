//! Answering while the disk neither reads nor fails, as a dying or a remote one may do for minutes.
//!
//! That holds up whichever thread has asked it, and the relay's is one of them.

use futures_util::FutureExt;
use std::thread::Thread;
use std::time::Duration;
use tokio::time::sleep;

use super::Api;
use super::answer::Problem;
use crate::timed_disk::{POLL_INTERVAL, READ_TIMEOUT, READS_HANG};

/// Longer than the driver may wait for a parent or for receipts.
const STALL_SECONDS: u32 = 15;

impl Api {
    /// [`unless_stalled`] for work that reads the pool. It is also given up once it is late while a read hangs.
    pub(super) async fn unless_reads_hang<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        tokio::select! {
            biased;
            outcome = unless_stalled(work) => outcome,
            problem = sleep(READ_TIMEOUT).then(|()| self.hung_read(|_| true)) => Err(problem),
        }
    }

    /// Waits until a read of the pool hangs on such a thread.
    pub(super) async fn hung_read(&self, is_of_concern: fn(&Thread) -> bool) -> Problem {
        let mut sightings = 0;
        loop {
            let left = READ_TIMEOUT.checked_sub(self.disk_reads.longest_on(is_of_concern));
            sightings = if left.is_none() { sightings + 1 } else { 0 };
            if sightings == 2 {
                break;
            }
            sleep(left.unwrap_or_default().max(POLL_INTERVAL)).await;
        }
        Problem::busy(READS_HANG)
    }
}

/// Gives up on something that another thread should long have done.
pub(super) async fn unless_stalled<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<T, Problem> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        problem = stall() => Err(problem),
    }
}

/// It counts single seconds, so that a pause of the whole process, in which the other thread had no chance, is only one.
async fn stall() -> Problem {
    for _ in 0..STALL_SECONDS {
        sleep(Duration::from_secs(1)).await;
    }
    Problem::busy("the node is held up, perhaps by its disk")
}
