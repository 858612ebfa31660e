//! What the node may lack by the [words](super::word) of its peers. It is worked out anew at each tick.
//!
//! 1. An outbound peer that has no doubt of some kind overrules all others in that.
//! 2. The node is *unfed* while all its outbound peers are behind or unfed: it misses what they miss, and nobody shows it that.
//!    It then gives no digest. It still gives 404s, since those peers forward its questions.
//! 3. A peer's own caveat counts. What an outbound one passes on counts if all have a caveat.
//! 4. Anyone may dial in. So an inbound peer's caveat counts only if it dates from the node's catch-up, and only for the stamps of
//!    that. Unless there is no outbound one, and all say the same.
//! 5. What counts is passed on as lying one link further off than the *farthest* reason why an outbound peer is not sure. If nodes
//!    are unsure only because of each other, that distance grows until the word is dropped.
//! 6. A peer that has left may only be restarting, so a word that counted does so a little longer.

use std::collections::VecDeque;
use tidewire_transaction::Slice;

use super::witness::Witness;
use super::word::{DOUBT_MAX, UNFED_MAX, Word};
use super::{RETURN_TIME, Readiness, TIMEOUT};
use crate::Identity;
use crate::types::range::hull;
use crate::wire::Caveat;
use crate::{Instant, SliceRange};

/// That is still more than a full node can name as its sources.
const DEPARTED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Hearsay {
    /// An outbound peer says that it is whole, and has been covered since the node's return.
    pub is_vouched: bool,
    pub unfed: u8,
    pub caveat: Caveat,
    /// The peers that have left within the time of a heal, oldest first, each with when, what counted of its word, and the
    /// doubt that it gave the node.
    departed: VecDeque<(Identity, Instant, Word, u8)>,
}

impl Hearsay {
    pub fn last_words(&self, now: Instant) -> impl Iterator<Item = &Word> {
        self.last_words_by(now).map(|(_, word)| word)
    }

    /// The same, each with whose it was.
    pub fn last_words_by(&self, now: Instant) -> impl Iterator<Item = (&Identity, &Word)> {
        self.departed.iter().filter(move |it| now - it.1 < RETURN_TIME).map(|(peer, _, word, _)| (peer, word))
    }

    /// The latest first.
    pub fn last_doubts(&self) -> impl Iterator<Item = (&Identity, u8)> {
        self.departed.iter().rev().map(|(peer, .., doubt)| (peer, *doubt))
    }
}

impl Readiness {
    pub(super) fn review_hearsay(&mut self, now: Instant, alive_from: Slice) {
        let is_catching_up = self.absence.is_some() && !self.hearsay.is_vouched;
        let goes_by_hearsay = self.is_fit && (self.hearsay.unfed > 0 || !self.hearsay.caveat.is_empty());
        let starved_until = self.starved_until();
        for Witness { word, cover, is_trusted, .. } in self.witnesses.values_mut() {
            word.review(
                now,
                |at| cover.counts_as_of(at, starved_until),
                is_catching_up,
                goes_by_hearsay && *is_trusted,
            );
        }
        let has_sure_peer = self.witnesses.values().any(Witness::is_sure);
        let catching_up_to = self.absence.as_ref().map(|it| it.end).or(self.was_full().then(|| self.latest_stamp()));
        for it in self.witnesses.values_mut() {
            let counts = !has_sure_peer && it.word.heeded.own_caveat().is_some();
            it.caveat_counts_to = catching_up_to.or(it.caveat_counts_to).filter(|_| counts);
        }
        self.hearsay.departed.retain(|(_, at, ..)| now - *at < TIMEOUT);
        self.hearsay.unfed = self.unfed_by_linked().max(self.unfed_by_departed(now));
        let is_unanimous = !has_sure_peer && self.are_caveats_unanimous();
        let linked = self.witnesses.values().map(|it| it.caveat_that_counts(is_unanimous));
        let caveats = linked.chain(self.hearsay.last_words(now).map(|it| it.caveat)).take_while(|_| !has_sure_peer);
        let Caveat(ranges) = caveats.fold(Caveat::default(), join);
        self.hearsay.caveat = Caveat(ranges.map(|it| it.filter(|range| range.end > alive_from)));
    }

    /// Keeps the word of a peer that has left. While the node is founding, every peer's doubt would keep a large network waiting.
    pub(super) fn keep_word(&mut self, now: Instant, witness: &Witness) {
        let (heard, others) =
            (witness.word.heard, || self.witnesses.values().filter(|it| it.identity.key != witness.identity.key));
        let doubt = self.doubt_by(witness);
        let last_doubt = match self.founding.is_over {
            true => heard.doubt.min(doubt + 1),
            false if others().all(|it| it.word.heard.doubt < heard.doubt || it.is_bypassed()) => heard.doubt,
            false => 0,
        };
        let was_feeder = witness.is_lost && witness.is_outbound && (heard.is_doubting() || !self.has_outbound);
        let word = Word {
            doubt: if witness.is_lost && self.absence.is_some() { last_doubt } else { 0 },
            unfed: if was_feeder { self.hearsay.unfed } else { 0 },
            caveat: match self.hearsay.caveat.is_empty() {
                true => Caveat::default(),
                false => witness.caveat_that_counts(self.are_caveats_unanimous()),
            },
        };
        let departed = &mut self.hearsay.departed;
        // What it leaves holds the others up.
        self.founding.is_over &= doubt < DOUBT_MAX;
        departed.push_back((witness.identity.clone(), now, word, doubt));
        departed.drain(..departed.len().saturating_sub(DEPARTED_MAX));
    }

    /// The peers that have left lately, and are not back.
    pub(super) fn departed(&self) -> impl Iterator<Item = &Identity> {
        let lately = self.hearsay.departed.iter().map(|(peer, ..)| peer);
        lately.filter(|peer| !self.witnesses.values().any(|it| it.identity.may_be(peer)))
    }

    pub(super) fn vouches(&self, witness: &Witness) -> bool {
        witness.is_outbound && witness.word.heeded.doubt == 0 && !self.is_open(witness)
    }

    /// No question gets through to the cause of this.
    pub(super) fn unfed_by_departed(&self, now: Instant) -> u8 {
        let is_fed = || self.witnesses.values().any(|it| self.vouches(it) && it.word.heeded.unfed == 0);
        self.hearsay.last_words(now).map(|it| it.unfed).max().filter(|&it| it > 0 && !is_fed()).unwrap_or(0)
    }

    fn unfed_by_linked(&self) -> u8 {
        let outbound = || self.witnesses.values().filter(|it| it.is_outbound);
        let by_word_of = |it: &Witness| match it.word.heard.is_doubting() && it.is_bypassed() {
            true => self.unfed_by_sources(),
            false => it.word.heeded.unfed.saturating_sub(1),
        };
        // The sources of a bypassed peer may be going by this node's word. So they must not outvote a peer that is behind,
        // and if there are no others, the worst decides.
        let sources = outbound().filter_map(|it| it.bypass.links.as_ref()).flatten();
        let sources = Vec::from_iter(sources.filter_map(|link| Some(self.witnesses.get(link)?.identity.key)));
        let apart = outbound().filter(|it| !it.is_bypassed() && !sources.contains(&it.identity.key));
        // An inbound peer that is only unfed may be so by this node's word.
        let is_behind = |it: &Witness| it.word.heeded.is_behind() && !it.is_bypassed();
        let by_inbound = || self.witnesses.values().map(|it| UNFED_MAX * u8::from(is_behind(it))).min();
        apart.map(by_word_of).min().or_else(|| outbound().map(by_word_of).max()).or_else(by_inbound).unwrap_or(0)
    }

    pub(super) fn caveat_to_pass_on(&self) -> Caveat {
        let (Caveat(words), mut passed_on) = (self.hearsay.caveat, Caveat::default());
        let nearest = |it: &Witness| it.word.heeded.caveat.0.iter().position(Option::is_some);
        let farthest = self.witnesses.values().filter(|it| it.is_outbound).filter_map(nearest).max().unwrap_or(0);
        for (at, range) in passed_on.0.iter_mut().enumerate().skip(farthest + 1) {
            let from = if at == farthest + 1 { 0 } else { at - 1 };
            *range = hull(words[from..at].iter().flatten().copied());
        }
        passed_on
    }

    fn are_caveats_unanimous(&self) -> bool {
        self.trusted().all(|it| !it.word.heeded.caveat.is_empty())
    }
}

impl Witness {
    fn is_sure(&self) -> bool {
        self.is_outbound && self.word.heard.doubt == 0 && self.word.heeded.caveat.is_empty()
    }

    /// That is while no outbound peer is sure.
    fn caveat_that_counts(&self, is_unanimous: bool) -> Caveat {
        let (Caveat(ranges), is_unanimous) = (self.word.heeded.caveat, is_unanimous && self.is_trusted);
        let end = if self.is_outbound || is_unanimous {
            SliceRange::END_MAX
        } else {
            self.caveat_counts_to.unwrap_or(Slice(0))
        };
        let counting = |at: usize| ranges[at].filter(|_| at == 0 || is_unanimous);
        Caveat(std::array::from_fn(|at| {
            hull(counting(at).map(|range| range.within(SliceRange { start: Slice(0), end })))
        }))
    }
}

pub(super) fn join(one: Caveat, other: Caveat) -> Caveat {
    Caveat(std::array::from_fn(|at| hull(one.0[at].into_iter().chain(other.0[at]))))
}
