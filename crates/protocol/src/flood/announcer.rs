//! The sending end of the flood: batches of announcements, and the memory of them that a bitmap needs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::Entry;

use super::Feeds;
use super::custody::Custody;
use super::launch::{Launch, Passage};
use super::recents::REMEMBERED_FOR;
use crate::context::{Context, Violation};
use crate::holdings::Source;
use crate::links::Links;
use crate::short_id::in_wire_order;
use crate::uploads::Uploads;
use crate::wire::{Audience, FULL_IDS_MAX, SHORT_IDS_MAX, Selection};
use crate::{Event, Instant, LinkId, Message};

/// Beyond this many subscribers, only those with nowhere else to go are taken. Where 30% of the nodes listen the mean is
/// 6.7, and no listener then uploads more than three times the mean.
const SUBSCRIBERS_FAIR: usize = 9;
/// A subscriber that requests less than one in so many of its announcements is *idle*. It costs next to nothing, so it
/// keeps no other out: attackers could otherwise take every place for free.
const IDLE_RATIO: usize = 16;
/// That is judged by about the last so many short IDs.
const IDLE_EVIDENCE: usize = 1024;
/// A batch with fewer transactions than this is mostly framing, so it waits three intervals for more.
const BATCH_WORTHWHILE: usize = 48;
/// A batch leaves at once when it reaches this size.
const BATCH_MAX: usize = 4096;
/// How long an announcement can be answered. All links share its batch, so the memory is 2.5 MB at the peak.
const ANSWERABLE_FOR: Duration = Duration::from_secs(5);
/// A relaunch can be answered for longer, since a node that reads its links that late would otherwise get nothing out.
const RELAUNCH_ANSWERABLE_FOR: Duration = Duration::from_secs(30);
/// A new subscriber is told of this much of the past: as long as it takes to notice a dead feed and to replace it.
const RECAP: Duration = Duration::from_secs(2);

const _: () = assert!(BATCH_MAX <= SHORT_IDS_MAX, "a batch must fit a message");

#[derive(Default)]
pub(crate) struct Announcer {
    subscribers: BTreeSet<LinkId>,
    /// For the subscribers.
    everything: Batch,
    /// Its last batches, for the next subscriber.
    lately: VecDeque<(Instant, Arc<[Item]>)>,
    /// What clients submitted here, for the peers that `launch` picks.
    submissions: Batch,
    launch: Launch,
    custody: Custody,
    told: BTreeMap<LinkId, Told>,
}

#[derive(Default)]
struct Batch {
    items: Vec<Item>,
    last_sent_at: Instant,
}

struct Item {
    entry: Entry,
    /// The peer that it came from, which need not be told. None for a submission.
    sender: Option<LinkId>,
    /// Peers may have had it for so long that they have forgotten its short ID, or may have many others by that
    /// name. So they get the full one.
    needs_full_id: bool,
}

/// What has been announced to one peer.
#[derive(Default)]
struct Told {
    /// Of the announcements since the last that it answered, how many are too old to be answered, and the rest.
    forgotten: u64,
    recent: VecDeque<Announcement>,
    /// Nothing admitted before this is announced again, since a repeated short ID means a twin. A submission is in both
    /// batches, and a peer can move from the audience of one to that of the other.
    next_position: u64,
    /// Short IDs announced lately, and requested.
    announced: usize,
    taken: usize,
}

struct Announcement {
    sent_at: Instant,
    batch: Arc<[Item]>,
    /// For each name, its place in the batch.
    places: Vec<u16>,
    is_relaunch: bool,
}

impl Announcer {
    /// Takes a subscriber on, if there is room.
    pub fn subscribe(&mut self, context: &mut Context, links: &Links, link: LinkId, insists: bool, can_feed: bool) {
        let (active, room) = (self.active_subscribers(), context.config.max_subscribers);
        let is_new = !self.is_subscriber(link);
        if is_new && can_feed && active < room && (insists || active < SUBSCRIBERS_FAIR) {
            let idle = self.subscribers.iter().copied().find(|&other| self.is_idle(other) && !self.is_idle(link));
            if let Some(idle) = idle.filter(|_| self.subscribers.len() >= room) {
                self.subscribers.remove(&idle);
                context.send(idle, Message::Decline);
            }
            self.subscribers.extend((self.subscribers.len() < room).then_some(link));
        }
        context.send(link, if self.is_subscriber(link) { Message::Confirm } else { Message::Decline });
        if is_new && self.is_subscriber(link) {
            let told = self.told.entry(link).or_default();
            self.lately.iter().for_each(|(_, items)| told.announce(context, links, link, items));
        }
    }

    /// A node that can take nothing in has nothing to announce. Its subscribers would need seconds to find that out.
    pub fn dismiss_all(&mut self, context: &mut Context) {
        std::mem::take(&mut self.subscribers).into_iter().for_each(|link| context.send(link, Message::Decline));
    }

    pub fn unsubscribe(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
    }

    pub fn is_subscriber(&self, link: LinkId) -> bool {
        self.subscribers.contains(&link)
    }

    pub fn audience(&self, links: &Links) -> Audience {
        let spreads = self.subscribers.iter().any(|&link| links.get(link).is_some_and(|peer| peer.hello.listens));
        Audience { subscribers: self.active_subscribers().min(u8::MAX.into()) as u8, spreads, ..Audience::default() }
    }

    fn active_subscribers(&self) -> usize {
        self.subscribers.iter().filter(|&&link| !self.is_idle(link)).count()
    }

    /// Whether a peer subscribes, and has shown that it takes its share of the bodies.
    pub fn is_feeding(&self, link: LinkId) -> bool {
        let takes = |told: &Told| told.taken * IDLE_RATIO >= told.announced.max(IDLE_EVIDENCE);
        self.is_subscriber(link) && self.told.get(&link).is_some_and(takes)
    }

    fn is_idle(&self, link: LinkId) -> bool {
        self.told
            .get(&link)
            .is_some_and(|told| told.announced >= IDLE_EVIDENCE && told.taken * IDLE_RATIO < told.announced)
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
        self.told.remove(&link);
    }

    /// Queues a transaction that has just been admitted.
    pub fn admitted(
        &mut self,
        context: &Context,
        entry: Entry,
        source: Source,
        age: Option<Duration>,
        is_in_stuffed_slice: bool,
    ) {
        let has_audience = context.config.listens || !self.subscribers.is_empty();
        // Subscribers that lack a backlog find it by their own repair, at their own pace. Announcing it would be a storm.
        if !matches!(source, Source::CatchUp(_)) && has_audience {
            let needs_full_id = is_in_stuffed_slice
                || matches!(source, Source::Mention(_) | Source::Repair(_))
                    && age.is_none_or(|age| age > REMEMBERED_FOR);
            self.everything.items.push(Item { entry, sender: source.link(), needs_full_id });
        }
        if source == Source::Client {
            self.submissions.items.push(Item { entry, sender: None, needs_full_id: is_in_stuffed_slice });
            if context.config.first_announcements > 0 {
                self.custody.accepted(entry, context.now);
            }
        }
    }

    pub fn deadline(&self, context: &Context) -> Option<Instant> {
        [&self.everything, &self.submissions].into_iter().filter_map(|batch| batch.due_at(context)).min()
    }

    /// Sends the batches that are due.
    pub fn flush(&mut self, context: &mut Context, links: &Links, uploads: &Uploads, feeds: &Feeds) {
        while let Some(items) = self.everything.take_if_due(context) {
            // The subscribers of a clogged node can get all this elsewhere, and soon will.
            for &link in self.subscribers.iter().filter(|_| !links.is_clogged) {
                self.told.entry(link).or_default().announce(context, links, link, &items);
            }
            self.lately.push_back((context.now, items));
        }
        while let Some(items) = self.submissions.take_if_due(context) {
            let fed = if links.is_clogged { &BTreeSet::new() } else { &self.subscribers };
            for link in self.launch.targets(context, links, uploads, feeds, fed, items.len()) {
                self.told.entry(link).or_default().announce(context, links, link, &items);
            }
        }
    }

    /// Mentions the submissions that seem to have reached nobody.
    pub fn relaunch(&mut self, context: &mut Context, links: &Links, uploads: &Uploads) {
        let Some((link, entries)) = self.custody.review(context.now, links, uploads, &self.subscribers) else { return };
        let batch = entries.iter().map(|&entry| Item { entry, sender: None, needs_full_id: true }).collect();
        let places = (0..entries.len() as u16).collect();
        let announcement = Announcement { sent_at: context.now, batch, places, is_relaunch: true };
        self.told.entry(link).or_default().remember(announcement);
        context.counters.count(Event::Relaunched, entries.len());
        context.send(link, Message::Mention(entries.iter().map(|entry| entry.id).collect()));
    }

    /// How many submissions have not been sent to a peer.
    pub fn unbroadcast(&self, now: Instant, uploads: &Uploads) -> usize {
        self.custody.unbroadcast(now, uploads)
    }

    /// A peer has given up waiting for what it requested.
    pub fn cancelled(&mut self, link: LinkId) {
        self.custody.cancelled(link);
    }

    /// How long ago the announcement that a request refers to was made.
    pub fn age_of(&self, link: LinkId, skipped: u64, now: Instant) -> Duration {
        let told = self.told.get(&link);
        let recent = told.and_then(|told| told.recent.get(usize::try_from(skipped.checked_sub(told.forgotten)?).ok()?));
        recent.map_or(ANSWERABLE_FOR, |announcement| now - announcement.sent_at)
    }

    /// What a peer's bitmap asks for. Nothing, if it comes too late.
    pub fn requested(
        &mut self,
        link: LinkId,
        skipped: u64,
        selection: &Selection,
        now: Instant,
    ) -> Result<Vec<Entry>, Violation> {
        let told = self.told.entry(link).or_default();
        let Some(at) = skipped.checked_sub(told.forgotten) else {
            told.forgotten -= skipped + 1;
            return Ok(Vec::new());
        };
        let at = usize::try_from(at).ok().filter(|&at| at < told.recent.len());
        let at = at.ok_or(Violation("a request for an announcement that was never made"))?;
        let Announcement { batch, places, is_relaunch, .. } = &told.recent[at];
        let mut entries = Vec::new();
        for item in selection.apply(places.iter()).map(|&place| &batch[usize::from(place)]) {
            entries.push(item.entry);
            if item.sender.is_none() {
                self.custody.requested(&item.entry, link, now);
            }
        }
        if *is_relaunch {
            self.custody.answered(batch.iter().map(|item| &item.entry).filter(|entry| !entries.contains(entry)));
        }
        told.taken += entries.len();
        told.recent.drain(..=at);
        told.forgotten = 0;
        Ok(entries)
    }

    /// Notes an answer to an announcement of this age. Returns whether the peer is one that hears of submissions unasked.
    pub fn answered(&mut self, link: LinkId, age: Duration, now: Instant) -> bool {
        self.launch.answered(link, now - age)
    }

    pub fn tick(&mut self, now: Instant, links: &mut Links, uploads: &Uploads) -> Passage {
        // On a clogged uplink the announcement itself may take that long to arrive.
        let answerable_for = ANSWERABLE_FOR * if links.is_clogged { 3 } else { 1 };
        for (link, told) in &mut self.told {
            // Not a subscriber's, which would keep all the flood behind it in memory.
            let is_kept = |it: &Announcement| it.is_relaunch && !self.subscribers.contains(link);
            let life = |it: &Announcement| if is_kept(it) { RELAUNCH_ANSWERABLE_FOR } else { answerable_for };
            while told.recent.pop_front_if(|oldest| now - oldest.sent_at > life(oldest)).is_some() {
                told.forgotten += 1;
            }
        }
        while self.lately.pop_front_if(|(sent_at, _)| now - *sent_at >= RECAP).is_some() {}
        self.launch.tick(now, links, uploads)
    }
}

impl Batch {
    /// Counted from the batch before, so that the first transaction after a lull does not wait at all.
    fn due_at(&self, context: &Context) -> Option<Instant> {
        match self.items.len() {
            0 => None,
            1..BATCH_WORTHWHILE => Some(self.last_sent_at + 3 * context.config.batch_interval),
            BATCH_WORTHWHILE..BATCH_MAX => Some(self.last_sent_at + context.config.batch_interval),
            BATCH_MAX.. => Some(context.now),
        }
    }

    fn take_if_due(&mut self, context: &Context) -> Option<Arc<[Item]>> {
        self.due_at(context).filter(|&due_at| due_at <= context.now)?;
        self.last_sent_at = context.now;
        Some(self.items.drain(..self.items.len().min(BATCH_MAX)).collect())
    }
}

impl Told {
    fn announce(&mut self, context: &mut Context, links: &Links, link: LinkId, items: &Arc<[Item]>) {
        let Some(peer) = links.get(link) else { return };
        let told_before = self.next_position;
        let Some(last) = items.last().filter(|last| last.entry.position >= told_before) else { return };
        self.next_position = last.entry.position + 1;
        let is_news = |item: &Item| item.entry.position >= told_before && item.sender != Some(link);
        let news = |needs_full_id: bool| {
            let news =
                items.iter().enumerate().filter(move |(_, item)| is_news(item) && item.needs_full_id == needs_full_id);
            news.map(|(place, item)| (place, &item.entry))
        };
        let stale: Vec<_> = news(true).map(|(place, entry)| (entry.id, place as u16)).collect();
        for (ids, places) in stale.chunks(FULL_IDS_MAX).map(|chunk| chunk.iter().copied().unzip()) {
            self.remember(Announcement { sent_at: context.now, batch: items.clone(), places, is_relaunch: false });
            context.send(link, Message::Mention(ids));
        }
        let named = news(false).map(|(place, entry)| (peer.hello.naming.short_id(&entry.id), place as u16));
        let (short_ids, places) = in_wire_order(named);
        if !short_ids.is_empty() {
            self.remember(Announcement { sent_at: context.now, batch: items.clone(), places, is_relaunch: false });
            context.send(link, Message::Announce(short_ids));
        }
    }

    fn remember(&mut self, announcement: Announcement) {
        self.announced += announcement.places.len();
        if self.announced > 16 * IDLE_EVIDENCE {
            (self.announced, self.taken) = (self.announced / 2, self.taken / 2);
        }
        self.recent.push_back(announcement);
    }
}
