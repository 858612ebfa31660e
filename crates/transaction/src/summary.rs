//! What one slice holds, in brief.
//!
//! The digest of an ordinary slice is a SHA-256 of its hashes in order, which is the cheapest there is. But a stamp is
//! the client's to choose, so anyone can put a million transactions into one slice, and have every node read and hash
//! them all again for each one more. So the digest of a larger slice is a [`SetHash`], to which one can be added.

#[cfg(target_arch = "x86_64")]
mod wide;

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use sha2::{Digest, Sha256};

/// The lattice's dimension. With 16 bits in each lane, a collision is thought to cost over 2^200.
const LANES: usize = 1024;

/// The size of a set of transactions, and a digest that no other set can be made to share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Summary {
    /// How many there are.
    pub count: u64,
    /// A SHA-256 that covers the full ID of each.
    pub digest: [u8; 32],
}

impl Summary {
    /// The most transactions that are hashed in order: a slice at 128,000 a second.
    pub const ORDERED_MAX: u64 = 8192;

    /// Summarises one slice, given the [hash](crate::TransactionId::hash) of each of its transactions in ascending order.
    pub fn of_slice<'a>(ascending_hashes: impl IntoIterator<Item = &'a [u8; 32]>) -> Self {
        Self::of_ascending(&Vec::from_iter(ascending_hashes.into_iter().copied()))
    }

    /// The same without a copy.
    pub fn of_ascending(hashes: &[[u8; 32]]) -> Self {
        let count = hashes.len() as u64;
        if count > Self::ORDERED_MAX {
            return SetHash::of(hashes).summary();
        }
        Self { count, digest: Sha256::digest(hashes.as_flattened()).into() }
    }
}

/// A hash of a set that takes its members one at a time, in any order.
///
/// This is LtHash (Bellare and Micciancio, 1997; the sizes are those of Lewi, Kim, Maykov and Weis, 2019). Each member is
/// stretched to 1,024 numbers of 16 bits, and those are added up lane by lane. A sum or an XOR of the 32 bytes themselves
/// would be cheaper, but someone who makes transactions could then find two sets that agree. Here that means solving
/// the short integer solution problem.
#[derive(Clone)]
pub struct SetHash {
    count: u64,
    lanes: [u16; LANES],
}

impl SetHash {
    /// Of the transactions with these hashes.
    pub fn of<'a>(hashes: impl IntoIterator<Item = &'a [u8; 32]>) -> Self {
        let mut set = Self { count: 0, lanes: [0; LANES] };
        hashes.into_iter().for_each(|hash| set.add(hash));
        set
    }

    /// Adds a transaction that is not yet a member.
    pub fn add(&mut self, hash: &[u8; 32]) {
        self.count += 1;
        #[cfg(target_arch = "x86_64")]
        if wide::add_stream(hash, &mut self.lanes) {
            return;
        }
        add_stream(hash, &mut self.lanes);
    }

    /// [`Summary::of_slice`] of its members, if they are more than [`Summary::ORDERED_MAX`].
    pub fn summary(&self) -> Summary {
        // The extra byte makes a length that no list of hashes has.
        let hasher = Sha256::new().chain_update(self.lanes.map(u16::to_le_bytes).as_flattened()).chain_update([0]);
        Summary { count: self.count, digest: hasher.finalize().into() }
    }
}

fn add_stream(key: &[u8; 32], lanes: &mut [u16; LANES]) {
    let mut stretched = [0; 2 * LANES];
    ChaCha20::new(key.into(), &[0; 12].into()).apply_keystream(&mut stretched);
    for (lane, bytes) in lanes.iter_mut().zip(stretched.as_chunks().0) {
        *lane = lane.wrapping_add(u16::from_le_bytes(*bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn every_processor_comes_to_the_same_lanes(hashes: [[u8; 32]; 3]) {
            let mut lanes = [0; LANES];
            hashes.iter().for_each(|hash| add_stream(hash, &mut lanes));
            assert_eq!(SetHash::of(&hashes).lanes, lanes);
        }
    }

    /// Peers compare these, so they are part of the wire format. They were worked out with Python and OpenSSL.
    #[test]
    fn digests_on_both_sides_of_the_limit_are_as_the_protocol_specifies() {
        let hash = |number: u16| std::array::from_fn(|at| *number.to_be_bytes().get(at).unwrap_or(&0));
        let hashes: Vec<[u8; 32]> = (0..=8192).map(hash).collect();
        let digest = |count| const_hex::encode(Summary::of_slice(&hashes[..count]).digest);
        assert_eq!(digest(8192), "0b7dae71d3e4e281af68cbee75dc0dc66e69ed3c7cebfccd8cde40c8cae5e9c9");
        assert_eq!(digest(8193), "8104a363175a36afa3bf9e4725a4eff0320b724feb891b7ac2cea76e3cbe9b32");
    }
}
