//! Finds two transactions in a pool that use the same unit.
//!
//! **Invariant:** once [`Watch::admitted`] has succeeded for a slice, each account with an overlap there has been
//! reported, and nothing else ever is. What the watch remembers only saves it reading the pool's index, so its limit
//! costs time and never hides an overlap.
//!
//! It remembers runs of used units, not transactions. A sponsor hands its units out in order, so once all of them have
//! arrived they are one run for each account and slice, at any rate of payments.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use tidewire_transaction::{Entry, Slice};

use crate::Voucher;

/// Which units are used, in the slices that have lately gained a transaction.
#[derive(Debug)]
pub struct Watch {
    open: BTreeMap<Slice, Used>,
    /// The keys of `open` in the order opened, so that stamps far ahead cannot crowd out the present.
    opened: VecDeque<Slice>,
    /// In all open slices, each of which has at least one.
    runs: usize,
    runs_max: usize,
}

/// The end of each run, by account and start. Runs neither overlap nor touch.
#[derive(Debug, Default)]
struct Used(BTreeMap<(u16, u32), u32>);

/// In place of the runs of an account whose overlap has been reported.
const REPORTED: Range<u32> = 0..u32::MAX;

impl Watch {
    /// A run costs about 25 B, and an open slice about 200 B more.
    pub fn new(runs_max: usize) -> Self {
        Self { open: BTreeMap::new(), opened: VecDeque::new(), runs: 0, runs_max }
    }

    /// Call this for each transaction that the pool gains. It returns overlapping pairs, at most one for each account.
    ///
    /// `read_slice` lists all that the pool holds in the entry's slice, the entry too. It is called if the slice is not
    /// open, or to name the other half of an overlap. If it fails, the slice is read again for its next transaction.
    pub fn admitted<E>(
        &mut self,
        entry: &Entry,
        read_slice: impl FnOnce() -> Result<Vec<Entry>, E>,
    ) -> Result<Vec<[Entry; 2]>, E> {
        let (slice, mut overlaps) = (entry.id.slice(), Vec::new());
        let is_clear = self.open.get_mut(&slice).is_some_and(|used| {
            self.runs -= used.0.len();
            let is_clear = used.take(entry);
            self.runs += used.0.len();
            is_clear
        });
        if !is_clear {
            self.forget(slice);
            let used = Used::of(read_slice()?, &mut overlaps);
            if !used.0.is_empty() {
                self.runs += used.0.len();
                self.open.insert(slice, used);
                self.opened.push_back(slice);
            }
        }
        while self.runs > self.runs_max {
            self.forget(self.opened[0]);
        }
        Ok(overlaps)
    }

    /// Whether the next transaction in this slice needs no read, unless it overlaps another.
    pub fn is_open(&self, slice: Slice) -> bool {
        self.open.contains_key(&slice)
    }

    /// The overlapping pairs among all the entries of one slice, at most one for each account.
    pub fn overlaps(entries: Vec<Entry>) -> Vec<[Entry; 2]> {
        let mut overlaps = Vec::new();
        Used::of(entries, &mut overlaps);
        overlaps
    }

    /// For a slice that has lost transactions, or whose reported overlap could not be made into evidence.
    pub fn forget(&mut self, slice: Slice) {
        if let Some(used) = self.open.remove(&slice) {
            self.runs -= used.0.len();
            self.opened.iter().position(|&it| it == slice).and_then(|at| self.opened.remove(at));
        }
    }

    /// The pool has deleted the slices before this one.
    pub fn expire_before(&mut self, floor: Slice) {
        while let Some((&slice, _)) = self.open.range(..floor).next() {
            self.forget(slice);
        }
    }
}

impl Used {
    fn of(mut entries: Vec<Entry>, overlaps: &mut Vec<[Entry; 2]>) -> Self {
        let mut used = Self::default();
        entries.retain(|entry| account(entry) != Voucher::OWNERS.account);
        entries.sort_unstable_by_key(|entry| (Voucher::of(&entry.id), entry.id));
        entries.dedup_by_key(|entry| entry.id);
        for entries in entries.chunk_by(|one, other| account(one) == account(other)) {
            // If any two overlap, then the first of them also overlaps the one that follows it.
            if let Some(pair) = entries.windows(2).find(|pair| units(&pair[1]).start < units(&pair[0]).end) {
                overlaps.push([pair[0], pair[1]]);
                used.0.insert((account(&pair[0]), REPORTED.start), REPORTED.end);
            } else {
                entries.iter().for_each(|entry| _ = used.take(entry));
            }
        }
        used
    }

    /// Marks its units as used. Returns false if that shows an overlap which has not been reported.
    fn take(&mut self, entry: &Entry) -> bool {
        let (account, units) = (account(entry), units(entry));
        let before = self.0.range((account, 0)..(account, units.end)).next_back().map(|(&(_, start), &end)| start..end);
        if account == Voucher::OWNERS.account || before == Some(REPORTED) {
            return true;
        }
        let start = match before {
            Some(run) if run.end > units.start => return false,
            Some(run) if run.end == units.start => run.start,
            _ => units.start,
        };
        let end = self.0.remove(&(account, units.end)).unwrap_or(units.end);
        self.0.insert((account, start), end);
        true
    }
}

fn account(entry: &Entry) -> u16 {
    Voucher::of(&entry.id).account
}

fn units(entry: &Entry) -> Range<u32> {
    Voucher::of(&entry.id).units(entry.size)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeSet;

    use super::*;
    use crate::testing::id;

    fn entry(slice: u64, account: u16, offset: u16, size: u32, position: u64) -> Entry {
        Entry { id: id(Slice(slice), Voucher { account, offset }, position), position, size }
    }

    fn overlap(one: &Entry, other: &Entry) -> bool {
        let is_comparable = one.id != other.id && (one.id.slice(), account(one)) == (other.id.slice(), account(other));
        is_comparable && account(one) != 0 && units(one).any(|unit| units(other).contains(&unit))
    }

    #[test]
    fn the_watch_reports_what_a_comparison_of_all_pairs_finds_whatever_its_limit() {
        let mut reports = 0;
        for seed in 0..1000 {
            let mut random = StdRng::seed_from_u64(seed);
            let (runs_max, spread) = (random.gen_range(0..60), random.gen_range(10..120));
            let (mut watch, mut pool, mut reported) = (Watch::new(runs_max), Vec::<Entry>::new(), BTreeSet::new());
            for position in 0..80 {
                let slice = Slice(random.gen_range(0..4));
                match random.gen_range(0..60) {
                    0 => watch = Watch::new(runs_max),
                    1 => {
                        pool.retain(|it| it.id.slice() != slice || random.gen_bool(0.5));
                        reported.retain(|&(it, _)| it != slice);
                        watch.forget(slice);
                    }
                    2 => {
                        pool.retain(|it| it.id.slice() >= slice);
                        reported.retain(|&(it, _)| it >= slice);
                        watch.expire_before(slice);
                    }
                    _ => {}
                }
                let offset = [0, u16::MAX - spread][seed as usize % 2] + random.gen_range(0..=spread);
                let new = entry(slice.0, random.gen_range(0..3), offset, random.gen_range(1..80), position);
                pool.push(new);
                let held = Vec::from_iter(pool.iter().copied().filter(|it| it.id.slice() == slice));
                let outcome = watch.admitted(&new, || random.gen_bool(0.9).then(|| held.clone()).ok_or(()));

                assert_eq!(watch.runs, watch.open.values().map(|used| used.0.len()).sum::<usize>(), "seed {seed}");
                assert!(watch.runs <= runs_max && watch.opened.len() == watch.open.len(), "seed {seed}");
                assert!(watch.open.len() <= watch.runs, "seed {seed}");
                let Ok(pairs) = outcome else { continue };
                for [one, other] in &pairs {
                    assert!(overlap(one, other) && held.contains(one) && held.contains(other), "seed {seed}");
                    reports += usize::from(reported.insert((slice, account(one))));
                }
                for one in held.iter().filter(|one| held.iter().any(|other| overlap(one, other))) {
                    assert!(reported.contains(&(slice, account(one))), "seed {seed}");
                }
            }
        }
        assert!(reports > 1000, "only {reports} overlaps were met");
    }

    #[test]
    fn a_slice_at_250_000_payments_a_second_is_read_once_and_ends_as_one_run_for_each_account() {
        let mut entries = Vec::from_iter((0..16_000).map(|n| entry(5, 1 + n % 8, n / 8 * 30, 480, n.into())));
        entries.shuffle(&mut StdRng::seed_from_u64(0));
        let mut watch = Watch::new(16_000);
        for (at, entry) in entries.iter().enumerate() {
            assert_eq!(watch.admitted(entry, || if at == 0 { Ok(vec![*entry]) } else { Err(at) }), Ok(Vec::new()));
        }
        assert_eq!(watch.runs, 8);
    }

    #[test]
    fn a_thousand_uses_of_one_voucher_cost_one_report_and_two_reads() {
        let entries = Vec::from_iter((0..1000).map(|position| entry(5, 1, 0, 480, position)));
        let (mut watch, mut reads, mut reports) = (Watch::new(10), 0, 0);
        for (at, entry) in entries.iter().enumerate() {
            let read = || {
                reads += 1;
                Ok::<_, ()>(entries[..=at].to_vec())
            };
            reports += watch.admitted(entry, read).unwrap().len();
        }
        assert_eq!((reports, reads), (1, 2));
    }
}
