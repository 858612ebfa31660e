//! When circuits are opened, and where they lead.
//!
//! 1. **A node with room opens them,** at one pace however many of its peers are full. So they cost nothing where all are.
//! 2. **A carrier extends each link's circuits to all its other peers in turn.** Nothing tells it which of those are honest or
//!    have no other way, so every two of them meet: within half a second for each peer that it has, or a fifth among many, if it is their only full one.
//! 3. **Every other circuit stops short,** one carrier further each time, since a full node may be the only holder of something.
//! 4. **Every other one that does not is guided:** it is extended only towards nodes with room. Otherwise the dead ends of each
//!    carrier in a row would multiply the wait. So carriers tell their full peers how far the nearest such node is, as in RIP.
//!    Loops make those distances ambiguous, so a carrier tries its next way if a full peer refuses one. Where no way has room,
//!    each gets a turn for each node that lies beyond it.
//! 5. **A node refuses one** that comes from a peer of its own, by a path that it has a circuit on, or round a loop.
//! 6. **A full node now and then opens one to the nearest node with room,** if that is no peer. It may be the only holder of
//!    something, and among loops nothing guides a circuit to it.

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::trunk::{Hop, Leg, Role};
use super::{Arrival, Circuits, End, KEPT, Ways, tell};
use crate::context::{Context, Violation};
use crate::links::{Link, Links, Peer};
use crate::measure::TokenBucket;
use crate::wire::{Features, Setup, Source, Step};
use crate::{Instant, LinkId, Message, NodeKey, Salt};

/// A node that has no room for just a moment will soon pass everything on as usual.
const FULL_AFTER: Duration = Duration::from_secs(1);
/// One that has just got room may soon have used it up.
const FULL_FOR: Duration = Duration::from_secs(10);
/// It then takes no new circuits, and leaves the old ones so long to end by themselves. One that is cut amid a backlog leaves a
/// debt, which only another circuit could settle.
const DRAINS_FOR: Duration = Duration::from_secs(30);
/// After a restart it carries until it has caught up, since only circuits settle what circuits have shown. But not for longer than this.
const CATCH_UP_MAX: Duration = Duration::from_secs(30);
/// Between two openings through outbound peers, and again through inbound ones, so that strangers cannot make the former rare.
const OPEN_INTERVAL: Duration = Duration::from_millis(500);
/// The same while more than so many circuits are open, which shows that there are many ends to meet.
const OPEN_INTERVAL_IN_CROWD: Duration = Duration::from_millis(200);
const CROWD_FROM: usize = 2 * KEPT;
/// What a link may ask for in a second, and save up for four.
const OPENS_PER_SECOND: f64 = 8.0;
/// The most carriers on the shortest way between two ends.
const HOPS_MAX: u8 = 32;
/// A guided circuit searches in depth, so among loops it finds a far longer way than the shortest.
const GUIDED_HOPS_MAX: u8 = u8::MAX;
/// The pause between a full node's openings doubles from the first to the second.
const SEEK_PAUSE_MIN: Duration = Duration::from_secs(4);
const SEEK_PAUSE_MAX: Duration = Duration::from_secs(512);
/// A carrier can state any round trip, which would stretch all that waits for the far end.
const ROUND_TRIP_MAX_MS: u16 = 10_000;
/// The circuits on one link, and those that end at the node, each of which costs as much as an inbound peer. The oldest makes way.
const LEGS_MAX: usize = 128;
const ENDS_MAX: usize = 64;
/// How many openings are known again if they come round.
const SEEN_MAX: usize = 512;
/// How many other ways a carrier tries for a guided circuit.
const DETOURS_MAX: usize = 8;
/// A round has so many turns at most, and one more for each peer.
const WEIGHTS_MAX: usize = 128;
/// A longer round keeps its order, but among so many neighbours. With 120 peers, a turn then comes within 28 s.
const SHUFFLED_MAX: usize = 16;
/// No circuit has this label. A Close with it tells a distance.
pub(super) const DISTANCE_LABEL: u64 = 0;

#[derive(Default)]
pub(super) struct Routing {
    pub routes: BTreeMap<LinkId, Route>,
    /// Since when the pool has been full, and until when the node tells its peers that it is.
    full_since: Option<Instant>,
    carries_until: Option<Instant>,
    drains_until: Instant,
    /// When it started, if its last run was a carrier and it has not caught up since.
    resumed_at: Option<Instant>,
    /// When it last opened circuits, and through which inbound and outbound peer.
    opened_at: Instant,
    opened_through: [Option<LinkId>; 2],
    /// When it next opens one though it is full, and the pause before that, while it knows of a way to room.
    next_seek: Option<(Instant, Duration)>,
    /// The last openings that it has extended.
    seen: VecDeque<Extension>,
    /// Numbers labels and circuits.
    serial: u64,
}

/// An opening that the node has passed on.
struct Extension {
    setup: Setup,
    from: Hop,
    to: Hop,
    /// The links to try if it is refused, from the last to the first.
    detours: Vec<LinkId>,
}

/// What is kept for one link.
#[derive(Default)]
pub(super) struct Route {
    /// Keys the hash of a [path](super::ways).
    secret: [u8; 16],
    opens: TokenBucket,
    /// The links that its circuits have yet to be extended to in this round, and the same for those that are guided.
    turns: [Vec<LinkId>; 2],
    /// How many carriers lie between the peer and the nearest node with room beyond it, and what it has been told of the node.
    /// From [`HOPS_MAX`] on there is none, and the excess is the number of full nodes beyond the peer.
    pub distance: u8,
    told_distance: u8,
    /// The node has yet to open any through it.
    is_new: bool,
    /// Of the node's own circuits through it: whether the last was to stop short, after how many carriers the last such did,
    /// and the most that any has had in this round.
    was_short: bool,
    stopped_after: u8,
    longest: u8,
    was_guided: bool,
}

impl Routing {
    /// A circuit of the node's own has got so many carriers far.
    pub fn reached(&mut self, link: LinkId, hops: u8) {
        self.routes.entry(link).and_modify(|route| route.longest = route.longest.max(hops.min(HOPS_MAX)));
    }

    /// How many carriers a circuit by this link needs to reach a node with room. It is over [`HOPS_MAX`] for a dead end.
    fn distance_by(&self, link: LinkId, peer: &Peer) -> u8 {
        let beyond = self.routes.get(&link).map_or(0, |route| route.distance);
        if peer.is_full() { beyond.min(HOPS_MAX) + 1 } else { 0 }
    }

    /// How many full nodes a dead end has.
    fn size_of(&self, link: LinkId) -> u8 {
        1 + self.routes.get(&link).map_or(0, |route| route.distance.saturating_sub(HOPS_MAX))
    }

    pub fn route(&mut self, context: &mut Context, link: LinkId) -> &mut Route {
        self.routes.entry(link).or_insert_with(|| {
            let opens = TokenBucket::full(4.0 * OPENS_PER_SECOND, OPENS_PER_SECOND, context.now);
            Route { secret: context.random.random(), opens, is_new: true, ..Route::default() }
        })
    }
}

impl Route {
    /// How many carriers the node's next circuit may have.
    fn next_hops(&mut self) -> u8 {
        self.was_short = !self.was_short;
        if self.was_short && self.stopped_after + 1 < self.longest {
            self.stopped_after += 1;
            return self.stopped_after;
        }
        if self.was_short && self.stopped_after > 0 {
            (self.stopped_after, self.longest) = (0, 0);
        }
        HOPS_MAX
    }

    /// Adds this link to what has come over it.
    fn extend(&self, setup: Setup, peer: &Peer, ways: &Ways) -> Setup {
        let round_trip_ms = u128::from(setup.round_trip_ms) + peer.round_trip().least().as_millis();
        Setup {
            features: setup.features.common(peer.features),
            path: ways.extend(setup.path, peer, &self.secret),
            round_trip_ms: round_trip_ms.min(ROUND_TRIP_MAX_MS.into()) as u16,
            ..setup
        }
    }
}

impl Circuits {
    fn add_leg(&mut self, context: &mut Context, (link, label): Hop, role: Role) {
        let legs = &mut self.trunks.entry(link).or_default().legs;
        let oldest = legs.iter().min_by_key(|(_, leg)| leg.opened_at).map(|(&label, _)| label);
        legs.insert(label, Leg::new(role, context.now));
        if let Some(oldest) = oldest.filter(|_| legs.len() > LEGS_MAX) {
            self.close(context, (link, oldest));
        }
    }

    fn open(&mut self, context: &mut Context, (link, peer): (LinkId, &Peer), role: Role, setup: Setup) -> Hop {
        self.routing.serial += 1;
        let hop = (link, 2 * self.routing.serial + u64::from(peer.link.greets_first));
        self.add_leg(context, hop, role);
        tell(context, hop, Step::Open(setup));
        hop
    }

    fn on_path(&self, path: u64) -> Option<(&LinkId, &End)> {
        self.ends.iter().find(|(_, end)| end.path == path)
    }

    /// Makes the node an end. If it then has too many, the link with the most loses its oldest.
    fn add_end(&mut self, context: &mut Context, end: End) -> Arrival {
        self.routing.serial += 1;
        let circuit = LinkId::of_circuit(self.routing.serial);
        self.add_leg(context, end.hop, Role::End(circuit));
        self.ends.insert(circuit, end);
        let beside = |end: &End| self.ends.values().filter(|other| other.hop.0 == end.hop.0).count();
        let all = self.ends.iter().filter(|_| self.ends.len() > ENDS_MAX);
        let surplus = all.max_by_key(|&(&circuit, end)| (beside(end), Reverse(circuit))).map(|(&circuit, _)| circuit);
        self.ended.extend(surplus);
        Arrival::Opened(circuit)
    }
}

impl Links {
    /// Whether the node tells its peers that it is full.
    pub fn is_carrier(&self) -> bool {
        self.circuits.routing.carries_until.is_some()
    }

    /// The last run ended as one.
    pub fn go_on_carrying(&mut self, now: Instant) {
        (self.circuits.routing.resumed_at, self.circuits.routing.carries_until) = (Some(now), Some(now + FULL_FOR));
    }

    pub fn tick_circuits(&mut self, context: &mut Context, is_full: bool, has_caught_up: bool) {
        let (now, routing) = (context.now, &mut self.circuits.routing);
        routing.full_since = routing.full_since.or(Some(now)).filter(|_| is_full);
        let is_lasting = |since: &Instant| now - *since >= FULL_AFTER || routing.carries_until.is_some();
        routing.resumed_at.take_if(|at| has_caught_up || now - *at >= CATCH_UP_MAX);
        let renewed = routing.full_since.filter(is_lasting).or(routing.resumed_at).map(|_| now + FULL_FOR);
        routing.carries_until = renewed.or(routing.carries_until).filter(|&until| now < until);
        routing.drains_until = routing.carries_until.map_or(routing.drains_until, |until| until + DRAINS_FOR);
        let (is_drained, is_carrier) = (now >= routing.drains_until, self.is_carrier());
        self.tell_fullness(context);
        if is_carrier {
            self.tell_distances(context);
        }
        let is_over = |(_, leg): &(Hop, &Leg)| match leg.role {
            Role::Opening(_) => (now - leg.opened_at).as_millis() > 2 * u128::from(ROUND_TRIP_MAX_MS),
            Role::Carrier { .. } => is_drained,
            Role::End(_) => false,
        };
        for hop in Vec::from_iter(self.circuits.legs().filter(is_over).map(|(hop, _)| hop)) {
            self.circuits.close(context, hop);
        }
        self.circuits.prune(context, |link| self.peers.get(&link).is_some_and(|peer| peer.is_full()));
        // Under a cap, cells go before the node's own uploads as often as after them.
        if is_carrier && context.random.random() {
            self.send_cells(context);
        }
        let interval = if self.circuits.ends.len() > CROWD_FROM { OPEN_INTERVAL_IN_CROWD } else { OPEN_INTERVAL };
        if !is_full && self.overview.may_have_full && now - self.circuits.routing.opened_at >= interval {
            self.overview.may_have_full = self.peers.values().any(Peer::is_full);
            [false, true].into_iter().for_each(|is_outbound| self.open_next(context, is_outbound));
        }
        self.seek_room(context, is_full && is_carrier);
    }

    /// Opens a circuit with just the hops that the shortest way needs, so that carriers take no other.
    fn seek_room(&mut self, context: &mut Context, is_full: bool) -> Option<()> {
        let routing = &mut self.circuits.routing;
        let planned = routing.next_seek.take();
        let able = is_full.then_some(&self.peers)?.iter().filter(|(_, peer)| peer.features.has(Features::CIRCUITS));
        let ways = able.map(|(&link, peer)| (routing.distance_by(link, peer), link));
        let hops = ways.clone().map(|(hops, _)| hops).min().filter(|hops| (1..=HOPS_MAX).contains(hops))?;
        if planned.is_some_and(|(at, _)| context.now < at) {
            routing.next_seek = planned;
            return None;
        }
        let (_, link) = ways.filter(|way| way.0 == hops).choose(&mut context.random)?;
        // Nodes fill up together, and all learn of a way at once.
        let pause = planned.map_or(SEEK_PAUSE_MIN, |(_, pause)| SEEK_PAUSE_MAX.min(2 * pause));
        routing.next_seek = Some((context.now + pause.mul_f64(context.random.random_range(0.5..1.5)), pause));
        planned?;
        let setup = Setup { hops, ..own_setup(context, self.key, &self.ways, true) };
        self.circuits.open(context, (link, self.peers.get(&link)?), Role::Opening(setup.salt), setup);
        Some(())
    }

    /// The number falls with each full node in a row, or a ring of them could keep it alive.
    pub fn tell_fullness(&mut self, context: &mut Context) {
        let is_carrier = self.is_carrier();
        if !std::mem::replace(&mut self.overview.has_told_full, is_carrier) && !is_carrier {
            return;
        }
        let is_able = |peer: &Peer| peer.features.has(Features::CIRCUITS);
        let by_word_of =
            |peer: &Peer| if is_able(peer) { peer.fullness.clamp(2, HOPS_MAX + 1) - 1 } else { HOPS_MAX + 1 };
        let fullness = self.peers.values().filter(|_| is_carrier).map(by_word_of).max().unwrap_or(0);
        for (&link, peer) in self.peers.iter_mut().filter(|(_, peer)| is_able(peer)) {
            if std::mem::replace(&mut peer.told_fullness, fullness) != fullness {
                context.send(link, Message::Full(fullness));
            }
        }
    }

    /// No peer is told of a way that leads back through itself.
    fn tell_distances(&mut self, context: &mut Context) {
        let routing = &mut self.circuits.routing;
        let able = || self.peers.iter().filter(|(_, peer)| peer.features.has(Features::CIRCUITS));
        let mut ways = Vec::from_iter(able().map(|(&link, peer)| (routing.distance_by(link, peer), peer.link.key)));
        ways.sort_unstable();
        for (&link, peer) in able().filter(|(_, peer)| peer.is_full()) {
            let hops = ways.iter().find(|(_, key)| *key != peer.link.key).map_or(HOPS_MAX, |way| way.0.min(HOPS_MAX));
            let others = able().filter(|(_, it)| hops == HOPS_MAX && it.link.key != peer.link.key);
            let hops = others.map(|(&other, _)| routing.size_of(other)).fold(hops, u8::saturating_add);
            if std::mem::replace(&mut routing.route(context, link).told_distance, hops) != hops {
                tell(context, (link, DISTANCE_LABEL), Step::Close { hops });
            }
        }
    }

    fn open_next(&mut self, context: &mut Context, is_outbound: bool) {
        let last = &mut self.circuits.routing.opened_through[usize::from(is_outbound)];
        let is_fit = |it: &Peer| it.is_full() && it.is_outbound() == is_outbound && it.features.has(Features::CIRCUITS);
        let full = self.peers.iter().filter(|(_, peer)| is_fit(peer));
        let Some((&link, peer)) = full.min_by_key(|&(&link, _)| (Some(link) <= *last, link)) else { return };
        *last = Some(link);
        self.circuits.routing.opened_at = context.now;
        // As many as will be kept are opened at once through a new carrier, since a backlog may be waiting.
        let is_new = std::mem::take(&mut self.circuits.routing.route(context, link).is_new);
        for _ in 0..if is_new { KEPT } else { 1 } {
            let route = self.circuits.routing.route(context, link);
            let hops = route.next_hops();
            route.was_guided ^= hops == HOPS_MAX;
            let is_guided = route.was_guided && hops == HOPS_MAX;
            let hops = if is_guided { GUIDED_HOPS_MAX } else { hops };
            let setup = Setup { hops, ..own_setup(context, self.key, &self.ways, is_guided) };
            self.circuits.open(context, (link, peer), Role::Opening(setup.salt), setup);
        }
    }

    pub(super) fn asked_to_open(
        &mut self,
        context: &mut Context,
        hop @ (link, label): Hop,
        setup: Setup,
    ) -> Result<Option<Arrival>, Violation> {
        let Some(peer) = self.peers.get(&link).filter(|it| it.features.has(Features::CIRCUITS)) else {
            return Ok(None);
        };
        if label % 2 == u64::from(peer.link.greets_first) || self.circuits.leg(hop).is_some() {
            return Err(Violation("a circuit with a label that is not free"));
        }
        let route = self.circuits.routing.route(context, link);
        let (setup, is_within_rate) = (route.extend(setup, peer, &self.ways), route.opens.balance(context.now) >= 1.0);
        route.opens.spend(is_within_rate.into());
        let is_opener = |key| Source::of(key, &setup.salt) == setup.name;
        let is_neighbour = is_opener(self.key) || self.iter().any(|(_, it)| is_opener(it.link.key));
        let is_welcome = is_within_rate && self.circuits.routing.seen.iter().all(|it| it.setup.salt != setup.salt);
        let may_extend =
            is_welcome && self.is_carrier() && setup.hops > 0 && (!is_neighbour || is_opener(peer.link.key));
        if may_extend && self.extend(context, hop, Setup { hops: setup.hops - 1, ..setup }).is_some() {
            return Ok(None);
        }
        if !is_welcome || is_neighbour || self.circuits.on_path(setup.path).is_some() {
            tell(context, hop, Step::Close { hops: 0 });
            return Ok(None);
        }
        let own = own_setup(context, self.key, &self.ways, false);
        tell(context, hop, Step::Opened(own));
        let end = End { probed_at: Some(context.now), ..self.new_end(context, hop, own.salt, setup) };
        Ok(Some(self.circuits.add_end(context, end)))
    }

    /// Opens a circuit on to the next peer in turn, if there is any. Two listeners may have a link each way.
    fn extend(&mut self, context: &mut Context, hop: Hop, setup: Setup) -> Option<()> {
        let (key, routing) = (self.peers.get(&hop.0)?.link.key, &mut self.circuits.routing);
        let others = || self.peers.iter().filter(|(_, it)| it.link.key != key && it.features.has(Features::CIRCUITS));
        let all = Vec::from_iter(others().map(|(&link, _)| link));
        let reach = setup.hops.min(HOPS_MAX - 1);
        let to_room = others().filter(|&(&link, peer)| is_guided(&setup) && routing.distance_by(link, peer) <= reach);
        let mut detours = Vec::from_iter(to_room.map(|(&link, _)| link));
        let weight = |link| if is_guided(&setup) && detours.is_empty() { routing.size_of(link).into() } else { 1 };
        let ways = Vec::from_iter(if detours.is_empty() { &all } else { &detours }.iter().map(|&it| (it, weight(it))));
        let is_biased = ways.len() < all.len() || ways.iter().any(|&(_, weight)| weight > 1);
        let turns = &mut routing.route(context, hop.0).turns[usize::from(is_biased)];
        turns.retain(|link| ways.binary_search_by_key(link, |way| way.0).is_ok());
        if turns.is_empty() {
            let unit = ways.iter().map(|way| way.1).sum::<usize>().div_ceil(WEIGHTS_MAX);
            turns.extend(ways.iter().flat_map(|&(link, weight)| std::iter::repeat_n(link, weight.div_ceil(unit))));
            // In a fixed order, those that stop short could always get the same turns.
            // But in a new order each round, two turns of one peer could be nearly two rounds apart.
            let is_crowd = !is_biased && turns.len() > SHUFFLED_MAX;
            let first = if is_crowd { turns.partition_point(|&link| link < hop.0) } else { 0 };
            turns.rotate_left(first);
            let at_once = if is_crowd { SHUFFLED_MAX } else { usize::MAX };
            turns.chunks_mut(at_once).for_each(|it| it.shuffle(&mut context.random));
        }
        let next = turns.pop()?;
        detours.retain(|&link| link != next);
        detours.shuffle(&mut context.random);
        let detours = detours[..detours.len().min(DETOURS_MAX)].to_vec();
        let to = self.pass_on(context, hop, next, setup)?;
        self.circuits.routing.seen.truncate(SEEN_MAX - 1);
        self.circuits.routing.seen.push_front(Extension { setup, from: hop, to, detours });
        Some(())
    }

    fn pass_on(&mut self, context: &mut Context, from: Hop, next: LinkId, setup: Setup) -> Option<Hop> {
        let role = Role::Carrier { onward: from, is_opening: true };
        let onward = self.circuits.open(context, (next, self.peers.get(&next)?), role, setup);
        self.circuits.add_leg(context, from, Role::Carrier { onward, is_opening: false });
        Some(onward)
    }

    /// Tries another way, if this is an opening that a full peer has refused.
    pub(super) fn detour(&mut self, context: &mut Context, hop: Hop) -> Option<()> {
        let is_opening = matches!(self.circuits.leg(hop)?.role, Role::Carrier { is_opening: true, .. });
        self.peers.get(&hop.0).filter(|peer| is_opening && peer.is_full())?;
        let at = self.circuits.routing.seen.iter().position(|it| it.to == hop)?;
        let Extension { setup, from, ref mut detours, .. } = self.circuits.routing.seen[at];
        let next = detours.pop()?;
        self.circuits.routing.seen[at].to = self.pass_on(context, from, next, setup)?;
        self.circuits.trunks.get_mut(&hop.0)?.legs.remove(&hop.1).map(drop)
    }

    pub(super) fn opened(&mut self, context: &mut Context, hop: Hop, setup: Setup) -> Option<Arrival> {
        let role = self.circuits.leg(hop)?.role;
        let setup = self.circuits.routing.route(context, hop.0).extend(setup, self.peers.get(&hop.0)?, &self.ways);
        match role {
            Role::Carrier { onward, is_opening: true } => {
                self.circuits.leg(hop)?.role = Role::Carrier { onward, is_opening: false };
                tell(context, onward, Step::Opened(Setup { hops: setup.hops.saturating_add(1), ..setup }));
                None
            }
            Role::Opening(salt) => {
                self.circuits.routing.reached(hop.0, setup.hops);
                let end = self.new_end(context, hop, salt, setup);
                // Both ends may have opened one at once. Each keeps that with the lesser salt.
                match self.circuits.on_path(end.path) {
                    Some((_, twin)) if twin.peer.salt.0 <= end.peer.salt.0 => {
                        self.circuits.close(context, hop);
                        return None;
                    }
                    Some((&twin, _)) => self.circuits.ended.push(twin),
                    None => {}
                }
                Some(self.circuits.add_end(context, end))
            }
            Role::Carrier { .. } | Role::End(_) => None,
        }
    }

    fn new_end(&self, context: &mut Context, hop: Hop, own_salt: Salt, theirs: Setup) -> End {
        // Nothing proves who is there, so it must not pass for anyone else.
        let (key, round_trip) = (NodeKey(context.random.random()), Duration::from_millis(theirs.round_trip_ms.into()));
        let link = Link::inbound(context.now, key, round_trip, own_salt);
        let peer = Peer::new(context, link, false, self.naming, (theirs.features, theirs.salt));
        End { hop, path: theirs.path, peer, used_at: None, probed_at: None }
    }
}

fn is_guided(setup: &Setup) -> bool {
    setup.salt.0[0] & 1 == 1
}

fn own_setup(context: &mut Context, key: NodeKey, ways: &Ways, is_guided: bool) -> Setup {
    let (features, mut salt) = (context.config.features, context.new_salt());
    salt.0[0] = salt.0[0] & !1 | u64::from(is_guided);
    Setup { hops: 0, features, salt, name: Source::of(key, &salt), path: ways.start(), round_trip_ms: 0 }
}
