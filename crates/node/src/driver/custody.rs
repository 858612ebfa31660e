//! Making sure of the pool, before a peer that is stopping is promised that it is kept.
//!
//! That takes a sync, and then a reading of the newest records. Anyone may ask, so neither turns a client away, and the
//! reading gets only a share of the time.

use std::time::{Duration, Instant};
use tidewire_store::{NewestRecords, RecordsEnd, Store};
use tokio::sync::oneshot::{self, error::TryRecvError};

/// The threads that it may block.
pub(crate) const CUSTODY_READERS: usize = 1;
/// How long it reads in all, if what it must read takes less. The peer waits 4 s, and has to compare first.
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

#[derive(Clone)]
struct Reading {
    newest: Finding,
    older: Finding,
    end: RecordsEnd,
}

#[derive(Clone, Copy)]
struct Finding {
    is_intact: bool,
    stands_until: Instant,
}

impl Custody {
    /// Begins a check unless one is under way. Returns whether it has just ended well.
    pub fn poll(&mut self, store: &Store) -> bool {
        let outcome = self.under_way.get_or_insert_with(|| begin(store, self.last.clone())).try_recv();
        self.under_way.take_if(|_| !matches!(outcome, Err(TryRecvError::Empty)));
        outcome.is_ok_and(|reading| {
            let Reading { newest, older, .. } = self.last.insert(reading);
            newest.is_intact && older.is_intact
        })
    }
}

fn begin(store: &Store, last: Option<Reading>) -> oneshot::Receiver<Reading> {
    let (records, runtime) = (store.newest_records(), tokio::runtime::Handle::current());
    let (done, outcome) = oneshot::channel();
    store.when_synced(move |synced| {
        if synced.is_ok() {
            runtime.spawn_blocking(move || _ = done.send(read(&records, last)));
        }
    });
    outcome
}

/// What the last reading found stands for a while, but never for a record that has come since.
fn read(records: &NewestRecords, last: Option<Reading>) -> Reading {
    let stands = |finding: &Finding| Instant::now() < finding.stands_until;
    let (older, began_at) = (last.as_ref().map(|last| last.older).filter(stands), Instant::now());
    let newest = match last.filter(|last| stands(&last.newest)) {
        Some(Reading { newest, end, .. }) => {
            Finding { is_intact: newest.is_intact && records.are_intact_since(&end), ..newest }
        }
        None => Finding::of(|| records.are_intact()),
    };
    // A slow disk has no time left for these.
    let time_left = READING_TIME.saturating_sub(began_at.elapsed());
    let older = older.unwrap_or_else(|| Finding::of(|| records.are_older_intact(time_left)));
    Reading { newest, older, end: records.end() }
}

impl Finding {
    fn of(read: impl FnOnce() -> bool) -> Self {
        let (began_at, is_intact) = (Instant::now(), read());
        Self { is_intact, stands_until: Instant::now() + rest_after(began_at.elapsed()) }
    }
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

    #[test]
    fn nor_does_any_stand_for_a_record_that_has_come_since() {
        let folder = tempfile::tempdir().unwrap();
        let limits = tidewire_store::Config { max_size: 1 << 30, lifetime: Default::default() };
        let mut store = Store::open(folder.path(), limits, 0).unwrap();
        let standing = Finding { is_intact: true, stands_until: Instant::now() + Duration::from_secs(3600) };
        let last = Reading { newest: standing, older: standing, end: store.newest_records().end() };
        store.insert(&tidewire_transaction::Transaction::new(1, &[], b"payment").unwrap(), 1);
        store.tidy().unwrap();
        assert!(read(&store.newest_records(), Some(last.clone())).newest.is_intact);

        let mut paths = std::fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
        std::fs::write(paths.find(|it| it.extension().is_some_and(|end| end == "segment")).unwrap(), [0; 35]).unwrap();
        assert!(!read(&store.newest_records(), Some(last)).newest.is_intact);
    }
}
