//! A clean stop. The node may never come back, so what it has accepted must not stay on its disk alone.
//!
//! 1. Submissions are refused and their connections [ended](super::parting), children stop waiting for their parents, and `/readyz` fails. Reading goes on, but nothing more is admitted from peers.
//! 2. The API waits until those under way have their answers, and every outbound peer has been seen to hold the whole pool.
//! 3. The *last call*: whoever still waits is told `busy`, and each connection is closed once its answer is written.
//!    Meanwhile the driver closes its links, and waits until the peers have read them to the end.

use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::answer::Problem;
use super::{Api, stopping};
use crate::driver::Request;

/// How long all three steps may take.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// The second step leaves at least a second for the third.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(4);
/// The end of that is for those who are in already.
const LAST_ANSWERS_TIME: Duration = Duration::from_millis(700);
/// After the last call, how long a body may still take. It is less than the idle polls below.
const LAST_BODY_TIME: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// If nothing has happened in so many polls after the last call, the connections that are left have stalled.
const IDLE_POLLS_MAX: usize = 10;

impl Api {
    /// All three steps, but for the driver's part in the last.
    pub async fn wind_down(&self) {
        let stops_by = Instant::now() + STOP_TIMEOUT;
        self.milestones.note_stopping(stops_by);
        let handed_over = async {
            while !self.is_handed_over().await {
                sleep(POLL_INTERVAL).await;
            }
        };
        // The driver says what is left.
        let _ = timeout(HAND_OVER_TIMEOUT, handed_over).await;
        self.is_closing.send_replace(true);
        let _ = timeout_at(stops_by, async { tokio::join!(self.tell(Request::Leave), self.drain()) }).await;
    }

    /// Whether a connection that is accepted now can still be answered. The others had better stay in the kernel's queue.
    pub(super) fn has_time_for_newcomers(&self) -> bool {
        self.milestones.stops_by().is_none_or(|stops_by| Instant::now() + LAST_ANSWERS_TIME < stops_by)
    }

    /// Waits for the third step.
    pub(super) async fn last_call(&self) {
        let _ = self.is_closing.subscribe().wait_for(|&is_closing| is_closing).await;
    }

    /// For a part of a submission that can be given up.
    pub(super) async fn before_last_call<T>(
        &self,
        work: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = self.last_call() => Err(stopping()),
        }
    }

    /// For reading a body. One that is left unread ends its connection, and with it the requests that are pipelined behind.
    pub(super) async fn before_last_body<T>(
        &self,
        body: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let too_late = async {
            self.last_call().await;
            Box::pin(sleep(LAST_BODY_TIME)).await;
        };
        tokio::select! {
            biased;
            outcome = body => outcome,
            () = too_late => Err(stopping().with_body_unread()),
        }
    }

    async fn drain(&self) {
        // Those that the kernel has let in have yet to be seated.
        sleep(POLL_INTERVAL).await;
        let (mut activity, mut idle_polls) = (self.limiter.activity(), 0);
        while self.limiter.connections() > 0 && idle_polls < IDLE_POLLS_MAX {
            sleep(POLL_INTERVAL).await;
            let earlier = std::mem::replace(&mut activity, self.limiter.activity());
            idle_polls = if activity == earlier { idle_polls + 1 } else { 0 };
        }
    }

    async fn is_handed_over(&self) -> bool {
        // Looked at first, or a submission could be accepted between the two.
        let is_submitter_waiting = self.limiter.submitters() > 0;
        self.ask(Request::HandOver).await.unwrap_or(true) && !is_submitter_waiting
    }
}
