//! Making sure of the pool, before a peer that is stopping is promised that it is kept.
//!
//! That takes a sync, and then a reading of every record: what has not been read is never promised. Anyone may ask, so
//! neither turns a client away, and the reading gets only a share of the time.

use std::time::{Duration, Instant};
use tidewire_store::{NewestRecords, RecordsEnd, Store};
use tokio::sync::oneshot::{self, error::TryRecvError};

/// The threads that it may block.
pub(crate) const CUSTODY_READERS: usize = 1;
/// The peer waits 4 s, and has to compare first.
const READING_TIME: Duration = Duration::from_secs(3);
/// A larger pool is not even begun, since few disks could finish it.
const READING_BYTES_MAX: u64 = 8 << 30;
/// The next reading waits so many times as long as the threads of the last one took together.
const REST_FACTOR: u32 = 9;
/// But no longer, since a pause or a hanging disk may have drawn it out.
const REST_MAX: Duration = Duration::from_secs(60);
/// What it has found stands meanwhile, for up to so long.
const STANDING_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Custody {
    /// Its sender is dropped if the sync fails.
    under_way: Option<oneshot::Receiver<Reading>>,
    /// Whether that began for peers that have gone, and so says nothing to those who ask now.
    is_forsaken: bool,
    last: Option<Reading>,
}

#[derive(Clone)]
struct Reading {
    is_intact: bool,
    end: RecordsEnd,
    stands_until: Instant,
    rests_until: Instant,
}

impl Custody {
    /// Begins a check unless one is under way. Returns whether it has just ended well.
    pub fn poll(&mut self, store: &Store) -> bool {
        let outcome = self.under_way.get_or_insert_with(|| begin(store, self.last.clone())).try_recv();
        let has_ended = self.under_way.take_if(|_| !matches!(outcome, Err(TryRecvError::Empty))).is_some();
        let counts = has_ended && !std::mem::take(&mut self.is_forsaken);
        outcome.is_ok_and(|reading| self.last.insert(reading).is_intact) && counts
    }

    /// The check that is under way is still waited for, and rested after.
    pub fn forsake(&mut self) {
        self.is_forsaken = self.under_way.is_some();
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
    let (began_at, end) = (Instant::now(), records.end());
    if let Some(last) = last.filter(|last| began_at < last.rests_until) {
        let is_intact = last.is_intact && began_at < last.stands_until && records.are_intact_since(&last.end);
        return Reading { is_intact, end, ..last };
    }
    let is_intact = records.bytes() <= READING_BYTES_MAX && records.prove_intact_within(READING_TIME);
    let (now, work) = (Instant::now(), began_at.elapsed() * records.readers() as u32);
    Reading { is_intact, end, stands_until: now + standing_after(work), rests_until: now + rest_after(work) }
}

fn rest_after(work: Duration) -> Duration {
    (REST_FACTOR * work).min(REST_MAX)
}

fn standing_after(work: Duration) -> Duration {
    rest_after(work).min(STANDING_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_has_hung_does_not_stand_for_minutes() {
        assert_eq!(standing_after(Duration::from_millis(50)), Duration::from_millis(450));
        assert_eq!(standing_after(Duration::from_secs(60)), Duration::from_secs(5));
        assert_eq!(rest_after(Duration::from_secs(600)), Duration::from_secs(60));
    }

    #[test]
    fn one_that_began_for_peers_that_have_gone_answers_no_others() {
        let folder = tempfile::tempdir().unwrap();
        let limits = tidewire_store::Config { max_size: 1 << 30, lifetime: Default::default() };
        let (store, now) = (Store::open(folder.path(), limits, 0).unwrap(), Instant::now());
        for is_forsaken in [false, true] {
            let (done, outcome) = oneshot::channel();
            let mut custody = Custody { under_way: Some(outcome), ..Custody::default() };
            is_forsaken.then(|| custody.forsake());
            let _ =
                done.send(Reading { is_intact: true, end: Default::default(), stands_until: now, rests_until: now });
            assert!(custody.poll(&store) != is_forsaken && custody.last.is_some());
        }
    }

    #[test]
    fn nor_does_any_stand_for_a_record_that_has_come_since() {
        let folder = tempfile::tempdir().unwrap();
        let limits = tidewire_store::Config { max_size: 1 << 30, lifetime: Default::default() };
        let mut store = Store::open(folder.path(), limits, 0).unwrap();
        let (end, later) = (store.newest_records().end(), Instant::now() + Duration::from_secs(3600));
        let last = Reading { is_intact: true, end, stands_until: later, rests_until: later };
        store.insert(&tidewire_transaction::Transaction::new(1, &[], b"payment").unwrap(), 1);
        store.tidy().unwrap();
        assert!(read(&store.newest_records(), Some(last.clone())).is_intact);
        let outdated = Reading { stands_until: Instant::now(), ..last.clone() };
        assert!(!read(&store.newest_records(), Some(outdated)).is_intact, "nor does the rest make it stand longer");

        let mut paths = std::fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
        std::fs::write(paths.find(|it| it.extension().is_some_and(|end| end == "segment")).unwrap(), [0; 35]).unwrap();
        assert!(!read(&store.newest_records(), Some(last)).is_intact);
    }
}
