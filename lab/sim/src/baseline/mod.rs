//! The designs that Tidewire is measured against: plain flooding, and Erlay as BIP 330 specifies it.
//!
//! They run on the same hosts, network and load as Tidewire, and pay the same for the transport. But they are models
//! for counting bytes and time, and every simplification is in their favour: IDs never collide, a sketch decodes at no
//! cost whenever it is large enough, headers are as lean as Tidewire's, and no keep-alives are sent. They have no
//! answer to faults, so what a broken link loses stays lost.

mod intake;
mod links;
mod message;
mod node;
mod reconcile;

use std::fmt;
use std::time::Duration;

pub(crate) use node::Node;

/// A design, and its settings.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Baseline {
    /// What it takes to name a transaction in an announcement or a request.
    pub id_bytes: usize,
    /// About how long a link collects announcements.
    pub batch_interval: Duration,
    /// Without this, every transaction is announced on every link whose peer has not announced it first.
    pub erlay: Option<Erlay>,
}

/// How Erlay floods and reconciles.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Erlay {
    /// Whether a node reconciles with all its outbound peers in each second, or with the next one in turn.
    pub every_peer: bool,
    /// The outbound peers that a listener floods to. Other nodes flood to none.
    pub fanout: usize,
    /// What is added to the last round's difference, beyond the gap in sizes, to size the next sketch.
    pub margin_percent: u16,
}

/// Each has the settings that cost least while keeping the promises. `journal/decisions/baselines.md` has the others.
impl Baseline {
    /// Flooding with IDs of this many bytes.
    pub fn flooding(id_bytes: usize) -> Self {
        Self { id_bytes, batch_interval: Duration::from_secs(4), erlay: None }
    }

    /// Erlay, reconciling with one peer a second or with every peer every second.
    pub fn erlay(every_peer: bool) -> Self {
        let erlay = Some(Erlay { every_peer, fanout: 0, margin_percent: if every_peer { 600 } else { 200 } });
        Self { id_bytes: 32, batch_interval: Duration::from_millis(100), erlay }
    }
}

impl fmt::Display for Baseline {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.erlay {
            None => write!(out, "flooding (")?,
            Some(Erlay { every_peer, fanout, margin_percent }) => {
                let pace = if *every_peer { "every peer every second" } else { "one peer a second" };
                write!(out, "Erlay ({pace}, fanout {fanout}, margin {margin_percent}%, ")?;
            }
        }
        write!(out, "{}-byte IDs, batches of {:?})", self.id_bytes, self.batch_interval)
    }
}
