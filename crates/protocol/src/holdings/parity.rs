//! Telling which of the transactions in flight a peer held, for two bits each.
//!
//! While a bucket keeps gaining, no two nodes have the same fingerprint of it, and counts cannot tell a miss from what is on its
//! way. So the peer adds a *parity*: each transaction has a salted vector of bits and falls into one of several groups, and the
//! peer gives each group's XOR. The node waits a flight's time. If the two differed only in what arrived here at about the time
//! of the answer, the parities differ by a sum of those arrivals' vectors, and Gaussian elimination over GF(2) finds which.
//!
//! That is only a guess at the peer's set. The proof is that its count and hash are those of the peer's fingerprint. Arrivals are
//! tried nearest first, as many as there are bits and [`GUESSED_MAX`] more. So a peer that held something else passes at most
//! once in 2^24, and no third party knows the salt.

use tidewire_transaction::Slice;

use super::arrivals::Arrival;
use super::tallies::Tally;
use super::{Holdings, fingerprint};
use crate::context::work::price;
use crate::types::range::BUCKET;
use crate::wire::{Fingerprint, Parity};
use crate::{Instant, Key, Pool, Salt, SliceRange, Unreadable};

/// The bits of a byte stand for what arrives within a flight's time before the answer, and as long after it.
const IN_FLIGHT_PER_BYTE: u64 = 4;
const GROUP_SIZE_MAX: usize = 14;
/// So many arrivals that the parity does not decide are tried in every combination.
const GUESSED_MAX: usize = 8;

const _: () = assert!(8 * GROUP_SIZE_MAX + GUESSED_MAX <= u128::BITS as usize, "each member of a group has a bit");

/// What a peer has said of a range within one bucket.
pub(crate) struct Busy {
    pub range: SliceRange,
    pub theirs: Fingerprint,
    pub parity: Parity,
}

/// In how many transactions two nodes can differ, for all that this parity can tell.
pub(crate) fn reach(Parity(bytes): &Parity) -> u64 {
    (8 * bytes.len() + GUESSED_MAX) as u64
}

/// The equations of one group. A set of its members is a mask.
#[derive(Clone, Default)]
struct Group {
    /// What the count and the sum would gain if the two nodes differed in each.
    members: Vec<(i64, u64)>,
    /// Vectors, each with the members that add up to it. None has the leading bit of an earlier one.
    basis: Vec<(u128, u128)>,
    /// What these members leave of the difference between the parities.
    rest: (u128, u128),
}

/// A transaction's hash, group and vector. `groups` is a power of two.
pub(super) fn place(salt: &Salt, key: Key, groups: usize) -> (u64, usize, u128) {
    let (hash, other) = (salt.hash(key), Salt([salt.0[1], salt.0[0]]).hash(key));
    (hash, (other >> 48) as usize & (groups - 1), u128::from(other) << 64 | u128::from(hash))
}

pub(super) fn groups_in(size: usize) -> usize {
    size.div_ceil(GROUP_SIZE_MAX).next_power_of_two()
}

fn fold(tally: &Tally, groups: usize) -> impl Iterator<Item = u128> {
    (0..groups).map(move |group| tally.parities[group..].iter().step_by(groups).fold(0, |all, one| all ^ one))
}

fn reduce(one: (u128, u128), by: &(u128, u128)) -> (u128, u128) {
    if one.0 ^ by.0 < one.0 { (one.0 ^ by.0, one.1 ^ by.1) } else { one }
}

impl<P: Pool> Holdings<P> {
    /// Describes a range within one bucket, in which so many are in flight.
    pub fn parity(&mut self, range: SliceRange, salt: &Salt, in_flight: u64) -> Result<Busy, Unreadable> {
        let size = (in_flight.div_ceil(IN_FLIGHT_PER_BYTE) as usize).min(Parity::SIZE_MAX);
        let groups = groups_in(size);
        self.work += price::KEY * size as u64;
        self.tally(range, (salt, groups), |tally| {
            let bytes = fold(tally, groups).flat_map(|it| it.to_le_bytes().into_iter().take(size.div_ceil(groups)));
            Busy { range, theirs: fingerprint(tally.count, tally.sum), parity: Parity(bytes.collect()) }
        })
    }

    /// For each range that a peer described at that time, whether the node has now admitted all that the peer held there.
    /// They are in order.
    pub fn have_landed(&mut self, salt: &Salt, described_at: Instant, all: &[Busy]) -> Vec<bool> {
        let (Some(first), Some(last)) = (all.first(), all.last()) else { return Vec::new() };
        let hull = SliceRange { start: first.range.start, end: last.range.end };
        let place = |slice: Slice| (slice.0 / BUCKET - hull.start.0 / BUCKET) as usize;
        let mut arrivals = vec![(SliceRange { end: hull.start, ..hull }, Vec::new()); place(last.range.start) + 1];
        all.iter().for_each(|it| {
            arrivals[place(it.range.start)] = (it.range, Vec::with_capacity(reach(&it.parity) as usize))
        });
        for &Arrival { at, slice, key, .. } in self.arrivals.nearest_to(described_at, hull) {
            let (range, arrivals) = &mut arrivals[place(slice)];
            arrivals.extend(range.contains(slice).then_some((at > described_at, key)));
        }
        let has_landed = |busy: &Busy| {
            let (_, arrivals) = &arrivals[place(busy.range.start)];
            self.work += price::RANGE + price::ARRIVAL * arrivals.len() as u64;
            let explains = |tally: &Tally| {
                fingerprint(tally.count, tally.sum) == busy.theirs || explains(busy, salt, tally, arrivals)
            };
            self.tally(busy.range, (salt, groups_in(busy.parity.0.len())), explains) == Ok(true)
        };
        all.iter().map(has_landed).collect()
    }
}

/// Each of the arrivals comes with whether it is later than the peer's word. The nearest to that are first.
pub(super) fn explains(busy: &Busy, salt: &Salt, tally: &Tally, arrivals: &[(bool, Key)]) -> bool {
    let Parity(parity) = &busy.parity;
    let mut groups = vec![Group::default(); groups_in(parity.len())];
    let (size, mut total) = (parity.len() / groups.len(), (tally.count, tally.sum));
    let bits = (1 << (8 * size)) - 1;
    for (at, ours) in fold(tally, groups.len()).enumerate() {
        let theirs = parity[at * size..][..size].iter().rfold(0, |all, &byte| all << 8 | u128::from(byte));
        groups[at].rest.0 = (ours ^ theirs) & bits;
    }
    // The first guess is what the node held when the peer spoke.
    for &(_, key) in arrivals.iter().filter(|(is_later, _)| *is_later) {
        let (hash, group, vector) = place(salt, key, groups.len());
        groups[group].rest.0 ^= vector & bits;
        total = with(total, (-1, hash.wrapping_neg()));
    }
    let mut guesses = Vec::new();
    for &(is_later, key) in arrivals {
        let (hash, number, vector) = place(salt, key, groups.len());
        let Group { members, basis, rest } = &mut groups[number];
        // With two bytes to spare, a solution is no accident.
        let is_solved = rest.0 == 0 && basis.len() + 16 <= 8 * size;
        if is_solved || members.len() == 8 * size + GUESSED_MAX {
            continue;
        }
        let row = basis.iter().fold((vector & bits, 1 << members.len()), reduce);
        members.push(if is_later { (1, hash) } else { (-1, hash.wrapping_neg()) });
        if row.0 != 0 {
            basis.push(row);
            *rest = reduce(*rest, &row);
        } else if guesses.len() < GUESSED_MAX {
            guesses.push((number, row.1));
        }
    }
    for group in &mut groups {
        let solution = std::mem::take(&mut group.rest.1);
        total = group.toggle(total, solution);
    }
    // In the order of the Gray code, each combination differs from the last by one guess.
    (0..1usize << guesses.len()).any(|step| {
        if let Some(&(number, members)) = guesses.get(step.trailing_zeros() as usize) {
            total = groups[number].toggle(total, members);
        }
        fingerprint(total.0, total.1) == busy.theirs
    })
}

impl Group {
    /// Changes its mind about whether the two nodes differed in these members. Returns the new count and sum.
    fn toggle(&mut self, mut total: (u64, u64), mut members: u128) -> (u64, u64) {
        self.rest.1 ^= members;
        while members != 0 {
            let at = members.trailing_zeros();
            let (count, sum) = self.members[at as usize];
            total = with(total, if self.rest.1 >> at & 1 == 1 { (count, sum) } else { (-count, sum.wrapping_neg()) });
            members &= members - 1;
        }
        total
    }
}

fn with((count, sum): (u64, u64), gain: (i64, u64)) -> (u64, u64) {
    (count.wrapping_add_signed(gain.0), sum.wrapping_add(gain.1))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::*;

    /// So many arrive within 3 s, each up to 400 ms sooner or later at the peer, which speaks half way through. Returns
    /// whether the node finds that all has landed, and the size of the parity.
    fn has_landed(count: u64, is_one_missed: bool, random: &mut ChaCha8Rng) -> (bool, usize) {
        let (slice, salt) = (slice_before(100), Salt(random.random()));
        let (range, all) = (SliceRange::of_bucket(slice.0 / BUCKET), transactions(slice, 100 + count as usize));
        let [mut ours, mut theirs] = [(); 2].map(|()| Bench::new(0).holdings);
        all[usize::from(is_one_missed)..100].iter().for_each(|it| _ = ours.admit(it, START_MS));
        all[..100].iter().for_each(|it| _ = theirs.admit(it, START_MS));
        // The node's tally is kept up from here on, and the peer's is made anew.
        ours.parity(range, &salt, count / 2).unwrap();
        for (number, transaction) in (0..).zip(&all[100..]) {
            let (entry, arrived_ms) = (ours.admit(transaction, START_MS), 3000 * number / count);
            ours.arrivals.add(at(arrived_ms), &entry);
            if arrived_ms < random.random_range(1100..1900) {
                theirs.admit(transaction, START_MS);
            }
        }
        let busy = theirs.parity(range, &salt, count / 2).unwrap();
        let size = busy.parity.0.len();
        (ours.have_landed(&salt, at(1500), &[busy]) == [true], size)
    }

    #[test]
    fn any_number_in_flight_is_explained_by_two_bits_each_and_hides_no_miss() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for count in [0, 1, 2, 5, 20, 60, 113, 500, 6000, 40_000] {
            let (is_explained, size) = has_landed(count, false, random);
            assert!(is_explained && size as u64 <= 1 + count / 7, "{size} B for {count}");
            assert!(!has_landed(count, true, random).0, "a miss hides among {count}");
        }
    }
}
