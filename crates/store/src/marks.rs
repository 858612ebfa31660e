//! Sets of positions that are small enough to hold a whole pool's.

use std::collections::BTreeMap;

use roaring::RoaringBitmap;

use crate::record::{HEADER_SIZE, Position};

/// Every record is longer, so no two begin within the same so many bytes.
const GRAIN: u32 = 16;
const _: () = assert!(GRAIN < HEADER_SIZE + tidewire_transaction::Transaction::size_of(0, 0) as u32);

/// Any positions, in two or three bytes each.
#[derive(Default)]
pub(crate) struct Marks {
    /// By segment.
    origins: BTreeMap<u64, RoaringBitmap>,
}

/// Whole records. Neighbours merge, so any number in a row take a few bytes, and no set takes over a 128th of the log that it lies in.
#[derive(Default)]
pub(crate) struct MarkedRecords {
    /// Here an origin counts in grains.
    grains: Marks,
}

impl Marks {
    pub fn contains(&self, position: Position) -> bool {
        self.origins.get(&position.segment()).is_some_and(|origins| origins.contains(position.origin()))
    }

    pub fn first_from(&self, position: Position) -> Option<Position> {
        self.origins.range(position.segment()..).find_map(|(&segment, origins)| {
            let from = if segment == position.segment() { position.origin() } else { 0 };
            origins.range(from..).next().map(|origin| Position::new(segment, origin))
        })
    }

    pub fn last(&self) -> Option<Position> {
        let (&segment, origins) = self.origins.last_key_value()?;
        Some(Position::new(segment, origins.max()?))
    }

    pub fn insert(&mut self, position: Position) {
        self.of_segment(position.segment()).insert(position.origin());
    }

    fn of_segment(&mut self, segment: u64) -> &mut RoaringBitmap {
        // They mostly come in ascending order, so a segment's are complete once the next begins.
        if let Some(mut last) = self.origins.last_entry().filter(|last| *last.key() < segment) {
            last.get_mut().optimize();
        }
        self.origins.entry(segment).or_default()
    }
}

impl MarkedRecords {
    pub fn is_empty(&self) -> bool {
        self.grains.origins.is_empty()
    }

    /// The position must be that of a record.
    pub fn contains(&self, position: Position) -> bool {
        self.grains.contains(Position::new(position.segment(), position.origin() / GRAIN))
    }

    /// The size is that of the whole record.
    pub fn insert(&mut self, position: Position, size: u32) {
        let origin = position.origin();
        self.grains.of_segment(position.segment()).insert_range(origin / GRAIN..(origin + size) / GRAIN);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn size_of(marks: &MarkedRecords) -> usize {
        const BITSET_SIZE: u64 = 8192;
        let all = marks.grains.origins.values().map(RoaringBitmap::statistics);
        let sizes = all.map(|it| {
            u64::from(it.n_bitset_containers) * BITSET_SIZE + it.n_bytes_run_containers + it.n_bytes_array_containers
        });
        sizes.sum::<u64>() as usize
    }

    #[test]
    fn records_in_a_row_take_next_to_nothing_and_every_other_takes_a_128th_of_the_log() {
        for (stride, fraction) in [(64, 50_000), (128, 127)] {
            let mut marks = MarkedRecords::default();
            (0..1 << 26).step_by(stride).for_each(|origin| marks.insert(Position::new(1, origin), 64));
            marks.insert(Position::new(2, 0), 64);
            assert!(size_of(&marks) < (1 << 26) / fraction, "{} bytes", size_of(&marks));
        }
    }

    proptest! {
        #[test]
        fn both_agree_with_a_plain_set(records in prop::collection::vec((24..200u32, any::<bool>(), 0..20u8), 0..200)) {
            let (mut next, mut all) = (Position::new(3, 0), Vec::new());
            let (mut plain, mut marks, mut whole) = (BTreeSet::new(), Marks::default(), MarkedRecords::default());
            for (size, is_marked, ends_segment) in records {
                all.push(next);
                if is_marked {
                    plain.insert(next);
                    marks.insert(next);
                    whole.insert(next, size);
                }
                next = if ends_segment == 0 { Position::new(next.segment() + 1, 0) } else { Position(next.0 + u64::from(size)) };
            }
            prop_assert_eq!(marks.last(), plain.last().copied());
            for position in all {
                prop_assert_eq!([marks.contains(position), whole.contains(position)], [plain.contains(&position); 2]);
                prop_assert_eq!(marks.first_from(position.next()), plain.range(position.next()..).next().copied());
            }
        }
    }
}
