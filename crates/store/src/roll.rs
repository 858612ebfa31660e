//! The *roll*: the numbers of all finished segments, in one file. It backs up the [manifest](crate::manifest)'s entries.
//!
//! It is overwritten in place. One that is torn or empty says nothing, and a full disk may leave it so, since it must not
//! keep a segment from being deleted. Where it cannot even be emptied, it is renamed. So one that is missing is damage.

use std::collections::BTreeSet;
use std::io;

use bytes::BufMut;

use crate::folder::{open_if_there, open_or_replace};
use crate::record::{Checksum, Position};
use crate::unreadable::{SECTOR, insist};
use crate::{Disk, DiskError, File};

pub(crate) const ROLL: &str = "roll";
/// What one becomes that could not be kept up to date.
pub(crate) const LAPSED_ROLL: &str = "roll.lapsed";
/// Far more than any pool's roll takes.
const SIZE_MAX: u64 = 1 << 20;

/// What a folder has of its roll.
pub(crate) enum Found {
    Bytes(Vec<u8>),
    Lapsed,
    Missing,
    Unreadable,
}

impl Found {
    pub fn read(disk: &dyn Disk) -> Self {
        match insist(|| open_if_there(disk, ROLL)?.map(|file| bytes_of(&*file)).transpose()) {
            Ok(Some(bytes)) => Self::Bytes(bytes),
            Ok(None) if disk.open(LAPSED_ROLL).is_ok() => Self::Lapsed,
            Ok(None) => Self::Missing,
            Err(_) => Self::Unreadable,
        }
    }

    /// `None` unless it is intact.
    pub fn numbers(&self, checksum: Checksum) -> Option<BTreeSet<u64>> {
        let Self::Bytes(bytes) = self else { return None };
        let numbers = checksum.verify(0, bytes)?.as_chunks().0;
        Some(numbers.iter().copied().map(u64::from_be_bytes).filter(|&it| it < Position::SEGMENT_LIMIT).collect())
    }

    /// Whether it takes more than a crash or a full disk to explain it. `segments` are there, or being deleted.
    ///
    /// A crash can leave the old bytes with the new length, or the reverse, and a second crash both at once. Beyond one sector
    /// it can leave any mixture.
    pub fn is_damaged(&self, checksum: Checksum, segments: &BTreeSet<u64>) -> bool {
        let Self::Bytes(bytes) = self else { return !matches!(self, Self::Lapsed) };
        if bytes.len() > SECTOR || bytes.iter().all(|&byte| byte == 0) {
            return false;
        }
        let mut bytes = bytes.clone();
        while bytes.len() >= Checksum::SIZE + 8 && bytes.ends_with(&[0; 8]) {
            bytes.truncate(bytes.len() - 8);
        }
        let last = bytes.last_chunk().map_or(0, |&number| u64::from_be_bytes(number));
        segments.iter().filter(|&&number| number > last).for_each(|&number| bytes.put_u64(number));
        (4..=bytes.len()).step_by(8).all(|size| checksum.verify(0, &bytes[..size]).is_none())
    }
}

/// Returns whether the roll now says this. If not, it says nothing.
pub(crate) fn write(disk: &dyn Disk, checksum: Checksum, roll: &BTreeSet<u64>) -> Result<bool, DiskError> {
    let mut bytes = Vec::new();
    checksum.append(0, &mut bytes, |fields| roll.iter().for_each(|&segment| fields.put_u64(segment)));
    let overwrite = || {
        let file = open_or_replace(disk, ROLL)?;
        let size = file.write(0, &bytes).map_or(0, |()| bytes.len());
        file.truncate(size as u64).map_err(DiskError::stalled)?;
        file.sync().map_err(DiskError::failed)?;
        let _ = disk.open(LAPSED_ROLL).and_then(|_| disk.remove(LAPSED_ROLL));
        Ok(size > 0)
    };
    let outcome = overwrite();
    let Err(DiskError::Stalled(_)) = outcome else { return outcome };
    // A full file system that copies on write cannot even empty it.
    match disk.rename(ROLL, LAPSED_ROLL).or_else(|_| disk.remove(ROLL)) {
        Ok(()) => disk.sync().map(|()| false).map_err(DiskError::failed),
        Err(_) if disk.open(ROLL).is_err() => Ok(false),
        Err(error) => Err(DiskError::stalled(error)),
    }
}

fn bytes_of(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.size()?.min(SIZE_MAX) as usize];
    file.read(0, &mut bytes).map(|()| bytes)
}
