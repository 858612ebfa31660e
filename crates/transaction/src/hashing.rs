//! Hashing several transactions at once, which takes a fraction of the time for each.

#[cfg(target_arch = "x86_64")]
mod constants;
#[cfg(target_arch = "x86_64")]
mod narrow;
#[cfg(target_arch = "x86_64")]
mod wide;

use sha2::{Digest, Sha256};

/// A message and its index.
type Numbered<'a> = (usize, &'a [u8]);

/// Calls `done` with the index and the SHA-256 of each, in any order.
pub(crate) fn hash_each(messages: &[impl AsRef<[u8]>], mut done: impl FnMut(usize, [u8; 32])) {
    let left: &mut Vec<Numbered> = &mut messages.iter().map(AsRef::as_ref).enumerate().collect();
    #[cfg(target_arch = "x86_64")]
    {
        wide::hash_most(left, &mut done);
        narrow::hash_all(left, &mut done);
    }
    left.iter().for_each(|&(at, message)| done(at, Sha256::digest(message).into()));
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn check(messages: &[Vec<u8>]) {
        let mut hashes = vec![None; messages.len()];
        hash_each(messages, |at, hash| assert_eq!(hashes[at].replace(hash), None));
        assert_eq!(hashes, Vec::from_iter(messages.iter().map(|message| Some(Sha256::digest(message).into()))));
        // This is all that a processor without AVX-512 has.
        #[cfg(target_arch = "x86_64")]
        narrow::hash_all(&mut messages.iter().map(Vec::as_slice).enumerate().collect(), &mut |at, hash| {
            assert_eq!(hashes[at], Some(hash));
        });
    }

    #[test]
    fn every_length_around_the_ends_of_blocks_has_its_ordinary_hash() {
        let sizes = (0..300).chain(65_470..=65_536);
        check(&Vec::from_iter(sizes.map(|size| Vec::from_iter((0..size).map(|at: usize| (at * 7 + size) as u8)))));
    }

    proptest! {
        #[test]
        fn so_has_any_mix(messages in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..700), 0..50)) {
            check(&messages);
        }
    }
}
