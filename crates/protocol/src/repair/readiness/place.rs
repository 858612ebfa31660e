//! Whether two peers run in the same [`Place`].
//!
//! A folder cannot tell a peer that was wiped from a newcomer behind the same load balancer, nor one that was restarted from
//! its clone. Where they run can, since only one node at a time runs from one path of one machine.

use sha2::{Digest, Sha256};

use super::identity::Identity;
use crate::Address;
use crate::wire::Place;

impl Place {
    /// What a node says on a link. Each address that it has `dialled` gets other hashes, so no two can match it up by them.
    pub(in crate::repair) fn as_told_to(self, dialled: Option<&Address>) -> Self {
        let hash = |number: u64| {
            let hasher = Sha256::new().chain_update(number.to_le_bytes());
            let digest = hasher.chain_update(dialled.map_or_else(String::new, Address::to_string)).finalize();
            u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
        };
        Self { host: hash(self.host), boot: hash(self.boot), path: hash(self.path) }
    }

    /// `None` if one is not known, or a reboot lies between.
    pub(super) fn are_same(one: Option<Self>, other: Option<Self>) -> Option<bool> {
        let (one, other) = one.zip(other)?;
        if one.boot == other.boot { Some(one.path == other.path) } else { (one.host != other.host).then_some(false) }
    }
}

impl Identity {
    /// As `@host.boot.path` for each of the two, where one that is not known is left empty. Nothing if neither is.
    pub fn places_as_text(&self) -> String {
        let text = |Place { host, boot, path }| format!("{host:x}.{boot:x}.{path:x}");
        let [dialled, dialling] = [self.place_dialled, self.place_dialling].map(|it| it.map_or(String::new(), text));
        format!("@{dialled}@{dialling}").trim_end_matches('@').to_owned()
    }

    /// The reverse, without the first `@`.
    pub fn recall_places(&mut self, text: &str) {
        let mut places = text.split('@').map(|text| {
            let mut numbers = text.splitn(3, '.').map(|hex| u64::from_str_radix(hex, 16).ok());
            Some(Place { host: numbers.next()??, boot: numbers.next()??, path: numbers.next()?? })
        });
        (self.place_dialled, self.place_dialling) = (places.next().flatten(), places.next().flatten());
    }
}
