//! How a transaction came to this node.

use std::time::Duration;

use crate::LinkId;

/// What a [pool](crate::Pool::note_arrival) is told of each admission.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    /// By what means.
    pub way: Way,
    /// From which peer, if any.
    pub link: Option<LinkId>,
    /// How long it was an orphan.
    pub waited: Duration,
}

/// What brought a transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Way {
    /// A client.
    Submitted,
    /// The operator.
    Imported,
    /// A peer pushed or announced it.
    Flooded,
    /// The node found that it lacked it, and got it from a peer.
    Repaired,
}
