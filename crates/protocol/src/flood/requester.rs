//! The receiving end of the flood: from announcements to requests.
//!
//! Short IDs are so narrow that one in a few thousand matches another transaction's. That is harmless as long as the
//! peer that brought the first goes on to announce the second, which a feed does: a peer names each transaction once,
//! so when it repeats a short ID it means a twin. The few twins that slip through are left to the repair.

use std::collections::BTreeMap;

use super::recents::{Recents, Recollection};
use crate::context::Context;
use crate::downloads::{Downloads, Purpose};
use crate::links::Links;
use crate::wire::{Lane, Selection};
use crate::{Event, Instant, LinkId, Message, ShortId, Stretch};

pub(crate) struct Requester {
    recents: Recents,
    /// For each link, the announcements that have needed no answer since the last that did.
    skipped: BTreeMap<LinkId, u64>,
}

impl Requester {
    pub fn new(context: &mut Context) -> Self {
        Self { recents: Recents::new(context.new_hasher(), context.now), skipped: BTreeMap::new() }
    }

    /// The node has got a transaction. Returns whether it has lately had another, or the same, by that name.
    pub fn arrived(&mut self, now: Instant, short_id: ShortId, announcer: Option<LinkId>) -> bool {
        self.recents.add(short_id, announcer, now)
    }

    /// Requests what is new in an announcement, and within the `span` of time that the node takes.
    pub fn announced(
        &mut self,
        context: &mut Context,
        (links, downloads): (&Links, &mut Downloads),
        (link, short_ids): (LinkId, &[ShortId]),
        span: Stretch,
    ) {
        let Some(mut request) = downloads.begin(context.now, link, Purpose::Flood, short_ids.len()) else {
            return self.ignore(context, link, short_ids);
        };
        let selection = Selection::of(short_ids.iter().map(|&short_id| {
            span.contains(short_id.slice)
                && self.recents.recall(short_id, link) != Recollection::Known
                && downloads.claim(&mut request, short_id)
        }));
        if request.is_empty() {
            *self.skipped.entry(link).or_default() += 1;
        } else {
            let skipped = self.skipped.remove(&link).unwrap_or(0);
            downloads.send(context, links, request, Lane::Live, Message::Request { skipped, selection });
        }
    }

    /// Leaves an announcement to the repair.
    pub fn ignore(&mut self, context: &mut Context, link: LinkId, short_ids: &[ShortId]) {
        context.counters.count(Event::AnnouncementSkipped, short_ids.len());
        *self.skipped.entry(link).or_default() += 1;
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.skipped.remove(&link);
    }
}
