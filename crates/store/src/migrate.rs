//! Opening a folder of format 1, which 0.1.0 and the release after it wrote. No other module knows of that format.
//!
//! Its records, segments and manifest are valid as they are, and the compactor gives the sealed files their tags. What is
//! left to do comes from the later release, which took in files that were copied into the pool. Those that it had set aside,
//! or had yet to find, go into [quarantine](crate::quarantine), so they are salvaged once and then removed.
//!
//! Each step leaves a folder of format 1 that holds as much as before, and can be repeated. The last writes the new number,
//! which those releases refuse without changing anything. If a full disk puts that off, the store only serves and deletes.

use std::io;

use crate::disk::size_of;
use crate::folder::{Folder, SegmentName, open_if_there};
use crate::manifest::Manifest;
use crate::record::{Checksum, HEADER_SIZE, Record, Scanner};
use crate::table::Table;
use crate::times::Times;
use crate::unreadable::{Unreadable, insist, read};
use crate::{Disk, DiskError, File};

pub(crate) const OLD_FORMAT_VERSION: u32 = 1;

/// A file that lacked records, and was kept in case a copy went on.
const PARTIAL: &str = ".partial";
/// The index of a segment whose file ended early, or nothing if that file had no place in the log.
const REST: &str = ".rest";
/// Empty files whose names gave checksums of a segment's first record, and of its index.
const FIRST: &str = ".first";
const SEALED: &str = ".sealed";

/// Whether a file with this name is the store's own in a folder of format 1, and not in the present one.
pub(crate) fn is_old_name(name: &str) -> bool {
    number_of(name).is_some() && [PARTIAL, REST, FIRST, SEALED].iter().any(|suffix| name.ends_with(suffix))
}

pub(crate) fn run(folder: &Folder) -> io::Result<()> {
    let (names, (manifest, _)) = (folder.disk().list()?, folder.manifest(&mut Unreadable::default())?);
    for name in &names {
        let Some(number) = number_of(name) else { continue };
        let is_plain_segment = SegmentName::parse(name) == Some(SegmentName::growing(number));
        if name.ends_with(PARTIAL) || is_plain_segment && is_to_salvage(folder, &manifest, &names, number)? {
            folder.quarantine(name, number).map_err(io::Error::other)?;
        }
    }
    names.iter().filter(|name| is_old_name(name)).try_for_each(|name| folder.remove(name))?;
    folder.sync()?;
    match folder.write_format() {
        Ok(()) => tracing::info!("the pool is now in a format that earlier releases do not open"),
        Err(DiskError::Stalled(cause)) => tracing::warn!("the pool keeps its old format until there is room: {cause}"),
        Err(failure) => return Err(io::Error::other(failure)),
    }
    Ok(())
}

fn number_of(name: &str) -> Option<u64> {
    SegmentName::from_stem(name.get(..12)?).map(|name| name.number)
}

/// Whether a file with a segment's name may have records of this pool, in places that are not theirs in the log.
fn is_to_salvage(folder: &Folder, manifest: &Manifest, names: &[String], number: u64) -> io::Result<bool> {
    let (disk, name, checksum) = (folder.disk(), SegmentName::growing(number), folder.checksum(number));
    let file = disk.open(&name.to_string())?;
    let rest_size = open_if_there(disk, &format!("{}{REST}", name.stem()))?.map(|rest| rest.size()).transpose()?;
    if rest_size == Some(0) {
        return Ok(true);
    }
    if manifest.present.get(&number) != Some(&name) {
        // Another pool's stays where it is.
        let mut records = Scanner::new(&*file, checksum, 0..size_of(&*file)?);
        return Ok(file.size()? == 0 || records.next().is_some() || records.check().is_err());
    }
    let firsts: Vec<_> = names.iter().filter(|it| number_of(it) == Some(number) && it.ends_with(FIRST)).collect();
    let is_of_another_history = |first: String| !firsts.is_empty() && !firsts.contains(&&first);
    Ok(first_name(&*file, checksum).is_some_and(is_of_another_history)
        || rest_size.is_none() && may_be_older_form(disk, manifest, &*file, checksum)?)
}

/// What the name of its `.first` must be, unless that record is damaged, or has been left out by a rewrite.
fn first_name(file: &dyn File, checksum: Checksum) -> Option<String> {
    let size = Record::size_by_header(&insist(|| read(file, 0, HEADER_SIZE as usize)).ok()?)?;
    let bytes = insist(|| read(file, 0, size)).ok()?;
    Record::decode(checksum, 0, &bytes).filter(|first| first.position.origin() == 0)?;
    Some(format!("{:012}-{:08x}{FIRST}", checksum.segment(), u32::from_be_bytes(*bytes.first_chunk()?)))
}

/// The entry of a mended segment went on after its times. Such a segment was sealed, so a file that is not may be the start
/// of a copy from before the repair, whose count does not give it away.
fn may_be_older_form(disk: &dyn Disk, manifest: &Manifest, file: &dyn File, checksum: Checksum) -> io::Result<bool> {
    let Some(entry) = manifest.entry(checksum.segment()) else { return Ok(false) };
    let was_mended = disk.open(&entry.to_string())?.size()? > Times::SIZE as u64;
    Ok(was_mended && !matches!(Table::open(file, checksum, file.size()?), Ok(Some(_))))
}
