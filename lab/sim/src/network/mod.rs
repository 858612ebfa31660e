//! A host's network stack.
//!
//! A segment waits in its socket while the window is full or the path is cut, then queues for the sender's uplink,
//! travels for half a round trip, queues for the receiver's downlink, and lies unread until the process there reads it.
//! Nothing is reordered within a link: a lost packet is sent again, and all that follows it waits. A partition tells nobody: the sender tries again at doubling intervals,
//! as TCP does, and a close that meets it is lost.

mod shaper;
mod socket;
#[cfg(test)]
mod tests;
mod unread;
mod window;

use foldhash::HashMap;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tidewire_protocol::{Address, Connection, DIAL_TIMEOUT, Input, Instant, LinkId, RECEIVING_INTERVAL};
use tidewire_scenario::{Conditions, Traffic, Way};

use crate::agenda::Agenda;
use crate::processor::Work;
use crate::world::{World, key_of};
use shaper::{Shaper, Turn};
use socket::{Segment, Socket, Stage};
use unread::{Inbox, Unread};
use window::{Acknowledgement, PACKET, RETRY_MIN};

/// The bytes of each step of opening a link: two of TCP's, whose headers are not counted, and three of Noise's.
const HANDSHAKE: [usize; 5] = [0, 0, 34, 98, 66];
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long Linux waits before it first sends a SYN again.
const SYN_RETRY: Duration = Duration::from_secs(1);

pub(crate) struct Stack<'w, M> {
    world: &'w World,
    node: usize,
    now: Instant,
    /// Decides which packets are lost.
    random: ChaCha8Rng,
    /// Whether a process is there to accept links.
    pub is_listening: bool,
    sockets: HashMap<LinkId, Socket<M>>,
    dials: u64,
    /// How many processes have died here.
    life: u32,
    timers: Agenda<Instant, Timer<M>>,
    uplink: Option<Shaper<Packet<M>>>,
    downlink: Option<Shaper<Packet<M>>>,
    /// The links written to since the last flush, and the bytes.
    unflushed: Vec<LinkId>,
    unflushed_bytes: usize,
    unread: Inbox<M>,
    /// What has left, and when it will arrive.
    pub departed: Vec<(Instant, Packet<M>)>,
    pub traffic: Traffic,
    /// The bytes received of handshakes and around frames.
    pub overhead: u64,
}

pub(crate) struct Packet<M> {
    from: usize,
    pub to: usize,
    /// The receiver's name for the link.
    link: LinkId,
    segment: Segment<M>,
}

enum Content<M> {
    /// One step of [`HANDSHAKE`].
    Handshake(usize),
    /// A frame, or the end of one.
    Frame(Vec<M>),
    /// As much of the next frame as there was room for.
    PartOfFrame,
    Acknowledgement(Acknowledgement),
    Close,
}

enum Timer<M> {
    /// When it would arrive on a path without faults.
    Arrival(Packet<M>),
    LateArrival(Packet<M>),
    Retry(LinkId),
    /// A dial, in this life, to an address at which there is no machine gives up.
    Nobody(Address, u32),
    /// Give the link up if it is still at this stage.
    Timeout(LinkId, Stage),
}

/// What a process reads.
pub(crate) enum News<M> {
    /// With its size in bytes.
    Frame(LinkId, Vec<M>, usize),
    Input(Input),
}

/// The two ends' names for a link differ in their last bit, so that a node can dial itself.
fn other_end(link: LinkId) -> LinkId {
    LinkId(link.0 ^ 1)
}

/// What the process does.
impl<M> Stack<'_, M> {
    pub fn dial(&mut self, address: Address) {
        let Some(peer) =
            self.world.addresses.node_at(&address).filter(|&peer| peer < self.world.plan.topology.machines())
        else {
            return self.timers.add(self.now + DIAL_TIMEOUT, Timer::Nobody(address, self.life));
        };
        self.dials += 1;
        let link = LinkId((self.dials << 24 | self.node as u64) << 1);
        self.open(link, peer, Some(address));
        self.timers.add(self.now + DIAL_TIMEOUT, Timer::Timeout(link, Stage::Connecting));
        self.shake_hands(link, 0);
    }

    /// Queues a message until the next [flush](Self::flush).
    pub fn write(&mut self, link: LinkId, message: M, size: usize, is_body_batch: bool) {
        if let Some(socket) = self.sockets.get_mut(&link) {
            socket.write(message, size, is_body_batch);
            self.unflushed_bytes += size;
            if !self.unflushed.contains(&link) {
                self.unflushed.push(link);
            }
        }
    }

    /// What has just been written is a batch of history.
    pub fn mark_as_history(&mut self, link: LinkId) {
        self.sockets.get_mut(&link).into_iter().for_each(Socket::mark_as_history);
    }

    /// Returns what the writing has cost.
    pub fn flush(&mut self) -> Work {
        let work = Work::Written { frames: self.unflushed.len(), bytes: std::mem::take(&mut self.unflushed_bytes) };
        let mut links = std::mem::take(&mut self.unflushed);
        links.drain(..).for_each(|link| self.pump(link));
        self.unflushed = links;
        work
    }

    /// Sends what can be sent at once, drops the rest, and tells the peer if it can.
    pub fn close(&mut self, link: LinkId) {
        self.pump(link);
        if let Some(socket) = self.sockets.remove(&link) {
            self.send_close(link, socket.peer, socket.uplink_turn);
        }
    }

    /// The process has died.
    pub fn close_all(&mut self) {
        let mut links: Vec<_> = self.sockets.keys().copied().collect();
        links.sort_unstable();
        links.into_iter().for_each(|link| self.close(link));
        self.unread = Inbox::new();
        self.life += 1;
        self.is_listening = false;
    }

    pub fn read(&mut self) -> Option<News<M>> {
        loop {
            let news = match self.unread.pop()? {
                Unread::Input(input) => Some(News::Input(*input)),
                Unread::Served(link, _) => Some(News::Input(Input::Served(link))),
                Unread::Segment(link, segment) => self.read_segment(link, segment),
            };
            if news.is_some() {
                return news;
            }
        }
    }

    fn read_segment(&mut self, link: LinkId, segment: Segment<M>) -> Option<News<M>> {
        let socket = self.sockets.get_mut(&link)?;
        let (peer, topology) = (socket.peer, &self.world.plan.topology);
        if socket.has_read_enough() && segment.size > 0 && topology.way(self.node).is_some_and(Way::is_deaf) {
            return None;
        }
        let round_trip = self.world.round_trip(self.node, peer, self.now);
        if let Some(news) = socket.incoming.read(self.now, round_trip, segment.size) {
            // It tells of room, and times nothing.
            self.acknowledge(link, peer, news, self.now);
        }
        let socket = self.sockets.get_mut(&link)?;
        match segment.content {
            Content::PartOfFrame => {
                let is_first = socket.frame_read == 0;
                let is_due = self.now - socket.reported_at >= RECEIVING_INTERVAL;
                socket.frame_read += segment.size;
                socket.reported_at = if is_first || is_due { self.now } else { socket.reported_at };
                (is_due && !is_first).then_some(News::Input(Input::Receiving(link)))
            }
            Content::Frame(messages) => {
                Some(News::Frame(link, messages, std::mem::take(&mut socket.frame_read) + segment.size))
            }
            // Each end is done once it has read its last step.
            Content::Handshake(step) if step + 2 >= HANDSHAKE.len() => {
                socket.stage = Stage::Open;
                let dialled = socket.dialled.clone();
                // An attacker dials under a new key each time.
                let is_disguised = dialled.is_none() && topology.way(peer).is_some();
                let key = key_of(if is_disguised { link.0 as usize } else { peer });
                self.shake_hands(link, step + 1);
                let ip = Some(self.world.addresses.ip_of(peer));
                Some(News::Input(Input::Connected(Connection { link, dialled, key, ip, round_trip })))
            }
            Content::Handshake(step) => {
                if std::mem::replace(&mut socket.stage, Stage::Handshaking) == Stage::Connecting {
                    self.timers.add(self.now + HANDSHAKE_TIMEOUT, Timer::Timeout(link, Stage::Handshaking));
                }
                self.shake_hands(link, step + 1);
                None
            }
            Content::Close => match self.sockets.remove(&link)? {
                Socket { stage: Stage::Open, .. } => Some(News::Input(Input::Closed(link))),
                Socket { dialled, .. } => dialled.map(|address| News::Input(Input::DialFailed(address))),
            },
            Content::Acknowledgement(_) => unreachable!("the kernel takes these"),
        }
    }
}

/// What happens whether or not the process runs.
impl<'w, M> Stack<'w, M> {
    pub fn new(world: &'w World, node: usize) -> Self {
        // A host that is capped only for a while has shapers all along.
        let bandwidth = world.plan.topology.bandwidth(node).or(world.plan.tightest_cap(node).map(|_| f64::INFINITY));
        Self {
            world,
            node,
            now: Instant::default(),
            // A stream that no host or processor has.
            random: world.random(2 * world.plan.topology.machines() + node),
            is_listening: false,
            sockets: HashMap::default(),
            dials: 0,
            life: 0,
            timers: Agenda::new(),
            uplink: bandwidth.map(Shaper::new),
            downlink: bandwidth.map(Shaper::new),
            unflushed: Vec::new(),
            unflushed_bytes: 0,
            unread: Inbox::new(),
            departed: Vec::new(),
            traffic: Traffic::default(),
            overhead: 0,
        }
    }

    pub fn set_caps(&mut self, conditions: &Conditions) {
        for (shaper, cap) in [(&mut self.uplink, conditions.uplink), (&mut self.downlink, conditions.downlink)] {
            shaper.iter_mut().for_each(|shaper| shaper.bytes_per_second = cap.unwrap_or(f64::INFINITY));
        }
    }

    /// The machine at the other end.
    pub fn peer(&self, link: LinkId) -> Option<usize> {
        self.sockets.get(&link).map(|socket| socket.peer)
    }

    /// A link that has just been lost counts as honest.
    pub fn leads_to_honest(&self, link: LinkId) -> bool {
        self.peer(link).is_none_or(|peer| self.world.plan.topology.way(peer).is_none())
    }

    /// Takes a packet that will arrive at this time.
    pub fn expect(&mut self, at: Instant, packet: Packet<M>) {
        self.timers.add(at, Timer::Arrival(packet));
    }

    pub fn deadline(&self) -> Option<Instant> {
        let shaped = [&self.uplink, &self.downlink].into_iter().flatten().filter_map(Shaper::deadline);
        shaped.chain(self.timers.first_key()).min()
    }

    /// Does all that is due by `now`, which must not be past the [deadline](Self::deadline).
    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        while self.timers.first_key().is_some_and(|at| at <= now) {
            match self.timers.pop().expect("it has a first key").1 {
                Timer::Arrival(packet) => self.arrive_in_order(packet),
                Timer::LateArrival(packet) => self.arrive(packet),
                Timer::Nobody(_, life) if life != self.life => {}
                Timer::Nobody(address, _) => self.unread.push(Unread::Input(Input::DialFailed(address).into())),
                Timer::Retry(link) => self.retry(link),
                Timer::Timeout(link, stage) => self.time_out(link, stage),
            }
        }
        while let Some(packet) = self.uplink.as_mut().and_then(|uplink| uplink.pop(now)) {
            let (link, size) = (other_end(packet.link), packet.segment.size);
            self.depart(packet);
            self.sockets.get_mut(&link).into_iter().for_each(|socket| socket.sent(size));
            self.pump(link);
        }
        while let Some(packet) = self.downlink.as_mut().and_then(|downlink| downlink.pop(now)) {
            self.deliver(packet);
        }
    }

    fn open(&mut self, link: LinkId, peer: usize, dialled: Option<Address>) {
        let topology = &self.world.plan.topology;
        let caps = [self.node, peer].into_iter().filter_map(|node| topology.bandwidth(node));
        self.sockets.insert(link, Socket::new(peer, dialled, topology.round_trip(self.node, peer), caps));
    }

    fn shake_hands(&mut self, link: LinkId, step: usize) {
        if let Some((socket, &size)) = self.sockets.get_mut(&link).zip(HANDSHAKE.get(step)) {
            socket.push(Segment::new(Content::Handshake(step), size));
            self.pump(link);
        }
    }

    fn time_out(&mut self, link: LinkId, stage: Stage) {
        if let Some(socket) = self.sockets.get(&link).filter(|socket| socket.stage == stage) {
            let failure = socket.dialled.clone().map(|address| Unread::Input(Input::DialFailed(address).into()));
            failure.into_iter().for_each(|failure| self.unread.push(failure));
            self.close(link);
        }
    }

    /// Moves what it can from a socket towards the uplink.
    fn pump(&mut self, link: LinkId) {
        let Some(socket) = self.sockets.get_mut(&link) else { return };
        let (from, to, now) = (self.node, socket.peer, self.now);
        let round_trip = self.world.round_trip(from, to, now);
        if socket.back_off.is_none() && socket.has_waiting() && self.world.is_cut(from, to, now) {
            let pause = if socket.stage == Stage::Open { RETRY_MIN + round_trip } else { SYN_RETRY };
            socket.back_off = Some(pause);
            self.timers.add(now + pause, Timer::Retry(link));
        }
        while socket.back_off.is_none()
            && let Some(mut segment) = socket.release(now, round_trip)
        {
            if let Some(delay) =
                draw_loss(&mut self.random, self.world.plan.scenario.network.loss, &segment, round_trip)
            {
                segment.resent_ms = delay.as_millis() as u32;
                socket.window.lose(now, round_trip);
            }
            let (size, packet) = (segment.size, Packet { from, to, link: other_end(link), segment });
            if let Some(uplink) = &mut self.uplink {
                uplink.push(now, &mut socket.uplink_turn, size, packet);
            } else {
                socket.sent(size);
                self.traffic.sent += size as u64;
                self.departed.push((now + self.world.latency(from, to), packet));
            }
        }
        while let Some(is_history) = socket.take_served() {
            self.unread.push(Unread::Served(link, is_history));
        }
    }

    fn retry(&mut self, link: LinkId) {
        let Some(socket) = self.sockets.get_mut(&link) else { return };
        let is_cut = self.world.is_cut(self.node, socket.peer, self.now);
        socket.back_off = socket.back_off.filter(|_| is_cut).map(|pause| 2 * pause);
        match socket.back_off {
            Some(pause) => self.timers.add(self.now + pause, Timer::Retry(link)),
            None => self.pump(link),
        }
    }

    /// Tells a peer, behind all that has been released to it, that there is no such link.
    fn send_close(&mut self, link: LinkId, to: usize, mut turn: Turn) {
        if self.world.is_cut(self.node, to, self.now) {
            return;
        }
        let packet = Packet { from: self.node, to, link: other_end(link), segment: Segment::new(Content::Close, 0) };
        match &mut self.uplink {
            Some(uplink) => uplink.push(self.now, &mut turn, 0, packet),
            None => self.depart(packet),
        }
    }

    fn depart(&mut self, packet: Packet<M>) {
        self.traffic.sent += packet.segment.size as u64;
        self.departed.push((self.now + self.world.latency(packet.from, packet.to), packet));
    }

    fn acknowledge(&mut self, link: LinkId, to: usize, news: Acknowledgement, released_at: Instant) {
        let segment = Segment { released_at, ..Segment::new(Content::Acknowledgement(news), 0) };
        self.depart(Packet { from: self.node, to, link: other_end(link), segment });
    }

    /// Holds a packet back for a longer path, for its own loss, and behind any other of its stream that is late.
    fn arrive_in_order(&mut self, mut packet: Packet<M>) {
        let resent = Duration::from_millis(packet.segment.resent_ms.into());
        let mut due = self.now + self.world.detour(packet.from, self.node, self.now) + resent;
        let mut is_late = due > self.now;
        if !matches!(packet.segment.content, Content::Acknowledgement(_))
            && let Some(socket) = self.sockets.get_mut(&packet.link)
            && (is_late || socket.held_until >= self.now)
        {
            due = due.max(socket.held_until);
            (socket.held_until, is_late) = (due, true);
        }
        if !is_late {
            return self.arrive(packet);
        }
        packet.segment.released_at += due - self.now;
        self.timers.add(due, Timer::LateArrival(packet));
    }

    fn arrive(&mut self, packet: Packet<M>) {
        let Packet { from, link, .. } = packet;
        match (&packet.segment.content, self.sockets.get_mut(&link), &mut self.downlink) {
            (Content::Handshake(0), ..) if self.is_listening && self.world.plan.topology.may_link(from, self.node) => {
                self.open(link, from, None);
                self.timers.add(self.now + HANDSHAKE_TIMEOUT, Timer::Timeout(link, Stage::Handshaking));
                self.shake_hands(link, 1);
            }
            (Content::Close | Content::Acknowledgement(_), None, _) => {}
            (_, None, _) => self.send_close(link, from, Turn::default()),
            (&Content::Acknowledgement(news), Some(socket), _) => {
                let round_trip = self.world.round_trip(self.node, from, self.now);
                socket.acknowledged(self.now, round_trip, news, self.now - packet.segment.released_at);
                self.pump(link);
            }
            (_, Some(socket), Some(downlink)) => {
                downlink.push(self.now, &mut socket.downlink_turn, packet.segment.size, packet);
            }
            (_, Some(_), None) => self.deliver(packet),
        }
    }

    fn deliver(&mut self, Packet { from, link, segment, .. }: Packet<M>) {
        if self.world.plan.topology.is_metered(from) {
            self.traffic.received += segment.size as u64;
            self.overhead += segment.overhead as u64;
        }
        if let Some(news) = self.sockets.get_mut(&link).and_then(|socket| socket.incoming.arrive(segment.size)) {
            self.acknowledge(link, from, news, segment.released_at);
        }
        self.unread.push(Unread::Segment(link, segment));
    }
}

/// How much later a segment arrives, if any of its packets is lost. Each is, with the chance `loss`.
fn draw_loss<M>(random: &mut impl Rng, loss: f64, segment: &Segment<M>, round_trip: Duration) -> Option<Duration> {
    let packets = (segment.size as u64).div_ceil(PACKET).max(1);
    if loss == 0.0 || random.random_bool((1.0 - loss).powi(packets as i32)) {
        return None;
    }
    let mut delay = match segment.content {
        Content::Handshake(0 | 1) => SYN_RETRY,
        // No later packet shows the gap, so it takes a timeout.
        _ if packets == 1 => RETRY_MIN + round_trip,
        _ => round_trip,
    };
    while random.random_bool(loss) {
        delay += 2 * delay.max(RETRY_MIN + round_trip);
    }
    Some(delay)
}
