//! The flood: cheap, fast, and allowed to miss.
//!
//! A node hears of each transaction from two feeds of its own choosing, however many links it has. That is why the cost
//! does not grow with the links, and why no number of inbound peers can capture a node. What the flood misses, the
//! repair finds.

mod announcer;
mod feeds;
mod launch;
mod settling;

use std::collections::BTreeMap;

use crate::context::Context;
use crate::downloads::{Downloads, Purpose};
use crate::holdings::Holdings;
use crate::links::Links;
use crate::wire::{Lane, Selection};
use crate::{Event, LinkId, Message, Pool, ShortId};
pub(crate) use announcer::Announcer;
pub(crate) use feeds::Feeds;
pub(crate) use settling::Settling;

/// The receiving end of the flood: it turns announcements into requests.
#[derive(Default)]
pub(crate) struct Requester {
    /// For each link, the announcements that have needed no answer since the last that did.
    skipped: BTreeMap<LinkId, u64>,
}

impl Requester {
    /// Requests what is new in an announcement.
    pub fn announced(
        &mut self,
        context: &mut Context,
        (links, holdings, downloads): (&Links, &mut Holdings<impl Pool>, &mut Downloads),
        link: LinkId,
        short_ids: &[ShortId],
    ) {
        let now = context.now;
        let Some(mut request) = downloads.begin(now, link, Purpose::Flood, short_ids.len()) else {
            return self.ignore(context, link, short_ids);
        };
        let selection = Selection::of(short_ids.iter().map(|&short_id| {
            holdings.span().contains(short_id.slice)
                && !holdings.recognises(short_id, now)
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
