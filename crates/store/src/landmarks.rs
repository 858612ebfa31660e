//! The [landmarks](TransactionId::is_landmark) of one segment.
//!
//! A sealed segment has them in the file of its [entry](crate::manifest), behind the [shares](crate::folder::shares). If they are
//! not there, reading its index gives them too.

use bytes::{Buf, BufMut};
use tidewire_transaction::{Entry, TransactionId};

use crate::index::Place;
use crate::record::{Checksum, Position};

/// Anyone can grind IDs into landmarks. So a segment keeps only this many, and one more for each [`ROWS_PER_LANDMARK_MIN`] rows.
const LANDMARKS_FREE: usize = 8;
/// Four times what chance gives. It fits the byte that each row is [charged](crate::index::Share::disk_bytes) beyond its size.
const ROWS_PER_LANDMARK_MIN: usize = TransactionId::LANDMARK_EVERY as usize / 4;
const ROW_SIZE: usize = TransactionId::SIZE + 8;
/// No row begins with it, so it tells a whole list from one that a crash has cut short.
const END: u8 = 0xff;

/// In the order of the log.
#[derive(Clone, Default)]
pub(crate) struct Landmarks(Vec<Landmark>);

#[derive(Clone, Copy)]
struct Landmark {
    id: TransactionId,
    origin: u32,
    size: u32,
}

impl Landmarks {
    /// Looks at the record that follows so many others.
    pub fn consider(&mut self, rows_before: usize, id: TransactionId, Place { origin, size, .. }: Place) {
        if id.is_landmark() && self.0.len() < LANDMARKS_FREE + rows_before / ROWS_PER_LANDMARK_MIN {
            self.0.push(Landmark { id, origin, size });
        }
    }

    /// Those at this place or later.
    pub fn entries_from(&self, from: Position) -> impl Iterator<Item = Entry> {
        let rest = &self.0[self.0.partition_point(|it| it.origin < from.origin())..];
        rest.iter().map(move |it| Entry {
            id: it.id,
            position: Position::new(from.segment(), it.origin).0,
            size: it.size,
        })
    }

    /// For storing at `offset`.
    pub fn encode(&self, checksum: Checksum, offset: u32, bytes: &mut Vec<u8>) {
        checksum.append(offset, bytes, |rows| {
            for Landmark { id, origin, size } in &self.0 {
                rows.put_slice(&id.to_bytes());
                rows.put_u32(*origin);
                rows.put_u32(*size);
            }
            rows.put_u8(END);
        });
    }

    pub fn decode(checksum: Checksum, offset: u32, bytes: &[u8]) -> Option<Self> {
        let decode = |row: &[u8; ROW_SIZE]| {
            let (id, mut rest) = row.split_first_chunk()?;
            let landmark = Landmark { id: TransactionId::from_bytes(id), origin: rest.get_u32(), size: rest.get_u32() };
            (u64::from(landmark.origin) < Position::ORIGIN_LIMIT).then_some(landmark)
        };
        let rows = checksum.verify(offset, bytes)?.as_chunks().0;
        rows.iter().map(decode).collect::<Option<_>>().map(Self)
    }

    /// Whether these bytes end where a list does, whatever else is wrong with them.
    pub fn is_whole(bytes: &[u8]) -> bool {
        bytes.len() % ROW_SIZE == Checksum::SIZE + size_of_val(&END) && bytes.last() != Some(&0)
    }
}
