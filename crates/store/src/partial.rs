//! Files that lacked records when they were read, and that somebody may still be copying in.
//!
//! Nothing tells a file that was cut short from a copy that has paused, and `mv` removes its original when it is done.
//! So such a file is not destroyed, but set aside as *partial*, under a name that says what it was when it was read. One
//! that no longer fits its name goes into [quarantine](crate::quarantine). One that does holds nothing that the pool
//! lacks, and so stands in the way of no answer.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use tidewire_transaction::Slice;

use crate::folder::Folder;
use crate::record::Position;
use crate::shared::Shared;
use crate::unreadable::read_into;
use crate::{File, Room};

/// A file gives up its room to new transactions only once it has not changed for so long.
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
}

/// The compactor's watch over the partial files, by name.
#[derive(Default)]
pub(crate) struct Partials(BTreeMap<String, Watched>);

struct Watched {
    term: Term,
    /// How long into its term it is to be read again.
    reading_due: Duration,
}

/// How a review treats the waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Usual,
    /// As if all but the term were over.
    AtOnce,
}

impl Partials {
    /// Moves those that have changed into quarantine, and removes those that are too old or in the way.
    pub fn review(&mut self, folder: &Folder, shared: &Shared, pace: Pace) -> io::Result<()> {
        let listed = folder.partial_files()?;
        self.0.retain(|name, _| listed.iter().any(|partial| partial.name == *name));
        for partial in listed.iter().take_while(|_| !shared.is_closing()) {
            let new = || Watched { term: Term::begin(), reading_due: Duration::ZERO };
            // The next review tries again, and one file's trouble must not keep the others.
            let _ = self.0.entry(partial.name.clone()).or_insert_with(new).review(partial, folder, shared, pace);
        }
        count_room(folder, shared)
    }
}

impl Watched {
    fn review(&mut self, partial: &PartialName, folder: &Folder, shared: &Shared, pace: Pace) -> io::Result<()> {
        if self.term.is_over(shared) {
            return folder.remove_set_aside(&partial.name);
        }
        let (file, age) = (folder.open_set_aside(&partial.name)?, self.term.began_at.elapsed());
        let has_waited = |time| pace == Pace::AtOnce || age >= time;
        let is_in_the_way = has_waited(PAUSE_MAX) && is_short_of_room(shared);
        if !is_in_the_way && !has_waited(self.reading_due) && size_of(&*file)? == partial.fingerprint.size {
            return Ok(());
        }
        self.reading_due = age + age / READING_FRACTION;
        match partial.fingerprint.fits(&*file) {
            Some(false) => {
                folder.quarantine_again(partial).map_err(|error| io::Error::other(shared.note_failure(error)))
            }
            Some(true) if is_in_the_way => {
                folder.remove_set_aside(&partial.name).and_then(|()| count_room(folder, shared))
            }
            _ => Ok(()),
        }
    }
}

/// Makes the partial files count towards the size of the pool.
pub(crate) fn count_room(folder: &Folder, shared: &Shared) -> io::Result<()> {
    let bytes = total_size(&folder.partial_files()?);
    shared.catalog().set_partial_bytes(bytes);
    Ok(())
}

/// Whether clients are refused for want of it, or will be within a segment.
fn is_short_of_room(shared: &Shared) -> bool {
    let size = shared.catalog().size() + shared.config.segment_size();
    shared.tail().trouble().is_some() || shared.config.room_on_disk(size, 0) != Room::Plenty
}

/// Whether every file that is set aside is partial, and still what it was when it was read. False if there are too many to tell.
pub(crate) fn all_are_read(folder: &Folder) -> bool {
    let fits = |partial: &PartialName| partial.fingerprint.fits(&*folder.open_set_aside(&partial.name).ok()?);
    let Ok(partials) = folder.partial_files() else { return false };
    // In this order, since one that has changed may be on its way into quarantine.
    total_size(&partials) <= READ_AT_STOP_MAX
        && partials.iter().all(|partial| fits(partial) == Some(true))
        && folder.quarantined().is_ok_and(|files| files.is_empty())
}

fn total_size(partials: &[PartialName]) -> u64 {
    partials.iter().map(|partial| u64::from(partial.fingerprint.size)).sum()
}
