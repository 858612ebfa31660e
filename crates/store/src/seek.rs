//! Finding where in the log a time of admission lies.
//!
//! A clock that was set back leaves the times out of order, so nothing can be concluded from one segment about another.
//! The search takes the first whose [latest time](crate::times) is late enough. It bisects the bytes of that one if its
//! times are in order, and otherwise reads it from its start.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use crate::record::Position;
use crate::segment::Segment;
use crate::shared::Shared;
use crate::{Admissions, Cursor, Progress, ReadError};

/// So many bytes are read through rather than halved again.
const BISECT_MIN: u32 = 256 * 1024;

/// The cursor before the first transaction that was admitted at this time or later, or else after the last.
pub(crate) fn before_time(shared: &Arc<Shared>, admitted_at_ms: u64) -> Result<Cursor, ReadError> {
    let end = shared.last_indexed();
    let mut cursor = Cursor::at(shared, earlier_position(shared, admitted_at_ms)?.unwrap_or(end));
    let mut log = Admissions::new(shared.clone(), Some(cursor), NonZeroU64::MIN).in_any_order();
    loop {
        let mut found = Vec::new();
        let progress = log.read(&mut found);
        for admission in found {
            if admission.admitted_at_ms >= admitted_at_ms {
                return Ok(cursor);
            }
            cursor = Cursor { course: cursor.course, ..admission.cursor };
        }
        if progress == Progress::CaughtUp {
            // Not the end of the log, since it may have stepped over damage that a repair will undo.
            return Ok(cursor);
        }
        shared.catalog().failed_reads().pop().map_or(Ok(()), |(_, error)| Err(error))?;
    }
}

/// A position up to which every record is earlier, and not far from the last such. `None` if all are.
fn earlier_position(shared: &Shared, admitted_at_ms: u64) -> Result<Option<Position>, ReadError> {
    let (folder, next) = (shared.folder.upgrade(), |number| shared.catalog().first_segment_from(number));
    for segment in std::iter::successors(next(0), |segment| next(segment.number() + 1)) {
        // Before its times, which then cover all that is written.
        let written = written(shared, &segment);
        let times = segment.times(folder.as_deref()).inspect_err(|error| shared.report_failed_read(&segment, error))?;
        if times.latest_ms < admitted_at_ms {
            continue;
        }
        // Where there is no intact record, the search turns back.
        let probe = |piece| {
            let mut scanner = segment.scan(piece * BISECT_MIN..written);
            let record = scanner.next().map(|(_, record)| record).filter(|it| it.admitted_at_ms < admitted_at_ms);
            scanner.check().inspect_err(|error| shared.report_failed_read(&segment, error))?;
            Ok(record.map(|record| record.position))
        };
        let pieces = if times.is_out_of_order { 0 } else { written.div_ceil(BISECT_MIN) };
        return Ok(Some(bisect(0..pieces, probe)?.unwrap_or(segment.start().previous())));
    }
    Ok(None)
}

/// How much of a segment can be read from its file. What is in memory may not be there yet.
fn written(shared: &Shared, segment: &Segment) -> u32 {
    match shared.tail().start() {
        in_memory_from if in_memory_from <= segment.start() => 0,
        in_memory_from if in_memory_from.segment() == segment.number() => {
            segment.records_end().min(in_memory_from.origin())
        }
        _ => segment.records_end(),
    }
}

/// What the probe finds at the last number at which it finds anything, if it does so at all that come before.
fn bisect(
    mut numbers: Range<u32>,
    probe: impl Fn(u32) -> Result<Option<Position>, ReadError>,
) -> Result<Option<Position>, ReadError> {
    let mut last = None;
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        match probe(middle)? {
            Some(position) => (last, numbers.start) = (Some(position), middle + 1),
            None => numbers.end = middle,
        }
    }
    Ok(last)
}
