//! When what the node shows a peer comes with its [manifest](crate::absence): while their pools may differ by more than is in flight.
//!
//! A death between the two leaves a gap if the manifest is second, and hides what was to be shown if it is first. So it goes first
//! only for a probe, if it is short, or if the node holds nothing that could be lost with it and the peer's line is full of such lists.

use tidewire_transaction::Slice;

use super::witness::Witness;
use super::{RETURN_TIME, Readiness};
use crate::context::Context;
use crate::holdings::Holdings;
use crate::links::{Links, Peer};
use crate::types::range::{BUCKET, FLIGHT_TIME, hull, join};
use crate::wire::{Features, Holding, Method, Parts, Query};
use crate::{Instant, LinkId, Message, Output, Pool, SliceRange};

/// A peer can guess which of fewer a slice's fingerprint has.
const IN_FLIGHT_MIN: u64 = 4;
/// A doubt may be about a few misses. So it has only a range listed that holds no more than this.
const CHEAP_MAX: u64 = 16;
/// Beside a full node, payments go by pulls. With more in the flood's slices, those need all of the line.
const LIGHT_MAX: u64 = 256;
/// So many messages take no longer than an echo does.
const SHORT_MAX: usize = 3;

/// What one peer has been shown.
#[derive(Default)]
pub(super) struct Showing {
    /// The node had held something before the link.
    pub has_past: bool,
    marked: Option<SliceRange>,
    /// Until a peer has had an echo it goes by the node's probes, once it has another sign that the node holds more.
    pub has_echoed: bool,
    has_sign: bool,
    has_unlisted_probe: bool,
}

impl Readiness {
    /// The node is pulling a backlog, so its peers' logs say little of what it holds.
    pub fn filling(&mut self, now: Instant) {
        self.apart_until = now + RETURN_TIME;
    }

    /// A peer's echo differs in more than the flood's slices.
    pub fn echo_differed(&mut self, link: LinkId) {
        self.with(link, |it| it.showing.has_sign = true);
    }

    /// The node is about to answer a probe or a split so.
    pub fn answering(&mut self, link: LinkId, queries: &[Query], answers: &[Parts]) {
        for (query, answer) in queries.iter().zip(answers).filter(|it| it.0.method != Method::Count) {
            match answer {
                Parts::Same | Parts::Refused => {}
                Parts::Slices(all) if all.iter().all(|it| it.whole.count == 0) => {}
                Parts::Ranges(all) if all.iter().all(|it| it.count == 0) => {}
                Parts::Ranges(_) if !answer.is_outline() => self.answered.extend(query.parts().map(|it| (link, it))),
                _ => self.answered.push((link, query.range)),
            }
        }
    }

    /// Follows each input, whose first output is `at` this place.
    pub fn add_manifests(
        &mut self,
        context: &mut Context,
        links: &Links,
        holdings: &mut Holdings<impl Pool>,
        mut at: usize,
    ) {
        while let Some(output) = context.outputs.get(at) {
            at += 1;
            let (now, &Output::Send { link, ref message }) = (context.now, output) else { continue };
            let is_probe = matches!(message, Message::Probe(_));
            let ranges = self.ranges_shown(now, holdings.span(), link, message);
            let Some(peer) = (!ranges.is_empty()).then(|| links.get(link)).flatten() else { continue };
            // Those differ for as long as a node is full.
            let is_lasting = link.is_circuit() || peer.is_full() || holdings.is_full();
            let ranges = self.worth_listing(now, holdings, (link, peer), is_lasting, ranges);
            let mut news = self.tracker.take_manifest(now, holdings, (link, peer.salt), is_lasting, &ranges);
            let is_catching_up = self.witnesses.get(&link).is_some_and(|it| it.word.heard.is_doubting());
            let goes_first = is_probe || news.len() <= SHORT_MAX || is_catching_up && self.tracker.is_well_shared();
            let (count, place) = (news.len(), at - usize::from(goes_first));
            let Some(Holding::Complete { is_ahead, .. }) = news.last_mut() else { continue };
            *is_ahead = goes_first;
            news.into_iter().for_each(|it| context.send(link, Message::Holding(Box::new(it))));
            context.outputs.make_contiguous()[place..].rotate_right(count);
            at += count;
        }
        self.answered.clear();
    }

    /// The stamps for which a message may make its receiver keep a gap that no ID ends.
    fn ranges_shown(&mut self, now: Instant, span: SliceRange, link: LinkId, message: &Message) -> Vec<SliceRange> {
        let (mut ranges, mut is_sample) = (Vec::new(), false);
        match message {
            Message::Echo(_) | Message::Parts(_) => {
                ranges.extend(self.answered.extract_if(.., |it| it.0 == link).map(|it| it.1))
            }
            Message::Offer(slices) => ranges.extend(slices.iter().map(|it| SliceRange::of_slice(it.0))),
            Message::Probe(probe) if !probe.zones.is_empty() => {
                self.with(link, |it| it.showing.has_unlisted_probe = true)
            }
            Message::Holding(it) => match &**it {
                Holding::Unlisted(marks) => {
                    self.with(link, |it| it.showing.marked = hull(marks.iter().copied()));
                    ranges.extend(marks);
                }
                Holding::Samples(_) | Holding::Inventory(_) => is_sample = true,
                _ => return ranges,
            },
            _ => return ranges,
        }
        let (flooded, is_filling) = (self.flooded_slices(), now < self.apart_until);
        let Some(Witness { showing, greeted_at, .. }) = self.witnesses.get_mut(&link) else { return ranges };
        // In a heal, an echo can be long in coming.
        if showing.has_unlisted_probe && (!showing.has_echoed || is_filling && now - *greeted_at < RETURN_TIME) {
            showing.has_sign |= !ranges.is_empty();
            showing.has_unlisted_probe = !showing.has_sign;
            let lately = SliceRange { start: Slice(flooded.start.0.saturating_sub(BUCKET)), ..flooded };
            ranges.extend(if showing.has_sign { Some(span) } else { is_sample.then_some(lately) });
            join(&mut ranges);
        }
        ranges
    }

    /// Lateness must not make work, and in a calm network a guess mostly does.
    fn worth_listing(
        &self,
        now: Instant,
        holdings: &mut Holdings<impl Pool>,
        (link, peer): (LinkId, &Peer),
        is_lasting: bool,
        mut ranges: Vec<SliceRange>,
    ) -> Vec<SliceRange> {
        let witness = self.witnesses.get(&link);
        let is_heal = now < self.apart_until
            || witness.is_some_and(|it| it.showing.has_past && now - it.greeted_at < RETURN_TIME);
        // Then the node's own submissions are waiting for its line.
        let is_backed_up = self.tracker.claim().stamps.is_some_and(|it| it.end > self.flooded_slices().start);
        let is_late = holdings.matcher.is_strained
            || self.is_uplink_short
            || peer.mark.is_late()
            || peer.echo_took > FLIGHT_TIME
            || is_lasting && holdings.count(self.flooded_slices()) > LIGHT_MAX
            || !is_heal && is_backed_up
            || (is_lasting || !is_heal) && peer.round_trip().has_standing_queue();
        // Its death would leave a gap anyway, and all its peers are waiting for its line.
        let claimed = self.tracker.claim().stamps.map_or(0, |it| holdings.count(it));
        let claimed_max = if is_heal && self.witnesses.len() == 1 { 0 } else { Holding::INVENTORY_MAX as u64 };
        if is_late || claimed > claimed_max || !peer.features.has(Features::MANIFESTS) {
            return Vec::new();
        }
        let Some(it) = witness.filter(|it| !is_heal && !it.word.heard.is_doubting()) else { return ranges };
        // After scattered damage, a claim takes in all of history.
        let alone = hull(self.tracker.claim().stamps.into_iter().chain(it.showing.marked));
        if alone.is_some_and(|alone| holdings.count(alone) <= Holding::INVENTORY_MAX as u64) {
            return ranges;
        }
        let has_doubt = !self.grounds.is_whole || it.word.heard.doubt > 0;
        let cheap = Vec::from_iter(
            ranges.extract_if(.., |range| has_doubt && (1..=CHEAP_MAX).contains(&holdings.count(*range))),
        );
        let slices = ranges.iter().filter(|it| it.width() <= Query::SLICES_MAX).flat_map(SliceRange::slices);
        let busy = slices.filter(|&it| holdings.arrivals.in_flight(it) >= IN_FLIGHT_MIN);
        busy.map(SliceRange::of_slice).chain(cheap).collect()
    }
}
