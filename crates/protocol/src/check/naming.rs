//! Turning what a peer has shown into [names](crate::holdings::Named), while it is still linked.
//!
//! The question is a pull, and the answer has IDs in place of bodies. It is asked for the slices that the
//! [barrier](super::barrier) waits for, and for claims that the pulls have not met in time, the newest first, since those will
//! be pulled last. A claim that another linked node makes too can wait until one of them has gone.
//! In a heal nearly all names are wasted, so they are rationed. A link's questions yield to its queue,
//! and while it delivers, the names of its claims take only a share of what it has brought.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::{Slice, TransactionId};

use super::pause::Pause;
use crate::context::{Context, Violation};
use crate::holdings::Holdings;
use crate::holdings::sketcher::Sketcher;
use crate::links::Peer;
use crate::measure::TokenBucket;
use crate::pull::pulls::Pulls;
use crate::types::link_map::LinkMap;
use crate::types::range::FLIGHT_TIME;
use crate::wire::{Check, Description, Fingerprint, Held, Outcome, Page, Pull, SliceFingerprint};
use crate::{Instant, Key, LinkId, Message, NodeKey, Pool, Salt, SliceRange};

/// A claim that is met sooner needs no names. One that is in flight gets the flood's time on top.
const CLAIM_AGE: Duration = Duration::from_millis(750);
/// A peer that is delivering gets so much more, unless it has claimed so many times what it has lately delivered.
const DELIVERY_TIME: Duration = Duration::from_secs(4);
const BACKLOG_FACTOR: u64 = 4;
/// What was stamped since the link came up is a matter of pace, and names would only take from a line that is short. So a peer
/// that has delivered within this time gets as much for those.
const LAG_MAX: Duration = Duration::from_secs(20);
/// For each link. The oldest slices are dropped.
const CLAIMS_MAX: usize = 512;
/// Going through a link's claims is followed by so long a pause for each. In a heal every link has the most.
const REVIEW_PAUSE_PER_CLAIM: Duration = Duration::from_millis(1);
/// The bytes a second of descriptions and names: for the claims of outbound peers, for those of inbound ones, and the same for reads.
const RATIONS: [f64; 4] = [16_000.0, 4000.0, 256_000.0, 64_000.0];
const SAVED_SECONDS: f64 = 4.0;
pub(super) const ID_SIZE: usize = 34;
/// The IDs that a link's first question asks for. Each full answer that has not queued multiplies that by four.
const LIMIT_MIN: usize = 8;
/// One byte of descriptions and names for so many of transactions.
const DELIVERED_PER_BYTE: usize = 20;
/// A question takes on no further slice beyond so many elements for each ID that it asks for.
const ELEMENTS_PER_ID: usize = 16;
/// A sketch has room for so many more than the counts differ by. If that fails, a filter follows.
const SPARE_SYNDROMES: usize = 10;
/// A link rests for so many times as long as an answer has queued.
const YIELD_FACTOR: u32 = 10;

pub(crate) struct Naming {
    peers: LinkMap<Namer>,
    rations: [TokenBucket; 4],
}

#[derive(Default)]
struct Namer {
    /// Two listeners may have a link each way.
    key: NodeKey,
    linked_at: Option<Slice>,
    delivered_at: Option<Instant>,
    /// Without a claim, only so as to keep that up to date.
    looked_at: Instant,
    /// When each claim is to be named.
    claims: BTreeMap<Slice, (Instant, Fingerprint)>,
    review_at: Instant,
    /// Those that have been named in full. Every comparison makes them again until they have come.
    named: BTreeMap<Slice, Fingerprint>,
    /// The slices for which a sketch has been too small.
    undecodable: BTreeSet<Slice>,
    question: Option<Question>,
    asked: u64,
    limit: usize,
    pause: Pause,
    /// In bytes, what it has earned by delivering, less what its claims have cost.
    credit: i64,
}

struct Question {
    asked_at: Instant,
    slices: Vec<Slice>,
    limit: usize,
    ration: usize,
}

impl Naming {
    pub fn new(now: Instant) -> Self {
        Self { peers: LinkMap::default(), rations: RATIONS.map(|it| TokenBucket::full(SAVED_SECONDS * it, it, now)) }
    }

    pub fn link_up(&mut self, link: LinkId, key: NodeKey, present: Slice) {
        self.peers.insert(link, Namer { key, linked_at: Some(present), ..Namer::default() });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    pub fn is_linked(&self, link: LinkId) -> bool {
        self.peers.contains_key(&link)
    }

    /// A peer has answered pulls with so many bytes.
    pub fn delivered(&mut self, link: LinkId, bytes: usize) {
        self.peers.entry(link).and_modify(|it| it.credit += bytes.div_ceil(DELIVERED_PER_BYTE) as i64);
    }

    /// A peer may have something in this slice that the node lacks.
    pub fn claimed(&mut self, now: Instant, link: LinkId, slice: Slice, theirs: SliceFingerprint) {
        let is_new = |it: &&mut Namer| it.named.get(&slice) != Some(&theirs.whole);
        let Some(Namer { claims, .. }) = self.peers.get_mut(&link).filter(is_new) else { return };
        let due_at = now + CLAIM_AGE + if theirs.is_in_flight { FLIGHT_TIME } else { Duration::ZERO };
        claims.entry(slice).or_insert((due_at, theirs.whole));
        if claims.len() > CLAIMS_MAX {
            claims.pop_first();
        }
    }

    /// The claims in a range that are due, each with its count, of the peers that are meant.
    pub fn due(
        &self,
        now: Instant,
        range: SliceRange,
        is_meant: impl Fn(LinkId) -> bool,
    ) -> impl Iterator<Item = (LinkId, Slice, u64)> {
        self.peers.iter().filter(move |(link, _)| is_meant(**link)).flat_map(move |(&link, namer)| {
            let due = namer.claims.range(range.start..range.end).filter(move |(_, it)| now >= it.0);
            due.map(move |(&slice, &(_, theirs))| (link, slice, theirs.count))
        })
    }

    /// Asks for the slices that are `awaited` by a read, or else for the claims that are due, if they are unmet by their
    /// count or have yet to be pulled.
    pub fn ask(
        &mut self,
        context: &mut Context,
        (link, peer): (LinkId, &Peer),
        holdings: &mut Holdings<impl Pool>,
        mut awaited: Vec<(Slice, u64)>,
        pulls: &Pulls,
    ) {
        let (now, is_inbound) = (context.now, !peer.is_outbound());
        if !awaited.is_empty() {
            self.peers.entry(link).and_modify(|it| it.pause.review(peer));
        }
        let is_free = |it: &&mut Namer| it.question.is_none() && it.pause.is_over(now);
        let Some(namer) = self.peers.get_mut(&link).filter(is_free) else { return };
        if awaited.is_empty() && namer.claims.is_empty() && now - namer.looked_at < CLAIM_AGE {
            return;
        }
        namer.looked_at = now;
        if peer.repair.earned(now) + peer.flood.earned(now) > 0 {
            namer.delivered_at = Some(now);
        }
        let ration = 2 * usize::from(!awaited.is_empty()) + usize::from(is_inbound);
        let is_on_credit = awaited.is_empty() && peer.repair.earned(now) > 0;
        let affordable = usize::try_from(namer.credit).map_or(0, |credit| LIMIT_MIN + credit / ID_SIZE);
        let limit = namer.limit.max(LIMIT_MIN).min(holdings.named.room(link, is_inbound));
        let limit = if is_on_credit { limit.min(affordable) } else { limit };
        if limit == 0 || self.rations[ration].balance(now) <= 0.0 {
            return;
        }
        if awaited.is_empty() && now >= namer.review_at {
            namer.review_at = now + REVIEW_PAUSE_PER_CLAIM * namer.claims.len() as u32;
            namer.claims.retain(|&slice, &mut (due_at, Fingerprint { count, .. })| {
                now < due_at
                    || holdings.span().contains(slice)
                        && (holdings.pool.count(slice) < count || pulls.has_claim(link, slice))
            });
            let is_nearly_done =
                is_on_credit && pulls.claimed_by(link) < BACKLOG_FACTOR * peer.repair.earned(now) as u64;
            let patience = if is_nearly_done { DELIVERY_TIME } else { Duration::ZERO };
            let lagging_from = namer.linked_at.filter(|_| namer.delivered_at.is_some_and(|at| now - at < LAG_MAX));
            let patience = |slice| if lagging_from.is_some_and(|from| slice >= from) { LAG_MAX } else { patience };
            awaited = self.unshared(link, |slice, due_at| now >= due_at + patience(slice));
        }
        let Some(namer) = self.peers.get_mut(&link).filter(|_| !awaited.is_empty()) else { return };
        let room = context.room_for_checks() / size_of::<u32>();
        if let Some(pull) = namer.pull(&peer.salt, holdings, &awaited, (limit, room)) {
            let elements: usize = pull.slices.iter().map(|it| 1 + it.description.words().len()).sum();
            let asked = pull.slices.iter().map(|it| it.slice).collect();
            namer.question = Some(Question { asked_at: now, slices: asked, limit, ration });
            self.rations[ration].spend((4 * elements + ID_SIZE * limit) as f64);
            namer.credit -= i64::from(is_on_credit) * (4 * elements + ID_SIZE * limit) as i64;
            context.send(link, Message::Check(Box::new(Check::Name(pull))));
        }
    }

    /// A peer's claims that are due, and that no other node matches in count.
    fn unshared(&self, link: LinkId, is_due: impl Fn(Slice, Instant) -> bool) -> Vec<(Slice, u64)> {
        let namer = &self.peers[&link];
        let is_shared = |&(slice, count): &(Slice, u64)| {
            let mut others = self.peers.values().filter(|other| other.key != namer.key);
            others.any(|other| other.claims.get(&slice).is_some_and(|it| it.1.count == count))
        };
        let due =
            namer.claims.iter().filter(|(slice, it)| is_due(**slice, it.0)).map(|(&slice, it)| (slice, it.1.count));
        due.filter(|it| !is_shared(it)).collect()
    }

    /// Takes the answer. Returns when its question was sent, and the slices of which all that the node lacks now has a name.
    pub fn answered(
        &mut self,
        now: Instant,
        (link, peer): (LinkId, &Peer),
        holdings: &mut Holdings<impl Pool>,
        (outcomes, ids): (&[Outcome], &[TransactionId]),
    ) -> Result<(Instant, Vec<Slice>), Violation> {
        let unasked = Violation("an answer to no question");
        let namer = self.peers.get_mut(&link).ok_or(unasked)?;
        let Question { asked_at, slices, limit, ration } = namer.question.take().ok_or(unasked)?;
        let is_asked = |id: &TransactionId| slices.binary_search(&id.slice()).is_ok();
        if ![0, slices.len()].contains(&outcomes.len()) || ids.len() > limit || !ids.iter().all(is_asked) {
            return Err(Violation("an answer that does not fit its question"));
        }
        self.rations[ration].earn((ID_SIZE * (limit - ids.len())) as f64);
        let queued = peer.round_trip().queued(now - asked_at);
        namer.pause.answered(now, YIELD_FACTOR * queued, outcomes.is_empty() || outcomes.contains(&Outcome::Refused));
        let is_wanting = ids.len() == limit || outcomes.contains(&Outcome::Done) && namer.claims.len() > slices.len();
        namer.limit =
            if queued.is_zero() { limit << (2 * u32::from(is_wanting)) } else { limit / 2 }.min(Check::IDS_MAX);

        let with = |outcome| slices.iter().zip(outcomes).filter(move |it| *it.1 == outcome).map(|it| *it.0);
        namer.undecodable.extend(with(Outcome::Undecodable));
        while namer.undecodable.len() > CLAIMS_MAX && namer.undecodable.pop_first().is_some() {}
        let mut done = Vec::from_iter(with(Outcome::Done));
        namer.named.extend(done.iter().filter_map(|slice| Some((*slice, namer.claims.remove(slice)?.1))));
        while namer.named.len() > CLAIMS_MAX && namer.named.pop_first().is_some() {}
        for id in ids {
            if holdings.pool.contains(id) != Ok(true) && !holdings.named.insert(now, (link, !peer.is_outbound()), *id) {
                done.retain(|&slice| slice != id.slice());
            }
        }
        Ok((asked_at, done))
    }
}

impl Namer {
    /// Asks for so many IDs from the newest of these slices, in at most `room` elements.
    fn pull(
        &mut self,
        link_salt: &Salt,
        holdings: &mut Holdings<impl Pool>,
        wanted: &[(Slice, u64)],
        (limit, room): (usize, usize),
    ) -> Option<Pull> {
        // Only the link's two ends know it, and what a collision hides from one question the next one finds.
        self.asked += 1;
        let salt = Salt([0, 1].map(|half| link_salt.hash(Key([self.asked, half]))));
        let (mut slices, mut elements, enough) =
            (Vec::new(), 0, (ELEMENTS_PER_ID * limit).min(Description::ELEMENTS_MAX));
        for &(slice, count) in wanted.iter().rev().take(Pull::SLICES_MAX) {
            let Some(description) = describe(holdings, &salt, (slice, count), self.undecodable.contains(&slice)) else {
                self.claims.remove(&slice);
                continue;
            };
            elements += 1 + description.words().len();
            slices.extend((elements <= room).then_some(Held { slice, description }));
            if elements >= enough.min(room) {
                break;
            }
        }
        slices.reverse();
        (!slices.is_empty()).then_some(Pull { limit: limit as u64, insists: false, salt, slices })
    }
}

/// What the node has admitted in a slice, or has the name of, for a peer that has so many there. `None` if that cannot be read,
/// or is too much for one filter and the difference too large for a sketch.
fn describe(
    holdings: &mut Holdings<impl Pool>,
    salt: &Salt,
    (slice, theirs): (Slice, u64),
    was_undecodable: bool,
) -> Option<Description> {
    let named = holdings.named.awaited(SliceRange::of_slice(slice));
    let mut elements = Vec::from_iter(named.map(|id| salt.element(Key::of(&id.hash))));
    let ours = holdings.pool.count(slice) as usize + elements.len();
    let syndromes = SPARE_SYNDROMES + ours.abs_diff(theirs as usize) * 5 / 4;
    let is_sketched = !was_undecodable && syndromes <= ours.min(Description::SYNDROMES_MAX);
    if holdings.is_stuffed(slice) || !is_sketched && ours > Description::ELEMENTS_MAX {
        return None;
    }
    holdings.for_each_key(slice, |key| elements.push(salt.element(key))).ok()?;
    if is_sketched {
        let mut sketcher = Sketcher::new(&vec![0; syndromes]);
        elements.into_iter().for_each(|element| sketcher.add(element));
        return Some(Description::Sketch(sketcher.finish()));
    }
    elements.sort_unstable();
    elements.dedup();
    Some(Description::Filter(Page::default(), elements))
}
