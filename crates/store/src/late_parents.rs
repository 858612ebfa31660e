//! Keeping parents first in a stream that has overrun the [check](crate::ancestry), because it is to give all that is held.
//!
//! The check promotes nothing beyond a lost parent while it waits for that, nor for the records that it holds back. So such
//! a stream looks up the parents of each of its lines itself, and gives first those that have come back further on.

use std::collections::BTreeSet;

use tidewire_transaction::{Transaction, TransactionId};

use crate::record::Position;
use crate::shared::Shared;
use crate::walk::{STEP_BYTES, STEP_RECORDS};

/// More than a lost segment, in up to 30 MB for each such stream. Any further ones are given where they lie.
const REMEMBERED_MAX: usize = 1 << 18;

#[derive(Clone, Default)]
pub(crate) struct LateParents {
    /// Where those lie that have been given ahead of a child, until the stream has passed them.
    given: BTreeSet<Position>,
    /// A search in depth, which may take many steps. One with a position has had its parents pushed.
    stack: Vec<(TransactionId, Option<Position>)>,
    has_given_any: bool,
}

/// What is left of one step.
pub(crate) struct Budget {
    reads: usize,
    bytes: usize,
}

impl Budget {
    pub const STEP: Self = Self { reads: STEP_RECORDS, bytes: STEP_BYTES };
}

impl LateParents {
    pub fn has_given_any(&self) -> bool {
        self.has_given_any
    }

    /// Whether the record that the stream has reached has been given already.
    pub fn pass(&mut self, position: Position) -> bool {
        self.given.remove(&position)
    }

    /// Gives the ancestors that lie beyond a child, parents first. Returns false if it needs another step for that child.
    ///
    /// `from` is where the stream overran the check. What cannot be read now is left for the stream to meet.
    pub fn give(
        &mut self,
        shared: &Shared,
        (child, place, from): (&Transaction, Position, Position),
        budget: &mut Budget,
        mut give: impl FnMut(Transaction),
    ) -> bool {
        let was_promoted = |position| shared.catalog().ancestry.promotion_of(position).is_some_and(|it| it <= from);
        let mut parents = child.parents();
        while budget.reads > 0 && budget.bytes > 0 {
            let Some((id, entered)) = self.stack.pop().or_else(|| Some((parents.next()?, None))) else { return true };
            let find = || shared.find(&id).ok()?.map(|(segment, found_at)| segment.position(found_at));
            let has_room = self.given.len() + self.stack.len() < REMEMBERED_MAX;
            let is_late = |it: &Position| *it > place && !self.given.contains(it) && !was_promoted(*it);
            let Some(position) = entered.or_else(|| find().filter(|_| has_room)).filter(is_late) else { continue };
            let Ok(Some(transaction)) = shared.get(&id) else { continue };
            (budget.reads, budget.bytes) = (budget.reads - 1, budget.bytes.saturating_sub(transaction.size()));
            if entered.is_some() {
                self.given.insert(position);
                self.has_given_any = true;
                give(transaction);
            } else {
                self.stack.push((id, Some(position)));
                self.stack.extend(transaction.parents().map(|parent| (parent, None)));
            }
        }
        false
    }
}
