//! The answering end of exchanges, and of every other question that needs a search of the pool.
//!
//! When few nodes hold a backlog, everyone asks them at once, and a node that served them all would finish none for a
//! long time. So it serves history to a few peers at a time and refuses the rest, who soon find it at those few.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::{Entry, Slice};

use super::difference::{Decoder, Elements, Progress};
use super::paging::Paging;
use super::queue::Queue;
use super::{BACKLOG_MIN, EXCHANGES_PER_PEER_MAX, SMALL_REPAIR_MAX};
use crate::context::Violation;
use crate::effort::price;
use crate::node::Node;
use crate::short_id::in_wire_order;
use crate::wire::{Answer, Claim, Description, ExchangeId, Lane, Naming, Question, SHORT_IDS_MAX};
use crate::{Event, Instant, LinkId, Message, Pool, Salt, Stretch, Unreadable};

/// The peers that are served a backlog at one time.
const CATCHING_UP_MAX: usize = 8;
/// With so many transactions waiting to be sent, which is 20 MB, more would only take memory. Those peers then get one
/// trade at a time.
const QUEUED_ENOUGH: usize = 50_000;
/// One of them loses its place to another that asks, if it leaves an offer or a parcel lying for this long.
const DAWDLING_MAX: Duration = Duration::from_secs(2);
/// A trade whose next step does not come in this time is forgotten. In a congested network the asker waits as long.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The transactions that all open trades together may be about, in 3 MB. Beyond it, the peer that holds most loses a trade.
const HELD_MAX: usize = 240_000;

#[derive(Default)]
pub(crate) struct Responder {
    trades: BTreeMap<(LinkId, ExchangeId), (Instant, Trade)>,
    queue: Queue,
    paging: Paging,
}

/// A trade that waits for the asker.
///
/// Anyone can open one and leave it lying. So it keeps only a number for each transaction, a seventh of its entry, and
/// the next step reads the entries again.
enum Trade {
    Decoding(Snapshot, Box<Decoder>),
    /// With the least stretch that covers the offer, and the position in the pool of each of its members.
    Offered(Stretch, Vec<u64>),
}

/// The stretch as it was when the trade opened. Sketches of a set that changed between rounds would not add up.
struct Snapshot {
    stretch: Stretch,
    salt: Salt,
    claim: Claim,
    /// The positions in the pool of what may be offered, in order.
    offerable: Vec<u64>,
    their_count: u64,
    /// Where to begin if there are more than one offer can name.
    page_start: usize,
}

/// The peer that asks, and how it wants things named.
#[derive(Clone, Copy)]
pub(crate) struct Asker {
    pub link: LinkId,
    pub naming: Naming,
    pub fingerprint_salt: Salt,
}

impl Responder {
    pub fn ask(
        &mut self,
        node: &mut Node<impl Pool>,
        asker: Asker,
        exchange: ExchangeId,
        question: Question,
    ) -> Result<(), Violation> {
        let trade = self.trades.remove(&(asker.link, exchange)).map(|(_, trade)| trade);
        let (answer, next) = match (question, trade) {
            (Question::Take { lane, selection }, trade) => {
                let taken = match trade {
                    Some(Trade::Offered(stretch, offered)) => {
                        let mut positions: Vec<_> = selection.apply(offered.into_iter()).collect();
                        positions.sort_unstable();
                        // Not charged for: it happens once in a trade, and honest heals could not afford it.
                        read_again(node, stretch, &positions, |_| true).unwrap_or_default()
                    }
                    _ => Vec::new(),
                };
                if lane == Lane::Live && taken.len() > SMALL_REPAIR_MAX {
                    return Err(Violation("a backlog requested in the live lane"));
                }
                return node.uploads.serve(&mut node.context, asker.link, lane, taken);
            }
            (Question::Survey(stretch), _) if may_open(node, asker, stretch, stretch.parts().len()) => {
                (survey(node, asker, stretch), None)
            }
            (Question::Trade { stretch, salt, description }, _) if may_open(node, asker, stretch, 1) => {
                self.open(node, asker, stretch, salt, description)
            }
            (Question::Syndromes(syndromes), Some(Trade::Decoding(snapshot, mut decoder)))
                if node.charge(asker.link, snapshot.offerable.len() + syndromes.len() * price::SYNDROME) =>
            {
                let progress = decoder.advance(&syndromes).ok_or(Violation("other syndromes than were asked for"))?;
                proceed(node, asker, snapshot, decoder, progress)
            }
            _ => (Answer::Refusal, None),
        };
        self.trades.extend(next.map(|trade| ((asker.link, exchange), (node.context.now, trade))));
        self.make_room();
        node.context.send(asker.link, Message::Reply { exchange, answer });
        Ok(())
    }

    /// Serves the transactions that a peer names, in order, by some `key` of their entries.
    pub fn look_up<K: Ord>(
        &mut self,
        node: &mut Node<impl Pool>,
        link: LinkId,
        mut wanted: Vec<(Slice, K)>,
        key: impl Fn(&Entry) -> K,
    ) -> Result<(), Violation> {
        wanted.sort_unstable();
        let mut found = Vec::new();
        for group in wanted.chunk_by(|one, next| one.0 == next.0) {
            let slice = Stretch::of_slice(group[0].0);
            let size = node.charge(link, price::STRETCH).then(|| node.holdings.admitted_count(slice) as usize);
            if !size.is_some_and(|size| node.charge(link, size)) {
                break;
            }
            // One body for each name, and the latest if two share it: that is the one which was announced lately.
            let mut matches = vec![None::<Entry>; group.len()];
            let read = node.holdings.for_each_entry(slice, |entry| {
                let key = key(&entry);
                let Ok(place) = group.binary_search_by(|(_, wanted)| wanted.cmp(&key)) else { return };
                if matches[place].is_none_or(|earlier| earlier.position < entry.position) {
                    matches[place] = Some(entry);
                }
            });
            let Ok(()) = read else { break };
            found.extend(matches.into_iter().flatten());
        }
        node.uploads.serve(&mut node.context, link, Lane::Live, found)
    }

    pub fn tick(&mut self, now: Instant) {
        self.trades.retain(|_, (since, _)| now - *since < STEP_TIMEOUT);
        self.queue.tick(now);
    }

    fn open(
        &mut self,
        node: &mut Node<impl Pool>,
        asker: Asker,
        stretch: Stretch,
        salt: Salt,
        description: Description,
    ) -> Step {
        let admitted = node.holdings.admitted_count(stretch);
        let is_backlog = admitted.saturating_sub(description.count) > BACKLOG_MIN as u64;
        // The stretch may have grown since it was claimed, but a far larger one should have been surveyed first.
        let is_too_wide = stretch.width() > 1 && admitted > 2 * SHORT_IDS_MAX as u64;
        // An asker that timed out has forgotten trades that are still remembered here.
        let open = self.trades.range((asker.link, ExchangeId(0))..=(asker.link, ExchangeId(u16::MAX))).count();
        if is_too_wide || open >= 2 * EXCHANGES_PER_PEER_MAX || is_backlog && !self.find_place(node, asker) {
            return (Answer::Refusal, None);
        }
        if !node.charge(asker.link, admitted as usize + description.syndromes.len() * price::SYNDROME) {
            return (Answer::Refusal, None);
        }
        // There is no room for two that are each too large, so the older goes before the newer takes its memory.
        self.trades.retain(|_, (_, trade)| trade.len().min(admitted as usize) <= HELD_MAX);
        let (mut elements, mut offerable) =
            (Vec::with_capacity(admitted as usize), Vec::with_capacity(admitted as usize));
        let read = node.holdings.for_each_entry(stretch, |entry| {
            elements.push(salt.element(&entry.id));
            offerable.push(entry.position);
        });
        let Ok(()) = read else { return (Answer::Refusal, None) };
        offerable.retain(|&position| !node.holdings.is_held_back(position));
        offerable.sort_unstable();
        let page_start = match offerable.len() > SHORT_IDS_MAX {
            true => self.paging.turn(asker.link, stretch.start, description.count as usize, node.context.now),
            false => 0,
        };
        let snapshot = Snapshot {
            stretch,
            salt,
            claim: node.holdings.overview(stretch).claim(&asker.fingerprint_salt),
            offerable,
            their_count: description.count,
            page_start,
        };
        let (decoder, progress) = Decoder::start(Elements::new(elements), &description);
        proceed(node, asker, snapshot, Box::new(decoder), progress)
    }

    fn find_place(&mut self, node: &mut Node<impl Pool>, asker: Asker) -> bool {
        let now = node.context.now;
        let moving = self.trades.iter().filter(|(_, (since, _))| now - *since < DAWDLING_MAX);
        let about_to_be_served = moving.filter(|(_, (_, trade))| match trade {
            Trade::Decoding(snapshot, _) => snapshot.claim.count > snapshot.their_count + BACKLOG_MIN as u64,
            Trade::Offered(_, offered) => offered.len() > BACKLOG_MIN,
        });
        let served: BTreeSet<_> =
            about_to_be_served.map(|(&(link, _), _)| link).chain(node.uploads.catching_up()).collect();
        let is_dawdling = |&link: &LinkId| node.uploads.delay(link, now) > DAWDLING_MAX;
        if is_dawdling(&asker.link) || served.contains(&asker.link) && node.uploads.requested() >= QUEUED_ENOUGH {
            return false;
        }
        let has_room = served.len() < CATCHING_UP_MAX || served.contains(&asker.link);
        let is_crowded = !has_room || node.uploads.requested() >= QUEUED_ENOUGH;
        let dawdler = node.uploads.catching_up().find(is_dawdling).filter(|_| is_crowded);
        if let Some(dawdler) = dawdler {
            node.uploads.cancel(dawdler, Lane::Bulk);
        }
        self.queue.admits(asker.link, has_room || dawdler.is_some(), now)
    }

    fn held(&self) -> usize {
        self.trades.values().map(|(_, trade)| trade.len()).sum()
    }

    /// One trade is let be even if it is too large by itself, or a stuffed slice could never be repaired.
    fn make_room(&mut self) {
        while self.trades.len() > 1 && self.held() > HELD_MAX {
            let mut held = BTreeMap::<LinkId, usize>::new();
            self.trades.iter().for_each(|(&(link, _), (_, trade))| *held.entry(link).or_default() += trade.len());
            let costliest = self.trades.iter().max_by_key(|&((link, _), (since, _))| (held[link], Reverse(since)));
            let Some((&key, _)) = costliest else { return };
            self.trades.remove(&key);
        }
    }
}

impl Trade {
    fn len(&self) -> usize {
        match self {
            Self::Decoding(snapshot, _) => snapshot.offerable.len(),
            Self::Offered(_, offered) => offered.len(),
        }
    }
}

/// What to answer, and what to remember if the trade goes on.
type Step = (Answer, Option<Trade>);

/// Whether there is upload to spare, and the asker has paid for summing up a stretch in so many parts. Answers are
/// never held back, so they would otherwise spend the operator's cap ahead of live traffic.
fn may_open(node: &mut Node<impl Pool>, asker: Asker, stretch: Stretch, parts: usize) -> bool {
    node.context.upload_cap.allows(Lane::Bulk, node.context.now)
        && node.charge(asker.link, parts * price::STRETCH + price::ends_of(stretch))
}

fn survey(node: &mut Node<impl Pool>, asker: Asker, stretch: Stretch) -> Answer {
    let salt = &asker.fingerprint_salt;
    Answer::Parts(stretch.parts().map(|part| node.holdings.overview(part).claim(salt)).collect())
}

/// Those entries of a stretch that are at these positions, which are in order, and are wanted.
fn read_again(
    node: &mut Node<impl Pool>,
    stretch: Stretch,
    positions: &[u64],
    is_wanted: impl Fn(&Entry) -> bool,
) -> Result<Vec<Entry>, Unreadable> {
    let mut entries = Vec::new();
    if !positions.is_empty() {
        node.holdings.for_each_entry(stretch, |entry| {
            entries.extend(Some(entry).filter(|it| is_wanted(it) && positions.binary_search(&it.position).is_ok()));
        })?;
    }
    entries.shrink_to_fit();
    Ok(entries)
}

impl Snapshot {
    /// The positions of as much as one offer can name, in order.
    fn page(&self) -> Vec<u64> {
        let start = self.page_start.checked_rem(self.offerable.len()).unwrap_or(0);
        let (earlier, later) = self.offerable.split_at(start);
        let mut page: Vec<_> = later.iter().chain(earlier).take(SHORT_IDS_MAX).copied().collect();
        page.sort_unstable();
        page
    }
}

fn proceed(
    node: &mut Node<impl Pool>,
    asker: Asker,
    snapshot: Snapshot,
    mut decoder: Box<Decoder>,
    progress: Progress,
) -> Step {
    node.context.counters.count(Event::DecodeFailed, std::mem::take(&mut decoder.failures));
    let (stretch, salt) = (snapshot.stretch, snapshot.salt);
    let offerable = match progress {
        Progress::NeedSyndromes(requests) => {
            return (Answer::NeedSyndromes(requests), Some(Trade::Decoding(snapshot, decoder)));
        }
        Progress::Found(difference) if difference.is_empty() => Ok(Vec::new()),
        Progress::Found(difference) => read_again(node, stretch, &snapshot.offerable, |entry| {
            difference.binary_search(&salt.element(&entry.id)).is_ok()
        }),
        Progress::GiveUp => {
            node.context.counters.count(Event::ListFallback, 1);
            read_again(node, stretch, &snapshot.page(), |_| true)
        }
    };
    let Ok(mut offerable) = offerable else { return (Answer::Refusal, None) };
    if offerable.len() > SHORT_IDS_MAX {
        offerable.sort_unstable_by_key(|entry| entry.position);
        offerable.truncate(SHORT_IDS_MAX);
    }
    let name = |entry: &Entry| asker.naming.widened(&entry.id, salt.element(&entry.id));
    let named = offerable.iter().map(name).zip(0..);
    let (short_ids, places) = in_wire_order(named);
    let offered = places.into_iter().map(|place| offerable[usize::from(place)].position).collect();
    let cover = short_ids
        .first()
        .zip(short_ids.last())
        .map(|(first, last)| Stretch { start: first.slice, end: last.slice.next() });
    (Answer::Offer { claim: snapshot.claim, short_ids }, cover.map(|cover| Trade::Offered(cover, offered)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each trade is with a link and about so many tenths of the room, the oldest first. Returns those that are kept.
    fn kept(trades: &[(u64, usize)]) -> Vec<u16> {
        let mut responder = Responder::default();
        for (&(link, tenths), number) in trades.iter().zip(0..) {
            let trade = Trade::Offered(Stretch::of_slice(Slice(0)), vec![0; HELD_MAX / 10 * tenths]);
            let since = Instant::from_start(Duration::from_millis(number.into()));
            responder.trades.insert((LinkId(link), ExchangeId(number)), (since, trade));
        }
        responder.make_room();
        responder.trades.keys().map(|(_, exchange)| exchange.0).collect()
    }

    #[test]
    fn when_room_runs_out_the_peer_that_holds_most_loses_its_oldest_trade() {
        assert_eq!(kept(&[(1, 4), (2, 3), (2, 3)]), [0, 1, 2]);
        assert_eq!(kept(&[(1, 4), (2, 3), (2, 3), (3, 1)]), [0, 2, 3]);
        assert_eq!(kept(&[(1, 20)]), [0], "a stuffed slice");
        assert_eq!(kept(&[(1, 1), (2, 20)]), [0]);
    }
}
