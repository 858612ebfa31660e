//! What the folder ought to hold, so that a segment cannot be emptied or removed unnoticed.
//!
//! Each finished segment has an *entry*: a file whose name gives the segment's number and how many transactions
//! it holds. Unlike a list in one file, entries cannot be torn, and can be dropped on a full disk, which is when deleting
//! matters most. The segment that is still being written is vouched for by the watermark instead.
//!
//! Whoever removes a segment may take its entry along, since their names begin alike. So one more file, the
//! [roll](crate::roll), lists the numbers of all finished segments.
//!
//! A segment is entered in either only once it is synced. Before it is deleted, its entry durably says that it has expired.
//! So no crash looks like a loss, nor like a lost file that has come back.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};

use crate::folder::open_if_there;
use crate::history::Signature;
use crate::record::{Checksum, Position};
use crate::roll::ROLL;
use crate::runs::Runs;
use crate::table::Table;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw};

pub(crate) const SUFFIX: &str = ".count";
const EXPIRED: &str = "expired";

/// How much of the newest segment is known to be synced.
///
/// It tells damage from a torn tail. It is synced after the records that it covers and before they are
/// acknowledged, so nothing beyond it was ever promised.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Watermark {
    pub segment: u64,
    pub offset: u32,
}

impl Watermark {
    pub fn encode(self, checksum: Checksum) -> Vec<u8> {
        let mut bytes = Vec::new();
        checksum.append(0, &mut bytes, |fields| {
            fields.put_u64(self.segment);
            fields.put_u32(self.offset);
        });
        bytes
    }

    pub fn read(file: &dyn File, checksum: Checksum, unreadable: &mut Unreadable) -> Option<Self> {
        let mut bytes = [0; 16];
        unreadable.read_around(file, 0, &mut bytes);
        let mut fields = checksum.verify(0, &bytes)?;
        Some(Self { segment: fields.get_u64(), offset: fields.get_u32() })
    }
}

/// The segments that a folder has, against those that it should.
pub(crate) struct Manifest {
    /// Those that have a file, oldest first.
    pub present: Vec<u64>,
    counts: BTreeMap<u64, u32>,
    /// The same but for a rewrite that a crash interrupted, which may not have replaced the file.
    counts_max: BTreeMap<u64, u32>,
    /// Earlier releases have noted none.
    signatures: Vec<Signature>,
    /// Those that were being deleted.
    pub expired: BTreeSet<u64>,
    /// This and the next are `None` if they are damaged.
    roll: Option<BTreeSet<u64>>,
    watermark: Option<Watermark>,
    /// Whether that is for a read that failed.
    pub has_unread_watermark: bool,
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
        let counted = entries.iter().filter_map(|entry| Some((entry.segment, entry.count?)));
        let (counts, counts_max): (BTreeMap<_, _>, _) = (counted.clone().collect(), counted.rev().collect());
        let expired = entries.iter().filter(|entry| entry.count.is_none()).map(|entry| entry.segment).collect();
        let last_start = Runs::list(disk, 0)?.last_start();
        // Only the first releases had no roll at all. The entries stand in for one that says nothing.
        let has_roll = open_if_there(disk, ROLL)?.is_some_and(|file| !matches!(file.size(), Ok(0)));
        let roll = roll.or_else(|| has_roll.then(|| counts.keys().copied().collect()));
        let (signatures, has_unread_watermark) = (Signature::list(disk)?, false);
        Ok(Self { present, counts, counts_max, signatures, expired, roll, watermark, has_unread_watermark, last_start })
    }

    pub fn has_watermark(&self) -> bool {
        self.watermark.is_some()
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
    /// One that the pool cannot have begun has been put there, and counts too.
    pub fn was_struck(&self, segment: u64) -> bool {
        let is_entered = match &self.roll {
            Some(roll) => roll.contains(&segment),
            // The first releases kept no manifest.
            None => self.counts.is_empty() || self.counts.contains_key(&segment),
        };
        !is_entered
            && !self.expired.contains(&segment)
            && (self.present.last().copied().max(self.last_start) > Some(segment) || !self.may_have_begun(segment))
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

    /// Whether a segment's file is that of [another history](crate::history). Give its table if it is sealed.
    pub fn is_replaced(&self, file: &dyn File, checksum: Checksum, table: Option<&Table>) -> bool {
        let (segment, is_own) = (checksum.segment(), |found| self.signatures.contains(&found));
        let is_to_read = self.signatures.iter().any(|it| it.segment == segment && it.is_of_first)
            && !table.is_some_and(|table| is_own(Signature::of_index(segment, table)));
        // A rewrite enters its count first.
        table.is_some_and(|table| Some(table.count()) < self.count(segment))
            || is_to_read && Signature::read(file, checksum).is_some_and(|found| !is_own(found))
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
        let is_absent = |segment: &u64| self.present.binary_search(segment).is_err() && !self.expired.contains(segment);
        // A segment is deleted only once there is a newer one.
        let unfinished = self.watermark.filter(|it| it.offset > 0 && self.present.last() < Some(&it.segment));
        let unfinished = unfinished.map(|watermark| (watermark.segment, Flaw::LostBytes(watermark.offset.into())));
        let finished = self.counts.iter().filter(|(segment, _)| is_absent(segment));
        let finished = finished.map(|(&segment, &count)| (segment, Flaw::LostTransactions(count.into())));
        let enrolled = self.roll.iter().flatten().copied().filter(is_absent).map(|segment| (segment, None));
        enrolled.chain(unfinished.into_iter().chain(finished).map(|(segment, loss)| (segment, Some(loss)))).collect()
    }
}

/// Says that a segment has expired, so that it may or may not have a file. The folder is not synced.
pub(crate) fn begin_deletion(disk: &dyn Disk, segment: u64) -> io::Result<()> {
    let (entries, expired) = (list(disk)?, Entry { segment, count: None }.name());
    let mut names = entries.iter().filter(|entry| entry.segment == segment).map(Entry::name);
    // Renaming works even where no file can be made.
    match names.next() {
        Some(name) if name == expired => Ok(()),
        Some(name) => disk.rename(&name, &expired),
        None => disk.create(&expired).map(drop),
    }
}

/// Says how many transactions a finished segment holds, or with `None` that it may go. The folder is not synced.
pub(crate) fn set_count(disk: &dyn Disk, segment: u64, count: Option<u32>) -> io::Result<()> {
    match count {
        Some(count) => add_count(disk, segment, count)?,
        None => Signature::list(disk)?
            .iter()
            .filter(|it| it.segment == segment)
            .try_for_each(|it| disk.remove(&it.name()))?,
    }
    let is_outdated = |entry: &Entry| entry.segment == segment && (count.is_none() || entry.count != count);
    let mut outdated = list(disk)?.into_iter().filter(is_outdated);
    outdated.try_for_each(|entry| disk.remove(&entry.name()))
}

/// Enters the count that a segment is about to have, beside the one that it has.
pub(crate) fn add_count(disk: &dyn Disk, segment: u64, count: u32) -> io::Result<()> {
    let name = Entry { segment, count: Some(count) }.name();
    open_if_there(disk, &name)?.map_or_else(|| disk.create(&name), Ok).map(drop)
}

/// The file of a segment's entry, which [may say](crate::times) when it was written.
pub(crate) fn open_entry(disk: &dyn Disk, segment: u64, count: u32) -> io::Result<Arc<dyn File>> {
    disk.open(&Entry { segment, count: Some(count) }.name())
}

pub(crate) fn is_entry(name: &str) -> bool {
    Entry::from_name(name).is_some()
}

fn list(disk: &dyn Disk) -> io::Result<Vec<Entry>> {
    Ok(disk.list()?.iter().filter_map(|name| Entry::from_name(name)).collect())
}

struct Entry {
    segment: u64,
    /// `None` once it has expired.
    count: Option<u32>,
}

impl Entry {
    fn name(&self) -> String {
        format!("{:012}-{}{SUFFIX}", self.segment, self.count.map_or(EXPIRED.into(), |count| count.to_string()))
    }

    fn from_name(name: &str) -> Option<Self> {
        let (segment, count) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        let entry = Self { segment: segment.parse().ok()?, count: count.parse().ok() };
        (entry.segment < Position::SEGMENT_LIMIT && entry.name() == name).then_some(entry)
    }
}
