//! The *roll*: the numbers of all finished segments, in one file. It backs up the [manifest](crate::manifest)'s entries.
//!
//! It is overwritten in place. One that is torn, empty or missing says nothing, and a full disk may leave it so, since it
//! must not keep a segment from being deleted.

use std::collections::BTreeSet;
use std::io;

use bytes::BufMut;

use crate::folder::{open_if_there, open_or_create};
use crate::record::{Checksum, Position};
use crate::unreadable::{SECTOR, insist};
use crate::{Disk, DiskError, File};

pub(crate) const ROLL: &str = "roll";
/// Far more than any pool's roll takes.
const SIZE_MAX: u64 = 1 << 20;

/// The numbers on the roll, if it is intact.
pub(crate) fn read(disk: &dyn Disk, checksum: Checksum) -> io::Result<Option<BTreeSet<u64>>> {
    let decode = |bytes: Vec<u8>| {
        let numbers = checksum.verify(0, &bytes)?.as_chunks().0;
        Some(numbers.iter().copied().map(u64::from_be_bytes).filter(|&it| it < Position::SEGMENT_LIMIT).collect())
    };
    Ok(open_if_there(disk, ROLL)?.and_then(|file| bytes_of(&*file)).and_then(decode))
}

pub(crate) fn write(disk: &dyn Disk, checksum: Checksum, roll: &BTreeSet<u64>) -> Result<(), DiskError> {
    let mut bytes = Vec::new();
    checksum.append(0, &mut bytes, |fields| roll.iter().for_each(|&segment| fields.put_u64(segment)));
    let overwrite = || {
        let file = open_or_create(disk, ROLL)?;
        let size = file.write(0, &bytes).map_or(0, |()| bytes.len());
        file.truncate(size as u64).map_err(DiskError::stalled)?;
        file.sync().map_err(DiskError::failed)
    };
    let outcome = overwrite();
    let Err(DiskError::Stalled(_)) = outcome else { return outcome };
    // A full file system that copies on write cannot even empty it.
    match disk.remove(ROLL) {
        Ok(()) => disk.sync().map_err(DiskError::failed),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(DiskError::stalled(error)),
    }
}

/// Whether it takes more than a crash or a full disk to explain the file. `segments` are there, or being deleted.
///
/// A crash can leave the old bytes with the new length, or the reverse. Beyond one sector it can leave any mixture.
pub(crate) fn is_damaged(disk: &dyn Disk, checksum: Checksum, segments: &BTreeSet<u64>) -> io::Result<bool> {
    let Some(file) = open_if_there(disk, ROLL)? else { return Ok(false) };
    let Some(mut bytes) = bytes_of(&*file) else { return Ok(true) };
    if bytes.len() > SECTOR || bytes.iter().all(|&byte| byte == 0) {
        return Ok(false);
    }
    let last = bytes.last_chunk().map_or(0, |&number| u64::from_be_bytes(number));
    segments.iter().filter(|&&number| number > last).for_each(|&number| bytes.put_u64(number));
    Ok((4..=bytes.len()).step_by(8).all(|size| checksum.verify(0, &bytes[..size]).is_none()))
}

fn bytes_of(file: &dyn File) -> Option<Vec<u8>> {
    let mut bytes = vec![0; file.size().ok()?.min(SIZE_MAX) as usize];
    insist(|| file.read(0, &mut bytes)).ok().map(|()| bytes)
}
