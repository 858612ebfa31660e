//! Going through a slice in the order in which a peer admitted it, so that each body can be admitted as it comes.
//!
//! Only an admission is progress. Bodies, orphans and counts are not, and a refusal shows nothing either way. So a walk
//! begins with a guess that saves bytes, and goes back by growing steps while answers bring orphans. If they bring
//! nothing new, or those steps reach the peer's first, it starts over from there.
//!
//! A walk brings all that lies on its way, held or not. So it goes through everything only while many orphans call for that.
//! Otherwise it keeps its place, and leaves the slice to the pages, which bring nothing twice.

use crate::holdings::STUFFED_FROM;

/// How far a walk first goes back, and how many it first asks for.
pub(super) const STEP_BACK: u64 = 128;
/// So many orphans in the slice are few, while all of the node's take no more memory than the second. None is dropped then.
const ORPHANS_FEW: u64 = 4096;
pub(super) const ORPHANS_SIZE_SMALL: usize = 4 << 20;

/// What the node has in the slice.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Has {
    pub admitted: u64,
    pub orphans: u64,
    pub are_orphans_small: bool,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Walk {
    /// The node takes what it has admitted for the peer's first. It `had` so much when it last asked, and so many have come.
    Rest { had: Has, received: u64 },
    /// That has brought orphans, so it has gone so far `back`. Each further orphan multiplies that. It last asked at the place `from`.
    Near { place: u64, from: u64, back: u64, had: Has },
    /// The peer had no more after those. That shows nothing if each has some that the other lacks, so the pages go on, until
    /// there are more orphans than these, and many. Then the peer sends all from that `place` on.
    Paused { orphans: u64, place: u64 },
    /// The node was wrong about the first, so the peer sends them all, once. This cannot fail. The node had `admitted` so many
    /// when it last asked, at the place `from`.
    Whole { place: u64, from: u64, admitted: u64 },
}

impl Walk {
    pub fn begin(has: Has) -> Self {
        Self::Rest { had: has, received: 0 }
    }

    fn back_by(back: u64, has: Has) -> Self {
        match has.admitted.saturating_sub(back) {
            0 => Self::go_through(0, has),
            place => Self::Near { place, from: place, back, had: has },
        }
    }

    fn go_through(place: u64, has: Has) -> Self {
        match has.orphans <= ORPHANS_FEW && has.are_orphans_small {
            true => Self::Paused { orphans: has.orphans, place },
            false => Self::whole(place, has.admitted),
        }
    }

    fn whole(place: u64, admitted: u64) -> Self {
        Self::Whole { place, from: place, admitted }
    }

    /// How it goes on, now that the node has so much.
    pub fn step(self, has: Has) -> Self {
        let is_vain = |admitted, received| 2 * has.admitted.saturating_sub(admitted) < received;
        match self {
            Self::Rest { had, received: 1.. } if has.orphans > had.orphans => Self::back_by(STEP_BACK, has),
            Self::Near { back, had, .. } if has.orphans > had.orphans => {
                // The peer reads all of a slice for each answer, and would refuse many small ones.
                Self::back_by(back * if has.admitted > STUFFED_FROM { 16 } else { 2 }, has)
            }
            // The parents have come in another way.
            Self::Near { place, from, had, .. } if has.orphans == 0 && is_vain(had.admitted, place - from) => {
                Self::go_through(0, has)
            }
            Self::Near { place, back, .. } => Self::Near { place, from: place, back, had: has },
            // A client that keeps adding to the slice must not make vain answers pass for progress.
            Self::Rest { had, received } if is_vain(had.admitted, received) => Self::go_through(0, has),
            Self::Rest { .. } => Self::begin(has),
            Self::Whole { place, from, admitted } if is_vain(admitted, place - from) => Self::go_through(place, has),
            Self::Whole { place, .. } => Self::whole(place, has.admitted),
            Self::Paused { orphans, place } if has.orphans > orphans => Self::go_through(place, has),
            Self::Paused { .. } => self,
        }
    }

    /// How many of the peer's first to pass over, unless it is paused.
    pub fn place(self) -> Option<u64> {
        match self {
            Self::Rest { had, .. } => Some(had.admitted),
            Self::Whole { place, .. } | Self::Near { place, .. } => Some(place),
            Self::Paused { .. } => None,
        }
    }

    /// While the slice gains in other ways, going further back may leave it at a later place.
    pub fn has_gone_back_from(self, before: Self) -> bool {
        let back = |walk| if let Self::Near { back, .. } = walk { back } else { 0 };
        self.place() < before.place() || back(self) > back(before)
    }

    pub fn received(&mut self, count: usize) {
        if let Self::Rest { received, .. } | Self::Whole { place: received, .. } | Self::Near { place: received, .. } =
            self
        {
            *received += count as u64;
        }
    }
}
