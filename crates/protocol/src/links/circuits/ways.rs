//! The hash of the links that a circuit leads along, which is its *path*. Each node adds the link that an opening has come over.
//!
//! Its upper bits are the *way*. They go by [where each peer runs](Place), so they outlast a restart of any node along it, and are
//! the same only if the far end is. The rest are of these very links, or a dead link's circuit would keep out its successor's.

use sha2::{Digest, Sha256};

use crate::links::Peer;
use crate::wire::Place;
use crate::{Address, Salt};

const LINK_BITS: u32 = 16;

#[derive(Default)]
pub(crate) struct Ways {
    /// It is kept from one run to the next.
    secret: [u8; 32],
    of_this_run: u64,
    /// The node may be unable to read some of what it has held. Then it must not pass for what it was before.
    pub is_in_doubt: bool,
}

impl Ways {
    pub fn new(secret: [u8; 32], salt_of_run: Salt, is_in_doubt: bool) -> Self {
        Self { secret, of_this_run: salt_of_run.0[0] | 1 << 63, is_in_doubt }
    }

    /// The path as the node sends it, if it is an end.
    pub(super) fn start(&self) -> u64 {
        if self.is_in_doubt { self.of_this_run } else { 0 }
    }

    /// Adds a link. The secrets keep any other peer from having its circuits pass for this one's.
    pub(super) fn extend(&self, path: u64, peer: &Peer, link_secret: &[u8]) -> u64 {
        let of_link = hash(link_secret, &[path], "");
        let Some(Place { host, boot, path: folder }) = peer.place else { return of_link };
        // A listener tells all its diallers the same place, so that counts only at its own address.
        let address = peer.link.dialled.as_ref().map_or_else(String::new, Address::to_string);
        hash(&self.secret, &[way_of(path), host, boot, folder], &address) << LINK_BITS | of_link >> (64 - LINK_BITS)
    }
}

pub(super) fn way_of(path: u64) -> u64 {
    path >> LINK_BITS
}

fn hash(secret: &[u8], numbers: &[u64], text: &str) -> u64 {
    let hasher =
        numbers.iter().fold(Sha256::new_with_prefix(secret), |it, number| it.chain_update(number.to_le_bytes()));
    let digest = hasher.chain_update(text).finalize();
    u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
}
