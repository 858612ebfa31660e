//! What the store knows without reading: which segments there are, and how much of each slice lies in each.
//!
//! It lists all that the files hold, expired or not. What has expired is *hidden*, and comes back if the clock is put
//! back. It is *dead*, and the compactor's to clear away, only once the owner gives it up. Questions about one slice
//! cover all that is not dead, and it is for the caller to leave out what [is hidden](Catalog::is_hidden).
//!
//! It takes about 150 B for each slice, and 16 B for each further segment that a slice reaches into. A stuffed slice
//! takes 2 kB more, which is at most half a byte for each of its transactions.

mod accounts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewire_transaction::{Slice, Summary, TransactionId};

use crate::ancestry::Ancestry;
use crate::bygones::Bygones;
use crate::doubt::Reach;
use crate::expired::Cleared;
use crate::filters::{Filter, Filters};
use crate::index::{Listing, Share};
use crate::limits::Usage;
use crate::locator::{Locator, Locators, SLICE_ROWS_MAX};
use crate::lookups::{Edition, Elsewhere, OnDisk};
use crate::lost::Lost;
use crate::quarantine::Salvage;
use crate::repairs::{Repairs, Spot};
use crate::rows::Rows;
use crate::segment::Segment;
use crate::set_hashes::RunningHash;
use crate::{ReadError, Stats};

pub(crate) struct Catalog {
    segments: BTreeMap<u64, Filed>,
    slices: BTreeMap<Slice, Contents>,
    locators: Locators,
    filters: Filters,
    pub edition: Edition,
    /// Under this lock, so that nobody sees damage without its gap.
    pub ancestry: Ancestry,
    pub salvage: Salvage,
    pub lost: Lost,
    pub is_void: Option<crate::IsVoid>,
    /// The segments that the start has found without [shares](crate::folder::shares), as an older release leaves them.
    pub without_shares: Vec<u64>,
    pub cleared: Cleared,
    pub bygones: Bygones,
    quarantined_bytes: u64,
    /// The first slice that is not hidden.
    floor: Slice,
    pub floor_falls: u64,
    /// The first slice that is not dead. Never above the floor.
    kept_from: Slice,
    /// The segment that the writer is in. Those before it are complete and synced, and the compactor's to change.
    writing: u64,
    pub repairs: Repairs,
    damaged_slices: BTreeSet<Slice>,
    /// For each segment, the last read that failed and has not succeeded since.
    failed_reads: BTreeMap<u64, ReadError>,
    unsealed_rows: u64,
    /// The rows of the newest sealed segments, for as long as it takes them to have so many in memory.
    recent_rows: BTreeMap<u64, Arc<Rows>>,
    rows_wanted: u64,
    stats: Stats,
}

/// A segment and its accounts.
pub(crate) struct Filed {
    pub segment: Arc<Segment>,
    pub usage: Usage,
}

impl Filed {
    pub fn dead(&self) -> u64 {
        self.usage.size.saturating_sub(self.usage.alive + Share::SEGMENT_OVERHEAD)
    }
}

/// What spares the look-ups in a slice from reading the index of each segment that it lies in.
pub(crate) enum Shortcut {
    Locator(Vec<Arc<Segment>>),
    /// One for each of these, which hold so many of the slice.
    Filters(Vec<(Arc<Segment>, usize)>),
}

/// One slice that holds something.
#[derive(Default)]
struct Contents {
    /// By segment, oldest first.
    shares: SmallVec<[(u64, Share); 2]>,
    /// Cleared by every change. One from a segment's listing may cover rows that are gone, which its count gives away.
    summary: Option<Summary>,
    /// For a slice that is too large to hash again. It takes in each new transaction, and is cleared by a loss.
    set_hash: Option<Arc<RunningHash>>,
}

impl Contents {
    fn count(&self) -> u64 {
        self.shares.iter().map(|(_, share)| u64::from(share.count)).sum()
    }

    fn share_mut(&mut self, segment: u64) -> &mut Share {
        let at = self.shares.binary_search_by_key(&segment, |(number, _)| *number).unwrap_or_else(|at| {
            self.shares.reserve_exact(1);
            self.shares.insert(at, (segment, Share::default()));
            at
        });
        &mut self.shares[at].1
    }
}

impl Catalog {
    pub fn new(floor: Slice) -> Self {
        Self {
            segments: BTreeMap::new(),
            slices: BTreeMap::new(),
            locators: Locators::default(),
            filters: Filters::default(),
            edition: Edition::default(),
            ancestry: Ancestry::default(),
            salvage: Salvage::default(),
            lost: Lost::default(),
            is_void: None,
            without_shares: Vec::new(),
            cleared: Cleared::default(),
            bygones: Bygones::default(),
            quarantined_bytes: 0,
            floor,
            floor_falls: 0,
            kept_from: Slice(0),
            writing: 0,
            repairs: Repairs::default(),
            damaged_slices: BTreeSet::new(),
            failed_reads: BTreeMap::new(),
            unsealed_rows: 0,
            recent_rows: BTreeMap::new(),
            rows_wanted: 0,
            stats: Stats::default(),
        }
    }

    /// Takes in a segment. Its summaries replace any that older segments gave, which could not know of its rows.
    pub fn insert(&mut self, segment: Arc<Segment>, listings: &[Listing], file_size: u64) {
        self.edition.advance();
        let (number, sealed) = (segment.number(), segment.is_sealed());
        let usage = Usage { size: Share::SEGMENT_OVERHEAD, alive: 0, rows: 0, slices: 0 };
        self.stats.disk_bytes += usage.size;
        self.segments.insert(number, Filed { segment, usage });
        listings.iter().for_each(|listing| _ = self.account(number, listing));
        let usage = self.usage(number);
        // Damaged records take room too.
        let unlisted = file_size.saturating_sub(usage.size);
        self.filed_mut(number).usage.size += unlisted;
        self.stats.disk_bytes += unlisted;
        if !sealed {
            self.unsealed_rows += usage.rows;
        }
    }

    /// Counts more transactions of one slice in an open segment. Returns how many that slice has now, and any set hash that the
    /// caller must add them to.
    pub fn add(&mut self, segment: u64, slice: Slice, share: Share) -> (u64, Option<Arc<RunningHash>>) {
        self.unsealed_rows += u64::from(share.count);
        let contents = self.account(segment, &Listing { slice, share, summary: None });
        (contents.count(), contents.set_hash.clone())
    }

    pub fn usage(&self, segment: u64) -> Usage {
        self.segments[&segment].usage
    }

    /// Puts a sealed segment in the place of the open one with the same rows.
    pub fn seal(&mut self, sealed: Arc<Segment>) {
        self.edition.advance();
        let (number, filed) = (sealed.number(), self.filed_mut(sealed.number()));
        let (open, count) = (std::mem::replace(&mut filed.segment, sealed), filed.usage.rows);
        self.unsealed_rows -= count;
        self.recent_rows.extend(open.finished_rows().map(|rows| (number, rows)));
        self.keep_rows(self.rows_wanted);
        self.recent_rows.get(&number).inspect(|rows| self.segments[&number].segment.set_kept_rows(rows));
    }

    /// From now on, keeps the newest so many in memory, and the rest of their segments.
    pub fn keep_rows(&mut self, wanted: u64) {
        self.rows_wanted = wanted;
        let without_oldest =
            |it: &Self| it.recent_rows.keys().skip(1).map(|&number| it.usage(number).rows).sum::<u64>();
        while self.unsealed_rows + without_oldest(self) >= wanted && self.recent_rows.pop_first().is_some() {
            self.edition.advance();
        }
    }

    /// Puts the same segment, under another name, in its place.
    pub fn rename(&mut self, renamed: Arc<Segment>) {
        self.filed_mut(renamed.number()).segment = renamed.clone();
    }

    /// Puts a rewritten segment in the place of its original, and returns how many transactions damage has cost.
    ///
    /// Those before `copied_from` were left out as dead, and are not counted even if the clock has been put back since.
    pub fn replace(&mut self, rewritten: Arc<Segment>, listings: &[Listing], copied_from: Slice) -> u64 {
        let number = rewritten.number();
        let was_damaged = self.repairs.contains(number);
        let shares = self.take_out(number);
        self.insert(rewritten, listings, 0);
        // It may have records that could not be found in the original when the shortcuts were built.
        self.filters.forget_segment(number);
        self.locators.retain(|slice| listings.binary_search_by_key(slice, |listing| listing.slice).is_err());
        let losses = self.note_losses(shares, listings);
        let lost = losses.iter().filter(|(slice, _)| *slice >= copied_from).map(|(_, count)| u64::from(*count)).sum();
        if lost > 0 {
            self.stats.damage_found += u64::from(!was_damaged);
            self.note_gap(number);
        }
        lost
    }

    /// Forgets a segment whose file is gone.
    pub fn remove(&mut self, number: u64) {
        let shares = self.take_out(number);
        self.note_losses(shares, &[]);
        self.filters.forget_segment(number);
        self.locators.retain(|slice| self.slices.contains_key(slice));
    }

    /// Moves the floor, up or down.
    pub fn hide_before(&mut self, floor: Slice) {
        let is_rising = floor > self.floor;
        let passed = self.slices.range(self.floor.min(floor)..self.floor.max(floor));
        for (&slice, contents) in passed {
            for (_, share) in &contents.shares {
                if is_rising { self.stats.subtract(share) } else { self.stats.add(share) }
            }
            self.bygones.add(slice, self.summary(slice));
        }
        self.bygones.forget_from(floor);
        self.floor_falls += u64::from(floor < self.floor);
        self.floor = floor;
        self.ancestry.note_floor(floor);
        self.keep_from(self.kept_from.min(floor));
    }

    pub fn expire_before(&mut self, slice: Slice) {
        self.hide_before(self.floor.max(slice));
        self.keep_from(self.kept_from.max(slice));
        self.lost.expire_before(slice);
    }

    /// Notes that a segment needs rewriting. False if that is known, or has been done since the caller took it.
    pub fn mark_damaged(&mut self, segment: &Segment) -> bool {
        let news = self.current(segment).is_some() && self.repairs.add(segment.number());
        if news {
            self.note_damage(segment.number());
        }
        news
    }

    /// Whether a stream may step over the damage that it has found in a segment, rather than [wait](crate::repairs).
    pub fn may_step_over(&mut self, segment: &Segment, spot: Spot) -> bool {
        let number = segment.number();
        self.note_spot(number, spot);
        self.current(segment).is_some() && self.repairs.first_overdue_from(number) == Some(number)
    }

    /// Makes a segment's repair overdue if it is time, and then has damage that is new to it begin the check anew.
    pub fn note_spot(&mut self, number: u64, spot: Spot) {
        if self.repairs.stop_awaiting(number, spot) {
            // This also voids the steps that are under way, which have begun without a debt.
            self.ancestry.note_gap(number);
        }
    }

    /// Counts damage, which may have left no segment to mark.
    pub fn note_damage(&mut self, number: u64) {
        self.stats.damage_found += 1;
        self.note_gap(number);
    }

    pub fn note_gap(&mut self, number: u64) {
        self.note_closed_gap(number);
        self.ancestry.note_gap(number);
    }

    /// The same for one that no longer bears on the order of parents.
    pub fn note_closed_gap(&mut self, number: u64) {
        self.stats.damaged_before = self.stats.damaged_before.max(crate::record::Position::new(number + 1, 0).0);
        self.ancestry.has_had_gap = true;
    }

    /// Returns whether the disk was thought to be readable until now.
    pub fn note_failed_read(&mut self, segment: &Segment, error: &ReadError) -> bool {
        let was_readable = self.is_readable();
        if self.current(segment).is_some() {
            self.failed_reads.insert(segment.number(), error.clone());
        }
        was_readable && !self.is_readable()
    }

    pub fn failed_reads(&self) -> Vec<(Arc<Segment>, ReadError)> {
        self.failed_reads.iter().map(|(number, error)| (self.segments[number].segment.clone(), error.clone())).collect()
    }

    pub fn forget_failed_read(&mut self, number: u64) {
        self.failed_reads.remove(&number);
    }

    pub fn is_readable(&self) -> bool {
        self.failed_reads.is_empty()
    }

    /// Whether a segment is damaged, or may have a bad sector.
    pub fn needs_repair(&self, number: u64) -> bool {
        self.failed_reads.contains_key(&number) || self.is_damaged(number)
    }

    pub fn is_damaged(&self, number: u64) -> bool {
        self.repairs.contains(number)
    }

    pub fn has_damaged_segment(&self) -> bool {
        !self.repairs.is_empty()
    }

    /// Whether what the pool holds is about to change, for worse or for better.
    pub fn is_mending(&self) -> bool {
        self.has_damaged_segment() || self.salvage.is_under_way
    }

    pub fn quarantined_bytes(&self) -> u64 {
        self.quarantined_bytes
    }

    pub fn has_quarantined_files(&self) -> bool {
        self.quarantined_bytes > 0
    }

    /// Returns whether that is a change.
    pub fn set_foreign_files(&mut self, count: u64) -> bool {
        std::mem::replace(&mut self.stats.foreign_files, count) != count
    }

    pub fn set_quarantined_bytes(&mut self, bytes: u64) {
        self.stats.disk_bytes += bytes;
        self.stats.disk_bytes -= std::mem::replace(&mut self.quarantined_bytes, bytes);
    }

    /// Has the owner told of a slice that has gained something by salvage, as it is of a loss.
    pub fn note_salvaged(&mut self, slice: Slice) {
        self.damaged_slices.insert(slice);
    }

    pub fn has_damaged_slices(&self) -> bool {
        !self.damaged_slices.is_empty()
    }

    pub fn take_damaged_slices(&mut self) -> Vec<Slice> {
        std::mem::take(&mut self.damaged_slices).into_iter().collect()
    }

    pub fn set_writing(&mut self, number: u64) {
        self.writing = number;
    }

    /// Oldest first.
    pub fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.values().map(|filed| &filed.segment)
    }

    /// The segments that the writer is done with, oldest first.
    pub fn finished(&self) -> impl Iterator<Item = &Filed> {
        self.segments.range(..self.writing).map(|(_, filed)| filed)
    }

    pub fn first_finished_from(&self, number: u64) -> Option<Arc<Segment>> {
        self.first_segment_from(number).filter(|segment| segment.number() < self.writing)
    }

    /// The segment that the writer is in.
    pub fn unfinished(&self) -> Option<Arc<Segment>> {
        self.segment(self.writing)
    }

    pub fn segment(&self, number: u64) -> Option<Arc<Segment>> {
        self.segments.get(&number).map(|filed| filed.segment.clone())
    }

    pub fn first_segment_from(&self, number: u64) -> Option<Arc<Segment>> {
        self.segments.range(number..).next().map(|(_, filed)| filed.segment.clone())
    }

    /// The segments that hold part of a slice, oldest first, and how many transactions they hold of it.
    pub fn holders(&self, slice: Slice) -> (Vec<Arc<Segment>>, u64) {
        let Some(contents) = self.kept(slice) else { return (Vec::new(), 0) };
        (contents.shares.iter().map(|(number, _)| self.segments[number].segment.clone()).collect(), contents.count())
    }

    pub fn reach_of(&self, segment: u64) -> Reach {
        let reached = self
            .slices
            .range(self.kept_from..)
            .filter(|(_, it)| it.shares.iter().any(|(number, _)| *number == segment));
        reached.map(|(&slice, _)| (slice, self.summary(slice))).collect()
    }

    /// The segments that may hold a transaction, newest first, since that is where a parent most likely is.
    pub fn candidates(&self, id: &TransactionId) -> SmallVec<[Arc<Segment>; 4]> {
        let Some(contents) = self.kept(id.slice()) else { return SmallVec::new() };
        let locator = self.locators.get(id.slice());
        let is_beyond_locator = |number: &u64| locator.is_none_or(|locator| *number >= locator.end);
        let newer = contents.shares.iter().rev().map(|(number, _)| *number).take_while(is_beyond_locator);
        let numbers = newer.chain(locator.into_iter().flat_map(|locator| locator.segments(id)));
        numbers.filter(|&number| !self.filters.rule_out(id, number)).filter_map(|number| self.segment(number)).collect()
    }

    pub fn elsewhere(&self, slice: Slice, active: u64) -> Elsewhere {
        let shares = self.kept(slice).map_or(&[][..], |contents| &contents.shares);
        let mut newest_first = shares.iter().rev().map(|&(number, _)| number).filter(|&number| number != active);
        let rows_of =
            |number| self.recent_rows.get(&number).cloned().or_else(|| self.segments[&number].segment.finished_rows());
        let in_memory = SmallVec::from_iter(newest_first.clone().map_while(rows_of));
        let newest_on_disk = newest_first.nth(in_memory.len());
        let locator = |newest| self.locators.get(slice).filter(|locator| newest < locator.end).cloned();
        let on_disk =
            newest_on_disk.map_or(OnDisk::Nowhere, |it| locator(it).map_or(OnDisk::Anywhere, OnDisk::Located));
        Elsewhere { in_memory, on_disk }
    }

    /// Counts indexes that a look-up reads in vain. Once that pays for a shortcut, says what to build.
    pub fn waste_reads(&mut self, slice: Slice, reads: u64) -> Option<Shortcut> {
        let contents = self.slices.get(&slice)?;
        let is_stuffed = contents.count() > SLICE_ROWS_MAX;
        let is_to_read = |number: u64| number < self.writing && !(is_stuffed && self.filters.has(slice, number));
        let to_read = contents.shares.iter().filter(|(number, _)| is_to_read(*number));
        self.locators.waste(slice, reads, to_read.clone().map(|(_, share)| share)).then_some(())?;
        let segments = to_read.map(|(number, share)| (self.segments[number].segment.clone(), share.count as usize));
        Some(match is_stuffed {
            true => Shortcut::Filters(segments.collect()),
            false => Shortcut::Locator(segments.map(|(segment, _)| segment).collect()),
        })
    }

    /// This and the next keep nothing that was built from a file that has been replaced since.
    pub fn set_filter(&mut self, slice: Slice, segment: &Segment, filter: Filter) {
        if self.current(segment).is_some() {
            self.filters.insert(slice, segment.number(), filter);
        }
    }

    pub fn set_locator(&mut self, slice: Slice, segments: &[Arc<Segment>], locator: Locator) {
        if segments.iter().all(|segment| self.current(segment).is_some()) {
            self.locators.insert(slice, locator);
            self.edition.advance();
        }
    }

    /// The first that holds anything and is not hidden.
    pub fn first_slice_from(&self, slice: Slice) -> Option<Slice> {
        self.first_kept_from(slice.max(self.floor))
    }

    pub fn first_kept_from(&self, slice: Slice) -> Option<Slice> {
        self.slices.range(slice.max(self.kept_from)..).next().map(|(slice, _)| *slice)
    }

    pub fn last_kept_before(&self, slice: Slice) -> Option<Slice> {
        self.slices.range(..slice).next_back().map(|(slice, _)| *slice).filter(|&slice| slice >= self.kept_from)
    }

    pub fn is_hidden(&self, slice: Slice) -> bool {
        slice < self.floor
    }

    /// The first slice from which on nothing is listed, hidden or not.
    pub fn end(&self) -> Slice {
        self.slices.last_key_value().map_or(Slice(0), |(slice, _)| slice.next())
    }

    pub fn count(&self, slice: Slice) -> u64 {
        self.kept(slice).map_or(0, Contents::count)
    }

    pub fn summary(&self, slice: Slice) -> Option<Summary> {
        let contents = self.kept(slice)?;
        let summary = contents.summary.or_else(|| Some(contents.set_hash.as_ref()?.summary()));
        summary.filter(|summary| summary.count == contents.count())
    }

    /// The one that a [summary](Self::summary) would come from.
    pub fn set_hash(&self, slice: Slice) -> Option<Arc<RunningHash>> {
        self.kept(slice).filter(|contents| contents.summary.is_none())?.set_hash.clone()
    }

    /// Keeps what has been computed of a slice with so many members, unless that has changed meanwhile.
    pub fn keep_summary(
        &mut self,
        slice: Slice,
        count: u64,
        summary: Option<Summary>,
        set_hash: Option<Arc<RunningHash>>,
    ) {
        if let Some(contents) = self.slices.get_mut(&slice).filter(|contents| contents.count() == count) {
            (contents.summary, contents.set_hash) = (summary, set_hash);
        }
    }

    pub fn floor(&self) -> Slice {
        self.floor
    }

    pub fn kept_from(&self) -> Slice {
        self.kept_from
    }

    /// Whether it keeps nothing, hidden or not.
    pub fn is_empty(&self) -> bool {
        self.slices.range(self.kept_from..).next().is_none()
    }

    /// The newest slice that has something to hide.
    pub fn last_hidden(&self) -> Option<Slice> {
        self.slices.range(..self.floor).next_back().map(|(slice, _)| *slice)
    }

    /// Each hidden slice from this one on, dead or not, with each segment that it lies in.
    pub fn expired_shares_from(&self, slice: Slice) -> impl Iterator<Item = (Slice, u64)> {
        let hidden = self.slices.range(slice.min(self.floor)..self.floor);
        hidden.flat_map(|(&slice, contents)| contents.shares.iter().map(move |(segment, _)| (slice, *segment)))
    }

    /// The newest hidden slice that reaches into a segment.
    pub fn last_slice_in(&self, segment: u64) -> Option<Slice> {
        self.expired_shares_from(Slice(0)).filter(|&(_, holder)| holder == segment).map(|(slice, _)| slice).last()
    }

    pub fn size(&self) -> u64 {
        self.stats.disk_bytes
    }

    /// The bytes of what is hidden but kept, and of the segments that are about to be deleted, as when that has just ended.
    pub fn kept_for_peers(&self) -> u64 {
        let dead = self.finished().filter(|filed| filed.usage.alive == 0).map(|filed| filed.usage.size);
        self.size_of(self.kept_from..self.floor) + dead.sum::<u64>()
    }

    /// The bytes that these slices take.
    pub fn size_of(&self, slices: Range<Slice>) -> u64 {
        self.slices.range(slices).flat_map(|(_, contents)| &contents.shares).map(|(_, share)| share.disk_bytes()).sum()
    }

    pub fn unsealed_rows(&self) -> u64 {
        self.unsealed_rows
    }

    pub fn stats(&self) -> Stats {
        Stats { segments: self.segments.len() as u64, ..self.stats }
    }

    /// The accounts of a segment, unless its file has been replaced since the caller took it.
    fn current(&mut self, segment: &Segment) -> Option<&mut Filed> {
        self.segments.get_mut(&segment.number()).filter(|filed| filed.segment.shares_file_with(segment))
    }

    fn kept(&self, slice: Slice) -> Option<&Contents> {
        self.slices.get(&slice).filter(|_| slice >= self.kept_from)
    }

    fn filed_mut(&mut self, number: u64) -> &mut Filed {
        self.segments.get_mut(&number).expect("a segment stays while it is written or any slice has a share in it")
    }
}
