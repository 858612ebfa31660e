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
/// The same on all links together, in 1 MB. Beyond it, the link with the most loses its oldest.
const ALL_DEFERRED_IDS_MAX: usize = 4 * DEFERRED_IDS_MAX;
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
    deferred: VecDeque<(Instant, Names)>,
    /// The names in those, together.
    deferred_ids: usize,
}

/// The transactions in an announcement.
pub(crate) enum Names {
    Short(Vec<ShortId>),
    /// Those of a mention.
    Full(Vec<TransactionId>),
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
    pub fn announced(&mut self, node: &mut Node<impl Pool>, link: LinkId, mut names: Names, hearing: Hearing) {
        let is_welcome = match (hearing, &names) {
            (Hearing::NoRoom, _) => false,
            (Hearing::Feed, Names::Short(_)) => true,
            (Hearing::Unasked, Names::Short(_)) => node.charge(link, names.len() * price::SHORT_ID),
            (_, Names::Full(_)) => node.charge(link, names.len() * price::LOOK_UP),
        };
        if !is_welcome {
            node.context.counters.count(Event::AnnouncementSkipped, names.len());
            names = Names::Short(Vec::new());
        }
        let unanswered = self.links.entry(link).or_default();
        let has_names = names.len() > 0;
        unanswered.defer(node.context.now, names);
        while unanswered.deferred.len() > DEFERRED_MAX || unanswered.deferred_ids > DEFERRED_IDS_MAX {
            unanswered.skip_oldest(&mut node.context);
        }
        self.answer_due(node, link, hearing == Hearing::Feed);
        if has_names && !self.links[&link].deferred.is_empty() {
            self.make_room(&mut node.context);
        }
    }

    fn make_room(&mut self, context: &mut Context) {
        while self.links.values().map(|unanswered| unanswered.deferred_ids).sum::<usize>() > ALL_DEFERRED_IDS_MAX
            && let Some(fullest) = self.links.values_mut().max_by_key(|unanswered| unanswered.deferred_ids)
        {
            fullest.skip_oldest(context);
        }
    }

    pub fn tick(&mut self, node: &mut Node<impl Pool>) {
        let waiting = self.links.iter().filter(|(_, unanswered)| !unanswered.deferred.is_empty());
        for link in waiting.map(|(&link, _)| link).collect::<Vec<_>>() {
            self.answer_due(node, link, false);
        }
    }

    fn answer_due(&mut self, node: &mut Node<impl Pool>, link: LinkId, is_feed: bool) {
        let now = node.context.now;
        let Some(standing) = node.links.get(link).map(|peer| peer.standing) else { return };
        let is_behind = node.downloads.live_delay(link, now) > DEFERRAL + node.links.round_trip(link);
        let is_on_trial = standing.letdowns(now) > 0 && standing.is_in_arrears(now);
        while let Some(names) = self.links.get_mut(&link).and_then(|unanswered| {
            unanswered.take_oldest_if(|since, names| {
                let owed = || node.downloads.owed(link).1;
                is_feed
                    || now - since >= DEFERRAL && !is_behind && (!is_on_trial || owed() == 0)
                    || owed() + names.len() <= standing.credit(now)
            })
        }) {
            self.answer(node, link, &names, is_feed);
        }
    }

    /// Requests what is new in an announcement.
    fn answer(&mut self, node: &mut Node<impl Pool>, link: LinkId, names: &Names, is_feed: bool) {
        let Node { context, links, holdings, downloads, .. } = node;
        let Unanswered { skipped, known, .. } = self.links.entry(link).or_default();
        // Only a feed has cause to mention anything. What any other peer does could as well have been announced, and
        // is passed on as cheaply.
        let purpose = if is_feed && matches!(names, Names::Full(_)) { Purpose::Mention } else { Purpose::Flood };
        let Some(mut request) = downloads.begin(context.now, links, link, purpose, names.len()) else {
            context.counters.count(Event::AnnouncementSkipped, names.len());
            *skipped += 1;
            return;
        };
        let span = holdings.span();
        let mut claim = |short_id: ShortId| span.contains(short_id.slice) && downloads.claim(&mut request, short_id);
        let selection = match names {
            Names::Short(short_ids) => {
                let recalled = short_ids.iter().zip(self.recents.recall(short_ids, link));
                Selection::of(recalled.map(|(&short_id, it)| it != Recollection::Known && claim(short_id)))
            }
            Names::Full(ids) => {
                Selection::of(ids.iter().map(|id| holdings.has(id) == Ok(false) && claim(holdings.naming.short_id(id))))
            }
        };
        *known += if is_feed { 0 } else { names.len() };
        // A mention may be a relaunch, whose sender goes on until it is told that there is no need.
        let is_mention = matches!(names, Names::Full(ids) if !ids.is_empty());
        if request.is_empty() && *known < KNOWN_MAX && !is_mention {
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

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

impl Unanswered {
    fn defer(&mut self, now: Instant, names: Names) {
        self.deferred_ids += names.len();
        self.deferred.push_back((now, names));
    }

    fn take_oldest_if(&mut self, is_due: impl FnOnce(Instant, &Names) -> bool) -> Option<Names> {
        let (_, names) = self.deferred.pop_front_if(|(since, names)| is_due(*since, names))?;
        self.deferred_ids -= names.len();
        Some(names)
    }

    fn skip_oldest(&mut self, context: &mut Context) {
        if let Some(names) = self.take_oldest_if(|_, _| true) {
            context.counters.count(Event::AnnouncementSkipped, names.len());
            self.skipped += 1;
        }
    }
}

impl Names {
    fn len(&self) -> usize {
        match self {
            Self::Short(short_ids) => short_ids.len(),
            Self::Full(ids) => ids.len(),
        }
    }
}
