//! Telling a torn write from damage beyond the watermark, where a loss of power may leave the last acknowledged records.
//!
//! A write that never reached the disk leaves a short file, or zeros up to the end of a sector. A bad record that shows neither
//! was written whole, and so has been damaged. What follows it is then kept, as it is before the watermark.

use crate::record::{Checksum, Record, Scanner};
use crate::unreadable::{SECTOR, read};
use crate::{File, ReadError};

/// How much of the newest segment must be intact: up to its watermark, or to the end of the last damage beyond that. If that
/// cannot be read, all of it.
pub(crate) fn sound_until(file: &dyn File, checksum: Checksum, watermark: u32, size: u32) -> u32 {
    let find = || {
        let (mut sound_until, mut end) = (watermark, watermark);
        let mut records = Scanner::new(file, checksum, watermark..size);
        for (offset, record) in &mut records {
            if offset > end {
                if read_if_written(file, end, size.min(offset.next_multiple_of(SECTOR as u32)))?.is_none() {
                    return Ok(sound_until);
                }
                sound_until = offset;
            }
            end = offset + record.size();
        }
        records.check()?;
        let is_whole = |rest: Vec<u8>| Record::size_by_header(&rest) == Some(rest.len());
        Ok(if end < size && read_if_written(file, end, size)?.is_some_and(is_whole) { size } else { sound_until })
    };
    find().unwrap_or_else(|_: ReadError| size.max(watermark))
}

/// The bytes between two offsets, unless those of some sector are all zeros.
fn read_if_written(file: &dyn File, start: u32, end: u32) -> Result<Option<Vec<u8>>, ReadError> {
    let bytes = read(file, start, (end - start) as usize)?;
    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR - start as usize % SECTOR));
    let mut sectors = std::iter::once(first).chain(rest.chunks(SECTOR));
    Ok(sectors.all(|sector| sector.iter().any(|&byte| byte != 0)).then_some(bytes))
}
