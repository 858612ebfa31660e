//! Making sure of the pool, before a peer that is stopping is promised that it is kept.
//!
//! That takes a sync, and then a reading of the newest records. Anyone may ask, so neither turns a client away, and the
//! reading gets only a share of the time.

use std::time::Instant;
use tidewire_store::Store;
use tokio::sync::oneshot::{self, error::TryRecvError};

/// The threads that it may block.
pub(crate) const CUSTODY_READERS: usize = 1;
/// What a reading has found stands for so many times as long as it took.
const REST_FACTOR: u32 = 9;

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
        let standing = self.last.filter(|last| Instant::now() < last.stands_until);
        let outcome = self.under_way.get_or_insert_with(|| begin(store, standing)).try_recv();
        self.under_way.take_if(|_| !matches!(outcome, Err(TryRecvError::Empty)));
        outcome.is_ok_and(|reading| self.last.insert(reading).is_intact)
    }
}

fn begin(store: &Store, standing: Option<Reading>) -> oneshot::Receiver<Reading> {
    let (records, runtime) = (store.newest_records(), tokio::runtime::Handle::current());
    let (done, outcome) = oneshot::channel();
    let read = move || {
        let (began_at, is_intact) = (Instant::now(), records.are_intact());
        Reading { is_intact, stands_until: Instant::now() + REST_FACTOR * began_at.elapsed() }
    };
    store.when_synced(move |synced| {
        if synced.is_ok() {
            runtime.spawn_blocking(move || _ = done.send(standing.unwrap_or_else(read)));
        }
    });
    outcome
}
