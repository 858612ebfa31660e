//! How long a connection has been between requests.
//!
//! Hyper tells that it is there only by setting its timer for the next head. So this stands in for that timer. The connection has
//! one of its own, which no request touches.

use hyper::rt::{Sleep, Timer};
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// How long a connection may sit between requests. Longer than clients' pools keep one, so that they hang up first.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For reading a request that has come in time.
const READING_TIME: Duration = Duration::from_secs(2);

/// Since when, unless a request's head has come whole and its exchange is under way. Clones share it.
#[derive(Clone)]
pub(super) struct Idleness(Arc<Mutex<Option<Instant>>>);

struct Never;

impl Idleness {
    pub fn from_now() -> Self {
        Self(Arc::new(Some(Instant::now()).into()))
    }

    pub fn begin(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn end(&self) {
        *self.0.lock() = None;
    }

    pub fn since(&self) -> Option<Instant> {
        *self.0.lock()
    }

    /// Waits until it has lasted too long. After a pause, timers fire before the runtime has heard of any socket.
    pub async fn timeout(&self, has_unread_bytes: impl Fn() -> bool) {
        while !self.is_too_long() {
            sleep_until(self.since().unwrap_or_else(Instant::now) + IDLE_TIMEOUT).await;
            if self.is_too_long() && has_unread_bytes() {
                sleep(READING_TIME).await;
            }
        }
    }

    fn is_too_long(&self) -> bool {
        self.since().is_some_and(|since| since.elapsed() >= IDLE_TIMEOUT)
    }
}

impl Timer for Idleness {
    fn sleep(&self, _: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(Never)
    }

    /// For its first head, which the connection has been waiting for already.
    fn sleep_until(&self, _: std::time::Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(Never)
    }

    fn reset(&self, _: &mut Pin<Box<dyn Sleep>>, _: std::time::Instant) {
        self.begin();
    }
}

impl Future for Never {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context) -> Poll<()> {
        Poll::Pending
    }
}

impl Sleep for Never {}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    #[tokio::test(start_paused = true)]
    async fn only_the_time_since_the_last_exchange_counts() {
        let idleness = Idleness::from_now();
        let mut ending = std::pin::pin!(idleness.timeout(|| false));
        let exchange = async {
            sleep(IDLE_TIMEOUT / 2).await;
            idleness.end();
            sleep(2 * IDLE_TIMEOUT).await;
            idleness.begin();
        };
        tokio::select! {
            () = &mut ending => panic!("it was not idle for so long"),
            () = exchange => {}
        }
        assert!(timeout(IDLE_TIMEOUT - Duration::from_secs(1), &mut ending).await.is_err());
        assert!(timeout(Duration::from_secs(2), ending).await.is_ok());
    }

    /// T2079.
    #[tokio::test(start_paused = true)]
    async fn unread_bytes_keep_a_connection_only_if_they_are_a_request() {
        for is_a_request in [true, false] {
            let idleness = Idleness::from_now();
            let mut ending = std::pin::pin!(idleness.timeout(|| true));
            assert!(timeout(IDLE_TIMEOUT + READING_TIME / 2, &mut ending).await.is_err());
            if is_a_request {
                idleness.end();
            }
            assert_eq!(timeout(READING_TIME, ending).await.is_err(), is_a_request);
        }
    }
}
