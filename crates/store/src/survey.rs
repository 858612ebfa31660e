//! Reading a segment that has no intact index, and what that shows to be lost. A start, `verify` and an import share it.
//!
//! A gap means one of two things. In the part that was synced it is damage, and the records after it count, since they may
//! have been acknowledged. Beyond that part it is a torn write, and the log ends there, since a record after it may be the
//! child of one that never arrived. The watermark says where that part ends, or else the [prepared](crate::prepared) space
//! that it names shows it. What is missing from the end shows against the [manifest](crate::manifest).

use std::ops::{ControlFlow, Range};

use crate::disk::reach_of;
use crate::folder::{SegmentName, open_with_size};
use crate::manifest::Manifest;
use crate::record::{Checksum, Record, Scanner};
use crate::rows::Rows;
use crate::unreadable::Unreadable;
use crate::{Disk, File, Flaw};

/// Is shown each intact record, with its offset and whether it lies behind a torn write. It may end the reading.
pub(crate) type Visitor<'a> = &'a mut dyn FnMut(Record, u32, bool) -> ControlFlow<()>;

pub(crate) struct Survey {
    /// The records before any torn write.
    pub rows: Rows,
    /// If this is the segment that was being written, how much of it must be intact.
    pub synced: Option<u32>,
    pub unreadable: Unreadable,
    listed: Option<u32>,
    gap_bytes: u32,
    /// From the first gap to the last.
    gaps: Option<Range<u32>>,
    /// Whether its name or its length shows that something unexpired may have followed the last record.
    has_had_more: bool,
}

impl Survey {
    pub fn of(file: &dyn File, checksum: Checksum, size: u32, manifest: &Manifest, visit: Visitor) -> Self {
        let (synced, listed) = (manifest.synced(file, checksum, size), manifest.count(checksum.segment()));
        let (mut rows, mut unreadable, mut gap_bytes, mut is_torn) = (Rows::default(), Unreadable::default(), 0, false);
        let mut gaps = None::<Range<u32>>;
        for (offset, record) in Scanner::new(file, checksum, 0..size).reading_around(&mut unreadable) {
            is_torn |= offset > rows.records_end() && synced.is_some_and(|synced| offset > synced);
            if !is_torn {
                if offset > rows.records_end() {
                    gaps = Some(gaps.map_or(rows.records_end(), |gaps| gaps.start)..offset);
                }
                gap_bytes += offset - rows.records_end();
                rows.add_record(offset, &record);
            }
            if visit(record, offset, is_torn).is_break() {
                break;
            }
        }
        let was_sealed = manifest.present.get(&checksum.segment()).is_some_and(|name| name.tag.is_some());
        let has_had_more = (was_sealed || rows.records_end() < size) && !manifest.expired.contains(&checksum.segment());
        Self { has_had_more, rows, synced, unreadable, listed, gap_bytes, gaps }
    }

    /// The offsets among which any loss lies, if this segment was being written and has its end.
    pub fn inner_gaps(&self) -> Option<Range<u32>> {
        self.gaps.clone().filter(|_| self.synced.is_some_and(|synced| synced <= self.rows.records_end()))
    }

    /// `None` only if the records that were read are all that the file should have.
    pub fn loss(&self) -> Option<Flaw> {
        let count = self.rows.count();
        let lost_bytes = self.gap_bytes + self.synced.unwrap_or(0).saturating_sub(self.rows.records_end());
        match self.listed {
            listed if listed != Some(count) && !self.unreadable.is_empty() => Some(Flaw::Unreadable),
            Some(listed) if listed < count => Some(Flaw::Replaced),
            Some(listed) if listed > count => Some(Flaw::LostTransactions((listed - count).into())),
            _ if lost_bytes > 0 => Some(Flaw::LostBytes(lost_bytes.into())),
            None if self.synced.is_none() && self.has_had_more => Some(Flaw::Uncounted),
            _ => None,
        }
    }
}

/// What a file is that is [not listed, but may be the store's own](Manifest::unlisted). Only an empty one is harmless.
pub(crate) fn of_unlisted(disk: &dyn Disk, name: SegmentName, checksum: Checksum) -> Flaw {
    match open_with_size(disk, &name.to_string()) {
        Err(_) => Flaw::Unlisted,
        Ok((_, 0)) => Flaw::Foreign,
        Ok((file, size)) => {
            let mut records = Scanner::new(&*file, checksum, 0..reach_of(size));
            if records.next().is_some() || records.check().is_err() { Flaw::Unlisted } else { Flaw::Replaced }
        }
    }
}
