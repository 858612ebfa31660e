//! Answering while the disk neither reads nor fails, as a dying or a remote one may do for minutes.
//!
//! That holds up whichever thread has asked it, and the relay's is one of them.

use std::time::Duration;
use tokio::time::sleep;

use super::answer::Problem;

/// Longer than the driver may wait for a parent or for receipts.
const STALL_SECONDS: u32 = 15;

/// Gives up on something that another thread should long have done.
pub(super) async fn unless_stalled<T>(work: impl Future<Output = Result<T, Problem>>) -> Result<T, Problem> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        problem = stall() => Err(problem),
    }
}

/// It counts single seconds, so that a pause of the whole process, in which the other thread had no chance, is only one.
pub(super) async fn stall() -> Problem {
    for _ in 0..STALL_SECONDS {
        sleep(Duration::from_secs(1)).await;
    }
    Problem::busy("the node is held up, perhaps by its disk")
}
