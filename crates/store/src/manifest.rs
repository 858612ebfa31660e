//! What the folder ought to hold, so that a segment cannot be emptied or removed unnoticed.
//!
//! Each finished segment has an *entry*: an empty file whose name gives the segment's number and how many transactions
//! it holds. Unlike a list in one file, entries cannot be torn, and can be dropped on a full disk, which is when deleting
//! matters most. The segment that is still being written is vouched for by the watermark instead.
//!
//! An entry is made only once its segment is synced, and is durably gone before the segment is deleted. So no crash
//! looks like a loss.

use std::collections::BTreeMap;
use std::io;

use crate::record::Position;
use crate::{Disk, Flaw};

const SUFFIX: &str = ".count";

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
    watermark: Option<Watermark>,
}

impl Manifest {
    pub fn read(disk: &dyn Disk, present: Vec<u64>, watermark: Option<Watermark>) -> io::Result<Self> {
        let mut entries = list(disk)?;
        // A crash can leave the entries from both before and after a rewrite. The lower count, which is newer, wins.
        entries.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.count));
        Ok(Self { present, counts: entries.iter().map(|entry| (entry.segment, entry.count)).collect(), watermark })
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

    /// The segments that should have a file and have none, each with what that has cost.
    pub fn missing(&self) -> BTreeMap<u64, Flaw> {
        // A segment is deleted only once there is a newer one.
        let unfinished = self.watermark.filter(|watermark| self.present.last() < Some(&watermark.segment));
        let unfinished = unfinished.map(|watermark| (watermark.segment, Flaw::LostBytes(watermark.offset.into())));
        let finished = self.counts.iter().filter(|(segment, _)| self.present.binary_search(segment).is_err());
        let finished = finished.map(|(&segment, &count)| (segment, Flaw::LostTransactions(count.into())));
        unfinished.into_iter().chain(finished).collect()
    }
}

/// Says how many transactions a finished segment holds, or with `None` that it may go. The folder is not synced.
pub(crate) fn set_count(disk: &dyn Disk, segment: u64, count: Option<u32>) -> io::Result<()> {
    if let Some(count) = count {
        disk.create(&Entry { segment, count }.name())?;
    }
    let mut outdated = list(disk)?.into_iter().filter(|entry| entry.segment == segment && Some(entry.count) != count);
    outdated.try_for_each(|entry| disk.remove(&entry.name()))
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
