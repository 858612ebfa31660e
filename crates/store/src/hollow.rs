//! Taking the room of a [partial](crate::partial) file without destroying it.
//!
//! The pool has every record that is intact in such a file, so holes are punched where those lie. Whoever is copying it in
//! can go on, and the record in which the copy has paused is still there to be completed.

use std::io;
use std::ops::Range;

use crate::File;
use crate::partial::Fingerprint;
use crate::record::{Checksum, RECORD_SIZE_MAX, Scanner};
use crate::table::Table;
use crate::unreadable::read;

/// File systems give back room in whole blocks.
const BLOCK: u32 = 4096;
const READ_SIZE: u32 = 64 * BLOCK;
/// What a gap and the end of the file add to a remnant by lying within blocks.
const ROUNDING_MAX: u32 = 5 * BLOCK;
pub(crate) const SECTOR: u32 = 512;

/// Which parts of a file can go.
pub(crate) struct Hollowing {
    /// The runs of intact records, with their index, that cover a block. Each goes to its last byte: else every pause would
    /// leave the end of a record behind, and many of those would pass for damage.
    spent: Vec<Range<u32>>,
    /// What the file is without those.
    pub fingerprint: Fingerprint,
    /// The bytes of the other blocks, but for blank ones.
    remnant: u32,
    longest_gap: u32,
    /// Whether no gap is at the end or has a blank sector, so that nothing is left for a copy to write.
    pub is_rot: bool,
}

impl Hollowing {
    /// `None` if the file is no longer what it was when the pool took its records.
    pub fn plan(file: &dyn File, checksum: Checksum, was: Fingerprint) -> io::Result<Option<Self>> {
        let intact = intact_parts(file, checksum, was.size)?;
        let gaps = || intact.windows(2).map(|pair| pair[0].end..pair[1].start);
        let longest_gap = gaps().map(|gap| gap.len() as u32).max().unwrap_or(0);
        let is_rot = longest_gap > 0 && !gaps().any(|gap| gap.end == was.size || has_blank_sector(file, gap));
        let covers_a_block = |part: &Range<u32>| part.start.next_multiple_of(BLOCK) + BLOCK <= part.end;
        let spent: Vec<_> = intact.into_iter().filter(covers_a_block).collect();

        // Only now, so that it also shows that the scan has met no record that is new.
        let (mut before, mut after, mut remnant) = (crc32fast::Hasher::new(), crc32fast::Hasher::new(), 0);
        for start in (0..was.size).step_by(READ_SIZE as usize) {
            let mut bytes = read_from(file, start, was.size)?;
            before.update(&bytes);
            for (offset, block) in (start..).step_by(BLOCK as usize).zip(bytes.chunks_mut(BLOCK as usize)) {
                let (first, end) = (spent.partition_point(|run| run.end <= offset), offset + block.len() as u32);
                for run in spent[first..].iter().take_while(|run| run.start < end) {
                    block[(run.start.max(offset) - offset) as usize..(run.end.min(end) - offset) as usize].fill(0);
                }
                remnant += if is_blank(block) { 0 } else { block.len() as u32 };
            }
            after.update(&bytes);
        }
        let fingerprint = Fingerprint { crc: after.finalize(), ..was };
        let is_unchanged = before.finalize() == was.crc && file.size()? == u64::from(was.size);
        Ok(is_unchanged.then_some(Self { spent, fingerprint, remnant, longest_gap, is_rot }))
    }

    /// Whether more is left than a copy leaves, which is part of a record at either end of what it has yet to write.
    pub fn shows_damage(&self) -> bool {
        self.remnant > self.longest_gap.min(2 * RECORD_SIZE_MAX as u32) + ROUNDING_MAX
    }

    pub fn carry_out(&self, file: &dyn File) -> io::Result<()> {
        self.spent.iter().try_for_each(|run| file.punch_hole(run.start.into()..run.end.into()))
    }
}

/// Gives up the room of the zeros in a file. That is where a copy would go on, so each is read just before.
pub(crate) fn punch_blanks(file: &dyn File, size: u32) -> io::Result<()> {
    for start in (0..size).step_by(READ_SIZE as usize) {
        let bytes = read_from(file, start, size)?;
        let (blanks, mut offset): (Vec<_>, _) = (bytes.chunks_exact(BLOCK as usize).map(is_blank).collect(), start);
        for run in blanks.chunk_by(|one, next| one == next) {
            let end = offset + run.len() as u32 * BLOCK;
            run[0].then(|| file.punch_hole(offset.into()..end.into())).transpose()?;
            offset = end;
        }
    }
    Ok(())
}

/// Whether a sector that these bytes reach into is all zeros, as one is that has not been written yet, or cannot be read.
pub(crate) fn has_blank_sector(file: &dyn File, bytes: Range<u32>) -> bool {
    let (start, end) = (bytes.start / SECTOR * SECTOR, bytes.end.next_multiple_of(SECTOR));
    let has_one = |bytes: Vec<u8>| bytes.chunks(SECTOR as usize).any(is_blank);
    (start..end).step_by(READ_SIZE as usize).any(|start| read_from(file, start, end).map_or(true, has_one))
}

/// The runs of intact records, and the index if there is one. They begin at 0 and end at `size`, if need be with an empty one.
pub(crate) fn intact_parts(file: &dyn File, checksum: Checksum, size: u32) -> io::Result<Vec<Range<u32>>> {
    let table = Table::open(file, checksum, size.into()).map_err(io::Error::other)?;
    let records_end = table.map_or(size, |(table, _)| table.records_end());
    let (mut scanner, mut parts) = (Scanner::new(file, checksum, 0..records_end), vec![Range::default()]);
    let records = scanner.by_ref().map(|(offset, record)| offset..offset + record.size());
    for part in records.chain(std::iter::once(records_end..size)) {
        match parts.last_mut() {
            Some(last) if last.end == part.start => last.end = part.end,
            _ => parts.push(part),
        }
    }
    scanner.check().map(|()| parts).map_err(io::Error::other)
}

fn read_from(file: &dyn File, start: u32, size: u32) -> io::Result<Vec<u8>> {
    read(file, start, READ_SIZE.min(size - start) as usize).map_err(io::Error::other)
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}
