//! A node's store: which of the catalog's transactions it holds, in what order, and how many of them are on its disk.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use tidewire_protocol::{Pool, Reached, Room, Saved, Unreadable};
use tidewire_transaction::{Entry, SetHash, Slice, Summary, Transaction, TransactionId};

use crate::annex::Annex;
use crate::catalog::{Catalog, Place};

/// The share of the pool's size, in percent, beyond which clients are turned away.
const CLIENTS_PERCENT: u64 = 90;
/// A pool drops its [`Order`] after so many ticks without a visit to its log.
const ORDER_IDLE_TICKS: u32 = 30;

pub(crate) struct LeanPool {
    catalog: Arc<Catalog>,
    /// For each transaction that is held, how many had been admitted once it was.
    positions: Vec<Option<NonZeroU32>>,
    /// How many are held of each shelf.
    counts: Vec<u32>,
    /// No shelf outside these has any.
    stocked: Range<usize>,
    hidden_before: Slice,
    /// The last summary of each shelf that was incomplete. Between crashes, the same count means the same set.
    summaries: BTreeMap<usize, Summary>,
    /// For those of them that are too large to hash again, and are kept up to date as the real store's are.
    set_hashes: BTreeMap<usize, SetHash>,
    annex: Annex,
    order: Option<Order>,
    admitted: u32,
    synced: u32,
    size: u64,
    size_max: u64,
    /// What the last run has left beside it.
    pub saved: Saved,
    /// What the disk allows, whatever the pool's size.
    pub disk_room: Room,
    /// What has been admitted and the checker has yet to be told of, in order.
    pub unreported: Vec<TransactionId>,
    /// The entries that have been listed or hashed, and the processor has yet to be charged for.
    pub scanned: usize,
}

/// The end of the log. It doubles the memory for what it covers, so it is kept only while a peer follows the pool.
struct Order {
    first: u32,
    /// What has had each position from the first on. That counts only if `positions` agrees, so 0 can stand for none.
    numbers: Vec<u32>,
    idle_ticks: u32,
}

impl LeanPool {
    pub fn new(catalog: Arc<Catalog>, size_max: u64) -> Self {
        let (positions, counts) = (vec![None; catalog.transactions.len()], vec![0; catalog.shelves.len()]);
        Self {
            catalog,
            positions,
            counts,
            stocked: 0..0,
            hidden_before: Slice(0),
            summaries: BTreeMap::new(),
            set_hashes: BTreeMap::new(),
            annex: Annex::default(),
            order: None,
            admitted: 0,
            synced: 0,
            size: 0,
            size_max,
            saved: Saved::default(),
            disk_room: Room::Plenty,
            unreported: Vec::new(),
            scanned: 0,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Where the transaction with this number is in the log, if it is held.
    pub fn position(&self, number: usize) -> Option<NonZeroU32> {
        self.positions[number]
    }

    /// A held transaction, even if it is hidden.
    pub fn read(&self, id: &TransactionId) -> Option<&Transaction> {
        let Some(Place { number, .. }) = self.catalog.find(id) else { return self.annex.read(id) };
        self.positions[number].map(|_| &self.catalog.transactions[number])
    }

    /// Everything held and not hidden, in no particular order.
    pub fn all(&self) -> impl Iterator<Item = Entry> {
        let shelves = self.catalog.first_shelf_from(self.hidden_before).max(self.stocked.start)..self.stocked.end;
        shelves.flat_map(|shelf| self.on_shelf(shelf)).chain(self.annex.from(self.hidden_before)).map(entry)
    }

    /// The end of the log.
    pub fn end(&self) -> u32 {
        self.admitted
    }

    /// The log is on the disk up to what was once its [end](Self::end).
    pub fn synced(&mut self, end: u32) {
        self.synced = self.synced.max(end);
    }

    /// Loses all that was not synced. A real kill loses less, since the kernel still writes what it was given.
    pub fn crash(&mut self) {
        let synced = self.synced;
        self.remove(self.stocked.clone(), |position| position > synced);
        self.size -= self.annex.remove_after(synced);
        self.stocked.start = 0;
        self.summaries.clear();
        self.disk_room = Room::Plenty;
    }

    fn remove(&mut self, shelves: Range<usize>, is_lost: impl Fn(u32) -> bool) {
        for shelf in shelves {
            self.set_hashes.remove(&shelf);
            for number in self.catalog.shelves[shelf].numbers.clone() {
                if self.positions[number].take_if(|position| is_lost(position.get())).is_some() {
                    self.counts[shelf] -= 1;
                    self.size -= self.catalog.transactions[number].size() as u64;
                }
            }
        }
    }

    /// Has the order begin at this position or before.
    fn order_from(&mut self, first: u32) {
        if let Some(order) = self.order.as_mut().filter(|order| order.first <= first) {
            order.idle_ticks = 0;
            return;
        }
        let mut numbers = vec![0; (self.admitted + 1 - first) as usize];
        for (position, number) in self.positions.iter().zip(0..) {
            position.and_then(|it| it.get().checked_sub(first)).inspect(|&at| numbers[at as usize] = number);
        }
        self.order = Some(Order { first, numbers, idle_ticks: 0 });
    }

    /// Visits these, which are in order and begin at `from`, with those of the annex that are `wanted` among them.
    fn visit_with_annex(
        &self,
        (from, shelved): (u64, impl Iterator<Item = Entry>),
        is_wanted: impl Fn(&TransactionId) -> bool,
        visit: impl FnMut(&Entry) -> bool,
    ) -> Reached {
        let annexed = self.annex.from(Slice(0)).map(entry).filter(|it| it.position >= from && is_wanted(&it.id));
        let (mut annexed, mut shelved) = (Vec::from_iter(annexed), shelved.peekable());
        annexed.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.position));
        let merged = std::iter::from_fn(|| {
            annexed
                .pop_if(|it| shelved.peek().is_none_or(|next| it.position < next.position))
                .or_else(|| shelved.next())
        });
        Reached::visiting(merged, visit)
    }

    fn held(&self, number: usize) -> Option<Entry> {
        Some(entry((self.catalog.transactions.get(number)?, self.positions[number]?.get())))
    }

    /// With their positions.
    fn on_shelf(&self, shelf: usize) -> impl Iterator<Item = (&Transaction, u32)> {
        let numbers = self.catalog.shelves[shelf].numbers.clone();
        let shelved = self.catalog.transactions[numbers.clone()].iter().zip(&self.positions[numbers]);
        shelved.filter_map(|(transaction, &position)| Some((transaction, position?.get())))
    }
}

fn entry((transaction, position): (&Transaction, u32)) -> Entry {
    Entry { id: *transaction.id(), position: position.into(), size: transaction.size() as u32 }
}

impl Pool for LeanPool {
    fn contains(&mut self, id: &TransactionId) -> Result<bool, Unreadable> {
        Ok(id.slice() >= self.hidden_before && self.read(id).is_some())
    }

    fn insert(&mut self, transaction: &Transaction, _now_ms: u64) -> Entry {
        self.unreported.push(*transaction.id());
        assert!(self.room() != Room::Full, "{transaction:?} was admitted to a full pool");
        self.admitted += 1;
        self.size += transaction.size() as u64;
        let place = self.catalog.find(transaction.id());
        self.order.iter_mut().for_each(|order| order.numbers.push(place.map_or(0, |place| place.number as u32)));
        // It may also be a forgery, and then the checker fails the run when it hears of it.
        let Some(Place { shelf, number }) = place else {
            self.annex.insert(transaction, self.admitted);
            return entry((transaction, self.admitted));
        };
        assert!(self.positions[number].is_none(), "{transaction:?} was admitted twice");
        assert!(shelf >= self.stocked.start, "{transaction:?} was admitted after its slice had expired");
        self.positions[number] = NonZeroU32::new(self.admitted);
        self.counts[shelf] += 1;
        self.set_hashes.entry(shelf).and_modify(|set_hash| set_hash.add(&transaction.id().hash));
        self.stocked.end = self.stocked.end.max(shelf + 1);
        entry((transaction, self.admitted))
    }

    fn for_each_entry(&mut self, slice: Slice, mut visit: impl FnMut(Entry)) -> Result<(), Unreadable> {
        if let Some(shelf) = self.catalog.shelf_of(slice) {
            self.scanned += self.counts[shelf] as usize;
            self.on_shelf(shelf).map(entry).for_each(&mut visit);
        }
        self.annex.of(slice).map(entry).for_each(visit);
        Ok(())
    }

    fn visit_log(&mut self, from: u64, mut visit: impl FnMut(&Entry) -> bool) -> Reached {
        let start = from.clamp(1, u64::from(self.admitted) + 1) as u32;
        self.order_from(start);
        let Order { first, numbers, .. } = self.order.as_ref().expect("it has just been made");
        let placed = numbers[(start - first) as usize..].iter().zip(u64::from(start)..);
        let held = placed.filter_map(|(&number, at)| self.held(number as usize).filter(|it| it.position == at));
        let mut visited = 0;
        let counting = |entry: &Entry| {
            visited += 1;
            visit(entry)
        };
        let reached = self.visit_with_annex((from, held), |_| true, counting);
        self.scanned += visited;
        reached
    }

    fn visit_landmarks(&mut self, from: u64, visit: impl FnMut(&Entry) -> bool) -> Reached {
        let held = self.catalog.landmarks.iter().filter_map(|&number| self.held(number));
        let mut held = Vec::from_iter(held.filter(|entry| entry.position >= from));
        held.sort_unstable_by_key(|entry| entry.position);
        self.scanned += held.len();
        self.visit_with_annex((from, held.into_iter()), TransactionId::is_landmark, visit)
    }

    fn first_slice_from(&mut self, slice: Slice) -> Option<Slice> {
        let mut shelves = self.catalog.first_shelf_from(slice).max(self.stocked.start)..self.stocked.end;
        let shelved = shelves.find(|&shelf| self.counts[shelf] > 0).map(|shelf| self.catalog.shelves[shelf].slice);
        shelved.into_iter().chain(self.annex.from(slice).next().map(|(first, _)| first.id().slice())).min()
    }

    fn count(&mut self, slice: Slice) -> u64 {
        self.catalog.shelf_of(slice).map_or(0, |shelf| self.counts[shelf].into()) + self.annex.of(slice).count() as u64
    }

    fn summary(&mut self, slice: Slice) -> Result<Summary, Unreadable> {
        if self.annex.of(slice).next().is_some() {
            let mut entries = Vec::new();
            self.for_each_entry(slice, |entry| entries.push(entry))?;
            entries.sort_by_key(|entry| entry.id.hash);
            return Ok(Summary::of_slice(entries.iter().map(|entry| &entry.id.hash)));
        }
        let Some(shelf) = self.catalog.shelf_of(slice) else { return Ok(Summary::of_slice([])) };
        let mut known = std::iter::once(&self.catalog.shelves[shelf].summary).chain(self.summaries.get(&shelf));
        if let Some(&summary) = known.find(|summary| summary.count == u64::from(self.counts[shelf])) {
            return Ok(summary);
        }
        if u64::from(self.counts[shelf]) > Summary::ORDERED_MAX {
            if !self.set_hashes.contains_key(&shelf) {
                let set_hash = SetHash::of(self.on_shelf(shelf).map(|(transaction, _)| &transaction.id().hash));
                self.set_hashes.insert(shelf, set_hash);
                self.scanned += self.counts[shelf] as usize;
            }
            return Ok(self.set_hashes[&shelf].summary());
        }
        let summary = Summary::of_slice(self.on_shelf(shelf).map(|(transaction, _)| &transaction.id().hash));
        self.summaries.insert(shelf, summary);
        self.scanned += summary.count as usize;
        Ok(summary)
    }

    fn hide_before(&mut self, slice: Slice) {
        if slice < std::mem::replace(&mut self.hidden_before, slice) {
            self.stocked.start = self.stocked.start.min(self.catalog.first_shelf_from(slice));
            self.summaries.clear();
        }
    }

    fn expire_before(&mut self, slice: Slice) {
        self.order.iter_mut().for_each(|order| order.idle_ticks += 1);
        self.order.take_if(|order| order.idle_ticks > ORDER_IDLE_TICKS);
        let later = &self.catalog.shelves[self.stocked.start..];
        let start = self.stocked.start + later.iter().take_while(|shelf| shelf.slice < slice).count();
        self.remove(self.stocked.start..start, |_| true);
        self.size -= self.annex.remove_before(slice);
        self.stocked = start..self.stocked.end.max(start);
    }

    fn has_room_to_spare(&mut self) -> bool {
        self.size < self.size_max / 5 * 4
    }

    fn room(&self) -> Room {
        match self.disk_room {
            _ if self.size >= self.size_max => Room::Full,
            Room::Plenty if self.size >= self.size_max / 100 * CLIENTS_PERCENT => Room::PeersOnly,
            room => room,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use tidewire_protocol::MemoryPool;

    /// The log and the landmarks, from a position on.
    fn logs(pool: &mut impl Pool, from: u64) -> [Vec<TransactionId>; 2] {
        let (mut log, mut landmarks) = (Vec::new(), Vec::new());
        let note = |ids: &mut Vec<_>, entry: &Entry| {
            ids.push(entry.id);
            true
        };
        assert_eq!(pool.visit_log(from, |entry| note(&mut log, entry)), Reached::End);
        assert_eq!(pool.visit_landmarks(from, |entry| note(&mut landmarks, entry)), Reached::End);
        [log, landmarks]
    }

    #[test]
    fn it_answers_as_the_simplest_pool_does_and_a_crash_takes_just_the_unsynced() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let made = (0_u32..).map(|n| Transaction::new(random.random_range(0..6400), &[], &n.to_be_bytes()).unwrap());
        // One in nine is a landmark.
        let made: Vec<_> = made.filter(|it| it.id().is_landmark() || it.id().hash[0] < 4).take(300).collect();
        // The rest go to the annex.
        let catalog = Arc::new(Catalog::new(made[..250].into()));
        let (mut lean, mut simple) = (LeanPool::new(catalog, u64::MAX), MemoryPool::default());
        let mut unsynced = Vec::new();
        for step in 0..3000 {
            let (oldest, transaction) = (Slice(step / 40), made.choose(&mut random).unwrap());
            lean.hide_before(oldest);
            simple.hide_before(oldest);
            let kept_from = Slice(oldest.0.saturating_sub(5));
            lean.expire_before(kept_from);
            simple.expire_before(kept_from);
            assert_eq!(lean.contains(transaction.id()), simple.contains(transaction.id()));
            if transaction.id().slice() >= oldest && lean.contains(transaction.id()) == Ok(false) {
                lean.insert(transaction, 0);
                unsynced.push(simple.insert(transaction, 0).id);
            }
            if random.random_ratio(1, 30) {
                lean.synced(lean.end());
                unsynced.clear();
            } else if random.random_ratio(1, 30) {
                lean.crash();
                unsynced.drain(..).for_each(|id| simple.remove(&id));
            }
            let slice = Slice(random.random_range(0..110));
            assert_eq!(lean.summary(slice), simple.summary(slice));
            assert_eq!(lean.count(slice), simple.count(slice));
            assert_eq!(lean.first_slice_from(slice), simple.first_slice_from(slice));
            if random.random_ratio(1, 20) {
                // The simplest pool counts positions from 0.
                let from = random.random_range(0..u64::from(lean.end()) + 3);
                assert_eq!(logs(&mut lean, from + 1), logs(&mut simple, from));
            }
        }
        let mut entries: Vec<_> = lean.all().collect();
        entries.sort_by_key(|entry| entry.position);
        assert!(entries.iter().map(|entry| &entry.id).eq(simple.admitted().into_iter().map(Transaction::id)));
        lean.expire_before(lean.hidden_before);
        assert_eq!(lean.size, entries.iter().map(|entry| u64::from(entry.size)).sum());
    }
}
