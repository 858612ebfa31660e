//! Children that have come in a chunk before a parent has in an earlier one.
//!
//! The orphanage would file each under its parent, and account for it. Here they stay in the order of their slices, and within one
//! as they came, which has parents first. They are looked at once more, when nothing older is on its way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use crate::{Instant, LinkId, SliceRange};

/// Beyond this memory, the oldest wait no longer. Only a peer that sends more than it was expected to gets it there.
const SIZE_MAX: usize = 32 << 20;
/// What a child takes beside its bytes.
const OVERHEAD: usize = size_of::<(LinkId, Transaction)>() + 24;
/// Peers could take turns at owing something older.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Early {
    slices: BTreeMap<Slice, List>,
    size: usize,
}

/// It has at least one child.
struct List {
    since: Instant,
    children: VecDeque<(LinkId, Transaction)>,
}

fn size(bodies: &[Transaction]) -> usize {
    bodies.iter().map(|body| body.size() + OVERHEAD).sum()
}

impl Early {
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn add(&mut self, now: Instant, link: LinkId, bodies: &[Transaction]) {
        self.size += size(bodies);
        for body in bodies {
            let list = self.slices.entry(body.id().slice()).or_insert(List { since: now, children: VecDeque::new() });
            // It would otherwise keep its whole message in memory.
            list.children.push_back((link, body.detached()));
        }
    }

    /// The oldest slice from this one on, if its children have nothing left to wait for. Given the first of
    /// them, `oldest_coming` names the first slice that is on its way.
    pub fn ripe(
        &self,
        now: Instant,
        from: Slice,
        oldest_coming: impl FnOnce(&Transaction) -> Option<Slice>,
    ) -> Option<Slice> {
        let (&slice, list) = self.slices.range(from..).next()?;
        (self.size > SIZE_MAX
            || now - list.since >= PATIENCE
            || oldest_coming(&list.children[0].1).is_none_or(|it| it >= slice))
        .then_some(slice)
    }

    /// Takes at most so many in a slice, as far as one peer has sent them.
    pub fn take(&mut self, slice: Slice, count: usize) -> Option<(LinkId, Instant, Vec<Transaction>)> {
        let &mut List { since, ref mut children } = self.slices.get_mut(&slice)?;
        let &(link, _) = children.front()?;
        let its_own = std::iter::from_fn(|| children.pop_front_if(|(sender, _)| *sender == link));
        let bodies = Vec::from_iter(its_own.take(count).map(|(_, body)| body));
        if children.is_empty() {
            self.slices.remove(&slice);
        }
        self.size -= size(&bodies);
        Some((link, since, bodies))
    }

    /// Some that were taken go on waiting, in their old place.
    pub fn put_back(&mut self, since: Instant, link: LinkId, bodies: Vec<Transaction>) {
        self.size += size(&bodies);
        for body in bodies.into_iter().rev() {
            let list = self.slices.entry(body.id().slice()).or_insert(List { since, children: VecDeque::new() });
            list.children.push_front((link, body));
        }
    }

    pub fn first(&self) -> Option<&Transaction> {
        self.slices.values().next()?.children.front().map(|(_, body)| body)
    }

    pub fn ids_in(&self, slice: Slice) -> impl Iterator<Item = &TransactionId> {
        self.slices.get(&slice).into_iter().flat_map(|list| &list.children).map(|(_, body)| body.id())
    }

    pub fn count(&self, range: SliceRange) -> u64 {
        self.slices.range(range.start..range.end).map(|(_, list)| list.children.len() as u64).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    #[test]
    fn children_leave_oldest_first_once_nothing_older_is_coming_or_they_have_waited_long() {
        let (mut early, [parents, older, newer]) = (Early::default(), [300, 200, 100].map(slice_before));
        let [first, second] = [older, newer].map(|slice| transactions(slice, 3));
        early.add(at(0), ALICE, &second);
        early.add(at(0), BOB, &first);
        let ripe = |now, from, coming| early.ripe(now, from, |_| Some(coming));
        assert_eq!([ripe(at(0), parents, parents), ripe(at(0), parents, newer)], [None, Some(older)]);
        assert_eq!([ripe(at(0) + PATIENCE, parents, parents), ripe(at(0), newer, newer)], [Some(older), Some(newer)]);
        assert_eq!(
            [older, newer].map(|slice| early.take(slice, 9)),
            [Some((BOB, at(0), first)), Some((ALICE, at(0), second))]
        );
        assert_eq!(early.size(), 0);
    }
}
