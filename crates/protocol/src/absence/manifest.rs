//! Short IDs of all that a peer holds where it differs, by which its fingerprints and marks can be checked once it has gone.
//!
//! A hash cannot be taken apart, and the order in which a node admits things tells little while either end is catching up. So each
//! answer is then followed by *lists* of what is in it, at about ten bits for each transaction, and each is listed only once.
//!
//! A manifest shows nothing by itself, and one that is left out costs only a refusal. So it is the first thing to go under strain.
//!
//! **Invariant:** where a range is `listed`, the lists that are kept have all that the peer has shown there.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use super::{Admitted, GapEnd, Sampler};
use crate::holdings::{Clue, Holdings};
use crate::measure::TokenBucket;
use crate::types::range::{intersection, join, touches, without};
use crate::wire::{Announcement, Holding, Method, Naming, Query};
use crate::{Instant, Pool, Salt, ShortId, SliceRange, Unreadable};

/// The newest so many of an answer are listed, in 40 kB. The receiver keeps twice that, in 1 MB.
const LISTED_MAX: u64 = 1 << 15;
/// A manifest that does not reach as far back as a heal would be in vain.
const REACH_MIN: u64 = 30_000 / Slice::MS;
/// Of a difference that lasts for as long as some node is full.
const LASTING_MAX: usize = 8192;
/// All links together get so many IDs at once, and so many a second. Looking through a slice counts for a fraction of one.
const BUDGET: (f64, f64) = (65_536.0, 1024.0);
const SLICES_PER_ID: usize = 64;
/// The room that the end of a manifest takes, in IDs, and each of its ranges.
const END_SIZE: usize = 32;
const RANGE_SIZE: usize = 5;
/// A list's checksum tells apart 32 transactions that have its tags. With this length and these spare bits, a slice can come to hold
/// eight times the usual before it has more.
const LIST_MAX: usize = 128;
const SPARE_BITS: u32 = 6;
/// The sender begins anew after such a pause, and the receiver may forget all after twice that.
const PAUSE: Duration = Duration::from_secs(10);

/// Tags are of any greater width.
fn naming(salt: Salt) -> Naming {
    Naming { salt, bits: *Naming::BITS.start() }
}

pub(super) fn budget(now: Instant) -> TokenBucket {
    TokenBucket::full(BUDGET.0, BUDGET.1, now)
}

/// What one peer has been sent.
#[derive(Default)]
pub(super) struct Sent {
    /// How many of each slice, which are the first that it admitted, and the XOR of their long IDs.
    slices: BTreeMap<Slice, (usize, u64)>,
    lists: u64,
    size: usize,
    at: Instant,
}

impl Sent {
    /// What has yet to be listed in these ranges, which are in order. Only the oldest that is reached may be cut in two.
    pub fn take(
        &mut self,
        (now, salt, is_lasting): (Instant, Salt, bool),
        (holdings, sampler): (&mut Holdings<impl Pool>, &mut Sampler),
        ranges: &[SliceRange],
    ) -> Result<Vec<Holding>, Unreadable> {
        if now - self.at > PAUSE || self.size as u64 > 2 * LISTED_MAX {
            *self = Self::default();
        }
        self.at = now;
        if is_lasting && self.size > LASTING_MAX || is_dense(holdings, sampler.present) {
            return Ok(Vec::new());
        }
        let (mut complete, mut older, mut left) = (Vec::new(), None, LISTED_MAX);
        for &range in ranges.iter().rev() {
            holdings.require_settled(range)?;
            let Some(rest) = left.checked_sub(holdings.count(range)) else {
                let border = holdings.newest(range, left + 1).start.next();
                let query = Query { range: SliceRange { end: border, ..range }, method: Method::Tree };
                older = Some((query.range, holdings.fingerprint(query, &salt)?));
                complete.push(SliceRange { start: border, ..range });
                break;
            };
            left = rest;
            complete.push(range);
        }
        complete.retain(|it| it.width() > 0);
        join(&mut complete);
        complete.drain(..complete.len().saturating_sub(Holding::COMPLETE_MAX));
        let slices = Vec::from_iter(complete.iter().flat_map(|&range| holdings.held_slices(range)));
        sampler.manifests.spend(slices.len().div_ceil(SLICES_PER_ID) as f64);
        let (mut news, mut totals) = (Vec::new(), Vec::new());
        for &slice in &slices {
            let (sent, mut all) = (self.slices.get(&slice).copied().unwrap_or_default(), Vec::new());
            holdings.for_each_key(slice, |key| all.push(salt.hash(key)))?;
            let sum = |some: &[u64]| some.iter().fold(0, |sum, it| sum ^ it);
            // Damage or a void may have taken some.
            let from = if all.get(..sent.0).map(sum) == Some(sent.1) { sent.0 } else { 0 };
            news.extend(all[from..].iter().map(|&long_id| (slice, long_id)));
            totals.extend((from < all.len()).then(|| (slice, (all.len(), sum(&all)))));
        }
        // Under a cap it takes from the share of the samples, each of which is as large as eight of these.
        if sampler.manifests.balance(now) < news.len() as f64 || !sampler.is_within_cap(now, 4 + news.len() / 8) {
            return Ok(Vec::new());
        }
        sampler.manifests.spend((news.len() + END_SIZE + RANGE_SIZE * complete.len()) as f64);
        let busiest = slices.iter().map(|&slice| holdings.pool.count(slice)).max().unwrap_or(0);
        let mut messages = Vec::from_iter(news.chunks(LIST_MAX).map(|members| list(salt, members, busiest)));
        self.slices.extend(totals);
        (self.lists, self.size) = (self.lists + messages.len() as u64, self.size + news.len());
        messages.push(Holding::Complete { is_ahead: false, lists: self.lists, older, ranges: complete });
        Ok(messages)
    }
}

/// Whether the last seconds before the `present` in which the pool has anything hold more than a manifest does.
fn is_dense(holdings: &mut Holdings<impl Pool>, present: Slice) -> bool {
    let last = holdings.newest(SliceRange { end: present, ..holdings.span() }, 1).start;
    holdings.count(SliceRange { start: Slice(last.0.saturating_sub(REACH_MIN)), end: present }) > LISTED_MAX
}

/// Each member has its long ID. No slice holds more than the `busiest` so far.
fn list(salt: Salt, members: &[(Slice, u64)], busiest: u64) -> Holding {
    let naming = naming(salt);
    let more_bits = (busiest.max(16).ilog2() + SPARE_BITS) as u8 - naming.bits;
    let short_id = |&(slice, long_id): &(Slice, u64)| ShortId { slice, tag: naming.longer_tag(long_id, more_bits) };
    let mut short_ids = Vec::from_iter(members.iter().map(short_id));
    short_ids.sort_unstable();
    Holding::List(members.iter().fold(0, |sum, it| sum ^ it.1), short_ids)
}

/// What one peer has sent.
#[derive(Default)]
pub(super) struct Manifest {
    /// The last so many, with none left out.
    lists: VecDeque<Announcement>,
    /// So many of those have come since it last said what they are complete in.
    open: usize,
    pub size: usize,
    /// Where the peer has said that those are complete, and has shown nothing since. They are in order.
    pub listed: Vec<SliceRange>,
    at: Instant,
}

impl Manifest {
    pub fn add(&mut self, now: Instant, list: Announcement) {
        (self.size, self.open, self.at) = (self.size + list.short_ids.len() + 4, self.open + 1, now);
        self.lists.push_back(list);
        while self.size as u64 > 2 * LISTED_MAX
            && let Some(oldest) = self.lists.pop_front()
        {
            (self.size, self.listed) = (self.size - oldest.short_ids.len() - 4, Vec::new());
        }
    }

    /// The peer's last so many lists have all that it holds in these ranges. Returns whether those have been kept.
    pub fn complete(&mut self, now: Instant, lists: u64, ranges: &[SliceRange]) -> bool {
        (self.open, self.at) = (0, now);
        let is_kept = lists <= self.lists.len() as u64;
        self.listed.extend(ranges.iter().filter(|_| is_kept));
        join(&mut self.listed);
        self.listed.truncate(Holding::COMPLETE_MAX);
        is_kept
    }

    /// It has shown something in a range, which may be new.
    pub fn shown(&mut self, range: SliceRange) {
        if touches(&self.listed, range) {
            self.listed = without(&self.listed, &[range]);
            self.listed.truncate(Holding::COMPLETE_MAX);
        }
    }

    /// The peer would leave no gap just now.
    pub fn forget_if_idle(&mut self, now: Instant) {
        if now - self.at > 2 * PAUSE {
            *self = Self::default();
        }
    }

    /// The stamps of the lists that no answer has followed, which count by themselves.
    pub fn unanswered(&self) -> Vec<SliceRange> {
        stamps_of(self.lists.iter().rev().take(self.open))
    }

    /// Which of these stamps, which are in order, are listed, and the pool is found to hold all of.
    pub fn met(&mut self, salt: Salt, pool: &mut impl Admitted, stamps: &[SliceRange]) -> Vec<SliceRange> {
        let stamps = intersection(stamps, &self.listed);
        for list in self.lists.iter_mut().filter(|it| is_in(it, &stamps)) {
            if pool.matches(Clue::Announcement(naming(salt), list), false) != Some(true) {
                break;
            }
            self.size -= std::mem::take(&mut list.short_ids).len();
        }
        without(&stamps, &stamps_of(self.lists.iter().filter(|it| is_in(it, &stamps))))
    }

    /// What stands for the evidence in these stamps, which are listed and in order, and where that has anything.
    pub fn gap(&self, salt: Salt, stamps: &[SliceRange]) -> (GapEnd, Vec<SliceRange>) {
        let announcements = Vec::from_iter(self.lists.iter().filter(|it| is_in(it, stamps)).cloned());
        let stamps = intersection(stamps, &stamps_of(announcements.iter()));
        (GapEnd::Announced { naming: naming(salt), announcements }, stamps)
    }
}

/// One that has been met is empty.
fn is_in(list: &Announcement, stamps: &[SliceRange]) -> bool {
    !list.short_ids.is_empty() && touches(stamps, list.stamps())
}

/// The slices of their members and those between, in order.
pub(super) fn stamps_of<'a>(lists: impl Iterator<Item = &'a Announcement>) -> Vec<SliceRange> {
    let mut stamps = Vec::from_iter(lists.filter(|it| !it.short_ids.is_empty()).map(Announcement::stamps));
    join(&mut stamps);
    stamps
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryPool;
    use crate::testing::*;
    use tidewire_transaction::Transaction;

    const SALT: Salt = Salt([3, 5]);

    /// Sends the manifest of everything, and returns how many IDs it had and whether it was cut.
    fn send(sent: &mut Sent, from: &mut Holdings<MemoryPool>, to: &mut Manifest) -> (usize, bool) {
        let (mut size, now) = (0, Instant::default());
        for message in sent.take((now, SALT, false), (from, &mut Sampler::new(now, None)), &[SliceRange::ALL]).unwrap()
        {
            match message {
                Holding::List(checksum, short_ids) => {
                    size += short_ids.len();
                    to.add(now, Announcement { short_ids, checksum, receipt: None });
                }
                Holding::Complete { lists, ranges, older, .. } if to.complete(now, lists, &ranges) => {
                    return (size, older.is_some());
                }
                other => panic!("{other:?}"),
            }
        }
        panic!("it has no end")
    }

    fn holding<'a>(all: impl Iterator<Item = &'a Transaction>) -> Holdings<MemoryPool> {
        let mut holdings = Bench::new(0).holdings;
        all.for_each(|it| _ = holdings.admit(it, START_MS));
        holdings
    }

    fn is_met(manifest: &Manifest, mut pool: Holdings<MemoryPool>) -> bool {
        manifest.lists.iter().all(|it| pool.matches(Clue::Announcement(naming(SALT), it), true) == Some(true))
    }

    #[test]
    fn a_manifest_is_met_in_any_order_among_many_more_and_not_without_any_member() {
        let all = Vec::from_iter((1..=20).flat_map(|age| transactions(slice_before(age), 80)));
        let (mut theirs, mut manifest) = (holding(all.iter().step_by(4)), Manifest::default());
        assert_eq!(send(&mut Sent::default(), &mut theirs, &mut manifest), (400, false));
        assert!(is_met(&manifest, holding(all.iter().rev())));
        for lost in all.iter().step_by(4) {
            assert!(!is_met(&manifest, holding(all.iter().filter(|it| it.id() != lost.id()))));
        }
    }

    #[test]
    fn each_is_listed_once_unless_its_slice_has_lost_another() {
        let (slice, (mut sent, mut manifest)) = (slice_before(1), Default::default());
        let all = transactions(slice, 12);
        let mut theirs = holding(all[..10].iter());
        send(&mut sent, &mut theirs, &mut manifest);
        theirs.admit(&all[10], START_MS);
        assert_eq!(send(&mut sent, &mut theirs, &mut manifest).0, 1);
        theirs.pool.remove(all[0].id());
        theirs.damaged(slice);
        theirs.admit(&all[11], START_MS);
        assert_eq!(send(&mut sent, &mut theirs, &mut manifest).0, 11);
    }

    #[test]
    fn only_the_newest_are_listed_and_lists_that_were_not_kept_explain_nothing() {
        let all = Vec::from_iter((1..=40).flat_map(|age| transactions(slice_before(age), 1000)));
        let mut manifest = Manifest::default();
        assert_eq!(send(&mut Sent::default(), &mut holding(all.iter()), &mut manifest), (32_000, true));
        assert_eq!(manifest.listed[0].start, slice_before(32));
        manifest.forget_if_idle(at(30_000));
        assert!(!manifest.complete(at(30_000), 250, &[SliceRange::ALL]) && manifest.listed.is_empty());
    }
}
