//! What a machine's nodes hold in the end, in few bytes.
//!
//! Each holding is told by what it lacks of the load. After an outage or an overload that is much, but nearly the same
//! for all: what was never sent or never accepted. So each is kept as its difference from the one before.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The differences together name no more transactions than this, which pack to about a byte each.
const NAMED_MAX: usize = 100_000;

/// The holdings of one machine's nodes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Holdings(Vec<Packed>);

/// Nodes that hold the same.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Holding<'a> {
    pub nodes: &'a [usize],
    pub count: u64,
    /// The places in the load of what they lack, if that is known.
    pub lacking: Option<BTreeSet<usize>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Packed {
    nodes: Vec<usize>,
    count: u64,
    /// The places at which it differs from the last that is known, each given by its distance from the one before.
    gaps: Option<Vec<usize>>,
}

impl Holdings {
    /// Whether there may be room to say what nodes lack that hold so many transactions, and no more than the last.
    pub fn may_name(&self, count: u64) -> bool {
        let last = self.0.iter().rfind(|packed| packed.gaps.is_some());
        self.0.is_empty() || last.is_some_and(|last| last.count.abs_diff(count) <= self.room() as u64)
    }

    /// Adds nodes that hold so many transactions. What they lack is kept if there is room.
    pub fn add(&mut self, nodes: Vec<usize>, count: u64, lacking: Option<BTreeSet<usize>>) {
        let gaps = lacking.map(|mut difference| {
            // Each is its difference from the one before, so all of them together are the last.
            self.0.iter().for_each(|packed| packed.toggle(&mut difference));
            let mut previous = 0;
            difference.into_iter().map(|place| place - std::mem::replace(&mut previous, place)).collect::<Vec<_>>()
        });
        self.0.push(Packed { nodes, count, gaps: gaps.filter(|gaps| gaps.len() <= self.room()) });
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Holding<'_>> {
        let mut last = BTreeSet::new();
        self.0.iter().map(move |packed| {
            packed.toggle(&mut last);
            Holding { nodes: &packed.nodes, count: packed.count, lacking: packed.gaps.is_some().then(|| last.clone()) }
        })
    }

    /// Every node that has one.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().flat_map(|packed| packed.nodes.iter().copied())
    }

    fn room(&self) -> usize {
        NAMED_MAX.saturating_sub(self.0.iter().flat_map(|packed| &packed.gaps).map(Vec::len).sum())
    }
}

impl Packed {
    /// Of the places at which it differs, takes out those that are in the set and puts in the rest.
    fn toggle(&self, places: &mut BTreeSet<usize>) {
        let mut place = 0_usize;
        for &gap in self.gaps.iter().flatten() {
            place = place.saturating_add(gap);
            _ = places.remove(&place) || places.insert(place);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_all_lack_takes_room_only_once() {
        let lacking = |node| (0..if node == 3 { 3 * NAMED_MAX } else { NAMED_MAX / 2 }).chain([1_000_000 + node]);
        let mut holdings = Holdings::default();
        (0..8).for_each(|node| holdings.add(vec![node], 500_000, Some(lacking(node).collect())));
        for (node, holding) in holdings.iter().enumerate() {
            assert!(holding.lacking == (node != 3).then(|| lacking(node).collect()), "{node}");
        }
        assert!(holdings.may_name(460_000) && !holdings.may_name(440_000));
    }
}
