//! The stamps in which a node may lack something that a departed peer held.

use std::ops::Range;
use std::time::Duration;

use crate::{Address, NodeKey};

/// One range in which nothing may be reported absent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Gap {
    /// The key that the peer had. There is none for a node beyond a circuit, nor once several peers' gaps have been merged.
    pub peer: Option<NodeKey>,
    /// Where it was dialled, if it was.
    pub dialled: Option<Address>,
    /// The stamps.
    pub created_ms: Range<u64>,
    /// How long ago it left.
    pub age: Duration,
    /// Why it may have held more.
    pub cause: GapCause,
}

/// Why there is a gap. Each also ends when its stamps expire, or when its peer is back and holds nothing more there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapCause {
    /// The peer had given IDs or counts that the node has yet to match. It ends when those transactions arrive, from anywhere.
    Unarrived,
    /// It had said that no other node had confirmed some of its submissions. An import of its folder ends that.
    HeldAlone,
    /// It was passing on a backlog, and left before the node had ever been found to hold all that it did there.
    NeverCovered,
    /// Its hashes differed there, and nothing that it said or that has come since accounts for that.
    NoClaim,
    /// It could not or would not say what it held.
    Undescribed,
}
