//! What the folder ought to hold, so that a segment cannot be emptied or removed unnoticed.
//!
//! Each finished segment has an *entry*: a file whose name gives the segment's number and how many transactions
//! it holds. Unlike a list in one file, entries cannot be torn, and can be dropped on a full disk, which is when deleting
//! matters most. The segment that is still being written is vouched for by the watermark instead.
//!
//! Whoever removes a segment may take its entry along, since their names begin alike. So one more file, the *roll*, lists
//! the numbers of all finished segments. It is overwritten in place, and one that is torn counts as empty.
//!
//! A segment is entered in either only once it is synced, and is durably gone from both before it is deleted. So no
//! crash looks like a loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::BufMut;

use crate::record::{Checksum, Position};
use crate::runs::Runs;
use crate::{Disk, DiskError, File, Flaw};

pub(crate) const SUFFIX: &str = ".count";
/// Far more than any pool's roll takes.
const ROLL_SIZE_MAX: u64 = 1 << 20;

/// How much of the newest segment is known to be synced.
///
/// It tells damage from a torn tail. It is synced after the records that it covers and before they are
/// acknowledged, so nothing beyond it was ever promised.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Watermark {
    pub segment: u64,
    pub offset: u32,
}

/// The segments that a folder has, against those that it should.
pub(crate) struct Manifest {
    /// Those that have a file, oldest first.
    pub present: Vec<u64>,
    counts: BTreeMap<u64, u32>,
    /// The same but for a rewrite that a crash interrupted, which may not have replaced the file.
    counts_max: BTreeMap<u64, u32>,
    /// This and the next are `None` if they are damaged.
    roll: Option<BTreeSet<u64>>,
    watermark: Option<Watermark>,
    /// The segment that the last run began with.
    last_start: Option<u64>,
}

impl Manifest {
    pub fn read(
        disk: &dyn Disk,
        present: Vec<u64>,
        roll: Option<BTreeSet<u64>>,
        watermark: Option<Watermark>,
    ) -> io::Result<Self> {
        let mut entries = list(disk)?;
        // A crash can leave the entries from both before and after a rewrite. The lower count, which is newer, wins.
        entries.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.count));
        let counts = entries.iter().map(|entry| (entry.segment, entry.count)).collect();
        let counts_max = entries.iter().rev().map(|entry| (entry.segment, entry.count)).collect();
        let last_start = Runs::list(disk, 0)?.last_start();
        Ok(Self { present, counts, counts_max, roll, watermark, last_start })
    }

    /// How many transactions a finished segment should hold.
    pub fn count(&self, segment: u64) -> Option<u32> {
        self.counts.get(&segment).copied()
    }

    /// If this is the segment that was being written, how much of it is known to be synced. Only it can have a torn end.
    pub fn synced(&self, segment: u64) -> Option<u32> {
        let watermark = self.watermark.filter(|watermark| watermark.segment == segment);
        let was_being_written = self.present.last() == Some(&segment) && self.count(segment).is_none();
        was_being_written.then(|| watermark.map_or(0, |watermark| watermark.offset))
    }

    /// Whether a gap that ends at this offset is surely a torn write, so that no record after it was acknowledged.
    pub fn is_torn_at(&self, segment: u64, offset: u32) -> bool {
        self.watermark.is_some() && self.synced(segment).is_some_and(|synced| offset > synced)
    }

    /// Whether a segment that has a file was struck out, as missing or as dead. Streams may have passed its place.
    ///
    /// Each is entered before the next one's file is made or the next run is recorded, so only the newest can have yet to be.
    pub fn was_struck(&self, segment: u64) -> bool {
        let is_entered = match &self.roll {
            Some(roll) => roll.contains(&segment),
            // The first releases kept no manifest.
            None => self.counts.is_empty() || self.counts.contains_key(&segment),
        };
        !is_entered && self.present.last().copied().max(self.last_start) > Some(segment)
    }

    /// Whether the pool may have been writing a segment with this number when the last run ended.
    pub fn may_have_begun(&self, segment: u64) -> bool {
        let follows = |earlier: u64| (earlier..=earlier + 1).contains(&segment);
        self.last_start.is_none_or(|start| start == segment)
            || self.watermark.is_none_or(|watermark| follows(watermark.segment))
            || self.counts.keys().copied().any(follows)
    }

    /// Whether a segment's file has got back records that were struck out, as by being restored from a copy.
    pub fn has_regained(&self, segment: u64, count: u32) -> bool {
        self.counts_max.get(&segment).is_some_and(|&listed| count > listed)
    }

    /// Whether a crash has left the count from before a rewrite beside this one. It would hide what a file regains.
    pub fn has_outdated_entry(&self, segment: u64, count: u32) -> bool {
        self.count(segment) == Some(count) && !self.is_whole(segment, count)
    }

    /// Whether so many records are all that a finished segment can have.
    pub fn is_whole(&self, segment: u64, count: u32) -> bool {
        self.counts_max.get(&segment) == Some(&count)
    }

    /// The segments that should have a file and have none, each with what that has cost if that is known.
    pub fn missing(&self) -> BTreeMap<u64, Option<Flaw>> {
        let is_absent = |segment: &u64| self.present.binary_search(segment).is_err();
        // A segment is deleted only once there is a newer one.
        let unfinished = self.watermark.filter(|it| it.offset > 0 && self.present.last() < Some(&it.segment));
        let unfinished = unfinished.map(|watermark| (watermark.segment, Flaw::LostBytes(watermark.offset.into())));
        let finished = self.counts.iter().filter(|(segment, _)| is_absent(segment));
        let finished = finished.map(|(&segment, &count)| (segment, Flaw::LostTransactions(count.into())));
        let enrolled = self.roll.iter().flatten().copied().filter(is_absent).map(|segment| (segment, None));
        enrolled.chain(unfinished.into_iter().chain(finished).map(|(segment, loss)| (segment, Some(loss)))).collect()
    }
}

/// The numbers on the roll, if it is intact.
pub(crate) fn read_roll(file: &dyn File, checksum: Checksum) -> Option<BTreeSet<u64>> {
    let mut bytes = vec![0; file.size().ok()?.min(ROLL_SIZE_MAX) as usize];
    file.read(0, &mut bytes).ok()?;
    let numbers = checksum.verify(0, &bytes)?.as_chunks().0;
    Some(numbers.iter().copied().map(u64::from_be_bytes).filter(|&it| it < Position::SEGMENT_LIMIT).collect())
}

/// A full disk gets an empty roll, since it must not keep a segment from being deleted.
pub(crate) fn write_roll(file: &dyn File, checksum: Checksum, roll: &BTreeSet<u64>) -> Result<(), DiskError> {
    let mut bytes = Vec::new();
    checksum.append(0, &mut bytes, |fields| roll.iter().for_each(|&segment| fields.put_u64(segment)));
    let size = file.write(0, &bytes).map_or(0, |()| bytes.len());
    file.truncate(size as u64).map_err(DiskError::stalled)?;
    file.sync().map_err(DiskError::failed)
}

/// Says how many transactions a finished segment holds, or with `None` that it may go. The folder is not synced.
pub(crate) fn set_count(disk: &dyn Disk, segment: u64, count: Option<u32>) -> io::Result<()> {
    count.map(|count| add_count(disk, segment, count)).transpose()?;
    let mut outdated = list(disk)?.into_iter().filter(|entry| entry.segment == segment && Some(entry.count) != count);
    outdated.try_for_each(|entry| disk.remove(&entry.name()))
}

/// Enters the count that a segment is about to have, beside the one that it has.
pub(crate) fn add_count(disk: &dyn Disk, segment: u64, count: u32) -> io::Result<()> {
    let name = Entry { segment, count }.name();
    disk.open(&name).or_else(|_| disk.create(&name)).map(drop)
}

/// The file of a segment's entry, which [may say](crate::times) when it was written.
pub(crate) fn open_entry(disk: &dyn Disk, segment: u64, count: u32) -> io::Result<Arc<dyn File>> {
    disk.open(&Entry { segment, count }.name())
}

fn list(disk: &dyn Disk) -> io::Result<Vec<Entry>> {
    Ok(disk.list()?.iter().filter_map(|name| Entry::from_name(name)).collect())
}

struct Entry {
    segment: u64,
    count: u32,
}

impl Entry {
    fn name(&self) -> String {
        format!("{:012}-{}{SUFFIX}", self.segment, self.count)
    }

    fn from_name(name: &str) -> Option<Self> {
        let (segment, count) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        let entry = Self { segment: segment.parse().ok()?, count: count.parse().ok()? };
        (entry.segment < Position::SEGMENT_LIMIT && entry.name() == name).then_some(entry)
    }
}
