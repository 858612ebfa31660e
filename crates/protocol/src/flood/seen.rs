//! The transactions that have come in the last few seconds, by short ID, and which peers are known to have each.
//!
//! Each slice has a small table of its own. The few that the flood is in stay in the processor's cache, and an old one is
//! dropped whole. The same tables say what is [owed].

mod owed;

use foldhash::fast::SeedableRandomState;
use hashbrown::HashTable;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use tidewire_transaction::{Slice, TransactionId, prefetch};

use super::volume::Volume;
use crate::types::SeenIndex;
use crate::types::range::SEEN_FOR;
use crate::wire::Naming;
use crate::{Instant, LinkId, ShortId};
pub(super) use owed::Hold;
use owed::Holds;

/// 70 MB, or 8 s of 250,000 a second.
const RECORDS_MAX: usize = 1 << 21;
/// Whoever knows the salt can give many transactions one short ID, which would make the table as slow as a list. Those
/// beyond so many are left out of it, and to the checksum.
const COLLISIONS_MAX: usize = 4;
/// Among more than this in one slice, an announcement often has more false matches than its checksum can find.
const CROWDED_FROM: usize = 8192;
/// A slice is forgotten within a second as a rule, so its table is only swept once it has shrunk this much. One that is
/// being stuffed is never forgotten, and is swept as soon as a third of its rows are dead.
const ROWS_PER_RECORD_MAX: usize = 8;

/// The tables of fuller slices do not stay in the cache.
const COLD_FROM: usize = 2048;

/// A peer's bit in each record. Only the flood's neighbours have one.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Holder(u64);

/// Set beside the peers' bits where one of them may have the transaction and yet not have named it: it was pulled from
/// that peer, or sent to it.
const UNNAMED: u64 = 1 << 63;
/// Set there once any peer has announced or pushed a transaction that had already come.
const FLOODED: u64 = 1 << 62;
/// Set there if a client has submitted it.
const SUBMITTED: u64 = 1 << 61;
/// Set there once it is known to be in the pool. Until then it may be an orphan, or have been dropped.
const ADMITTED: u64 = 1 << 60;

impl Holder {
    pub const CLIENT: Self = Self(SUBMITTED | ADMITTED);
    pub const POOL: Self = Self(ADMITTED);

    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn unnamed(self) -> Self {
        Self(self.0 | UNNAMED)
    }
}

#[derive(Default)]
pub(crate) struct Seen {
    pub naming: Naming,
    records: VecDeque<Record>,
    /// The index of the first record. The numbers wrap.
    first: u32,
    tables: HashMap<Slice, Table, SeedableRandomState>,
    hasher: SeedableRandomState,
    holds: Holds,
    /// When the records up to each index had come.
    marks: VecDeque<(Instant, u32)>,
    holders: Vec<Option<LinkId>>,
}

#[derive(Default)]
struct Table {
    /// They are hashed by their ordinary tags.
    rows: HashTable<Row>,
    /// How many of the records are in this slice, and how many short IDs are owed in it.
    count: usize,
    owed: usize,
}

/// It has a place for a record and one for a hold, and is dead once the first is forgotten and the second has ended.
struct Row {
    /// As it was announced, if it is owed.
    tag: u32,
    number: u32,
    hold: Hold,
}

struct Record {
    slice: Slice,
    long_id: u64,
    holders: u64,
}

impl Seen {
    /// It takes one hasher for slices, and one for tags.
    pub fn new(naming: Naming, [slices, hasher]: [SeedableRandomState; 2]) -> Self {
        Self { naming, tables: HashMap::with_hasher(slices), hasher, ..Self::default() }
    }

    /// A repeat makes no second record.
    pub fn add(&mut self, id: &TransactionId, holder: Holder) -> SeenIndex {
        if self.records.len() == RECORDS_MAX {
            self.forget_oldest();
        }
        let (slice, long_id, naming) = (id.slice(), self.naming.long_id(id), self.naming);
        let (tag, number) = (naming.tag(long_id), self.first.wrapping_add(self.records.len() as u32));
        let (hash, Table { rows, count, .. }) = (self.hasher.hash_one(tag), self.tables.entry(slice).or_default());
        let (mut vacant, mut collisions) = (None, 0);
        for row in rows.iter_hash_mut(hash).filter(|row| naming.narrow(row.tag) == tag) {
            match self.records.get_mut(row.number.wrapping_sub(self.first) as usize) {
                Some(repeat) if repeat.long_id == long_id => {
                    repeat.holders |= holder.0 | if holder.0 & UNNAMED == 0 { FLOODED } else { 0 };
                    return SeenIndex(row.number);
                }
                Some(_) => collisions += 1,
                None => vacant = vacant.or(Some(row)),
            }
        }
        match vacant {
            _ if collisions >= COLLISIONS_MAX => {}
            Some(row) => row.number = number,
            None => {
                let row = Row { tag, number, hold: self.holds.ended() };
                rows.insert_unique(hash, row, |row| self.hasher.hash_one(naming.narrow(row.tag)));
            }
        }
        *count += 1;
        self.records.push_back(Record { slice, long_id, holders: holder.0 });
        SeenIndex(number)
    }

    /// Makes it quicker to look these up at once. A look-up waits for three misses of the cache in turn, and here they overlap.
    pub fn warm(&self, short_ids: &[ShortId]) {
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            let Some(table) = self.tables.get(&group[0].slice).filter(|it| it.rows.len() > COLD_FROM) else { continue };
            let first_row =
                |it: &ShortId| table.rows.iter_hash(self.hasher.hash_one(self.naming.narrow(it.tag))).next();
            group.iter().filter_map(first_row).for_each(|row| prefetch(std::slice::from_ref(row)));
            let records = group.iter().filter_map(|it| self.records.get(self.index_of(first_row(it)?.number)));
            records.for_each(|record| prefetch(std::slice::from_ref(record)));
        }
    }

    /// It could not be kept, and must not pass for held when it is announced again. So its short ID no longer leads to its record.
    pub fn disown(&mut self, id: &TransactionId) {
        let Some(SeenIndex(number)) = self.find_id(id) else { return };
        let ShortId { slice, tag } = self.naming.short_id(id);
        let hash = self.hasher.hash_one(tag);
        let row = self.tables.get_mut(&slice).and_then(|it| it.rows.find_mut(hash, |row| row.number == number));
        row.into_iter().for_each(|row| row.number = self.first.wrapping_sub(1));
    }

    /// The long ID of what a peer most likely means by a short ID, and whether the peer has named or pushed that before.
    /// It counts as having it from now on.
    pub fn resolve(&mut self, short_id: ShortId, holder: Holder) -> Option<(u64, bool)> {
        // A peer names each transaction once, so of two that collide it means the one that it has not named.
        // Ties go to the oldest, since the order of a table differs between runs.
        let at = self.collisions(short_id).min_by_key(|&at| (self.records[at].holders & holder.0, at))?;
        let is_repeat = holder.0 != 0 && self.records[at].holders & holder.unnamed().0 == holder.0;
        self.records[at].holders |= holder.0 | FLOODED;
        Some((self.records[at].long_id, is_repeat))
    }

    pub fn find(&self, short_id: ShortId, long_id: u64) -> Option<SeenIndex> {
        let at = self.collisions(short_id).find(|&at| self.records[at].long_id == long_id)?;
        Some(SeenIndex(self.first.wrapping_add(at as u32)))
    }

    pub fn find_id(&self, id: &TransactionId) -> Option<SeenIndex> {
        self.find(self.naming.short_id(id), self.naming.long_id(id))
    }

    /// Whether a transaction has just come, and not from a client.
    pub fn is_from_peer(&self, id: &TransactionId) -> bool {
        self.find_id(id).is_some_and(|it| !self.is_held_by(it, Holder(SUBMITTED)))
    }

    /// Whether so many have just come in a slice that peers, who have seen the same, need wide tags to tell them apart.
    pub fn is_crowded(&self, slice: Slice, volume: &Volume) -> bool {
        self.tables.get(&slice).is_some_and(|table| table.count > CROWDED_FROM.max(volume.scale(CROWDED_FROM / 4)))
    }

    pub fn is_held_by(&self, seen_index: SeenIndex, holder: Holder) -> bool {
        self.records.get(self.index_of(seen_index.0)).is_some_and(|record| record.holders & holder.0 != 0)
    }

    /// Whether the flood has brought what came first by some other way.
    pub fn is_flooded(&self, seen_index: SeenIndex) -> bool {
        self.is_held_by(seen_index, Holder(FLOODED))
    }

    pub fn mark(&mut self, seen_index: SeenIndex, holder: Holder) {
        let at = self.index_of(seen_index.0);
        self.records.get_mut(at).into_iter().for_each(|record| record.holders |= holder.0);
    }

    pub fn holder(&self, link: LinkId) -> Holder {
        Holder(self.holders.iter().position(|&it| it == Some(link)).map_or(0, |bit| 1 << bit))
    }

    /// Begins to keep track of what a peer has, if there is a bit to spare. Without one it is told of everything.
    pub fn track(&mut self, link: LinkId) {
        match self.holders.iter().position(Option::is_none) {
            _ if self.holders.contains(&Some(link)) => {}
            Some(bit) => {
                self.holders[bit] = Some(link);
                self.records.iter_mut().for_each(|record| record.holders &= !(1 << bit));
            }
            None if self.holders.len() < ADMITTED.ilog2() as usize => self.holders.push(Some(link)),
            None => {}
        }
    }

    pub fn untrack(&mut self, link: LinkId) {
        self.holders.iter_mut().for_each(|holder| _ = holder.take_if(|it| *it == link));
    }

    pub fn tick(&mut self, now: Instant) {
        self.marks.push_back((now, self.first.wrapping_add(self.records.len() as u32)));
        while let Some((_, end)) = self.marks.pop_front_if(|(at, _)| now - *at > SEEN_FOR) {
            while (1..=self.records.len()).contains(&self.index_of(end)) {
                self.forget_oldest();
            }
        }
    }

    fn collisions(&self, ShortId { slice, tag }: ShortId) -> impl Iterator<Item = usize> {
        let narrow = self.naming.narrow(tag);
        let rows = self.tables.get(&slice).map(|table| table.rows.iter_hash(self.hasher.hash_one(narrow)));
        let rows = rows.unwrap_or_default().filter(move |row| self.naming.narrow(row.tag) == narrow);
        let indices = rows.map(|row| self.index_of(row.number));
        indices.filter(move |&at| self.records.get(at).is_some_and(|record| self.naming.is_tag_of(tag, record.long_id)))
    }

    fn index_of(&self, number: u32) -> usize {
        number.wrapping_sub(self.first) as usize
    }

    fn forget_oldest(&mut self) {
        let Some(oldest) = self.records.pop_front() else { return };
        self.first = self.first.wrapping_add(1);
        self.shrink(oldest.slice, |table| table.count -= 1);
    }

    /// Lowers one of a table's counts, and drops it or its dead rows if it is time.
    fn shrink(&mut self, slice: Slice, lower: impl FnOnce(&mut Table)) {
        let Entry::Occupied(mut entry) = self.tables.entry(slice) else { return };
        lower(entry.get_mut());
        let (alive, rows) = (entry.get().count + entry.get().owed, &mut entry.get_mut().rows);
        if alive == 0 {
            entry.remove();
        } else if rows.len() > (ROWS_PER_RECORD_MAX * alive).min(CROWDED_FROM + alive * 3 / 2) {
            let has_record = |row: &Row| (row.number.wrapping_sub(self.first) as usize) < self.records.len();
            rows.retain(|row| has_record(row) || self.holds.binds(row.hold));
            rows.shrink_to_fit(|row| self.hasher.hash_one(self.naming.narrow(row.tag)));
        }
    }
}

#[cfg(test)]
mod tests;
