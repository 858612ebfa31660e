//! Making sure of the pool, before a peer that is stopping is promised that it is kept.
//!
//! That takes a sync, and then a reading of the newest records. Anyone may ask, so neither turns a client away, and the
//! reading gets only a share of the time.

use std::time::{Duration, Instant};
use tidewire_store::Store;
use tokio::sync::oneshot::{self, error::TryRecvError};

/// The threads that it may block.
pub(crate) const CUSTODY_READERS: usize = 1;
/// How long it reads, if there is more than it must read. The peer waits 4 s, and has to compare first.
const READING_TIME: Duration = Duration::from_millis(750);
/// What a reading has found stands for so many times as long as it took.
const REST_FACTOR: u32 = 9;
/// But no longer, or one that a pause or a hanging disk has drawn out would answer for the next several minutes.
const REST_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Custody {
    /// Its sender is dropped if the sync fails.
    under_way: Option<oneshot::Receiver<Reading>>,
    last: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    is_intact: bool,
    stands_until: Instant,
}

impl Custody {
    /// Begins a check unless one is under way. Returns whether it has just ended well.
    pub fn poll(&mut self, store: &Store) -> bool {
        let outcome = self.under_way.get_or_insert_with(|| begin(store, self.last)).try_recv();
        self.under_way.take_if(|_| !matches!(outcome, Err(TryRecvError::Empty)));
        outcome.is_ok_and(|reading| self.last.insert(reading).is_intact)
    }
}

fn begin(store: &Store, last: Option<Reading>) -> oneshot::Receiver<Reading> {
    let (records, runtime) = (store.newest_records(), tokio::runtime::Handle::current());
    let (done, outcome) = oneshot::channel();
    let read = move || {
        let (began_at, is_intact) = (Instant::now(), records.are_intact_as_far_as(READING_TIME));
        Reading { is_intact, stands_until: Instant::now() + rest_after(began_at.elapsed()) }
    };
    store.when_synced(move |synced| {
        if synced.is_ok() {
            // Only now, since the sync may have been slow.
            let standing = last.filter(|last| Instant::now() < last.stands_until);
            runtime.spawn_blocking(move || _ = done.send(standing.unwrap_or_else(read)));
        }
    });
    outcome
}

fn rest_after(reading: Duration) -> Duration {
    (REST_FACTOR * reading).min(REST_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_has_hung_does_not_stand_for_minutes() {
        assert_eq!(rest_after(Duration::from_millis(50)), Duration::from_millis(450));
        assert_eq!(rest_after(Duration::from_secs(60)), Duration::from_secs(5));
    }
}
