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
use tokio::time::{Instant, sleep_until};

/// How long a connection may sit between requests. Longer than clients' pools keep one, so that they hang up first.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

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

    /// Waits until it has lasted too long.
    pub async fn timeout(&self) {
        while self.since().is_none_or(|since| since.elapsed() < IDLE_TIMEOUT) {
            sleep_until(self.since().unwrap_or_else(Instant::now) + IDLE_TIMEOUT).await;
        }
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
    use tokio::time::{sleep, timeout};

    #[tokio::test(start_paused = true)]
    async fn only_the_time_since_the_last_exchange_counts() {
        let idleness = Idleness::from_now();
        let mut ending = std::pin::pin!(idleness.timeout());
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
}
