//! What a peer has said of one slice, what that is worth, and how to ask for it.
//!
//! The difference is estimated from the two counts and one sampled transaction. If the sample is held, the difference
//! is about the gap between the counts, and a sketch of that size finds it. If not, the sets have little in common, and a
//! filter is cheaper. A sketch that does not decode is followed by a filter, which cannot fail. In a large slice a
//! filter takes kilobytes, so sketches of growing size are tried first.
//!
//! A stuffed slice is different, since every pull reads all of it, and a filter takes a pull for each page. So it gets a
//! generous sketch, and then the largest there is, before it comes to that.
//!
//! Pages go by hash, so they part children from their parents. Once they have brought an orphan, the slice is [walked](walk)
//! instead, in the order in which the peer admitted it.
//!
//! Orphans count as held, so that they do not come again. But they are free to forge, so not where they are more than the
//! peer could have.

mod walk;

use rand::Rng;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::context::work::price;
use crate::holdings::sketcher::Sketcher;
use crate::holdings::{self, Holdings, STUFFED_FROM};
use crate::wire::{Description, Outcome, Page, SliceFingerprint};
use crate::{Instant, Key, Pool, Salt, SliceRange, Unreadable};
pub(crate) use walk::{Has, Walk};

/// Syndromes beyond the gap between the counts: for two more differences on each side, and one to spare.
const SYNDROMES_EXTRA: usize = 5;
/// In a slice of more than this, which the peak does not fill, a sketch is worth trying at a third of a filter's bytes.
const LARGE_FROM: usize = 768;
pub(crate) const MEMBERS_PER_SYNDROME_MIN: usize = 4;
/// The differences that each part of a stuffed slice's sketch is meant for. Chance deals some parts more.
const DIFFERENCES_PER_PART: usize = Description::SYNDROMES_MAX / 2;
const PARTS_EXTRA: usize = 4;
/// Two nodes differ in one in so many of the transactions that are in flight.
const IN_FLIGHT_PER_DIFFERENCE: usize = 4;
/// The orphans beyond a peer's count that still count as held, since it may have gained some after it spoke.
const ORPHANS_EXTRA: u64 = 256;
/// What a pull of a stuffed slice may bring, whatever the window: all that one sketch can find, or one page.
pub(crate) const STUFFED_LIMIT: usize = DIFFERENCES_PER_PART * Description::PARTS_MAX;
/// Anybody can claim a stuffed slice, so that much is earned only by what is admitted.
const WORTHWHILE_PER_GAINED: u64 = 16;

#[derive(Debug, Clone, Default)]
pub(crate) struct Claim {
    pub theirs: SliceFingerprint,
    pub made_at: Instant,
    pub renewed_at: Instant,
    /// It is not pulled before.
    pub ripe_at: Instant,
    /// For how long it has been kept from being pulled by what other peers owe in its slice.
    pub waited: Duration,
    /// The part of that in which no prompt pull was bringing the slice.
    pub held_up: Duration,
    /// At least how many it would bring, when that was last worked out.
    pub gain: u64,
    /// How many more the node held when it was made.
    pub lead: u64,
    pub was_refused: bool,
    /// How many of its last pulls have been refused in a row.
    refusals: u8,
    /// It is pulled, though the node seems to have had all of it, because an orphan's parent is in its slice.
    pub seeks_parent: bool,
    /// How many the node had admitted in its slice when it was first pulled.
    held_at_first: Option<u64>,
    /// How many more it had when it was last pulled.
    gained: u64,
    /// It was made when its slice had only just left the flood.
    pub is_newest: bool,
    /// It was made before the flood had left its slice, by the clock of either end.
    pub is_of_present: bool,
    /// The node has had some of it, and dropped it. The flood will not bring that again, even in its own slices.
    pub is_known: bool,
    /// A pass has found it, so it is never dropped unpulled.
    pub is_owed: bool,
    /// Its last description was of the whole slice, and of nothing but what is admitted.
    pub was_exact: bool,
    was_sketched: bool,
    failed_sketches: u8,
    was_speculative: bool,
    /// A speculative pull has been cut short, or orphans wait, so the sets may differ by more than their counts show.
    pub is_proven: bool,
    /// If the slice is too large for one filter, the next page, and the salt that cuts them.
    pub paging: Option<(Page, Salt)>,
    /// The peer can send a slice in its own order, and has itself sent an orphan in this one.
    pub may_walk: bool,
    /// A catch-up has reached its slice, so the stubs there are about to be freed. Its first pull asks for them with the
    /// rest, or their children would come as orphans, and each step along a chain would take round trips.
    pub wants_stubs: bool,
    /// If it goes by that order in place of those pages.
    walk: Option<Walk>,
    /// How many bodies that has brought since it last went back.
    walked: usize,
}

/// What pulling a claim would bring.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Prospect {
    Nothing,
    /// The peer has no more than this node, and its sample is held. But it does not have a subset that can be proven.
    Speculative {
        surplus: u64,
    },
    /// The peer has so many more.
    Surplus(u64),
    /// Its sample is not held, so it may have up to so many.
    Unlike(u64),
}

impl Prospect {
    /// How many to ask for.
    pub fn size(self) -> usize {
        match self {
            Self::Nothing => 0,
            Self::Speculative { .. } => 1,
            Self::Surplus(count) | Self::Unlike(count) => (count + count / 8) as usize,
        }
    }
}

impl Claim {
    pub fn new(theirs: SliceFingerprint, now: Instant, ripe_at: Instant, gain: u64) -> Self {
        Self { theirs, made_at: now, renewed_at: now, ripe_at, gain, ..Self::default() }
    }

    /// Whether it is for something that would have come by now, had the flood not missed it or the node not dropped it.
    pub fn is_urgent(&self) -> bool {
        self.is_newest || self.is_known
    }

    pub fn is_walking(&self) -> bool {
        self.walk.and_then(Walk::place).is_some()
    }

    /// How many a walk asks for whatever the window. That doubles, so a wrong guess costs a thin line little.
    pub fn stride(&self) -> usize {
        if self.is_walking() { (walk::STEP_BACK as usize + self.walked).min(STUFFED_LIMIT) } else { 0 }
    }

    /// The most that a walk asks for, since all of it may be in vain. That is little where it has only guessed its place.
    pub fn walk_limit(&self) -> Option<usize> {
        let is_guess = self.walked == 0 && matches!(self.walk, Some(Walk::Rest { .. } | Walk::Near { .. }));
        let most = if is_guess { walk::STEP_BACK } else { (self.theirs.whole.count / 16).max(STUFFED_LIMIT as u64) };
        self.is_walking().then_some(most as usize)
    }

    /// Whether it is part of the way through its slice, so that a new claim would have to begin again.
    pub fn has_place(&self) -> bool {
        self.walk.is_some() || self.paging.is_some_and(|(page, _)| page.number > 0)
    }

    /// How many to ask for whatever the window, if the slice is stuffed at the peer and has begun to come. That pays the peer
    /// for reading it. A run of smaller pulls would be refused before their window had opened.
    pub fn worthwhile(&self) -> usize {
        let count = Some(self.theirs.whole.count).filter(|&count| count > STUFFED_FROM).unwrap_or(0);
        let pays = count / (price::REFUND / price::ENTRY / 2);
        pays.min(self.gain).min(WORTHWHILE_PER_GAINED * self.gained).min(STUFFED_LIMIT as u64) as usize
    }

    pub fn is_new(&self) -> bool {
        self.held_at_first.is_none()
    }

    pub fn is_refused_again(&self) -> bool {
        self.refusals > 1
    }

    /// Takes in what the peer has said of the slice while this was being pulled.
    pub fn renew(&mut self, newer: &Self) {
        self.renewed_at = self.renewed_at.max(newer.renewed_at);
        self.is_owed |= newer.is_owed;
        self.is_known |= newer.is_known;
        if newer.theirs.whole.count > self.theirs.whole.count {
            self.theirs = newer.theirs;
        }
    }

    /// So many bodies have come for it.
    pub fn received(&mut self, count: usize) {
        self.walk.iter_mut().for_each(|walk| walk.received(count));
        self.walked += if self.is_walking() { count } else { 0 };
    }

    /// `salt` is the link's.
    pub fn assess(
        &self,
        holdings: &mut Holdings<impl Pool>,
        slice: Slice,
        salt: &Salt,
    ) -> Result<Prospect, Unreadable> {
        let SliceFingerprint { whole, sample, .. } = self.theirs;
        let (held, has_sample) = if holdings.is_stuffed(slice) {
            let ours = holdings.slice_fingerprint(slice, salt)?.whole;
            if ours == whole {
                return Ok(Prospect::Nothing);
            }
            (ours.count, true)
        } else {
            let mut hashes = holdings.hashes(slice, salt)?;
            if holdings::is_subset(whole, &hashes) {
                return Ok(Prospect::Nothing);
            }
            hashes.truncate(holdings.pool.count(slice) as usize + self.orphans_in(holdings, slice).len());
            (hashes.len() as u64, hashes.iter().any(|&hash| hash as u16 == sample))
        };
        // The peer may have far more by now than it said, so each pull may bring as many as all before it.
        let gained = self.held_at_first.map_or(0, |first| holdings.pool.count(slice).saturating_sub(first));
        Ok(match whole.count.checked_sub(held) {
            _ if !has_sample || self.is_proven => Prospect::Unlike(whole.count.max(gained)),
            Some(surplus @ 1..) => Prospect::Surplus(surplus),
            _ => Prospect::Speculative { surplus: held - whole.count },
        })
    }

    /// What it is worth if the peer has an ancestor that the node lacks, and that may be in its slice. Where each end has
    /// chains that the other has not, the counts hide that, and a slice that is passed over holds up all that follows.
    pub fn suspect(&mut self, prospect: Prospect) -> Prospect {
        let is_history = !self.is_newest && !self.is_of_present && !self.theirs.is_in_flight;
        if !is_history || !matches!(prospect, Prospect::Speculative { .. }) {
            return prospect;
        }
        self.is_proven = true;
        Prospect::Unlike(self.theirs.whole.count)
    }

    /// Whether to speculate on a slice in which the node holds so many.
    ///
    /// A stuffed slice that keeps gaining never agrees, and only reading it shows whether that hides a miss. The odds
    /// make a speculative pull cost the same on average, however large the slice. In one that is merely large, they
    /// limit how often a filter is sent.
    pub fn is_worth_a_look(&self, held: u64, random: &mut impl Rng) -> bool {
        let affordable = if held > STUFFED_FROM { STUFFED_FROM } else { LARGE_FROM as u64 };
        match self.failed_sketches {
            _ if held <= affordable || !self.theirs.is_in_flight => true,
            0 => random.random_range(0..held) < affordable,
            failed => failed == 1,
        }
    }

    /// What the node has in the slice, in the cheapest form that is likely to do. `salt` is the pull's.
    pub fn describe(
        &mut self,
        holdings: &mut Holdings<impl Pool>,
        slice: Slice,
        salt: &Salt,
        prospect: Prospect,
    ) -> Result<Description, Unreadable> {
        self.was_speculative = matches!(prospect, Prospect::Speculative { .. });
        self.was_exact = false;
        let admitted = holdings.pool.count(slice);
        self.gained = admitted.saturating_sub(*self.held_at_first.get_or_insert(admitted));
        let is_stuffed = holdings.is_stuffed(slice);
        if is_stuffed {
            holdings.afford(slice)?;
        }
        if let Some(first) = self.walk_on(holdings, slice) {
            self.was_sketched = false;
            return Ok(Description::First(first));
        }
        let mut elements: Vec<_> = self.orphans_in(holdings, slice).into_iter().map(|key| salt.element(key)).collect();
        // A node that is stopping admits none, and would be sent the same first few again and again.
        elements.extend(
            holdings.latecomers.iter().flat_map(|it| it.ids_in(slice)).map(|id| salt.element(Key::of(&id.hash))),
        );
        let held = holdings.pool.count(slice) as usize + elements.len();
        self.was_exact = elements.is_empty();
        let gap = self.gap(held, holdings.arrivals.in_flight(slice) as usize);
        let capacity =
            if is_stuffed { self.stuffed_capacity(prospect, gap) } else { self.capacity(prospect, gap, held) };
        self.was_sketched = capacity.is_some();
        if let Some(capacity) = capacity {
            let mut sketcher = Sketcher::new(&vec![0; capacity]);
            elements.into_iter().for_each(|element| sketcher.add(element));
            holdings.for_each_key(slice, |key| sketcher.add(salt.element(key)))?;
            return Ok(Description::Sketch(sketcher.finish()));
        }
        let mut page = self.paging.filter(|(_, cut_by)| cut_by == salt).map(|(page, _)| page).unwrap_or_else(|| {
            // Both ends read the whole slice for each page, so those are as full as chance allows.
            let pages = if is_stuffed { held + held / 16 } else { 2 * held };
            let pages = pages.div_ceil(Description::ELEMENTS_MAX).next_power_of_two();
            Page { bits: pages.ilog2().min(16) as u8, number: 0 }
        });
        elements.retain(|&element| page.contains(element));
        holdings.for_each_key(slice, |key| elements.extend(Some(salt.element(key)).filter(|&it| page.contains(it))))?;
        // A node that lacked most of the slice began with pages too large for all that it has gained.
        while elements.len() > Description::ELEMENTS_MAX && page.bits < 16 {
            page = Page { bits: page.bits + 1, number: page.number << 1 };
            elements.retain(|&element| page.contains(element));
        }
        self.paging = (page.bits > 0).then_some((page, *salt));
        self.was_exact &= page.bits == 0;
        elements.sort_unstable();
        elements.truncate(Description::ELEMENTS_MAX);
        Ok(Description::Filter(page, elements))
    }

    /// Returns whether there is more to ask.
    pub fn conclude(&mut self, outcome: Outcome, retry_at: Instant) -> bool {
        self.refusals = if outcome == Outcome::Refused { self.refusals.saturating_add(1) } else { 0 };
        match (outcome, self.walk) {
            (Outcome::Done, Some(Walk::Rest { had, .. } | Walk::Near { had, .. })) => {
                self.walk = Some(Walk::Paused { orphans: had.orphans, place: 0 });
                return true;
            }
            (Outcome::Done, Some(Walk::Whole { .. })) => return false,
            _ => {}
        }
        match (outcome, &mut self.paging) {
            (Outcome::Done, _) if self.was_sketched => return false,
            (Outcome::Done, Some((page, _))) if u32::from(page.number) + 1 < 1 << page.bits => {
                (page.number, self.was_refused) = (page.number + 1, false)
            }
            (Outcome::Done | Outcome::Landed, _) => return false,
            (Outcome::Truncated, _) => self.is_proven |= self.was_speculative,
            (Outcome::Undecodable, _) if self.was_sketched => self.failed_sketches += 1,
            (Outcome::Undecodable, _) => return false,
            (Outcome::Refused, _) => {
                (self.ripe_at, self.was_refused) = (retry_at, true);
                // One that began again would be refused at the same place.
                return self.has_place() || !self.is_refused_again();
            }
        }
        true
    }

    /// The orphans that count as held.
    fn orphans_in(&self, holdings: &Holdings<impl Pool>, slice: Slice) -> Vec<Key> {
        let counts = |id: &_| !self.wants_stubs || holdings.orphans.contains(id);
        let keys: Vec<_> = holdings.orphans.ids_in(slice).filter(counts).map(|id| Key::of(&id.hash)).collect();
        if keys.len() as u64 > self.theirs.whole.count + ORPHANS_EXTRA { Vec::new() } else { keys }
    }

    /// How many of the peer's first to pass over, if the slice is to be walked.
    fn walk_on(&mut self, holdings: &mut Holdings<impl Pool>, slice: Slice) -> Option<u64> {
        let orphans = holdings.orphans.count(SliceRange::of_slice(slice));
        let are_orphans_small = orphans == 0 || holdings.orphans.size() <= walk::ORPHANS_SIZE_SMALL;
        let has = Has { admitted: holdings.pool.count(slice), orphans, are_orphans_small };
        let begun = (self.may_walk && self.paging.is_some()).then(|| Walk::begin(has));
        let before = self.walk;
        self.walk = self.walk.map(|walk| walk.step(has)).or(begun);
        if before.is_some_and(|before| self.walk.is_some_and(|it| it.has_gone_back_from(before))) {
            self.walked = 0;
        }
        self.walk?.place()
    }

    /// By about how many the two sets differ, if the node holds so many, of which so many are in flight.
    fn gap(&self, held: usize, in_flight: usize) -> usize {
        let theirs = self.theirs.whole.count as usize;
        // If the slice is still gaining, the peer too has what has come since it spoke.
        let by_counts = if self.theirs.is_in_flight {
            theirs.saturating_sub(held) + self.lead as usize
        } else {
            theirs.abs_diff(held)
        };
        by_counts + in_flight / IN_FLIGHT_PER_DIFFERENCE
    }

    /// How many syndromes to send for such a gap, or `None` for a filter.
    fn capacity(&self, prospect: Prospect, gap: usize, held: usize) -> Option<usize> {
        let is_estimated = !matches!(prospect, Prospect::Unlike(_));
        let fitting = gap.saturating_add(gap / 8 + SYNDROMES_EXTRA);
        if is_estimated && self.failed_sketches == 0 && fitting <= Description::SYNDROMES_MAX.min(held * 2 / 3) {
            return Some(fitting);
        }
        let parts = (gap / DIFFERENCES_PER_PART + 1).saturating_mul(1 << (2 * self.failed_sketches.saturating_sub(1)));
        let capacity = parts.saturating_mul(Description::SYNDROMES_MAX);
        let is_worth_it = held > LARGE_FROM && capacity <= held / MEMBERS_PER_SYNDROME_MIN;
        (is_worth_it && parts <= Description::PARTS_MAX).then_some(capacity)
    }

    fn stuffed_capacity(&self, prospect: Prospect, gap: usize) -> Option<usize> {
        if !self.theirs.is_in_flight && matches!(prospect, Prospect::Unlike(_)) || gap > STUFFED_LIMIT {
            return None;
        }
        let parts = match self.failed_sketches {
            0 => (gap / DIFFERENCES_PER_PART + PARTS_EXTRA).min(Description::PARTS_MAX),
            1 => Description::PARTS_MAX,
            _ => return None,
        };
        Some(parts * Description::SYNDROMES_MAX)
    }
}

#[cfg(test)]
mod tests;
