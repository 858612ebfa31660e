//! Working out a file's checksum without the pool's `format`.
//!
//! A CRC can be run backwards, so any bytes give a secret that fits them. Damaged bytes give a wrong one, and trusting that
//! would export what no client has sent. So a secret counts only if something else bears it out.

use std::collections::BTreeSet;

use crate::folder::WATERMARK;
use crate::manifest::Watermark;
use crate::record::{Checksum, HEADER_SIZE, Position, Record, Scanner};
use crate::table::Table;
use crate::unreadable::{Unreadable, read};
use crate::{Disk, File};

/// Running a checksum backwards is slow, and a payload can be full of what looks like records.
const SAMPLES_MAX: usize = 64;

/// The segment that a file's name begins with.
pub(super) fn number_in(name: &str) -> Option<u64> {
    name.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok().filter(|&it| it < Position::SEGMENT_LIMIT)
}

/// The secrets on which the first records of two segments agree, or one of them and the watermark.
pub(super) fn shared_by<'a>(disk: &dyn Disk, names: impl Iterator<Item = &'a str>) -> BTreeSet<u32> {
    let fit = |name: &str| {
        let (number, file) = (if name == WATERMARK { 0 } else { number_in(name)? }, disk.open(name).ok()?);
        let bytes = if name == WATERMARK { read(&*file, 0, Watermark::SIZE).ok()? } else { record_at(&*file, 0)? };
        Some((Checksum::new(0, number).fitted_to(0, &bytes).secret(), number))
    };
    // Two copies of one segment count once, since both may have the same damage.
    let fitted = Vec::from_iter(BTreeSet::from_iter(names.filter_map(fit)));
    fitted.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0).collect()
}

/// The checksum on which two of a file's records agree, or one of them and its index.
///
/// Of several, the one that covers most bytes wins. What poses within a payload covers less than the real record around it.
pub(super) fn fitted_to(file: &dyn File, size: u32, unreadable: &mut Unreadable) -> Option<Checksum> {
    let any = Checksum::new(0, 0);
    let mut scanner = Scanner::new(file, any, 0..size).reading_around(unreadable);
    let mut samples = Vec::from_iter(std::iter::from_fn(|| scanner.next_unchecked()).take(SAMPLES_MAX));
    // All the others may lie within the first.
    let second = samples.first().map(|(offset, bytes)| offset + bytes.len() as u32)?;
    if samples.iter().all(|&(offset, _)| offset != second) {
        samples.extend(record_at(file, second).map(|bytes| (second, bytes)));
    }
    let candidates = samples.iter().filter_map(|(offset, bytes)| {
        let checksum = any.fitted_to(*offset, bytes);
        let fitting = samples.iter().filter(|(offset, bytes)| checksum.verify(*offset, bytes).is_some());
        let (count, covered) = fitting.fold((0, 0), |(count, covered), it| (count + 1, covered + it.1.len()));
        (count > 1 || is_sealed_by(checksum, file, size)).then_some((covered, checksum))
    });
    candidates.max_by_key(|&(covered, _)| covered).map(|(_, checksum)| checksum)
}

pub(super) fn is_sealed_by(checksum: Checksum, file: &dyn File, size: u32) -> bool {
    matches!(Table::open(file, checksum, size.into()), Ok(Some(_)))
}

/// The bytes of what is a record by its header alone.
fn record_at(file: &dyn File, offset: u32) -> Option<Vec<u8>> {
    read(file, offset, Record::size_by_header(&read(file, offset, HEADER_SIZE as usize).ok()?)?).ok()
}
