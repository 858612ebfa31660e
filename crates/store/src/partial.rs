//! Files that lacked records when they were read, and that somebody may still be copying in.
//!
//! Nothing tells a file that was cut short from a copy that has paused, and `mv` removes its original when it is done.
//! So such a file is not destroyed, but set aside as *partial*, under a name that says what it was when it was read. One
//! that no longer fits its name goes into [quarantine](crate::quarantine). One that does holds nothing that the pool
//! lacks, and so stands in the way of no answer.
//!
//! Nobody opens a file by that name, so only whoever has it open for writing already can add to it. While somebody has,
//! it is left alone, however short the room. If the system does not tell, it gives up nothing but its intact records.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use tidewire_transaction::Slice;

use crate::folder::Folder;
use crate::foreign::{Owner, UNKNOWN_SIZE_MAX};
use crate::hollow::{Hollowing, punch_blanks};
use crate::record::{Position, RECORD_SIZE_MAX};
use crate::segment::Segment;
use crate::shared::Shared;
use crate::unfinished::cut_off_zeros;
use crate::unreadable::read_into;
use crate::{File, Room};

/// The need for a file's room is pressing once it has not changed for so long.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// A file is read again after this fraction of the time for which it has not changed: some forty times in all.
const READING_FRACTION: u32 = 4;
/// A stop must not take long.
const READ_AT_STOP_MAX: u64 = 256 << 20;
const READ_SIZE: u32 = 1 << 20;

/// Tells whether a file has changed. Its size alone would not, since a copy may be given that first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fingerprint {
    pub size: u32,
    pub crc: u32,
}

impl Fingerprint {
    /// That of the first so many bytes, if they can be read. Take it before reading the records.
    pub fn of(file: &dyn File, size: u32) -> Option<Self> {
        let (mut crc, mut buffer) = (crc32fast::Hasher::new(), Vec::new());
        for offset in (0..size).step_by(READ_SIZE as usize) {
            buffer.resize(READ_SIZE.min(size - offset) as usize, 0);
            read_into(file, offset.into(), &mut buffer).ok()?;
            crc.update(&buffer);
        }
        Some(Self { size, crc: crc.finalize() })
    }

    /// `None` if the file cannot be read.
    pub fn fits(self, file: &dyn File) -> Option<bool> {
        Some(size_of(file).ok()? == self.size && Self::of(file, self.size)? == self)
    }
}

/// As far as a segment could reach.
pub(crate) fn size_of(file: &dyn File) -> io::Result<u32> {
    Ok(file.size()?.min(2 * Position::ORIGIN_LIMIT) as u32)
}

/// How long a file whose stamps are not known may hold something unexpired.
pub(crate) struct Term {
    began_at: Instant,
    /// Whatever it holds was stamped before this slice. Not known until the owner is sure of the time.
    end: Option<Slice>,
}

impl Term {
    pub fn begin() -> Self {
        Self { began_at: Instant::now(), end: None }
    }

    pub fn is_over(&mut self, shared: &Shared) -> bool {
        let (catalog, span_ms) = (shared.catalog(), shared.config.lifetime.span_ms());
        if catalog.kept_from() > Slice(0) {
            // The present is a lifetime after the floor, and no node takes a stamp that is another ahead of that.
            let lifetime = span_ms.div_ceil(Slice::MS);
            self.end.get_or_insert(Slice(catalog.end().0.max(catalog.floor().0 + lifetime) + lifetime));
        }
        // A clock that was behind passes the end as it is put right, so the time must really have gone by.
        let is_old = self.began_at.elapsed() >= Duration::from_millis(2 * span_ms);
        is_old && self.end.is_some_and(|end| end <= catalog.kept_from())
    }
}

/// A partial file's name, and what that says.
pub(crate) struct PartialName {
    pub name: String,
    pub segment: u64,
    pub fingerprint: Fingerprint,
    /// Whether it has had records of this pool's, which it may no longer show.
    pub is_hollow: bool,
    /// Whether the store has made it as a second copy, which it never hollows or removes for its room.
    pub is_spare: bool,
}

/// The compactor's watch over the partial files.
#[derive(Default)]
pub(crate) struct Partials {
    /// By name.
    watched: BTreeMap<String, Watched>,
    /// The files that segments with these numbers have had. Whoever took such a segment may still be reading it.
    retired: Vec<(u64, Weak<dyn File>)>,
}

struct Watched {
    term: Term,
    /// How long into its term it is to be read again.
    reading_due: Duration,
    /// What the file system said just before its last reading. A change only brings the next one forward.
    modified: Option<SystemTime>,
    /// Whether this run has found it to fit its name since then.
    is_read: bool,
    /// The greatest that it has given up room for.
    yielded_to: Need,
}

/// How badly the room of a partial file is wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    None,
    /// It gives up its intact records, which can cost nothing.
    Some,
    /// If it has no writer, it gives up its zeros too, and goes if what is left is plainly damage.
    Pressing,
}

/// How a review treats the waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Usual,
    /// As if all but the term were over.
    AtOnce,
}

impl Partials {
    /// Call it before a segment's file may become a partial one.
    pub fn retire(&mut self, segment: &Segment) {
        let file = Arc::downgrade(segment.file());
        self.retired.retain(|(_, other)| other.strong_count() > 0 && !other.ptr_eq(&file));
        self.retired.push((segment.number(), file));
    }

    /// Moves those that have changed into quarantine, hollows those that are in the way, and removes those that are too old.
    pub fn review(&mut self, folder: &Folder, shared: &Shared, pace: Pace) -> io::Result<()> {
        self.review_with(Need::None, folder, shared, pace)
    }

    /// The same for a job that has stalled, which may be the only sign that the disk is full.
    pub fn make_way(&mut self, folder: &Folder, shared: &Shared) -> io::Result<()> {
        self.review_with(Need::Pressing, folder, shared, Pace::Usual)
    }

    fn review_with(&mut self, least: Need, folder: &Folder, shared: &Shared, pace: Pace) -> io::Result<()> {
        let listed = folder.partial_files()?;
        self.watched.retain(|name, _| listed.iter().any(|partial| partial.name == *name));
        for mut partial in listed.into_iter().take_while(|_| !shared.is_closing()) {
            let new = || Watched {
                term: Term::begin(),
                reading_due: Duration::ZERO,
                modified: None,
                is_read: false,
                yielded_to: Need::None,
            };
            let mut watched = self.watched.remove(&partial.name).unwrap_or_else(new);
            let is_in_use = self.retired.iter().any(|(it, file)| *it == partial.segment && file.strong_count() > 0);
            let need = if is_in_use { Need::None } else { watched.need(shared, pace).max(least) };
            // The next review tries again, and one file's trouble must not keep the others.
            let _ = watched.review(&mut partial, folder, shared, pace, need);
            self.watched.insert(partial.name, watched);
        }
        count_room(folder, shared)
    }
}

impl Watched {
    fn has_waited(&self, time: Duration, pace: Pace) -> bool {
        pace == Pace::AtOnce || self.term.began_at.elapsed() >= time
    }

    fn need(&self, shared: &Shared, pace: Pace) -> Need {
        let size_with_a_draft = shared.catalog().size() + shared.config.segment_size() + RECORD_SIZE_MAX as u64;
        match is_short_of_room(shared) {
            true if self.has_waited(PAUSE_MAX, pace) || size_with_a_draft > shared.config.max_size => Need::Pressing,
            true => Need::Some,
            false => Need::None,
        }
    }

    fn review(
        &mut self,
        partial: &mut PartialName,
        folder: &Folder,
        shared: &Shared,
        pace: Pace,
        need: Need,
    ) -> io::Result<()> {
        if self.term.is_over(shared) {
            return folder
                .stop_watching(&partial.name, partial.segment)
                .and_then(|()| folder.remove_set_aside(&partial.name));
        }
        // Before it is opened, which would count, and before it is read, since a copy may end at any moment.
        let has_writer = (need > self.yielded_to).then(|| has_writer(partial, folder, shared)).flatten();
        let Ok(file) = folder.open_set_aside(&partial.name) else {
            return self.note_failed_read(partial, folder, shared);
        };
        let age = self.term.began_at.elapsed();
        let need = match has_writer {
            Some(true) => Need::None,
            Some(false) => need,
            None => need.min(Need::Some),
        };
        let was_written = std::mem::replace(&mut self.modified, file.modified()) != self.modified;
        let is_due = was_written || need > self.yielded_to || self.has_waited(self.reading_due, pace);
        if !is_due && size_of(&*file)? == partial.fingerprint.size {
            return Ok(());
        }
        self.reading_due = age + age / READING_FRACTION;
        let fits = partial.fingerprint.fits(&*file);
        self.is_read = fits.unwrap_or(self.is_read && !was_written);
        match fits {
            Some(false) => quarantine_again(partial, folder, shared),
            None => self.note_failed_read(partial, folder, shared),
            Some(true) if need > self.yielded_to => {
                give_up_room(partial, &*file, folder, need, has_writer == Some(false))?;
                self.yielded_to = need;
                count_room(folder, shared)
            }
            Some(true) => Ok(()),
        }
    }

    /// A copy may have gone on, so nothing that the file could hold may be denied. Nobody else writes to a spare.
    fn note_failed_read(&self, partial: &PartialName, folder: &Folder, shared: &Shared) -> io::Result<()> {
        if self.is_read || partial.is_spare { Ok(()) } else { quarantine_again(partial, folder, shared) }
    }
}

fn quarantine_again(partial: &PartialName, folder: &Folder, shared: &Shared) -> io::Result<()> {
    folder.quarantine_again(partial).map_err(|error| io::Error::other(shared.note_failure(error)))
}

/// The store itself has an unfinished file open if that serves as a segment, so then any other opening counts.
fn has_writer(partial: &PartialName, folder: &Folder, shared: &Shared) -> Option<bool> {
    let segment = shared.catalog().segment(partial.segment).filter(|it| it.has_file() && it.file().is_joined());
    match segment.filter(|_| folder.is_unfinished(&partial.name, partial.segment)) {
        Some(segment) => folder.is_open_elsewhere(&**segment.file()),
        None => folder.has_writer(&partial.name),
    }
}

/// [Hollows](crate::hollow) a file, and gives it the name that then fits. After a crash in between it is only read again.
fn give_up_room(
    partial: &mut PartialName,
    file: &dyn File,
    folder: &Folder,
    need: Need,
    is_closed: bool,
) -> io::Result<()> {
    if partial.is_spare {
        return folder.shrink_spare(partial);
    }
    // One that is unfinished is never removed, and gives up only zeros, and records that no segment uses.
    let is_unfinished = folder.is_unfinished(&partial.name, partial.segment);
    if is_unfinished && need == Need::Pressing && file.metadata().is_some_and(|it| it.links == 2) {
        match punch_blanks(file, partial.fingerprint.size) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                return cut_off_zeros(file, folder.checksum(partial.segment));
            }
            outcome => outcome?,
        }
    }
    if is_unfinished && !folder.is_only_watched(partial.segment) {
        return Ok(());
    }
    let (need, is_closed) = if is_unfinished { (Need::Some, false) } else { (need, is_closed) };
    let remove =
        || if is_accounted_for(partial, file, folder) { folder.remove_set_aside(&partial.name) } else { Ok(()) };
    let remove_if_pressing = || if need == Need::Pressing { remove() } else { Ok(()) };
    // Its other name may be the segment's, after a crash, or that of somebody's backup.
    if file.metadata().is_none_or(|it| it.links > 1 + u64::from(is_unfinished)) {
        return remove_if_pressing();
    }
    let hollowing = Hollowing::plan(file, folder.checksum(partial.segment), partial.fingerprint)?;
    let hollowing = hollowing.ok_or_else(|| io::Error::other("it has just changed"))?;
    if is_closed && hollowing.is_rot || need == Need::Pressing && hollowing.shows_damage() {
        return remove();
    }
    let blanks = || if need == Need::Pressing { punch_blanks(file, partial.fingerprint.size) } else { Ok(()) };
    match blanks().and_then(|()| hollowing.carry_out(file)) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => remove_if_pressing(),
        Ok(()) if hollowing.fingerprint != partial.fingerprint => folder.rename_partial(partial, hollowing.fingerprint),
        outcome => outcome,
    }
}

/// False for a small file with a whole record that [may be another pool's](Owner::Unknown). Nobody can have taken that.
fn is_accounted_for(partial: &PartialName, file: &dyn File, folder: &Folder) -> bool {
    partial.is_hollow
        || u64::from(partial.fingerprint.size) > UNKNOWN_SIZE_MAX
        || Owner::of(file, folder.checksum(partial.segment)) == Owner::ThisPool
}

/// Makes the partial files count towards the size of the pool.
pub(crate) fn count_room(folder: &Folder, shared: &Shared) -> io::Result<()> {
    let room_of = |partial: &PartialName| {
        let metadata = folder.open_set_aside(&partial.name).ok().and_then(|file| file.metadata());
        // That much counts as the segment's.
        let seam = folder.seam(partial.segment).filter(|_| folder.is_unfinished(&partial.name, partial.segment));
        metadata
            .map_or(u64::MAX, |it| it.allocated)
            .min(partial.fingerprint.size.into())
            .saturating_sub(seam.unwrap_or(0))
    };
    let bytes = folder.partial_files()?.iter().filter(|it| !folder.is_second_name(it)).map(room_of).sum();
    shared.catalog().set_partial_bytes(bytes);
    Ok(())
}

/// Whether clients are refused for want of it, or will be within a segment.
pub(crate) fn is_short_of_room(shared: &Shared) -> bool {
    let size = shared.catalog().size() + shared.config.segment_size();
    shared.tail().trouble().is_some() || shared.config.room_on_disk(size, 0) != Room::Plenty
}

/// Whether every file that is set aside is partial, accounted for, and still what it was when it was read. False if there are too many to tell.
pub(crate) fn all_are_read(folder: &Folder) -> bool {
    let is_read = |partial: &PartialName| {
        let Ok(file) = folder.open_set_aside(&partial.name) else { return false };
        partial.fingerprint.fits(&*file) == Some(true) && is_accounted_for(partial, &*file, folder)
    };
    let Ok(partials) = folder.partial_files() else { return false };
    let was_listed = |partial: &PartialName| partials.iter().any(|earlier| earlier.name == partial.name);
    // In this order, since one may be on its way into quarantine, or out of it.
    total_size(&partials) <= READ_AT_STOP_MAX
        && partials.iter().all(|partial| folder.peek(|| is_read(partial)))
        && folder.unwatched().is_ok_and(|numbers| numbers.is_empty())
        && folder.quarantined().is_ok_and(|files| files.is_empty())
        && folder.partial_files().is_ok_and(|now| now.iter().all(was_listed))
}

fn total_size(partials: &[PartialName]) -> u64 {
    partials.iter().map(|partial| u64::from(partial.fingerprint.size)).sum()
}
