//! The places of the records that a mended segment has lost.
//!
//! Streams have passed them. If an older form of its file is copied back, what it has there must not get its old place, and
//! while the copy is short of its end, its count does not give it away.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::record::{Checksum, Record};

/// An older form gives itself away at the first that it has, so a few do. With the times they stay within a page.
const RANGES_MAX: usize = 256;

/// Ranges of origins, in order.
#[derive(Default, Clone)]
pub(crate) struct Dropped(Vec<Range<u32>>);

impl Dropped {
    pub const SIZE_MAX: usize = Checksum::SIZE + RANGES_MAX * 8;

    /// All, until survivors are taken out.
    pub fn all() -> Self {
        Self(std::iter::once(0..u32::MAX).collect())
    }

    /// It must lie behind the last one.
    pub fn take_out(&mut self, survivor: &Record) {
        let origin = survivor.position.origin();
        let Some(rest) = self.0.pop_if(|last| last.end == u32::MAX) else { return };
        let parts = [rest.start..origin, origin + survivor.size()..u32::MAX];
        self.0.extend(parts.into_iter().filter(|part| !part.is_empty()));
        self.0.truncate(RANGES_MAX);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, record: &Record) -> bool {
        let origin = record.position.origin();
        self.0.get(self.0.partition_point(|range| range.end <= origin)).is_some_and(|range| range.start <= origin)
    }

    pub fn encode(&self, checksum: Checksum) -> Vec<u8> {
        let mut bytes = Vec::new();
        let bounds = self.0.iter().flat_map(|range| [range.start, range.end]);
        checksum.append(0, &mut bytes, |fields| bounds.for_each(|bound| fields.put_u32(bound)));
        bytes
    }

    pub fn decode(checksum: Checksum, bytes: &[u8]) -> Option<Self> {
        let range = |mut fields: &[u8]| fields.get_u32()..fields.get_u32();
        Some(Self(checksum.verify(0, bytes)?.chunks_exact(8).map(range).collect()))
    }
}
