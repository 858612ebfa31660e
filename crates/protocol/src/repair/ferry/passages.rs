//! Asking full peers for [passages](super::passage), and finding far ends for theirs.

use super::passage::Passage;
use super::stops::depth_of;
use super::{Awaited, Ferry, HOPS_MAX, ROUND, others};
use crate::context::{Context, Violation};
use crate::links::Links;
use crate::wire::Reason;
use crate::{LinkId, Message};

const OPEN_MAX: usize = 4;

impl Ferry {
    /// A peer wants its next questions answered by a peer of this node, or with no `hops`, by this node again.
    pub fn extension_asked(&mut self, context: &mut Context, links: &Links, asker: LinkId, hops: u8) {
        self.stopped.remove(&asker);
        if let Some(mut last) = self.passages.remove(&asker) {
            last.close();
            last.advance(context);
        }
        // Two that meet head-on would wait for each other. The one that has come farther goes on, and so does at the next node.
        if let (Some(&own_hops), Some(peer)) = (self.extended.get(&asker), links.get(asker))
            && hops > 0
            && (hops, peer.link.key) < (own_hops, links.own_key())
        {
            self.unpair(asker);
        }
        self.release(context);
        if hops == 0 {
            return;
        }
        let hops = if depth_of(hops).is_some() { hops } else { hops.min(HOPS_MAX) };
        if self.far_ends(links, asker, hops).is_empty() {
            self.stopped.insert(asker);
        } else {
            let passage = Passage::new(context, asker, hops);
            self.passages.insert(asker, passage);
            self.open_if_able(context, links, asker);
        }
    }

    /// Whether a peer's surveys are to be answered though the node is full.
    pub fn gives_own_to(&self, link: LinkId) -> bool {
        self.stopped.contains(&link)
    }

    /// A peer has said how many full nodes in a row begin with it.
    pub fn peer_row(&mut self, link: LinkId, length: u8) {
        self.stops.hear(link, length);
        _ = if length > 0 { self.refusing.insert(link) } else { self.refusing.remove(&link) };
    }

    /// Whether a peer's message is for the far end of a passage.
    pub fn is_for_passage(&self, link: LinkId, message: &Message) -> bool {
        use Message::{Bodies, Invite, Pull, Survey};
        matches!(message, Survey { .. } | Invite(_) | Pull(_) | Bodies { reason: Reason::Ferried, .. })
            && self.passages.contains_key(&link)
    }

    /// Takes such a message. `is_pulled_from` is as for [`Self::ordered`].
    pub fn pass_on(
        &mut self,
        context: &mut Context,
        asker: LinkId,
        message: Message,
        is_pulled_from: impl Fn(LinkId) -> bool,
    ) -> Result<(), Violation> {
        let Some(passage) = self.passages.get_mut(&asker) else { return Ok(()) };
        match message {
            Message::Bodies { transactions, .. } => passage.ferried(context, transactions)?,
            question => passage.asked(context, question)?,
        }
        self.advance_passage(context, asker, is_pulled_from);
        Ok(())
    }

    /// Whether a peer would take the node's own pull for a part of a crossing, and answer it from another's pool.
    pub fn is_extended(&self, link: LinkId) -> bool {
        self.extended.contains_key(&link)
    }

    pub(super) fn tick_passages(
        &mut self,
        context: &mut Context,
        links: &Links,
        is_pulled_from: impl Fn(LinkId) -> bool,
    ) {
        self.share.tick(context.now, self.do_passages_hinder_crossings(links));
        if self.share.is_used_up(context.now) {
            self.passages.values_mut().for_each(Passage::close);
        }
        self.release(context);
        for asker in Vec::from_iter(self.passages.keys().copied()) {
            self.open_if_able(context, links, asker);
            self.advance_passage(context, asker, &is_pulled_from);
        }
    }

    pub(super) fn extend(&mut self, context: &mut Context, link: LinkId, hops: u8) {
        self.extended.insert(link, hops);
        context.send(link, Message::Extend(hops));
    }

    pub(super) fn passage_to(&mut self, far_end: LinkId) -> Option<&mut Passage> {
        self.passages.values_mut().find(|passage| passage.far_end() == Some(far_end))
    }

    /// Whether one holds a peer with room, for which the node has another such peer of its own.
    fn do_passages_hinder_crossings(&self, links: &Links) -> bool {
        let has_room = |link: &LinkId| !self.refusing.contains(link);
        let mut held = self.passages.values().filter_map(Passage::far_end).filter(has_room);
        held.any(|far_end| others(links, far_end).any(|other| has_room(&other)))
    }

    /// Tells those that have been asked for a passage if it is no longer needed.
    fn release(&mut self, context: &mut Context) {
        for link in Vec::from_iter(self.extended.keys().copied().filter(|&link| !self.is_paired(link))) {
            self.extended.remove(&link);
            context.send(link, Message::Extend(0));
        }
    }

    fn far_ends(&self, links: &Links, asker: LinkId, hops: u8) -> Vec<LinkId> {
        let leads_on = |&link: &LinkId| match depth_of(hops) {
            Some(depth) => (1..=self.stops.row_of(link)).contains(&(depth - 1)) && self.refusing.contains(&link),
            None => !self.refusing.contains(&link) || hops > 1,
        };
        others(links, asker).filter(leads_on).collect()
    }

    fn open_if_able(&mut self, context: &mut Context, links: &Links, asker: LinkId) {
        let Some(hops) = self.passages.get(&asker).filter(|it| it.is_waiting()).map(|it| it.hops) else { return };
        let mut far_ends = self.far_ends(links, asker, hops);
        if far_ends.is_empty() || self.share.is_used_up(context.now) {
            self.passages.entry(asker).and_modify(Passage::close);
            return;
        }
        // Anyone may ask, so the node's own crossings get a round between two passages.
        let has_rested = self.passed_at.get(&asker).is_none_or(|&at| context.now - at >= ROUND);
        let open = || self.passages.values().filter_map(Passage::far_end);
        if !has_rested || !self.is_free(asker) || open().count() >= OPEN_MAX {
            return;
        }
        far_ends.retain(|&link| self.is_free(link));
        let Some(far_end) = self.draw(context, asker, far_ends, true) else { return };
        if self.refusing.contains(&far_end) {
            self.extend(context, far_end, hops - 1);
        }
        self.passages.entry(asker).and_modify(|passage| passage.open(context.now, far_end));
        self.passed_at.insert(asker, context.now);
    }

    fn advance_passage(&mut self, context: &mut Context, asker: LinkId, is_pulled_from: impl Fn(LinkId) -> bool) {
        let Some(passage) = self.passages.get_mut(&asker) else { return };
        if passage.far_end().is_some() {
            self.passed_at.insert(asker, context.now);
        }
        if passage.far_end().is_some_and(is_pulled_from) {
            passage.close();
        }
        let Some((far_end, question)) = passage.advance(context) else { return };
        let awaited = match &question {
            Message::Survey { .. } => Awaited::Survey,
            Message::Pull(pull) => Awaited::Load(pull.limit as usize),
            _ => Awaited::Order,
        };
        self.awaited.insert(far_end, awaited);
        context.send(far_end, question);
    }
}
