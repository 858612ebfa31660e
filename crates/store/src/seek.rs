//! Finding where in the log a time of admission lies.
//!
//! No index has those times, but each record does, so a search bisects the segments and then the bytes of one. A clock
//! that was set back leaves the times out of order. The search then ends at some place where the clock passed the time
//! that is sought, and so never after the last such place.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use crate::record::{Position, Record};
use crate::segment::Segment;
use crate::shared::Shared;
use crate::{Admissions, Cursor, Progress, ReadError};

/// So many bytes are read through rather than halved again.
const BISECT_MIN: u32 = 256 * 1024;

/// The cursor after which come the transactions admitted at this time or later.
pub(crate) fn before_time(shared: &Arc<Shared>, admitted_at_ms: u64) -> Result<Cursor, ReadError> {
    let is_earlier = |record: &Record| record.admitted_at_ms < admitted_at_ms;
    let mut cursor = Cursor::at(shared, earlier_record(shared, is_earlier)?.unwrap_or(Position(0)));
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
            return Ok(cursor);
        }
        shared.catalog().failed_reads().pop().map_or(Ok(()), |(_, error)| Err(error))?;
    }
}

/// A record that is earlier, and not far from the last such. Where there is no intact record, the search turns back.
fn earlier_record(shared: &Shared, is_earlier: impl Fn(&Record) -> bool) -> Result<Option<Position>, ReadError> {
    let in_memory_from = shared.tail().start();
    let next = |number| shared.catalog().first_segment_from(number).filter(|it| it.start() < in_memory_from);
    let segments: Vec<_> = std::iter::successors(next(0), |segment| next(segment.number() + 1)).collect();
    // What is in memory may not be in the file yet.
    let written = |segment: &Segment| match segment.number() == in_memory_from.segment() {
        true => segment.records_end().min(in_memory_from.origin()),
        false => segment.records_end(),
    };
    let segments: Vec<_> = segments.into_iter().filter(|segment| written(segment) > 0).collect();
    let probe = |segment: &Segment, offset| {
        let mut scanner = segment.scan(offset..written(segment));
        let record = scanner.next().map(|(_, record)| record).filter(&is_earlier);
        scanner.check().inspect_err(|error| shared.report_failed_read(segment, error))?;
        Ok(record.map(|record| record.position))
    };
    let Some((at, first)) = bisect(0..segments.len() as u32, |at| probe(&segments[at as usize], 0))? else {
        return Ok(None);
    };
    let segment = &segments[at as usize];
    let later = bisect(1..written(segment).div_ceil(BISECT_MIN), |piece| probe(segment, piece * BISECT_MIN))?;
    Ok(Some(later.map_or(first, |(_, position)| position)))
}

/// The last number at which the probe finds something, if it does so at all that come before.
fn bisect(
    mut numbers: Range<u32>,
    probe: impl Fn(u32) -> Result<Option<Position>, ReadError>,
) -> Result<Option<(u32, Position)>, ReadError> {
    let mut last = None;
    while !numbers.is_empty() {
        let middle = numbers.start.midpoint(numbers.end);
        match probe(middle)? {
            Some(position) => (last, numbers.start) = (Some((middle, position)), middle + 1),
            None => numbers.end = middle,
        }
    }
    Ok(last)
}
