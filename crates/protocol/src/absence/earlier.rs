//! What the node held before a link began, as far as its peer may lack that.
//!
//! The two may be of different sides, and a side can be lost as a whole, however many hold a transaction there. Samples would show
//! that only by chance. So all those IDs are listed where the two differ, and if they are too many, their stamps are marked.
//!
//! **Invariant:** each slice in which the node held something then, and in which an echo has differed, is marked, has been listed,
//! or has been found at the peer. A mark is taken back only behind its list.

use tidewire_transaction::Slice;

use super::needs::Admitted;
use super::spans::Spans;
use super::told::{PROMPT_MAX, Sources, pieces};
use crate::types::range::{coarsen, intersection, join};
use crate::wire::Holding;
use crate::{Instant, SliceRange};

/// The longest list is all that a peer keeps of one link, and takes 80 kB. A peer that returns would get that on each of its links.
const LISTED_MAX: usize = Holding::SAMPLES_MAX;
const LISTED_ON_MANY_LINKS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Earlier {
    /// Neither listed, nor found to be too much for that.
    pub open: Spans,
    too_many: Spans,
    told: Vec<SliceRange>,
}

impl Earlier {
    /// The pool has no stamp from this slice on.
    pub fn new(now: Instant, end: Slice) -> Self {
        Self { open: Spans::of(now, [SliceRange { start: Slice(0), end }]), ..Self::default() }
    }

    /// A mark that goes ahead of all other IDs, and the list that follows them. A long one waits until the peer `is_heeded`.
    pub fn take(
        &mut self,
        from: &mut Sources<impl Admitted>,
        differing: &Spans,
        is_heeded: bool,
    ) -> (Option<Holding>, Vec<Holding>) {
        if self.open.is_empty() {
            return Default::default();
        }
        let mut stamps = intersection(&self.open.to_vec(), &differing.to_vec());
        stamps.extract_if(.., |it| from.pool.count_in(*it) == Some(0)).for_each(|it| self.open.close(from.now, it));
        if stamps.is_empty() {
            return Default::default();
        }
        let is_long = from.count_in(&stamps) > PROMPT_MAX;
        let mark = if is_long { self.mark(&stamps) } else { None };
        if is_long && !is_heeded {
            return (mark, Vec::new());
        }
        stamps.iter().for_each(|&range| self.open.close(from.now, range));
        let list = from.list(&stamps, if from.has_many_links { LISTED_ON_MANY_LINKS_MAX } else { LISTED_MAX });
        if list.is_none() {
            stamps.iter().for_each(|&range| self.too_many.enter(from.now, range));
        }
        (mark, pieces(&list.unwrap_or_default(), Holding::Inventory).chain(self.mark(&[])).collect())
    }

    /// What is too much to list, and these stamps too, if that is not what the peer has last been told.
    fn mark(&mut self, more: &[SliceRange]) -> Option<Holding> {
        let mut all = [&self.too_many.to_vec(), more].concat();
        join(&mut all);
        coarsen(&mut all, Holding::UNLISTED_MAX);
        (std::mem::replace(&mut self.told, all.clone()) != all).then_some(Holding::Earlier(all))
    }
}
