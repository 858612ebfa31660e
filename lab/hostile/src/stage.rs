//! What every attacker has: its links, its dice, and the way to its puppet and to the network.

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use tidewire_protocol::wire::{Hello, Naming, Reason};
use tidewire_protocol::{Address, CloseReason, Connection, Input, Instant, LinkId, Message, NodeKey, Now, Output};
use tidewire_scenario::Way;
use tidewire_transaction::Lifetime;

use crate::Role;
use crate::insider::Insider;

/// How long it keeps a link, if it has no good name to lose.
const LINK_LIFE: std::ops::Range<Duration> = Duration::from_secs(3)..Duration::from_secs(30);
/// It replaces up to a quarter of its own links this often.
const DIAL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Stage {
    pub role: Role,
    pub now: Now,
    pub random: ChaCha8Rng,
    /// For the puppet.
    pub inputs: VecDeque<Input>,
    /// For the driver.
    pub outputs: VecDeque<Output>,
    pub links: BTreeMap<LinkId, Link>,
    /// The network's, once the puppet has greeted anyone. It opens no links of its own before.
    pub lifetime: Option<Lifetime>,
    /// Its own dials, as opposed to the puppet's.
    dialling: Vec<Address>,
    dial_at: Instant,
}

pub(crate) struct Link {
    pub opener: Opener,
    /// Known once the peer has greeted.
    pub naming: Option<Naming>,
    /// What the peer was last told that it may push.
    pub credit: u64,
    hang_up_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Opener {
    Peer,
    Puppet,
    Attacker,
}

/// Tells its links into two halves, on which it may behave in different ways.
pub(crate) fn is_even(link: LinkId) -> bool {
    link.0.count_ones().is_multiple_of(2)
}

impl Stage {
    pub fn new(role: Role, seed: [u8; 32]) -> Self {
        let (inputs, outputs, links, dialling, instant) = Default::default();
        let (now, random) = (Now { instant, unix_ms: 0 }, ChaCha8Rng::from_seed(seed));
        Self { role, now, random, inputs, outputs, links, lifetime: None, dialling, dial_at: instant }
    }

    /// Whether it has begun to misbehave.
    pub fn has_turned(&self) -> bool {
        self.now.instant.since_start() >= self.role.faithful_for
    }

    pub fn tell(&mut self, input: Input) {
        self.inputs.push_back(input);
    }

    /// Has the puppet believe that a peer sent this.
    pub fn pass_on(&mut self, link: LinkId, message: Message) {
        self.tell(Input::Received { link, message });
    }

    pub fn act(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, link: LinkId, message: Message) {
        self.act(Output::Send { link, message });
    }

    /// Lets a peer push so many in all.
    pub fn grant(&mut self, link: LinkId, credit: u64) {
        if self.links.get_mut(&link).is_some_and(|link| std::mem::replace(&mut link.credit, credit) != credit) {
            self.send(link, Message::Ack { credit, receipts: Vec::new() });
        }
    }

    /// Tells an origin at once that its clients' transactions have arrived, whatever is to become of them.
    pub fn forge_receipt(&mut self, link: LinkId, message: &Message) {
        let receipt = match message {
            Message::Announce(announcement) => announcement.receipt,
            Message::Bodies { reason: Reason::Pushed { receipt }, .. } => *receipt,
            _ => None,
        };
        if let Some((receipt, &Link { credit, .. })) = receipt.zip(self.links.get(&link)) {
            self.send(link, Message::Ack { credit, receipts: vec![receipt] });
        }
    }

    /// The links whose peers have greeted, with how each wants transactions named.
    pub fn peers(&self) -> impl Iterator<Item = (LinkId, Naming)> {
        self.links.iter().filter_map(|(&id, link)| Some((id, link.naming?)))
    }

    pub fn naming(&self, link: LinkId) -> Option<Naming> {
        self.links.get(&link)?.naming
    }

    /// Up to so many of the [peers](Self::peers), at random.
    pub fn draw_peers(&mut self, count: usize) -> Vec<(LinkId, Naming)> {
        self.peers().collect::<Vec<_>>().into_iter().choose_multiple(&mut self.random, count)
    }

    /// In any of 25,000 ranges. Both the simulator and the test network lose every dial to a place that
    /// they do not know.
    pub fn make_up_address(&mut self) -> Address {
        let ip = Ipv4Addr::new(
            self.random.random_range(128..=223),
            self.random.random(),
            self.random.random(),
            self.random.random(),
        );
        SocketAddr::from((ip, self.random.random_range(1..=u16::MAX))).into()
    }

    pub fn connected(&mut self, mut connection: Connection) {
        let opener = match &connection.dialled {
            None => Opener::Peer,
            Some(address) if self.end_own_dial(address) => Opener::Attacker,
            Some(_) => Opener::Puppet,
        };
        // The puppet greets on a dial that it did not ask for, and then takes the peer for a stranger.
        if opener == Opener::Attacker {
            (connection.dialled, connection.key) = (Some(self.make_up_address()), NodeKey(self.random.random()));
        }
        let hang_up_at = self.now.instant + self.random.random_range(LINK_LIFE);
        self.links.insert(connection.link, Link { opener, naming: None, credit: 0, hang_up_at });
        self.tell(Input::Connected(connection));
    }

    pub fn greet(&mut self, link: LinkId, mut hello: Hello) {
        self.lifetime = Some(hello.lifetime);
        // A downstream peer that does not listen takes two slots, and can be pushed to.
        hello.listens &= !self.is_own(link) || Insider::plays(self.role.way);
        if self.role.way == Way::Addresses {
            hello.advertised = Some(self.make_up_address());
        }
        self.send(link, Message::Hello(hello));
    }

    /// Whether the attacker itself dialled a link.
    pub fn is_own(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|link| link.opener == Opener::Attacker)
    }

    pub fn dial_failed(&mut self, address: Address) {
        if !self.end_own_dial(&address) {
            self.tell(Input::DialFailed(address));
        }
    }

    pub fn greeted(&mut self, link: LinkId, mut hello: Hello) {
        // The puppet would never push to a listener.
        hello.listens &= self.role.way != Way::Forging;
        self.links.entry(link).and_modify(|link| link.naming = Some(hello.naming));
        self.pass_on(link, Message::Hello(hello));
    }

    pub fn hang_up_on(&mut self, link: LinkId) {
        self.act(Output::Close { link, reason: CloseReason::NoRoom });
        self.closed(link);
    }

    pub fn closed(&mut self, link: LinkId) {
        self.forget(link);
        self.tell(Input::Closed(link));
    }

    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    pub fn tick(&mut self) {
        self.tell(Input::Tick);
        if self.dial_at <= self.now.instant && self.lifetime.is_some() {
            self.dial_at = self.now.instant + DIAL_INTERVAL;
            self.hang_up();
            self.dial();
        }
    }

    fn hang_up(&mut self) {
        if !self.has_turned() || self.role.way.delivers() || matches!(self.role.way, Way::Silent | Way::Slots) {
            return;
        }
        let is_due = |link: &Link| link.opener != Opener::Puppet && link.hang_up_at <= self.now.instant;
        let due: Vec<_> = self.links.iter().filter(|(_, link)| is_due(link)).map(|(&id, _)| id).collect();
        due.into_iter().for_each(|link| self.hang_up_on(link));
    }

    fn dial(&mut self) {
        let open = self.links.values().filter(|link| link.opener == Opener::Attacker).count() + self.dialling.len();
        for _ in 0..self.role.links.saturating_sub(open).min(self.role.links.div_ceil(4)) {
            let Some(target) = self.role.targets.choose(&mut self.random) else { return };
            let Ok(address) = target.parse::<Address>() else { continue };
            self.dialling.push(address.clone());
            self.act(Output::Dial(address));
        }
    }

    fn end_own_dial(&mut self, address: &Address) -> bool {
        let place = self.dialling.iter().position(|dialled| dialled == address);
        place.map(|place| self.dialling.swap_remove(place)).is_some()
    }
}
