//! Going through a slice in the order in which a peer admitted it, so that each body can be admitted as it comes.
//!
//! Only an admission is progress. Bodies, orphans and counts are not, and a refusal shows nothing either way. So a walk
//! begins with a guess that saves bytes, and goes back by doubling steps while answers bring orphans. If they bring
//! nothing new, or those steps reach the peer's first, it starts over from there.

/// How far a walk first goes back, and how many it first asks for.
pub(super) const STEP_BACK: u64 = 128;

/// What the node has in the slice.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Has {
    pub admitted: u64,
    pub orphans: u64,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Walk {
    /// The node takes what it has admitted for the peer's first. It `had` so much when it last asked, and so many have come.
    Rest { had: Has, received: u64 },
    /// That has brought orphans, so it has gone so far `back`. Each further orphan doubles that.
    Near { place: u64, back: u64, orphans: u64 },
    /// The peer had no more after those. That shows nothing if each has some that the other lacks, so the pages go on, until
    /// there are more orphans than these.
    Paused { orphans: u64 },
    /// The node was wrong about the first, so the peer sends them all, once. So many have come. This cannot fail.
    Whole(u64),
}

impl Walk {
    pub fn begin(has: Has) -> Self {
        Self::Rest { had: has, received: 0 }
    }

    fn back_by(back: u64, Has { admitted, orphans }: Has) -> Self {
        if back < admitted { Self::Near { place: admitted - back, back, orphans } } else { Self::Whole(0) }
    }

    /// How it goes on, now that the node has so much.
    pub fn step(self, has: Has) -> Self {
        match self {
            Self::Rest { had, received: 1.. } if has.orphans > had.orphans => Self::back_by(STEP_BACK, has),
            Self::Near { back, orphans, .. } if has.orphans > orphans => Self::back_by(2 * back, has),
            Self::Near { place, back, .. } => Self::Near { place, back, orphans: has.orphans },
            // A client that keeps adding to the slice must not make vain answers pass for progress.
            Self::Rest { had, received } if 2 * has.admitted.saturating_sub(had.admitted) < received => Self::Whole(0),
            Self::Rest { .. } => Self::begin(has),
            Self::Paused { orphans } if has.orphans > orphans => Self::Whole(0),
            other => other,
        }
    }

    /// How many of the peer's first to pass over, unless it is paused.
    pub fn place(self) -> Option<u64> {
        match self {
            Self::Rest { had, .. } => Some(had.admitted),
            Self::Whole(place) | Self::Near { place, .. } => Some(place),
            Self::Paused { .. } => None,
        }
    }

    pub fn received(&mut self, count: usize) {
        if let Self::Rest { received, .. } | Self::Whole(received) | Self::Near { place: received, .. } = self {
            *received += count as u64;
        }
    }
}
