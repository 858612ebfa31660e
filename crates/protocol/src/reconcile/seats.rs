//! On how many links to late peers the repair goes on at once.
//!
//! Each difference that is followed up leaves parts, parities, claims and names to be worked through. A late node differs from all
//! its peers, and on every link at once that work keeps it late. So such links share a few *seats*.
//!
//! 1. A link without a seat gets *terse* probes, which are answered with "same" or one fingerprint for each zone.
//!    Such an *outline* shows a difference like any other answer, but leaves nothing to work through.
//! 2. One that differs waits for a seat: for a probe if the peer has more or something waits for its answer, and else for its pass.
//! 3. A seat is kept until the link has nothing left to split or pull. If another link waits, it is lost after [`PATIENCE`] without
//!    a new transaction, and all that was found is forgotten.
//! 4. Outbound and inbound links have seats of their own, so strangers cannot keep out the peers that the node chose.
//!
//! An outbound peer that does not say that it is late needs no seat. So a liar can demote only itself, and delay other late peers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Scope;
use crate::{Instant, LinkId};

/// In each direction.
const SEATS: usize = 2;
/// Enough for a probe, for what was in flight to land, and for a split and a pull.
const PATIENCE: Duration = Duration::from_secs(4);
/// A probe goes ahead of the passes that have not waited so much longer.
const PASS_YIELDS_FOR: Duration = Duration::from_secs(8);

/// What a link waits for a seat for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    Probe(Scope),
    Pass,
}

/// The seats of one direction. No link both has one and waits.
#[derive(Default)]
pub(crate) struct Seats {
    /// When each may be given to another.
    taken: BTreeMap<LinkId, Instant>,
    /// The earliest time goes first.
    waiting: BTreeMap<LinkId, (Instant, Turn)>,
}

impl Seats {
    pub fn has(&self, link: LinkId) -> bool {
        self.taken.contains_key(&link)
    }

    pub fn is_waiting(&self, link: LinkId) -> bool {
        self.waiting.contains_key(&link)
    }

    /// Gives a link a seat if one is free that no other waits for. Returns whether it has one.
    pub fn take(&mut self, now: Instant, link: LinkId) -> bool {
        if self.taken.len() + self.waiting.len() - usize::from(self.is_waiting(link)) < SEATS {
            self.waiting.remove(&link);
            self.taken.entry(link).or_insert(now + PATIENCE);
        }
        self.has(link)
    }

    /// Asking again loses no place.
    pub fn wait(&mut self, now: Instant, link: LinkId, turn: Turn) {
        let new = (if turn == Turn::Pass { now + PASS_YIELDS_FOR } else { now }, turn);
        if !self.has(link) {
            let old = self.waiting.entry(link).or_insert(new);
            *old = (old.0.min(new.0), if turn == Turn::Pass { old.1 } else { turn });
        }
    }

    /// The two have turned out to agree.
    pub fn stop_waiting(&mut self, link: LinkId) {
        self.waiting.remove(&link);
    }

    /// A link has brought something new.
    pub fn renew(&mut self, now: Instant, link: LinkId) {
        self.taken.entry(link).and_modify(|until| *until = now + PATIENCE);
    }

    /// Frees the seats that are no longer `in_use`, and those whose time is up if others wait.
    pub fn review(&mut self, now: Instant, is_in_use: impl Fn(LinkId) -> bool) {
        self.taken.retain(|&link, until| is_in_use(link) && (now < *until || self.waiting.is_empty()));
    }

    /// Gives a free seat to the first link that is `idle`.
    pub fn next(&mut self, now: Instant, is_idle: impl Fn(LinkId) -> bool) -> Option<(LinkId, Turn)> {
        let waiting = self.waiting.iter().take_while(|_| self.taken.len() < SEATS).filter(|it| is_idle(*it.0));
        let (&link, &(_, turn)) = waiting.min_by_key(|(_, (at, _))| *at)?;
        self.waiting.remove(&link);
        self.taken.insert(link, now + PATIENCE);
        Some((link, turn))
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.taken.remove(&link);
        self.waiting.remove(&link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::*;

    const PROBE: Turn = Turn::Probe(Scope::All);

    #[test]
    fn links_that_never_deliver_take_turns_and_one_that_does_keeps_its_seat() {
        let (mut seats, mut seated) = (Seats::default(), Vec::new());
        assert!(seats.take(at(0), ALICE));
        for second in 0..4 * 8 {
            (2..=9).for_each(|link| seats.wait(at(1000 * second), LinkId(link), PROBE));
            seats.renew(at(1000 * second), ALICE);
            seats.review(at(1000 * second), |_| true);
            seated.extend(std::iter::from_fn(|| seats.next(at(1000 * second), |_| true)).map(|(link, _)| link.0));
            assert!(seats.has(ALICE) && seats.taken.len() == SEATS && !seats.take(at(1000 * second), LinkId(10)));
        }
        assert_eq!(seated, Vec::from_iter(2..=9));
    }

    #[test]
    fn a_seat_that_nobody_waits_for_is_kept_while_it_is_in_use() {
        let mut seats = Seats::default();
        assert!(seats.take(at(0), ALICE) && seats.take(at(0), BOB));
        seats.review(at(60_000), |link| link == ALICE);
        assert_eq!([ALICE, BOB].map(|link| seats.has(link)), [true, false]);
    }

    #[test]
    fn a_probe_overtakes_a_pass_but_not_for_ever() {
        for (second, first) in [(7, (BOB, PROBE)), (9, (ALICE, Turn::Pass))] {
            let mut seats = Seats::default();
            seats.wait(at(0), ALICE, Turn::Pass);
            seats.wait(at(1000 * second), BOB, PROBE);
            assert_eq!(seats.next(at(1000 * second), |_| true), Some(first));
        }
    }
}
