//! The rest of a copy that has paused, and then opened the segment's file again by name to append to it.
//!
//! By then the first part has been set aside, and the name is that of the mended segment, or of no file. So the rest
//! follows an index, or begins a file of its own. Its records are [displaced](Record::decode_displaced), and the one in
//! which the copy paused lies in two files.

use std::ops::Range;

use crate::folder::Folder;
use crate::partial::size_of;
use crate::record::{Checksum, RECORD_SIZE_MAX, Record};
use crate::table::Table;
use crate::unreadable::read;
use crate::{File, ReadError};

/// Whether an index lies within these bytes, and more of them follow it.
pub(crate) fn goes_on_after_an_index(
    file: &dyn File,
    checksum: Checksum,
    bytes: Range<u32>,
) -> Result<bool, ReadError> {
    Ok(Table::find_end(file, checksum, bytes.clone())?.is_some_and(|end| end < bytes.end))
}

/// The records that begin at the end of another file that is set aside, and end in the one with this name.
pub(crate) fn split_records(folder: &Folder, name: &str, file: &dyn File, checksum: Checksum) -> Vec<Record> {
    let partial = folder.partial_files().unwrap_or_default().into_iter().map(|it| (it.segment, it.name));
    let set_aside = partial.chain(folder.quarantined().unwrap_or_default());
    let others: Vec<_> = set_aside.filter(|(segment, other)| *segment == checksum.segment() && other != name).collect();
    let Some(tail) = (!others.is_empty()).then(|| first_appended_bytes(file, checksum)).flatten() else {
        return Vec::new();
    };
    let join = |(_, other): &(u64, String)| {
        let head = last_bytes(&*folder.open_set_aside(other).ok()?)?;
        let joined = [&head[..], &tail].concat();
        (0..head.len()).find_map(|start| {
            Record::size_by_header(&joined[start..]).filter(|size| start + size > head.len())?;
            Record::decode_displaced(checksum, &joined[start..])
        })
    };
    others.iter().filter_map(join).collect()
}

/// This and the next give enough for any record, or all that there are.
fn first_appended_bytes(file: &dyn File, checksum: Checksum) -> Option<Vec<u8>> {
    let size = size_of(file).ok()?;
    let start = Table::find_end(file, checksum, 0..size).ok()?.unwrap_or(0);
    read(file, start, RECORD_SIZE_MAX.min((size - start) as usize)).ok()
}

fn last_bytes(file: &dyn File) -> Option<Vec<u8>> {
    let size = size_of(file).ok()?;
    let start = size.saturating_sub(RECORD_SIZE_MAX as u32);
    read(file, start, (size - start) as usize).ok()
}
