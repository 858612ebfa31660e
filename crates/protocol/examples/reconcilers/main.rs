//! Ways of finding what one node lacks of another's slice, side by side. The journal has the results.
//!
//! `cargo run --release -p tidewire-protocol --example reconcilers -- [schemes|estimates|failures|order|salts]`
//!
//! Bytes are those of both directions, less bodies, message headers and the slice fingerprint that all start from.
//! Round trips run until the last body has come. Time is both ends', with salting: the median of the trials.

mod pinsketch;
mod ranges;
mod rateless;
mod salts;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Key, Salt};

use pinsketch::{Estimate, Fallback};

/// The asker's set and the responder's, each in the order of hashes, which only the ranges gain by.
pub struct Sets {
    ours: Vec<Key>,
    theirs: Vec<Key>,
    salt: Salt,
    has_sample: bool,
    difference: usize,
}

/// What one reconciliation took, and how many it found.
#[derive(Default)]
pub struct Cost {
    bytes: usize,
    round_trips: usize,
    failed: bool,
    found: usize,
}

type Scheme = (&'static str, fn(&Sets) -> Cost);
/// How many both have, only the responder has, and only the asker has.
type Case = (usize, usize, usize);

const SLICES: [Case; 13] = [
    (449, 1, 0),
    (446, 4, 0),
    (434, 16, 0),
    (400, 50, 0),
    (350, 100, 0),
    (50, 400, 0),
    (449, 1, 1),
    (446, 4, 4),
    (434, 16, 16),
    (350, 100, 100),
    (0, 225, 225),
    (0, 45, 405),
    (0, 450, 0),
];
const STUFFED: [Case; 3] = [(1_000_000, 12, 0), (1_000_000, 4000, 0), (1_000_000, 500, 500)];

const SCHEMES: [Scheme; 6] = [
    ("Tidewire", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Filter)),
    ("filter alone", |sets| pinsketch::pull(sets, Estimate::Never, Fallback::Filter)),
    ("rateless, stopped at once", |sets| rateless::pull(sets, false)),
    ("rateless, in batches", |sets| rateless::pull(sets, true)),
    ("ranges 16/32", |sets| ranges::pull(sets, 16, 32)),
    ("ranges 4/4", |sets| ranges::pull(sets, 4, 4)),
];
const ESTIMATES: [Scheme; 5] = [
    ("counts and sample", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Filter)),
    ("counts", |sets| pinsketch::pull(sets, Estimate::Counts, Fallback::Filter)),
    ("BIP 330, q = 0.1", |sets| pinsketch::pull(sets, Estimate::Bip330, Fallback::Filter)),
    ("32 buckets", |sets| pinsketch::pull(sets, Estimate::Buckets, Fallback::Filter)),
    ("oracle", |sets| pinsketch::pull(sets, Estimate::Oracle, Fallback::Filter)),
];
const FAILURES: [Scheme; 4] = [
    ("filter", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Filter)),
    ("double", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Double)),
    ("bisect", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Bisect)),
    ("64, then filter", |sets| pinsketch::pull(sets, Estimate::CountsAndSample, Fallback::Longest)),
];

fn main() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    match std::env::args().nth(1).as_deref() {
        Some("estimates") => table(&ESTIMATES, &SLICES, 1000, random),
        Some("failures") => table(&FAILURES, &SLICES[6..10], 1000, random),
        Some("order") => ranges::by_time_and_by_hash(random),
        Some("salts") => salts::report(random),
        _ => {
            table(&SCHEMES, &SLICES, 1000, random);
            table(&SCHEMES, &STUFFED, 5, random);
        }
    }
}

fn table(schemes: &[Scheme], cases: &[Case], trials: usize, random: &mut impl Rng) {
    for &case in cases {
        println!("{} shared, {} lacking, {} surplus", case.0, case.1, case.2);
        let sets: Vec<_> = (0..trials).map(|_| draw(case, random)).collect();
        for (name, scheme) in schemes {
            let (mut costs, mut times): (Vec<_>, Vec<_>) = sets.iter().map(|sets| timed(|| scheme(sets))).unzip();
            times.sort_by(f64::total_cmp);
            let mut mean = |of: fn(&mut Cost) -> usize| costs.iter_mut().map(of).sum::<usize>() as f64 / trials as f64;
            println!(
                "  {name:26} {:9.0} B {:5.2} round trips {:9.1} µs {:5.1}% failed first {:.3} missed",
                mean(|cost| cost.bytes),
                mean(|cost| cost.round_trips),
                times[trials / 2],
                100.0 * mean(|cost| cost.failed.into()),
                case.1 as f64 - mean(|cost| cost.found),
            );
        }
    }
}

#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "a benchmark reads the clock")]
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = std::time::Instant::now();
    (std::hint::black_box(work()), start.elapsed().as_secs_f64() * 1e6)
}

fn draw((shared, lacking, surplus): Case, random: &mut impl Rng) -> Sets {
    let hashes: Vec<[u8; 32]> = (0..lacking + shared + surplus).map(|_| random.random()).collect();
    let keys = |hashes: &[[u8; 32]]| {
        let mut sorted = hashes.to_vec();
        sorted.sort_unstable_by_key(|hash| ranges::place(Key::of(hash)));
        sorted.iter().map(Key::of).collect::<Vec<_>>()
    };
    let link = Salt(random.random());
    let (ours, theirs) = (keys(&hashes[lacking..]), keys(&hashes[..lacking + shared]));
    let sample = theirs.iter().map(|&key| link.hash(key)).min().unwrap() as u16;
    let has_sample = ours.iter().any(|&key| link.hash(key) as u16 == sample);
    Sets { ours, theirs, salt: Salt(random.random()), has_sample, difference: lacking + surplus }
}

impl Sets {
    fn elements(&self) -> [Vec<u32>; 2] {
        [&self.ours, &self.theirs].map(|keys| keys.iter().map(|&key| self.salt.element(key)).collect())
    }

    fn gap(&self) -> usize {
        self.ours.len().abs_diff(self.theirs.len())
    }
}

/// The size of a sorted, Rice-coded list of so many numbers of so many bits, as the wire has it.
fn list_size(count: usize, bits: u32) -> usize {
    let Some(log) = (2 * count).checked_ilog2() else { return 1 };
    let low = bits.saturating_sub(log);
    2 + (count * (low as usize + 1) + (1 << (bits - low))).div_ceil(8)
}
