//! A set of positions that takes two or three bytes for each, so that it can hold a whole pool's.

use std::collections::BTreeMap;

use crate::record::Position;

#[derive(Default)]
pub(crate) struct Marks {
    /// The low 16 bits of each, ascending, under the rest.
    blocks: BTreeMap<u64, Vec<u16>>,
    count: usize,
}

impl Marks {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn contains(&self, Position(position): Position) -> bool {
        self.blocks.get(&(position >> 16)).is_some_and(|block| block.binary_search(&(position as u16)).is_ok())
    }

    pub fn first_from(&self, Position(position): Position) -> Option<Position> {
        self.blocks.range(position >> 16..).find_map(|(high, block)| {
            let whole = |low: &u16| high << 16 | u64::from(*low);
            block.get(block.partition_point(|low| whole(low) < position)).map(whole).map(Position)
        })
    }

    pub fn last(&self) -> Option<Position> {
        let (high, block) = self.blocks.last_key_value()?;
        Some(Position(high << 16 | u64::from(*block.last()?)))
    }

    pub fn insert(&mut self, Position(position): Position) {
        // They mostly come in ascending order, so a block is complete once the next begins.
        if let Some(mut last) = self.blocks.last_entry().filter(|last| *last.key() < position >> 16) {
            last.get_mut().shrink_to_fit();
        }
        let block = self.blocks.entry(position >> 16).or_default();
        if let Err(at) = block.binary_search(&(position as u16)) {
            block.insert(at, position as u16);
            self.count += 1;
        }
    }
}
