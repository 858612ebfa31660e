//! The one rule behind every absence: a 404, an `absent`, a `clock`, and what a digest or a whole listing leaves out.
//!
//! **It takes a "no" from every peer that was linked when the question left. Only a stranger may withhold its answer.**
//! Anyone can dial in, so a stranger's silence must cost nothing. What it does say in time is heard.

/// What one peer has said of an ID or a range, to a question that left after the client's came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Answer {
    /// It holds nothing there that the node lacks, and has no doubt of its own about those stamps.
    No,
    /// It has shown that it may hold more, or is prompt and has yet to be asked.
    Open,
    /// It is late, has left, could not look, or is unsure and has nothing to show.
    Withheld,
}

impl Answer {
    pub fn allows_absence(self, is_stranger: bool) -> bool {
        self == Self::No || self == Self::Withheld && is_stranger
    }
}
