//! Carrying a follower's place from one pool to another.
//!
//! Nodes admit in different orders, and after a partition one may have had for hours what another never saw. So neither
//! a position nor a time says what a follower has had. A [`Checkpoint`] does: it has a fingerprint of each of about
//! forty ranges of stamps, from a moment that the follower has read past. Another pool leaves out the ranges in which its
//! own fingerprints are the same, and gives all of the rest. Nothing is assumed about clocks or delays.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use data_encoding::BASE64URL_NOPAD;
use sha2::{Digest, Sha256};
use tidewire_transaction::Slice;

use crate::cursor::Course;
use crate::record::Position;
use crate::shared::Shared;
use crate::{Admission, Admissions, Cursor, MalformedCursor, ReadError};

/// Four seconds. Ranges are this narrow at both ends, where expiry and the flood make any two pools differ.
const RANGE_SLICES_MIN: u64 = 64;
/// No range is wider than this part of the whole: 4.4 minutes of two hours. One difference has that much read again.
const RANGES_MIN: u64 = 28;
/// Two ranges that differ pass for the same once in 2^48. The salt keeps anyone from aiming for that.
const FINGERPRINT_SIZE: usize = 6;

/// A pool's floor moves on while a checkpoint is being taken.
const FLOOR_SLACK_MS: u64 = 2000;

type Fingerprint = [u8; FINGERPRINT_SIZE];

/// What a pool held at one moment, in about 350 characters.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checkpoint {
    /// All of it lies at or before this place in that pool's log.
    pub(crate) end: Cursor,
    span: Range<Slice>,
    salt: u64,
    fingerprints: Vec<Fingerprint>,
    /// It goes into every line of a stream, so it is encoded once.
    text: String,
}

/// The part of this pool that another pool's checkpoint covers too.
pub struct Overlap {
    shared: Arc<Shared>,
    /// What was admitted after this was not compared.
    pub(crate) end: Cursor,
    /// In ascending order.
    ranges: Vec<Range<Slice>>,
    /// The segments that hold anything else.
    unread_segments: BTreeSet<u64>,
}

impl Checkpoint {
    /// Of the stamps up to this time.
    pub(crate) fn take(shared: &Shared, now_ms: u64) -> Result<Self, ReadError> {
        let (salt, end) = (rand::random(), Slice::containing(now_ms).next());
        // If that time is long past, the span must not deny that the pool then held what has expired since.
        let floor = shared.catalog().floor();
        let first = next_slice(shared, first_compared(shared, now_ms).min(floor));
        let span = first.map_or(end, |first| first.min(end))..end;
        let fingerprints =
            ranges(&span).map(|range| fingerprint(shared, salt, range)).collect::<Result<Vec<_>, _>>()?;
        // Only now, so that whatever was admitted meanwhile is before it.
        let last = shared.tail().last();
        Ok(Self::new(Cursor::at(shared, last), span, salt, fingerprints))
    }

    /// For a follower that has had nothing by this time.
    pub fn of_nothing(time_ms: u64) -> Self {
        let end = Cursor { run: 0, position: Position(0), last_hidden: None, course: Course::Straight, debt: None };
        let slice = Slice::containing(time_ms).next();
        Self::new(end, slice..slice, 0, Vec::new())
    }

    /// Whether it is such a one. Those of a pool end after its start, even if it is empty.
    pub fn is_of_nothing(&self) -> bool {
        self.end.position == Position(0) && self.span.is_empty()
    }

    /// Where its pool's log then ended.
    pub fn end(&self) -> Cursor {
        self.end
    }

    /// By its own node's clock, and up to a slice early.
    pub fn taken_at_ms(&self) -> u64 {
        self.span.end.0.saturating_sub(1).saturating_mul(Slice::MS)
    }

    fn new(end: Cursor, span: Range<Slice>, salt: u64, fingerprints: Vec<Fingerprint>) -> Self {
        let mut bytes = end.run.to_be_bytes().to_vec();
        [end.position.0, span.start.0, span.end.0, salt].into_iter().for_each(|number| bytes.put_u64(number));
        bytes.extend(fingerprints.iter().flatten());
        Self { end, span, salt, fingerprints, text: BASE64URL_NOPAD.encode(&bytes) }
    }

    /// The same, but matching no pool in the ranges that reach below the floor. What has been hidden since it was taken
    /// may not have been given to a follower, and is still alive elsewhere if this node's clock is wrong.
    pub(crate) fn above(self: Arc<Self>, floor: Slice) -> Arc<Self> {
        let hidden = ranges(&self.span).take_while(|range| range.start < floor).count();
        if hidden == 0 {
            return self;
        }
        let mut fingerprints = self.fingerprints.clone();
        fingerprints[..hidden].fill(Fingerprint::default());
        Self::new(self.end, self.span.clone(), self.salt, fingerprints).into()
    }

    /// Whether this pool may have held something that the checkpoint's lacked, and that has expired since it was taken.
    pub(crate) fn may_lack_bygones(&self, shared: &Shared) -> Result<bool, ReadError> {
        let has_bygones =
            |range: &Range<Slice>| shared.catalog().bygones.first_from(range.start).is_some_and(|it| it.0 < range.end);
        if has_bygones(&(first_compared(shared, self.taken_at_ms())..self.span.start)) {
            return Ok(true);
        }
        // Of what it had hidden, its own node has told the follower.
        for (range, theirs) in
            ranges(&self.span).zip(&self.fingerprints).filter(|(_, it)| **it != Fingerprint::default())
        {
            if has_bygones(&range) && fingerprint_with_bygones(shared, self.salt, range)? != *theirs {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether both were taken at once.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (self.salt, self.end.position) == (other.salt, other.end.position)
    }

    /// Whether it was taken before this time, by its own node's clock.
    pub fn is_older_than(&self, time_ms: u64) -> bool {
        self.span.end <= Slice::containing(time_ms)
    }

    /// Whether it surely is of the same pool as this cursor, and no further on.
    pub fn lies_behind(&self, cursor: Cursor) -> bool {
        self.end.run == cursor.run && self.end.position <= cursor.position
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl FromStr for Checkpoint {
    type Err = MalformedCursor;

    fn from_str(text: &str) -> Result<Self, MalformedCursor> {
        let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).or(Err(MalformedCursor))?;
        let (mut head, rest) = bytes.split_at_checked(4 + 4 * 8).ok_or(MalformedCursor)?;
        let (run, position) = (head.get_u32(), Position(head.get_u64()));
        let (span, salt) = (Slice(head.get_u64())..Slice(head.get_u64()), head.get_u64());
        let (fingerprints, []) = rest.as_chunks() else { return Err(MalformedCursor) };
        if fingerprints.len() != ranges(&span).count() {
            return Err(MalformedCursor);
        }
        let end = Cursor { run, position, last_hidden: None, course: Course::Straight, debt: None };
        Ok(Self { end, span, salt, fingerprints: fingerprints.to_vec(), text: text.into() })
    }
}

impl Overlap {
    pub(crate) fn find(shared: &Arc<Shared>, checkpoint: &Checkpoint) -> Result<Self, ReadError> {
        // Already now, so that whatever is admitted meanwhile is after it.
        let (end, hidden_before) = (Cursor::at(shared, shared.last_indexed()), shared.catalog().last_hidden());
        let mut same = Vec::new();
        for (range, theirs) in ranges(&checkpoint.span).zip(&checkpoint.fingerprints) {
            if fingerprint(shared, checkpoint.salt, range.clone())? == *theirs {
                same.push(range);
            }
        }
        let starts = [Slice(0)].into_iter().chain(same.iter().map(|range| range.end));
        let others = starts.zip(same.iter().map(|range| range.start).chain([Slice(u64::MAX)]));
        let slices = others.flat_map(|(start, end)| held_slices(shared, start..end));
        let holders = slices.flat_map(|slice| shared.catalog().holders(slice).0);
        let unread_segments = holders.map(|segment| segment.number()).collect();
        let end = Cursor { last_hidden: hidden_before.max(shared.catalog().last_hidden()), ..end };
        Ok(Self { shared: shared.clone(), end, ranges: same, unread_segments })
    }

    /// Takes the overlap out of what a stream has just read, and moves the stream past segments that hold nothing else.
    pub fn leave_out(&self, stream: &mut Admissions, found: &mut Vec<Admission>) {
        // What was hidden was not compared.
        if self.end.is_outdated(&self.shared) {
            return;
        }
        found.retain(|admission| !self.contains(admission));
        let next = self.unread_segments.range(stream.cursor().position.next().segment()..).next();
        let position = next.map_or(self.end.position, |&segment| Position::new(segment, 0).previous());
        stream.skip_to(Cursor { position: position.min(self.end.position), ..self.end });
    }

    fn contains(&self, Admission { cursor, transaction, is_moved, .. }: &Admission) -> bool {
        // A parent that is listed ahead of its child lies elsewhere, and may have come since.
        let was_compared = cursor.position <= self.end.position && !is_moved;
        let slice = transaction.id().slice();
        let range = self.ranges.get(self.ranges.partition_point(|range| range.end <= slice));
        was_compared && range.is_some_and(|range| range.contains(&slice))
    }
}

/// Cuts a span into ranges that double in width from either end.
fn ranges(&Range { start: Slice(first), end: Slice(end) }: &Range<Slice>) -> impl Iterator<Item = Range<Slice>> {
    let (widest, mut next) = ((end.saturating_sub(first) / RANGES_MIN).max(RANGE_SLICES_MIN), first);
    std::iter::from_fn(move || {
        let (start, left) = (next, end.checked_sub(next).filter(|&left| left > 0)?);
        next += (start - first).min(left / 2).clamp(RANGE_SLICES_MIN, widest).min(left);
        Some(Slice(start)..Slice(next))
    })
}

/// The store keeps each slice's summary, so this reads only the slices that have changed lately.
fn fingerprint(shared: &Shared, salt: u64, range: Range<Slice>) -> Result<Fingerprint, ReadError> {
    let mut hasher = Sha256::new_with_prefix(salt.to_be_bytes());
    for slice in held_slices(shared, range) {
        hasher.update(shared.summary(slice)?.digest);
    }
    Ok(*hasher.finalize().first_chunk().expect("a hash is longer"))
}

/// The same as it was before any of that range expired.
fn fingerprint_with_bygones(shared: &Shared, salt: u64, range: Range<Slice>) -> Result<Fingerprint, ReadError> {
    let (mut hasher, mut from) = (Sha256::new_with_prefix(salt.to_be_bytes()), range.start);
    while let Some(slice) = next_slice(shared, from).filter(|&slice| slice < range.end) {
        // In this order, since it may expire meanwhile.
        let held = shared.summary(slice)?.digest;
        let bygone = shared.catalog().bygones.first_from(slice).filter(|it| it.0 == slice);
        hasher.update(bygone.map_or(held, |(_, digest)| digest));
        from = slice.next();
    }
    Ok(*hasher.finalize().first_chunk().expect("a hash is longer"))
}

/// The first from this one on that holds anything, or did until lately.
fn next_slice(shared: &Shared, from: Slice) -> Option<Slice> {
    let catalog = shared.catalog();
    let bygone = catalog.bygones.first_from(from).map(|(slice, _)| slice);
    bygone.into_iter().chain(catalog.first_slice_from(from)).min()
}

/// The first slice that any pool would surely still have shown at this time.
fn first_compared(shared: &Shared, time_ms: u64) -> Slice {
    Slice::containing(shared.config.lifetime.oldest_alive_ms(time_ms.saturating_add(FLOOR_SLACK_MS)))
}

fn held_slices(shared: &Shared, range: Range<Slice>) -> impl Iterator<Item = Slice> {
    let first_from = move |slice| shared.catalog().first_slice_from(slice).filter(|&first| first < range.end);
    std::iter::successors(first_from(range.start), move |slice| first_from(slice.next()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_few_narrow_and_leave_no_gap() {
        for (width, count_max) in [(0, 0), (1, 1), (114_375, 42), (u64::MAX - 5, 150)] {
            let all: Vec<_> = ranges(&(Slice(5)..Slice(5 + width))).map(|range| range.start.0..range.end.0).collect();
            assert!(all.len() <= count_max, "{}", all.len());
            assert_eq!(all.iter().try_fold(5, |end, range| (range.start == end).then_some(range.end)), Some(5 + width));
            assert!(all.iter().all(|range| range.end - range.start <= (width / RANGES_MIN).max(RANGE_SLICES_MIN)));
        }
    }
}
