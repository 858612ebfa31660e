//! What a peer is known by when it is back, perhaps with a new key.
//!
//! A listener has its address. For a node that only dials there is the *pseudonym*: it keeps one secret with its pool, and
//! gives each address that it dials another hash of it. So no listener can pass for it at another, nor can two tell by that
//! that they have the same dialler.
//!
//! A load balancer gives several listeners one address. Two that were running at the same time are not taken for each other.

use sha2::{Digest, Sha256};
use std::net::IpAddr;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::wire::Pseudonym;
use crate::{Address, Instant, NodeKey};

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Identity {
    /// A node may have a new one at each start.
    pub key: NodeKey,
    /// Where it has been dialled, on this link or another.
    pub dialled: Option<Address>,
    /// What it calls itself when it dials this node.
    pub pseudonym: Option<Pseudonym>,
    /// Unless the node has restarted since.
    pub run: Option<Run>,
}

/// When a link with a peer came up, by both clocks, and for how long the peer says that it had been running by then.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Run {
    linked_at: Instant,
    present: Slice,
    pub uptime: Duration,
}

impl Run {
    pub fn linked(now: Instant, present: Slice) -> Self {
        Self { linked_at: now, present, uptime: Duration::ZERO }
    }

    /// Whether the later peer was running when the earlier linked. The steady clock stands still while a machine is
    /// suspended, and no two go at quite the same rate.
    fn overlaps(self, other: Self) -> bool {
        let (earlier, later) = if self.linked_at <= other.linked_at { (self, other) } else { (other, self) };
        let by_wall_clock = Duration::from_millis(later.present.start_ms().saturating_sub(earlier.present.start_ms()));
        let between = (later.linked_at - earlier.linked_at).max(by_wall_clock);
        later.uptime > between + between / 100
    }
}

impl Identity {
    pub fn is(&self, other: &Self) -> bool {
        let are_two = || self.run.zip(other.run).is_some_and(|(one, other)| one.overlaps(other));
        self.key == other.key
            || self.dialled.is_some() && self.dialled == other.dialled && !are_two()
            || self.pseudonym.is_some() && self.pseudonym == other.pseudonym
    }

    /// Each of two links to one peer learns where the other has dialled it.
    pub fn share_address(&mut self, twin: &mut Self) {
        self.dialled = self.dialled.take().or_else(|| twin.dialled.clone());
        twin.dialled = twin.dialled.take().or_else(|| self.dialled.clone());
    }

    /// Takes the first pseudonym that a link brings. Returns whether this was that.
    pub fn name(&mut self, pseudonym: Pseudonym, ip: Option<IpAddr>) -> bool {
        let is_first = self.pseudonym.is_none();
        // Machines that were cloned from one disk share their secret, and must not pass for each other.
        self.pseudonym.get_or_insert_with(|| derive(&pseudonym.0, &ip.map_or_else(String::new, |ip| ip.to_string())));
        is_first
    }
}

pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    /// For a pool that has none yet. It tells nothing of the seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Sha256::new().chain_update(b"tidewire pool secret").chain_update(seed).finalize().into())
    }

    pub fn pseudonym_at(&self, listener: &Address) -> Pseudonym {
        derive(&self.0, &listener.to_string())
    }
}

fn derive(secret: &[u8], place: &str) -> Pseudonym {
    let digest = Sha256::new().chain_update(secret).chain_update(place).finalize();
    Pseudonym(std::array::from_fn(|at| digest[at]))
}
