//! What questions take from the node's other machines. It is all plain values, read at the moment of a question.

use tidewire_transaction::Slice;

use crate::wire::Word;
use crate::{Instant, LinkId, SliceRange};

pub(crate) trait Knowledge {
    /// What the node can say of itself to this peer. What it lacks only of that very peer is left out.
    fn standing(&self, now: Instant, asker: LinkId) -> Standing;

    /// Whether the node has a reason of its own to think that it may lack something with these stamps.
    fn may_lack_in(&self, now: Instant, stamps: SliceRange, have_peers_been_asked: bool) -> bool;

    /// Whether that must stop this peer's denials too.
    fn doubts_for(&self, now: Instant, asker: Option<LinkId>, stamps: SliceRange, is_of_id: bool) -> bool;

    /// Whether its clients are refused in this slice, whatever its peers say.
    fn is_undeniable(&self, now: Instant, slice: Slice) -> bool;

    fn role(&self, now: Instant, link: LinkId) -> Role;
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Standing {
    /// [`Word::Sure`] if it has caught up, and else [`Word::Neutral`].
    pub word: Word,
    /// Any of its peers may hold more than it does, so it forwards questions to all.
    pub may_lack: bool,
    /// It knows that some other peer than the asker may. Forwarding finds an ID there, but not what is missing from a range.
    pub is_behind: bool,
    /// The same for only these stamps.
    pub caveat: Option<SliceRange>,
    /// The stamps of which there may be more at a peer that is too slow to be asked in time.
    pub unheard: Option<SliceRange>,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Role {
    /// It has dialled in, and has never been of use.
    pub is_stranger: bool,
    /// It is bringing transactions that should have come before.
    pub is_delivering: bool,
    /// Its being unsure by hearsay stops a denial, unless an outbound peer is sure. An outbound one that is not heeded is neutral.
    pub is_heeded: bool,
    /// It may hold, or lead to, what the node lacks. So even a node that keeps up forwards questions to it.
    pub gives_cause: bool,
    /// The stamps in which it is known to. No ID there is denied without its own "no".
    pub owes: Option<SliceRange>,
}

/// Whether there is a range, and it overlaps these stamps.
pub(crate) fn meets(range: Option<SliceRange>, stamps: SliceRange) -> bool {
    range.is_some_and(|it| it.within(stamps).width() > 0)
}
