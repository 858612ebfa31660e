//! All the evidence that a node has, and the one place that says what follows from each piece.
//!
//! | A void is | while                                  | and its way out is                                     |
//! |-----------|----------------------------------------|--------------------------------------------------------|
//! | in force  | the pool may hold stamps of its period | its expiry                                             |
//! | waiting   | too many others are in force           | room, or its expiry                                    |
//! | lapsed    | it has expired by this node's time     | a correction of that time, or voids that lapse later   |
//!
//! Peers send evidence only once on a link. So a node keeps what it cannot use, and takes it again when it can.

use std::ops::Range;
use std::sync::Arc;
use tidewire_grants::{Evidence, Full, Void, Voids};
use tidewire_transaction::{Slice, TransactionId};

use super::VOIDS_MAX;
use crate::state::hull;
use crate::status::{self, VoidCause};

/// They take 2 MB, and a start checks their signatures in half a second.
const WAITING_MAX: usize = 4 * VOIDS_MAX;

/// The voids at one moment.
#[derive(Debug, Clone)]
pub(crate) struct Known {
    /// Those in force.
    pub voids: Arc<Voids>,
    /// It rises with each change of those or of the waiting ones, and is 0 until there is a void.
    pub edition: u64,
    waiting: Arc<Voids>,
    lapsed: Arc<Voids>,
    /// The slices of those that found no room even to wait. Only expiry ends this doubt.
    dropped: Range<Slice>,
    floor: Slice,
}

/// Where a new piece of evidence went.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Filed {
    InForce,
    Waiting,
    Lapsed,
    Dropped,
}

impl Known {
    pub fn new() -> Self {
        let [voids, waiting, lapsed] = [VOIDS_MAX, WAITING_MAX, VOIDS_MAX].map(|most| Voids::new(most).into());
        Self { voids, edition: 0, waiting, lapsed, dropped: Slice(0)..Slice(0), floor: Slice(0) }
    }

    /// Whether evidence of this void could change anything. Only then is it worth checking.
    pub fn is_news(&self, void: Void) -> bool {
        let slices = void.period.slices();
        if slices.end <= self.floor {
            return !self.lapsed.includes(void) && (!self.lapsed.is_full() || slices.end > self.first_lapse());
        }
        let is_in_doubt = self.dropped.start <= slices.start.max(self.floor) && slices.end <= self.dropped.end;
        !(self.voids.includes(void) || self.waiting.includes(void) || is_in_doubt && self.waiting.is_full())
    }

    /// Returns nothing unless it is news.
    pub fn file(&mut self, evidence: &Evidence) -> Option<Filed> {
        let add = |set: &mut Arc<Voids>| Arc::make_mut(set).add(evidence.clone()) != Err(Full);
        let slices = evidence.void().period.slices();
        self.is_news(evidence.void()).then(|| {
            if slices.end <= self.floor {
                if self.lapsed.is_full() {
                    let first = self.first_lapse();
                    Arc::make_mut(&mut self.lapsed).take_if(|void| void.period.slices().end == first);
                }
                add(&mut self.lapsed);
                return Filed::Lapsed;
            }
            self.edition += 1;
            if add(&mut self.voids) {
                Filed::InForce
            } else if add(&mut self.waiting) {
                Filed::Waiting
            } else {
                self.dropped = hull(self.dropped.clone(), slices);
                Filed::Dropped
            }
        })
    }

    /// The pool has deleted the slices before this one, which falls when a clock is put right. Takes out and returns the evidence
    /// whose place has changed, to be filed again.
    pub fn set_floor(&mut self, floor: Slice) -> Vec<Evidence> {
        self.floor = floor;
        let has_lapsed = |void: Void| void.period.slices().end <= floor;
        let mut moved = take(&mut self.lapsed, |void| !has_lapsed(void));
        let ended = take(&mut self.voids, has_lapsed);
        self.edition += u64::from(!ended.is_empty());
        moved.extend(ended);
        let mut room = VOIDS_MAX - self.voids.evidence().len();
        let is_due = |void| has_lapsed(void) || self.voids.includes(void);
        moved.extend(take(&mut self.waiting, is_due));
        if room > 0 && self.waiting.evidence().len() > 0 {
            let fits = |_| room.checked_sub(1).map(|left| room = left).is_some();
            moved.extend(Arc::make_mut(&mut self.waiting).take_if(fits));
        }
        moved
    }

    pub fn floor(&self) -> Slice {
        self.floor
    }

    /// Whether the transaction is void, even if that void has no room.
    pub fn covers(&self, id: &TransactionId) -> bool {
        self.voids.covers(id) || self.waiting.covers(id)
    }

    /// Whether a void that has been filed is neither in force nor over.
    pub fn is_unheeded(&self, void: Void) -> bool {
        void.period.slices().end > self.floor && !self.voids.includes(void)
    }

    /// The slices of the voids that have no room. Peers leave out what this node does not.
    pub fn unheeded(&self) -> Range<Slice> {
        let all = self.waiting.evidence().map(|it| it.void().period.slices()).fold(self.dropped.clone(), hull);
        all.start.max(self.floor)..all.end
    }

    /// All that it keeps, in an order in which filing puts each piece where it is now.
    pub fn evidence(&self) -> impl Iterator<Item = &Evidence> {
        [&self.voids, &self.waiting, &self.lapsed].into_iter().flat_map(|set| set.evidence())
    }

    /// Those in force that touch these stamps, as clients are told of them.
    pub fn within(&self, stamps: Range<u64>) -> Vec<status::Void> {
        let describe = |evidence: &Evidence| {
            let (void, slices) = (evidence.void(), evidence.void().period.slices());
            let cause = if evidence.is_revocation() { VoidCause::Revoked } else { VoidCause::Overlap };
            status::Void {
                account: void.account,
                from_ms: slices.start.start_ms(),
                to_ms: slices.end.start_ms(),
                cause,
            }
        };
        let touches = |it: &status::Void| it.from_ms.max(stamps.start) < it.to_ms.min(stamps.end);
        self.voids.evidence().map(describe).filter(touches).collect()
    }

    fn first_lapse(&self) -> Slice {
        self.lapsed.evidence().map(|it| it.void().period.slices().end).min().unwrap_or(Slice(0))
    }
}

/// A set that is shared is copied only if something goes.
fn take(set: &mut Arc<Voids>, goes: impl Fn(Void) -> bool) -> Vec<Evidence> {
    if set.evidence().any(|it| goes(it.void())) { Arc::make_mut(set).take_if(goes) } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use tidewire_grants::keys::{self, SigningKey};
    use tidewire_grants::{Network, Period, Rule, revocation};
    use tidewire_transaction::Transaction;

    use super::*;

    fn revoked(account: usize, end: u32) -> Evidence {
        let owner = SigningKey::from([7; 32]);
        let network = Network::new("kestrel", keys::public(&owner)).unwrap();
        let void = Void { account: account as u16, period: Period { start: 1, end } };
        let bytes = revocation(&network, 0, void, &owner).unwrap();
        Evidence::of_revocation(&Rule::new(network), &Transaction::parse(bytes.into()).unwrap()).unwrap()
    }

    fn move_floor(known: &mut Known, step: u32) -> Vec<Filed> {
        let moved = known.set_floor(Period { start: 0, end: step }.slices().end);
        moved.iter().filter_map(|evidence| known.file(evidence)).collect()
    }

    #[test]
    fn a_void_without_room_comes_into_force_when_another_lapses() {
        let (mut known, late) = (Known::new(), revoked(VOIDS_MAX + 1, 100));
        for account in 1..=VOIDS_MAX {
            assert_eq!(known.file(&revoked(account, if account == 1 { 10 } else { 20 })), Some(Filed::InForce));
        }
        assert_eq!([known.file(&late), known.file(&late)], [Some(Filed::Waiting), None]);
        assert_eq!(move_floor(&mut known, 9), []);
        assert!(known.is_unheeded(late.void()) && known.unheeded().end == late.void().period.slices().end);

        assert_eq!(move_floor(&mut known, 10), [Filed::Lapsed, Filed::InForce]);
        assert!(!known.is_unheeded(late.void()) && known.unheeded().is_empty());
    }

    #[test]
    fn a_void_that_has_lapsed_by_a_wrong_clock_comes_back_when_that_is_put_right() {
        let (mut known, [held, heard]) = (Known::new(), [1, 2].map(|account| revoked(account, 10)));
        known.file(&held);
        assert_eq!(move_floor(&mut known, 50), [Filed::Lapsed]);
        assert_eq!([known.file(&heard), known.file(&heard)], [Some(Filed::Lapsed), None]);
        assert_eq!(known.voids.evidence().len(), 0);

        assert_eq!(move_floor(&mut known, 5), [Filed::InForce; 2]);
        assert_eq!(Vec::from_iter(known.evidence()), [&held, &heard]);
    }

    #[test]
    fn only_the_voids_that_lapsed_last_are_kept_and_older_ones_are_no_news() {
        let mut known = Known::new();
        move_floor(&mut known, 5000);
        for account in 1..=VOIDS_MAX + 1 {
            assert_eq!(known.file(&revoked(account, account as u32 + 1)), Some(Filed::Lapsed));
        }
        assert_eq!(known.evidence().count(), VOIDS_MAX);
        assert_eq!(known.file(&revoked(1, 2)), None);
    }

    #[test]
    fn a_void_that_cannot_even_wait_is_doubted_until_it_expires() {
        let (mut known, last) = (Known::new(), revoked(VOIDS_MAX + WAITING_MAX + 1, 100));
        (1..=VOIDS_MAX + WAITING_MAX).for_each(|account| _ = known.file(&revoked(account, 10)));
        assert_eq!([known.file(&last), known.file(&last)], [Some(Filed::Dropped), None]);
        move_floor(&mut known, 10);
        assert_eq!(known.unheeded().end, last.void().period.slices().end);
        move_floor(&mut known, 100);
        assert!(known.unheeded().is_empty());
    }
}
