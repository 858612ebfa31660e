//! The voids that a node knows, each with its evidence.
//!
//! **Invariant:** the set holds exactly those voids that it has taken, that have not been taken out, and that lie
//! within no other such void. So it does not depend on the order in which evidence came, and nodes that pass on what is news to
//! them end up with the same set. An account's voids, sorted by their starts, are then sorted by their ends too.

use std::collections::BTreeMap;
use tidewire_transaction::{Slice, TransactionId};

use crate::{Evidence, Period, Voucher};

/// An account's transactions that are stamped in a period.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Void {
    /// Whose.
    pub account: u16,
    /// When.
    pub period: Period,
}

/// A set of voids that is never larger than its limit.
#[derive(Debug, Clone)]
pub struct Voids {
    /// By account and first slice.
    known: BTreeMap<(u16, Slice), Evidence>,
    count_max: usize,
}

/// The set has no room for a new void. Its node now disagrees with its peers, and must not vouch for that period.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("too many grants are void at once")]
pub struct Full;

impl Voids {
    /// Each void costs about 550 B. Only the owner can fill the set, since each takes a revocation or grants of its own.
    pub fn new(count_max: usize) -> Self {
        Self { known: BTreeMap::new(), count_max }
    }

    /// Returns whether it is news, which is to be saved and passed on. It never forgets one void to make room for another.
    pub fn add(&mut self, evidence: Evidence) -> Result<bool, Full> {
        let (account, slices) = (evidence.void().account, evidence.void().period.slices());
        if self.includes(evidence.void()) {
            return Ok(false);
        }
        let later = self.known.range((account, slices.start)..(account, slices.end));
        let within = Vec::from_iter(later.take_while(|(_, it)| end_of(it) <= slices.end).map(|(&key, _)| key));
        if self.known.len() - within.len() >= self.count_max {
            return Err(Full);
        }
        within.iter().for_each(|key| drop(self.known.remove(key)));
        self.known.insert((account, slices.start), evidence);
        Ok(true)
    }

    /// Whether that transaction is void.
    pub fn covers(&self, id: &TransactionId) -> bool {
        self.reach(Voucher::of(id).account, id.slice()) > id.slice()
    }

    /// Whether that void lies within one that is known.
    pub fn includes(&self, Void { account, period }: Void) -> bool {
        self.reach(account, period.slices().start) >= period.slices().end
    }

    /// Whether any account is void in this slice.
    pub fn touches(&self, slice: Slice) -> bool {
        self.evidence().any(|evidence| evidence.void().period.slices().contains(&slice))
    }

    /// The earliest slice from which an account is void all the way to `end`. That is `end` if it is not void just before.
    pub fn void_from(&self, account: u16, end: Slice) -> Slice {
        let latest_first = self.known.range((account, Slice(0))..(account, end)).rev();
        latest_first.fold(end, |from, (&(_, start), evidence)| if end_of(evidence) >= from { start } else { from })
    }

    /// All that a new peer must be told, by account and time.
    pub fn evidence(&self) -> impl ExactSizeIterator<Item = &Evidence> {
        self.known.values()
    }

    /// Whether only a void that includes another has room.
    pub fn is_full(&self) -> bool {
        self.known.len() >= self.count_max
    }

    /// Takes out those that are chosen, such as the expired.
    pub fn take_if(&mut self, mut is_chosen: impl FnMut(Void) -> bool) -> Vec<Evidence> {
        self.known.extract_if(.., |_, evidence| is_chosen(evidence.void())).map(|(_, evidence)| evidence).collect()
    }

    /// The latest end of the account's voids that start at this slice or before.
    fn reach(&self, account: u16, slice: Slice) -> Slice {
        self.known.range((account, Slice(0))..=(account, slice)).next_back().map_or(Slice(0), |(_, it)| end_of(it))
    }
}

fn end_of(evidence: &Evidence) -> Slice {
    evidence.void().period.slices().end
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::revocation;
    use crate::testing::*;

    const STEPS: u32 = 8;

    fn includes(outer: &Void, inner: &Void) -> bool {
        outer.account == inner.account
            && outer.period.start <= inner.period.start
            && inner.period.end <= outer.period.end
    }

    /// Those that lie within no other, in order.
    fn outermost(taken: &[Void]) -> Vec<Void> {
        let mut voids = taken.to_vec();
        voids.retain(|void| !taken.iter().any(|other| other != void && includes(other, void)));
        voids.sort_by_key(|void| (void.account, void.period.start));
        voids
    }

    #[test]
    fn the_set_agrees_with_a_list_of_all_that_it_has_taken() {
        let periods =
            (0..STEPS).flat_map(|start| (start + 1..=STEPS.min(start + 4)).map(move |end| Period { start, end }));
        let voids = periods.flat_map(|period| [1, 2, u16::MAX].map(|account| Void { account, period }));
        let signed = voids.map(|void| revocation(&network(), 0, void, &OWNER.into()).unwrap());
        let all = Vec::from_iter(signed.map(|bytes| Evidence::of_revocation(&rule(), &parsed(&bytes)).unwrap()));
        let mut refusals = 0;
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let count_max = random.gen_range(1..16);
            let (mut set, mut taken) = (Voids::new(count_max), Vec::<Void>::new());
            for _ in 0..40 {
                if random.gen_ratio(1, 10) {
                    let floor = Slice(8 * random.gen_range(0..u64::from(STEPS)));
                    set.take_if(|void| void.period.slices().end <= floor);
                    taken.retain(|void| void.period.slices().end > floor);
                }
                let evidence = all[random.gen_range(0..all.len())].clone();
                let void = evidence.void();
                let is_news = !taken.iter().any(|known| includes(known, &void));
                let is_full = is_news && outermost(&[&taken[..], &[void]].concat()).len() > count_max;
                assert_eq!(set.add(evidence), if is_full { Err(Full) } else { Ok(is_news) }, "seed {seed}");
                taken.extend((is_news && !is_full).then_some(void));
                refusals += usize::from(is_full);

                assert_eq!(Vec::from_iter(set.evidence().map(Evidence::void)), outermost(&taken), "seed {seed}");
                for account in [0, 1, 2, 3, u16::MAX] {
                    for slice in (0..=u64::from(STEPS)).flat_map(|step| [16 * step, 16 * step + 15]).map(Slice) {
                        let is_void =
                            taken.iter().any(|it| it.account == account && it.period.slices().contains(&slice));
                        assert_eq!(set.covers(&id(slice, Voucher { account, offset: 9 }, 0)), is_void, "seed {seed}");
                    }
                }
            }
        }
        assert!(refusals > 100, "the limit was met only {refusals} times");
    }
}
