//! The files of a pool: their names, and the small ones that are not segments.

mod cleared;
mod identity;
mod label;
mod misnamed;
mod names;
mod spare;
mod unfinished;

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, Weak};

pub(crate) use self::identity::Identity;
use self::identity::{FORMAT, read_format, sync_files, write_format, write_whole};
use self::names::{parse_partial, quarantined_number};
pub(crate) use self::unfinished::open_segment;
use crate::dropped::Dropped;
use crate::error::POISONED;
use crate::foreign::Owner;
use crate::history::Signature;
use crate::limits::SEGMENTS_UNWRITTEN_MAX;
use crate::manifest::{self, Manifest, Watermark};
use crate::partial::{Fingerprint, PartialName};
use crate::record::{Checksum, Position};
use crate::roll;
use crate::runs::Runs;
use crate::times::Times;
use crate::unreadable::Unreadable;
use crate::{Disk, DiskError, File, OpenError};

pub(crate) const WATERMARK: &str = "synced";
/// Where a file is prepared before it is renamed into place.
const DRAFT: &str = "draft";
const SEGMENT_SUFFIX: &str = ".segment";
/// An empty file that says that a segment has lost records.
const GAP_SUFFIX: &str = ".gap";
/// What the last of those becomes once it is closed.
const CLOSED_GAP: &str = "closed-gap";
const QUARANTINE_SUFFIX: &str = ".quarantined";
const PARTIAL_SUFFIX: &str = ".partial";
const SPARE_SUFFIX: &str = "-spare.partial";
const HOLLOW_SUFFIX: &str = "-hollow.partial";
/// Follows the whole name of a file in quarantine.
const REACH_SUFFIX: &str = ".reach";
const REST_SUFFIX: &str = ".rest";
const FOREIGN_SUFFIX: &str = ".foreign";
/// What a folder has from the start if it is a file system's root.
const LOST_AND_FOUND: &str = "lost+found";

pub(crate) struct Folder {
    disk: Box<dyn Disk>,
    identity: Identity,
    /// Set while `format` is known or suspected not to be as the next run needs it.
    is_format_lost: AtomicBool,
    /// `None` until it is next needed.
    watermark_file: Mutex<Option<Arc<dyn File>>>,
    /// Locked while the file is written, which the writer and the compactor each do once for a segment.
    roll: Mutex<BTreeSet<u64>>,
    /// Locked while a thread that does not hold the compactor's folder opens files, lest it be taken for their writer.
    peeking: Mutex<()>,
    /// The last that this run has made.
    draft: Mutex<Option<Weak<dyn File>>>,
}

impl Folder {
    /// Checks the format before changing anything, or founds a new pool.
    pub fn open(disk: Box<dyn Disk>) -> Result<Self, OpenError> {
        let names = disk.list()?;
        let has = |wanted| names.iter().any(|name| name == wanted);
        let has_segments = names.iter().any(|name| segment_number(name).is_some());
        let identity = if has(FORMAT) {
            read_format(&*disk.open(FORMAT)?)?
        } else if has_segments {
            return Err(OpenError::DamagedFormat);
        } else {
            write_format(&*disk)?
        };
        let (is_format_lost, watermark_file, roll, peeking, draft) = Default::default();
        let folder = Self { disk, identity, is_format_lost, watermark_file, roll, peeking, draft };
        let disk = &*folder.disk;
        folder.review_rescued()?;
        folder.clear_draft()?;
        if !has(WATERMARK) && !has_segments {
            // From the start there is one that is intact, so that no crash can look like damage to it.
            disk.sync()?;
            write_whole(disk, WATERMARK, &Watermark { segment: 0, offset: 0 }.encode(identity.checksum(0)))?;
        }
        sync_files(disk)?;
        Ok(folder)
    }

    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// A file that is synced and not empty, and that even a full disk has.
    pub fn open_format(&self) -> io::Result<Arc<dyn File>> {
        self.disk.open(FORMAT)
    }

    pub fn checksum(&self, segment: u64) -> Checksum {
        self.identity.checksum(segment)
    }

    /// Reads around bad sectors in the watermark, and gives its file for confirming them.
    pub fn manifest(&self, unreadable: &mut Unreadable) -> io::Result<(Manifest, Option<Arc<dyn File>>)> {
        read_manifest(&*self.disk, self.identity, unreadable)
    }

    /// See [`manifest::begin_deletion`].
    pub fn begin_deletion(&self, segment: u64) -> io::Result<()> {
        manifest::begin_deletion(&*self.disk, segment)
    }

    /// See [`manifest::set_count`].
    pub fn set_count(&self, segment: u64, count: Option<u32>) -> io::Result<()> {
        manifest::set_count(&*self.disk, segment, count)
    }

    /// See [`manifest::add_count`].
    pub fn add_count(&self, segment: u64, count: u32) -> io::Result<()> {
        manifest::add_count(&*self.disk, segment, count)
    }

    /// Without that, only [another history's](crate::history) file could pass for its own, so it need not succeed.
    pub fn sign(&self, signature: Signature) {
        let _ = self.disk.create(&signature.name());
    }

    /// Notes a sealed segment's times in its entry. They can be found again, so that need neither succeed nor be synced.
    pub fn save_times(&self, segment: u64, count: u32, times: Times) {
        let entry = manifest::open_entry(&*self.disk, segment, count);
        let _ = entry.and_then(|file| file.write(0, &times.encode(self.checksum(segment))));
    }

    pub fn saved_times(&self, segment: u64, count: u32) -> Option<Times> {
        let mut bytes = [0; Times::SIZE];
        manifest::open_entry(&*self.disk, segment, count).and_then(|file| file.read(0, &mut bytes)).ok()?;
        Times::decode(self.checksum(segment), &bytes)
    }

    /// Notes behind the times what a segment has lost. A full disk must not keep it from being mended for that.
    pub fn save_dropped(&self, segment: u64, count: u32, dropped: &Dropped) -> Result<(), DiskError> {
        let Ok(entry) = manifest::open_entry(&*self.disk, segment, count) else { return Ok(()) };
        let bytes = dropped.encode(self.checksum(segment));
        let written = entry.truncate(Times::SIZE as u64).and_then(|()| entry.write(Times::SIZE as u64, &bytes));
        written.map_or(Ok(()), |()| entry.sync().map_err(DiskError::failed))
    }

    pub fn saved_dropped(&self, segment: u64, count: u32) -> io::Result<Dropped> {
        let entry = match manifest::open_entry(&*self.disk, segment, count) {
            Ok(entry) => entry,
            Err(error) => return unless_gone(Err(error)).map(|()| Dropped::default()),
        };
        let mut bytes = vec![0; (entry.size()? as usize).saturating_sub(Times::SIZE).min(Dropped::SIZE_MAX)];
        (!bytes.is_empty()).then(|| entry.read(Times::SIZE as u64, &mut bytes)).transpose()?;
        Ok(Dropped::decode(self.checksum(segment), &bytes).unwrap_or_default())
    }

    pub fn enrolled(&self) -> BTreeSet<u64> {
        self.roll.lock().expect(POISONED).clone()
    }

    /// Changes the [roll], and syncs it.
    pub fn change_roll(&self, change: impl FnOnce(&mut BTreeSet<u64>)) -> Result<(), DiskError> {
        let mut roll = self.roll.lock().expect(POISONED);
        change(&mut roll);
        roll::write(&*self.disk, self.checksum(0), &roll)
    }

    /// The segments that earlier runs found [gaps](crate::ancestry) in.
    pub fn gaps(&self) -> io::Result<Vec<u64>> {
        Ok(self.disk.list()?.iter().filter_map(|name| number_before(GAP_SUFFIX, name)).collect())
    }

    /// Call it before the evidence of a loss is cleared away.
    pub fn record_gap(&self, segment: u64) -> Result<(), DiskError> {
        let name = numbered(segment, GAP_SUFFIX);
        self.rescue_if_misnamed(&name).and_then(|()| self.disk.create(&name)).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    /// One that stays only costs the next run a check.
    pub fn forget_gap(&self, segment: u64) {
        let name = numbered(segment, GAP_SUFFIX);
        let rescued = [&name, CLOSED_GAP].into_iter().try_for_each(|name| self.rescue_if_misnamed(name));
        let _ = rescued.and_then(|()| self.disk.rename(&name, CLOSED_GAP));
    }

    /// Whether an earlier run has forgotten a gap.
    pub fn has_closed_gap(&self) -> io::Result<bool> {
        Ok(self.disk.list()?.iter().any(|name| name == CLOSED_GAP))
    }

    /// Begins a new run, and returns the number of its first segment with the list of runs.
    pub fn begin_run(&self, newest_segment: Option<u64>) -> io::Result<(u64, Runs)> {
        let mut runs = Runs::list(&*self.disk, self.identity.tag)?;
        // A position that a follower has seen must not be used again, even if its segment never got a file.
        let first_segment = newest_segment.max(runs.last_start()).unwrap_or(0) + SEGMENTS_UNWRITTEN_MAX;
        runs.begin(&*self.disk, first_segment)?;
        Ok((first_segment, runs))
    }

    /// Makes the files that a run needs before it can write, and returns that of its first segment.
    pub fn record_run(&self, runs: &Runs, first_segment: u64) -> Result<Arc<dyn File>, DiskError> {
        runs.record(&*self.disk).map_err(DiskError::stalled)?;
        let file = self.create_segment(first_segment)?;
        self.sync().map_err(DiskError::failed)?;
        Ok(file)
    }

    /// See [`Runs::record_later_tags`]. One that stays without a file only makes its followers start anew after a restart.
    pub fn record_later_tags(&self, runs: &Runs, damage_found: u64) {
        let _ = runs.record_later_tags(&*self.disk, damage_found);
    }

    pub fn open_segment(&self, number: u64) -> io::Result<Arc<dyn File>> {
        open_segment(&*self.disk, self.checksum(number))
    }

    /// The numbers of all segments that have a file, oldest first.
    pub fn segments(&self) -> io::Result<Vec<u64>> {
        segments(&*self.disk, self.identity)
    }

    /// A file that has been put there goes into quarantine.
    pub fn create_segment(&self, number: u64) -> Result<Arc<dyn File>, DiskError> {
        let found = open_if_there(&*self.disk, &segment_name(number)).map_err(DiskError::stalled)?;
        if self.may_have_rest(number) || found.is_some_and(|file| !matches!(file.size(), Ok(0))) {
            self.quarantine(number)?;
            self.remove_rest(number).map_err(DiskError::stalled)?;
        }
        self.disk.create(&segment_name(number)).map_err(DiskError::stalled)
    }

    pub fn remove_segment(&self, number: u64) -> io::Result<()> {
        unless_gone(self.disk.remove(&segment_name(number))).and_then(|()| self.remove_rest(number))
    }

    /// Whose the file is that has a segment's name.
    pub fn owner_of(&self, number: u64) -> Owner {
        Owner::of_opened(self.open_segment(number), self.checksum(number))
    }

    /// Durably gives a segment's file a name that marks it as [foreign](crate::foreign).
    pub fn disown(&self, number: u64) -> Result<(), DiskError> {
        self.make_foreign(&segment_name(number), number)
    }

    /// Call it before a file is destroyed, or put on the way to that.
    fn spare_if_foreign(&self, name: &str, number: u64) -> Result<Owner, DiskError> {
        let owner = Owner::of_opened(self.disk.open(name), self.checksum(number));
        (owner == Owner::AnotherPool).then(|| self.make_foreign(name, number)).transpose().map(|_| owner)
    }

    fn make_foreign(&self, old_name: &str, number: u64) -> Result<(), DiskError> {
        let name = format!("{}.{:08x}{FOREIGN_SUFFIX}", segment_name(number), rand::random::<u32>());
        tracing::error!(file = name, "a segment is of another pool, and cannot be read here; move it back to its own");
        self.move_durably(old_name, &name)
    }

    /// Durably moves a segment's file to a [name of its own](crate::quarantine), where nothing will replace it.
    /// Returns that name.
    pub fn quarantine(&self, number: u64) -> Result<String, DiskError> {
        let name = quarantine_name(number);
        self.spare_if_foreign(&segment_name(number), number)?;
        self.move_durably(&segment_name(number), &name).map(|()| name)
    }

    pub fn quarantine_again(&self, partial: &PartialName) -> Result<(), DiskError> {
        self.move_durably(&partial.name, &quarantine_name(partial.segment))
    }

    /// Makes a file in quarantine a [partial](crate::partial) one.
    pub fn make_partial(&self, name: &str, number: u64, fingerprint: Fingerprint) -> Result<(), DiskError> {
        if self.spare_if_foreign(name, number)? == Owner::Unread {
            return Err(DiskError::stalled(io::Error::other("a file in quarantine cannot be read")));
        }
        self.move_durably(name, &partial_name(number, fingerprint))
    }

    /// Notes that the store has hollowed a partial file. If the old name comes back, it is only read again.
    pub fn rename_partial(&self, partial: &mut PartialName, fingerprint: Fingerprint) -> io::Result<()> {
        let name = partial_name(partial.segment, fingerprint).replace(PARTIAL_SUFFIX, HOLLOW_SUFFIX);
        self.disk.rename(&partial.name, &name)?;
        (partial.name, partial.fingerprint, partial.is_hollow) = (name, fingerprint, true);
        Ok(())
    }

    /// Gives a segment's file a second name as a partial one, and returns that, unless the file system cannot.
    ///
    /// It must keep its own until it is replaced, since no start looks for records in a partial file.
    pub fn link_as_partial(&self, number: u64, fingerprint: Fingerprint) -> Option<String> {
        let name = partial_name(number, fingerprint);
        self.disk.link(&segment_name(number), &name).ok().map(|()| name)
    }

    fn move_durably(&self, old_name: &str, name: &str) -> Result<(), DiskError> {
        // Not every file system promises that a loss of power during a rename leaves one name or the other.
        let moved = if self.disk.link(old_name, name).is_ok() {
            self.sync().map_err(DiskError::failed)?;
            self.disk.remove(old_name)
        } else {
            self.disk.rename(old_name, name)
        };
        unless_gone(moved).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    pub fn partial_files(&self) -> io::Result<Vec<PartialName>> {
        partial_files(&*self.disk)
    }

    /// The files in quarantine, oldest first: the number of the segment that each was, and its name.
    pub fn quarantined(&self) -> io::Result<Vec<(u64, String)>> {
        quarantined(&*self.disk)
    }

    /// This and the next are for a file that is in quarantine or partial.
    pub fn open_set_aside(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name)
    }

    pub fn remove_set_aside(&self, name: &str) -> io::Result<()> {
        unless_gone(self.disk.remove(name))
    }

    /// Whether somebody else has the file open, and so may still write to it, if the system tells.
    pub fn is_open_elsewhere(&self, file: &dyn File) -> Option<bool> {
        self.peek(|| file.is_open_elsewhere())
    }

    /// The same for a file that the caller does not have open. Mere readers, such as a backup, need not count then.
    pub fn has_writer(&self, name: &str) -> Option<bool> {
        self.peek(|| self.disk.has_writer(name))
    }

    /// Keeps the files that `look` opens and closes from counting as [open elsewhere](Self::is_open_elsewhere).
    pub fn peek<T>(&self, look: impl FnOnce() -> T) -> T {
        let _alone = self.peeking.lock().expect(POISONED);
        look()
    }

    /// Notes what a file in quarantine holds. Without that, the next run only has more in doubt, so it need not succeed.
    pub fn save_reach(&self, name: &str, bytes: &[u8]) {
        let file = self.disk.create(&format!("{name}{REACH_SUFFIX}"));
        let _ = file.and_then(|file| file.write(0, bytes).and_then(|()| file.sync()));
    }

    pub fn saved_reach(&self, name: &str) -> Option<Vec<u8>> {
        let file = self.disk.open(&format!("{name}{REACH_SUFFIX}")).ok()?;
        let mut bytes = vec![0; file.size().ok()?.min(Position::ORIGIN_LIMIT) as usize];
        file.read(0, &mut bytes).ok().map(|()| bytes)
    }

    pub fn forget_reach(&self, name: &str) {
        let _ = self.disk.remove(&format!("{name}{REACH_SUFFIX}"));
    }

    pub fn remove_draft(&self) -> io::Result<()> {
        self.disk.remove(DRAFT)
    }

    pub fn replace_segment_with_draft(&self, number: u64) -> Result<(), DiskError> {
        self.spare_if_foreign(&segment_name(number), number)?;
        self.disk.rename(DRAFT, &segment_name(number)).map_err(DiskError::stalled)?;
        // One that stays says nothing of a sealed file, and goes at a later check.
        let _ = self.remove_rest(number);
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    pub fn set_watermark(&self, watermark: Watermark) -> Result<(), DiskError> {
        let mut kept = self.watermark_file.lock().expect(POISONED);
        let file = kept.take().map_or_else(|| open_or_create(&*self.disk, WATERMARK), Ok)?;
        let file = kept.insert(file);
        file.write(0, &watermark.encode(self.checksum(0))).map_err(DiskError::stalled)?;
        file.sync().map_err(DiskError::failed)
    }

    /// Replaces a watermark that is damaged or missing. Call it once this segment has its file, and before anything is in it.
    pub fn mend_watermark(&self, segment: u64) -> Result<(), DiskError> {
        let read = |file: Arc<dyn File>| Watermark::read(&*file, self.checksum(0), &mut Unreadable::default());
        match self.disk.open(WATERMARK).ok().and_then(read) {
            Some(_) => Ok(()),
            None => self.set_watermark(Watermark { segment, offset: 0 }),
        }
    }
}

/// A new file is durable, and empty.
pub(crate) fn open_or_create(disk: &dyn Disk, name: &str) -> Result<Arc<dyn File>, DiskError> {
    if let Some(file) = open_if_there(disk, name).map_err(DiskError::stalled)? {
        return Ok(file);
    }
    let file = disk.create(name).map_err(DiskError::stalled)?;
    disk.sync().map(|()| file).map_err(DiskError::failed)
}

pub(crate) fn open_if_there(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn File>>> {
    disk.open(name).map(Some).or_else(|error| unless_gone(Err(error)).map(|()| None))
}

/// What can be learnt of a pool without writing to it.
pub(crate) fn inspect(disk: &dyn Disk) -> Result<(Identity, Manifest), OpenError> {
    let identity = read_format(&*open_if_there(disk, FORMAT)?.ok_or(OpenError::DamagedFormat)?)?;
    Ok((identity, read_manifest(disk, identity, &mut Unreadable::default())?.0))
}

fn read_manifest(
    disk: &dyn Disk,
    identity: Identity,
    unreadable: &mut Unreadable,
) -> io::Result<(Manifest, Option<Arc<dyn File>>)> {
    let (file, checksum) = (open_if_there(disk, WATERMARK)?, identity.checksum(0));
    let watermark = file.as_ref().and_then(|file| Watermark::read(&**file, checksum, unreadable));
    Ok((Manifest::read(disk, segments(disk, identity)?, roll::read(disk, checksum)?, watermark)?, file))
}

/// See [`Folder::quarantined`].
pub(crate) fn quarantined(disk: &dyn Disk) -> io::Result<Vec<(u64, String)>> {
    let mut files: Vec<_> =
        disk.list()?.into_iter().filter_map(|name| Some((quarantined_number(&name)?, name))).collect();
    files.sort_unstable();
    Ok(files)
}

pub(crate) fn partial_files(disk: &dyn Disk) -> io::Result<Vec<PartialName>> {
    Ok(disk.list()?.iter().filter_map(|name| parse_partial(name)).collect())
}

fn quarantine_name(number: u64) -> String {
    format!("{number:012}-{:08x}{QUARANTINE_SUFFIX}", rand::random::<u32>())
}

fn partial_name(number: u64, Fingerprint { size, crc }: Fingerprint) -> String {
    format!("{number:012}-{:08x}-{size:x}-{crc:08x}{PARTIAL_SUFFIX}", rand::random::<u32>())
}

/// A file that somebody else has removed is no obstacle.
fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// The numbers of all segments, oldest first.
fn segments(disk: &dyn Disk, identity: Identity) -> io::Result<Vec<u64>> {
    let names = disk.list()?;
    let mut numbers: Vec<_> = names.iter().filter_map(|name| segment_number(name)).collect();
    for number in names.iter().filter_map(|name| number_before(REST_SUFFIX, name)) {
        if unfinished::is_only_watched(disk, identity.checksum(number)) {
            numbers.retain(|&other| other != number);
        }
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub(crate) fn segment_name(number: u64) -> String {
    numbered(number, SEGMENT_SUFFIX)
}

fn segment_number(name: &str) -> Option<u64> {
    number_before(SEGMENT_SUFFIX, name)
}

fn numbered(number: u64, suffix: &str) -> String {
    format!("{number:012}{suffix}")
}

fn number_before(suffix: &str, name: &str) -> Option<u64> {
    let number = name.strip_suffix(suffix)?.parse().ok()?;
    (number < Position::SEGMENT_LIMIT && numbered(number, suffix) == name).then_some(number)
}
