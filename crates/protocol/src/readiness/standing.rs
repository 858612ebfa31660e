//! What the status and the [questions](crate::denial) take from readiness.

use std::ops::Range;
use tidewire_transaction::Slice;

use super::Readiness;
use super::record::Record;
use super::witness::Witness;
use super::word::DOUBT_MAX;
use crate::absence::OpenGap;
use crate::denial::{Knowledge, Role, Standing, meets};
use crate::types::range::{hull, join, touches};
use crate::wire::Word;
use crate::{Instant, LinkId, PeerDoubt, SliceRange};

impl Readiness {
    /// Whether it has caught up, or has waited long enough for peers that deliver nothing.
    pub fn is_fit(&self) -> bool {
        self.is_fit
    }

    /// Whether nothing but a short pause keeps it from that.
    pub fn is_resuming(&self) -> bool {
        self.pause.is_some_and(|it| !it.was_full) && self.absence.is_none()
    }

    pub fn is_behind(&self) -> bool {
        self.behind.is_so
    }

    pub fn has_lease(&self, now: Instant) -> bool {
        now < self.lease_until
    }

    /// If the node has reason to think that it lacks something, where the stamps of that end.
    pub fn unverified_before(&self) -> Option<Slice> {
        let is_any_ahead = !self.grounds.is_whole && self.witnesses.values().any(Witness::is_ahead);
        let may_lack_any = self.pause.is_some() || self.hearsay.unfed > 0 || is_any_ahead;
        let owed = self.tracker.gaps.awaited().filter_map(|it| Some(it.hull()?.end)).max();
        may_lack_any.then(|| self.latest_stamp()).max(self.absence.as_ref().map(|it| it.end)).max(owed)
    }

    /// Beside those, the stamps of which a peer may have held more.
    pub fn unproven(&self) -> Option<SliceRange> {
        hull(self.unproven_beside_gaps().chain(self.tracker.gaps.hull()))
    }

    fn unproven_beside_gaps(&self) -> impl Iterator<Item = SliceRange> {
        let linked = self.witnesses.values().filter_map(|it| Some(it.unproven?.0));
        let hearsay = self.hearsay.caveat.0.into_iter().flatten().map(|it| it.within(self.all_stamps()));
        linked.chain(hearsay).chain(self.uncrossed())
    }

    /// The same one by one and in order. A peer's own caveat is only a hull, so a digest asks it instead.
    pub fn unproven_ranges(&self) -> Vec<SliceRange> {
        let mut all = Vec::from_iter(self.unproven_beside_gaps());
        all.extend(self.tracker.gaps.stamps());
        join(&mut all);
        all
    }

    /// The stamps of which the node does not even ask its peers, though it is fit for use.
    pub fn undeniable(&self) -> Option<SliceRange> {
        hull(self.absence.iter().map(|it| SliceRange { start: Slice(0), end: it.end }).chain(self.uncrossed()))
    }

    /// Whether its own question could miss that.
    fn is_unaskable(&self, now: Instant, stamps: SliceRange) -> bool {
        self.awaits_dials || meets(self.out_of_reach(), stamps) || self.doubts_for(now, None, stamps, true)
    }

    /// What may lie beyond a full peer, or has been left out since the node is stopping.
    pub(super) fn out_of_reach(&self) -> Option<SliceRange> {
        hull(
            self.unadmitted_from
                .map(|start| SliceRange { start, end: self.latest_stamp() })
                .into_iter()
                .chain(self.uncrossed()),
        )
    }

    /// The stamps in which a linked peer is believed to hold more.
    fn owed_by(&self, link: LinkId) -> Option<SliceRange> {
        let it = &self.witnesses[&link];
        if it.is_ahead() || self.is_open(it) && self.is_believed(it) {
            Some(SliceRange::ALL)
        } else {
            hull(
                it.unproven
                    .map(|(stamps, _)| stamps)
                    .into_iter()
                    .chain(self.tracker.gaps.hull().filter(|_| it.is_back)),
            )
        }
    }

    /// Why a digest would be refused because of this peer, and for which of the `alive` stamps. Any one that is no stranger can
    /// stop a digest, though it takes most of them to make the node unready.
    pub fn peer_doubt(&self, now: Instant, link: LinkId, alive: SliceRange) -> Option<(PeerDoubt, Range<u64>)> {
        let Witness { record, word, .. } = self.witnesses.get(&link).filter(|it| !it.is_stranger)?;
        let shown = || hull(record.counts()).filter(|_| record.is_lacking(now));
        let doubts = [
            (PeerDoubt::Unanswering, record.is_unanswering(now).then(|| self.all_stamps())),
            (PeerDoubt::HoldsMore, shown()),
            (PeerDoubt::MayLack, word.heard.own_caveat()),
        ];
        let living = doubts.map(|(doubt, stamps)| Some(doubt).zip(hull(stamps.map(|it| it.within(alive)))));
        let stamps = hull(living.iter().flatten().map(|&(_, stamps)| stamps))?;
        living.into_iter().flatten().next().map(|(doubt, _)| (doubt, stamps.start.start_ms()..stamps.end.start_ms()))
    }

    /// Whether the node is waiting for this peer.
    pub fn awaits(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.is_ahead() || self.absence.is_some() && self.doubt_by(it) > 0)
    }

    /// Whether a peer is one that the node chose, or the node has none such.
    pub fn is_trusted(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.is_trusted)
    }

    /// Whether a peer has dialled a node that has better ones to go by, and has never brought it anything. `None` once it has left.
    pub fn is_unknown(&self, link: LinkId) -> Option<bool> {
        self.witnesses.get(&link).map(|it| !it.is_familiar() && it.identity.dialled.is_none() && self.has_outbound)
    }

    /// Whether the node is trying to cover a peer.
    pub fn is_covering(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.cover.is_wanted())
    }

    /// Whether a peer has said that it is stopping.
    pub fn is_leaving(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.is_leaving)
    }

    /// Whether a peer says that it is catching up.
    pub fn is_catching_up(&self, link: LinkId) -> bool {
        self.witnesses.get(&link).is_some_and(|it| it.word.heard.doubt == DOUBT_MAX)
    }
}

impl Knowledge for Readiness {
    fn standing(&self, now: Instant, asker: LinkId) -> Standing {
        let (told, key) = (self.witnesses[&asker].word.told, self.witnesses[&asker].identity.key);
        let is_unheard = |it: &Record| it.is_silent || it.is_mute || it.is_stalled;
        let unheard = self.witnesses.iter().filter(|(_, it)| is_unheard(&it.record) && it.identity.key != key);
        // Nobody can ask such a peer, and its backlog may lie anywhere.
        let has_stopped_short = |it: &Witness| {
            let is_owing = it.record.has_open_pull || it.record.has_count_from(now);
            it.record.is_silent && is_owing && it.deliveries.is_supplying(now) && it.identity.key != key
        };
        let stranded = self.witnesses.values().any(has_stopped_short).then(|| self.all_stamps());
        Standing {
            word: if self.grounds.is_whole { Word::Sure } else { Word::Neutral },
            may_lack: self.has_lapsed() || self.hearsay.unfed > 0,
            is_behind: told.is_behind(),
            caveat: stranded.or(self.grounds.unproven_but_by(key).filter(|_| !told.is_behind())),
            unheard: hull(unheard.filter_map(|(&link, _)| self.owed_by(link))),
        }
    }

    /// Whether the node has a reason of its own to think that it may lack something with these stamps.
    /// A full node can never cover the peer of a gap that is back, so it is enough that those `have_been_asked` for the very ID.
    fn may_lack_in(&self, now: Instant, stamps: SliceRange, have_been_asked: bool) -> bool {
        self.tracker.gaps.touch(stamps) && !(have_been_asked && self.was_full()) || self.is_unaskable(now, stamps)
    }

    /// Whether it knows at first hand that a node which nobody can ask may hold more there than the asker does.
    /// What a node leaves out since it is stopping is not that: its sender is still passing it on, and the node proves it if asked.
    /// The peer of a gap that is back can be asked only for an ID. But a full node could never cover it.
    fn doubts_for(&self, now: Instant, asker: Option<LinkId>, stamps: SliceRange, is_of_id: bool) -> bool {
        let asker = asker.and_then(|link| self.witnesses.get(&link));
        let spares_returned = is_of_id || self.was_full();
        let is_owed =
            if spares_returned { self.tracker.gaps.are_out_of_reach(stamps) } else { self.tracker.gaps.touch(stamps) };
        let binds = |gap: &OpenGap| {
            !(gap.is_back && spares_returned) && touches(&gap.stamps, stamps) && !self.is_spared(asker, gap)
        };
        is_owed && self.tracker.gaps.iter().any(binds)
            || meets(self.uncrossed(), stamps)
            || self.was_full() && self.hearsay.last_words(now).next().is_some()
            || self.unfed_by_departed(now) > 0
    }

    /// Whether the peers' "no" is not enough in a slice: a node that cannot be asked may hold more there, or a backlog is owed.
    fn is_undeniable(&self, now: Instant, slice: Slice) -> bool {
        let has_it = |ranges: &[Option<SliceRange>]| ranges.iter().flatten().any(|it| it.contains(slice));
        let is_overruled = || self.witnesses.values().any(|it| self.vouches(it) && !has_it(&it.word.heeded.caveat.0));
        // A linked peer's reply has its own caveat, and those of others too if it forwards the question.
        let is_caveated = self.hearsay.unfed == 0 && has_it(&self.hearsay.caveat.0[1..])
            || self.hearsay.last_words(now).any(|it| has_it(&it.caveat.0));
        self.is_unaskable(now, SliceRange::of_slice(slice))
            || is_caveated && slice < self.latest_stamp() && !is_overruled()
            || self.hearsay.unfed > 0 && self.trusted().any(|it| it.is_bypassed())
            || self.is_behind() && self.trusted().any(|it| it.record.is_lacking_in(now, slice))
    }

    fn role(&self, now: Instant, link: LinkId) -> Role {
        let it = &self.witnesses[&link];
        let (word, owes) = (it.word.heeded, self.owed_by(link));
        // A full peer cannot end its gaps by holding, but the node hears from all whom it could owe.
        let is_bypassed = it.is_bypassed() && word.own_caveat().is_none();
        let may_lead_to_more = it.record.is_overdue(now) || it.is_outbound && word.is_behind();
        Role {
            owes,
            is_stranger: it.is_stranger,
            is_delivering: if it.is_outbound {
                it.deliveries.is_delivering(now)
            } else {
                it.deliveries.is_supplying(now)
            },
            is_heeded: if it.is_outbound {
                !is_bypassed
            } else {
                // One that forwards gives its whole reply only to the nearest asker, so no outbound peer passes that on.
                let speaks_for_others = it.is_trusted || it.is_familiar() && word.unfed > 0;
                it.caveat_counts_to.is_some() || speaks_for_others && self.hearsay.unfed > 0
            },
            gives_cause: owes.is_some() || !it.is_stranger && may_lead_to_more,
        }
    }
}
