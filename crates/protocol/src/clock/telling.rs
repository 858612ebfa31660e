//! Whose word tells the node the time, after its machine has been booted with any.
//!
//! A peer that has not been told itself may share the machine, or the power cut, and so the stale time. Its word is *hearsay*.
//! A network that is rebooted as a whole has nothing better, so hearsay is enough:
//!
//! 1. At once, if the node and those peers have most of their former peers back.
//! 2. Otherwise after [`PATIENCE`], since the rest may be gone for good. It then confirms nothing that the node accepts.
//!
//! Either way the node goes on saying that it has only hearsay, until it has more or a lifetime has passed.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Clock, Told, longest_life};
use crate::types::link_map::LinkMap;
use crate::wire::Footing;
use crate::{Address, Busy, Instant, LinkId, NodeKey};

/// How long an uplink may take to follow its machine's boot.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Telling {
    pub started_at: Instant,
    /// The peers that have only hearsay to give, each with its key and whether it listens.
    pub untold: LinkMap<(Footing, NodeKey, bool)>,
    /// When a peer first told the time in this run.
    first_word_at: Option<Instant>,
    pub is_hearsay: bool,
    /// The [voters](super::poll::Poll::most_voters) that the last run remembered.
    pub former: (bool, usize),
    /// Most of those are back, and so they are if those that are cut off do not count.
    is_rejoined: bool,
    is_surrounded: bool,
    /// The dials that have failed with no word from their host.
    unanswered_dials: i64,
    /// It has found itself among its seeds, and no other. If it has never had a peer, it is the first of its network.
    is_first_seed: bool,
}

impl Clock {
    /// Why it waits for a peer's word, if it does.
    pub fn want_of_a_word(&self) -> Option<Busy> {
        self.is_untold().then_some(Busy::TimeUntold).or(self.waking.doubt().map(|(reason, _)| reason))
    }

    /// Whether it waits for the first since the boot.
    pub fn is_untold(&self) -> bool {
        match self.told {
            Told::Never => self.knows_of_others && !self.telling.is_first_seed,
            Told::BeforeBoot => self.knows_of_others,
            Told::SinceBoot => false,
        }
    }

    /// Since when it has run, if it would accept by what an earlier run was told, and its first dials may be about to tell more.
    pub fn first_dials_since(&self) -> Option<Instant> {
        let is_waiting = self.telling.first_word_at.is_none() && self.told == Told::SinceBoot && self.is_dialling;
        is_waiting.then_some(self.telling.started_at)
    }

    /// What its own word is worth.
    pub fn footing(&self) -> Footing {
        match self.told {
            _ if !self.is_untold() && !self.telling.is_hearsay || self.is_synchronised() => Footing::Told,
            Told::Never => Footing::New,
            _ if self.telling.is_rejoined => Footing::Rejoined,
            _ => Footing::CutOff,
        }
    }

    /// What a peer's is worth from now on.
    pub fn note_footing(&mut self, link: LinkId, footing: Footing, (key, listens): (NodeKey, bool)) {
        match footing {
            Footing::Told => self.telling.untold.remove(&link),
            _ => self.telling.untold.insert(link, (footing, key, listens)),
        };
        self.weigh_hearsay();
    }

    /// One that was refused is reported twice, first as that.
    pub fn dial_failed(&mut self, address: &Address, was_refused: bool) {
        self.telling.unanswered_dials += if was_refused { -1 } else { 1 };
        self.waking.dial_failed(self.running(), address, was_refused);
    }

    /// It is one of its own seeds, and reaches no other. A host that refuses shows that no node runs there. Silence does not.
    pub fn note_only_seed(&mut self) {
        let has_waited = self.running() - self.telling.started_at >= PATIENCE;
        self.telling.is_first_seed |= self.telling.unanswered_dials <= 0 || has_waited;
    }

    /// Whether peers that agree with its clock bear that out.
    pub(super) fn has_witnesses(&self) -> bool {
        self.told == Told::SinceBoot && (!self.telling.is_hearsay || self.telling.is_surrounded)
    }

    /// A peer has told a time that could be right. Two new nodes are all that a new network has.
    pub(super) fn note_word(&mut self, link: LinkId) {
        let now = self.running();
        let since = *self.telling.first_word_at.get_or_insert(now);
        let footings = (self.footing(), self.telling.untold.get(&link).map_or(Footing::Told, |it| it.0));
        let is_enough = matches!(footings, (Footing::Told, _) | (_, Footing::Told) | (Footing::New, Footing::New))
            || now - since >= PATIENCE + longest_life(&self.lifetime);
        self.told = self.told.max(if is_enough { Told::SinceBoot } else { Told::BeforeBoot });
        self.telling.is_hearsay = !is_enough;
        self.weigh_hearsay();
    }

    pub(super) fn weigh_hearsay(&mut self) {
        if self.told == Told::SinceBoot && !self.telling.is_hearsay {
            return;
        }
        // A link between two listeners may come back the other way round, or both ways.
        let ((were_outbound, former), now, telling) = (self.telling.former, self.running(), &mut self.telling);
        let back = telling.untold.values().filter(|(.., listens)| *listens || !were_outbound);
        telling.is_rejoined = 2 * BTreeSet::from_iter(back.clone().map(|it| it.1)).len() > former;
        telling.is_surrounded =
            2 * BTreeSet::from_iter(back.filter(|it| it.0 != Footing::CutOff).map(|it| it.1)).len() > former;
        if telling.first_word_at.is_some_and(|since| telling.is_surrounded || now - since >= PATIENCE) {
            self.told = Told::SinceBoot;
        }
    }
}
