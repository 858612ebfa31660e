//! Opening a store, however the last run ended.
//!
//! A sealed segment costs two reads. Any other is scanned, and a gap in it means one of two things. In the part that
//! was synced it is damage, and the records after it are kept, since they may have been acknowledged. Beyond that part
//! it is a torn write, and the log ends there, since a record after it may be the child of one that never arrived.

use std::io;
use std::sync::Arc;

use tidewire_transaction::Slice;

use crate::File;
use crate::catalog::Catalog;
use crate::folder::Folder;
use crate::record::{Position, Scanner};
use crate::rows::Rows;
use crate::runs::Runs;
use crate::segment::Segment;
use crate::table::Table;
use crate::unreadable::Unreadable;

/// Finds what the folder holds, and begins a new run with a new segment, which it returns too.
pub(crate) fn recover(folder: &Folder, floor: Slice) -> io::Result<(Catalog, Runs, Arc<Segment>)> {
    let mut catalog = Catalog::new(floor);
    let numbers = folder.segments()?;
    let newest = numbers.last().copied();
    for number in numbers {
        let (file, checksum) = (folder.open_segment(number)?, folder.checksum(number));
        let size = file.size()?;
        match Table::open(&*file, checksum, size) {
            Some((table, listings)) => {
                catalog.insert(Arc::new(Segment::sealed(checksum, file, table)), &listings, size)
            }
            None => recover_unsealed(folder, &mut catalog, number, file, newest == Some(number))?,
        }
    }

    let (number, runs) = folder.begin_run(newest)?;
    let active = Arc::new(Segment::open(folder.checksum(number), folder.create_segment(number)?, Rows::default()));
    folder.sync()?;
    catalog.insert(active.clone(), &[], 0);
    catalog.set_writing(number);
    Ok((catalog, runs, active))
}

fn recover_unsealed(
    folder: &Folder,
    catalog: &mut Catalog,
    number: u64,
    file: Arc<dyn File>,
    is_newest: bool,
) -> io::Result<()> {
    let (checksum, size) = (folder.checksum(number), file.size()?.min(2 * Position::ORIGIN_LIMIT) as u32);
    let watermark = folder.watermark().filter(|watermark| watermark.segment == number);
    let synced = if is_newest { watermark.map_or(0, |watermark| watermark.offset) } else { size };

    let (mut rows, mut has_gaps) = (Rows::default(), false);
    let mut scanner = Scanner::new(&*file, checksum, 0..size);
    for (offset, record) in &mut scanner {
        let follows_gap = offset > rows.records_end();
        if follows_gap && offset > synced {
            break;
        }
        has_gaps |= follows_gap;
        rows.add_record(offset, &record);
    }

    confirm_lost(folder, &*file, &scanner.unreadable)?;

    let end = rows.records_end();
    if is_newest {
        if end < size {
            tracing::warn!(segment = number, bytes = size - end, "cutting off the unfinished end of the log");
        }
        make_durable(&*file, synced.min(end), end)?;
    } else if end < size {
        tracing::warn!(segment = number, "a segment ends in an unfinished index or in damage; indexing it anew");
    }
    let listings = rows.listings();
    let segment = Arc::new(Segment::open(checksum, file, rows));
    catalog.insert(segment.clone(), &listings, if is_newest { end } else { size }.into());
    if has_gaps || (is_newest && end < synced) {
        tracing::error!(segment = number, "found damage on the disk; what it held will be fetched from peers");
        catalog.mark_damaged(&segment);
    }
    Ok(())
}

/// What a scan did not find will be cut off or left out of the index. Better not to start than to do that by mistake.
fn confirm_lost(folder: &Folder, file: &dyn File, unreadable: &Unreadable) -> io::Result<()> {
    if unreadable.is_empty() {
        return Ok(());
    }
    std::thread::sleep(Unreadable::PATIENCE);
    let witness = folder.create_draft()?;
    witness.write(0, &[0])?;
    witness.sync()?;
    unreadable.confirm(file, &*witness)?;
    folder.remove_draft()
}

/// Syncs the records that were found beyond the watermark, and cuts off what follows them.
///
/// They may be only in the system's cache. They are written again first, because after a failed sync Linux keeps pages
/// that it could not write, and takes them for clean.
fn make_durable(file: &dyn File, start: u32, end: u32) -> io::Result<()> {
    const CHUNK: u32 = 256 * 1024;
    let mut buffer = Vec::new();
    for offset in (start..end).step_by(CHUNK as usize) {
        buffer.resize(CHUNK.min(end - offset) as usize, 0);
        file.read(offset.into(), &mut buffer)?;
        file.write(offset.into(), &buffer)?;
    }
    file.truncate(end.into())?;
    file.sync()
}
