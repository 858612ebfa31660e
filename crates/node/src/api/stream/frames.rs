//! Finds the transactions in the pieces of a stream. Each is behind its length, as in a batch.

use bytes::Bytes;
use tidewire_transaction::Transaction;

use crate::api::answer::Problem;
use crate::api::batch::{BATCH_MEMBERS_MAX, split_batch};

/// A part is cut at once when it has so many bytes, so that the others wait no longer for it than for a usual batch.
const PART_BYTES: usize = 256 << 10;

/// What has been read, and has yet to be cut off.
#[derive(Default)]
pub(super) struct Frames {
    bytes: Vec<u8>,
    /// How many whole frames those begin with, up to a full part, and where they end.
    count: usize,
    whole: usize,
}

impl Frames {
    pub const FRAME_SIZE_MAX: usize = 4 + Transaction::SIZE_MAX;

    pub fn extend(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        while let Some(size) = self.next_size().filter(|&it| it <= self.partial_size().min(Self::FRAME_SIZE_MAX))
            && !self.is_full()
        {
            (self.count, self.whole) = (self.count + 1, self.whole + size);
        }
    }

    pub fn has_whole(&self) -> bool {
        self.count > 0
    }

    pub fn is_full(&self) -> bool {
        self.count == BATCH_MEMBERS_MAX || self.whole >= PART_BYTES
    }

    /// What lies behind the whole frames.
    pub fn partial_size(&self) -> usize {
        self.bytes.len() - self.whole
    }

    /// Without their lengths.
    pub fn take_whole(&mut self) -> Vec<Bytes> {
        if !self.has_whole() {
            return Vec::new();
        }
        let Self { bytes, whole, .. } = std::mem::take(self);
        self.extend(&bytes[whole..]);
        split_batch(Bytes::from(bytes).slice(..whole)).expect("they are whole, and no more than a batch")
    }

    /// A length that no transaction has is likely no length at all, so nothing behind it can be trusted.
    pub fn flaw(&self) -> Option<Problem> {
        let most = Transaction::SIZE_MAX;
        let size = self.next_size().filter(|&size| size > Self::FRAME_SIZE_MAX)? - 4;
        Some(Problem::too_large(format_args!("a length says {size} bytes, and a transaction has at most {most}")))
    }

    pub fn flaw_at_the_end(&self) -> Option<Problem> {
        let detail = "the stream ends within a transaction; each follows a 4-byte big-endian length";
        (self.partial_size() > 0).then(|| Problem::invalid(detail))
    }

    fn next_size(&self) -> Option<usize> {
        self.bytes[self.whole..].first_chunk().map(|&length| (u32::from_be_bytes(length) as usize).saturating_add(4))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_frames_are_found_wherever_the_pieces_end() {
        let sizes = std::iter::repeat_n(1, 2500).chain([0, 65_536, 400, 65_536, 65_536, 65_536, 65_536, 3]);
        let members = Vec::from_iter(sizes.enumerate().map(|(at, size)| vec![at as u8; size]));
        let stream = Vec::from_iter(members.iter().flat_map(|it| [&(it.len() as u32).to_be_bytes(), &it[..]].concat()));
        for piece in [1, 3, 4099, stream.len()] {
            let (mut frames, mut found) = (Frames::default(), Vec::new());
            for bytes in stream.chunks(piece) {
                frames.extend(bytes);
                while frames.is_full() || piece == 3 && frames.has_whole() {
                    found.extend(frames.take_whole());
                }
            }
            assert!(frames.flaw().is_none() && frames.flaw_at_the_end().is_none());
            found.extend(frames.take_whole());
            assert!(found == members, "in pieces of {piece}");
        }
    }
}
