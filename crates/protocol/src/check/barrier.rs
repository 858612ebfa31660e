//! The read barrier before a digest or a whole listing: does the node now hold all that its peers held when the client asked?
//!
//! 1. **All who wait share one round,** which asks every peer about the hull of their ranges. Rounds follow each other, with a
//!    pause that bounds their bytes.
//! 2. **Settled stamps are compared by the hash tree, and those in flight by a [parity](crate::holdings::subset).** Where that shows no subset, the
//!    peer's [leg] splits the range down to slices, and the peer [names](super::naming) what the node lacks there.
//! 3. **Any peer's word that it holds more stops the read,** until that has come: a name, a count or a sample.
//! 4. **Every peer has to finish,** by [the same rule](Answer) as before a 404. A stranger need not if it is late, refuses or leaves
//!    before it has shown a difference, unless the node has nothing to go by but a full peer and its sources, and this is one of them.

mod leg;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::Node;
use super::pause::Pause;
use crate::context::{Context, Violation};
use crate::denial::Answer;
use crate::holdings::Holdings;
use crate::holdings::subset::{ARRIVALS_PER_GROUP, Verifier};
use crate::links::Peer;
use crate::reconcile::Pair;
use crate::wire::{Check, Describe, Described, ParityQuery, Parts, Query};
use crate::{Finding, Instant, Key, LinkId, Message, Output, Pool, SliceRange, Ticket};
use leg::{Leg, PARITY_WAIT, Parity};

/// Time for a parity's wait, and then for a split, the names and a pull, on a long path.
const ROUND_MAX: Duration = Duration::from_secs(4);
/// How long a round that has heard all waits for what is known to be lacking.
const ARRIVAL_WAIT: Duration = Duration::from_millis(1500);
/// How long a stranger has for each answer, beside its round trip.
const GRACE: Duration = Duration::from_secs(1);
/// A link rests for so many times as long as an answer has queued beyond this.
const YIELD_FACTOR: u32 = 10;
const QUEUE_TOLERATED: Duration = Duration::from_millis(500);
/// A peer may lack what the node has admitted for so long, and still pass by its parity.
const RECENT: Duration = Duration::from_secs(3);
/// 4 MB, and 3 s of 43,000 a second.
const RECENT_MAX: usize = 1 << 17;
/// The pause after a round keeps its answers to so many bytes a second, and so many more for each admission.
const BYTES_PER_SECOND: f64 = 20_000.0;
const BYTES_PER_ADMISSION: f64 = 16.0;
const PAUSE_MAX: Duration = Duration::from_secs(2);
const QUEUED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Barrier {
    /// The reads that wait for the next round.
    queued: Reads,
    queued_count: usize,
    round: Option<Round>,
    next_round_at: Instant,
    recent: VecDeque<(Instant, Slice, Key)>,
    /// The question that each link has yet to answer, even if its round is over.
    questions: BTreeMap<LinkId, Question>,
    pauses: BTreeMap<LinkId, Pause>,
}

type Reads = BTreeMap<SliceRange, Vec<Ticket>>;

struct Round {
    reads: Reads,
    range: SliceRange,
    began_at: Instant,
    ends_at: Instant,
    verifier: Option<Verifier>,
    legs: BTreeMap<LinkId, Leg>,
    bytes: usize,
}

struct Question {
    asked_at: Instant,
    queries: Vec<Query>,
    has_parity: bool,
    /// Whether it is of the round that is running.
    is_current: bool,
}

impl Barrier {
    /// A client wants to be told all that exists with these stamps.
    pub fn ask(&mut self, context: &mut Context, holdings: &Holdings<impl Pool>, ticket: Ticket, stamps: SliceRange) {
        let alive = stamps.within(holdings.span());
        if self.queued_count >= QUEUED_MAX || holdings.named.has_overdue(context.now, alive) {
            return context.output(Output::Found { ticket, finding: Finding::Unknown });
        }
        self.queued.entry(stamps).or_default().push(ticket);
        self.queued_count += 1;
    }

    pub fn admitted(&mut self, now: Instant, id: &TransactionId) {
        while self.recent.front().is_some_and(|it| now - it.0 > RECENT) || self.recent.len() >= RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back((now, id.slice(), Key::of(&id.hash)));
        let verifier = self.round.as_mut().and_then(|round| round.verifier.as_mut());
        verifier
            .filter(|it| it.query.range.contains(id.slice()))
            .into_iter()
            .for_each(|it| it.allow(Key::of(&id.hash)));
    }

    /// Its leg stays, with what it has shown.
    pub fn link_down(&mut self, link: LinkId) {
        self.questions.remove(&link);
        self.pauses.remove(&link);
    }

    /// A peer has promptly said that it is sure of a read's range. Its line is clear, so it need not rest.
    pub fn was_prompt(&mut self, link: LinkId) {
        self.pauses.entry(link).and_modify(Pause::end_rest);
    }

    pub fn has_asked(&self, link: LinkId) -> bool {
        self.questions.contains_key(&link)
    }

    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.queued.is_empty()
    }

    /// Ends a round that is over, begins one that is due, and sends what the legs have to ask.
    pub fn advance(&mut self, node: &mut Node<impl Pool>) {
        self.review(node);
        if self.round.is_none() && !self.queued.is_empty() && node.context.now >= self.next_round_at {
            self.round = Some(self.begin(node));
            self.review(node);
        }
        let (Some(round), Node { context, links, holdings, .. }) = (&self.round, node) else { return };
        for (link, peer) in links.iter() {
            self.pauses.entry(link).and_modify(|it| it.review(peer));
            if !self.questions.contains_key(&link)
                && self.pauses.get(&link).is_none_or(|it| it.is_over(context.now))
                && let Some((queries, message)) = round.question((link, peer), holdings)
            {
                let has_parity = matches!(round.legs[&link].parity, Parity::Wanted(_));
                self.questions.insert(link, Question { asked_at: context.now, queries, has_parity, is_current: true });
                context.send(link, message);
            }
        }
        // The node's own clients have caused that, at a bounded pace.
        holdings.take_work();
    }

    fn begin(&mut self, node: &mut Node<impl Pool>) -> Round {
        let (live, Node { context, links, holdings, standing, .. }) = (node.zones.live(), node);
        let (now, reads) = (context.now, std::mem::take(&mut self.queued));
        self.queued_count = 0;
        let range = reads.keys().copied().reduce(SliceRange::spanning).unwrap_or(live).within(holdings.span());
        let reach = ParityQuery::WIDTH_MAX / 2;
        let near = SliceRange { start: Slice(live.start.0.saturating_sub(reach)), end: Slice(live.start.0 + reach) };
        let recent = || self.recent.iter().filter(|it| now - it.0 <= RECENT && near.within(range).contains(it.1));
        let moving = recent().map(|it| SliceRange::of_slice(it.1)).fold(live, SliceRange::spanning).within(range);
        // As many again may come while the answers do, and then while they wait.
        let expected = recent().count() * (RECENT + PARITY_WAIT).as_millis() as usize / RECENT.as_millis() as usize;
        let groups = (expected / ARRIVALS_PER_GROUP + 1).min(ParityQuery::GROUPS_MAX);
        let query = (moving.width() > 0).then(|| ParityQuery { range: moving, salt: context.new_salt(), groups });
        let mut verifier = query.and_then(|query| Verifier::new(holdings, query).ok());
        verifier.iter_mut().for_each(|verifier| recent().rev().for_each(|it| verifier.allow(it.2)));
        let leg = |(link, _): (LinkId, &Peer)| {
            let has_parity = verifier.is_some() && !standing.is_behind(link);
            let mut leg = Leg::new(range, moving, has_parity);
            leg.is_stranger = standing.is_stranger(now, link);
            (link, leg)
        };
        let legs = links.iter().filter(|_| range.width() > 0).map(leg).collect();
        Round { reads, range, began_at: now, ends_at: now + ROUND_MAX, verifier, legs, bytes: 0 }
    }

    /// Takes an answer of so many bytes.
    pub fn answered(
        &mut self,
        pair: &mut Pair<impl Pool>,
        (answer, bytes): (Described, usize),
    ) -> Result<(), Violation> {
        let Pair { now, link, peer, .. } = *pair;
        let question = self.questions.remove(&link).ok_or(Violation("an answer to no question"))?;
        if answer.parts.len() > question.queries.len() {
            return Err(Violation("an answer that does not fit its question"));
        }
        let is_refusal = answer.parts.len() < question.queries.len()
            || answer.parts.contains(&Parts::Refused)
            || question.has_parity && answer.parities.is_empty();
        let queued = peer.round_trip().queued(now - question.asked_at).saturating_sub(QUEUE_TOLERATED);
        self.pauses.entry(link).or_default().answered(now, YIELD_FACTOR * queued, is_refusal);
        let Some(round) = self.round.as_mut().filter(|_| question.is_current) else { return Ok(()) };
        let Some(leg) = round.legs.get_mut(&link) else { return Ok(()) };
        round.bytes += bytes;
        if !std::mem::replace(&mut leg.has_answered, true) {
            (leg.missing, leg.claimed) = (answer.missing, answer.claimed);
        }
        round.verifier.iter().for_each(|verifier| leg.take_parities(now, verifier, &answer.parities));
        question.queries.into_iter().zip(answer.parts).try_for_each(|(query, parts)| leg.read(pair, query, parts))
    }

    /// The slices for which the round waits for a peer's names.
    pub fn unnamed(&self, link: LinkId) -> impl Iterator<Item = (Slice, u64)> {
        let leg = self.round.iter().filter_map(move |round| round.legs.get(&link));
        leg.flat_map(|leg| &leg.unnamed).map(|(&slice, &count)| (slice, count))
    }

    /// A peer has named all that the node lacks in these slices, in answer to a question that was sent then.
    pub fn named(&mut self, link: LinkId, asked_at: Instant, slices: &[Slice]) {
        let round = self.round.as_mut().filter(|round| asked_at > round.began_at);
        if let Some(leg) = round.and_then(|round| round.legs.get_mut(&link)) {
            slices.iter().for_each(|slice| _ = leg.unnamed.remove(slice));
        }
    }

    /// Decides the reads once no peer is waited for any more.
    fn review(&mut self, node: &mut Node<impl Pool>) {
        let (now, Node { context, links, holdings, standing, .. }) = (node.context.now, node);
        let Some(round) = &mut self.round else { return };
        if let Some(verifier) = &round.verifier {
            round.legs.values_mut().for_each(|leg| leg.explain(now, verifier));
        }
        let (mut needed, mut is_waiting) = (Vec::new(), false);
        for (&link, leg) in round.legs.iter_mut().filter(|(_, leg)| !leg.is_done()) {
            let mut answer = Answer::Withheld;
            if let Some(peer) = links.get(link) {
                leg.is_stranger &= standing.is_stranger(now, link) && !standing.is_part_of_bypass(link);
                let asked_at = self.questions.get(&link).map_or(now, |it| it.asked_at);
                if now - asked_at < GRACE + peer.round_trip().least().min(GRACE)
                    && self.pauses.get(&link).is_none_or(|it| it.is_over(now))
                {
                    answer = Answer::Open;
                }
            }
            if !answer.allows_absence(leg.is_stranger) {
                needed.push(link);
                is_waiting |= links.get(link).is_some();
            }
        }
        if is_waiting && now < round.ends_at {
            return;
        }
        round.ends_at = round.ends_at.min(now + ARRIVAL_WAIT);
        for (stamps, tickets) in std::mem::take(&mut round.reads) {
            let alive = stamps.within(holdings.span());
            let is_clear = holdings.named.awaited(alive).next().is_none()
                && !needed.iter().any(|link| round.legs[link].is_open_in(alive))
                && !round.legs.values().any(|leg| leg.shows_more(holdings, alive));
            if is_clear || now >= round.ends_at {
                let finding = if is_clear { Finding::Absent } else { Finding::Unknown };
                tickets.into_iter().for_each(|ticket| context.output(Output::Found { ticket, finding }));
            } else {
                round.reads.insert(stamps, tickets);
            }
        }
        if round.reads.is_empty() {
            self.end_round(now);
        }
    }

    fn end_round(&mut self, now: Instant) {
        let Some(round) = self.round.take() else { return };
        self.questions.values_mut().for_each(|question| question.is_current = false);
        let rate = self.recent.iter().rev().take_while(|it| now - it.0 <= RECENT).count() as f64 / RECENT.as_secs_f64();
        let pause = Duration::from_secs_f64(round.bytes as f64 / (BYTES_PER_SECOND + BYTES_PER_ADMISSION * rate));
        self.next_round_at = round.began_at + pause.min(PAUSE_MAX);
    }
}

impl Round {
    /// A leg's next question, if it has one.
    fn question(
        &self,
        (link, peer): (LinkId, &Peer),
        holdings: &mut Holdings<impl Pool>,
    ) -> Option<(Vec<Query>, Message)> {
        let leg = self.legs.get(&link)?;
        let queries = leg.next_queries()?;
        let ours = queries.iter().map(|&query| Some((query, holdings.fingerprint(query, &peer.salt).ok()?.hash)));
        let describe = Describe {
            missing_in: (!leg.has_answered).then_some(self.range),
            parity: self.verifier.as_ref().filter(|_| matches!(leg.parity, Parity::Wanted(_))).map(|it| it.query),
            queries: ours.collect::<Option<_>>()?,
        };
        Some((queries, Message::Check(Box::new(Check::Describe(describe)))))
    }
}
