//! What a node that is catching up has pulled, and its peers may lack though they have covered it.
//!
//! If it said the greatest [doubt](super::vouching) for each such *gain*, they would cover it anew, gain something in turn, and
//! so on for as long as the flood misses any late stamp. So it does that only for a backlog. Otherwise it offers the slices
//! before it says less, and a lesser doubt counts only once what was offered before it has come. Each step of the doubt thus
//! still carries all that is held one link further, but a peer is covered just twice, whatever keeps arriving.
//!
//! They are offered only then. A pull also brings what the flood is about to, which is a gain too. So offers that left at once
//! would feed on each other, and become a second flood, on every link.

use std::collections::BTreeMap;
use tidewire_transaction::Slice;

use super::witness::{DOUBT_MAX, Witness};
use super::{Readiness, lag};
use crate::context::Context;
use crate::holdings::Holdings;
use crate::measure::Rate;
use crate::{Instant, LinkId, Message, Pool};

/// So many in a second are a backlog.
const MANY_FROM: f64 = 100.0;
/// So many slices are offered without waiting, so that they fit among the claims that a peer keeps.
const UNOFFERED_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Gains {
    /// Those since the last tick, each with the peer that needs no offer, if one has brought all.
    slices: BTreeMap<Slice, Option<LinkId>>,
    rate: Rate,
    /// When something last came that may have been [awaited](Readiness::renew_if_awaited), and its slice.
    last: Option<(Instant, Slice)>,
}

impl Gains {
    /// One whose stamp `is_recent` is most likely a miss of the flood, but may have been accepted long before its time.
    fn add(&mut self, now: Instant, link: LinkId, (slice, count): (Slice, usize), is_recent: bool) {
        self.rate.add(now, if is_recent { 0 } else { count });
        if !self.are_many(now) {
            self.slices.entry(slice).or_insert(Some(link)).take_if(|first| *first != link);
        }
    }

    fn are_many(&self, now: Instant) -> bool {
        self.rate.per_second(now) > MANY_FROM
    }
}

impl Readiness {
    /// Something that was pulled from a peer has been admitted. Orphans are free to forge, so nothing less counts.
    /// `is_backlog` says whether many have, and `is_missed` whether its stamp is from before the node's return.
    pub fn delivered(
        &mut self,
        now: Instant,
        link: LinkId,
        (slice, count): (Slice, usize),
        is_missed: bool,
        is_backlog: bool,
    ) {
        let has_waited_for_room = self.was_full && self.are_outbound_whole();
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let Some(absence) = &mut self.absence else { return };
        absence.gains.add(now, link, (slice, count), !is_missed && !lag::is_old(slice, self.present));
        // The flood's misses never stop coming, so only more than those may make the node begin again.
        let is_much = absence.gains.are_many(now) || witness.record.lacks_count(now);
        if is_missed {
            absence.gained(now, has_waited_for_room, is_much);
            self.fetched_at = Some(now);
        }
        // A peer that is being filled itself has more than when it was covered. And a gain that is not offered must raise the
        // doubt, whatever its stamp, or those that have covered the node would never wait for it.
        let is_unoffered = absence.gains.are_many(now) && slice < self.end && witness.holds_up(false) < DOUBT_MAX;
        if witness.is_doubting() && (is_unoffered || is_missed && is_much && witness.is_covered()) {
            witness.reopen(now, self.end);
        }
        let was_open = witness.note_delivery(slice, is_much);
        // Anyone may dial in and bring a valid transaction now and then.
        let may_renew = witness.is_outbound() || is_backlog && !absence.has_timed_out();
        let is_owed = !absence.is_renewed(now) && (was_open || witness.record.awaits(now, slice));
        if is_owed && (may_renew || !self.is_vouched()) {
            self.absence.iter_mut().for_each(|absence| absence.renew(now));
        }
        self.renew_if_awaited(now, slice);
    }

    /// Something has come in a slice. That puts off the timeout if a catch-up has long waited for more there from an outbound
    /// peer, and none vouches. A holder with a thin line sends each transaction to few peers, so that all may come by way of those.
    pub(super) fn renew_if_awaited(&mut self, now: Instant, slice: Slice) {
        let Some(absence) = &mut self.absence else { return };
        // It goes through every record, which a heal cannot afford for each of a batch.
        if absence.is_renewed(now) || absence.gains.last.replace((now, slice)) == Some((now, slice)) {
            return;
        }
        let is_chosen = |key| self.witnesses.values().any(|it| it.is_outbound() && it.identity.key == key);
        let awaits = |it: &Witness| it.record.awaits(now, slice) && it.is_open(slice) && is_chosen(it.identity.key);
        if !self.witnesses.values().any(Witness::vouches) && self.witnesses.values().any(awaits) {
            absence.renew(now);
        }
    }

    /// Notes which peers are to be offered the last tick's. One that is whole waits for no doubt, and one that has been told
    /// the greatest will cover the node anew.
    pub(super) fn share_out_gains(&mut self) {
        let slices = self.absence.as_mut().map(|it| std::mem::take(&mut it.gains.slices)).unwrap_or_default();
        for (&link, witness) in &mut self.witnesses {
            if witness.told == DOUBT_MAX {
                witness.unoffered.clear();
            } else if witness.doubt > 0 {
                witness
                    .unoffered
                    .extend(slices.iter().filter(|(_, from)| **from != Some(link)).map(|(&slice, _)| slice));
            }
        }
    }

    /// Offers the peers that go by the node's doubt what it has pulled. That must leave before a lesser doubt does.
    pub fn offer_gains(&mut self, context: &mut Context, holdings: &mut Holdings<impl Pool>) {
        if self.witnesses.values().all(|it| it.unoffered.is_empty()) {
            return;
        }
        let (now, grounds) = (context.now, self.grounds(context.now));
        let is_due = |it: &Witness| {
            it.unoffered.len() >= UNOFFERED_MAX || it.told > self.doubt_for(now, Some(it.identity.key), &grounds)
        };
        let are_due = Vec::from_iter(self.witnesses.values().map(is_due));
        for ((&link, witness), _) in self.witnesses.iter_mut().zip(are_due).filter(|(_, is_due)| *is_due) {
            let ours = |slice| Some((slice, holdings.slice_fingerprint(slice, &witness.salt, false).ok()?));
            let offer = Vec::from_iter(std::mem::take(&mut witness.unoffered).into_iter().filter_map(ours));
            if !offer.is_empty() {
                context.send(link, Message::Offer(offer));
            }
        }
        // No peer has asked for that.
        holdings.take_work();
    }

    pub(super) fn has_gains_for(&self, witness: &Witness) -> bool {
        !witness.unoffered.is_empty() || self.absence.as_ref().is_some_and(|it| !it.gains.slices.is_empty())
    }

    /// Whether what a peer offers has to come before its lesser doubt counts.
    pub fn awaits_offers_of(&self, link: LinkId) -> bool {
        let is_falling = |doubt| (2..DOUBT_MAX).contains(&doubt);
        self.absence.is_some() && self.witnesses.get(&link).is_some_and(|it| is_falling(it.doubt))
    }

    /// Lets that count, unless the peer `has_offered` something by the time at which it said so that has yet to come.
    pub fn heed_doubt(&mut self, now: Instant, link: LinkId, has_offered: impl Fn(Instant) -> bool) {
        let Some(witness) = self.witnesses.get_mut(&link) else { return };
        let is_waiting = |at| self.absence.is_some() && (has_offered(at) || witness.record.lacks_count(now));
        if let Some((doubt, _)) = witness.lesser_doubt.filter(|&(_, said_at)| !is_waiting(said_at)) {
            (witness.doubt, witness.lesser_doubt) = (doubt, None);
        }
    }
}
