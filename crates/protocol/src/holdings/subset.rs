//! Proving that a peer's set is a subset of the node's while both keep growing, for about two bits per recent arrival.
//!
//! Each transaction has a salted vector of 128 bits, and falls into one of several groups. The peer gives each group's XOR,
//! its *parity*. If it holds all that the node does but for some *recent* arrivals, and nothing else, then its parity and the
//! node's differ by a sum of those arrivals' vectors. Gaussian elimination over GF(2) tells whether they do, without naming any.
//!
//! A group takes at most [`RANK_MAX`] recent arrivals, which span at most 2^96 of the 2^128 vectors. So a peer that holds
//! something else passes once in 2^32. The salt is new for each round, so nobody has the time to grind for that.

use super::Holdings;
use crate::context::work::price;
use crate::wire::ParityQuery;
use crate::{Key, Pool, Salt, Unreadable};

const RANK_MAX: usize = 96;
/// How many a group is meant to get. The rest is room for chance: four standard deviations.
pub(crate) const ARRIVALS_PER_GROUP: usize = 64;

/// The node's side of the proof, which serves for all its peers.
pub(crate) struct Verifier {
    pub query: ParityQuery,
    parities: Vec<u128>,
    /// For each group, a basis of its recent arrivals. No vector has the leading bit of an earlier one.
    bases: Vec<Vec<u128>>,
}

/// The groups in which a peer's parity is not explained yet, each with what is left of the difference.
pub(crate) type Residues = Vec<(usize, u128)>;

/// The parity of each group of what the node has admitted.
pub(crate) fn parities(holdings: &mut Holdings<impl Pool>, query: ParityQuery) -> Result<Vec<u128>, Unreadable> {
    let mut parities = vec![0; query.groups];
    for slice in holdings.held_slices(query.range) {
        holdings.afford(slice)?;
        holdings.for_each_key(slice, |key| {
            let (group, vector) = place(query, key);
            parities[group] ^= vector;
        })?;
        let count = holdings.pool.count(slice);
        holdings.add_work(3 * price::KEY * count);
    }
    Ok(parities)
}

/// Whether the node holds all that a peer did in a few slices, in which that had about so many. Each may lack some of those that the
/// node admitted at about that count.
pub(crate) fn is_subset_by_parities(
    holdings: &mut Holdings<impl Pool>,
    query: ParityQuery,
    count: usize,
    theirs: &[u128],
) -> bool {
    let slices = holdings.held_slices(query.range).into_iter().map(|slice| super::entries(&mut holdings.pool, slice));
    let Ok(mut entries) = slices.collect::<Result<Vec<_>, _>>().map(|it| it.concat()) else { return false };
    entries.sort_by_key(|it| it.position);
    let keys = Vec::from_iter(entries.iter().map(|it| Key::of(&it.id.hash)));
    let (earlier, later) = keys.split_at(count.min(keys.len()));
    let mut verifier = Verifier { query, parities: vec![0; query.groups], bases: vec![Vec::new(); query.groups] };
    earlier.iter().map(|&key| place(query, key)).for_each(|(group, vector)| verifier.parities[group] ^= vector);
    for distance in 0..RANK_MAX * query.groups {
        earlier.iter().nth_back(distance).into_iter().chain(later.get(distance)).for_each(|&key| verifier.allow(key));
    }
    let Some(mut residues) = verifier.residues(theirs) else { return false };
    verifier.explain(&mut residues);
    residues.is_empty()
}

/// A transaction's group and vector.
fn place(ParityQuery { salt, groups, .. }: ParityQuery, key: Key) -> (usize, u128) {
    let Salt([first, second]) = salt;
    let [group, low, high] = [[first, second], [second, first], [!first, !second]].map(|it| Salt(it).hash(key));
    (((u128::from(group) * groups as u128) >> 64) as usize, u128::from(high) << 64 | u128::from(low))
}

pub(super) fn reduce(vector: u128, basis: &[u128]) -> u128 {
    basis.iter().fold(vector, |vector, other| vector.min(vector ^ other))
}

impl Verifier {
    pub fn new(holdings: &mut Holdings<impl Pool>, query: ParityQuery) -> Result<Self, Unreadable> {
        Ok(Self { query, parities: parities(holdings, query)?, bases: vec![Vec::new(); query.groups] })
    }

    /// The node has admitted this within the range, a little before the verifier was made or since. A peer may lack it or not.
    pub fn allow(&mut self, key: Key) {
        let (group, vector) = place(self.query, key);
        let basis = &mut self.bases[group];
        if basis.len() < RANK_MAX {
            basis.extend(Some(reduce(vector, basis)).filter(|&it| it != 0));
        }
    }

    /// Takes a peer's parities, unless there is not one for each group.
    pub fn residues(&self, theirs: &[u128]) -> Option<Residues> {
        let differences = self.parities.iter().zip(theirs).map(|(ours, theirs)| ours ^ theirs);
        (theirs.len() == self.parities.len()).then(|| differences.enumerate().collect())
    }

    /// Takes out what the arrivals so far explain. If nothing is left, the node holds all that the peer did.
    pub fn explain(&self, residues: &mut Residues) {
        residues.retain_mut(|(group, residue)| {
            *residue = reduce(*residue, &self.bases[*group]);
            *residue != 0
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::SliceRange;
    use crate::testing::*;

    #[test]
    fn any_choice_of_the_recent_is_explained_and_nothing_else_is() {
        let (random, slice) = (&mut ChaCha8Rng::seed_from_u64(1), slice_before(1));
        for recent in [0, 1, 60, 500, 2000] {
            let (groups, salt) = (recent / ARRIVALS_PER_GROUP + 1, Salt(random.random()));
            let query = ParityQuery { range: SliceRange::of_slice(slice), salt, groups };
            let all = transactions(slice, 101 + recent);
            let ([mut ours, mut theirs], (old, late)) = ([0; 2].map(|_| Bench::new(0).holdings), (1..101, &all[0]));
            for (at, it) in all.iter().enumerate().skip(1) {
                ours.admit(it, START_MS);
                if old.contains(&at) || random.random() {
                    theirs.admit(it, START_MS);
                }
            }
            let mut verifier = Verifier::new(&mut ours, query).unwrap();
            all[old.end..].iter().for_each(|it| verifier.allow(Key::of(&it.id().hash)));
            let unexplained = |verifier: &Verifier, theirs: &mut Holdings<_>| {
                let mut residues = verifier.residues(&parities(theirs, query).unwrap()).unwrap();
                verifier.explain(&mut residues);
                residues.len()
            };
            assert_eq!(unexplained(&verifier, &mut theirs), 0);
            theirs.admit(late, START_MS);
            assert_eq!(unexplained(&verifier, &mut theirs), 1);
            verifier.allow(Key::of(&late.id().hash));
            assert_eq!(unexplained(&verifier, &mut theirs), 0);
        }
    }
}
