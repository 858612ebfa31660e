//! What a peer is known by when it is back, perhaps with a new key.
//!
//! Only proof settles a debt: the same key, or the same [`Place`], since only one node at a time runs from one path in one boot.
//! A key can be copied, so it proves nothing of a *namesake*: a node with another folder or place that was running while the debtor was.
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

use super::Readiness;
use crate::wire::{Folder, Place, Pseudonym, Source};
use crate::{Address, Instant, LinkId, NodeKey};

/// How a number of a place begins in a debt.
pub(super) const PLACE_WORD: &str = "0/0/";
/// The present is that of the last tick, and so up to so many slices old.
const PRESENT_LAG_MAX: u64 = 3;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Identity {
    /// A node may have a new one at each start.
    pub key: NodeKey,
    /// Where it has been dialled, on this link or another.
    pub dialled: Option<Address>,
    /// What it calls itself when it dials this node.
    pub pseudonym: Option<Pseudonym>,
    /// Where it runs, as it says when it is dialled, and when it dials.
    pub place_dialled: Option<Place>,
    pub place_dialling: Option<Place>,
    /// Only a listener tells that.
    pub run: Option<Run>,
    /// Its key under the salt of its short IDs. That is the same at all its peers, and of no other run, even with that key.
    pub run_name: Option<Source>,
    /// All that is known of the far end of a [circuit](super::uncrossed).
    pub way: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Run {
    folder: u64,
    /// By the node's own present, it had begun by the first, and had not ended before the second.
    began_by: Slice,
    lasted_to: Slice,
}

impl Identity {
    pub fn new(key: NodeKey, dialled: Option<Address>, pseudonym: Option<Pseudonym>) -> Self {
        Self { key, dialled, pseudonym, ..Self::default() }
    }

    /// That of the far end of a circuit, which no peer is.
    pub fn of_way(way: u64) -> Self {
        Self { way: Some(way), ..Self::new(super::debts::STRANGERS, None, None) }
    }

    /// Whether it is a peer that the node has known earlier.
    pub fn is(&self, earlier: &Self) -> bool {
        if self.key == earlier.key { !self.is_namesake_of(earlier) } else { self.has_place_of(earlier) == Some(true) }
    }

    pub fn is_namesake_of(&self, earlier: &Self) -> bool {
        let is_elsewhere =
            differ(self.place_dialled, earlier.place_dialled) || differ(self.place_dialling, earlier.place_dialling);
        match self.run.zip(earlier.run) {
            _ if self.key != earlier.key => false,
            Some((run, other)) => run.began_by < other.lasted_to && (is_elsewhere || run.folder != other.folder),
            None => differ(self.place_dialling, earlier.place_dialling) && differ(self.pseudonym, earlier.pseudonym),
        }
    }

    pub fn resembles(&self, other: &Self) -> bool {
        self.has_address_of(other) || self.pseudonym.is_some() && self.pseudonym == other.pseudonym
    }

    /// Whether it is the other, or resembles that and is not known to run elsewhere.
    pub fn may_be(&self, other: &Self) -> bool {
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
    pub fn share_address(&mut self, twin: &mut Self) {
        self.dialled = self.dialled.take().or_else(|| twin.dialled.clone());
        twin.dialled = twin.dialled.take().or_else(|| self.dialled.clone());
        self.place_dialled = self.place_dialled.or(twin.place_dialled);
    }

    /// Takes the first pseudonym that a link brings.
    pub fn name(&mut self, pseudonym: Pseudonym, ip: Option<IpAddr>) {
        // Machines that were cloned from one disk share their secret.
        self.pseudonym.get_or_insert_with(|| derive(&pseudonym.0, &ip.map_or_else(String::new, |ip| ip.to_string())));
    }

    /// As ` 0/0/number/index` for each number of the two that is known, and of its run and its way.
    pub fn places_as_text(&self) -> String {
        let places = [self.place_dialled, self.place_dialling].into_iter().zip([0, 3]);
        let numbers = places.filter_map(|(it, first)| Some([it?.host, it?.boot, it?.path].into_iter().zip(first..)));
        let run = self.run.map(|it| [it.folder, it.began_by.0, it.lasted_to.0].into_iter().zip(6..));
        numbers
            .chain(run)
            .flatten()
            .chain(self.run_name.map(|it| (it.0, 9)))
            .chain(self.way.map(|it| (it, 10)))
            .map(|(number, index): (u64, u8)| format!(" {PLACE_WORD}{number}/{index}"))
            .collect()
    }

    /// The reverse.
    pub fn recall_places(&mut self, words: &[&str]) {
        let number = |index: u8| {
            let suffix = format!("/{index}");
            words.iter().find_map(|word| word.strip_prefix(PLACE_WORD)?.strip_suffix(&suffix)?.parse().ok())
        };
        let place = |first| Some(Place { host: number(first)?, boot: number(first + 1)?, path: number(first + 2)? });
        (self.place_dialled, self.place_dialling) = (place(0), place(3));
        (self.run_name, self.way) = (number(9).map(Source), number(10));
        let times = number(7).map(Slice).zip(number(8).map(Slice));
        self.run = number(6).zip(times).map(|(folder, (began_by, lasted_to))| Run { folder, began_by, lasted_to });
    }
}

/// Whether both are known, and not the same.
fn differ<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

impl Readiness {
    /// A listener has said for how long it has been running, and from which folder. Only the first counts that a link brings.
    pub(super) fn peer_run(&mut self, link: LinkId, uptime_s: u64, folder: Folder) {
        let began_by =
            Slice((self.present.0 + PRESENT_LAG_MAX).saturating_sub(uptime_s.saturating_mul(1000) / Slice::MS));
        self.with(link, |it| {
            _ = it.identity.run.get_or_insert(Run { folder: folder.name, began_by, lasted_to: Slice(0) })
        });
    }

    /// A peer has answered a question that was sent then. How long ago that was is not known if the node has paused since.
    pub(super) fn peer_ran(&mut self, now: Instant, link: LinkId, asked_at: Instant) {
        let asked_in = Slice(self.present.0.saturating_sub(((now - asked_at).as_millis() as u64).div_ceil(Slice::MS)));
        if asked_at > self.returned.0
            && let Some(it) = self.witnesses.get_mut(&link).filter(|it| Some(asked_at) > it.paused_at)
        {
            it.identity.run.iter_mut().for_each(|run| run.lasted_to = asked_in);
        }
    }

    /// A peer has said where it runs. Only the first counts that a link brings.
    pub(super) fn peer_place(&mut self, link: LinkId, place: Place) {
        let Some((key, is_outbound)) = self.witnesses.get(&link).map(|it| (it.identity.key, it.is_outbound)) else {
            return;
        };
        for (_, it) in
            self.witnesses.iter_mut().filter(|(at, it)| **at == link || is_outbound && it.identity.key == key)
        {
            let Identity { place_dialled, place_dialling, .. } = &mut it.identity;
            if is_outbound { place_dialled } else { place_dialling }.get_or_insert(place);
        }
    }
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
