//! What the tests have in common.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::StdRng;
use tidewire_store::{Admission, Admissions, Config, Cursor, DiskError, Progress, Reached, Room, Store};
use tidewire_transaction::{Entry, Lifetime, Slice, Summary, Transaction, TransactionId};

use crate::simulated::SimulatedDisk;

pub const START_MS: u64 = 1_800_000_000_000;
/// Segments end at 128 KiB, or after a second.
pub const CONFIG: Config =
    Config { max_size: Config::SIZE_MIN, lifetime: Lifetime { ttl_ms: 9_000, max_clock_error_ms: 1_000 } };
pub const SPAN_MS: u64 = 10_000;

pub fn seeded(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn open(disk: &SimulatedDisk, now_ms: u64) -> Store {
    Store::open_on(Box::new(disk.clone()), CONFIG, now_ms).unwrap()
}

/// A transaction of `size` bytes, or the few more that it takes to hold its serial number.
pub fn transaction(created_ms: u64, serial: usize, size: usize) -> Transaction {
    let mut payload = (serial as u32).to_be_bytes().to_vec();
    payload.resize(size.saturating_sub(Transaction::size_of(0, 0)).max(4), 0xa5);
    Transaction::new(created_ms, &[], &payload).unwrap()
}

/// Inserts so many transactions of one size, stamped a millisecond apart.
pub fn fill(store: &mut Store, from_ms: u64, count: usize, size: usize) -> Vec<Transaction> {
    let transactions: Vec<_> = (0..count).map(|serial| transaction(from_ms + serial as u64, serial, size)).collect();
    for transaction in &transactions {
        store.insert(transaction, from_ms);
    }
    transactions
}

/// Inserts until the store has just so much room.
pub fn fill_until(store: &mut Store, room: Room) -> Vec<Transaction> {
    let mut held = Vec::new();
    while store.room() != room {
        held.push(transaction(START_MS, held.len(), 4_000));
        store.insert(&held[held.len() - 1], START_MS);
    }
    held
}

/// That of the segment that a file's name speaks of.
pub fn number_of(name: &str) -> u64 {
    name[..12].parse().unwrap()
}

pub fn floor_at(now_ms: u64) -> Slice {
    Slice::containing(CONFIG.lifetime.oldest_alive_ms(now_ms))
}

pub fn alive_at(now_ms: u64, transactions: &[Transaction]) -> Vec<Transaction> {
    transactions.iter().filter(|transaction| transaction.id().slice() >= floor_at(now_ms)).cloned().collect()
}

pub fn sync(store: &Store) -> Result<(), DiskError> {
    let (sender, receiver) = mpsc::channel();
    store.when_synced(move |answer| sender.send(answer).unwrap());
    receiver.recv().unwrap()
}

/// Waits for what one of the store's threads does by itself. The limit only ends a test that would otherwise hang.
#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn drain(stream: &mut Admissions) -> Vec<Admission> {
    let mut admissions = Vec::new();
    eventually("the stream has ended", || {
        std::iter::repeat_with(|| stream.read(&mut admissions)).find(|&it| it != Progress::More)
            == Some(Progress::CaughtUp)
    });
    admissions
}

pub fn admissions(store: &Store, after: Option<Cursor>) -> Vec<Admission> {
    drain(&mut store.reader().admissions(after, NonZeroU64::MIN))
}

pub fn admitted(store: &Store, after: Option<Cursor>) -> Vec<Transaction> {
    admissions(store, after).into_iter().map(|admission| admission.transaction).collect()
}

/// Every entry, in the order of their positions.
pub fn all_entries(store: &Store) -> Vec<Entry> {
    let (mut entries, mut next) = (Vec::new(), Slice(0));
    while let Some(slice) = store.first_slice_from(next) {
        store.entries(slice, &mut entries).unwrap();
        next = slice.next();
    }
    entries.sort_by_key(|entry| entry.position);
    entries
}

/// What a visitor gets from a position on, who stops after each `page` and comes back whenever something was unread.
pub fn paged(mut from: u64, page: usize, visit: impl Fn(u64, &mut dyn FnMut(&Entry) -> bool) -> Reached) -> Vec<Entry> {
    let (mut entries, began) = (Vec::new(), Instant::now());
    loop {
        let reached = visit(from, &mut |entry| {
            from = entry.position + 1;
            entries.push(*entry);
            !entries.len().is_multiple_of(page)
        });
        match reached {
            Reached::End => return entries,
            Reached::Stop => {}
            Reached::Unread => std::thread::sleep(Duration::from_micros(100)),
        }
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting for the log");
    }
}

pub fn log(store: &Store, from: u64) -> Vec<Entry> {
    paged(from, 97, |from, visit| store.visit_log(from, visit))
}

pub fn landmarks(store: &Store, from: u64) -> Vec<Entry> {
    paged(from, 3, |from, visit| store.visit_landmarks(from, visit))
}

/// Asks every question that the store answers, and expects exactly these transactions, in this order of admission.
#[track_caller]
pub fn assert_holds(store: &Store, expected: &[Transaction]) {
    let reader = store.reader();
    assert_eq!(admitted(store, None), expected);
    let entries = all_entries(store);
    assert_eq!(entries.len(), expected.len());
    assert_eq!(reader.read(&entries), expected);
    let shown =
        |listed: Vec<Entry>| Vec::from_iter(listed.into_iter().filter(|it| !reader.has_expired(it.id.created_ms)));
    assert_eq!(shown(log(store, 0)), entries);
    assert_eq!(shown(landmarks(store, 0)), Vec::from_iter(entries.iter().copied().filter(|it| it.id.is_landmark())));

    let mut slices: BTreeMap<Slice, Vec<[u8; 32]>> = BTreeMap::new();
    for transaction in expected {
        assert!(store.contains(transaction.id()).unwrap());
        assert!(
            !store
                .contains(&TransactionId { created_ms: transaction.id().created_ms ^ 1, ..*transaction.id() })
                .unwrap()
        );
        assert_eq!(reader.get(transaction.id()).unwrap().as_ref(), Some(transaction));
        assert!(reader.get_recent(transaction.id()).is_none_or(|found| found.as_ref() == Some(transaction)));
        slices.entry(transaction.id().slice()).or_default().push(transaction.id().hash);
    }
    assert_eq!(store.first_slice_from(Slice(0)), slices.keys().next().copied());
    for (slice, hashes) in &mut slices {
        hashes.sort_unstable();
        assert_eq!(store.count(*slice), hashes.len() as u64);
        assert_eq!(store.summary(*slice).unwrap(), Summary::of_slice(&*hashes));
    }

    let mut ids: Vec<_> = expected.iter().map(|transaction| *transaction.id()).collect();
    ids.sort_unstable();
    assert_eq!(reader.ids(0..u64::MAX).map(Result::unwrap).collect::<Vec<_>>(), ids);
    let stats = reader.stats();
    assert_eq!(stats.transactions, expected.len() as u64);
    assert_eq!(stats.body_bytes, expected.iter().map(|transaction| transaction.size() as u64).sum::<u64>());
}
