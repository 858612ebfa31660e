//! A dearer proof than [`is_subset`](super::is_subset) that a peer has nothing new, for a slice that the flood is still filling.
//!
//! On slow processors its last transactions reach each node in another order. So every choice among those is tried, by
//! meeting in the middle. That is at most 184,756 tries of a hash of 32 bits, so the proof is wrong once in 23,000 at worst. It
//! is used only to save a pull on speculation, and what it misses the sweeps find.

use crate::wire::Fingerprint;
use crate::work::price;

/// Among so many of the last. The first is cheap, and mostly enough.
const DEPTHS: [usize; 2] = [12, 20];

/// Whether a peer's slice is this node's, of which these are the hashes, less some of the last. Adds what that costs to `work`.
pub(super) fn lacks_only_last(theirs: Fingerprint, hashes: &[u64], work: &mut u64) -> bool {
    DEPTHS.into_iter().any(|depth| {
        let (certain, last) = hashes.split_at(hashes.len().saturating_sub(depth));
        *work += price::CHOICE << last.len().div_ceil(2);
        let least = certain.iter().fold(u64::from(theirs.hash) << 32, |sum, &hash| sum.wrapping_sub(hash));
        theirs.count.checked_sub(certain.len() as u64).is_some_and(|count| has_choice(last, count, least))
    })
}

/// Whether so many of these add up to `least`, or to less than 2³² more.
fn has_choice(hashes: &[u64], count: u64, least: u64) -> bool {
    let (first, second) = hashes.split_at(hashes.len() / 2);
    let mut second = choices(second);
    second.sort_unstable();
    choices(first).into_iter().any(|(taken, sum)| {
        let (Some(count), least) = (count.checked_sub(taken), least.wrapping_sub(sum)) else { return false };
        // The sum of none is zero, which may lie beyond the wrap.
        let mut next =
            [least, 0].into_iter().filter_map(|it| second.get(second.partition_point(|&of| of < (count, it))));
        next.any(|&(taken, sum)| taken == count && sum.wrapping_sub(least) < 1 << 32)
    })
}

/// The size and the sum of each subset.
fn choices(hashes: &[u64]) -> Vec<(u64, u64)> {
    let mut all = vec![(0, 0u64)];
    for &hash in hashes {
        let without = all.len();
        all.extend_from_within(..);
        all[without..].iter_mut().for_each(|(count, sum)| (*count, *sum) = (*count + 1, sum.wrapping_add(hash)));
    }
    all
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::holdings::fingerprint;

    #[test]
    fn any_choice_among_the_last_is_proven_unless_the_peer_has_something_new() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for size in (1..60).flat_map(|size| [size; 8]) {
            let ours: Vec<u64> = (0..size).map(|_| random.random()).collect();
            let odds = random.random();
            let mut theirs =
                Vec::from_iter((0..size).filter(|at| at + 20 < size || random.random_bool(odds)).map(|at| ours[at]));
            let is_proven = |theirs: &[u64]| {
                let sum = theirs.iter().fold(0, |sum: u64, &hash| sum.wrapping_add(hash));
                lacks_only_last(fingerprint(theirs.len() as u64, sum), &ours, &mut 0)
            };
            assert!(is_proven(&theirs));
            theirs.push(random.random());
            assert!(!is_proven(&theirs));
        }
    }
}
