//! A clean stop. The node may never come back, so what it has accepted must not stay on its disk alone.
//!
//! 1. Submissions are refused, and `/readyz` fails. Reading and relaying go on.
//! 2. The API waits until those under way have their answers, and peers have been sent all that was accepted.
//! 3. The API ends. That tells the driver to close its links, and to wait until the peers have read them to the end.

use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

use super::Api;
use crate::driver::Request;

/// How long all three steps may take.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// The second step leaves at least a second for the third.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Api {
    /// The first two steps.
    pub async fn wind_down(&self) {
        self.milestones.note_stopping(Instant::now() + STOP_TIMEOUT);
        let handed_over = async {
            while self.crowd.is_submitter_waiting() || self.ask(Request::Inspect).await.is_ok_and(|it| it.is_needed) {
                sleep(POLL_INTERVAL).await;
            }
        };
        // The driver says what is left.
        let _ = timeout(HAND_OVER_TIMEOUT, handed_over).await;
    }
}
