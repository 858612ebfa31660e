//! Reads that fail, and telling a bad sector from a disk that is away for a moment.
//!
//! A failed checksum proves that a record is gone. A failed read proves nothing: the cable may be back in a second. So
//! it ends a question with a [`ReadError`], and nothing is concluded or cached. Only to repair a file is it worth
//! reading around what does not answer, and whoever does must [confirm](Unreadable::confirm) that the rest of the disk
//! works. Even that does not prove the sectors lost, so the file is then kept in [quarantine](crate::quarantine).

use std::io;
use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;

use crate::{File, ReadError};

pub(crate) const SECTOR: usize = 512;

pub(crate) fn read(file: &dyn File, offset: u32, size: usize) -> Result<Vec<u8>, ReadError> {
    let mut bytes = vec![0; size];
    read_into(file, offset.into(), &mut bytes).map(|()| bytes)
}

/// For a small read by which a start decides what a file is. Only failures in a row pass for damage.
pub(crate) fn insist<T, E>(mut read: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    [0, 20, 200].into_iter().fold(read(), |outcome, pause_ms| {
        outcome.or_else(|_| {
            std::thread::sleep(Duration::from_millis(pause_ms));
            read()
        })
    })
}

/// What is missing from a file that was cut short reads as zeros, so it fails its checksum as other damage does.
pub(crate) fn read_into(file: &dyn File, offset: u64, buffer: &mut [u8]) -> Result<(), ReadError> {
    let outcome = file.read(offset, buffer).or_else(|error| {
        if error.kind() != io::ErrorKind::UnexpectedEof {
            return Err(error);
        }
        let size = file.size()?.saturating_sub(offset).min(buffer.len() as u64);
        let (present, missing) = buffer.split_at_mut(size as usize);
        missing.fill(0);
        if present.is_empty() { Ok(()) } else { file.read(offset, present) }
    });
    outcome.map_err(|error| ReadError { offset, size: buffer.len(), cause: error.to_string() })
}

/// The parts of one file that could not be read, a sector or less each.
#[derive(Default)]
pub(crate) struct Unreadable(Vec<Range<u64>>);

impl Unreadable {
    /// How long sectors must have been failing before it is worth asking whether they are lost.
    pub const TIMEOUT: Duration = Duration::from_secs(5);

    /// Reads what it can. For the rest it leaves zeros, which are no record, and makes a note.
    pub fn read_around(&mut self, file: &dyn File, mut offset: u64, buffer: &mut [u8]) {
        if read_into(file, offset, buffer).is_ok() {
            return;
        }
        let (first, rest) = buffer.split_at_mut((SECTOR - offset as usize % SECTOR).min(buffer.len()));
        for sector in std::iter::once(first).chain(rest.chunks_mut(SECTOR)) {
            let end = offset + sector.len() as u64;
            if read_into(file, offset, sector).is_err() {
                sector.fill(0);
                self.0.push(offset..end);
            }
            offset = end;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Succeeds if every sector still fails, each between two good reads of a `reference` that is synced.
    pub fn confirm(&self, file: &dyn File, reference: &dyn File) -> io::Result<()> {
        let read_reference = || {
            // A read from the system's cache would say nothing of the device.
            reference.uncache();
            reference.read(0, &mut [0])
        };
        for sector in &self.0 {
            read_reference()?;
            if is_readable(file, sector) {
                return Err(io::Error::other("reads from the disk fail now and then"));
            }
            read_reference()?;
        }
        Ok(())
    }

    /// Whether one of the sectors, drawn at random, can be read after all. A bad one may take seconds to fail.
    pub fn has_come_back(&self, file: &dyn File) -> bool {
        self.0.choose(&mut rand::rng()).is_some_and(|sector| is_readable(file, sector))
    }
}

fn is_readable(file: &dyn File, sector: &Range<u64>) -> bool {
    read_into(file, sector.start, &mut [0; SECTOR][..(sector.end - sector.start) as usize]).is_ok()
}
