//! Fills a pool the way a node would, and reports what that cost. Reads `/proc`, so it needs Linux.
//!
//! ```text
//! cargo run --release -p tidewire-store --example fill -- /dev/shm/pool --count 10000000
//! cargo run --release -p tidewire-store --example fill -- /dev/shm/pool --count 10000000 --reopen
//! ```
//!
//! The clock is simulated and runs as fast as the store allows. The first command ends as a kill would, without closing
//! the store, and the second times the restart.

use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidewire_store::{Config, Room, Store};
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

const START_MS: u64 = 1_800_000_000_000;
/// 7,000 a second.
const PER_TICK: u64 = 350;
const TICK_MS: u64 = 50;

#[derive(Parser)]
struct Options {
    /// The pool's folder, which should not exist yet.
    folder: PathBuf,
    /// How many transactions arrive live, at 7,000 a simulated second.
    #[arg(long, default_value_t = 2_000_000)]
    count: u64,
    /// The fraction of them that are stamped up to two minutes early or late.
    #[arg(long, default_value_t = 0.0)]
    wrong_clocks: f64,
    /// The fraction of them that are stamped up to a whole ttl ahead.
    #[arg(long, default_value_t = 0.0)]
    far_ahead: f64,
    /// Halfway through, this many seconds of older traffic begin to arrive as well, at 105,000 a second.
    #[arg(long, default_value_t = 0)]
    backlog_s: u64,
    #[arg(long, default_value_t = 7200)]
    ttl_s: u64,
    /// Runs on the real clock, so that the cost of waking threads counts too.
    #[arg(long)]
    paced: bool,
    /// Opens the pool that the same options filled, instead of filling one.
    #[arg(long)]
    reopen: bool,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = Options::parse();
    let max_clock_error_ms = (options.ttl_s * 1000 / 60).max(1000);
    let config = Config { max_size: 32 << 30, lifetime: Lifetime { ttl_ms: options.ttl_s * 1000, max_clock_error_ms } };
    let began = Instant::now();
    let store = if options.reopen {
        let store = Store::open(&options.folder, config, START_MS + options.count / PER_TICK * TICK_MS)?;
        println!("opened in {:.2?}", began.elapsed());
        read_back(&store);
        store
    } else {
        let mut store = Store::open(&options.folder, config, START_MS)?;
        fill(&mut store, config.lifetime, &options);
        store
    };
    let stats = store.reader().stats();
    let resident = std::fs::read_to_string("/proc/self/status")?;
    let peak = resident.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    let ratio = stats.disk_bytes as f64 / stats.body_bytes as f64;
    println!(
        "{} held in {} segments, disk {ratio:.3} x bodies, peak resident {peak}",
        stats.transactions, stats.segments
    );
    std::process::exit(0)
}

fn fill(store: &mut Store, lifetime: Lifetime, options: &Options) {
    let (mut traffic, ticks) = (Traffic::new(options, lifetime), options.count / PER_TICK);
    let (mut changed, mut recent) = (BTreeSet::new(), VecDeque::<TransactionId>::new());
    let (mut inserting, mut summarising, mut longest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let (began, mut disk_ratio_max) = (Instant::now(), 0.0_f64);
    for tick in 0..ticks {
        let now_ms = START_MS + tick * TICK_MS;
        let batch = traffic.batch(now_ms, tick >= ticks / 2);
        while store.room() != Room::Plenty || (options.paced && began.elapsed().as_millis() < (tick * TICK_MS).into()) {
            std::thread::sleep(Duration::from_millis(2));
        }

        let start = Instant::now();
        for (at, transaction) in batch.iter().enumerate() {
            // A third of them have a parent, admitted a second or so before.
            let has_parent = at % 3 != 0 || recent.len() < 7000 || store.contains(&recent[at % 7000]).unwrap();
            assert!(has_parent || options.ttl_s < 300);
            assert!(!store.contains(transaction.id()).unwrap() && !matches!(store.room(), Room::Full(_)));
            store.insert(transaction, now_ms);
        }
        store.expire_before(Slice::containing(lifetime.oldest_alive_ms(now_ms)));
        let elapsed = start.elapsed();
        (inserting, longest) = (inserting + elapsed, longest.max(elapsed));

        recent.extend(batch.iter().take(PER_TICK as usize).map(|transaction| *transaction.id()));
        recent.drain(..recent.len().saturating_sub(7000));
        changed.extend(batch.iter().map(|transaction| transaction.id().slice()));
        if now_ms.is_multiple_of(1000) {
            let start = Instant::now();
            std::mem::take(&mut changed).into_iter().for_each(|slice| _ = store.summary(slice).unwrap());
            summarising += start.elapsed();
            let stats = store.reader().stats();
            disk_ratio_max =
                disk_ratio_max.max(stats.disk_bytes as f64 / stats.body_bytes as f64 * f64::from(tick > 200));
        }
    }
    let micros = |time: Duration| time.as_secs_f64() * 1e6 / traffic.serial as f64;
    println!(
        "{} in {:.1?}; us each: lookups and insert {:.2}, summaries {:.2}, writer {:.2}, compactor {:.2}",
        traffic.serial,
        began.elapsed(),
        micros(inserting),
        micros(summarising),
        micros(cpu_time("store-writer")),
        micros(cpu_time("store-compactor")),
    );
    println!("longest batch {longest:.1?}, disk at most {disk_ratio_max:.3} x bodies");
}

/// Summarises every slice, as a node does before its first probe, and fetches one transaction from some of them.
fn read_back(store: &Store) {
    let began = Instant::now();
    let slices = std::iter::successors(store.first_slice_from(Slice(0)), |slice| store.first_slice_from(slice.next()));
    let slices: Vec<_> = slices.filter(|slice| store.summary(*slice).unwrap().count > 0).collect();
    println!("summarised {} slices in {:.2?}", slices.len(), began.elapsed());

    let (reader, mut times) = (store.reader(), Vec::new());
    for slice in slices.iter().step_by(slices.len().div_ceil(2000)) {
        let id = reader.ids(slice.start_ms()..u64::MAX).map(Result::unwrap).next().expect("the slice holds something");
        let began = Instant::now();
        assert!(reader.get(&id).unwrap().is_some());
        times.push(began.elapsed());
    }
    times.sort_unstable();
    println!("get: median {:.1?}, p99 {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100]);
}

struct Traffic<'a> {
    options: &'a Options,
    lifetime: Lifetime,
    random: SmallRng,
    serial: u64,
    /// The stamps of the backlog that are still to come, once it has begun.
    backlog_ms: Option<std::ops::Range<u64>>,
}

impl<'a> Traffic<'a> {
    fn new(options: &'a Options, lifetime: Lifetime) -> Self {
        Self { options, lifetime, random: SmallRng::seed_from_u64(1), serial: 0, backlog_ms: None }
    }

    fn batch(&mut self, now_ms: u64, with_backlog: bool) -> Vec<Transaction> {
        let mut stamps: Vec<_> = (0..PER_TICK).map(|_| self.live_stamp(now_ms)).collect();
        if with_backlog {
            let backlog = self.backlog_ms.get_or_insert(now_ms - self.options.backlog_s * 1000..now_ms);
            stamps.extend(backlog.take(15 * TICK_MS as usize).flat_map(|stamp_ms| [stamp_ms; 7]));
        }
        stamps.into_iter().map(|stamp_ms| self.transaction(stamp_ms)).collect()
    }

    fn live_stamp(&mut self, now_ms: u64) -> u64 {
        if self.random.random_bool(self.options.far_ahead) {
            now_ms + self.random.random_range(0..self.lifetime.ttl_ms)
        } else if self.random.random_bool(self.options.wrong_clocks) {
            now_ms - 120_000 + self.random.random_range(0..240_000)
        } else {
            now_ms - self.random.random_range(0..2_000)
        }
    }

    fn transaction(&mut self, stamp_ms: u64) -> Transaction {
        self.serial += 1;
        let mut payload = self.serial.to_be_bytes().to_vec();
        payload.resize(self.random.random_range(140..=640), 0x5a);
        Transaction::new(stamp_ms, &[], &payload).expect("it has no parents and is small")
    }
}

fn cpu_time(thread: &str) -> Duration {
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let read = |task: &std::fs::DirEntry, file| std::fs::read_to_string(task.path().join(file)).unwrap_or_default();
    let named = tasks.filter(|task| read(task, "comm").trim() == thread);
    named.filter_map(|task| read(&task, "schedstat").split(' ').next()?.parse().ok()).map(Duration::from_nanos).sum()
}
