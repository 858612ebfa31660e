//! Whatever has become of a pool's files, opening and using it neither panics nor hangs, and serves no altered bytes.
//!
//! The input is a list of injuries to a real pool, which has a rewritten, a sealed and an open segment. Some injuries
//! have their checksums made right afterwards, so that what lies behind those is reached too.

#![no_main]
#![allow(dead_code, reason = "the store's tests use more of their helpers than this does")]

#[path = "../../crates/store/tests/store/forgery.rs"]
mod forgery;
#[path = "../../crates/store/tests/store/simulated.rs"]
mod simulated;
#[path = "../../crates/store/tests/store/support.rs"]
mod support;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use std::sync::LazyLock;
use tidewire_store::{Disk, OpenError, Store};
use tidewire_transaction::Transaction;

use forgery::Forger;
use simulated::{Image, SimulatedDisk};
use support::*;

#[derive(Debug, Arbitrary)]
enum Injury {
    Overwrite {
        at: u16,
        bytes: [u8; 4],
        size: u8,
    },
    /// Within one checksummed part, counted from the end of the file, where the index is.
    Forge {
        part: u8,
        at: u16,
        bytes: [u8; 4],
        size: u8,
    },
    Copy {
        from: u16,
        to: u16,
        size: u8,
    },
    Resize(u16),
    Remove,
}

struct Pool {
    image: Image,
    files: Vec<(String, Forger)>,
    transactions: Vec<Transaction>,
}

const NOW_MS: u64 = START_MS + SPAN_MS + 2000;
static POOL: LazyLock<Pool> = LazyLock::new(Pool::build);

libfuzzer_sys::fuzz_target!(|injuries: [Option<(u8, Injury)>; 6]| {
    let disk = SimulatedDisk::holding(POOL.image.clone());
    for (file, injury) in injuries.iter().flatten() {
        let (name, forger) = &POOL.files[usize::from(*file) % POOL.files.len()];
        if matches!(injury, Injury::Remove) {
            let _ = disk.remove(name);
        } else if disk.open(name).is_ok() {
            disk.tamper(name, |bytes| injury.inflict(bytes, forger));
        }
    }
    let mut store = match Store::open_on(Box::new(disk.clone()), CONFIG, NOW_MS) {
        Ok(store) => store,
        Err(OpenError::DamagedFormat | OpenError::UnknownFormat(_)) => return,
        Err(error) => panic!("the pool does not open: {error}"),
    };
    look_at_everything(&store);
    store.tidy().unwrap();
    let lost: Vec<_> = POOL.transactions.iter().filter(|it| !store.contains(it.id()).unwrap()).collect();
    for transaction in lost {
        store.insert(transaction, NOW_MS);
    }
    store.close().unwrap();

    let mut store = open(&disk, NOW_MS);
    let held = look_at_everything(&store);
    // A forged record is a transaction like any other. Short of that, fetching what was lost makes the pool whole.
    if !injuries.iter().flatten().any(|(_, injury)| matches!(injury, Injury::Forge { .. })) {
        assert_holds(&store, &held);
        assert!(held.len() == POOL.transactions.len() && held.iter().all(|it| POOL.transactions.contains(it)));
    }
    store.expire_before(floor_at(NOW_MS + SPAN_MS));
    store.tidy().unwrap();
});

/// Returns the stream of admissions.
fn look_at_everything(store: &Store) -> Vec<Transaction> {
    let (entries, reader) = (all_entries(store), store.reader());
    for entry in &entries {
        store.summary(entry.id.slice()).unwrap();
        assert!(reader.get(&entry.id).unwrap().is_none_or(|found| *found.id() == entry.id));
    }
    assert!(reader.read(&entries).iter().all(|found| entries.iter().any(|entry| entry.id == *found.id())));
    reader.ids(0..u64::MAX).map(Result::unwrap).for_each(drop);
    reader.stats();
    admitted(store, None)
}

impl Injury {
    fn inflict(&self, file: &mut Vec<u8>, forger: &Forger) {
        let length = file.len();
        let within = |at: u16| usize::from(at) % length.max(1);
        match *self {
            Self::Overwrite { at, bytes, size } => overwrite(file, within(at), &bytes[..=usize::from(size % 4)]),
            Self::Forge { part, at, bytes, size } => {
                let Some(part) = forger.parts.iter().rev().cycle().nth(part.into()) else { return };
                overwrite(file, part.start + usize::from(at) % part.len(), &bytes[..=usize::from(size % 4)]);
                forger.cover_up(file);
            }
            Self::Copy { from, to, size } => {
                let copied: Vec<_> = file[within(from)..].iter().copied().take(size.into()).collect();
                overwrite(file, within(to), &copied);
            }
            Self::Resize(size) => file.resize(usize::from(size) % (length + 600), 0),
            Self::Remove => {}
        }
    }
}

fn overwrite(file: &mut [u8], at: usize, bytes: &[u8]) {
    file.iter_mut().skip(at).zip(bytes).for_each(|(old, new)| *old = *new);
}

impl Pool {
    fn build() -> Self {
        let (disk, mut transactions) = (SimulatedDisk::default(), Vec::new());
        // Most of the first segment expires, so it is rewritten. The second has two blocks of rows.
        let mut store = open(&disk, START_MS);
        fill(&mut store, START_MS, 60, 1000);
        transactions.extend(fill(&mut store, NOW_MS - 200, 3, 20));
        store.close().unwrap();
        for (from_ms, count) in [(NOW_MS - 100, 70), (NOW_MS - 50, 5)] {
            let mut store = open(&disk, NOW_MS);
            store.expire_before(floor_at(NOW_MS));
            store.tidy().unwrap();
            transactions.extend(fill(&mut store, from_ms, count, 20));
            store.close().unwrap();
        }
        let study = |name: String| (name.clone(), Forger::study(&disk, &name));
        Self { image: disk.image(), files: disk.list().unwrap().into_iter().map(study).collect(), transactions }
    }
}
