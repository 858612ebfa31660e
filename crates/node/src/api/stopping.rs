//! A clean stop. The node may never come back, so what it has accepted must not stay on its disk alone.
//!
//! 1. Submissions are refused, and `/readyz` fails. Reading and relaying go on.
//! 2. The API waits until those under way have their answers, and every outbound peer says that it holds the whole pool.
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
            while !self.is_handed_over().await {
                sleep(POLL_INTERVAL).await;
            }
        };
        // The driver says what is left.
        let _ = timeout(HAND_OVER_TIMEOUT, handed_over).await;
    }

    async fn is_handed_over(&self) -> bool {
        // Looked at first, or a submission could be accepted between the two.
        let is_submitter_waiting = self.limiter.is_submitter_waiting();
        self.ask(Request::HandOver).await.unwrap_or(true) && !is_submitter_waiting
    }
}
