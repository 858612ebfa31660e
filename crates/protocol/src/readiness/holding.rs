//! Tells the [gap tracker](crate::absence) what the node holds and who has confirmed that, and carries its messages.

use std::collections::BTreeMap;
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::Readiness;
use crate::absence::{Admitted, GapTracker, Occasion, Origin, Unsettled};
use crate::context::Context;
use crate::holdings::{Clue, Holdings};
use crate::links::Peer;
use crate::types::range::{FLOODED_SLICES, intersection, join};
use crate::wire::{Features, HalfId, Holding, Method, Naming, Parts, Query};
use crate::{Instant, LinkId, Message, Pool, Reached, SliceRange};

/// So many of a peer's lists, and words of what is unlisted, are saved at once.
const LISTS_RECORDED_MAX: u8 = 4;
/// A larger slice has few samples, and the pool's index finds one sooner.
const KEYS_SEARCHED_MAX: u64 = 1024;

impl<P: Pool> Admitted for Holdings<P> {
    fn includes(&mut self, id: HalfId) -> bool {
        if self.is_stuffed(id.slice) || self.pool.count(id.slice) > KEYS_SEARCHED_MAX {
            return self.pool.find(id).is_ok_and(|it| !it.is_empty());
        }
        // Many peers name samples of the same few slices, whose keys are at hand. Going through the pool for each took all the
        // time of a node that was behind, and kept it there.
        let mut is_held = false;
        let is_read = self.for_each_key(id.slice, |key| is_held = is_held || id.proof_in(key).is_some()).is_ok();
        // No peer has asked for that.
        self.take_work();
        is_read && is_held
    }

    fn count_in(&mut self, range: SliceRange) -> Option<u64> {
        self.require_settled(range).ok().map(|()| self.count(range))
    }

    fn matches(&mut self, clue: Clue, has_peer_gone: bool) -> Option<bool> {
        Holdings::matches(self, clue, has_peer_gone)
    }

    fn for_each_in(&mut self, range: SliceRange, mut visit: impl FnMut(Entry)) -> bool {
        let mut slices = self.held_slices(range).into_iter();
        slices.all(|slice| !self.is_stuffed(slice) && self.pool.for_each_entry(slice, &mut visit).is_ok())
    }
}

impl Readiness {
    /// Takes samples of what the last run has left: its newest stamps, and the log from the first of those on.
    pub fn sample_log(&mut self, now: Instant, holdings: &mut Holdings<impl Pool>) {
        let (stamps, mut first, mut last) = (holdings.newest(holdings.span(), GapTracker::NEWEST), u64::MAX, None);
        for slice in holdings.held_slices(stamps) {
            _ = holdings.pool.for_each_entry(slice, |entry| {
                self.tracker.recall(now, &entry.id, true);
                first = first.min(entry.position);
            });
        }
        let reached = holdings.pool.visit_log(first, |entry| {
            if !stamps.contains(entry.id.slice()) {
                self.tracker.recall(now, &entry.id, false);
            }
            last = Some(*entry);
            true
        });
        // The node's clock may be wrong, so its span says nothing of where those end.
        let newest = holdings.newest(SliceRange::ALL, 1);
        let end = holdings.pool.first_slice_from(newest.start).map_or(Slice(0), Slice::next);
        self.tracker.recall_pool(now, end, last.filter(|_| reached == Reached::End));
        holdings.take_work();
    }

    /// The pool has admitted something, from a client or else on a link, and then whether it was pulled.
    pub fn entered(&mut self, now: Instant, entry: &Entry, source: Option<(LinkId, bool)>) {
        let origin = match source {
            None => Origin::Own,
            Some((link, true)) => Origin::Pulled(link),
            Some((link, false)) => Origin::Flooded(link),
        };
        self.tracker.admitted(now, entry, origin, self.present);
    }

    /// A peer has sent its receipts for these first hops.
    pub fn receipted<'a>(&mut self, now: Instant, link: LinkId, entries: impl Iterator<Item = &'a Entry>) {
        let Some(it) = self.witnesses.get(&link) else { return };
        entries.for_each(|entry| self.tracker.receipted(now, it.identity.key, entry));
    }

    /// The node is about to answer the zones of a probe so.
    pub fn echoing(
        &mut self,
        (context, holdings): (&mut Context, &mut Holdings<impl Pool>),
        link: LinkId,
        (queries, answers): (&[Query], &[Parts]),
    ) {
        let ranges = |is_meant: fn(&Query, &Parts) -> bool| {
            let meant = queries.iter().zip(answers).filter(|(query, answer)| is_meant(query, answer));
            let mut ranges = Vec::from_iter(meant.map(|(query, _)| query.range));
            join(&mut ranges);
            ranges
        };
        let same = &ranges(|query, it| *it == Parts::Same && query.method != Method::Count);
        let differing = &ranges(|_, it| !matches!(it, Parts::Same | Parts::Refused));
        self.tracker.confirmed(context.now, link, context.now, same);
        self.tracker.covered(link, context.now, same);
        let has_answered = |key| self.witnesses.values().any(|it| it.identity.key == key && it.record.has_answered);
        if !differing.is_empty() && self.witnesses.get(&link).is_some_and(|it| !has_answered(it.identity.key)) {
            let differing = intersection(differing, &[self.all_stamps()]);
            self.tracker.with(link, |it| differing.iter().for_each(|&range| it.probed.enter(context.now, range)));
        }
        self.tell_ids(context, holdings, link, Occasion::Echoing { same, differing });
    }

    /// Gives a peer the IDs by which it could tell, if the node went now, whether all has come.
    pub fn tell_ids(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        link: LinkId,
        occasion: Occasion,
    ) {
        let news = self.tracker.take_ids(context.now, holdings, link, occasion);
        news.into_iter().for_each(|it| context.send(link, Message::Holding(Box::new(it))));
    }

    /// The same for all peers and circuits, after a tick.
    pub fn tell_all_ids(&mut self, context: &mut Context, holdings: &mut Holdings<impl Pool>) {
        for link in Vec::from_iter(self.witnesses.iter().map(|(&link, _)| link).chain(self.uncrossed.links())) {
            self.tell_ids(context, holdings, link, Occasion::Tick);
        }
    }

    pub fn receive_holding(&mut self, now: Instant, holdings: &Holdings<impl Pool>, link: LinkId, it: Holding) {
        // Each is sent once on most links, and may be all that a crash would leave to go by.
        let is_weighty = matches!(it, Holding::Inventory(_) | Holding::Unlisted(_) | Holding::Sparse(_));
        self.tracker.receive(now, holdings.span(), link, it);
        self.with(link, |it| {
            if is_weighty && it.lists_recorded < LISTS_RECORDED_MAX {
                (it.recorded_at, it.lists_recorded) = (None, it.lists_recorded + 1);
            }
        });
        self.record_new_gap(now, link);
    }

    /// Only stamps in the `span` count.
    pub fn keep_announcement(
        &mut self,
        now: Instant,
        span: SliceRange,
        (link, naming): (LinkId, Naming),
        it: Unsettled,
    ) {
        if it.announcement.stamps().within(span).width() > 0 {
            self.tracker.with(link, |account| account.announced(now, naming, it));
            self.record_new_gap(now, link);
        }
    }

    /// A peer has given these as landmarks of its log.
    pub fn marked(&mut self, now: Instant, span: SliceRange, link: LinkId, ids: impl Iterator<Item = TransactionId>) {
        let ids = ids.map(|id| HalfId::of(&id)).filter(|id| span.contains(id.slice));
        self.tracker.with(link, |it| it.marked(now, ids));
    }

    pub(super) fn open_account(&mut self, now: Instant, link: LinkId, peer: &Peer) {
        self.review_holders(now, Slice(0));
        let (key, has_feature) = ((!link.is_circuit()).then_some(peer.link.key), peer.features.has(Features::HOLDING));
        self.tracker.link_up(now, (link, key), has_feature, self.flooded_slices().start);
    }

    pub(super) fn review_holders(&mut self, now: Instant, alive_from: Slice) {
        let linked = self.live_peers.get_or_insert_with(|| {
            let mut linked = BTreeMap::new();
            self.witnesses.values().for_each(|it| *linked.entry(it.identity.key).or_default() |= !it.record.is_silent);
            linked
        });
        self.tracker.review_holders(now, linked, alive_from);
    }

    pub(super) fn flooded_slices(&self) -> SliceRange {
        SliceRange { start: Slice(self.present.0.saturating_sub(FLOODED_SLICES)), end: self.present }
    }
}
