//! What goes into a liar's messages: values that are well formed, and near enough to the truth to be acted on.

use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use tidewire_protocol::wire::{Caveat, Description, Fingerprint, Method, Page, Parts, Query, SliceFingerprint};
use tidewire_protocol::{Pool, SliceRange};
use tidewire_transaction::{Slice, Transaction};

use crate::world::{HOT_STAMPS, World};

const COUNT_MAX: u64 = 1 << 48;
/// Once so many have been forged, a message carries few, or a trial would take minutes.
const FORGED_MANY: usize = 60_000;
const BATCH_SIZE_MAX: usize = 250_000;

impl World {
    pub fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    pub fn chance(&mut self, in_a_thousand: u32) -> bool {
        self.random.random_ratio(in_a_thousand, 1000)
    }

    pub fn count(&mut self) -> u64 {
        let (small, large) = (self.random.random_range(0..70), self.random.random_range(0..100_000));
        self.pick([0, 1, small, small, 769, 8192, 8193, 32_768, 32_769, large, u32::MAX.into(), COUNT_MAX])
    }

    pub fn stamp(&mut self) -> u64 {
        let (now, hot) = (self.now_ms(), self.pick(HOT_STAMPS));
        let (oldest, ttl) = (self.lifetime.oldest_alive_ms(now), self.lifetime.ttl_ms);
        let anywhere = self.random.random_range(oldest..now + ttl);
        let anchor = self.pick([now, now, now - 2000, now - 4000, hot, hot, hot, oldest, now + ttl, anywhere]);
        let spread = self.pick([0, 0, 0, 64, 3000]);
        if self.chance(3) {
            self.pick([0, u64::MAX])
        } else {
            anchor + self.random.random_range(0..=2 * spread) - spread
        }
    }

    /// A new transaction, of whose parents some have been sent and some may be later.
    pub fn forge(&mut self, stamp: u64) -> Transaction {
        let mut parents = Vec::new();
        for _ in 0..self.pick([0, 0, 0, 0, 1, 1, 3]) {
            let known = self.one_of_the_last(50).map(|it| *it.id());
            let unsent = Transaction::new(self.stamp(), &[], &self.random.random::<[u8; 8]>()).unwrap();
            parents.push(known.filter(|_| self.random.random()).unwrap_or(*unsent.id()));
            self.unsent.push(unsent);
        }
        parents.retain(|it| it.created_ms <= stamp && stamp - it.created_ms <= self.lifetime.ttl_ms);
        parents.sort_unstable();
        parents.dedup();
        let mut payload = self.random.random::<[u8; 6]>().to_vec();
        payload.resize(if self.chance(3) { 62_000 } else { 6 }, 0);
        let transaction = Transaction::new(stamp, &parents, &payload).unwrap();
        self.forged.push(transaction.clone());
        transaction
    }

    pub fn bodies(&mut self, most: usize) -> Vec<Transaction> {
        let most = most.min(if self.forged.len() > FORGED_MANY { 2 } else { 1024 });
        let count = self.pick([0, 1, 3, 30, most, most]).min(most);
        let (stuffed, mut size) = (Some(self.stamp()).filter(|_| self.chance(500)), 0);
        let one = |_| {
            let earlier = match self.random.random_range(0..10) {
                0 => self.one_of_the_last(500),
                1 => self.unsent.pop(),
                _ => None,
            };
            earlier.unwrap_or_else(|| {
                let stamp = stuffed.unwrap_or_else(|| self.stamp());
                self.forge(stamp)
            })
        };
        let fits = |transaction: &Transaction| {
            size += transaction.size() + 3;
            size < BATCH_SIZE_MAX
        };
        (0..count).map(one).take_while(fits).collect()
    }

    /// In order.
    pub fn slices(&mut self, most: usize) -> Vec<Slice> {
        let count = self.pick([1, 1, 2, 8, 40, most]).min(most);
        let all: BTreeSet<_> = (0..count).map(|_| Slice::containing(self.stamp()).min(SliceRange::END_MAX)).collect();
        all.into_iter().collect()
    }

    pub fn queries(&mut self, most: usize) -> Vec<Query> {
        let borders = self.slices(2 * most);
        let query = |&[start, end]: &[Slice; 2]| {
            let range = SliceRange { start, end };
            let sum = if range.width() > Query::SUM_WIDTH_MAX { Method::Tree } else { Method::Sum };
            Query { range, method: self.pick([Method::Tree, Method::Count, sum]) }
        };
        borders.as_chunks().0.iter().map(query).collect()
    }

    pub fn caveat(&mut self) -> Caveat {
        let (first, last) = (Slice(0), SliceRange::END_MAX);
        let [all, at_the_end] = [first, Slice(last.0 - 1)].map(|start| Some(SliceRange { start, end: last }));
        Caveat(std::array::from_fn(|_| {
            let near = self.queries(1).first().map(|it| it.range);
            self.pick([None, None, None, near, near, all, at_the_end])
        }))
    }

    pub fn claim(&mut self, victim: usize, slice: Slice) -> SliceFingerprint {
        let count = self.count_near(victim, slice);
        let (hash, sample) = if count > 0 { self.random.random() } else { (0, 0) };
        SliceFingerprint { whole: Fingerprint { count, hash }, sample, is_in_flight: self.chance(150) }
    }

    /// Answers that fit their questions.
    pub fn parts(&mut self, victim: usize, queries: &[Query]) -> Vec<Parts> {
        let one = |(at, query): (usize, &Query)| match self.random.random_range(0..12) {
            _ if 160 * (at + 1) > Parts::ALL_MAX => Parts::Refused,
            0 => Parts::Refused,
            1..4 => Parts::Same,
            _ if query.is_narrow() => Parts::Slices(query.range.slices().map(|it| self.claim(victim, it)).collect()),
            4..9 if query.method == Method::Count => Parts::Counts(query.parts().map(|_| self.count()).collect()),
            _ => Parts::Ranges(query.parts().map(|it| self.claim(victim, it.start).whole).collect()),
        };
        queries.iter().enumerate().map(one).collect()
    }

    pub fn description(&mut self, victim: usize, slice: Slice) -> Description {
        match self.random.random_range(0..10) {
            0..5 => self.sketch(),
            5..8 => self.filter(),
            _ => Description::First(self.count_near(victim, slice)),
        }
    }

    fn sketch(&mut self) -> Description {
        let size = self.pick([1, 2, 3, 63, 64, 128, 1024, 16_384]);
        let word = self.pick([None, Some(0), Some(1), Some(u32::MAX)]);
        let mut words: Vec<_> = (0..size).map(|_| word.unwrap_or_else(|| self.random.random())).collect();
        if self.chance(300) {
            let decodable = size.min(64);
            let elements: Vec<u32> = (1..decodable).map(|_| self.random.random()).collect();
            words[..decodable].copy_from_slice(&tidewire_sketch::syndromes(&elements, 0..decodable));
        }
        Description::Sketch(words)
    }

    pub fn filter(&mut self) -> Description {
        let bits = self.pick([0, 0, 1, 7, 16]);
        let page = Page { bits, number: (u64::from(self.random.random::<u32>()) >> (32 - bits)) as u16 };
        let top = (u64::from(page.number) << (32 - bits)) as u32;
        let mut elements: Vec<_> =
            (0..self.pick([0, 0, 3, 500])).map(|_| top | self.random.random::<u32>() >> bits).collect();
        elements.sort_unstable();
        Description::Filter(page, elements)
    }

    fn count_near(&mut self, victim: usize, slice: Slice) -> u64 {
        let held = self.nodes[victim].relay.pool_mut().count(slice);
        let (any, near) = (self.count(), self.pick([0, 1, 5, 60, 300, 8000, 8300]));
        self.pick([any, held + near, held + near, held.saturating_sub(near)])
    }

    fn one_of_the_last(&mut self, count: usize) -> Option<Transaction> {
        self.forged[self.forged.len().saturating_sub(count)..].choose(&mut self.random).cloned()
    }
}
