//! The receiving end of the flood: from announcements to requests.
//!
//! Short IDs are so narrow that one in a few thousand matches another transaction's. That is harmless as long as the
//! peer that brought the first goes on to announce the second, which a feed does: a peer names each transaction once,
//! so when it repeats a short ID it means a twin. The few twins that slip through are left to the repair.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use super::recents::{REMEMBERED_FOR, Recents, Recollection};
use crate::context::Context;
use crate::downloads::Purpose;
use crate::holdings::Source;
use crate::node::Node;
use crate::wire::{Lane, Selection};
use crate::{Event, LinkId, Message, Pool, ShortId};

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
    pub fn arrived(
        &mut self,
        node: &Node<impl Pool>,
        short_id: ShortId,
        source: Source,
        announcer: Option<LinkId>,
    ) -> bool {
        // Nobody announces history by short ID, and there is so much of it that it would crowd out the present.
        let age = Duration::from_millis(node.clock.unix_ms().saturating_sub(short_id.slice.start_ms()));
        let is_history = matches!(source, Source::CatchUp(_)) && age > 2 * REMEMBERED_FOR;
        !is_history && self.recents.add(short_id, announcer, node.context.now)
    }

    /// Requests what is new in an announcement. Without room, that is left to the repair.
    pub fn announced(&mut self, node: &mut Node<impl Pool>, link: LinkId, short_ids: &[ShortId], has_room: bool) {
        let Node { context, holdings, downloads, .. } = node;
        let skipped = self.skipped.entry(link).or_default();
        let Some(mut request) =
            downloads.begin(context.now, link, Purpose::Flood, short_ids.len()).filter(|_| has_room)
        else {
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
        if request.is_empty() {
            *skipped += 1;
        } else {
            let message = Message::Request { skipped: std::mem::take(skipped), selection };
            downloads.send(context, request, Lane::Live, message);
        }
    }

    /// Requests what the node lacks of a mention.
    pub fn mentioned(&self, node: &mut Node<impl Pool>, link: LinkId, mut ids: Vec<TransactionId>) {
        let holdings = &mut node.holdings;
        ids.retain(|id| !holdings.is_full() && holdings.span().contains(id.slice()) && !holdings.has(id));
        node.downloads.request_named(&mut node.context, holdings.naming, link, ids);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.skipped.remove(&link);
    }
}
