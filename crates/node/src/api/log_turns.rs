//! Feeds take turns on the API's thread, so that all of them together delay others by one turn.
//!
//! Between two turns the thread looks at its sockets, which takes a system call. So short steps share a turn.

use std::time::Duration;
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::Instant;

/// No step begins later in a turn. A full one takes longer than this.
const TURN: Duration = Duration::from_micros(100);

/// When the last began.
#[derive(Default)]
pub(super) struct LogTurns(Mutex<Option<Instant>>);

impl LogTurns {
    /// Waits until a feed may take a step. The first that has slept until some moment finds that the thread has just looked.
    pub async fn wait(&self, slept_until: Option<Instant>) {
        let mut began_at = self.0.lock().await;
        if slept_until <= *began_at {
            if began_at.is_some_and(|at| at.elapsed() < TURN) {
                return;
            }
            yield_now().await;
        }
        *began_at = Some(Instant::now());
    }
}
