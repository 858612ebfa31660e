//! Measuring how long a listener's peers take to get what it has admitted.
//!
//! 1. A *sample* names a few transactions that came live, at ages of up to 13 s by the node's steady clock. The peer says which is
//!    the oldest that it lacks, and how fast it is admitting. No stamp enters into it.
//! 2. Its *lag* is how long it needs for all that has come since that one, and how long the question spent in queues. In a surge
//!    that grows far sooner than an age, as PIE's estimate does than CoDel's, and it falls as soon as the load does.
//! 3. Nothing is named that was pulled, or that is older than the link. So the backlog of a heal is no lag.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_transaction::{Entry, TransactionId};

use super::middle_third;
use crate::context::Context;
use crate::links::{Links, Peer};
use crate::types::address::Netgroup;
use crate::wire::Gauge;
use crate::{Instant, Key, LinkId, Message};

/// One admission is kept for each such time, which makes 400 at most.
const KEPT_EVERY: Duration = Duration::from_millis(50);
const KEPT_FOR: Duration = Duration::from_secs(20);
/// The ages in a sample begin at this, and each is so many times the last.
const YOUNGEST: Duration = Duration::from_millis(250);
const AGE_RATIO: f64 = 1.3;
/// A peer that has just admitted nothing will soon admit more. So its lag is at most so many times the age of what it lacks.
const LAG_PER_AGE_MAX: u32 = 4;
/// How often a peer of each kind is asked while all is calm, and once the flood rises or one lags by so much.
const CALM_INTERVAL: Duration = Duration::from_millis(400);
const ALERT_INTERVAL: Duration = Duration::from_millis(70);
pub(super) const ALERT_FROM: Duration = Duration::from_millis(400);
/// A calm sample has only every so many of the ages.
const CALM_STEP: usize = 5;
/// Between two samples come at least so many bytes of the flood, so that they add little to a light one.
const FLOOD_BETWEEN: u64 = 24_000;
/// So many netgroups' last answers count, for so long.
const PANEL: usize = 9;
const ANSWER_LIFE: Duration = Duration::from_secs(3);
/// A lag is typical if more than this share of the inbound netgroups have it, or of the outbound ones.
const LAGGING_SHARES: [f64; 2] = [0.3, 0.5];
/// A peer that lags by so much is admitting all that it can.
const SATURATED_FROM: Duration = Duration::from_secs(1);
/// The slowest peer's lag counts with this weight, and up to so much.
const STRAGGLER_WEIGHT: f64 = 0.7;
const STRAGGLING_MAX: Duration = Duration::from_secs(3);
/// So does the time for which one peer in so many has been saying that it is behind.
const STRAGGLERS_ONE_IN: usize = 32;
/// A peer that is silent for so long has been cut off or paused, which no refusal would help.
pub(super) const CUT_FROM: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct Lags {
    kept: VecDeque<Kept>,
    /// The bytes of all that has come live.
    flooded: u64,
    /// Decides which admission is kept, so that no sender can choose it.
    lot: u32,
    peers: BTreeMap<LinkId, Sampled>,
    /// Those that may have an open sample, or be behind. A tick looks at no others.
    pub watched: BTreeSet<LinkId>,
    /// Of the inbound peers, and of the outbound ones.
    panels: [Panel; 2],
}

struct Kept {
    id: TransactionId,
    at: Instant,
    flooded: u64,
}

struct Sampled {
    linked_at: Instant,
    behind_since: Option<Instant>,
    /// When the open sample was sent. For each transaction in it, how old that was, and how many bytes had come since.
    open: Option<(Instant, Vec<(Duration, u64)>)>,
}

#[derive(Default)]
struct Panel {
    /// Who was last asked, when, and how much had been flooded by then.
    asked: (Option<LinkId>, Instant, u64),
    /// The latest first. Links cost an attacker nothing, so a netgroup has only one.
    answers: VecDeque<Answer>,
}

struct Answer {
    netgroup: Netgroup,
    at: Instant,
    lag: Duration,
    rate: u32,
}

impl Lags {
    pub fn link_up(&mut self, now: Instant, link: LinkId) {
        self.peers.insert(link, Sampled { linked_at: now, behind_since: None, open: None });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.peers.remove(&link);
    }

    /// A transaction has come from a client, or by the flood.
    pub fn admitted(&mut self, now: Instant, &Entry { id, size, .. }: &Entry) {
        match self.kept.back_mut().filter(|last| now - last.at < KEPT_EVERY) {
            Some(last) if id.sample_number() ^ self.lot < last.id.sample_number() ^ self.lot => last.id = id,
            Some(_) => {}
            None => self.kept.push_back(Kept { id, at: now, flooded: self.flooded }),
        }
        self.flooded += u64::from(size);
    }

    pub fn answered(&mut self, now: Instant, (link, peer): (LinkId, &Peer), last_lacked: u8, rate: u32) {
        let Some(sampled) = self.peers.get_mut(&link) else { return };
        let Some((asked_at, named)) = sampled.open.take() else { return };
        if was_cut_off(peer, asked_at) {
            return sampled.linked_at = now;
        }
        let (age, bytes) = named.into_iter().take(last_lacked.into()).next_back().unwrap_or_default();
        let to_clear = Duration::from_secs_f64(bytes as f64 / f64::from(rate.max(1))).min(LAG_PER_AGE_MAX * age);
        let lag = (to_clear + (now - asked_at)).saturating_sub(peer.round_trip().least());
        let answers = &mut self.panels[usize::from(peer.is_outbound())].answers;
        answers.retain(|it| it.netgroup != peer.netgroup());
        answers.push_front(Answer { netgroup: peer.netgroup(), at: now, lag, rate });
        answers.truncate(PANEL);
    }

    /// Sends the samples that are due.
    pub fn tick(&mut self, context: &mut Context, links: &Links, is_rising: bool) {
        while self.kept.pop_front_if(|it| context.now - it.at > KEPT_FOR).is_some() {}
        self.watched.retain(|&link| {
            let Some(sampled) = self.peers.get_mut(&link) else { return false };
            let is_behind = links.get(link).is_some_and(|peer| peer.backpressure.is_behind);
            sampled.behind_since = is_behind.then(|| sampled.behind_since.unwrap_or(context.now));
            is_behind || sampled.open.is_some()
        });
        for is_outbound in [false, true] {
            self.panels[usize::from(is_outbound)].answers.retain(|it| context.now - it.at < ANSWER_LIFE);
            if context.config.listens {
                self.ask_next(context, links, is_outbound, is_rising);
            }
        }
    }

    /// What most of the outbound peers lag by, or a third of the inbound ones. One slow peer is its own affair.
    pub fn typical(&self, now: Instant, links: &Links, is_outbound: bool) -> Duration {
        let answers = &self.panels[usize::from(is_outbound)].answers;
        let peers = || links.iter().filter(|(_, peer)| peer.is_outbound() == is_outbound);
        // Those that lag most are the last to answer.
        let known = |(link, peer): (LinkId, &Peer)| {
            self.peers.get(&link)?.overdue(now, peer).filter(|&overdue| overdue > ALERT_FROM)
        };
        let watched = self.watched.iter().filter_map(|&link| Some((link, links.get(link)?)));
        let overdue = watched.filter(|(_, peer)| peer.is_outbound() == is_outbound).filter_map(known);
        if answers.iter().map(|it| it.lag).chain(overdue).all(|lag| lag < YOUNGEST) {
            return Duration::ZERO;
        }
        let mut netgroups = BTreeMap::from_iter(peers().map(|peer| (peer.1.netgroup(), known(peer))));
        let mut polled = Vec::new();
        for answer in answers {
            match netgroups.get_mut(&answer.netgroup) {
                Some(Some(lag)) => *lag = answer.lag.max(*lag),
                _ => polled.push(answer.lag),
            }
        }
        // Each answer stands for several of the peers of which nothing else is known.
        let unknown = netgroups.values().filter(|lag| lag.is_none()).count();
        let weight = unknown as f64 / unknown.min(PANEL).max(polled.len()).max(1) as f64;
        let known = netgroups.values().flatten().map(|&lag| (lag, 1.0));
        let mut lags = Vec::from_iter(known.chain(polled.into_iter().map(|lag| (lag, weight))));
        lags.sort_unstable_by_key(|&(lag, _)| Reverse(lag));
        let mut needed = netgroups.len() as f64 * LAGGING_SHARES[usize::from(is_outbound)];
        let place = lags.iter().position(|(_, weight)| {
            needed -= weight;
            needed < 0.0
        });
        place.and_then(|place| lags.get(place.max(1))).map_or(Duration::ZERO, |&(lag, _)| lag)
    }

    /// What the slowest peer counts for. Pulls cost more than the flood, so it cannot catch up at a load that the others carry.
    pub fn straggling(&self, now: Instant) -> Duration {
        // One that takes the flood again may lack only what is older than any sample. It says that it is behind.
        let mut behind_since = Vec::from_iter(self.peers.values().filter_map(|it| it.behind_since));
        behind_since.sort_unstable();
        let behind_for = behind_since.get(self.peers.len() / STRAGGLERS_ONE_IN).map(|&since| now - since);
        let slowest = self.answers().map(|it| it.lag).chain(behind_for).max();
        slowest.unwrap_or_default().mul_f64(STRAGGLER_WEIGHT).min(STRAGGLING_MAX)
    }

    /// The bytes a second that the peers admit that have more to take.
    pub fn bottleneck(&self) -> Option<f64> {
        let rates = middle_third(self.answers().filter(|it| it.lag > SATURATED_FROM).map(|it| it.rate));
        rates.map(|[low, high]| f64::from(low.midpoint(high)))
    }

    fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.panels.iter().flat_map(|panel| &panel.answers)
    }

    fn ask_next(&mut self, context: &mut Context, links: &Links, is_outbound: bool, is_rising: bool) {
        let (now, panel) = (context.now, &mut self.panels[usize::from(is_outbound)]);
        let is_alert = is_rising || panel.answers.iter().take(2).any(|it| it.lag > ALERT_FROM);
        let (interval, step) = if is_alert { (ALERT_INTERVAL, 1) } else { (CALM_INTERVAL, CALM_STEP) };
        let (last, asked_at, flooded) = panel.asked;
        if now - asked_at < interval || self.flooded - flooded < FLOOD_BETWEEN * step as u64 {
            return;
        }
        let is_free = |link: &LinkId| self.peers.get(link).is_some_and(|it| it.open.is_none());
        // A peer that is behind all by itself counts for nothing, and samples would only add to its load.
        let mut behind = links.iter().filter(|(_, peer)| peer.backpressure.is_behind).map(|(_, peer)| peer.link.key);
        let lone = behind.next().filter(|&first| behind.all(|key| key == first));
        let peers = links.iter().filter(|(_, peer)| peer.is_outbound() == is_outbound && Some(peer.link.key) != lone);
        let free = peers.filter(|(link, _)| is_free(link));
        let link = free.map(|(link, _)| link).min_by_key(|&link| (Some(link) <= last, link));
        panel.asked = (link, now, self.flooded);
        let Some((link, sampled)) = link.and_then(|link| Some((link, self.peers.get_mut(&link)?))) else { return };
        self.lot = links.get(link).map_or(0, |peer| peer.salt.element(Key([self.flooded, self.lot.into()])));
        let place_of = |age: Duration| self.kept.partition_point(|it| now - it.at >= age).checked_sub(1);
        let ages = (0..Gauge::SAMPLED_MAX as i32).map(|power| YOUNGEST.mul_f64(AGE_RATIO.powi(power)));
        let mut places = Vec::from_iter(ages.skip(step - 1).step_by(step).filter_map(place_of));
        places.dedup();
        let kept = places.into_iter().map(|place| &self.kept[place]).filter(|it| it.at > sampled.linked_at);
        let (ids, named): (Vec<_>, _) = kept.map(|it| (it.id, (now - it.at, self.flooded - it.flooded))).unzip();
        if !ids.is_empty() {
            sampled.open = Some((now, named));
            self.watched.insert(link);
            context.send(link, Message::Gauge(Gauge::Sample(ids)));
        }
    }
}

impl Sampled {
    /// For how long the open sample has waited in some queue, while the peer was alive.
    fn overdue(&self, now: Instant, peer: &Peer) -> Option<Duration> {
        let &(asked_at, _) = self.open.as_ref()?;
        let is_alive = now - peer.link.heard_at < CUT_FROM && !was_cut_off(peer, asked_at);
        is_alive.then(|| (peer.link.heard_at - asked_at).saturating_sub(peer.round_trip().least()))
    }
}

/// Whether a peer has been silent for long, or this node paused, since a sample was sent.
fn was_cut_off(peer: &Peer, asked_at: Instant) -> bool {
    peer.last_silence.end - peer.last_silence.start.max(asked_at) > CUT_FROM
}
