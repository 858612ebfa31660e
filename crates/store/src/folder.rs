//! The files of a pool: their names, and the small ones that are not segments.

mod cleared;
mod draft;
mod gaps;
mod identity;
pub(crate) mod label;
mod lost;
mod marks;
mod names;
pub(crate) mod shares;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

pub(crate) use self::identity::Identity;
use self::identity::{FORMAT, found_pool, read_format, write_whole};
use self::marks::{KeptRoll, KeptWatermark};
pub(crate) use self::names::{
    SegmentName, closed_gap_number, gap_number, is_own_name, is_quarantined_in_place, tell_of_loss,
};
use self::names::{quarantine_name, quarantined_number};
use crate::disk::naming;
use crate::limits::FORMAT_VERSION;
use crate::manifest::{self, Entry, Manifest, Watermark};
use crate::record::{Checksum, Position};
use crate::runs::Runs;
use crate::segment::Segment;
use crate::times::Times;
use crate::unreadable::{Unreadable, insist};
use crate::{Disk, DiskError, File, OpenError, migrate};

/// The name of the watermark's file, which a pool keeps for life unless it is damaged.
pub const WATERMARK: &str = "synced";
/// An empty file that says that a segment has lost records.
const GAP_SUFFIX: &str = ".gap";
/// What the last of those becomes once it is closed.
const CLOSED_GAP: &str = "closed-gap";
const QUARANTINE_SUFFIX: &str = ".quarantined";
/// Follows the whole name of a file in quarantine. If that could not be renamed, only this says that it is.
pub(crate) const REACH_SUFFIX: &str = ".reach";

pub(crate) struct Folder {
    disk: Box<dyn Disk>,
    identity: Identity,
    /// Set while `format` is known or suspected not to be as the next run needs it.
    is_format_lost: AtomicBool,
    watermark: Mutex<KeptWatermark>,
    /// Locked while the file is written, which the writer and the compactor each do once for a segment.
    roll: Mutex<KeptRoll>,
}

impl Folder {
    /// Checks the format before changing anything, or founds a new pool.
    pub fn open(disk: Box<dyn Disk>) -> Result<Self, OpenError> {
        let names = disk.list()?;
        let has = |wanted| names.iter().any(|name| name == wanted);
        let has_segments = names.iter().any(|name| SegmentName::parse(name).is_some());
        let (version, identity) = if has(FORMAT) {
            read_format(&*disk.open(FORMAT)?)?
        } else if has_segments {
            return Err(OpenError::DamagedFormat);
        } else {
            (FORMAT_VERSION, found_pool(&*disk)?)
        };
        let (is_format_lost, watermark, roll) = Default::default();
        let folder = Self { disk, identity, is_format_lost, watermark, roll };
        draft::clear_away(folder.disk(), &names);
        (version != FORMAT_VERSION).then(|| migrate::run(&folder)).transpose()?;
        if !has(WATERMARK) && !has_segments {
            // From the start there is one that is intact, so that no crash can look like damage to it.
            folder.sync()?;
            let watermark = Watermark::at(0, 0);
            write_whole(folder.disk(), WATERMARK, &watermark.encode(identity.checksum(0)))?;
        }
        Ok(folder)
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Syncs all that the pool's records rest on, and the names. Whoever has just moved or restored the folder may not have.
    pub fn sync_files(&self, manifest: &Manifest) -> io::Result<()> {
        let is_needed = |name: &String| {
            is_own_name(name, |it| manifest.lists(it)) && !manifest::is_entry(name) && !shares::is_spare(name)
        };
        let names = self.disk.list()?.into_iter().filter(is_needed);
        // One that cannot be opened is missed by whatever needs it.
        let files = names.filter_map(|name| Some((self.disk.open(&name).ok()?, name)));
        files
            .filter(|(file, _)| !matches!(file.size(), Ok(0)))
            .try_for_each(|(file, name)| file.sync().map_err(naming(name)))?;
        self.sync()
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

    /// Notes a sealed segment's times in its entry. They can be found again, so that need neither succeed nor be synced.
    pub fn save_times(&self, entry: Entry, times: Times) {
        let bytes = times.encode(self.checksum(entry.file.number));
        let _ = self.disk.open(&entry.to_string()).and_then(|file| file.write(0, &bytes));
    }

    pub fn saved_times(&self, entry: Entry) -> Option<Times> {
        let mut bytes = [0; Times::SIZE];
        self.disk.open(&entry.to_string()).and_then(|file| file.read(0, &mut bytes)).ok()?;
        Times::decode(self.checksum(entry.file.number), &bytes)
    }

    /// Begins a new run, and returns the number of its first segment with the list of runs.
    pub fn begin_run(&self, newest_segment: Option<u64>) -> io::Result<(u64, Runs)> {
        let mut runs = Runs::list(&*self.disk, self.identity.tag)?;
        let first_segment = runs.begin(&*self.disk, newest_segment);
        Ok((first_segment, runs))
    }

    /// Makes the files that a run needs before it can write, and returns that of its first segment.
    pub fn record_run(&self, runs: &Runs, first_segment: u64) -> Result<Arc<dyn File>, DiskError> {
        // The last run's newest segment must be entered by then, or it could pass for foreign.
        self.sync().map_err(DiskError::failed)?;
        runs.record(&*self.disk).map_err(DiskError::stalled)?;
        self.create_segment(first_segment)
    }

    /// See [`Runs::record_later_tags`]. One that stays without a file only makes its followers start anew after a restart.
    pub fn record_later_tags(&self, runs: &Runs, damage_found: u64) {
        let _ = runs.record_later_tags(&*self.disk, damage_found);
    }

    /// Durably makes the file for a segment. It waits rather than replace one that somebody has put under that name.
    pub fn create_segment(&self, number: u64) -> Result<Arc<dyn File>, DiskError> {
        // Until the watermark names it, only the entry or the run that comes before it shows that it is the store's.
        self.sync().map_err(DiskError::failed)?;
        let name = SegmentName::growing(number).to_string();
        let found = open_if_there(&*self.disk, &name).map_err(DiskError::stalled)?;
        if found.is_some_and(|file| !matches!(file.size(), Ok(0))) {
            return Err(DiskError::stalled(format_args!(
                "{name} is no part of the pool, and is in its way; move it out"
            )));
        }
        let file = self.disk.create(&name).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)?;
        // If there is no room for that, the first sync does it.
        match self.set_watermark(Watermark::at(number, 0)) {
            Err(failure @ DiskError::Failed(_)) => Err(failure),
            _ => Ok(file),
        }
    }

    /// The size of a segment's file, or `None` if its name leads to another or to none, so that no later run would find it.
    pub fn size_under_name(&self, segment: &Segment) -> io::Result<Option<u64>> {
        let name = segment.name().to_string();
        let own = segment.has_file().then(|| segment.file().inode()).flatten();
        if own.zip(self.disk.inode_of(&name)).is_some_and(|(own, named)| own != named) {
            return Ok(None);
        }
        open_if_there(&*self.disk, &name)?.map(|file| file.size()).transpose()
    }

    /// The same with half the system calls, for a caller that does not care whether the file could be opened again.
    pub fn size_in_place(&self, segment: &Segment) -> io::Result<Option<u64>> {
        let own = segment.has_file().then(|| segment.file().inode()).flatten();
        match own.is_some() && own == self.disk.inode_of(&segment.name().to_string()) {
            true => segment.file().size().map(Some),
            false => self.size_under_name(segment),
        }
    }

    /// Removes a segment's file, but not another that has taken its name.
    pub fn remove_segment(&self, segment: &Segment) -> io::Result<()> {
        self.size_in_place(segment)?.map_or(Ok(()), |_| self.remove(&segment.name().to_string()))
    }

    /// Durably moves a file with this segment's records into [quarantine](crate::quarantine), and returns its name there.
    pub fn quarantine(&self, name: &str, number: u64) -> Result<String, DiskError> {
        let new_name = quarantine_name(number);
        self.move_durably(name, &new_name).map(|()| new_name)
    }

    /// The same for a segment's file at a start. One with a bad inode cannot be renamed, and is marked where it lies.
    pub fn set_aside(&self, file: SegmentName) -> Result<(), DiskError> {
        let outcome = self.quarantine(&file.to_string(), file.number);
        let Err(DiskError::Stalled(_)) = outcome else { return outcome.map(drop) };
        self.disk.create(&format!("{file}{REACH_SUFFIX}")).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    /// If it stalls, the file has only its old name.
    pub fn move_durably(&self, old_name: &str, name: &str) -> Result<(), DiskError> {
        // Not every file system promises that a loss of power during a rename leaves one name or the other.
        let moved = if self.disk.link(old_name, name).is_ok() {
            self.sync().map_err(DiskError::failed)?;
            self.remove(old_name).inspect_err(|_| drop(self.remove(name)))
        } else {
            self.disk.rename(old_name, name)
        };
        moved.map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }

    /// A file that somebody else has removed is no obstacle.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        unless_gone(self.disk.remove(name))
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

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

/// For a file that is about to be written anew, so that one that cannot be opened is no loss. A new one is durable, and empty.
pub(crate) fn open_or_replace(disk: &dyn Disk, name: &str) -> Result<Arc<dyn File>, DiskError> {
    match insist(|| open_if_there(disk, name)) {
        Ok(Some(file)) => return Ok(file),
        Ok(None) => {}
        // If `format` fails too, it is not this file that is at fault.
        Err(error) => disk.open(FORMAT).and_then(|_| disk.remove(name)).map_err(|_| DiskError::stalled(error))?,
    }
    let file = disk.create(name).map_err(DiskError::stalled)?;
    disk.sync().map(|()| file).map_err(DiskError::failed)
}

pub(crate) fn open_with_size(disk: &dyn Disk, name: &str) -> io::Result<(Arc<dyn File>, u64)> {
    insist(|| disk.open(name).and_then(|file| file.size().map(|size| (file, size))))
}

pub(crate) fn open_if_there(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn File>>> {
    disk.open(name).map(Some).or_else(|error| unless_gone(Err(error)).map(|()| None))
}

/// The version and the identity in a pool's `format`.
pub(crate) fn identity_of(disk: &dyn Disk) -> Result<(u32, Identity), OpenError> {
    read_format(&*open_if_there(disk, FORMAT)?.ok_or(OpenError::DamagedFormat)?)
}

/// See [`Folder::manifest`].
pub(crate) fn read_manifest(
    disk: &dyn Disk,
    identity: Identity,
    unreadable: &mut Unreadable,
) -> io::Result<(Manifest, Option<Arc<dyn File>>)> {
    let (file, checksum) = (insist(|| open_if_there(disk, WATERMARK)).unwrap_or(None), identity.checksum(0));
    let watermark = file.as_ref().and_then(|file| Watermark::read(&**file, checksum, unreadable));
    Ok((Manifest::read(disk, checksum, watermark)?, file))
}

/// The files in quarantine, oldest first: the number of the segment that each was, and its name.
pub(crate) fn quarantined(disk: &dyn Disk) -> io::Result<Vec<(u64, String)>> {
    let names = disk.list()?;
    let in_place =
        |name: &str| Some(SegmentName::parse(name).filter(|_| is_quarantined_in_place(name, &names))?.number);
    let numbered = |name: &String| Some((quarantined_number(name).or_else(|| in_place(name))?, name.clone()));
    let mut files: Vec<_> = names.iter().filter_map(numbered).collect();
    files.sort_unstable();
    Ok(files)
}

pub(crate) fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// All of a file that is no segment, unless it is missing or cannot be read.
pub(crate) fn read_small(disk: &dyn Disk, name: &str) -> Option<Vec<u8>> {
    let file = open_if_there(disk, name).ok()??;
    let mut bytes = vec![0; file.size().ok()?.min(Position::ORIGIN_LIMIT) as usize];
    file.read(0, &mut bytes).ok().map(|()| bytes)
}
