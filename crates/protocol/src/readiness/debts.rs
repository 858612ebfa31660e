//! What peers had shown when they left.
//!
//! Its counts keep the node from being whole until it holds as many. Its fingerprints leave their stamps
//! [unproven](super::unproven). Both end by expiry, or when [the very same peer](super::identity) is back and has been covered:
//! what it no longer has, it had not synced or has lost, and nobody can deliver that.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;
use tidewire_transaction::Slice;

use super::Counts;
use super::absence::TIMEOUT;
use super::identity::{Identity, PLACE_WORD};
use super::kept_snapshot::KeptSnapshot;
use super::outvoted::Lead;
use super::prover::{Attempts, Turn};
use super::record::ENTRIES_MAX;
use super::unproven::{self, Unproven, hull};
use super::witness::{DOUBT_MAX, Witness};
use crate::holdings::Holdings;
use crate::wire::Pseudonym;
use crate::{Address, Instant, NodeKey, Pool, SliceRange};

/// Those of outbound peers are kept first, and then those that were borne out.
const DEBTS_MAX: usize = 64;
/// Beyond those, a debtor and one range are kept of so many. That is more than a listener has peers by default.
const DEBTORS_MAX: usize = 256;
/// Long enough for a peer to restart, and for the link to be made again.
pub(super) const RETURN_TIME: Duration = Duration::from_secs(10);
/// The debtor of what is not known to be any one peer's. It never comes back.
const NOBODY: NodeKey = NodeKey([0xff; 32]);
/// The same if only inbound peers have shown it.
const STRANGERS: NodeKey = NodeKey([0xfe; 32]);

/// What one peer has shown, and the node has yet to get. It is kept from one run to the next.
///
/// As text it is one line: the peer's key, its address or `~pseudonym` or `-`, `delivered` or `claimed`,
/// the slice at which the stamps that it may hold end, and for each count `start:end:count`. Each range that is unproven is `start?end`,
/// with `?count?is_sum?salt?salt?hash` if that can still prove it. One that does not count yet has
/// `ahead:lead:lapse:gain` in place of `claimed`, and one that lapses has `until:slice`. Last come the numbers of the debtor's places.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Debt {
    pub(super) debtor: Identity,
    /// Some of it had begun to come.
    pub(super) is_borne_out: bool,
    pub(super) end: Slice,
    pub(super) shown: Counts,
    pub(super) unproven: Vec<Unproven>,
    /// It is not part of the text.
    pub(super) snapshot: Option<KeptSnapshot>,
    /// It counts only once the node's clock has been set forward.
    pub(super) lead: Option<Lead>,
    /// It is a mere difference, which counts only until the present has reached this slice.
    pub(super) lapses: Option<Slice>,
}

/// A peer that leaves without saying what it holds may only be restarting. Later it is one that was never heard from.
#[derive(Clone)]
struct Unheard {
    peer: Identity,
    until: Instant,
}

#[derive(Clone, Default)]
pub(super) struct Debts {
    list: Vec<Debt>,
    /// Those that are no longer waited for, and only leave stamps unproven. Oldest first.
    met: Vec<Debt>,
    /// Oldest first.
    unheard: VecDeque<Unheard>,
    /// Those that did not fit are waited for whether or not they are back.
    inbound_unheard_until: Instant,
    outbound_unheard_until: Instant,
    /// One that leaves while it waits for a holder may be restarting too. For each doubt, until when that still counts as its word.
    last_doubts_until: [Instant; DOUBT_MAX as usize + 1],
}

impl Debt {
    /// Stands in for a list that has been damaged or lost. No stamp from before the node has next caught up is proven.
    pub fn forgotten() -> Self {
        Self::of_unknown(NOBODY, SliceRange { start: Slice(0), end: SliceRange::END_MAX })
    }

    /// The same for one peer, which settles it by coming back.
    pub(super) fn of_anything(witness: &Witness) -> Self {
        Self { debtor: witness.identity.clone(), ..Self::forgotten() }
    }

    /// In a few bytes, and no weaker for denials: no stamp that it may have held is proven until its debtor is covered.
    pub fn abridged(&self) -> Self {
        let stamps = SliceRange { start: Slice(0), end: self.end };
        Self { debtor: self.debtor.clone(), lead: self.lead, ..Self::of_unknown(NOBODY, stamps) }
    }

    /// One with nothing in it yet, of a peer that may hold stamps up to `end`.
    pub(super) fn of(witness: &Witness, end: Slice) -> Self {
        Self { debtor: witness.identity.clone(), end, unproven: Vec::new(), ..Self::forgotten() }
    }

    fn of_unknown(key: NodeKey, range: SliceRange) -> Self {
        let (debtor, unproven) = (Identity::new(key, None, None), vec![Unproven::all_of(range)]);
        let (is_borne_out, shown, snapshot, lead, lapses) = Default::default();
        Self { debtor, is_borne_out, end: range.end, shown, unproven, snapshot, lead, lapses }
    }

    /// Whether nothing is left that keeps the node from being whole.
    pub(super) fn is_empty(&self) -> bool {
        self.shown.is_empty()
    }

    pub(super) fn is_certain_in(&self, stamps: SliceRange) -> bool {
        self.shown.iter().any(|(range, _)| range.within(stamps).width() > 0)
    }

    /// Whether only its debtor can prove anything of it.
    fn is_brief(&self) -> bool {
        matches!(self.unproven[..], [range] if range.count().is_none())
    }

    pub(super) fn is_of(&self, witness: &Witness) -> bool {
        ![NOBODY, STRANGERS].contains(&self.debtor.key) && witness.identity.is(&self.debtor)
    }

    /// Anyone may dial in and claim.
    fn is_believed(&self, is_vouched: bool) -> bool {
        self.debtor.dialled.is_some() || self.debtor.key == NOBODY || self.lapses.is_some() || !is_vouched
    }

    fn prove(&mut self, mut is_proven: impl FnMut(&mut Unproven) -> bool) {
        self.unproven.retain_mut(|it| !is_proven(it));
    }

    pub(super) fn unproven(&self) -> Option<SliceRange> {
        hull(self.ranges().map(|it| it.within(SliceRange { start: Slice(0), end: self.end })))
    }

    pub(super) fn ranges(&self) -> impl Iterator<Item = SliceRange> {
        self.shown.iter().map(|(range, _)| *range).chain(self.unproven.iter().map(|it| it.range))
    }
}

impl Debts {
    pub fn new(list: Vec<Debt>) -> Self {
        let mut debts = Self::default();
        list.into_iter().for_each(|debt| debts.add(debt));
        debts
    }

    pub fn add(&mut self, debt: Debt) {
        if debt.is_empty() {
            return self.add_met(debt);
        }
        self.list.push(debt);
        self.list.sort_by_key(|debt| Reverse((debt.debtor.dialled.is_some(), debt.is_borne_out)));
        self.list.split_off(self.list.len().min(DEBTS_MAX)).iter().for_each(|debt| self.add_met(debt.abridged()));
    }

    /// Puts these in the place of whatever is left of them.
    pub fn restore(&mut self, debts: &[Debt]) {
        let is_other = |left: &Debt| debts.iter().all(|debt| (&debt.debtor, debt.end) != (&left.debtor, left.end));
        self.list.retain(is_other);
        self.met.retain(is_other);
        debts.iter().for_each(|debt| self.add(debt.clone()));
    }

    /// Keeps what is unproven of it. If there are too many, the oldest keeps only its debtor, who can still settle it.
    fn add_met(&mut self, debt: Debt) {
        match debt.unproven() {
            Some(range) if debt.is_brief() => self.add_brief(debt, range),
            Some(_) => self.met.push(debt),
            None => {}
        }
        let detailed = || self.met.iter().enumerate().filter(|(_, debt)| !debt.is_brief());
        if detailed().count() > DEBTS_MAX
            && let Some((oldest, _)) = detailed().min_by_key(|(_, debt)| debt.is_believed(true))
        {
            let oldest = self.met.remove(oldest);
            oldest.unproven().into_iter().for_each(|range| self.add_brief(oldest.clone(), range));
        }
        if self.met.len() > DEBTORS_MAX {
            self.join_oldest();
        }
    }

    /// Each run and each link leaves its own, so those of one debtor become one.
    fn add_brief(&mut self, debt: Debt, range: SliceRange) {
        let (Identity { key, dialled, pseudonym, .. }, lead) = (&debt.debtor, debt.lead);
        let is_twin = |it: &mut Debt| {
            let debtor = (&it.debtor.key, &it.debtor.dialled, &it.debtor.pseudonym);
            it.is_brief()
                && debtor == (key, dialled, pseudonym)
                && it.lead == lead
                && it.lapses.is_some() == debt.lapses.is_some()
        };
        let twins = Vec::from_iter(self.met.extract_if(.., is_twin));
        let range = hull(twins.iter().filter_map(Debt::unproven).chain([range])).unwrap_or(range);
        let lapses = twins.iter().map(|it| it.lapses).fold(debt.lapses, Option::max);
        self.met.push(Debt { debtor: debt.debtor, lead, lapses, ..Debt::of_unknown(NOBODY, range) });
    }

    /// No peer can settle what that leaves, so those that lapse go first, and then those of inbound peers.
    fn join_oldest(&mut self) {
        let rank = |debt: &Debt| (debt.lapses.is_none(), debt.is_believed(true));
        let Some(least) = self
            .met
            .iter()
            .map(rank)
            .filter(|&it| self.met.iter().filter(|debt| rank(debt) == it).nth(1).is_some())
            .min()
        else {
            return;
        };
        let oldest = Vec::from_iter(self.met.extract_if(.., |debt| rank(debt) == least).take(2));
        if let Some(both) = hull(oldest.iter().filter_map(Debt::unproven)) {
            let lapses = oldest.iter().filter_map(|debt| debt.lapses).max();
            self.met.insert(0, Debt { lapses, ..Debt::of_unknown(if least.1 { NOBODY } else { STRANGERS }, both) });
        }
    }

    /// The node has caught up, and nothing that was accepted before has a stamp from `end` on.
    pub fn end_absence(&mut self, end: Slice) {
        let Self { list, met, .. } = std::mem::take(self);
        // The clock may have been wrong at the start, so only now is it known where the forgotten ones ended.
        let bounded = |debt: Debt| if debt.end == SliceRange::END_MAX { Debt { end, ..debt } } else { debt };
        let list = list.into_iter().map(|debt| Debt { shown: Vec::new(), ..debt });
        met.into_iter().chain(list).for_each(|debt| self.add_met(bounded(debt)));
    }

    pub fn add_unheard(&mut self, now: Instant, witness: &Witness) {
        self.unheard.push_back(Unheard { peer: witness.identity.clone(), until: now + TIMEOUT });
        if self.unheard.len() > DEBTS_MAX
            && let Some(Unheard { peer, until }) = self.unheard.pop_front()
        {
            *if peer.dialled.is_some() { &mut self.outbound_unheard_until } else { &mut self.inbound_unheard_until } =
                until;
        }
    }

    pub fn add_last_doubt(&mut self, now: Instant, doubt: u8) {
        self.last_doubts_until[usize::from(doubt)] = now + RETURN_TIME;
    }

    /// The greatest doubt of the peers that have just left.
    pub fn last_doubt(&self, now: Instant) -> u8 {
        self.last_doubts_until.iter().rposition(|&until| now < until).unwrap_or(0) as u8
    }

    /// Ends those that are met. `covered` are the peers that hold nothing more than the node, which `is_filled` if those
    /// are all that it waits for.
    pub fn settle<'a>(
        &mut self,
        (holdings, turn): (&mut Holdings<impl Pool>, &mut Turn),
        covered: impl Iterator<Item = &'a Witness>,
        is_vouched: bool,
    ) {
        for witness in covered {
            let debtors = self.list.iter().chain(&self.met).filter(|debt| debt.is_of(witness));
            let keys = Vec::from_iter(debtors.map(|debt| debt.debtor.key));
            // One that cannot read a file leaves that out of its answers, and only says which stamps it has.
            let is_left = |debt: &Debt| !keys.contains(&debt.debtor.key) || witness.leaves_out_some_of(debt);
            self.list.retain(is_left);
            self.met.retain(is_left);
            let unheard = self.unheard.iter().filter(|it| witness.identity.may_be(&it.peer));
            let keys = Vec::from_iter(unheard.map(|it| it.peer.key).chain(keys));
            self.unheard.retain(|it| !keys.contains(&it.peer.key));
        }
        let alive_from = holdings.span().start;
        for debt in self.iter_mut() {
            // Once part of a range has expired its count cannot be met, and only a peer that is whole can tell.
            let mut is_met = |&mut (range, theirs): &mut (SliceRange, u64)| {
                range.end <= alive_from || range.start < alive_from && is_vouched || holdings.count(range) >= theirs
            };
            while debt.shown.pop_if(&mut is_met).is_some() {}
        }
        let met = self.list.extract_if(.., |debt| debt.is_empty() || debt.end <= alive_from);
        Vec::from_iter(met).into_iter().for_each(|debt| self.add_met(debt));
        // A search takes all of the budget, maybe for minutes, so what needs none comes first.
        self.met
            .iter_mut()
            .chain(&mut self.list)
            .for_each(|debt| debt.prove(|it| it.is_met(holdings, &mut turn.budget)));
        self.read_snapshot(holdings, turn);
        for debt in self.met.iter_mut().chain(&mut self.list) {
            turn.go_by(debt.snapshot.as_ref().and_then(|it| it.known.clone()));
            debt.prove(|it| it.is_outgrown(holdings, turn));
        }
        turn.go_by(None);
        self.met.retain(|debt| debt.unproven().is_some_and(|it| it.end > alive_from));
    }

    /// This peer has had the time of a heal to deliver what those owe whom it resembles. It may be they, and have lost that.
    /// So the node waits for it no longer, and it is only unproven.
    pub fn stop_waiting(&mut self, peer: &Identity) {
        let theirs = Vec::from_iter(self.list.extract_if(.., |debt| peer.resembles(&debt.debtor)));
        theirs.into_iter().for_each(|debt| self.add_met(debt));
    }

    pub fn forget_lapsed(&mut self, present: Slice) {
        self.met.retain(|debt| debt.lapses.is_none_or(|at| present < at));
    }

    /// An outbound peer vouches, and what only inbound ones have left unproven has had its time.
    pub fn forget_strangers(&mut self) {
        self.met.retain(|debt| debt.is_believed(true));
    }

    /// Reads one that is due, and no more, since that may take a tenth of a second.
    fn read_snapshot(&mut self, holdings: &mut Holdings<impl Pool>, turn: &Turn) {
        for debt in self.met.iter_mut().chain(&mut self.list).filter(|_| turn.may_search) {
            let Some(snapshot) = &mut debt.snapshot else { continue };
            let (was_known, is_of_use) = (
                snapshot.known.is_some(),
                debt.unproven.iter().any(|it| it.is_in_snapshot || snapshot.known.is_none()),
            );
            if is_of_use && let Some(covered) = snapshot.read_if_due(turn.now, holdings) {
                if snapshot.known.is_some() && !was_known {
                    debt.unproven.iter_mut().for_each(|it| it.attempts = Attempts::default());
                }
                return debt
                    .prove(|it| it.is_in_snapshot && covered.iter().any(|range| range.within(it.range) == it.range));
            }
        }
    }

    /// The stamps that are unproven though their debts have been met, and those between. Forgotten ones go up to `end`.
    pub fn unproven(&self, end: Slice) -> Option<SliceRange> {
        let bounded = |it: SliceRange| if it.end == SliceRange::END_MAX { SliceRange { end, ..it } } else { it };
        hull(self.met.iter().filter_map(Debt::unproven).map(bounded))
    }

    /// Whether any, but those of one peer, keeps the node from being whole. Anyone may dial in and claim.
    pub fn binds(&self, now: Instant, is_vouched: bool, except: Option<NodeKey>) -> bool {
        let binds =
            |Debt { debtor, .. }: &Debt| Some(debtor.key) != except && (debtor.dialled.is_some() || !is_vouched);
        now < self.outbound_unheard_until
            || now < self.inbound_unheard_until && !is_vouched
            || self.unheard.iter().any(|it| now < it.until && (it.peer.dialled.is_some() || !is_vouched))
            || self.list.iter().any(binds)
    }

    /// Whether no peer of any kind is missed.
    pub fn is_empty(&self, now: Instant) -> bool {
        !self.binds(now, false, None)
    }

    /// All peers that are missed, unless it is not known who some are.
    pub fn debtors(&self, now: Instant) -> Option<impl Iterator<Item = &Identity>> {
        let are_known = now >= self.outbound_unheard_until.max(self.inbound_unheard_until) && self.last_doubt(now) == 0;
        let unheard = self.unheard.iter().filter(move |it| now < it.until).map(|it| &it.peer);
        are_known.then(|| self.list.iter().map(|debt| &debt.debtor).chain(unheard))
    }

    /// Where the debtors listen, of those that the node had dialled.
    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.list
            .iter()
            .chain(&self.met)
            .filter(|debt| debt.lapses.is_none())
            .filter_map(|debt| debt.debtor.dialled.as_ref())
    }

    /// All but those of strangers, if an outbound peer vouches.
    pub fn believed(&self, is_vouched: bool) -> impl Iterator<Item = &Debt> {
        self.list.iter().chain(&self.met).filter(move |debt| debt.is_believed(is_vouched))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Debt> {
        self.list.iter_mut().chain(&mut self.met)
    }

    pub fn has_any_met(&self) -> bool {
        !self.met.is_empty()
    }

    pub fn has_any(&self) -> bool {
        !self.list.is_empty()
    }

    pub fn is_any_borne_out(&self) -> bool {
        self.list.iter().any(|debt| debt.is_borne_out)
    }

    pub fn is_debtor(&self, witness: &Witness) -> bool {
        self.list.iter().chain(&self.met).any(|debt| debt.is_of(witness))
    }

    /// Such a peer is covered, since it is the likeliest to hold what is owed.
    pub fn may_be_debtor(&self, witness: &Witness) -> bool {
        self.list.iter().chain(&self.met).any(|debt| debt.is_of(witness) || witness.identity.resembles(&debt.debtor))
    }

    pub fn into_list(self) -> Vec<Debt> {
        self.list.into_iter().chain(self.met).collect()
    }
}

/// A line that is no [`Debt`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a debt is written like KEY 192.0.2.1:7400 delivered 900 100:116:25")]
pub struct MalformedDebt;

impl fmt::Display for Debt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Identity { key, dialled, pseudonym, .. } = &self.debtor;
        let pseudonym = pseudonym.map_or("-".into(), |it| format!("~{}", const_hex::encode(it.0)));
        let name = dialled.as_ref().map_or(pseudonym, Address::to_string);
        let kind = if self.is_borne_out { "delivered" } else { "claimed" };
        let kind = self.lapses.map_or(kind.into(), |at| format!("until:{}", at.0));
        let kind = self.lead.map_or(kind, |lead| lead.to_string());
        write!(out, "{key} {name} {kind} {}", self.end.0)?;
        self.shown.iter().try_for_each(|(range, count)| write!(out, " {}:{}:{count}", range.start.0, range.end.0))?;
        out.write_str(&unproven::words(&self.unproven))?;
        out.write_str(&self.debtor.places_as_text())
    }
}

impl FromStr for Debt {
    type Err = MalformedDebt;

    fn from_str(line: &str) -> Result<Self, MalformedDebt> {
        let slice = |word: &str| word.parse().ok().map(Slice).filter(|&slice| slice <= SliceRange::END_MAX);
        let range = |word: &str| {
            let mut numbers = word.splitn(3, ':');
            let range = SliceRange { start: slice(numbers.next()?)?, end: slice(numbers.next()?)? };
            Some((range, numbers.next()?.parse().ok()?)).filter(|_| range.width() > 0)
        };
        let mut words = line.split_whitespace();
        let mut read = || {
            // The last release wrote a listener's folder after an `@`.
            let (key, name) = (words.next()?.parse().ok()?, words.next()?.split('@').next()?);
            let (dialled, pseudonym) = match name.strip_prefix('~') {
                Some(hex) => (None, Some(Pseudonym(const_hex::decode_to_array(hex).ok()?))),
                None if name == "-" => (None, None),
                None => (Some(name.parse().ok()?), None),
            };
            let (kind, end) = (words.next()?, slice(words.next()?)?);
            let (is_borne_out, lead) = (kind == "delivered", Lead::parse(kind));
            let (mut places, mut shown, mut unproven, mut older) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
            for word in words.by_ref() {
                match word.chars().find(|it| !it.is_ascii_digit())? {
                    '/' if word.starts_with(PLACE_WORD) => places.push(word),
                    ':' => shown.push(range(word)?),
                    '?' => unproven.push(Unproven::parse(word)?),
                    _ => older.push(stamps_of_older(word)?),
                }
            }
            shown.truncate(ENTRIES_MAX);
            older.retain(|&range| unproven.iter().all(|it| it.range.within(range).width() == 0));
            unproven.extend(hull(older).map(Unproven::all_of));
            let mut debtor = Identity::new(key, dialled, pseudonym);
            debtor.recall_places(&places);
            Some(Self {
                debtor,
                is_borne_out,
                end,
                shown,
                unproven,
                snapshot: None,
                lead,
                lapses: kind.strip_prefix("until:").and_then(slice),
            })
        };
        read().ok_or(MalformedDebt)
    }
}

/// The last release also kept samples, as `slice/salt/salt/hash`, and wide ranges, as `start=end=count` with or without a hash.
fn stamps_of_older(word: &str) -> Option<SliceRange> {
    let numbers: Vec<u64> = word.split(['/', '=']).map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let (start, end) = match numbers[..] {
        [slice, _, _, _] if word.contains('/') => (slice, slice.checked_add(1)?),
        [start, end, _] | [start, end, _, _, _, _] if word.contains('=') => (start, end),
        _ => return None,
    };
    Some(SliceRange { start: Slice(start), end: Slice(end) })
        .filter(|it| it.width() > 0 && it.end <= SliceRange::END_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Salt;
    use crate::readiness::prover::Prover;
    use crate::testing::*;
    use crate::wire::{Fingerprint, Method, Query};

    #[test]
    fn no_number_of_departures_pushes_out_what_is_unproven_or_lends_it_weight() {
        for (name, is_believed) in [("-", false), ("192.0.2.1:7400", true)] {
            let debt = |at: u64| format!("{at:064x} {name} claimed 9000 {at}?{}", at + 1).parse().unwrap();
            let debts = Debts::new((0..2000).map(debt).collect());
            assert_eq!(debts.unproven(Slice(9000)), Some(SliceRange { start: Slice(0), end: Slice(2000) }));
            assert!(debts.met.len() <= DEBTORS_MAX && debts.met.iter().all(|it| it.is_believed(true) == is_believed));
        }
    }

    /// T91.
    #[test]
    fn each_of_a_listeners_peers_can_settle_its_own_after_any_number_of_runs() {
        let debt = |at: u64| format!("{:064x} - claimed 9000 {at}?{}?5?1?1?2?9", at % 150, at + 1).parse().unwrap();
        let debts = Debts::new((0..3000).map(debt).collect());
        assert_eq!(debts.met.iter().filter(|it| !it.is_brief()).count(), DEBTS_MAX);
        for at in 0..150 {
            let own = debts.met.iter().filter(|it| it.debtor.key.to_string() == format!("{at:064x}"));
            let stamps = SliceRange { start: Slice(at), end: Slice(2851 + at) };
            assert_eq!(hull(own.filter_map(Debt::unproven)), Some(stamps));
        }
        assert!(debts.met.iter().all(|it| it.debtor.key != STRANGERS));
    }

    #[test]
    fn nor_what_is_owed() {
        let debt =
            |at: u8| format!("{} 192.0.2.1:7400 claimed 900 {at}:{}:5", NodeKey([at; 32]), at + 1).parse().unwrap();
        let debts = Debts::new((0..=DEBTS_MAX as u8).map(debt).collect());
        assert!(debts.unproven(Slice(900)).is_some_and(|it| it.contains(Slice(DEBTS_MAX as u64))));
    }

    #[test]
    fn what_needs_no_search_does_not_wait_for_one() {
        let (mut holdings, slices) = (Bench::new(0).holdings, [slice_before(9), slice_before(5)]);
        slices.iter().flat_map(|&slice| transactions(slice, 100)).for_each(|it| _ = holdings.admit(&it, START_MS));
        let (salt, [first, last]) = (Salt([1, 2]), slices.map(SliceRange::of_slice));
        let same = holdings.fingerprint(Query { range: last, method: Method::Sum }, &salt).unwrap();
        let theirs = [(first, Fingerprint { count: 50, hash: 0 }), (last, same)];
        let unproven = theirs.map(|(range, theirs)| Unproven::of_slice(salt, range.start, theirs)).to_vec();
        let (mut debts, mut prover) = (Debts::new(vec![Debt { unproven, ..Debt::forgotten() }]), Prover::default());
        for _ in 0..2 {
            let mut turn = prover.turn(at(0), true);
            turn.budget = 10_000;
            debts.settle((&mut holdings, &mut turn), std::iter::empty(), true);
        }
        assert_eq!(debts.unproven(last.end), Some(first));
    }
}
