//! Reading the records of the log in order, from the files and then from memory.

use std::sync::{Arc, Weak};

use tidewire_transaction::TransactionId;

use crate::ReadError;
use crate::record::{Position, Record};
use crate::repairs::{NO_SPOT, Spot};
use crate::segment::Segment;
use crate::shared::Shared;

/// One step looks at no more records than this, nor, give or take a record, at more bytes.
pub(crate) const STEP_RECORDS: usize = 2048;
pub(crate) const STEP_BYTES: usize = 512 * 1024;
/// So many bytes are read through rather than halved again. A whole record lies in any stretch of that size.
const BISECT_MIN: u32 = 160 * 1024;

/// A place in the log. It holds nothing back in the store, however slowly it moves.
#[derive(Clone)]
pub(crate) struct Walk {
    /// Every record up to here has been visited.
    pub after: Position,
    /// Where the next record begins, if the last step ended within a segment's file.
    bookmark: Option<(Weak<Segment>, u32)>,
}

/// Why a step ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reached {
    Midway,
    Limit,
    End,
}

impl Walk {
    pub fn after(position: Position) -> Self {
        Self { after: position, bookmark: None }
    }

    /// Visits the next few records before `limit`, unless that would take the disk. `visit` says whether it kept one.
    /// Those that are not `wanted` it passes over, for next to nothing.
    pub fn step_in_memory(
        &mut self,
        shared: &Shared,
        limit: Position,
        wanted: impl Fn(&TransactionId) -> bool,
        mut visit: impl FnMut(Record) -> bool,
    ) -> Option<Reached> {
        let (tail, after, mut bytes) = (shared.tail(), self.after, 0);
        let Some(chunks) = tail.after(after) else {
            return (after.next() >= limit).then_some(Reached::Limit);
        };
        let chunks = chunks.take_while(|chunk| shared.is_indexed(chunk.last));
        let members = chunks.flat_map(|chunk| (0..chunk.count()).map(move |at| (chunk, at, chunk.position(at))));
        for (count, (chunk, at, position)) in members.filter(|&(.., position)| position > after).enumerate() {
            if position >= limit {
                *self = Self::after(self.after.max(limit.previous()));
                return Some(Reached::Limit);
            }
            if count == STEP_RECORDS || bytes >= STEP_BYTES {
                return Some(Reached::Midway);
            }
            *self = Self::after(position);
            if wanted(chunk.id(at)) && visit(chunk.record(at)) {
                bytes += chunk.place(at).size as usize;
            }
        }
        Some(Reached::End)
    }

    /// The same from the files. It stops at a read that fails, since to go on might skip intact records. The disk will
    /// come back, or the compactor will give them up. Damage it reports, and that is its limit [for a while](crate::repairs).
    pub fn step_on_disk(
        &mut self,
        shared: &Shared,
        limit: Position,
        mut visit: impl FnMut(Record) -> bool,
    ) -> Result<Reached, ReadError> {
        let in_memory_from = shared.tail().start();
        let limit = limit.min(in_memory_from);
        let segment = shared.catalog().first_segment_from(self.after.next().segment());
        let Some(segment) = segment.filter(|segment| segment.start() < limit) else {
            self.after = self.after.max(limit.previous());
            return Ok(Reached::Midway);
        };
        // A file that has been overwritten may have intact records too, but other ones.
        if segment.has_wrong_size() && !may_step_over_damage(shared, &segment, NO_SPOT) {
            return Ok(Reached::Limit);
        }
        let (offset, mut on_boundary) = self.starting_point(&segment);
        // What is in memory may not be in the file yet.
        let growing = in_memory_from.segment() == segment.number() && !segment.is_compacted();
        let mut scanner = segment.scan(offset..if growing { in_memory_from.origin() } else { u32::MAX });
        let bookmark = |offset| Some((Arc::downgrade(&segment), offset));
        while scanner.offset() < offset + STEP_BYTES as u32 {
            let found = scanner.next_shared();
            scanner.check().inspect_err(|error| shared.report_failed_read(&segment, error))?;
            match scanner.take_skipped() {
                skipped @ 1.. if on_boundary => {
                    if !may_step_over_damage(shared, &segment, (scanner.offset(), skipped)) {
                        return Ok(Reached::Limit);
                    }
                }
                // Either damage or a made-up cursor. Only the start of the file can tell which.
                2.. => {
                    self.bookmark = bookmark(0);
                    return Ok(Reached::Midway);
                }
                _ => on_boundary = true,
            }
            let found_at = found.as_ref().map(|&(offset, _)| offset);
            let Some((_, record)) = found.filter(|(_, record)| record.position < limit) else {
                self.after = self.after.max(Position::new(segment.number() + 1, 0).min(limit).previous());
                self.bookmark = found_at.and_then(bookmark);
                return Ok(Reached::Midway);
            };
            if record.position > self.after {
                self.after = record.position;
                visit(record);
            }
        }
        self.bookmark = bookmark(scanner.offset());
        Ok(Reached::Midway)
    }

    /// An offset at or before the next record, and whether a record surely begins there.
    fn starting_point(&self, segment: &Arc<Segment>) -> (u32, bool) {
        match &self.bookmark {
            Some((marked, offset)) if marked.as_ptr() == Arc::as_ptr(segment) => (*offset, true),
            _ if self.after.segment() == segment.number() && !segment.is_compacted() => (self.after.origin(), false),
            _ if self.after.segment() == segment.number() => (self.near_in_compacted(segment), true),
            _ => (0, true),
        }
    }

    /// Where a visited record begins that is not far from the last such, or else 0. Records stay in the order of their
    /// origins, and move only towards the start. Where none can be read, the search turns back.
    fn near_in_compacted(&self, segment: &Segment) -> u32 {
        let (mut low, mut high) = (0, self.after.origin().min(segment.records_end()));
        while high.saturating_sub(low) > BISECT_MIN {
            let middle = low.midpoint(high);
            let next = segment.scan(middle..middle.saturating_add(BISECT_MIN)).next();
            match next.filter(|(_, record)| record.position <= self.after) {
                Some((offset, _)) => low = offset,
                None => high = middle,
            }
        }
        low
    }
}

fn may_step_over_damage(shared: &Shared, segment: &Segment, spot: Spot) -> bool {
    shared.report_damage(segment);
    shared.catalog().may_step_over(segment, spot)
}
