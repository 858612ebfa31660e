//! Range-based reconciliation, after Meyer, "Range-Based Set Reconciliation" (SRDS 2023).
//!
//! The ends take turns to split what differs, and list a range once it is small. To be as small as it can, it uses salted
//! 32-bit fingerprints and Rice-coded 32-bit names, and cuts at fixed places, so that bounds cost nothing.

use rand::Rng;
use tidewire_protocol::{Key, Salt};

use crate::{Cost, Sets, list_size};

/// Where each member lies, in ascending order, and the running sum of the salted hashes before it.
struct Side {
    places: Vec<u64>,
    sums: Vec<u64>,
}

pub fn place(key: Key) -> u64 {
    Salt([0, 0]).hash(key) >> 4
}

impl Side {
    fn new(members: impl Iterator<Item = (u64, u64)>) -> Self {
        let (mut places, mut sums, mut sum) = (Vec::with_capacity(members.size_hint().0), vec![0], 0u64);
        sums.reserve(places.capacity());
        for (place, hash) in members {
            sum = sum.wrapping_add(hash);
            places.push(place);
            sums.push(sum);
        }
        Self { places, sums }
    }

    /// The members of a range, and their fingerprint.
    fn of(&self, start: u64, width: u64) -> (&[u64], u32) {
        let [from, to] = [start, start + width].map(|bound| self.places.partition_point(|&place| place < bound));
        (&self.places[from..to], (self.sums[to].wrapping_sub(self.sums[from]) >> 32) as u32)
    }
}

pub fn pull(sets: &Sets, branches: u64, list_max: usize) -> Cost {
    let side = |keys: &Vec<Key>| Side::new(keys.iter().map(|&key| (place(key), sets.salt.hash(key))));
    reconcile(&[side(&sets.ours), side(&sets.theirs)], branches, list_max)
}

fn reconcile(sides: &[Side; 2], branches: u64, list_max: usize) -> Cost {
    let (mut cost, mut differing, mut width) = (Cost::default(), vec![0], 1 << 60);
    for turn in 0.. {
        let mut next = Vec::new();
        for start in differing {
            let members = sides.each_ref().map(|side| side.of(start, width).0);
            let own = members[turn % 2].len();
            if own <= list_max {
                // The asker's list is answered with bodies. The responder's takes a bitmap in reply first.
                let lacking = members[1].iter().filter(|place| members[0].binary_search(place).is_err()).count();
                cost.bytes += list_size(own, 32) + if turn % 2 == 1 { own.div_ceil(8) } else { 0 };
                cost.round_trips = cost.round_trips.max(turn.div_ceil(2) + 1);
                cost.found += lacking;
                continue;
            }
            cost.bytes += 4 * branches as usize + branches.div_ceil(8) as usize;
            let part = width / branches;
            let differs = |&start: &u64| sides[0].of(start, part).1 != sides[1].of(start, part).1;
            next.extend((0..branches).map(|number| start + number * part).filter(differs));
        }
        if next.is_empty() {
            break;
        }
        (differing, width) = (next, width / branches);
    }
    cost
}

/// A full pool, in the order of stamps and in that of hashes, of which the asker lacks a run of stamps.
pub fn by_time_and_by_hash(random: &mut impl Rng) {
    const POOL: usize = 50_400_000;
    let step = (1 << 60) / POOL as u64;
    let mut pool: Vec<(u64, u64)> = (0..POOL as u64).map(|at| (at * step, random.random())).collect();
    for by_hash in [false, true] {
        if by_hash {
            pool.sort_unstable_by_key(|member| member.1);
        }
        let side = |kept: usize| {
            let members = pool.iter().filter(|member| member.0 < kept as u64 * step);
            Side::new(members.map(|&(stamp, hash)| (if by_hash { hash >> 4 } else { stamp }, hash.rotate_left(32))))
        };
        let mut sides = [side(0), side(POOL)];
        for lacking in [1, 14_000, 630_000] {
            sides[0] = side(POOL - lacking);
            let Cost { bytes, round_trips, found, .. } = reconcile(&sides, 16, 32);
            println!("by hash: {by_hash}, lacking {lacking}: {bytes} B, {round_trips} round trips, found {found}");
        }
    }
}
