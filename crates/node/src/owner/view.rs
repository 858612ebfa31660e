//! The pool as the protocol sees it: without what is void.
//!
//! A void takes effect at once, but the counts and summaries of its slices have to be worked out again, which takes seconds in a
//! large pool. Readers do that, the present first. Until then a slice is *unsettled*: it has no summary and no listing, and its
//! count may be too high.
//!
//! Nothing void is admitted. So once a slice is settled, the number that it hides changes only by another void or by damage, and
//! both unsettle it again.

use rangemap::RangeSet;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use tidewire_grants::Voids;
use tidewire_protocol::Unreadable;
use tidewire_store::{Kept, Reached, Reader, Store};
use tidewire_transaction::{Entry, SetHash, Slice, Summary, TransactionId};

/// One reading goes through so many entries, in some 20 ms, or so many slices, whose results the relay's thread takes in 2 ms.
const READING_ENTRIES: u64 = 1 << 17;
const READING_SLICES: usize = 2048;
/// The slices that are compared most end so far beyond the present.
const LEAD: u64 = 64;
/// A visit to the log ends at so many void entries in a row. Such a run is remembered, so that no visit crosses it again.
const VOID_RUN_MAX: usize = 4096;

pub(crate) struct View {
    voids: Arc<Voids>,
    unsettled: RangeSet<u64>,
    /// Those of them that no reader has, and those that one has failed to read.
    waiting: RangeSet<u64>,
    failed: RangeSet<u64>,
    /// It rises whenever slices are unsettled, which outdates the readings under way.
    round: u64,
    /// Only for slices that hide something. Two hours of them take 10 MB.
    remainders: BTreeMap<Slice, Remainder>,
    /// Slices that show nothing. A thief can fill hours of them, which no search should cross twice.
    blank: RangeSet<u64>,
    /// Positions in the log.
    void_runs: RangeSet<u64>,
}

/// What is left of a slice.
struct Remainder {
    hidden: u64,
    /// It is out of date if its count is.
    summary: Summary,
    /// For a slice that is too large to hash again.
    set_hash: Option<Box<SetHash>>,
}

/// Work for a reader.
pub(super) struct Reading {
    round: u64,
    voids: Arc<Voids>,
    range: Range<u64>,
    /// Those in that range that hold anything, the newest first.
    slices: Vec<Slice>,
    found: Vec<Result<Option<Remainder>, Unreadable>>,
}

impl View {
    pub(super) fn new(voids: Arc<Voids>) -> Self {
        let (unsettled, waiting, failed, round, remainders, blank, void_runs) = Default::default();
        Self { voids, unsettled, waiting, failed, round, remainders, blank, void_runs }
    }

    // Changes.

    /// [Unsettle](Self::unsettle) the slices of each that is new.
    pub(super) fn set_voids(&mut self, voids: Arc<Voids>) {
        self.voids = voids;
    }

    /// What is void has changed there, or what the pool holds has changed other than by an admission.
    pub(super) fn unsettle(&mut self, pool: Kept, slices: Range<Slice>) {
        let (first, last) = (pool.first_slice_from(slices.start), pool.last_slice_before(slices.end));
        if let Some((first, last)) = first.zip(last).filter(|(first, last)| first <= last) {
            self.unsettled.insert(first.0..last.next().0);
            self.waiting.insert(first.0..last.next().0);
            self.round += 1;
        }
    }

    pub(super) fn damaged(&mut self, pool: Kept, slice: Slice) {
        self.blank.remove(slice.0..slice.next().0);
        self.remainders.remove(&slice);
        if self.voids.touches(slice) {
            self.unsettle(pool, slice..slice.next());
        }
    }

    pub(super) fn admitted(&mut self, id: &TransactionId) {
        if self.blank.contains(&id.slice().0) {
            self.blank.remove(id.slice().0..id.slice().next().0);
        }
        if let Some(Remainder { set_hash: Some(set_hash), .. }) = self.remainders.get_mut(&id.slice()) {
            set_hash.add(&id.hash);
        }
    }

    pub(super) fn expire_before(&mut self, floor: Slice) {
        while self.remainders.first_entry().filter(|it| *it.key() < floor).map(|it| it.remove()).is_some() {}
        for slices in [&mut self.unsettled, &mut self.waiting, &mut self.failed, &mut self.blank] {
            slices.remove(0..floor.0.max(1));
        }
        if self.voids.evidence().len() == 0 {
            self.void_runs.clear();
        }
    }

    // Settling.

    /// The newest slices that wait, unless those lie far ahead of the present and others do not.
    pub(super) fn next_reading(&mut self, pool: Kept, present: Slice) -> Option<Reading> {
        let near = 0..present.0.saturating_add(LEAD);
        let nearest = self.waiting.overlapping(&near).next_back().map(|it| it.start..it.end.min(near.end));
        let mut range = nearest.or_else(|| self.waiting.last().cloned())?;
        let (mut slices, mut entries) = (Vec::new(), 0);
        let mut held =
            std::iter::successors(pool.last_slice_before(Slice(range.end)), |&it| pool.last_slice_before(it));
        while let Some(slice) = held.next().filter(|slice| slice.0 >= range.start) {
            slices.push(slice);
            entries += pool.count(slice);
            if entries >= READING_ENTRIES || slices.len() == READING_SLICES {
                range.start = slice.0;
            }
        }
        self.waiting.remove(range.clone());
        Some(Reading { round: self.round, voids: self.voids.clone(), range, slices, found: Vec::new() })
    }

    /// Returns the slices that now show something else than before, the newest first.
    pub(super) fn settle(&mut self, pool: Kept, reading: Reading) -> Vec<Slice> {
        let Reading { round, range, slices, found, .. } = reading;
        let due = RangeSet::from_iter(self.unsettled.intersection(&RangeSet::from_iter([range.clone()])));
        if round != self.round {
            self.waiting.extend(due);
            return Vec::new();
        }
        self.unsettled.remove(range);
        let mut changed = Vec::new();
        for (slice, found) in slices.into_iter().zip(found).filter(|(slice, _)| due.contains(&slice.0)) {
            match found {
                Err(Unreadable) => {
                    self.unsettled.insert(slice.0..slice.next().0);
                    self.failed.insert(slice.0..slice.next().0);
                }
                Ok(Some(mut remainder)) => {
                    // The slice has gained something since it was read.
                    remainder.set_hash.take_if(|_| remainder.hidden + remainder.summary.count != pool.count(slice));
                    self.remainders.insert(slice, remainder);
                    changed.push(slice);
                }
                Ok(None) => changed.extend(self.remainders.remove(&slice).map(|_| slice)),
            }
        }
        changed
    }

    /// Has those read again that could not be.
    pub(super) fn retry(&mut self) {
        self.waiting.extend(std::mem::take(&mut self.failed));
    }

    // The protocol's questions.

    pub fn covers(&self, id: &TransactionId) -> bool {
        self.voids.covers(id)
    }

    pub fn is_settled(&self, slices: Range<Slice>) -> bool {
        slices.is_empty() || !self.unsettled.overlaps(&(slices.start.0..slices.end.0))
    }

    pub fn count(&self, pool: Kept, slice: Slice) -> u64 {
        pool.count(slice).saturating_sub(self.remainders.get(&slice).map_or(0, |it| it.hidden))
    }

    pub fn first_slice_from(&mut self, pool: Kept, from: Slice) -> Option<Slice> {
        let (mut next, mut has_passed_any) = (from, false);
        let first = loop {
            next = self.blank.get(&next.0).map_or(next, |blank| Slice(blank.end));
            match pool.first_slice_from(next) {
                Some(slice) if self.count(pool, slice) == 0 => (next, has_passed_any) = (slice.next(), true),
                first => break first,
            }
        };
        if has_passed_any {
            self.blank.insert(from.0..next.0);
        }
        first
    }

    pub fn for_each_entry(&self, pool: Kept, slice: Slice, mut visit: impl FnMut(Entry)) -> Result<(), Unreadable> {
        self.is_settled(slice..slice.next()).then_some(()).ok_or(Unreadable)?;
        let hides_any = self.remainders.contains_key(&slice);
        let visit = |entry: Entry| Some(entry).filter(|it| !hides_any || !self.covers(&it.id)).map_or((), &mut visit);
        pool.for_each_entry(slice, visit).or(Err(Unreadable))
    }

    pub fn summary(&mut self, pool: Kept, slice: Slice) -> Result<Summary, Unreadable> {
        self.is_settled(slice..slice.next()).then_some(()).ok_or(Unreadable)?;
        let count = self.count(pool, slice);
        let Some(remainder) = self.remainders.get_mut(&slice) else { return pool.summary(slice).or(Err(Unreadable)) };
        if let Some(set_hash) = remainder.set_hash.as_ref().filter(|_| remainder.summary.count != count) {
            remainder.summary = set_hash.summary();
        }
        if remainder.summary.count != count {
            let (hashes, _) = visible_hashes(pool, &self.voids, slice)?;
            *remainder = Remainder::of(hashes, remainder.hidden);
        }
        Ok(remainder.summary)
    }

    pub fn visit_log(&mut self, store: &Store, from: u64, mut visit: impl FnMut(&Entry) -> bool) -> Reached {
        let (mut run, mut length) = (from..self.void_runs.get(&from).map_or(from, |run| run.end), 0);
        let reached = store.visit_log(run.end, |entry| {
            run.end = entry.position + 1;
            if self.voids.covers(&entry.id) {
                length += 1;
                return length < VOID_RUN_MAX;
            }
            (run.start, length) = (run.end, 0);
            visit(entry)
        });
        if length < VOID_RUN_MAX {
            return reached;
        }
        self.void_runs.insert(run);
        Reached::Unread
    }
}

impl Reading {
    pub fn run(mut self, pool: &Reader) -> Self {
        let read = |&slice: &Slice| {
            let (hashes, hidden) = visible_hashes(pool.kept(), &self.voids, slice)?;
            Ok((hidden > 0).then(|| Remainder::of(hashes, hidden)))
        };
        self.found = self.slices.iter().map(read).collect();
        self
    }
}

impl Remainder {
    fn of(mut hashes: Vec<[u8; 32]>, hidden: u64) -> Self {
        // The index of a sealed segment is in this order already.
        hashes.sort();
        hashes.dedup();
        let set_hash = (hashes.len() as u64 > Summary::ORDERED_MAX).then(|| Box::new(SetHash::of(&hashes)));
        let summary = set_hash.as_ref().map_or_else(|| Summary::of_slice(&hashes), |it| it.summary());
        Self { hidden, summary, set_hash }
    }
}

/// Also returns how many are void.
fn visible_hashes(pool: Kept, voids: &Voids, slice: Slice) -> Result<(Vec<[u8; 32]>, u64), Unreadable> {
    let (mut hashes, mut hidden) = (Vec::with_capacity(pool.count(slice) as usize), 0);
    let sort = |entry: Entry| if voids.covers(&entry.id) { hidden += 1 } else { hashes.push(entry.id.hash) };
    pool.for_each_entry(slice, sort).or(Err(Unreadable))?;
    Ok((hashes, hidden))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tidewire_grants::{Evidence, Network, Period, Rule, Void, Voucher, keys, revocation};
    use tidewire_transaction::Transaction;

    use super::*;

    const SLICES: u64 = 48;

    struct Bench {
        store: Store,
        view: View,
        held: Vec<Entry>,
        _folder: tempfile::TempDir,
    }

    impl Bench {
        fn new() -> Self {
            let (folder, limits) = (
                tempfile::tempdir().unwrap(),
                tidewire_store::Config { max_size: 1 << 30, lifetime: Default::default() },
            );
            let store = Store::open(folder.path(), limits, 0).unwrap();
            Self { store, view: View::new(Voids::new(100).into()), held: Vec::new(), _folder: folder }
        }

        fn admit(&mut self, slice: u64, account: u16) {
            let (stamp, voucher) = (Slice(slice).start_ms().to_be_bytes(), Voucher { account, offset: 0 }.to_bytes());
            let bytes = [&[2][..], &stamp, &[0], &self.held.len().to_be_bytes(), &voucher].concat();
            let transaction = Transaction::parse(bytes.into()).unwrap();
            if !self.view.covers(transaction.id()) {
                self.held.push(self.store.insert(&transaction, 0));
                self.view.admitted(transaction.id());
            }
        }

        fn revoke(&mut self, account: u16, period: Period) {
            let (owner, mut voids) = ([1; 32].into(), Voids::clone(&self.view.voids));
            let network = Network::new("kestrel", keys::public(&owner)).unwrap();
            let bytes = revocation(&network, 0, Void { account, period }, &owner).unwrap();
            let evidence = Evidence::of_revocation(&Rule::new(network), &Transaction::parse(bytes.into()).unwrap());
            voids.add(evidence.unwrap()).unwrap();
            self.view.set_voids(voids.into());
            self.view.unsettle(self.store.kept(), period.slices());
        }

        fn read(&mut self, present: u64) -> Option<Reading> {
            Some(self.view.next_reading(self.store.kept(), Slice(present))?.run(&self.store.reader()))
        }

        fn settle_all(&mut self) {
            while let Some(reading) = self.read(0) {
                self.view.settle(self.store.kept(), reading);
            }
            assert!(self.view.is_settled(Slice(0)..Slice(u64::MAX)));
        }

        /// Returns the summary, if the slice has one.
        #[track_caller]
        fn check(&mut self, slice: Slice, seed: u64) -> Option<Summary> {
            let (pool, view) = (self.store.kept(), &mut self.view);
            let shown =
                Vec::from_iter(self.held.iter().map(|it| it.id).filter(|id| id.slice() >= slice && !view.covers(id)));
            let mut hashes = Vec::from_iter(shown.iter().filter(|id| id.slice() == slice).map(|id| id.hash));
            hashes.sort_unstable();
            let (first, mut listed) = (view.first_slice_from(pool, slice), Vec::new());
            let (outcome, summary) =
                (view.for_each_entry(pool, slice, |it| listed.push(it.id.hash)), view.summary(pool, slice));
            listed.sort_unstable();
            assert!(shown.iter().all(|id| first.is_some_and(|first| first <= id.slice())), "seed {seed}");
            if view.is_settled(slice..slice.next()) {
                assert_eq!(
                    (summary, view.count(pool, slice)),
                    (Ok(Summary::of_slice(&hashes)), hashes.len() as u64),
                    "seed {seed}"
                );
                assert_eq!((first == Some(slice), listed), (!hashes.is_empty(), hashes), "seed {seed}");
            } else {
                assert!(
                    outcome.is_err() && summary.is_err() && view.count(pool, slice) >= hashes.len() as u64,
                    "seed {seed}"
                );
            }
            summary.ok()
        }
    }

    #[test]
    fn a_slice_shows_just_what_is_not_void_or_nothing_however_readings_voids_and_admissions_interleave() {
        for seed in 0..60 {
            let (mut random, mut bench, mut readings) = (StdRng::seed_from_u64(seed), Bench::new(), Vec::new());
            for _ in 0..400 {
                let (slice, account) = (random.random_range(0..SLICES), random.random_range(1..4));
                match random.random_range(0..60) {
                    0 => bench.revoke(
                        account,
                        Period { start: slice as u32 / 16, end: random.random_range(slice as u32 / 16..3) + 1 },
                    ),
                    1 => bench.view.damaged(bench.store.kept(), Slice(slice)),
                    2..8 => readings.extend(bench.read(0)),
                    8..14 if !readings.is_empty() => {
                        let reading = readings.swap_remove(random.random_range(0..readings.len()));
                        bench.view.settle(bench.store.kept(), reading);
                    }
                    _ => bench.admit(slice, account),
                }
                bench.check(Slice(random.random_range(0..SLICES)), seed);
            }
            readings.into_iter().for_each(|reading| _ = bench.view.settle(bench.store.kept(), reading));
            bench.settle_all();
            (0..SLICES).for_each(|slice| _ = bench.check(Slice(slice), seed));
        }
    }

    #[test]
    fn a_stuffed_slice_keeps_its_summary_up_to_date_also_if_it_gains_while_it_is_read() {
        for gains_meanwhile in [false, true] {
            let mut bench = Bench::new();
            (0..Summary::ORDERED_MAX + 10).for_each(|number| bench.admit(3, if number < 5 { 1 } else { 2 }));
            bench.revoke(1, Period { start: 0, end: 1 });
            let reading = bench.read(0).unwrap();
            gains_meanwhile.then(|| bench.admit(3, 2));
            assert_eq!(bench.view.settle(bench.store.kept(), reading), [Slice(3)]);
            for _ in 0..3 {
                bench.admit(3, 2);
                assert!(bench.check(Slice(3), 0).is_some());
            }
        }
    }

    #[test]
    fn the_present_is_settled_before_the_past_and_that_before_stamps_far_ahead() {
        let mut bench = Bench::new();
        (0..3 * READING_SLICES as u64).for_each(|slice| bench.admit(slice, 1));
        bench.revoke(1, Period { start: 0, end: 1000 });
        let ranges = std::iter::from_fn(|| bench.read(4096 - LEAD)).map(|reading| reading.range);
        assert_eq!(Vec::from_iter(ranges), [2048..4096, 0..2048, 4096..6144]);
    }

    #[test]
    fn a_visit_gets_past_any_run_of_void_entries_in_the_log_and_crosses_it_once() {
        let mut bench = Bench::new();
        (0..3 * VOID_RUN_MAX + 20)
            .for_each(|number| bench.admit(0, if (5..3 * VOID_RUN_MAX + 15).contains(&number) { 1 } else { 2 }));
        bench.revoke(1, Period { start: 0, end: 1 });
        let shown = Vec::from_iter(bench.held.iter().copied().filter(|it| !bench.view.covers(&it.id)));
        for expected_pauses in [3, 1] {
            let (mut visited, mut pauses) = (Vec::<Entry>::new(), 0);
            while bench.view.visit_log(&bench.store, visited.last().map_or(0, |it| it.position + 1), |it| {
                (visited.push(*it), true).1
            }) != Reached::End
            {
                pauses += 1;
            }
            assert_eq!((&visited, pauses), (&shown, expected_pauses));
        }
    }
}
