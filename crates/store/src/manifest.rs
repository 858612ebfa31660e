//! What the folder ought to hold, so that a segment cannot be emptied or removed unnoticed, nor another file pass for one.
//!
//! Each finished segment has an *entry*: a file whose name gives the name of the segment's file and how many transactions
//! it holds. Unlike a list in one file, entries cannot be torn, and can be dropped on a full disk, which is when deleting
//! matters most. The segment that is still being written is vouched for by the watermark instead.
//!
//! Whoever removes a segment may take its entry along, since their names begin alike. So one more file, the
//! [roll](crate::roll), lists the numbers of all finished segments.
//!
//! A segment is entered in either only once it is synced. A new name is entered before a file has it, and the old entry goes
//! after the old file. Before a segment is deleted, its entry durably says that it has expired. So no crash looks like a
//! loss, or leaves a file that the store takes for somebody else's.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, io};

use bytes::{Buf, BufMut};

use crate::expired::Cleared;
use crate::folder::{self, SegmentName, WATERMARK};
use crate::limits::{SEGMENT_SIZE_MAX, SEGMENTS_UNWRITTEN_MAX};
use crate::prepared::{self, SECTOR};
use crate::record::{Checksum, Position};
use crate::roll::{self, ROLL};
use crate::runs::Runs;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw};

const SUFFIX: &str = ".count";
const EXPIRED: &str = "expired";

/// How much of the newest segment is known to be synced.
///
/// It tells damage from a torn tail. It is synced after the records that it covers and before they are
/// acknowledged, so nothing beyond it was ever promised, except in the [prepared] space that it names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Watermark {
    pub segment: u64,
    pub offset: u32,
    /// Where the prepared space ends, at the end of a sector. Zero if there is none.
    pub prepared: u32,
}

impl Watermark {
    pub const SIZE: usize = 16;

    pub fn at(segment: u64, offset: u32) -> Self {
        Self { segment, offset, prepared: 0 }
    }

    pub fn encode(self, checksum: Checksum) -> Vec<u8> {
        let mut bytes = Vec::new();
        checksum.append(0, &mut bytes, |fields| {
            fields.put_uint((self.prepared / SECTOR).into(), 3);
            fields.put_uint(self.segment, 5);
            fields.put_u32(self.offset);
        });
        bytes
    }

    pub fn read(file: &dyn File, checksum: Checksum, unreadable: &mut Unreadable) -> Option<Self> {
        let mut bytes = [0; Self::SIZE];
        unreadable.read_around(file, 0, &mut bytes);
        let mut fields = checksum.verify(0, &bytes)?;
        let prepared = (fields.get_uint(3) * u64::from(SECTOR)).min(2 * SEGMENT_SIZE_MAX) as u32;
        Some(Self { prepared, segment: fields.get_uint(5), offset: fields.get_u32() })
    }
}

/// The segments that a folder has, against those that it should.
pub(crate) struct Manifest {
    /// The file of each that has one.
    pub present: BTreeMap<u64, SegmentName>,
    /// Earlier forms of those, which a crash has kept from being removed.
    pub superseded: Vec<SegmentName>,
    /// Files that nothing lists, but that may be the store's own. Those are damage, and not foreign.
    pub unlisted: Vec<SegmentName>,
    /// The watermark and the roll, if it takes more than a crash or a full disk to explain them. That may hide a loss.
    pub damaged: Vec<&'static str>,
    pub cleared: Cleared,
    /// For each segment, the one that counts comes first.
    entries: BTreeMap<u64, Vec<Entry>>,
    /// Those that were being deleted.
    pub expired: BTreeSet<u64>,
    /// Empty if it is damaged.
    roll: BTreeSet<u64>,
    /// `None` if it is damaged, or cannot be read.
    watermark: Option<Watermark>,
}

impl Manifest {
    pub fn read(disk: &dyn Disk, checksum: Checksum, watermark: Option<Watermark>) -> io::Result<Self> {
        let (names, runs, roll) = (disk.list()?, Runs::list(disk, 0)?, roll::Found::read(disk));
        let files = names.iter().filter(|name| !folder::is_quarantined_in_place(name, &names));
        let files: BTreeSet<_> = files.filter_map(|name| SegmentName::parse(name)).collect();
        let (mut listed, mut entries) = (list(disk)?, BTreeMap::<_, Vec<_>>::new());
        // A crash can leave the files from both before and after a rewrite. The lower count, which is newer, wins.
        listed.sort_by_key(|it| (!files.contains(&it.file), it.count.unwrap_or(u32::MAX), it.file.tag.is_none()));
        listed.iter().for_each(|&entry| entries.entry(entry.file.number).or_default().push(entry));
        let expired = listed.iter().filter(|it| it.count.is_none()).map(|it| it.file.number).collect();
        let (present, superseded, unlisted, damaged) = Default::default();
        let (cleared, enrolled) = (Cleared::among(&names), roll.numbers(checksum));
        let is_whole = enrolled.is_some() && watermark.is_some();
        let mut manifest = Self {
            present,
            superseded,
            unlisted,
            damaged,
            cleared,
            entries,
            expired,
            roll: enrolled.unwrap_or_default(),
            watermark,
        };

        let growing = manifest.growing(&files, runs.last_start());
        for &file in &files {
            match manifest.entries.get(&file.number) {
                Some(entries) if entries[0].file == file => _ = manifest.present.insert(file.number, file),
                Some(entries) if entries.iter().any(|it| it.file == file) => manifest.superseded.push(file),
                None if manifest.roll.contains(&file.number) || growing.contains(&Some(file)) => {
                    manifest.present.insert(file.number, file);
                }
                _ => {}
            }
        }
        let has_had_loss = folder::tell_of_loss(&names);
        let may_be_own =
            |file: &SegmentName| !is_whole || !has_had_loss && manifest.is_unaccounted_for(file.number, &runs);
        let strays = files.into_iter().filter(|file| !manifest.present.contains_key(&file.number));
        manifest.unlisted = strays.filter(may_be_own).collect();

        // The first run writes both before it makes any other file.
        let has_run =
            runs.last_start().is_some() || !manifest.present.is_empty() || watermark.is_some_and(|it| it.segment > 0);
        let verdicts = [(WATERMARK, watermark.is_none()), (ROLL, manifest.cannot_explain(&roll, checksum))];
        manifest.damaged = verdicts.iter().filter(|(_, is_damaged)| has_run && *is_damaged).map(|it| it.0).collect();
        Ok(manifest)
    }

    /// Whether a run began with this segment or went on to it, and expiry has not come so far.
    fn is_unaccounted_for(&self, segment: u64, runs: &Runs) -> bool {
        let (previous, cleared) = (segment.saturating_sub(1), self.cleared.last_segment());
        let was_begun = runs.began_with(segment) || self.entries.contains_key(&previous) || cleared == Some(previous);
        was_begun && Some(segment) > cleared
    }

    /// Those that were being deleted may or may not have been struck from it.
    fn cannot_explain(&self, roll: &roll::Found, checksum: Checksum) -> bool {
        let present: BTreeSet<_> = self.present.keys().copied().collect();
        [&present | &self.expired, &present - &self.expired].iter().all(|segments| roll.is_damaged(checksum, segments))
    }

    /// The file that was being written when the last run ended. The watermark names it, unless that is damaged or out of
    /// date. Then it is the first that follows both the finished segments and the start of the last run.
    fn growing(&self, files: &BTreeSet<SegmentName>, last_start: Option<u64>) -> [Option<SegmentName>; 2] {
        let last_finished = self.entries.keys().last().max(self.roll.last());
        let first = last_finished.map(|last| last + 1).max(last_start).unwrap_or(0);
        let synced = self.watermark.map(|watermark| watermark.segment);
        let named = synced.map(SegmentName::growing).filter(|file| files.contains(file));
        // Those in between may have expired.
        let numbers = first..synced.map_or(u64::MAX, |synced| first.max(synced) + SEGMENTS_UNWRITTEN_MAX);
        let next = files.iter().copied().find(|file| file.tag.is_none() && numbers.contains(&file.number));
        [named, next.filter(|_| named.is_none_or(|named| named.number < first))]
    }

    /// Whether this file is the store's own.
    pub fn lists(&self, file: SegmentName) -> bool {
        self.is_present(file) || self.superseded.contains(&file)
    }

    /// Whether it is the form of its segment that counts.
    pub fn is_present(&self, file: SegmentName) -> bool {
        self.present.get(&file.number) == Some(&file)
    }

    /// A number that no segment with a file lies before.
    pub fn oldest(&self) -> u64 {
        self.present.keys().next().copied().unwrap_or(0)
    }

    pub fn newest(&self) -> Option<u64> {
        self.present.keys().last().copied()
    }

    pub fn has_watermark(&self) -> bool {
        self.watermark.is_some()
    }

    /// Nothing from this position on has had an OK, if the watermark is there to tell.
    pub fn confirmed_before(&self) -> Option<Position> {
        self.watermark.map(|it| Position::new(it.segment, it.offset.max(it.prepared)))
    }

    /// That of a finished segment.
    pub fn entry(&self, segment: u64) -> Option<Entry> {
        self.entries.get(&segment).map(|entries| entries[0])
    }

    /// How many transactions a finished segment should hold.
    pub fn count(&self, segment: u64) -> Option<u32> {
        self.entry(segment)?.count
    }

    /// Whether a file whose index has so many rows is another than the one that was entered.
    pub fn contradicts(&self, segment: u64, rows: u32) -> bool {
        self.count(segment).is_some_and(|listed| listed != rows)
    }

    /// Whether a crash has left another entry beside the one that counts.
    pub fn has_outdated_entry(&self, segment: u64) -> bool {
        self.entries.get(&segment).is_some_and(|entries| entries.len() > 1)
    }

    /// The watermark, if it names this segment.
    pub fn watermark_in(&self, segment: u64) -> Option<Watermark> {
        self.watermark.filter(|watermark| watermark.segment == segment)
    }

    /// If this is the segment that was being written, how much of its `size` must be intact. Only it can have a torn end,
    /// and only the watermark can show that it has.
    pub fn synced(&self, file: &dyn File, checksum: Checksum, size: u32) -> Option<u32> {
        let (segment, own) = (checksum.segment(), self.watermark_in(checksum.segment()));
        let was_being_written = (own.is_some() || self.newest() == Some(segment)) && self.count(segment).is_none();
        was_being_written.then(|| match own {
            Some(it) if it.prepared > it.offset => prepared::synced_until(file, checksum, it.offset..it.prepared),
            Some(it) => it.offset,
            None if self.has_watermark() => 0,
            None => size,
        })
    }

    /// Whether something with a checksum by the pool's secret speaks of this segment. If not, and nothing in its file is
    /// intact either, it may be the secret that is wrong.
    pub fn vouches_for(&self, segment: u64) -> bool {
        self.roll.contains(&segment) || self.watermark.is_some_and(|watermark| watermark.segment == segment)
    }

    /// The segments that should have a file and have none, each with what that has cost if that is known.
    pub fn missing(&self) -> BTreeMap<u64, Option<Flaw>> {
        let is_absent = |segment: &u64| !self.present.contains_key(segment) && !self.expired.contains(segment);
        // A segment is deleted only once there is a newer one.
        let unfinished = self.watermark.filter(|it| it.offset > 0 && self.newest() < Some(it.segment));
        let unfinished = unfinished.map(|it| (it.segment, Some(Flaw::LostBytes(it.offset.into()))));
        let loss = |segment| self.count(segment).map(|count| Flaw::LostTransactions(count.into()));
        let enrolled = self.roll.iter().copied().filter(is_absent).map(|segment| (segment, None));
        let finished = self.entries.keys().copied().filter(is_absent).map(|segment| (segment, loss(segment)));
        enrolled.chain(unfinished).chain(finished).collect()
    }
}

/// What the manifest says of one file. None of the methods that change that syncs the folder.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Entry {
    pub file: SegmentName,
    /// `None` once it has expired, so that it may or may not be there.
    count: Option<u32>,
}

impl Entry {
    pub fn new(file: SegmentName, count: u32) -> Self {
        Self { file, count: Some(count) }
    }

    /// Enters it beside any others of its segment.
    pub fn add(self, disk: &dyn Disk) -> io::Result<()> {
        let name = self.to_string();
        // Its name says all that counts, so one that cannot be opened will do.
        if disk.list()?.contains(&name) { Ok(()) } else { disk.create(&name).map(drop) }
    }

    /// Enters it in their place.
    pub fn set(self, disk: &dyn Disk) -> io::Result<()> {
        self.add(disk).and_then(|()| remove_entries(disk, |it| it.file.number == self.file.number && it != self))
    }

    fn parse(name: &str) -> Option<Self> {
        let (stem, count) = name.strip_suffix(SUFFIX)?.rsplit_once('-')?;
        let entry = Self { file: SegmentName::from_stem(stem)?, count: count.parse().ok() };
        (entry.to_string() == name).then_some(entry)
    }
}

/// The name of its own file, which [may say](crate::times) when the segment was written.
impl fmt::Display for Entry {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}{SUFFIX}", self.file.stem(), self.count.map_or(EXPIRED.into(), |count| count.to_string()))
    }
}

/// Says that a segment has expired. The folder is not synced.
pub(crate) fn begin_deletion(disk: &dyn Disk, file: SegmentName) -> io::Result<()> {
    let expired = Entry { file, count: None };
    // Renaming works even where no file can be made.
    match list(disk)?.into_iter().find(|entry| entry.file == file) {
        Some(entry) if entry != expired => disk.rename(&entry.to_string(), &expired.to_string()),
        _ => expired.add(disk),
    }
}

/// Removes a segment's entries, and their [spare](folder::shares). The folder is not synced.
pub(crate) fn strike(disk: &dyn Disk, segment: u64) -> io::Result<()> {
    // One that stays is only a small file too many.
    let _ = disk.remove(&folder::shares::spare_name(segment));
    remove_entries(disk, |entry| entry.file.number == segment)
}

/// Whether a pool's log may reach as far as this, by the names and sizes of its files. What cannot be read may.
pub fn may_reach(disk: &dyn Disk, entry: &tidewire_transaction::Entry) -> bool {
    let position = crate::record::Position(entry.position);
    let reaches = |name: &String| {
        let Some(file) = SegmentName::parse(name).filter(|it| it.number == position.segment()) else { return false };
        let size = disk.open(name).and_then(|it| it.size()).unwrap_or(u64::MAX);
        // A copy of a pool that is in use ends in filler, which repeats four bytes.
        let mut start = [0; 32];
        let is_read = disk.open(name).and_then(|it| it.read(position.origin().into(), &mut start)).is_ok();
        let is_filler = is_read && start != [0; 32] && start[4..] == start[..28];
        file.tag.is_some() || size > u64::from(position.origin()) + u64::from(entry.size) && !is_filler
    };
    disk.list().map_or(true, |names| names.iter().any(reaches))
}

/// The files that have an entry.
pub(crate) fn entered(disk: &dyn Disk) -> io::Result<BTreeSet<SegmentName>> {
    Ok(list(disk)?.into_iter().map(|entry| entry.file).collect())
}

pub(crate) fn is_entry(name: &str) -> bool {
    Entry::parse(name).is_some()
}

fn remove_entries(disk: &dyn Disk, is_to_go: impl Fn(Entry) -> bool) -> io::Result<()> {
    list(disk)?.into_iter().filter(|&entry| is_to_go(entry)).try_for_each(|entry| disk.remove(&entry.to_string()))
}

fn list(disk: &dyn Disk) -> io::Result<Vec<Entry>> {
    Ok(disk.list()?.iter().filter_map(|name| Entry::parse(name)).collect())
}
