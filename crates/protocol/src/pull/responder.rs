//! Answering a peer's pulls. It keeps nothing from one message to the next but a note of what it sent.
//!
//! A pull's limit counts transactions, since its sender cannot know their sizes. So an answer is also cut short by its
//! bytes, to a window that opens as fast as the peer comes back for more.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Entry, Slice, Transaction};

use super::Parties;
use super::claim::MEMBERS_PER_SYNDROME_MIN;
use super::spreading::Spreading;
use crate::context::budgets::Budgets;
use crate::context::work::price;
use crate::context::{Context, Violation};
use crate::holdings::Holdings;
use crate::holdings::sketcher::Sketcher;
use crate::links::Links;
use crate::measure::Rate;
use crate::uploads::{Purpose, Uploads};
use crate::wire::{Description, Held, OFFERED_MAX, Outcome, Pull};
use crate::{Event, Instant, Key, LinkId, Message, Pool, Salt, Unreadable};

/// What an answer may have for each transaction that was asked for, beyond twice what the peer has just been sent.
const BYTES_PER_TRANSACTION: usize = 1024;
/// For how long that is remembered, beyond two round trips.
const WINDOW_MEMORY: Duration = Duration::from_millis(250);
/// So many bytes of that hold up what is sent after them on a thin line.
const BACKLOG_FROM: f64 = 2000.0;
/// A peer may owe what it has been sent in about this time, up to so many bytes. Faster lines have no such queues.
const RETURN_MEMORY_MS: u64 = 1000;
const RETURN_MAX: usize = 256 << 10;
/// Once it is known how long pulls wait on their way out, it may owe what it delivers in that time and so much longer, and so
/// many bytes more. That may be so many times what it is sent, up to so many bytes.
const TIMED_RETURN: (Duration, f64) = (Duration::from_millis(200), 16_000.0);
const TIMED_RETURN_MAX: (f64, usize) = (4.0, 512 << 10);
/// So often is that timed on one link, and on any.
const TIMING_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(500)];
/// A peer is reminded so often of so many slices, which takes a kilobyte a second.
const REMINDER_INTERVAL: Duration = Duration::from_secs(2);
const REMINDER_SLICES: usize = 200;
/// It may have had another link for so long before this one.
const RELINKED_WITHIN: Duration = Duration::from_secs(20);

const _: () = assert!(REMINDER_SLICES <= OFFERED_MAX);

#[derive(Default)]
pub(crate) struct Responder {
    pub spreading: Spreading,
    exchanges: BTreeMap<LinkId, Exchange>,
    timed_at: Instant,
}

#[derive(Default)]
struct Exchange {
    /// The bytes that a peer has lately been sent.
    served: Rate,
    /// The same over a longer time.
    served_lately: Rate<RETURN_MEMORY_MS>,
    /// The bytes that the node's own pulls have brought from it in that time.
    returned_lately: Rate<RETURN_MEMORY_MS>,
    /// When it was last [reminded](Responder::remind), and of the slices before which.
    reminded: (Instant, Slice),
}

/// The answer to one pull.
#[derive(Default)]
struct Answer {
    entries: Vec<Entry>,
    limit: usize,
    bytes: usize,
    /// It takes no more once it has so many.
    bytes_max: usize,
    /// The peer understands [`Outcome::Landed`].
    leaves_out_in_flight: bool,
}

impl Answer {
    fn is_full(&self) -> bool {
        self.entries.len() >= self.limit || self.bytes >= self.bytes_max
    }

    /// Returns whether there was room for all.
    fn take(&mut self, entries: Vec<Entry>) -> bool {
        for entry in entries {
            if self.is_full() {
                return false;
            }
            self.bytes += entry.size as usize;
            self.entries.push(entry);
        }
        true
    }
}

impl Responder {
    /// Answers a pull. Returns its bytes, the number of its transactions and one of those, unless it is empty.
    pub fn answer(
        &mut self,
        Parties { context, links, holdings }: &mut Parties<impl Pool>,
        budgets: &mut Budgets,
        uploads: &mut Uploads,
        link: LinkId,
        (pull, bytes_max): (&Pull, Option<usize>),
    ) -> Result<Option<(usize, usize, Entry)>, Violation> {
        let limit = uploads.room_for_pull(link).min(pull.limit as usize);
        let earned =
            if self.spreading.is_drained(context.now) { 0 } else { 2 * self.served(context.now, link) as usize };
        let path = links.get(link).map(|peer| peer.round_trip().shortest()).unwrap_or_default();
        let bounds = [bytes_max, self.spreading.answer_size_max(context.now, path)];
        let bytes_max = bounds.into_iter().flatten().fold(limit * BYTES_PER_TRANSACTION + earned, usize::min);
        let mut answer = Answer { limit, bytes_max, leaves_out_in_flight: !link.is_circuit(), ..Answer::default() };
        let serve = |held| {
            if !budgets.answering.allows(link, context.now) {
                return Outcome::Refused;
            }
            let before = answer.entries.len();
            holdings.limit_work(budgets.answering.budget(link, context.now));
            // A link's circuits count as one taker. Sent to each other, they would only cross the same carrier again.
            let outcome = self.serve(context, holdings, (links.first_link(link), pull, held), &mut answer);
            budgets.answering.charge(link, context.now, holdings.take_work());
            budgets.served(link, answer.entries.len() - before);
            outcome
        };
        let outcomes = pull.slices.iter().map(serve).collect();
        let round_trip = links.get(link).map(|peer| peer.round_trip().least()).unwrap_or_default();
        self.answered(context.now, link, round_trip, answer.bytes);
        let count = answer.entries.len();
        let served = answer.entries.get(count / 2).map(|&typical| (answer.bytes, count, typical));
        uploads.add(context, link, Purpose::Pull(outcomes), answer.entries).map(|()| served)
    }

    /// A peer that is pulling history would find what it has missed since it linked only at the end of that.
    /// So it is offered those slices in turn, up to the `newest`.
    pub fn remind(&mut self, parties: &mut Parties<impl Pool>, link: LinkId, pull: &Pull, newest: Slice) {
        let Parties { context, links, holdings } = parties;
        let Some(peer) = links.get(link) else { return };
        let age = context.now - peer.link.seniority + RELINKED_WITHIN;
        let start = Slice(newest.0.saturating_sub(age.as_millis() as u64 / Slice::MS));
        let (at, next) = &mut self.exchanges.entry(link).or_default().reminded;
        if context.now - *at < REMINDER_INTERVAL || pull.slices.first().is_none_or(|held| held.slice >= start) {
            return;
        }
        (*at, *next) = (context.now, start.max(*next));
        let mut offers = Vec::new();
        for _ in 0..REMINDER_SLICES {
            let Some(slice) = holdings.pool.first_slice_from(*next).filter(|&slice| slice < newest) else {
                *next = start;
                break;
            };
            *next = slice.next();
            offers.extend(holdings.slice_fingerprint(slice, &peer.salt).map(|it| (slice, it)));
        }
        if !offers.is_empty() {
            context.send(link, Message::Offer(offers));
        }
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.exchanges.remove(&link);
    }

    /// A peer has sent these bodies for the node's own pulls.
    pub fn returned(&mut self, now: Instant, link: LinkId, bodies: &[Transaction]) {
        let bytes = bodies.iter().map(Transaction::size).sum();
        self.exchanges.entry(link).or_default().returned_lately.add(now, bytes);
    }

    /// Whether a peer is being sent a backlog.
    pub fn is_sending(&self, now: Instant, link: LinkId) -> bool {
        self.served(now, link) > BACKLOG_FROM
    }

    fn served(&self, now: Instant, link: LinkId) -> f64 {
        self.exchanges.get(&link).map_or(0.0, |it| it.served.count(now))
    }

    /// The bytes that a peer may owe in return for a backlog. The node's pulls wait behind that, which passes for a queue on the
    /// way down. So the window of whichever end began second would never open.
    pub fn owed_in_return(&self, now: Instant, links: &Links, link: LinkId) -> usize {
        let [sent, returned] = self.exchanged(now, link);
        match links.get(link).and_then(|peer| peer.way_out(now)) {
            _ if sent <= BACKLOG_FROM => 0,
            // What it is sent says nothing of its own uplink, which may be much thinner.
            Some(waited) => {
                let fitting = TIMED_RETURN.1
                    + returned * (waited + TIMED_RETURN.0).div_duration_f64(Duration::from_millis(RETURN_MEMORY_MS));
                TIMED_RETURN_MAX.1.min(fitting.min(TIMED_RETURN_MAX.0 * sent) as usize)
            }
            None => RETURN_MAX.min(sent as usize),
        }
    }

    /// A link on which backlogs cross, and that is due a ping to time its queues. Inbound peers get none otherwise.
    pub fn next_to_time(&mut self, now: Instant, links: &Links) -> Option<LinkId> {
        if now - self.timed_at < TIMING_INTERVALS[1] {
            return None;
        }
        self.timed_at = now;
        let is_crossed = |&link: &LinkId| self.exchanged(now, link).iter().all(|&bytes| bytes > TIMED_RETURN.1);
        let crossed = self.exchanges.keys().copied().filter(is_crossed);
        let (answered_at, link) = crossed.filter_map(|link| Some((links.get(link)?.answered_at, link))).min()?;
        (now - answered_at >= TIMING_INTERVALS[0]).then_some(link)
    }

    /// The bytes that a peer has lately been sent for its pulls, and has sent for the node's.
    fn exchanged(&self, now: Instant, link: LinkId) -> [f64; 2] {
        self.exchanges.get(&link).map_or([0.0; 2], |it| [it.served_lately.count(now), it.returned_lately.count(now)])
    }

    /// An answer of so many bytes is on its way, over a path with this round trip.
    pub fn answered(&mut self, now: Instant, link: LinkId, round_trip: Duration, bytes: usize) {
        let Exchange { served, served_lately, .. } = self.exchanges.entry(link).or_default();
        served.memory = WINDOW_MEMORY + 2 * round_trip;
        served.add(now, bytes);
        served_lately.add(now, bytes);
    }

    /// Adds to an answer what a pull's sender lacks in one slice, until that is full.
    fn serve(
        &mut self,
        context: &mut Context,
        holdings: &mut Holdings<impl Pool>,
        (link, pull, held): (LinkId, &Pull, &Held),
        answer: &mut Answer,
    ) -> Outcome {
        if !self.spreading.allows(context.now, link, held.slice, pull.insists) {
            return Outcome::Refused;
        }
        if answer.is_full() {
            return Outcome::Truncated;
        }
        // A sketch is for a few misses. In a busy slice it also finds hundreds that the flood is about to bring.
        let is_mending = answer.leaves_out_in_flight && matches!(held.description, Description::Sketch(_));
        let in_flight = if is_mending { holdings.arrivals.positions(held.slice) } else { Vec::new() };
        let room = answer.limit - answer.entries.len() + in_flight.len();
        let Ok(lacking) = lacking(holdings, &pull.salt, held, room + 1) else { return Outcome::Refused };
        context.count(Event::SketchReceived, usize::from(matches!(held.description, Description::Sketch(_))));
        let Some(mut lacking) = lacking else {
            context.count(Event::DecodeFailed, 1);
            return Outcome::Undecodable;
        };
        let found = lacking.len();
        lacking.retain(|entry| in_flight.binary_search(&entry.position).is_err());
        let outcome = if lacking.len() == found { Outcome::Done } else { Outcome::Landed };
        let before = (answer.entries.len(), answer.bytes);
        let is_whole = answer.take(lacking);
        self.spreading.sent(context.now, link, held.slice, (answer.entries.len() - before.0, answer.bytes - before.1));
        if is_whole { outcome } else { Outcome::Truncated }
    }
}

/// The first `count` entries that a description leaves out. `None` if that is a sketch, and too small.
pub(crate) fn lacking(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    &Held { slice, ref description }: &Held,
    count: usize,
) -> Result<Option<Vec<Entry>>, Unreadable> {
    holdings.afford(slice)?;
    let element = |entry: &Entry| salt.element(Key::of(&entry.id.hash));
    holdings.require_settled(crate::SliceRange::of_slice(slice))?;
    match description {
        Description::Filter(page, held) => {
            let is_lacking = |element| page.contains(element) && held.binary_search(&element).is_err();
            earliest(holdings, slice, count, |entry| is_lacking(element(entry))).map(Some)
        }
        Description::Only(wanted) => {
            earliest(holdings, slice, count, |entry| wanted.binary_search(&element(entry)).is_ok()).map(Some)
        }
        &Description::First(held) if held >= holdings.pool.count(slice) => Ok(Some(Vec::new())),
        &Description::First(held) => {
            let mut positions = Vec::new();
            holdings.for_each_entry(slice, |entry| positions.push(entry.position))?;
            let next = ((held as usize) < positions.len()).then(|| *positions.select_nth_unstable(held as usize).1);
            earliest(holdings, slice, count, |entry| next.is_some_and(|next| entry.position >= next)).map(Some)
        }
        Description::Sketch(syndromes) if syndromes.len() > syndromes_max(holdings, slice) => Ok(None),
        Description::Sketch(syndromes) => {
            holdings.add_work(price::SYNDROME * syndromes.len() as u64);
            let mut sketcher = Sketcher::new(syndromes);
            holdings.for_each_key(slice, |key| sketcher.add(salt.element(key)))?;
            let Some(difference) = sketcher.decode() else { return Ok(None) };
            earliest(holdings, slice, count, |entry| difference.binary_search(&element(entry)).is_ok()).map(Some)
        }
    }
}

/// The largest sketch that is worth decoding. The sender may hold twice as much.
fn syndromes_max(holdings: &mut Holdings<impl Pool>, slice: Slice) -> usize {
    let fitting = 2 * holdings.pool.count(slice) as usize / MEMBERS_PER_SYNDROME_MIN;
    if holdings.is_stuffed(slice) { usize::MAX } else { fitting.max(Description::SYNDROMES_MAX) }
}

/// Of a slice's entries that are wanted, the `count` that were admitted first, so that parents go before their children.
fn earliest(
    holdings: &mut Holdings<impl Pool>,
    slice: Slice,
    count: usize,
    is_wanted: impl Fn(&Entry) -> bool,
) -> Result<Vec<Entry>, Unreadable> {
    let mut entries = Vec::new();
    holdings.for_each_entry(slice, |entry| {
        entries.extend(Some(entry).filter(&is_wanted));
        if entries.len() > 2 * count {
            entries.select_nth_unstable_by_key(count, |entry| entry.position);
            entries.truncate(count);
        }
    })?;
    entries.sort_unstable_by_key(|entry| entry.position);
    entries.truncate(count);
    Ok(entries)
}
