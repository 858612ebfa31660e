//! The IDs by which a peer can tell, after the node's departure, whether all that it was shown has come.
//!
//! A backlog is a run near the end of the log: what the flood brought during a cut, or what the node has just pulled from across
//! one. So a new link gets a [reservoir](super::reservoir) of both, and an old link that of the pulls. The flood is too much to
//! list for ever. Of that an old link gets only what was latest 1, 2, 4 and so on seconds ago, and each source's last late stamp.
//!
//! **Invariant:** the size is fixed, and an admission costs a few steps.

use std::collections::VecDeque;

use super::reservoir::{self, Reservoir};
use crate::wire::{HalfId, Holding};
use crate::{Instant, LinkId};

/// The longest is 8 s, since a link that is silent for 10 s ends.
const PERIODS: usize = 4;
const SOURCES_MAX: usize = 8;

const _: () = assert!(2 * reservoir::SIZE_MAX + 2 * PERIODS + SOURCES_MAX < Holding::SAMPLES_MAX);

/// An ID, and when it was admitted.
type Sample = (HalfId, Instant);

/// How a transaction came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From a client or an import.
    Own,
    Flooded(LinkId),
    Pulled(LinkId),
}

#[derive(Default)]
pub(super) struct Sampler {
    /// What came in any way but a pull. The two are apart so that the other side's backlog cannot push out the node's own.
    flooded: Reservoir,
    pulled: Reservoir,
    /// For each length of period, what was latest at the end of the last two.
    periods: [[Option<Sample>; 2]; PERIODS],
    second: u64,
    /// The most recent comes last.
    late: VecDeque<(Origin, Sample)>,
}

impl Sampler {
    /// It `is_late` unless its stamp is about the present, so it may differ at once.
    pub fn admitted(&mut self, now: Instant, id: HalfId, origin: Origin, is_late: bool) {
        if matches!(origin, Origin::Pulled(_)) {
            return self.pulled.add(now, id);
        }
        self.flooded.add(now, id);
        if is_late {
            self.late.retain(|(other, _)| *other != origin);
            self.late.drain(..self.late.len().saturating_sub(SOURCES_MAX - 1));
            self.late.push_back((origin, (id, now)));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let (second, latest) = (now.since_start().as_secs(), self.flooded.iter().next());
        let last = std::mem::replace(&mut self.second, second);
        for (_, period) in self.periods.iter_mut().enumerate().filter(|(at, _)| last >> at != second >> at) {
            *period = [latest, period[0]];
        }
    }

    /// For stamps that a peer has not been told of before.
    pub fn first_samples(&self) -> impl Iterator<Item = HalfId> {
        self.flooded.iter().chain(self.pulled.iter()).map(|(id, _)| id)
    }

    /// For stamps that it has been told of, no earlier than that time.
    pub fn samples_since(&self, since: Instant) -> impl Iterator<Item = Sample> {
        let few = self.periods.iter().flatten().flatten().chain(self.late.iter().map(|(_, sample)| sample)).copied();
        self.pulled.iter().take_while(move |(_, at)| *at >= since).chain(few).chain(self.flooded.iter().take(1))
    }

    pub fn check_invariants(&self) {
        [&self.flooded, &self.pulled].into_iter().for_each(Reservoir::check_invariants);
        assert!(self.late.len() <= SOURCES_MAX);
    }
}
