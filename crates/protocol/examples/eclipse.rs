//! Measures how many of a node's outbound links an attacker gets, on the real address book and dialer.
//!
//! `cargo run --release -p tidewire-protocol --example eclipse [TRIALS [FULL [HOSTILE_SEEDS]]]`
//!
//! One relay is real, and the 18,000 listeners around it are scripted. An honest one names 32 listeners at random, and
//! is full with the chance `FULL`. A hostile one answers at once, always has room, and names only its own kind; they
//! also dial in to introduce themselves. The three seeds are full, so that no link is honest merely by being to a seed.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tidewire_protocol::wire::{ADDRESSES_MAX, Echo, Hello, Naming, Parts, Probe, Report};
use tidewire_protocol::*;

const LISTENERS: usize = 18_000;
/// They are numbered after the other listeners.
const SEEDS: usize = 3;
const FEW_NETGROUPS: usize = 16;
const HOUR: Duration = Duration::from_secs(60 * 60);

#[derive(Clone, Copy)]
struct World {
    /// The first so many listeners are hostile.
    hostile: usize,
    hostile_netgroups: usize,
    hostile_seeds: usize,
    full: f64,
    outbound: usize,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place, default: &str| std::env::args().nth(place).unwrap_or(default.into());
    let (trials, full, hostile_seeds) =
        (argument(1, "1000").parse()?, argument(2, "0").parse()?, argument(3, "0").parse()?);
    println!(
        "| Attacker's addresses | In netgroups | Links | Formula | New: his links | Eclipsed | A day old: his links | Eclipsed |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for percent in [10, 30, 50, 70, 90] {
        let hostile = LISTENERS * percent / 100;
        let row = |(hostile_netgroups, outbound)| {
            let world = World { hostile, hostile_netgroups, hostile_seeds, full, outbound };
            let formula = (percent as f64 / 100.0).powi(outbound as i32);
            let (new, old) = (world.measure(trials, &[]), world.measure(trials, &world.book_after_a_day()));
            format!("| {percent}% | {hostile_netgroups} | {outbound} | {formula:.1e} | {new} | {old} |")
        };
        let cases = [(FEW_NETGROUPS, 8), (FEW_NETGROUPS, 32), (hostile, 8), (hostile, 32)];
        std::thread::scope(|scope| {
            for row in cases.map(|case| scope.spawn(move || row(case))) {
                println!("{}", row.join().expect("every trial ends"));
            }
        });
    }
    Ok(())
}

impl World {
    /// The attacker's mean share of the links of a node that starts with this book, and how often he has them all.
    fn measure(self, trials: u64, book: &[Remembered]) -> String {
        let hostile_links = |seed| {
            let mut trial = Trial::start(self, seed, book);
            while trial.outbound.len() < self.outbound {
                trial.step();
                assert!(trial.now.instant.since_start() < HOUR, "it has only {} links", trial.outbound.len());
            }
            trial.outbound.values().filter(|&&listener| self.is_hostile(listener)).count()
        };
        let counts: Vec<_> = (0..trials).map(hostile_links).collect();
        let percent = 100.0 * counts.iter().sum::<usize>() as f64 / (counts.len() * self.outbound) as f64;
        format!("{percent:.1}% | {}", counts.iter().filter(|&&count| count == self.outbound).count())
    }

    /// Without its anchors, so that every link is drawn anew.
    fn book_after_a_day(self) -> Vec<Remembered> {
        let mut trial = Trial::start(self, u64::MAX, &[]);
        while trial.now.instant.since_start() < 24 * HOUR {
            trial.step();
        }
        let mut book = trial.relay.remembered();
        book.iter_mut().for_each(|entry| entry.is_anchor = false);
        book
    }

    fn is_hostile(self, listener: usize) -> bool {
        listener < self.hostile || (LISTENERS..LISTENERS + self.hostile_seeds).contains(&listener)
    }

    /// The first two bytes are the netgroup, and the other two the listener's number.
    fn ip(self, listener: usize) -> IpAddr {
        let netgroup = if listener < self.hostile { listener % self.hostile_netgroups } else { listener };
        ((((11 << 8) + netgroup) << 16 | listener) as u32).to_be_bytes().into()
    }

    fn address(self, listener: usize) -> Address {
        SocketAddr::new(self.ip(listener), 7400).into()
    }
}

struct Trial {
    world: World,
    relay: Relay<MemoryPool>,
    now: Now,
    random: ChaCha8Rng,
    /// When each link that is being dialled will open, and to which listener.
    dials: BTreeMap<(Instant, LinkId), usize>,
    outbound: BTreeMap<LinkId, usize>,
    links_made: u64,
    chores_at: Instant,
}

impl Trial {
    fn start(world: World, seed: u64, book: &[Remembered]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let config = Config { listens: true, outbound: world.outbound, upstream: 0, ..Config::default() };
        let now = Now { instant: Instant::default(), unix_ms: 1_800_000_000_000 };
        let mut relay =
            Relay::new(config, NodeKey([0xff; 32]), random.random(), MemoryPool::default(), Default::default(), now);
        (LISTENERS..LISTENERS + SEEDS).for_each(|seed| relay.handle(now, Input::Seed(world.address(seed))));
        book.iter().for_each(|entry| relay.handle(now, Input::Recalled(entry.clone())));
        let (dials, outbound, links_made, chores_at) = Default::default();
        Self { world, relay, now, random, dials, outbound, links_made, chores_at }
    }

    fn step(&mut self) {
        let next_dial = self.dials.first_entry().filter(|dial| dial.key().0 <= self.relay.deadline());
        let next_dial = next_dial.map(|dial| dial.remove_entry());
        let at = next_dial.map_or(self.relay.deadline(), |((at, _), _)| at);
        self.now = Now { instant: at, unix_ms: 1_800_000_000_000 + at.since_start().as_millis() as u64 };
        match next_dial {
            Some(((_, link), listener)) => self.answer(link, listener),
            None => self.relay.handle(self.now, Input::Tick),
        }
        if self.chores_at <= at && !self.outbound.is_empty() {
            self.chores_at = at + Duration::from_secs(2);
            self.outbound.keys().for_each(|&link| self.relay.handle(self.now, received(link, Message::KeepAlive)));
            self.intrude();
        }
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Dial(address) => self.dial(&address),
                Output::Close { link, .. } => drop(self.outbound.remove(&link)),
                Output::Send { link, message: Message::Probe(probe) } => self.echo(link, &probe),
                _ => {}
            }
        }
    }

    fn dial(&mut self, address: &Address) {
        let Some(SocketAddr::V4(socket)) = address.socket() else { unreachable!("all listeners have IPv4 addresses") };
        let listener = socket.ip().to_bits() as usize & 0xffff;
        let delay_ms = if self.world.is_hostile(listener) { 1 } else { self.random.random_range(75..900) };
        let link = self.new_link();
        self.dials.insert((self.now.instant + Duration::from_millis(delay_ms), link), listener);
    }

    fn answer(&mut self, link: LinkId, listener: usize) {
        let (world, is_hostile) = (self.world, self.world.is_hostile(listener));
        self.connect(link, listener, Some(world.address(listener)));
        let mut greeting = None;
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Dial(address) => self.dial(&address),
                Output::Send { message: Message::Hello(hello), .. } => greeting = Some(hello),
                Output::Send { link, message: Message::Probe(probe) } => self.echo(link, &probe),
                _ => {}
            }
        }
        let Some(Hello { wants_addresses, is_feeler, .. }) = greeting else { return };
        let is_full = !is_hostile && (listener >= LISTENERS || self.random.random_bool(world.full));
        // The attacker sends them unasked.
        let count = if wants_addresses || is_full || is_hostile { ADDRESSES_MAX } else { 0 };
        let among = if is_hostile { world.hostile } else { LISTENERS };
        let named = (0..count).map(|_| world.address(self.random.random_range(0..among))).collect();
        self.relay.handle(self.now, received(link, Message::Addresses(named)));
        if is_feeler || is_full {
            return self.relay.handle(self.now, Input::Closed(link));
        }
        self.outbound.insert(link, listener);
        self.relay.handle(self.now, received(link, hello(None)));
    }

    /// A node whose probes went unanswered would take itself for cut off, and replace its peers with the first to answer.
    fn echo(&mut self, link: LinkId, probe: &Probe) {
        let echo =
            Echo { unix_ms: probe.unix_ms, report: Report::default(), zones: vec![Parts::Same; probe.zones.len()] };
        self.relay.handle(self.now, received(link, Message::Echo(echo)));
    }

    fn intrude(&mut self) {
        let (link, listener) = (self.new_link(), self.random.random_range(0..self.world.hostile));
        self.connect(link, listener, None);
        self.relay.handle(self.now, received(link, hello(Some(self.world.address(listener)))));
        self.relay.handle(self.now, Input::Closed(link));
    }

    fn connect(&mut self, link: LinkId, listener: usize, dialled: Option<Address>) {
        let key = NodeKey(std::array::from_fn(|at| listener.to_le_bytes()[at % 2]));
        let (ip, round_trip) = (Some(self.world.ip(listener)), Duration::from_millis(100));
        self.relay.handle(self.now, Input::Connected(Connection { link, dialled, key, ip, round_trip }));
    }

    fn new_link(&mut self) -> LinkId {
        self.links_made += 1;
        LinkId(self.links_made)
    }
}

fn received(link: LinkId, message: Message) -> Input {
    Input::Received { link, message }
}

fn hello(advertised: Option<Address>) -> Message {
    let (Config { versions, features, network, lifetime, .. }, salt) = (Config::default(), Salt([0; 2]));
    Message::Hello(Hello {
        versions,
        features,
        network,
        lifetime,
        listens: true,
        naming: Naming { salt, bits: 20 },
        fingerprint_salt: salt,
        wants_addresses: false,
        is_feeler: false,
        insists: false,
        advertised,
    })
}
