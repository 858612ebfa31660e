//! Reading a feed's next step from the disk while the last one is being sent.

use futures_util::FutureExt;
use std::sync::Arc;
use std::time::Duration;
use tidewire_store::{Admission, Admissions, Cursor, Progress};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::Api;

/// Each takes about 1 MB.
const STEPS_MAX: usize = 8;
/// A client that does not come for its step by then gains nothing by it.
const KEPT_FOR: Duration = Duration::from_millis(100);

/// What was read, and the log behind that.
type Step = (Vec<Admission>, Admissions);

pub(super) struct ReadAhead {
    from: Cursor,
    claim: oneshot::Sender<oneshot::Sender<Step>>,
}

/// The steps that all feeds may have read ahead.
pub(super) struct ReadAheadRoom(Arc<Semaphore>);

impl ReadAhead {
    pub fn begin(api: &Api, mut log: Admissions) -> Option<Self> {
        let (room, searches) = (api.turns.read_ahead.0.clone().try_acquire_owned().ok()?, api.searches.clone());
        let (from, (claim, claimed)) = (log.cursor(), oneshot::channel::<oneshot::Sender<Step>>());
        let mut task = Box::pin(async move {
            let (_room, mut found) = (room, Vec::new());
            // The end of the log may have moved by the time that it is taken.
            let read = move || (log.read(&mut found) == Progress::More).then_some((found, log));
            let step = searches.run(read).await.ok()??;
            timeout(KEPT_FOR, claimed).await.ok()?.ok()?.send(step).ok()
        });
        // A spawned task would begin only when this thread rests.
        if (&mut task).now_or_never().is_none() {
            tokio::spawn(task);
        }
        Some(Self { from, claim })
    }

    /// Unless the feed has moved meanwhile, or has waited too long. There is more to read behind it.
    pub async fn take(self, from: Cursor) -> Option<Step> {
        let (sender, step) = oneshot::channel();
        (self.from == from).then(|| self.claim.send(sender))?.ok()?;
        step.await.ok()
    }
}

impl Default for ReadAheadRoom {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(STEPS_MAX)))
    }
}
