//! The receiving end of the flood: from announcements to requests.
//!
//! Short IDs are so narrow that one in a few thousand matches another transaction's. That is harmless as long as the
//! peer that brought the first goes on to announce the second, which a feed does: a peer names each transaction once,
//! so when it repeats a short ID it means a twin. The few twins that slip through are left to the repair.
//!
//! Whoever announces a transaction first is asked for it, and anyone may announce unasked. So a peer that is not a feed
//! is taken at its word only up to its credit. The rest is *deferred*, until it has earned more or the feeds have had
//! time to bring the same, and for as long as it is behind with what it was asked for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::recents::{REMEMBERED_FOR, Recents, Recollection};
use crate::context::Context;
use crate::downloads::Purpose;
use crate::effort::price;
use crate::holdings::Source;
use crate::node::Node;
use crate::wire::{Lane, SHORT_IDS_MAX, Selection};
use crate::{Event, Instant, LinkId, Message, Pool, ShortId};

/// Less than the delay that the announcer would take for a clogged uplink.
const DEFERRAL: Duration = Duration::from_millis(400);
/// The announcements that may be deferred on one link, and the short IDs in them.
const DEFERRED_MAX: usize = 64;
const DEFERRED_IDS_MAX: usize = SHORT_IDS_MAX;
/// So many submissions are answered even if none is new, or their node would take the silence for a link
/// that is backed up.
const KNOWN_MAX: usize = 16;

pub(crate) struct Requester {
    recents: Recents,
    links: BTreeMap<LinkId, Unanswered>,
}

/// A peer's announcements since the last that was answered.
#[derive(Default)]
struct Unanswered {
    /// Those that needed no answer, or got none.
    skipped: u64,
    /// The short IDs in them, if they came unasked.
    known: usize,
    /// Those after them, with when each came.
    deferred: VecDeque<(Instant, Vec<ShortId>)>,
}

/// How an announcement is heard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hearing {
    Feed,
    Unasked,
    NoRoom,
}

impl Requester {
    pub fn new(context: &mut Context) -> Self {
        Self { recents: Recents::new(context.new_hasher(), context.now), links: BTreeMap::new() }
    }

    /// The node has got a transaction. Returns whether it has lately had another, or the same, by that name.
    pub fn arrived(&mut self, node: &Node<impl Pool>, short_id: ShortId, source: Source) -> bool {
        // Nobody announces history by short ID, and there is so much of it that it would crowd out the present.
        let age = Duration::from_millis(node.clock.unix_ms().saturating_sub(short_id.slice.start_ms()));
        let is_history = matches!(source, Source::CatchUp(_)) && age > 2 * REMEMBERED_FOR;
        let announcer = if let Source::Flood(link) = source { Some(link) } else { None };
        !is_history && self.recents.add(short_id, announcer, node.context.now)
    }

    /// Takes an announcement. What there is no room for is left to the repair.
    pub fn announced(
        &mut self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        mut short_ids: Vec<ShortId>,
        hearing: Hearing,
    ) {
        let is_welcome = match hearing {
            Hearing::Feed => true,
            Hearing::Unasked => node.charge(link, short_ids.len() * price::SHORT_ID),
            Hearing::NoRoom => false,
        };
        if !is_welcome {
            node.context.counters.count(Event::AnnouncementSkipped, std::mem::take(&mut short_ids).len());
        }
        let Unanswered { skipped, deferred, .. } = self.links.entry(link).or_default();
        deferred.push_back((node.context.now, short_ids));
        while deferred.len() > DEFERRED_MAX || deferred.iter().map(|(_, it)| it.len()).sum::<usize>() > DEFERRED_IDS_MAX
        {
            node.context.counters.count(Event::AnnouncementSkipped, deferred.pop_front().map_or(0, |(_, it)| it.len()));
            *skipped += 1;
        }
        self.answer_due(node, link, hearing == Hearing::Feed);
    }

    pub fn tick(&mut self, node: &mut Node<impl Pool>) {
        let waiting = self.links.iter().filter(|(_, unanswered)| !unanswered.deferred.is_empty());
        for link in waiting.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.answer_due(node, link, false);
        }
    }

    fn answer_due(&mut self, node: &mut Node<impl Pool>, link: LinkId, is_feed: bool) {
        let now = node.context.now;
        let credit = node.links.get(link).map_or(0, |peer| peer.standing.credit(now));
        let is_behind = node.downloads.live_delay(link, now) > DEFERRAL + node.links.round_trip(link);
        while let Some((_, short_ids)) = self.links.get_mut(&link).and_then(|unanswered| {
            unanswered.deferred.pop_front_if(|(since, short_ids)| {
                is_feed
                    || now - *since >= DEFERRAL && !is_behind
                    || node.downloads.owed(link).1 + short_ids.len() <= credit
            })
        }) {
            self.answer(node, link, &short_ids, is_feed);
        }
    }

    /// Requests what is new in an announcement.
    fn answer(&mut self, node: &mut Node<impl Pool>, link: LinkId, short_ids: &[ShortId], is_feed: bool) {
        let Node { context, links, holdings, downloads, .. } = node;
        let Unanswered { skipped, known, .. } = self.links.entry(link).or_default();
        let Some(mut request) = downloads.begin(context.now, links, link, Purpose::Flood, short_ids.len()) else {
            context.counters.count(Event::AnnouncementSkipped, short_ids.len());
            *skipped += 1;
            return;
        };
        let recollections = self.recents.recall(short_ids, link);
        let selection = Selection::of(short_ids.iter().zip(recollections).map(|(&short_id, recollection)| {
            holdings.span().contains(short_id.slice)
                && recollection != Recollection::Known
                && downloads.claim(&mut request, short_id)
        }));
        *known += if is_feed { 0 } else { short_ids.len() };
        if request.is_empty() && *known < KNOWN_MAX {
            *skipped += 1;
            return;
        }
        *known = 0;
        let skipped = std::mem::take(skipped);
        if request.is_empty() {
            context.send(link, Message::Request { skipped, selection: Selection::nothing() });
        } else {
            downloads.send(context, request, Lane::Live, Message::Request { skipped, selection });
        }
    }

    /// Requests what the node lacks of a mention.
    pub fn mentioned(&self, node: &mut Node<impl Pool>, link: LinkId, mut ids: Vec<TransactionId>) {
        if !node.charge(link, ids.len() * price::LOOK_UP) {
            return;
        }
        let holdings = &mut node.holdings;
        ids.retain(|id| !holdings.is_full() && holdings.span().contains(id.slice()) && !holdings.has(id));
        node.downloads.request_named(&mut node.context, &node.links, holdings.naming, link, ids);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}
