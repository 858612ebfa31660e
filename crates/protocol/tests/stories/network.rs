//! A network in memory: real relays and real bytes on the wire, in virtual time.

use bytes::BytesMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tidewire_protocol::wire::ExchangeId;
use tidewire_protocol::*;
use tidewire_transaction::{Transaction, TransactionId};

pub const ONE_WAY: Duration = Duration::from_millis(50);
const START_MS: u64 = 1_800_000_000_000;

/// Sees each message that a node sends, with its addressee, and returns what is sent instead.
type Meddler = Box<dyn FnMut(usize, Message) -> Option<Message>>;

pub struct Network {
    nodes: Vec<Node>,
    now: Instant,
    /// What is on its way to which node, by time of arrival and then of sending.
    in_flight: BTreeMap<(Instant, u64), (usize, Input)>,
    serial: u64,
    /// The dialling and the listening node of every link there has been.
    links: Vec<[usize; 2]>,
    /// The nodes that are cut off from the others.
    apart: BTreeSet<usize>,
    /// Links that a cut has swallowed something of. Like TCP backing off, they stay silent after the heal.
    stalled: BTreeSet<LinkId>,
    /// Nothing that is sent before this time leaves until then.
    held_until: Instant,
    /// The exchanges that the story has opened. Their answers are not for the relay in whose name it did that.
    forged: BTreeSet<(LinkId, ExchangeId)>,
    verdicts: BTreeMap<Ticket, Verdict>,
    /// What the drivers' validity rule refuses from peers.
    pub invalid: Vec<Transaction>,
    random: ChaCha8Rng,
}

struct Node {
    relay: Relay<MemoryPool>,
    config: Config,
    seeds: Vec<usize>,
    ip: IpAddr,
    dials: usize,
    clock_error_ms: i64,
    /// If it is paused, what has come for it meanwhile.
    unread: Option<Vec<(Instant, Input)>>,
    /// It reads nothing new before this.
    busy_until: Instant,
    /// It reads all that comes so much later.
    lag: Duration,
    meddler: Option<Meddler>,
    is_deaf: bool,
    close_reasons: Vec<CloseReason>,
}

impl Network {
    /// Nodes that each dial the nodes listed for them, and no others unless told to discover.
    /// It has run long enough for links and feeds to settle.
    pub fn new(seeds: &[&[usize]], configure: impl Fn(usize, &mut Config)) -> Self {
        let (nodes, now, in_flight, links, apart, stalled, held_until, forged, verdicts, invalid) = Default::default();
        let random = ChaCha8Rng::seed_from_u64(1);
        let mut network = Self {
            nodes,
            now,
            in_flight,
            serial: 0,
            links,
            apart,
            stalled,
            held_until,
            forged,
            verdicts,
            invalid,
            random,
        };
        for (node, seeds) in seeds.iter().enumerate() {
            let mut config = Config { listens: true, discovers: false, ..Config::default() };
            configure(node, &mut config);
            network.join(config, seeds);
        }
        network.run_for(Duration::from_secs(5));
        network
    }

    /// Each node dials the one before it.
    pub fn line(count: usize) -> Self {
        let previous: Vec<_> = (0..count).collect();
        Self::new(&(0..count).map(|node| &previous[node.saturating_sub(1)..node]).collect::<Vec<_>>(), |_, _| {})
    }

    /// Each node knows of all.
    pub fn mesh(count: usize, configure: impl Fn(usize, &mut Config)) -> Self {
        let all: Vec<_> = (0..count).collect();
        Self::new(&vec![&all[..]; count], configure)
    }

    /// Adds a node with an empty pool.
    pub fn join(&mut self, config: Config, seeds: &[usize]) -> usize {
        let node = self.nodes.len();
        let relay = self.new_relay(node, config.clone(), MemoryPool::default(), 0);
        let (ip, (dials, meddler, close_reasons)) = (ip_of(node), Default::default());
        self.nodes.push(Node {
            relay,
            config,
            seeds: seeds.to_vec(),
            ip,
            dials,
            clock_error_ms: 0,
            unread: None,
            busy_until: self.now,
            lag: Duration::ZERO,
            meddler,
            is_deaf: false,
            close_reasons,
        });
        self.give_seeds(node);
        node
    }

    /// Tells a node of a listener.
    pub fn introduce(&mut self, node: usize, listener: usize) {
        self.give_seed(node, address_of(listener));
    }

    pub fn give_seed(&mut self, node: usize, address: Address) {
        self.handle(node, Input::Seed(address));
    }

    /// Puts a node in the range of another.
    pub fn move_beside(&mut self, node: usize, neighbour: usize) {
        self.nodes[node].ip = [11, neighbour as u8, node as u8, 2].into();
    }

    /// Restarts a node with nothing but its address book to go by.
    pub fn restart_without_seeds(&mut self, node: usize) {
        let book = self.remembered(node);
        self.nodes[node].seeds.clear();
        self.restart(node);
        book.into_iter().for_each(|entry| self.handle(node, Input::Recalled(entry)));
    }

    pub fn remembered(&self, node: usize) -> Vec<Remembered> {
        self.nodes[node].relay.remembered()
    }

    pub fn dials(&self, node: usize) -> usize {
        self.nodes[node].dials
    }

    /// Kills a node and starts it again at once, with the same pool and new salts.
    pub fn restart(&mut self, node: usize) {
        for (link, ends) in self.links.clone().into_iter().enumerate().filter(|(_, ends)| ends.contains(&node)) {
            self.transmit(LinkId(link as u64), node, ends[0] + ends[1] - node, Input::Closed(LinkId(link as u64)));
        }
        self.in_flight.retain(|_, (to, _)| *to != node);
        let (config, pool) = (self.nodes[node].config.clone(), self.pool(node).clone());
        self.nodes[node].relay = self.new_relay(node, config, pool, self.nodes[node].clock_error_ms);
        self.give_seeds(node);
    }

    pub fn cut_off(&mut self, nodes: impl IntoIterator<Item = usize>) {
        self.apart.extend(nodes);
    }

    pub fn heal(&mut self) {
        self.apart.clear();
    }

    /// Holds up all traffic for a while and loses none, like a cut too short for TCP to give up.
    pub fn hold_up(&mut self, duration: Duration) {
        self.held_until = self.now + duration;
    }

    /// Stops a node's process.
    pub fn pause(&mut self, node: usize) {
        self.nodes[node].unread = Some(Vec::new());
    }

    /// Lets it go on. It is so busy that it takes as long again to read what has waited, and the rest waits behind that.
    pub fn resume_slowly(&mut self, node: usize) {
        let unread = self.nodes[node].unread.take().unwrap();
        let lag = self.now - unread[0].0;
        self.nodes[node].busy_until = self.now + lag;
        let on_its_way: Vec<_> = self.in_flight.extract_if(.., |_, (to, _)| *to == node).collect();
        for (at, input) in unread {
            self.serial += 1;
            self.in_flight.insert((at + lag, self.serial), (node, input));
        }
        on_its_way.into_iter().for_each(|(_, (_, input))| self.schedule(lag, node, input));
        self.handle(node, Input::Tick);
    }

    /// From now on a node reads its links this late, as if it were short of processor time.
    pub fn starve(&mut self, node: usize, lag: Duration) {
        self.nodes[node].lag = lag;
    }

    pub fn set_clock_error(&mut self, node: usize, error_ms: i64) {
        self.nodes[node].clock_error_ms = error_ms;
    }

    pub fn meddle(&mut self, node: usize, meddler: impl FnMut(usize, Message) -> Option<Message> + 'static) {
        self.nodes[node].meddler = Some(Box::new(meddler));
    }

    /// No more parcels get through to a node, and their senders are left waiting.
    pub fn deafen(&mut self, node: usize) {
        self.nodes[node].is_deaf = true;
    }

    /// Sends a message of the story's own on the newest link between two nodes. No meddler sees it.
    pub fn forge(&mut self, from: usize, to: usize, message: Message) {
        let link = self.links.iter().rposition(|ends| ends.contains(&from) && ends.contains(&to)).unwrap();
        if let Message::Ask { exchange, .. } = message {
            self.forged.insert((LinkId(link as u64), exchange));
        }
        self.send_as_it_is(from, LinkId(link as u64), message);
    }

    /// Takes a transaction out of a node's pool, as damage to its disk would.
    pub fn damage(&mut self, node: usize, transaction: &Transaction) {
        self.pool(node).remove(transaction.id());
        self.handle(node, Input::Damaged(transaction.id().slice()));
    }

    pub fn now_ms(&self) -> u64 {
        self.clocks(0).unix_ms
    }

    /// A fresh transaction of 100 bytes and its parents' IDs.
    pub fn stamped(&mut self, created_ms: u64, parents: &[&Transaction]) -> Transaction {
        let parents: Vec<TransactionId> = parents.iter().map(|parent| *parent.id()).collect();
        Transaction::new(created_ms, &parents, &self.random.random::<[u8; 90]>()).unwrap()
    }

    pub fn transaction(&mut self) -> Transaction {
        self.stamped(self.now_ms(), &[])
    }

    pub fn child_of(&mut self, parents: &[&Transaction]) -> Transaction {
        self.stamped(self.now_ms(), parents)
    }

    pub fn submit(&mut self, node: usize, transaction: &Transaction) -> Ticket {
        self.serial += 1;
        let ticket = Ticket(self.serial);
        self.handle(node, Input::Submitted { ticket, transaction: transaction.clone() });
        ticket
    }

    pub fn verdict(&self, ticket: Ticket) -> Option<Verdict> {
        self.verdicts.get(&ticket).cloned()
    }

    /// Submits a transaction that must be taken at once.
    pub fn accept(&mut self, node: usize, transaction: &Transaction) {
        let ticket = self.submit(node, transaction);
        assert_eq!(self.verdict(ticket), Some(Verdict::Held));
    }

    /// Submits so many a second to random ones of these nodes.
    pub fn load(&mut self, nodes: &[usize], rate: u32, duration: Duration) -> Vec<Transaction> {
        self.load_with(nodes, rate, duration, Self::transaction)
    }

    pub fn load_with(
        &mut self,
        nodes: &[usize],
        rate: u32,
        duration: Duration,
        mut make: impl FnMut(&mut Self) -> Transaction,
    ) -> Vec<Transaction> {
        let submit_one = |_| {
            let (transaction, node) = (make(self), nodes[self.random.random_range(0..nodes.len())]);
            self.accept(node, &transaction);
            self.run_for(Duration::from_secs(1) / rate);
            transaction
        };
        (0..(duration * rate).as_secs()).map(submit_one).collect()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let running = self.nodes.iter().enumerate().filter(|(_, node)| node.unread.is_none());
            let deadlines = running.map(|(index, node)| (node.relay.deadline(), index));
            let (deadline, node) = deadlines.min().unwrap();
            if let Some(next) = self.in_flight.first_entry().filter(|next| next.key().0 <= deadline.min(end)) {
                let ((at, _), (node, input)) = next.remove_entry();
                self.now = at;
                self.handle(node, input);
            } else if deadline <= end {
                self.now = self.now.max(deadline);
                self.handle(node, Input::Tick);
            } else {
                return self.now = end;
            }
        }
    }

    pub fn pool(&mut self, node: usize) -> &mut MemoryPool {
        self.nodes[node].relay.pool_mut()
    }

    pub fn holds(&self, node: usize, transaction: &Transaction) -> bool {
        self.nodes[node].relay.pool().get(transaction.id()).is_some()
    }

    /// Every node holds them all, and has admitted nothing before a parent.
    #[track_caller]
    pub fn assert_everywhere(&self, transactions: &[Transaction]) {
        for (index, node) in self.nodes.iter().enumerate() {
            let lacking = transactions.iter().filter(|transaction| !self.holds(index, transaction)).count();
            assert_eq!(lacking, 0, "node {index} lacks {lacking} of {}", transactions.len());
            let mut admitted = BTreeSet::new();
            for transaction in node.relay.pool().admitted() {
                assert!(transaction.parents().all(|parent| admitted.contains(&parent)), "{transaction:?} came early");
                admitted.insert(*transaction.id());
            }
        }
    }

    pub fn status(&self, node: usize) -> Status {
        self.nodes[node].relay.status()
    }

    /// The nodes at the other end of those of a node's links that `include` picks.
    pub fn peers(&self, node: usize, include: impl Fn(&PeerStatus) -> bool) -> BTreeSet<usize> {
        self.status(node)
            .peers
            .iter()
            .filter(|peer| include(peer))
            .map(|peer| self.other_end(peer.link, node))
            .collect()
    }

    pub fn events(&self, node: usize, event: Event) -> u64 {
        self.nodes[node].relay.counters().events(event)
    }

    pub fn received(&self, node: usize, traffic: Traffic) -> u64 {
        self.nodes[node].relay.counters().received(traffic)
    }

    /// The bytes of all that the nodes have received but first copies.
    pub fn overhead(&self) -> u64 {
        let kinds = Traffic::ALL.into_iter().filter(|&traffic| traffic != Traffic::Transactions);
        kinds.flat_map(|traffic| (0..self.nodes.len()).map(move |node| self.received(node, traffic))).sum()
    }

    pub fn close_reasons(&self, node: usize) -> &[CloseReason] {
        &self.nodes[node].close_reasons
    }

    fn new_relay(&mut self, node: usize, config: Config, pool: MemoryPool, clock_error_ms: i64) -> Relay<MemoryPool> {
        Relay::new(config, NodeKey([node as u8; 32]), self.random.random(), pool, self.clocks(clock_error_ms))
    }

    fn give_seeds(&mut self, node: usize) {
        for seed in self.nodes[node].seeds.clone() {
            self.introduce(node, seed);
        }
    }

    fn clocks(&self, error_ms: i64) -> Now {
        let unix_ms = START_MS + self.now.since_start().as_millis() as u64;
        Now { instant: self.now, unix_ms: unix_ms.saturating_add_signed(error_ms) }
    }

    fn handle(&mut self, node: usize, input: Input) {
        if let Some(unread) = &mut self.nodes[node].unread {
            return unread.push((self.now, input));
        }
        let now = self.clocks(self.nodes[node].clock_error_ms);
        self.nodes[node].relay.handle(now, input);
        while let Some(output) = self.nodes[node].relay.poll_output() {
            match output {
                Output::Answer { ticket, verdict } => assert!(self.verdicts.insert(ticket, verdict).is_none()),
                Output::Dial(address) => self.dial(node, address),
                Output::Send { link, message } => self.send(node, link, message),
                Output::Serve { link, .. } if self.nodes[self.other_end(link, node)].is_deaf => {}
                Output::Serve { link, parcel } => {
                    let pool = self.nodes[node].relay.pool();
                    let transactions = parcel.entries.iter().filter_map(|entry| pool.get(&entry.id).cloned()).collect();
                    self.send(node, link, parcel.into_message(transactions));
                    self.schedule(Duration::from_millis(1), node, Input::Served(link));
                }
                Output::Close { link, reason } => {
                    self.nodes[node].close_reasons.push(reason);
                    self.transmit(link, node, self.other_end(link, node), Input::Closed(link));
                }
            }
        }
    }

    fn dial(&mut self, node: usize, address: Address) {
        self.nodes[node].dials += 1;
        let listener = self.nodes.iter().position(|it| Some(it.ip) == address.socket().map(|at| at.ip()));
        let Some(listener) = listener.filter(|&listener| !self.is_cut(node, listener)) else {
            return self.schedule(DIAL_TIMEOUT, node, Input::DialFailed(address));
        };
        let link = LinkId(self.links.len() as u64);
        self.links.push([node, listener]);
        for (end, other, dialled) in [(node, listener, Some(address)), (listener, node, None)] {
            let (key, ip) = (NodeKey([other as u8; 32]), Some(self.nodes[other].ip));
            let connection = Connection { link, dialled, key, ip, round_trip: 2 * ONE_WAY };
            self.schedule(4 * ONE_WAY, end, Input::Connected(connection));
        }
    }

    fn send(&mut self, node: usize, link: LinkId, message: Message) {
        let to = self.other_end(link, node);
        let message = match &mut self.nodes[node].meddler {
            Some(meddler) => meddler(to, message),
            None => Some(message),
        };
        match message {
            Some(Message::Reply { exchange, .. }) if self.forged.contains(&(link, exchange)) => {}
            Some(message) => self.send_as_it_is(node, link, message),
            None => {}
        }
    }

    fn send_as_it_is(&mut self, node: usize, link: LinkId, message: Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        if let Some(message) = Message::decode(&mut BytesMut::from(&bytes[..])).unwrap() {
            let is_invalid = |transaction| self.invalid.contains(transaction);
            let input = match &message {
                Message::Bodies { transactions, .. } if transactions.iter().any(is_invalid) => Input::Refused(link),
                _ => Input::Received { link, message },
            };
            self.transmit(link, node, self.other_end(link, node), input);
        }
    }

    fn transmit(&mut self, link: LinkId, from: usize, to: usize, input: Input) {
        if self.is_cut(from, to) || self.stalled.contains(&link) {
            self.stalled.insert(link);
        } else {
            self.schedule(self.held_until.max(self.now) - self.now + ONE_WAY + self.nodes[to].lag, to, input);
        }
    }

    fn schedule(&mut self, delay: Duration, node: usize, input: Input) {
        self.serial += 1;
        self.in_flight.insert(((self.now + delay).max(self.nodes[node].busy_until), self.serial), (node, input));
    }

    fn is_cut(&self, one: usize, other: usize) -> bool {
        self.apart.contains(&one) != self.apart.contains(&other)
    }

    fn other_end(&self, link: LinkId, node: usize) -> usize {
        self.links[link.0 as usize].iter().sum::<usize>() - node
    }
}

/// Each node is in a public range of its own.
fn ip_of(node: usize) -> IpAddr {
    [11, node as u8, 0, 1].into()
}

/// A node answers on any port, and this is the usual one.
pub fn address_of(node: usize) -> Address {
    SocketAddr::new(ip_of(node), 7400).into()
}

/// A meddler that empties every announcement, which leaves delivery to the repair.
pub fn never_announce(_to: usize, message: Message) -> Option<Message> {
    match message {
        Message::Announce(_) => Some(Message::Announce(vec![])),
        Message::Mention(_) => Some(Message::Mention(vec![])),
        other => Some(other),
    }
}

/// A meddler that opens no exchange, which leaves delivery to the flood.
pub fn never_ask(_to: usize, message: Message) -> Option<Message> {
    (!matches!(message, Message::Ask { .. })).then_some(message)
}

/// A meddler that opens no exchange, and answers no announcement either.
pub fn stay_mute(to: usize, message: Message) -> Option<Message> {
    never_ask(to, message).filter(|message| !matches!(message, Message::Request { .. }))
}

/// A meddler that never sends a body.
pub fn withhold_bodies(_to: usize, message: Message) -> Option<Message> {
    (!matches!(message, Message::Bodies { .. })).then_some(message)
}
