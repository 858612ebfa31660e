//! What a peer is known by when it is back, perhaps with a new key.
//!
//! Only proof ends a gap: the same key, or the same [`Place`], since only one node at a time runs from one path in one boot.
//! A key can be copied, so it proves nothing of a *namesake*: a node with another folder or place that was running while that peer was.
//! One that only dials does not say since when it runs, so it is a namesake if both its place and its pseudonym differ.
//!
//! All else is a *resemblance*, which ends a wait and proves nothing. A load balancer gives several listeners one address, and a
//! clone says all that the original does after a reboot. A listener resembles any at its address, and a node that only dials any with
//! its *pseudonym*. It keeps one secret with its pool, and gives each address that it dials another hash of it. So no listener can
//! pass for it at another, nor can two tell by that that they have the same dialler.
//!
//! Only whoever answers at the address can lie about these, and it could as well stay away, or show nothing.

use sha2::{Digest, Sha256};
use std::net::IpAddr;
use tidewire_transaction::Slice;

use crate::wire::{Place, Pseudonym, Source};
use crate::{Address, NodeKey};

/// The key of the far end of a circuit, which no peer has.
const NO_KEY: NodeKey = NodeKey([0xfe; 32]);

/// What a peer is known by when it is back.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Identity {
    /// A node may have a new one at each start.
    pub key: NodeKey,
    /// Where it has been dialled, on this link or another.
    pub dialled: Option<Address>,
    /// What it calls itself when it dials this node.
    pub pseudonym: Option<Pseudonym>,
    /// Where it runs, as it says when it is dialled.
    pub place_dialled: Option<Place>,
    /// The same when it dials.
    pub place_dialling: Option<Place>,
    /// Only a listener tells that.
    pub run: Option<Run>,
    /// Its key under the salt of its short IDs. That is the same at all its peers, and of no other run, even with that key.
    pub run_name: Option<Source>,
    /// All that is known of the far end of a circuit.
    pub way: Option<u64>,
}

/// One run of a listener.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Run {
    /// The name of its folder.
    pub folder: u64,
    /// By the node's own present, it had begun by then.
    pub began_by: Slice,
    /// It had not ended before then.
    pub lasted_to: Slice,
}

impl Identity {
    /// One of which no more is known.
    pub fn new(key: NodeKey, dialled: Option<Address>, pseudonym: Option<Pseudonym>) -> Self {
        Self { key, dialled, pseudonym, ..Self::default() }
    }

    /// That of the far end of a circuit, which no peer is.
    pub fn of_way(way: u64) -> Self {
        Self { way: Some(way), ..Self::new(NO_KEY, None, None) }
    }

    /// Whether it is a peer that the node has known earlier.
    pub(crate) fn is(&self, earlier: &Self) -> bool {
        let has_key = self.key == earlier.key && self.way == earlier.way;
        if has_key { !self.is_namesake_of(earlier) } else { self.has_place_of(earlier) == Some(true) }
    }

    pub(crate) fn is_namesake_of(&self, earlier: &Self) -> bool {
        let is_elsewhere =
            differ(self.place_dialled, earlier.place_dialled) || differ(self.place_dialling, earlier.place_dialling);
        match self.run.zip(earlier.run) {
            _ if self.key != earlier.key => false,
            Some((run, other)) => run.began_by < other.lasted_to && (is_elsewhere || run.folder != other.folder),
            None => differ(self.place_dialling, earlier.place_dialling) && differ(self.pseudonym, earlier.pseudonym),
        }
    }

    pub(crate) fn resembles(&self, other: &Self) -> bool {
        self.has_address_of(other) || self.pseudonym.is_some() && self.pseudonym == other.pseudonym
    }

    /// Whether it is the other, or resembles that and is not known to run elsewhere.
    pub(crate) fn may_be(&self, other: &Self) -> bool {
        self.key == other.key || self.has_place_of(other).unwrap_or_else(|| self.resembles(other))
    }

    fn has_address_of(&self, other: &Self) -> bool {
        self.dialled.is_some() && self.dialled == other.dialled
    }

    /// `None` unless both have said. A listener tells all its diallers the same, so that counts only at its own address.
    fn has_place_of(&self, other: &Self) -> Option<bool> {
        let as_listeners = self.place_dialled.zip(other.place_dialled).filter(|_| self.has_address_of(other));
        as_listeners
            .into_iter()
            .chain(self.place_dialling.zip(other.place_dialling))
            .map(|(one, other)| one == other)
            .max()
    }

    /// Each of two links to one peer learns where the other has dialled it.
    pub(crate) fn share_address(&mut self, twin: &mut Self) {
        self.dialled = self.dialled.take().or_else(|| twin.dialled.clone());
        twin.dialled = twin.dialled.take().or_else(|| self.dialled.clone());
        self.place_dialled = self.place_dialled.or(twin.place_dialled);
    }

    /// Takes the first pseudonym that a link brings.
    pub(crate) fn name(&mut self, pseudonym: Pseudonym, ip: Option<IpAddr>) {
        // Machines that were cloned from one disk share their secret.
        self.pseudonym.get_or_insert_with(|| derive(&pseudonym.0, &ip.map_or_else(String::new, |ip| ip.to_string())));
    }
}

/// Whether both are known, and not the same.
fn differ<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

impl Place {
    /// What a node says on a link. Each address that it has `dialled` gets other hashes, so no two can match it up by them.
    pub(crate) fn as_told_to(self, dialled: Option<&Address>) -> Self {
        let hash = |number: u64| {
            let hasher = Sha256::new().chain_update(number.to_le_bytes());
            let digest = hasher.chain_update(dialled.map_or_else(String::new, Address::to_string)).finalize();
            u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
        };
        Self { host: hash(self.host), boot: hash(self.boot), path: hash(self.path) }
    }
}

pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    /// For a pool that has none yet. It tells nothing of the seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Sha256::new().chain_update(b"tidewire pool secret").chain_update(seed).finalize().into())
    }

    /// For a folder that has none yet. No address is empty, so it is no pseudonym.
    pub fn folder_name(&self) -> u64 {
        u128::from_le_bytes(derive(&self.0, "").0) as u64
    }

    pub fn pseudonym_at(&self, listener: &Address) -> Pseudonym {
        derive(&self.0, &listener.to_string())
    }
}

fn derive(secret: &[u8], place: &str) -> Pseudonym {
    let digest = Sha256::new().chain_update(secret).chain_update(place).finalize();
    Pseudonym(std::array::from_fn(|at| digest[at]))
}
