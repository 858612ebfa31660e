//! A gap as plain data, which outlasts a restart.

use tidewire_transaction::{Slice, TransactionId};

use super::Identity;
use crate::types::range::hull;
use crate::wire::{Announcement, HalfId, Naming};
use crate::{GapCause, NamedId, Print, Salt, SliceRange};

/// The stamps in which a departed peer may have held something that the node lacks, and what ends that.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SavedGap {
    /// There is none if it is not known whose the gap is, so no return ends it.
    pub peer: Option<Identity>,
    /// Why there is a gap.
    pub cause: GapCause,
    /// In order. If the last ends at [`SliceRange::END_MAX`], it gets its true end once the node has caught up.
    pub stamps: Vec<SliceRange>,
    /// The present when the peer left, or 0 for the start of the next run.
    pub since: Slice,
    /// What ends it, beside expiry and its peer's return.
    pub end: GapEnd,
    /// The node surely lacks something there that it was catching up on. A catch-up waits for such a gap.
    pub is_awaited: bool,
    /// Some of that had begun to come, so the peer was not lying.
    pub is_borne_out: bool,
    /// If there is one, the gap counts only once the node's clock has been set forward.
    pub lead: Option<Lead>,
}

/// What ends a gap, beside expiry and its peer's return.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum GapEnd {
    /// Nothing else.
    Return,
    /// All of these are met.
    Arrival {
        /// The node has admitted each. They are in order.
        ids: Vec<HalfId>,
        /// It holds so many in each range.
        counts: Vec<(SliceRange, u64)>,
    },
    /// The pool has been shown to hold all that went into each of the peer's fingerprints. Each ends its own part.
    Match {
        /// That of the link.
        salt: Salt,
        /// Together they take in all the stamps.
        prints: Vec<Print>,
    },
    /// The node has admitted every member of the peer's announcements.
    Announced {
        /// That of the run to which they were made.
        naming: Naming,
        /// Those that are left.
        announcements: Vec<Announcement>,
    },
    /// The pool of the peer's very run has been imported whole, and had this ID.
    Import(TransactionId),
    /// The present has reached this slice. The peer had shown nothing, so this is no evidence but a *wait*.
    Time(Slice),
    /// The node has caught up, and peers that dial it have had the time to do so again. This one cannot be visited, and had shown
    /// nothing, since the node's clock was too far behind to ask it.
    TimeToDial,
}

/// How far a peer's clock was ahead of the node's, though it was outvoted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Lead {
    /// Half of that, less what the node's clock has been set forward since.
    pub ms: u64,
    /// By the node's clock as it was set then, when all that the peer held will have expired.
    pub lapses_ms: u64,
    /// How far that clock had been set forward by then, in all. So a record shows which steps it has missed.
    pub gained_ms: u64,
}

impl SavedGap {
    /// The ID that the pool of these runs must have, if its import would end the gap.
    pub(crate) fn last_of(&self, runs: &[crate::wire::Source]) -> Option<TransactionId> {
        let GapEnd::Import(last) = self.end else { return None };
        runs.contains(&self.peer.as_ref()?.run_name?).then_some(last)
    }

    /// A peer, or nobody in particular, may have held anything with these stamps.
    pub fn undescribed(peer: Option<Identity>, stamps: SliceRange) -> Self {
        Self {
            peer,
            cause: GapCause::Undescribed,
            stamps: vec![stamps],
            since: Slice(0),
            end: GapEnd::Return,
            is_awaited: false,
            is_borne_out: false,
            lead: None,
        }
    }

    /// Stands in for a list that has been damaged or lost. It has every stamp from before the node has next caught up.
    pub fn forgotten() -> Self {
        Self::undescribed(None, SliceRange::ALL)
    }

    /// Stands in for names that cannot be saved, if there are any.
    pub fn of_names(names: &[NamedId]) -> Option<Self> {
        hull(names.iter().map(|it| SliceRange::of_slice(it.slice()))).map(|stamps| Self::undescribed(None, stamps))
    }

    /// In a few bytes, and no weaker for denials. No arrival ends it, so no catch-up waits for it either.
    pub fn abridged(&self) -> Self {
        let (end, is_awaited) =
            if self.ends_by_the_pool() { (GapEnd::Return, false) } else { (self.end.clone(), self.is_awaited) };
        Self { peer: self.peer.clone(), stamps: Vec::from_iter(self.hull()), end, is_awaited, ..*self }
    }

    /// Its stamps, and those between.
    pub fn hull(&self) -> Option<SliceRange> {
        hull(self.stamps.iter().copied())
    }

    /// Whether it can end by what other peers bring.
    pub(crate) fn ends_by_the_pool(&self) -> bool {
        matches!(self.end, GapEnd::Arrival { .. } | GapEnd::Match { .. } | GapEnd::Announced { .. })
    }

    /// How much room it takes, in IDs.
    pub(crate) fn id_count(&self) -> usize {
        match &self.end {
            GapEnd::Arrival { ids, .. } => ids.len(),
            GapEnd::Match { prints, .. } => prints.iter().map(|it| 2 + it.parity.0.len() / 8).sum(),
            GapEnd::Announced { announcements, .. } => announcements.iter().map(|it| 2 + it.short_ids.len()).sum(),
            _ => 0,
        }
    }

    pub(crate) fn is_wait(&self) -> bool {
        matches!(self.end, GapEnd::Time(_))
    }
}
