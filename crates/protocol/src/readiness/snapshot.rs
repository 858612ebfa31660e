//! A peer's pool at one moment, in a form that can be checked against any pool that has since outgrown it.
//!
//! A fingerprint proves only the very same set. A node that is catching up never has that set, since late stamps are added
//! to it first. So beside each description by hashes it asks for a [`Snapshot`], which costs four bytes or eight for each
//! transaction that is out of place, and which is read only if the peer leaves before it has been covered.
//!
//! | Stamps                  | The peer has | So it gives                          |
//! |-------------------------|--------------|--------------------------------------|
//! | Older than any late one | all          | a fingerprint                        |
//! | Up to the present       | nearly all   | a sketch, with room for what is left |
//! | Later                   | few          | a list                               |
//!
//! The last two only say which of the node's own transactions the peer had. The proof is their count and a sum of 64 bits.

use std::time::Duration;
use tidewire_transaction::Slice;

use crate::holdings::sketcher::Sketcher;
use crate::holdings::{Holdings, Known};
use crate::measure::{Rate, TokenBucket};
use crate::types::range::live_at;
use crate::wire::{Description, Method, Query, Section, Snapshot};
use crate::{Instant, Pool, Salt, SliceRange};

/// Most of what is stamped so long ago has arrived.
const ARRIVAL_MS: u64 = 500;
/// One in so many of the flood's older stamps is taken to be still on its way.
const STRAGGLERS_ONE_IN: u64 = 8;
/// The same share of all may be held up where the peer cannot know of it. A sketch has room for up to so many of those.
const UNFORESEEN_MAX: u64 = 256;
/// Late stamps are expected to go on as they have for so long.
const MEMORY: Duration = Duration::from_secs(10);
/// A sketch reaches a quarter further back than those did, and so many slices more.
const SPARE_SLICES: u64 = 128;
/// The transactions that one section may have: 150 s of the peak. Reading and sketching them takes a tenth of a second.
const MEMBERS_MAX: u64 = 1 << 20;
/// For all peers together, which is a twentieth of a core.
const MEMBERS_PER_SECOND: f64 = 500_000.0;
/// So their answers take 250 kB a second at most.
const MEMBERS_PER_WORD: u64 = 8;
/// The bytes of snapshots that a node asks for: so many at once, and so many more for each admission.
const RATION_MAX: usize = 512_000;
const RATION_PER_ADMISSION: usize = 16;

/// What a node needs to give snapshots, and the limits on giving and asking.
pub(crate) struct Snapshots {
    /// By how many slices the flood's arrivals have been late, added up.
    lateness: Rate,
    /// The most in this period and in the one before, and when this one began.
    latest: ([u64; 2], Instant),
    arrived_at: Instant,
    budget: TokenBucket,
    /// The bytes that have come, and that admissions have not made up for.
    spent: usize,
}

impl Snapshots {
    pub fn new(now: Instant) -> Self {
        let budget = TokenBucket::full(2.0 * MEMBERS_MAX as f64, MEMBERS_PER_SECOND, now);
        Self { lateness: Rate::new(MEMORY), latest: ([0; 2], now), arrived_at: now, budget, spent: 0 }
    }

    pub fn admitted(&mut self) {
        self.spent = self.spent.saturating_sub(RATION_PER_ADMISSION);
    }

    pub fn received(&mut self, snapshot: &Snapshot) {
        self.spent += size_of::<u32>() * (snapshot.sketched.words.len() + snapshot.listed.words.len());
    }

    /// The [parities of busy slices](super::busy_slices) come out of the same ration.
    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes;
    }

    pub fn may_ask(&self) -> bool {
        self.spent < RATION_MAX
    }

    /// The flood, or a client, has brought a transaction.
    pub fn arrived(&mut self, now: Instant, slice: Slice, live: SliceRange) {
        self.arrived_at = now;
        let late_by @ 1.. = live.start.0.saturating_sub(slice.0) else { return };
        let (most, since) = &mut self.latest;
        if now - *since > MEMORY {
            (*most, *since) = ([0, most[0]], now);
        }
        most[0] = most[0].max(late_by);
        self.lateness.add(now, late_by as usize);
    }

    /// `None` if it would take more than `room` bytes or the budget, or the pool cannot be read.
    pub fn take(
        &mut self,
        now: Instant,
        (holdings, now_ms): (&mut Holdings<impl Pool>, u64),
        salt: &Salt,
        (start, room): (Slice, usize),
    ) -> Option<Snapshot> {
        // A node that is stopping admits nothing, so its pool is that of an earlier time.
        let as_of = if holdings.latecomers.is_some() { self.arrived_at } else { now };
        let now_ms = now_ms.saturating_sub((now - as_of).as_millis() as u64);
        let (live, start) = (live_at(now_ms), start.max(holdings.span().start));
        let reach = self.latest.0[0].max(self.latest.0[1]) * 5 / 4 + SPARE_SLICES;
        let sketched_from = Slice(live.start.0.saturating_sub(reach)).max(start);
        let listed_from = Slice::containing(now_ms.saturating_sub(ARRIVAL_MS)).max(sketched_from);
        let [settled, sketched, listed] = Snapshot::ranges([start, sketched_from, listed_from]);
        let members = (self.budget.balance(now) > 0.0).then(|| holdings.count(sketched))?;
        // One client whose stamps are 30 s late will add 30 s of its payments to the past.
        let expected = (self.lateness.per_second(as_of) * Slice::MS as f64 / 1000.0) as u64
            + holdings.count(live.within(sketched)) / STRAGGLERS_ONE_IN;
        let syndromes = (2 * expected.max((members / STRAGGLERS_ONE_IN).min(UNFORESEEN_MAX)) + 1)
            .next_multiple_of(Description::SYNDROMES_MAX as u64);
        let words = syndromes + holdings.count(listed);
        if members > MEMBERS_MAX || words > (room / size_of::<u32>()).min(Description::ELEMENTS_MAX) as u64 {
            return None;
        }
        self.budget.spend((members + MEMBERS_PER_WORD * words + sketched.width()) as f64);
        let (past, future) = (hashes(holdings, salt, sketched)?, hashes(holdings, salt, listed)?);
        Some(Snapshot {
            borders: [start, sketched_from, listed_from],
            settled: holdings.fingerprint(Query { range: settled, method: Method::Tree }, salt).ok()?,
            sketched: section(&past, sketcher(&vec![0; syndromes as usize], &past).finish()),
            listed: section(&future, future.iter().map(|&hash| Salt::element_of(hash)).collect()),
        })
    }
}

/// The stamps in which the node has admitted all that a snapshot stands for. Neighbours are joined.
/// If its sketch is among that, it is also known just which those were.
pub(super) fn covered(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    snapshot: &Snapshot,
) -> (Vec<SliceRange>, Option<Known>) {
    let ranges @ [settled, sketched, listed] = Snapshot::ranges(snapshot.borders);
    let surplus = hashes(holdings, salt, sketched).and_then(|ours| surplus_over(&ours, &snapshot.sketched));
    let are_covered = [
        holdings.fingerprint(Query { range: settled, method: Method::Tree }, salt) == Ok(snapshot.settled),
        surplus.is_some(),
        hashes(holdings, salt, listed).is_some_and(|ours| covers_listed(&ours, &snapshot.listed)),
    ];
    let mut covered = Vec::from_iter(ranges.into_iter().zip(are_covered).filter_map(|(it, is)| is.then_some(it)));
    covered.dedup_by(|next, range| (range.end == next.start).then(|| range.end = next.end).is_some());
    let known = surplus.map(|mut elements| {
        elements.extend(&snapshot.listed.words);
        elements.sort_unstable();
        Known { salt: *salt, elements, border: listed.start }
    });
    (covered, known)
}

/// The elements of what the node has more, if it has all.
fn surplus_over(ours: &[u64], theirs: &Section) -> Option<Vec<u32>> {
    let surplus = (ours.len() as u64).checked_sub(theirs.count)?;
    sketcher(&theirs.words, ours).decode().filter(|it| adds_up(ours, it, surplus, sum(ours).wrapping_sub(theirs.sum)))
}

fn covers_listed(ours: &[u64], theirs: &Section) -> bool {
    let mut elements = theirs.words.clone();
    elements.sort_unstable();
    adds_up(ours, &elements, theirs.count, theirs.sum)
}

/// Whether the hashes with these elements, which are in order, have this count and sum. One more may have such an element by chance.
fn adds_up(hashes: &[u64], elements: &[u32], count: u64, total: u64) -> bool {
    let is_meant = |hash: &u64| elements.binary_search(&Salt::element_of(*hash)).is_ok();
    let meant = Vec::from_iter(hashes.iter().copied().filter(is_meant));
    match (meant.len() as u64).checked_sub(count) {
        Some(0) => sum(&meant) == total,
        Some(1) => meant.contains(&sum(&meant).wrapping_sub(total)),
        _ => false,
    }
}

/// Of what is admitted in a range, unless that is too much or cannot be read.
fn hashes(holdings: &mut Holdings<impl Pool>, salt: &Salt, range: SliceRange) -> Option<Vec<u64>> {
    let count = Some(holdings.count(range)).filter(|&count| count <= MEMBERS_MAX)?;
    let mut hashes = Vec::with_capacity(count as usize);
    for slice in holdings.held_slices(range) {
        holdings.for_each_key(slice, |key| hashes.push(salt.hash(key))).ok()?;
    }
    // A read that meets damage leaves something out.
    (hashes.len() as u64 == count).then_some(hashes)
}

fn sketcher(syndromes: &[u32], hashes: &[u64]) -> Sketcher {
    let mut sketcher = Sketcher::new(syndromes);
    hashes.iter().for_each(|&hash| sketcher.add(Salt::element_of(hash)));
    sketcher
}

fn section(hashes: &[u64], words: Vec<u32>) -> Section {
    Section { count: hashes.len() as u64, sum: sum(hashes), words }
}

fn sum(hashes: &[u64]) -> u64 {
    hashes.iter().fold(0, |sum, &hash| sum.wrapping_add(hash))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::*;

    fn is_covered(ours: &[u64], theirs: &[u64]) -> [bool; 2] {
        let list = theirs.iter().map(|&hash| Salt::element_of(hash)).collect();
        let sketched = section(theirs, sketcher(&[0; 256], theirs).finish());
        [surplus_over(ours, &sketched).is_some(), covers_listed(ours, &section(theirs, list))]
    }

    #[test]
    fn any_subset_is_covered_and_no_set_with_something_else() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        for surplus in 0..120 {
            let ours = Vec::from_iter((0..1000).map(|_| random.random()));
            let mut theirs = ours[surplus..].to_vec();
            assert_eq!(is_covered(&ours, &theirs), [true; 2]);
            theirs[0] = random.random();
            assert_eq!(is_covered(&ours, &theirs), [false; 2]);
        }
    }

    #[test]
    fn an_element_that_is_shared_by_chance_neither_hides_a_transaction_nor_spoils_the_proof() {
        let (one, twin, other) = (1 << 32 | 7, 2 << 32 | 7, 3 << 32 | 8);
        assert_eq!(is_covered(&[one, twin, other], &[one, other]), [true; 2]);
        assert_eq!(is_covered(&[twin, other], &[one, other]), [false; 2]);
        assert_eq!(is_covered(&[twin, other], &[one]), [false; 2]);
    }

    #[test]
    fn a_range_is_covered_unless_the_peer_had_one_of_its_own_there() {
        let salt = Salt([1, 2]);
        let present = Slice::containing(START_MS).0;
        let slices = [present - 1000, present - 100, present + 100].map(Slice);
        for hidden in [None, Some(0), Some(1), Some(2)] {
            let [mut ours, mut theirs] = [(); 2].map(|()| Bench::new(0).holdings);
            for (range, &slice) in slices.iter().enumerate() {
                let all = transactions(slice, 40);
                // Nothing is added to the settled stamps, and the counts never tell.
                let (first, end) = (usize::from(hidden == Some(range)), if range == 0 { 20 } else { 39 });
                all[..20].iter().for_each(|it| _ = theirs.admit(it, START_MS));
                all[first..first + end].iter().rev().for_each(|it| _ = ours.admit(it, START_MS));
            }
            let snapshot = Snapshots::new(at(0)).take(at(0), (&mut theirs, START_MS), &salt, (slices[0], usize::MAX));
            let (covered, _) = covered(&mut ours, &salt, &snapshot.unwrap());
            let lacking = slices.iter().position(|&slice| !covered.iter().any(|it| it.contains(slice)));
            assert_eq!((lacking, covered.len()), (hidden, if hidden == Some(1) { 2 } else { 1 }));
        }
    }
}
