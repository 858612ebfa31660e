//! Sending probes, and holding a peer's probe until it can be compared fairly.

use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::node::Node;
use crate::stretch::BEAT;
use crate::wire::{Audience, Probe};
use crate::{Instant, LinkId, Message, Pool, Stretch};

/// At this rate and above, a link carries a probe every second, and 120 links cost under 1.5 B a transaction.
const BUSY_RATE: f32 = 3500.0;
const INTERVAL_MAX_SECONDS: f32 = 4.0;
/// A node that has just caught up on something probes every second for this long, since its peers may lack it too.
/// So does one that is strained or behind.
const EAGER_FOR: Duration = Duration::from_secs(3);
/// A new link carries a probe every second for this long, since the peer may be waiting for them to become ready.
const NEW_LINK_EAGER_FOR: Duration = Duration::from_secs(6);
/// No honest peer keeps up a faster pace. A probe is small, but comparing it has the leads of all peers weighed anew.
const INTERVAL_MIN: Duration = Duration::from_millis(500);
/// With the probes that it would get anyway, a peer that keeps calling the roll is answered at no more than that pace.
const ROLL_CALL_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// More than can have piled up on a link that has not been given up as silent.
const BURST_MAX: u32 = 16;
/// The newest zone is about as wide as one survey can resolve into beats.
const NEWEST_WIDTH: u64 = 15 * BEAT;
/// Slices this close to expiry, or this little ahead of now, are left out, since good clocks differ by a little.
const CLOCK_MARGIN: u64 = 2 * BEAT;
/// A probe whose newest zone ends further beyond ours than this comes from another clock, not from a shorter delay.
const LEAD_MAX: u64 = 5 * BEAT;

/// Where the zones of a probe lie now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Bounds([Stretch; 3]);

impl Bounds {
    pub fn new(span: Stretch, now_ms: u64, settling_delay: Duration) -> Self {
        let settled = Slice::containing(now_ms.saturating_sub(settling_delay.as_millis() as u64)).0 / 4 * 4;
        let mut previous = 0;
        let mut border = |slice: u64| {
            previous = slice.max(previous).min(Stretch::END_MAX.0);
            Slice(previous)
        };
        // A peer may hold a probe back, and can be sure of nothing if the zone has begun to expire by then. A network
        // with a short ttl cannot spare so much of it.
        let holding_margin = LEAD_MAX.min(span.width() / 256);
        let oldest = border((span.start.0 + CLOCK_MARGIN + holding_margin).next_multiple_of(BEAT));
        let newest =
            Stretch { start: border(settled.saturating_sub(NEWEST_WIDTH) / BEAT * BEAT), end: border(settled) };
        let soonest = border((Slice::containing(now_ms).0 + CLOCK_MARGIN).next_multiple_of(BEAT));
        let future = Stretch { start: soonest, end: border(span.end.0.saturating_sub(CLOCK_MARGIN) / BEAT * BEAT) };
        Self([Stretch { start: oldest, end: newest.start }, newest, future])
    }

    /// What a probe gives away of its sender's clock, to within a beat.
    pub fn sent_no_sooner_than_ms(probe: &Probe) -> u64 {
        Slice(probe.zones[2].0.start.0.saturating_sub(CLOCK_MARGIN + BEAT)).start_ms()
    }

    /// The stretch around now that is left to the flood.
    pub fn band(&self) -> Stretch {
        Stretch { start: self.0[1].end, end: self.0[2].start }
    }
}

#[derive(Default)]
pub(crate) struct Probes {
    links: BTreeMap<LinkId, Probing>,
    /// Until when the node has news for all its peers.
    eager_until: Instant,
    was_behind: bool,
}

#[derive(Default)]
struct Probing {
    send_at: Instant,
    /// Until when the peer is waiting for news.
    eager_until: Instant,
    /// Before then a roll call brings no probe of its own.
    answers_from: Instant,
    /// When its probes so far would have been over, had they come at the fastest pace that is allowed.
    paced_until: Instant,
    /// Probes that cover slices which have not settled here yet.
    early: VecDeque<Probe>,
}

impl Probes {
    /// The shortest [interval](Self::interval).
    pub const INTERVAL_BUSY: Duration = Duration::from_secs(1);

    /// How often to probe at this many transactions a second. It does not depend on the number of links.
    pub fn interval(rate: f32) -> Duration {
        Duration::from_secs_f32((BUSY_RATE / rate.max(1.0)).clamp(1.0, INTERVAL_MAX_SECONDS))
    }

    /// The node has admitted something that it will not announce.
    pub fn caught_up_on_some(&mut self, now: Instant) {
        self.eager_until = now + EAGER_FOR;
    }

    /// A peer wants to know whether this node is there, and what it may be missing.
    pub fn called(&mut self, link: LinkId, now: Instant) {
        let Some(probing) = self.links.get_mut(&link) else { return };
        if probing.answers_from <= now {
            (probing.send_at, probing.answers_from) = (Instant::default(), now + ROLL_CALL_INTERVAL_MIN);
        }
        probing.eager_until = probing.eager_until.max(now + EAGER_FOR);
    }

    pub fn link_up(&mut self, link: LinkId, now: Instant) {
        self.links.insert(link, Probing { eager_until: now + NEW_LINK_EAGER_FOR, ..Probing::default() });
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// Sends the probes that are due. They all share one look at the tree.
    pub fn send_due(&mut self, node: &mut Node<impl Pool>, bounds: Bounds, audience: Audience) {
        let Node { context, links, holdings, .. } = node;
        let mut overviews = None;
        if audience.is_strained || audience.is_behind {
            self.eager_until = context.now + EAGER_FOR;
        }
        // Each moment of an overload takes several to work off, so its first news does not wait.
        if !std::mem::replace(&mut self.was_behind, audience.is_behind) && audience.is_behind {
            self.links.values_mut().for_each(|probing| probing.send_at = Instant::default());
        }
        for (&link, probing) in &mut self.links {
            let is_eager = context.now < self.eager_until.max(probing.eager_until);
            let interval = if is_eager { Self::INTERVAL_BUSY } else { links.probe_interval };
            if probing.send_at > context.now + interval * 3 / 2 {
                probing.send_at = context.now + interval.mul_f64(context.random.random());
            }
            let Some(peer) = links.get(link).filter(|_| probing.send_at <= context.now) else { continue };
            let overviews = overviews.get_or_insert_with(|| bounds.0.map(|stretch| holdings.overview(stretch)));
            let zones =
                std::array::from_fn(|zone| (bounds.0[zone], overviews[zone].claim(&peer.hello.fingerprint_salt)));
            context.send(link, Message::Probe(Probe { audience, zones }));
            // A link's second probe comes at a random time, which spreads the links over the interval for good.
            let is_first = probing.send_at == Instant::default();
            probing.send_at = if is_first { context.after_about(interval) } else { context.now + interval };
        }
    }

    /// Notes that a probe has come, unless that is too soon after the last few. Then it is to be ignored.
    pub fn keeps_pace(&mut self, link: LinkId, now: Instant) -> bool {
        let probing = self.links.get_mut(&link).filter(|it| it.paced_until - now < BURST_MAX * INTERVAL_MIN);
        probing.map(|probing| probing.paced_until = probing.paced_until.max(now) + INTERVAL_MIN).is_some()
    }

    /// Returns the probe if it can be compared now. Otherwise it comes out of [`Self::take_ripe`]:
    /// comparing too early would mistake what the flood is still bringing for a miss.
    pub fn received(&mut self, link: LinkId, probe: Probe, bounds: Bounds) -> Option<Probe> {
        if !is_early(&probe, bounds) {
            return Some(probe);
        }
        let early = &mut self.links.get_mut(&link)?.early;
        if early.len() <= (LEAD_MAX / BEAT) as usize {
            early.reserve_exact(1);
            early.push_back(probe);
        }
        None
    }

    pub fn take_ripe(&mut self, bounds: Bounds) -> Vec<(LinkId, Probe)> {
        let ripe = |probing: &mut Probing| probing.early.pop_front_if(|probe| !is_early(probe, bounds));
        self.links.iter_mut().filter_map(|(&link, probing)| Some((link, ripe(probing)?))).collect()
    }
}

fn is_early(probe: &Probe, bounds: Bounds) -> bool {
    let (theirs, ours) = (probe.zones[1].0.end, bounds.band().start);
    theirs > ours && theirs.0 - ours.0 <= LEAD_MAX
}
