//! The one record of what is on its way.
//!
//! A body that comes twice costs as much as a hundred announcements. So the flood, the repair and the search for
//! parents all claim a transaction here, under its short ID, before they request it, and only the first claim wins. The
//! next is remembered as a fallback, in case the winner does not deliver.
//!
//! But anyone can grind a *twin*: another transaction with the same short ID. So a claim shows only that the transaction
//! is likely to come, and those who know by more than a short ID that it is lacking wait for one claim only. A trade
//! [waits for the first that it meets](crate::deferrals), and a child for one that was made before it was parked. Then they
//! request it whoever has claimed it, so renewing a claim renews nothing.
//!
//! A peer answers the requests of each lane in order, so one timer for each lane is enough. It is wound up in full when
//! a request ends, and otherwise only in proportion to the bytes that come. A peer that announces and then withholds or
//! trickles can therefore delay a transaction by one spell of patience, and no more. One that keeps just above a
//! trickle is late, so it loses its rank, and then its requests as soon as a better peer offers the same.
//!
//! A peer that announces what does not exist takes up room here. Each rank may fill only its share of the table, and
//! beyond that a peer has just its own credit.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::context::{Context, HashMap, Violation};
use crate::deferrals::Deferrals;
use crate::links::Links;
use crate::standing::{PROMPT, Rank};
use crate::uploads::{REQUESTED_MAX, REQUESTS_MAX};
use crate::wire::{ExchangeId, Lane, Naming, SHORT_IDS_MAX};
use crate::{Event, Instant, LinkId, Message, ShortId};

/// Slower than this is a trickle.
const BYTES_PER_SECOND_MIN: f64 = 32.0 * 1024.0;
/// And slower than this is late.
const BYTES_PER_SECOND_PROMPT: f64 = 256.0 * 1024.0;
/// How late a request must be to be given up for a better peer's offer of the same.
const OUTBID_AFTER: Duration = Duration::from_secs(1);
const OUTBID_AFTER_CONGESTED: Duration = Duration::from_secs(2);
/// How many of a late request's claims are looked at, to see whether another peer has offered the same.
const CONTEST_SAMPLES: usize = 16;
/// A live request that is older than this has lost to the repair, however steadily the peer is working on it.
const LIVE_AGE_MAX: Duration = Duration::from_secs(5);
/// For each rank, how many transactions may be on their way from all peers together. They cost 100 B each.
const DOWNLOADS_MAX: [usize; Rank::COUNT] = [16_384, 32_768, 65_536, 98_304, 262_144];

/// Why something was requested.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Flood,
    Mention,
    /// A parent.
    Named,
    /// Another peer failed to send it.
    Fallback,
    Trade(ExchangeId),
}

pub(crate) struct Downloads {
    claims: HashMap<ShortId, Download>,
    /// Only lanes with open requests.
    lanes: BTreeMap<(LinkId, Lane), Queue>,
    deferrals: Deferrals,
    last_serial: u64,
}

/// Either link may be [`LinkId::NOBODY`].
struct Download {
    /// The request that it is part of.
    serial: u64,
    /// The peer whose announcement it answers.
    announcer: LinkId,
    /// Another peer that has it: the first to say so, or the last of a high rank.
    fallback: LinkId,
}

#[derive(Default)]
struct Queue {
    requests: VecDeque<Request>,
    /// The time up to which the peer has done its part. `None` once the open requests have all been given up.
    content_until: Option<Instant>,
    /// The same by the higher standard, and by the bytes alone.
    prompt_until: Instant,
}

/// The transactions that are asked of one peer in one message.
pub(crate) struct Request {
    link: LinkId,
    serial: u64,
    rank: Rank,
    purpose: Purpose,
    /// In order, once it is sent.
    short_ids: Vec<ShortId>,
    /// It stays in its queue all the same, since the peer will still end it.
    is_given_up: bool,
    /// How many more bodies the peer may send for it.
    expected: usize,
    /// How many of its claims still stand.
    claimed: usize,
    sent_at: Instant,
}

impl Request {
    pub fn len(&self) -> usize {
        self.short_ids.len()
    }

    pub fn is_empty(&self) -> bool {
        self.short_ids.is_empty()
    }

    /// Whether a sound outbound peer of higher rank has offered what is still to come.
    fn is_contested(&self, claims: &HashMap<ShortId, Download>, links: &Links, now: Instant) -> bool {
        let samples = self.short_ids.iter().step_by(self.len().div_ceil(CONTEST_SAMPLES).max(1));
        let mut downloads = samples.filter_map(|short_id| claims.get(short_id));
        let rank = links.rank(self.link, now).max(Rank::Familiar);
        downloads.any(|download| download.serial == self.serial && links.rank(download.fallback, now) > rank)
    }

    fn forget_fallbacks(&self, claims: &mut HashMap<ShortId, Download>) {
        for short_id in &self.short_ids {
            if let Some(download) = claims.get_mut(short_id).filter(|it| it.serial == self.serial) {
                download.fallback = LinkId::NOBODY;
            }
        }
    }
}

impl Queue {
    /// A backlog is meant to take its time, so it is judged by its pace.
    fn delay(&self, lane: Lane, now: Instant) -> Duration {
        let oldest = self.requests.front().map_or(now, |request| request.sent_at);
        now - if lane == Lane::Live { oldest } else { self.prompt_until }
    }
}

impl Downloads {
    pub fn new(context: &mut Context) -> Self {
        let (lanes, deferrals) = Default::default();
        Self { claims: HashMap::with_hasher(context.new_hasher()), lanes, deferrals, last_serial: 0 }
    }

    pub fn len(&self) -> usize {
        self.claims.len()
    }

    /// The serial number of the latest request.
    pub fn last_serial(&self) -> u64 {
        self.last_serial
    }

    /// Whether the child that a peer has sent is to go on waiting for a parent by this name. It does for a request up to
    /// the serial number `last`, and for any while that peer has yet to answer for some parent.
    pub fn is_on_its_way(&self, short_id: &ShortId, last: u64, sender: LinkId) -> bool {
        let is_asked = |queue: &Queue| queue.requests.iter().any(|it| it.purpose == Purpose::Named && !it.is_given_up);
        let claim = self.claims.get(short_id);
        claim.is_some_and(|claim| claim.serial <= last || self.lanes.get(&(sender, Lane::Live)).is_some_and(is_asked))
    }

    /// How long the oldest live request to a peer has been open.
    pub fn live_delay(&self, link: LinkId, now: Instant) -> Duration {
        self.lanes.get(&(link, Lane::Live)).map_or(Duration::ZERO, |queue| queue.delay(Lane::Live, now))
    }

    /// Whether a peer is keeping the node waiting for longer than a sound one would.
    pub fn is_late(&self, links: &Links, link: LinkId, lane: Lane, now: Instant) -> bool {
        self.lanes.get(&(link, lane)).is_some_and(|queue| queue.delay(lane, now) > links.round_trip(link) + PROMPT)
    }

    /// How many requests a peer has open, and how many transactions it may yet send for them.
    pub fn owed(&self, link: LinkId) -> (usize, usize) {
        let open = self.lanes.range((link, Lane::Live)..=(link, Lane::Bulk)).flat_map(|(_, queue)| &queue.requests);
        open.fold((0, 0), |(requests, sum), open| (requests + 1, sum + open.expected))
    }

    /// Starts a request for up to `count` transactions, unless the peer or this node has too many open already.
    pub fn begin(
        &mut self,
        now: Instant,
        links: &Links,
        link: LinkId,
        purpose: Purpose,
        count: usize,
    ) -> Option<Request> {
        let (peer, (requests, owed)) = (links.get(link)?, self.owed(link));
        let (rank, owed) = (peer.rank(now), owed + count);
        // What a peer still owes of requests that were given up is in no table, but has to be remembered too.
        let share = DOWNLOADS_MAX[rank as usize];
        let has_room = self.claims.len() + count <= share && owed <= share
            || self.claims.len() + count <= DOWNLOADS_MAX[Rank::Proven as usize] && owed <= peer.standing.credit(now);
        self.last_serial += 1;
        (requests < REQUESTS_MAX && owed <= REQUESTED_MAX && has_room).then(|| Request {
            link,
            serial: self.last_serial,
            rank,
            purpose,
            short_ids: vec![],
            is_given_up: false,
            expected: 0,
            claimed: 0,
            sent_at: now,
        })
    }

    /// Adds a transaction to the request and returns true, unless it is left to another.
    ///
    /// A peer that names the same short ID twice means two transactions, so then both are requested.
    pub fn claim(&mut self, request: &mut Request, short_id: ShortId) -> bool {
        let announcer = if request.purpose == Purpose::Flood { request.link } else { LinkId::NOBODY };
        let first = Download { serial: request.serial, announcer, fallback: LinkId::NOBODY };
        let download = self.claims.entry(short_id).or_insert(first);
        let won = download.serial == request.serial
            || match request.purpose {
                Purpose::Flood => download.announcer == announcer,
                Purpose::Mention | Purpose::Fallback => false,
                Purpose::Named => true,
                Purpose::Trade(_) => !self.deferrals.defers(request.link, short_id, download.serial, request.sent_at),
            };
        // Announcing costs a peer nothing, whereas a trade was this node's own choice.
        let displaces = request.rank >= if request.purpose == Purpose::Flood { Rank::Proven } else { Rank::Chosen };
        if won {
            request.short_ids.push(short_id);
        } else if download.fallback == LinkId::NOBODY || displaces {
            download.fallback = request.link;
        }
        won
    }

    /// Sends the message that asks for what was claimed, and starts waiting.
    pub fn send(&mut self, context: &mut Context, mut request: Request, lane: Lane, message: Message) {
        let queue = self.lanes.entry((request.link, lane)).or_default();
        request.short_ids.sort_unstable();
        if queue.requests.is_empty() {
            queue.prompt_until = context.now;
        }
        queue.content_until.get_or_insert(context.now);
        (request.expected, request.claimed) = (request.len(), request.len());
        context.send(request.link, message);
        queue.requests.push_back(request);
    }

    /// Requests some parents that are not [on their way](Self::is_on_its_way). Returns how many that is.
    pub fn request_named(
        &mut self,
        context: &mut Context,
        links: &Links,
        naming: Naming,
        link: LinkId,
        mut ids: Vec<TransactionId>,
    ) -> usize {
        let Some(mut request) = self.begin(context.now, links, link, Purpose::Named, ids.len()) else { return 0 };
        ids.sort_unstable();
        ids.retain(|id| self.claim(&mut request, naming.short_id(id)));
        let count = ids.len();
        if count > 0 {
            self.send(context, request, Lane::Live, Message::WantExactly(ids));
        }
        count
    }

    /// Accounts for a parcel, and says what it was requested for.
    pub fn parcel(
        &mut self,
        now: Instant,
        link: LinkId,
        lane: Lane,
        transactions: &[Transaction],
        short_ids: &[ShortId],
    ) -> Result<Purpose, Violation> {
        let unrequested = Violation("transactions that were not requested");
        let Some(queue) = self.lanes.get_mut(&(link, lane)) else { return Err(unrequested) };
        let Some(request) = queue.requests.front_mut() else { return Err(unrequested) };
        request.expected = request.expected.checked_sub(transactions.len()).ok_or(unrequested)?;
        let bytes: usize = transactions.iter().map(Transaction::size).sum();
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        queue.content_until = queue.content_until.map(|until| (until + earned).min(now));
        let earned = Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_PROMPT);
        queue.prompt_until = now.min(queue.prompt_until + earned);
        for short_id in short_ids {
            let download = self.claims.remove(short_id);
            if download.is_some_and(|download| download.serial == request.serial) {
                request.claimed -= 1;
            } else if request.short_ids.binary_search(short_id).is_err() {
                return Err(Violation("another transaction than was requested"));
            }
        }
        Ok(request.purpose)
    }

    /// The peer has sent all that it will for the lane's oldest request. Returns whether that was at least half.
    pub fn end_request(&mut self, context: &mut Context, links: &Links, link: LinkId, lane: Lane) -> bool {
        let Some(queue) = self.lanes.get_mut(&(link, lane)) else { return true };
        let ended = queue.requests.pop_front().filter(|request| !request.is_given_up);
        let is_honoured = ended.as_ref().is_none_or(|request| 2 * request.expected <= request.len());
        queue.content_until = queue.content_until.map(|_| context.now);
        if queue.requests.is_empty() {
            self.lanes.remove(&(link, lane));
        }
        self.fall_back(
            context,
            links,
            ended.filter(|request| request.claimed > 0).map(|request| (request.serial, request.short_ids)),
        );
        is_honoured
    }

    /// Gives up on the peers that are too slow, and returns them with the purposes of what they owed.
    pub fn tick(&mut self, context: &mut Context, links: &Links) -> Vec<(LinkId, Purpose)> {
        let (mut stalled, mut given_up, now) = (Vec::new(), Vec::new(), context.now);
        for (&(link, lane), queue) in &mut self.lanes {
            let open = || queue.requests.iter().filter(|request| !request.is_empty() && !request.is_given_up);
            let oldest = open().next();
            let is_stale = lane == Lane::Live && oldest.is_some_and(|it| context.now - it.sent_at > LIVE_AGE_MAX);
            let is_late = queue.content_until.is_some_and(|until| context.now - until >= links.patience(link));
            // Two tricklers are enough to make a node think its line congested, so that may only put this off.
            let outbid_after = if links.is_congested { OUTBID_AFTER_CONGESTED } else { OUTBID_AFTER };
            let is_outbid = !links.is_overloaded
                && queue.delay(lane, now) > links.round_trip(link) + outbid_after
                && open().any(|request| request.is_contested(&self.claims, links, now));
            if is_late || is_outbid || is_stale && !links.is_congested {
                queue.content_until = None;
                context.counters.count(Event::DownloadStalled, 1);
                context.send(link, Message::Cancel(lane));
                for request in queue.requests.iter_mut().filter(|request| !request.is_given_up) {
                    request.is_given_up = true;
                    stalled.push((link, request.purpose));
                    // A backlog must not come by the live lane, so it is left to the next trade.
                    if lane == Lane::Bulk {
                        request.forget_fallbacks(&mut self.claims);
                    }
                    given_up.push((request.serial, request.short_ids.clone()));
                }
            }
        }
        self.fall_back(context, links, given_up);
        self.deferrals.tick(now);
        // A catch-up can leave the table a hundred times larger than the flood needs.
        if self.claims.capacity() > SHORT_IDS_MAX && self.claims.len() < self.claims.capacity() / 16 {
            self.claims.shrink_to(2 * self.claims.len());
        }
        stalled.dedup();
        stalled
    }

    /// Call this after `links` has forgotten the link.
    pub fn link_down(&mut self, context: &mut Context, links: &Links, link: LinkId) {
        self.deferrals.link_down(link);
        let queues = [Lane::Live, Lane::Bulk].map(|lane| self.lanes.remove(&(link, lane)));
        let requests = queues.into_iter().flatten().flat_map(|queue| queue.requests);
        self.fall_back(context, links, requests.map(|request| (request.serial, request.short_ids)));
    }

    /// Asks the next peer for whatever these requests did not bring. Where there is none, it is left to the repair.
    fn fall_back(&mut self, context: &mut Context, links: &Links, over: impl IntoIterator<Item = (u64, Vec<ShortId>)>) {
        let mut by_link = BTreeMap::<LinkId, Vec<ShortId>>::new();
        for (serial, short_ids) in over {
            for short_id in short_ids {
                let Entry::Occupied(claim) = self.claims.entry(short_id) else { continue };
                if claim.get().serial == serial {
                    by_link.entry(claim.remove().fallback).or_default().push(short_id);
                }
            }
        }
        for (link, mut wanted) in by_link.into_iter().filter(|&(link, _)| links.get(link).is_some()) {
            wanted.sort_unstable();
            for wanted in wanted.chunks(SHORT_IDS_MAX) {
                let Some(mut request) = self.begin(context.now, links, link, Purpose::Fallback, wanted.len()) else {
                    break;
                };
                let claimed = wanted.iter().copied().filter(|&short_id| self.claim(&mut request, short_id)).collect();
                self.send(context, request, Lane::Live, Message::Want(claimed));
            }
        }
    }
}
