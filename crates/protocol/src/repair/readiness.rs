//! Whether the node has caught up.
//!
//! After a start, a pause, a time without peers or a large backlog, it has once no peer that can be believed shows
//! anything that it lacks. Its *witnesses* are all its outbound peers and a few inbound ones, and each of them counts:
//! nodes that lack the same agree with each other, so a majority would prove nothing.
//!
//! A witness is done when a comparison of everything has ended, and all that it claimed there has come. The comparison
//! must have begun once the stamps from the time of the node's absence had left the flood's slices, unless those agreed
//! too. A witness that fails to deliver what it claims is not believed, and one that never ends a comparison is given up.

use std::collections::BTreeMap;
use std::time::Duration;

use super::zones::{FLOOD_TIME, LEAD_TIME};
use crate::{Instant, LinkId};

const INBOUND_WITNESSES_MAX: usize = 8;
/// How long a witness may keep the node waiting while nothing is being pulled.
const WITNESS_PATIENCE: Duration = Duration::from_secs(8);

pub(super) struct Readiness {
    /// When the node came back, unless it has caught up since.
    returned_at: Option<Instant>,
    witnesses: BTreeMap<LinkId, Witness>,
    /// When a pull last brought something.
    gained_at: Instant,
}

struct Witness {
    is_outbound: bool,
    since: Instant,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It is to be probed from this time on.
    Due(Instant),
    /// A comparison that began at this time has ended, and left out some parts or none.
    Compared {
        began_at: Instant,
        is_partial: bool,
    },
    Done,
}

impl Readiness {
    pub fn new(now: Instant) -> Self {
        Self { returned_at: Some(now), witnesses: BTreeMap::new(), gained_at: now }
    }

    pub fn is_caught_up(&self) -> bool {
        self.returned_at.is_none()
    }

    /// The node may have missed something until now. `peers` are its links, with whether each is outbound.
    pub fn lapse(&mut self, now: Instant, peers: impl Iterator<Item = (LinkId, bool)>) {
        self.returned_at = Some(now);
        self.witnesses.clear();
        peers.for_each(|(link, is_outbound)| self.link_up(now, link, is_outbound));
        self.witnesses.values_mut().for_each(|witness| witness.state = State::Due(now + FLOOD_TIME + LEAD_TIME));
    }

    pub fn link_up(&mut self, now: Instant, link: LinkId, is_outbound: bool) {
        let Some(returned_at) = self.returned_at else { return };
        let inbound = self.witnesses.values().filter(|witness| !witness.is_outbound).count();
        // Strangers that keep coming must not keep the node waiting.
        let is_early = self.witnesses.is_empty() || now - returned_at < WITNESS_PATIENCE;
        if is_outbound || inbound < INBOUND_WITNESSES_MAX && is_early {
            self.witnesses.insert(link, Witness { is_outbound, since: now, state: State::Due(now) });
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.witnesses.remove(&link);
    }

    /// The witnesses that are to be probed.
    pub fn due(&self, now: Instant) -> impl Iterator<Item = LinkId> {
        let is_due = move |witness: &Witness| matches!(witness.state, State::Due(at) if at <= now);
        self.witnesses.iter().filter(move |(_, witness)| is_due(witness)).map(|(&link, _)| link)
    }

    pub fn gained(&mut self, now: Instant) {
        self.gained_at = now;
    }

    /// A comparison of everything has ended. If it is `exact`, it covered the flood's slices too, and they agreed.
    pub fn compared(&mut self, link: LinkId, began_at: Instant, is_partial: bool, is_exact: bool) {
        let (Some(returned_at), Some(witness)) = (self.returned_at, self.witnesses.get_mut(&link)) else { return };
        let counts_from = returned_at + if is_exact { Duration::ZERO } else { FLOOD_TIME + LEAD_TIME };
        match witness.state {
            State::Due(_) if began_at < counts_from => witness.state = State::Due(counts_from),
            State::Due(_) => witness.state = State::Compared { began_at, is_partial },
            _ => {}
        }
    }

    /// `has_claims` says whether a peer's claims from before the node's return are unmet, and `has_backlog` whether one
    /// that is delivering has any.
    pub fn tick(&mut self, now: Instant, has_claims: impl Fn(LinkId) -> bool, has_backlog: bool) {
        for (&link, witness) in &mut self.witnesses {
            witness.state = match witness.state {
                _ if now - witness.since.max(self.gained_at) > WITNESS_PATIENCE => State::Done,
                State::Compared { .. } if has_claims(link) => witness.state,
                // If what was followed brought nothing, what was left out is noise too.
                State::Compared { began_at, is_partial: true } if self.gained_at >= began_at => State::Due(now),
                State::Compared { .. } => State::Done,
                other => other,
            };
        }
        let are_done = !self.witnesses.is_empty() && self.witnesses.values().all(|it| it.state == State::Done);
        if are_done && !has_backlog {
            self.returned_at = None;
            self.witnesses.clear();
        }
    }
}
