//! Writes the pool that a node would have after a whole lifetime at the peak, in minutes instead of two hours.
//!
//! It goes through the store as a node's would, on a clock that starts one lifetime ago and runs until it has caught up.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use tidewire_store::{BufferedStore, Config, Room, Shortage, Store};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

use crate::ledger::Ledger;
use crate::traffic::{PEAK_RATE, now_ms, transaction};

const TICK_MS: u64 = 50;
/// Transactions arrive up to this long after their stamps, and those of clients with slow clocks later still.
const DELAY_MAX_MS: u64 = 2000;
const SLOW_CLOCKS: f64 = 0.005;

/// What is known of a pool that has been written.
#[derive(Default)]
pub struct History {
    pub ledger: Ledger,
    /// Transactions from all over the newer three quarters of it, which will outlast the measurements.
    pub samples: Vec<TransactionId>,
    /// Others from the same time. They are in the ledger, but have been left out of the pool.
    pub strays: Vec<Transaction>,
}

impl History {
    pub fn write(pool: &Path, lifetime: Lifetime, samples: usize, strays: usize) -> Result<Self> {
        Self::write_at(PEAK_RATE, transaction, pool, lifetime, samples, strays)
    }

    /// So many, up to the present, for nodes with the usual lifetime. Nothing expires meanwhile, or parents would be missing.
    pub fn write_last(pool: &Path, count: u64) -> Result<Self> {
        let start_ms = now_ms() - count * 1000 / PEAK_RATE;
        Self::write_from(start_ms, PEAK_RATE, transaction, pool, Lifetime::default(), 0, 0)
    }

    /// A whole lifetime at another rate. `make` is given a stamp, and some transactions that may be parents.
    pub fn write_at(
        rate: u64,
        make: impl Fn(u64, &[TransactionId], &mut SmallRng) -> Transaction,
        pool: &Path,
        lifetime: Lifetime,
        samples: usize,
        strays: usize,
    ) -> Result<Self> {
        Self::write_from(lifetime.oldest_alive_ms(now_ms()), rate, make, pool, lifetime, samples, strays)
    }

    fn write_from(
        start_ms: u64,
        rate: u64,
        make: impl Fn(u64, &[TransactionId], &mut SmallRng) -> Transaction,
        pool: &Path,
        lifetime: Lifetime,
        samples: usize,
        strays: usize,
    ) -> Result<Self> {
        let start_ms = start_ms / Ledger::PAGE_MS * Ledger::PAGE_MS;
        let lasting = start_ms + lifetime.span_ms() / 4..start_ms + lifetime.span_ms();
        let mut random = SmallRng::from_os_rng();
        let mut history = Self::default();
        history.strays.resize_with(strays, || transaction(random.random_range(lasting.clone()), &[], &mut random));
        let sampled = samples as f64 * 1000.0 / (rate * (lasting.end - lasting.start)) as f64;

        let store = BufferedStore::new(open(pool, lifetime, start_ms)?);
        let mut arrivals = Arrivals { store, due: BTreeMap::new(), recent: Vec::new() };
        let pages = (start_ms..).step_by(Ledger::PAGE_MS as usize).map(|from_ms| from_ms..from_ms + Ledger::PAGE_MS);
        for page in pages.take_while(|page| page.end <= now_ms()) {
            let mut ids = Vec::new();
            for tick_ms in page.clone().step_by(TICK_MS as usize) {
                for _ in 0..rate * TICK_MS / 1000 {
                    let made = make(tick_ms + random.random_range(0..TICK_MS), &arrivals.recent, &mut random);
                    let delay_max_ms =
                        if random.random_bool(SLOW_CLOCKS) { lifetime.max_clock_error_ms } else { DELAY_MAX_MS };
                    ids.push(*made.id());
                    arrivals.expect(made, tick_ms + random.random_range(TICK_MS..delay_max_ms));
                }
                arrivals.admit_until(tick_ms)?;
            }
            history
                .samples
                .extend(ids.iter().filter(|id| lasting.contains(&id.created_ms) && random.random_bool(sampled)));
            ids.extend(history.strays.iter().map(Transaction::id).filter(|id| page.contains(&id.created_ms)));
            history.ledger.enter(ids);
            arrivals.store.flush().expire_before(Slice::containing(lifetime.oldest_alive_ms(page.end)));
        }
        arrivals.admit_until(u64::MAX)?;
        arrivals.store.flush().tidy()?;
        Ok(history)
    }
}

/// Adds transactions to a pool that no node is using.
pub fn add(pool: &Path, lifetime: Lifetime, transactions: &[Transaction]) -> Result<()> {
    let mut store = open(pool, lifetime, now_ms())?;
    transactions.iter().for_each(|transaction| _ = store.insert(transaction, now_ms()));
    Ok(store.tidy()?)
}

pub fn open(pool: &Path, lifetime: Lifetime, now_ms: u64) -> Result<Store> {
    Ok(Store::open(pool, Config { max_size: 32 << 30, lifetime }, now_ms)?)
}

/// Transactions on their way to the store.
struct Arrivals {
    store: BufferedStore,
    /// By the tick in which they arrive.
    due: BTreeMap<u64, Vec<Transaction>>,
    /// The last tick's, to be parents.
    recent: Vec<TransactionId>,
}

impl Arrivals {
    fn expect(&mut self, transaction: Transaction, at_ms: u64) {
        self.due.entry(at_ms / TICK_MS * TICK_MS).or_default().push(transaction);
    }

    fn admit_until(&mut self, until_ms: u64) -> Result<()> {
        while let Some(tick) = self.due.first_entry().filter(|tick| *tick.key() <= until_ms) {
            while let Room::PeersOnly(shortage) | Room::Full(shortage) = self.store.flush().room() {
                ensure!(shortage == Shortage::DiskSlow, shortage);
                std::thread::sleep(Duration::from_millis(1));
            }
            let (at_ms, transactions) = ((*tick.key()).min(now_ms()), tick.remove());
            self.recent = transactions.iter().map(|transaction| self.store.insert(transaction, at_ms).id).collect();
        }
        Ok(())
    }
}
