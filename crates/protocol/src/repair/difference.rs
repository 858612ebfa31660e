//! Finding the difference between two sets of 32-bit elements, at a cost that follows the difference.
//!
//! One end describes its set and answers requests for syndromes: that is [`Elements`]. The other works out the
//! difference: that is [`Decoder`].
//!
//! - **Estimate.** The gap between the counts is only a lower bound: after an even split the counts match and the sets
//!   are disjoint. But each element of the difference moves one of 32 tallies up or down by one, so the tallies'
//!   variance gives the size of the difference, to within about a quarter.
//! - **Split.** Decoding is quadratic, so the space is cut by prefix into parts of about 16 differences.
//! - **Extend.** A part that does not decode gets more syndromes, never the same ones twice. When it would grow too
//!   large it is halved instead, and one half's sketch comes free, as the whole's less the other's.
//! - **List.** When the syndromes would cost about as much as naming what the sets have in common, the decoder gives
//!   up, and its owner lists all that it has.

use tidewire_sketch::{Sketch, syndromes};

use crate::wire::{Description, SYNDROMES_MAX, SyndromeRequest, TALLIES};

/// The mean number of differences in a part, at the most.
const PART_DIFFERENCES: u64 = 16;
/// The largest sketch that is decoded.
const CAPACITY_MAX: usize = 48;
/// An overfull sketch can decode to nonsense, but a spare syndrome catches all but one in 2^32 of those.
const SPARE: usize = 1;
/// The most rounds of asking for syndromes.
pub(super) const ROUNDS_MAX: u8 = 4;

/// A set of elements, in order, so that each prefix names a run of them.
pub(super) struct Elements(Vec<u32>);

impl Elements {
    /// Two transactions with the same element count as one. The next salt will tell them apart.
    pub fn new(mut elements: Vec<u32>) -> Self {
        elements.sort_unstable();
        elements.dedup();
        Self(elements)
    }

    /// The opening of a trade with a peer that claims so many.
    pub fn describe(&self, their_count: u64) -> Description {
        let count = self.0.len() as u64;
        let least = count.abs_diff(their_count);
        // The smallest possible difference is usually the true one, and then a first sketch saves a round trip.
        let capacity = if least <= PART_DIFFERENCES { least as usize + 4 + SPARE } else { 0 };
        Description { count, tallies: self.tallies(), syndromes: syndromes(&self.0, 0..capacity) }
    }

    /// The syndromes that a decoder asks for, or `None` if no honest one would ask for so much.
    pub fn answer(&self, requests: &[SyndromeRequest]) -> Option<Vec<u32>> {
        let (mut answer, mut elements_visited) = (Vec::new(), 0);
        for request in requests {
            let (part, wanted) = (self.part(request.bits, request.prefix), request.from.into()..request.to.into());
            elements_visited += part.len();
            if wanted.end > CAPACITY_MAX
                || answer.len() + wanted.len() > SYNDROMES_MAX.min(self.0.len())
                || elements_visited > self.0.len()
            {
                return None;
            }
            answer.extend(syndromes(part, wanted));
        }
        Some(answer)
    }

    fn tallies(&self) -> [u8; TALLIES] {
        std::array::from_fn(|prefix| self.part(TALLIES.ilog2() as u8, prefix as u16).len() as u8)
    }

    fn part(&self, bits: u8, prefix: u16) -> &[u32] {
        let from = |prefix: u64| self.0.partition_point(|&element| prefix_of(element, bits) < prefix);
        &self.0[from(prefix.into())..from(u64::from(prefix) + 1)]
    }
}

fn prefix_of(element: u32, bits: u8) -> u64 {
    u64::from(element) >> (32 - bits)
}

/// What a [`Decoder`] has come to.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Progress {
    /// The elements that only one of the sets has, in order.
    Found(Vec<u32>),
    NeedSyndromes(Vec<SyndromeRequest>),
    /// A list is cheaper.
    GiveUp,
}

/// The end that works out the difference.
pub(super) struct Decoder {
    own: Elements,
    /// The parts that syndromes have been asked for, in the order asked.
    open: Vec<(Part, Need)>,
    found: Vec<u32>,
    /// How many more syndromes are still cheaper than a list.
    affordable: usize,
    rounds: u8,
    /// Sketches that did not decode, for the owner to take and count.
    pub failures: usize,
}

/// A share of the space, with a sketch of the difference in it.
struct Part {
    bits: u8,
    prefix: u16,
    difference: Sketch,
}

enum Need {
    /// More syndromes of the part, up to this capacity.
    Extension(usize),
    /// As many of its lower half as there are of the whole.
    LowerHalf,
}

impl Decoder {
    pub fn start(own: Elements, theirs: &Description) -> (Self, Progress) {
        let mut decoder = Self { own, open: vec![], found: vec![], affordable: 0, rounds: 0, failures: 0 };
        let first = &theirs.syndromes[..theirs.syndromes.len().min(CAPACITY_MAX)];
        let whole = Part { bits: 0, prefix: 0, difference: Sketch::from_syndromes(decoder.subtract(0, 0, 0, first)) };
        if !first.is_empty() && decoder.try_decode(&whole) {
            let progress = decoder.progress();
            return (decoder, progress);
        }
        let estimate = decoder.estimate(theirs.count, &theirs.tallies).max(first.len() as u64).max(1);
        let common = (decoder.own.0.len() as u64 + theirs.count).saturating_sub(estimate) / 2;
        // A syndrome costs a little more than a name in a list, and each round of them a round trip.
        decoder.affordable = (common * 2 / 3).min(SYNDROMES_MAX as u64) as usize;
        if estimate * 3 / 2 > decoder.affordable as u64 {
            return (decoder, Progress::GiveUp);
        }
        let bits = estimate.div_ceil(PART_DIFFERENCES).next_power_of_two().ilog2() as u8;
        let mean = estimate.div_ceil(1 << bits) as usize;
        let capacity = mean + (9 * mean / 4).isqrt() + 1 + SPARE;
        decoder.open = match bits {
            0 => vec![(whole, Need::Extension(capacity))],
            _ => (0..1 << bits)
                .map(|prefix| (Part { bits, prefix, difference: Sketch::default() }, Need::Extension(capacity)))
                .collect(),
        };
        let progress = decoder.progress();
        (decoder, progress)
    }

    /// Takes the syndromes that were asked for. `None` if they are not as many.
    pub fn advance(&mut self, mut theirs: &[u32]) -> Option<Progress> {
        for (mut part, need) in std::mem::take(&mut self.open) {
            let SyndromeRequest { bits, prefix, from, to } = part.request(&need);
            let difference = self.subtract(bits, prefix, from.into(), theirs.split_off(..usize::from(to - from))?);
            match need {
                Need::Extension(_) => part.difference.extend(&difference),
                Need::LowerHalf => {
                    let lower = Part { bits, prefix, difference: Sketch::from_syndromes(difference) };
                    part.difference.merge(&lower.difference);
                    (part.bits, part.prefix) = (bits, prefix + 1);
                    self.decode_or_reopen(lower);
                }
            }
            self.decode_or_reopen(part);
        }
        theirs.is_empty().then(|| self.progress())
    }

    fn estimate(&self, count: u64, tallies: &[u8; TALLIES]) -> u64 {
        let gap = self.own.0.len() as i64 - count as i64;
        // Tallies wrap, so each is read as the value nearest to an even share of the gap.
        let share = (gap / TALLIES as i64) as u8;
        let deviations = self.own.tallies().into_iter().zip(tallies);
        let deviations = deviations.map(|(own, &theirs)| i64::from(own.wrapping_sub(theirs).wrapping_sub(share) as i8));
        let squares: i64 = deviations.map(|deviation| deviation * deviation).sum();
        (squares - (gap % TALLIES as i64).pow(2) / TALLIES as i64).max(gap.abs()) as u64
    }

    /// The syndromes of the difference, given the peer's from number `from` on.
    fn subtract(&self, bits: u8, prefix: u16, from: usize, theirs: &[u32]) -> Vec<u32> {
        let own = syndromes(self.own.part(bits, prefix), from..from + theirs.len());
        own.iter().zip(theirs).map(|(own, theirs)| own ^ theirs).collect()
    }

    fn try_decode(&mut self, part: &Part) -> bool {
        let decoded = part.difference.decode(part.difference.capacity() - SPARE);
        self.failures += usize::from(decoded.is_err());
        decoded.map(|elements| self.found.extend(elements)).is_ok()
    }

    fn decode_or_reopen(&mut self, part: Part) {
        if !self.try_decode(&part) {
            let larger = part.difference.capacity() * 3 / 2 + 4;
            self.open.push((part, if larger <= CAPACITY_MAX { Need::Extension(larger) } else { Need::LowerHalf }));
        }
    }

    fn progress(&mut self) -> Progress {
        if self.open.is_empty() {
            self.found.sort_unstable();
            return Progress::Found(std::mem::take(&mut self.found));
        }
        let requests: Vec<_> = self.open.iter().map(|(part, need)| part.request(need)).collect();
        let cost = requests.iter().map(|request| usize::from(request.to - request.from)).sum();
        self.rounds += 1;
        match self.affordable.checked_sub(cost).filter(|_| self.rounds <= ROUNDS_MAX) {
            Some(left) => self.affordable = left,
            None => return Progress::GiveUp,
        }
        Progress::NeedSyndromes(requests)
    }
}

impl Part {
    fn request(&self, need: &Need) -> SyndromeRequest {
        let capacity = self.difference.capacity() as u8;
        match *need {
            Need::Extension(to) => {
                SyndromeRequest { bits: self.bits, prefix: self.prefix, from: capacity, to: to as u8 }
            }
            Need::LowerHalf => SyndromeRequest { bits: self.bits + 1, prefix: self.prefix * 2, from: 0, to: capacity },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeSet;

    /// Runs both ends. Returns the difference and the syndromes that it took, or `None` if it came to a list.
    fn reconcile(asker: &[u32], decoder: &[u32], tallies: Option<[u8; TALLIES]>) -> Option<(Vec<u32>, usize)> {
        let (asker, own) = (Elements::new(asker.to_vec()), Elements::new(decoder.to_vec()));
        let mut description = asker.describe(decoder.len() as u64);
        description.tallies = tallies.unwrap_or(description.tallies);
        let (mut decoder, mut progress) = Decoder::start(own, &description);
        let (mut cost, mut sent) = (description.syndromes.len(), BTreeSet::new());
        loop {
            let requests = match progress {
                Progress::Found(difference) => return Some((difference, cost)),
                Progress::GiveUp => return None,
                Progress::NeedSyndromes(requests) => requests,
            };
            let mut numbers =
                requests.iter().flat_map(|it| (it.from..it.to).map(|number| (it.bits, it.prefix, number)));
            assert!(numbers.all(|number| sent.insert(number)), "a syndrome was asked for twice");
            let answer = asker.answer(&requests).expect("an honest request is answered");
            cost += answer.len();
            progress = decoder.advance(&answer).expect("an honest answer fits");
        }
    }

    /// Two sets with so much in common and so much of their own, and their difference.
    fn sets(seed: u64, common: usize, left: usize, right: usize) -> [Vec<u32>; 3] {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut seen = BTreeSet::new();
        let all = std::iter::repeat_with(|| random.random_range(1..=u32::MAX)).filter(|&element| seen.insert(element));
        let all: Vec<_> = all.take(left + common + right).collect();
        let mut difference = [&all[..left], &all[left + common..]].concat();
        difference.sort_unstable();
        [all[..left + common].to_vec(), all[left..].to_vec(), difference]
    }

    #[test]
    fn the_cost_follows_the_difference_even_when_the_counts_match() {
        for half in [10, 100, 500] {
            let costs = (0..20).map(|seed| {
                let [left, right, difference] = sets(seed, 7000, half, half);
                let (found, cost) = reconcile(&left, &right, None).expect("a sketch is cheaper");
                assert_eq!(found, difference);
                cost
            });
            let per_difference = costs.sum::<usize>() as f64 / (20 * 2 * half) as f64;
            assert!(per_difference < 2.0, "{per_difference} syndromes for each of {} differences", 2 * half);
        }
    }

    #[test]
    fn disjoint_sets_of_the_same_size_go_straight_to_a_list() {
        let [left, right, _] = sets(1, 0, 3500, 3500);
        let description = Elements::new(left).describe(3500);
        assert_eq!(Decoder::start(Elements::new(right), &description).1, Progress::GiveUp);
    }

    #[test]
    fn an_estimate_that_is_far_too_low_is_mended_by_extending_and_splitting() {
        let [left, right, difference] = sets(2, 7000, 40, 24);
        let misleading = Elements::new(right.clone()).tallies();
        assert_eq!(reconcile(&left, &right, Some(misleading)).map(|(found, _)| found), Some(difference));
    }

    proptest! {
        #[test]
        fn whatever_is_found_is_the_difference(seed: u64, common in 0..2000usize, left in 0..200usize, right in 0..200usize) {
            let [left, right, difference] = sets(seed, common, left, right);
            if let Some((found, _)) = reconcile(&left, &right, None) {
                prop_assert_eq!(found, difference);
            }
        }

        #[test]
        fn nonsense_ends_in_a_few_rounds(seed: u64, count in 0..100_000u64, tallies: [u8; TALLIES], syndromes: Vec<u32>) {
            let [own, noise, _] = sets(seed, 0, 500, SYNDROMES_MAX);
            let (mut decoder, mut progress) = Decoder::start(Elements::new(own), &Description { count, tallies, syndromes });
            while let Progress::NeedSyndromes(requests) = progress {
                let wanted = requests.iter().map(|request| usize::from(request.to - request.from)).sum();
                progress = decoder.advance(&noise[..wanted]).unwrap();
            }
            prop_assert!(decoder.rounds <= ROUNDS_MAX + 1);
        }
    }
}
