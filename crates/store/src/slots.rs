//! A hash table of indexes into a list, in which a look-up touches one line of the processor's cache as a rule.
//!
//! It probes linearly, so that line is known beforehand and can be [fetched](crate::Store::prefetch) for a whole batch at once.

use tidewire_transaction::prefetch;

/// Their number is a power of two. The low bits of each are 0 if it is free, or else an index plus one. The rest are of the hash.
pub(crate) struct Slots(Box<[u32]>);

impl Slots {
    pub fn with_capacity(count: usize) -> Self {
        Self(vec![0; (4 * count.div_ceil(3).max(1)).next_power_of_two()].into())
    }

    pub fn capacity(&self) -> usize {
        self.0.len() / 4 * 3
    }

    pub fn find(&self, hash: u64, is_it: impl Fn(usize) -> bool) -> Option<usize> {
        for slot in self.probes(hash).map(|at| self.0[at]).take_while(|&slot| slot != 0) {
            if slot & !self.mask() == self.tag(hash) && is_it(self.index_in(slot)) {
                return Some(self.index_in(slot));
            }
        }
        None
    }

    /// The index must be new, and less than the capacity.
    pub fn insert(&mut self, hash: u64, index: usize) {
        let free = self.probes(hash).find(|&at| self.0[at] == 0).expect("a quarter of the slots are free");
        self.0[free] = self.tag(hash) | (index as u32 + 1);
    }

    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.0[(hash as u32 & self.mask()) as usize..][..1]);
    }

    fn probes(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let mask = self.mask();
        (0..mask).map(move |step| ((hash as u32).wrapping_add(step) & mask) as usize)
    }

    fn index_in(&self, slot: u32) -> usize {
        ((slot & self.mask()) as usize).wrapping_sub(1)
    }

    fn tag(&self, hash: u64) -> u32 {
        (hash >> 32) as u32 & !self.mask()
    }

    fn mask(&self) -> u32 {
        self.0.len() as u32 - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_finds_just_what_it_has_however_the_hashes_collide() {
        let hashes: [fn(u64) -> u64; 4] =
            [|_| 0, |_| u64::MAX, |key| key << 32, |key| key.wrapping_mul(0x9e37_79b9_7f4a_7c15)];
        for (hash, count) in hashes.into_iter().flat_map(|hash| [0, 1, 3, 4, 100].map(|count| (hash, count))) {
            let mut slots = Slots::with_capacity(count);
            let capacity = slots.capacity();
            assert!(capacity >= count);
            (0..capacity).for_each(|key| slots.insert(hash(key as u64), key));
            for key in 0..2 * capacity {
                assert_eq!(slots.find(hash(key as u64), |index| index == key), (key < capacity).then_some(key));
            }
        }
    }
}
