//! The rest of a copy that has paused, and then opened the segment's file again by name to append to it.
//!
//! By then the first part has been set aside, and the name is that of the mended segment, or of no file. So the rest
//! follows an index, or begins a file of its own. Its records are [displaced](Record::decode_displaced), and the one in
//! which the copy paused lies in two files.

use std::ops::Range;
use std::sync::Arc;

use crate::folder::Folder;
use crate::partial::size_of;
use crate::record::{Checksum, RECORD_SIZE_MAX, Record};
use crate::table::Table;
use crate::unreadable::read;
use crate::{File, ReadError};

/// Each doubles the offsets at which a record is tried.
const STRAY_PIECES_MAX: usize = 5;

/// Whether an index lies within these bytes, and more of them follow it.
pub(crate) fn goes_on_after_an_index(
    file: &dyn File,
    checksum: Checksum,
    bytes: Range<u32>,
) -> Result<bool, ReadError> {
    Ok(Table::find_end(file, checksum, bytes.clone())?.is_some_and(|end| end < bytes.end))
}

/// How a file goes on from the other pieces of its segment that are set aside.
#[derive(Default)]
pub(crate) struct Seams {
    /// How much further on its appended bytes may have lain, since they followed some of those pieces. They wrap.
    pub shifts: Vec<u32>,
    /// The records that begin at the end of another piece, and end in this one.
    pub split_records: Vec<Record>,
}

impl Seams {
    pub fn of(folder: &Folder, name: &str, file: &dyn File, checksum: Checksum) -> Option<Self> {
        let partial = folder.partial_files().unwrap_or_default().into_iter().map(|it| (it.segment, it.name));
        let set_aside = partial.chain(folder.quarantined().unwrap_or_default());
        let others = set_aside.filter(|(segment, other)| *segment == checksum.segment() && other != name);
        let others: Vec<_> = others.filter_map(|(_, other)| folder.open_set_aside(&other).ok()).collect();
        let appended = (!others.is_empty()).then(|| appended_part(file, checksum))??;
        let lengths = others.iter().filter_map(|other| Some(appended_part(&**other, checksum)?.len() as u32));
        let shifts: Vec<_> = sums(lengths).into_iter().map(|sum| sum.wrapping_sub(appended.start)).collect();

        let tail = read(file, appended.start, RECORD_SIZE_MAX.min(appended.len())).ok()?;
        let join = |other: &Arc<dyn File>| {
            let head = last_bytes(&**other)?;
            let joined = [&head[..], &tail].concat();
            (0..head.len()).find_map(|start| {
                Record::size_by_header(&joined[start..]).filter(|size| start + size > head.len())?;
                let offset = appended.start.wrapping_sub((head.len() - start) as u32);
                Record::decode_displaced(checksum, offset, &shifts, &joined[start..])
            })
        };
        Some(Self { split_records: others.iter().filter_map(join).collect(), shifts })
    }
}

/// What follows a file's index, or all of it if it has none.
fn appended_part(file: &dyn File, checksum: Checksum) -> Option<Range<u32>> {
    let size = size_of(file).ok()?;
    Some(Table::find_end(file, checksum, 0..size).ok()?.unwrap_or(0)..size)
}

/// That of all the lengths first, and then those without some, which may be left from another copy.
fn sums(lengths: impl Iterator<Item = u32>) -> Vec<u32> {
    let lengths: Vec<_> = lengths.filter(|&length| length > 0).collect();
    let mut sums = vec![lengths.iter().fold(0, |sum: u32, &length| sum.wrapping_add(length))];
    for length in lengths.into_iter().take(STRAY_PIECES_MAX) {
        sums.extend(sums.clone().into_iter().map(|sum| sum.wrapping_sub(length)));
    }
    sums
}

/// Enough for any record, or all that there are.
fn last_bytes(file: &dyn File) -> Option<Vec<u8>> {
    let size = size_of(file).ok()?;
    let start = size.saturating_sub(RECORD_SIZE_MAX as u32);
    read(file, start, (size - start) as usize).ok()
}
