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
    pub(crate) fn as_told_to(self, dialled: Option<&Address>) -> Self {
        let hash = |number: u64| {
            let hasher = Sha256::new().chain_update(number.to_le_bytes());
            let digest = hasher.chain_update(dialled.map_or_else(String::new, Address::to_string)).finalize();
            u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
        };
        Self { host: hash(self.host), boot: hash(self.boot), path: hash(self.path) }
    }

    /// `None` if that leaves it to the folders. On one machine a node may get a new volume, and a volume's number may be used again.
    pub(super) fn are_same(one: Option<Self>, other: Option<Self>, have_same_folder: bool) -> Option<bool> {
        let (one, other) = one.zip(other)?;
        let is_other =
            if one.boot == other.boot { one.path != other.path && have_same_folder } else { one.host != other.host };
        if one == other { Some(true) } else { is_other.then_some(false) }
    }
}

/// How a number of a place begins in a debt.
pub(super) const PLACE_WORD: &str = "0/0/";

impl Identity {
    /// As ` 0/0/number/index` for each number of the two that is known.
    pub fn places_as_text(&self) -> String {
        let places = [self.place_dialled, self.place_dialling].into_iter().zip([0, 3]);
        let numbers = places.filter_map(|(it, first)| Some([it?.host, it?.boot, it?.path].into_iter().zip(first..)));
        numbers.flatten().map(|(number, index): (u64, u8)| format!(" {PLACE_WORD}{number}/{index}")).collect()
    }

    /// The reverse.
    pub fn recall_places(&mut self, words: &[&str]) {
        let number = |index: u8| {
            let suffix = format!("/{index}");
            words.iter().find_map(|word| word.strip_prefix(PLACE_WORD)?.strip_suffix(&suffix)?.parse().ok())
        };
        let place = |first| Some(Place { host: number(first)?, boot: number(first + 1)?, path: number(first + 2)? });
        (self.place_dialled, self.place_dialling) = (place(0), place(3));
    }
}
