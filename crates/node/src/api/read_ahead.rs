//! Reading a feed's next steps from the disk while the last is being sent. With only one, the reading thread would spend
//! half of its time being put to sleep and woken.

use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewire_store::{Admission, Admissions, Cursor, Progress};
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::timeout;

use super::Api;
use crate::blocking::BlockingPool;

/// A step takes under 1 MB.
const STEPS_MAX: usize = 6;
const FEEDS_MAX: usize = 4;
/// Other searches get the thread after so many.
const STEPS_PER_TURN: usize = 16;
/// A client that does not come for its steps by then gains nothing by them, and they are dropped.
const KEPT_FOR: Duration = Duration::from_millis(200);

pub(super) struct ReadAhead(Weak<Mutex<mpsc::Receiver<Step>>>);

/// There is more to read behind it.
pub(super) struct Step {
    from: Cursor,
    pub found: Vec<Admission>,
    pub log: Admissions,
}

/// The feeds that may read ahead.
pub(super) struct ReadAheadRoom(Arc<Semaphore>);

impl ReadAhead {
    pub fn begin(api: &Api, log: Admissions) -> Option<Self> {
        let (room, searches) = (api.turns.read_ahead.0.clone().try_acquire_owned().ok()?, api.searches.clone());
        let (sender, steps) = mpsc::channel(STEPS_MAX);
        let steps = Arc::new(Mutex::new(steps));
        let ahead = Self(Arc::downgrade(&steps));
        tokio::spawn(async move {
            keep_filling(log, sender, searches).await;
            drop((steps, room));
        });
        Some(ahead)
    }

    /// Unless the feed has moved meanwhile, has waited too long, or is near the end of the log.
    pub async fn take(&self, from: Cursor) -> Option<Step> {
        self.0.upgrade()?.lock().await.recv().await.filter(|step| step.from == from)
    }
}

async fn keep_filling(mut log: Admissions, sender: mpsc::Sender<Step>, searches: BlockingPool) {
    while timeout(KEPT_FOR, sender.reserve_many(STEPS_MAX / 2)).await.is_ok() {
        let sender = sender.clone();
        let Ok(Some(advanced)) = searches.run(move || fill(log, &sender)).await else { break };
        log = advanced;
    }
    let _all_taken = timeout(KEPT_FOR, sender.reserve_many(STEPS_MAX)).await;
}

/// `None` at the end of the log, which the feed must find for itself, since that moves.
fn fill(mut log: Admissions, sender: &mpsc::Sender<Step>) -> Option<Admissions> {
    for place in (0..STEPS_PER_TURN).map_while(|_| sender.try_reserve().ok()) {
        let (from, mut found) = (log.cursor(), Vec::new());
        if log.read(&mut found) != Progress::More || log.cursor() == from {
            return None;
        }
        place.send(Step { from, found, log: log.clone() });
    }
    Some(log)
}

impl Default for ReadAheadRoom {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(FEEDS_MAX)))
    }
}
