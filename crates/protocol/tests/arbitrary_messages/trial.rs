//! One relay among peers that may say anything that parses, while its clocks jump.
//!
//! Noise alone would lose each link at its first message. So the peers listen to what the relay asks, and mostly answer
//! in the right form, with contents that are drawn from the plausible and the extreme alike.
//!
//! The fuzzer drives the same trial, from `fuzz/targets/protocol.rs`.

use bytes::BytesMut;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tidewire_protocol::wire::*;
use tidewire_protocol::*;
use tidewire_transaction::{Lifetime, Slice, Transaction, TransactionId};

const START_MS: u64 = 1_800_000_000_000;
const COUNT_MAX: u64 = 1 << 48;

pub struct Trial {
    pub relay: Relay<MemoryPool>,
    lifetime: Lifetime,
    now: Now,
    pub random: ChaCha8Rng,
    serial: u64,
    /// For each open link, what the relay has said on it that has not been reacted to.
    pub unread: BTreeMap<LinkId, VecDeque<Message>>,
    dials: Vec<Address>,
    unanswered: BTreeSet<Ticket>,
    /// Every transaction that has been made, whether or not the relay has seen it.
    made: Vec<Transaction>,
    /// How the relay names transactions.
    naming: Naming,
}

/// The relay's surroundings.
impl Trial {
    pub fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let [ttl_ms, max_clock_error_ms] =
            [(); 2].map(|()| *[1, 20_000, 120_000, 7_200_000].choose(&mut random).unwrap());
        let lifetime = Lifetime { ttl_ms, max_clock_error_ms };
        let (feeds, short_id_bits) = (random.random_range(0..3), random.random_range(Naming::BITS));
        let config = Config { lifetime, outbound: 2, max_inbound: 3, feeds, short_id_bits, ..Config::default() };
        let now = Now { instant: Instant::default(), unix_ms: START_MS };
        let relay = Relay::new(config, NodeKey([0; 32]), random.random(), MemoryPool::default(), now);
        let (unread, dials, unanswered, made) = Default::default();
        let naming = Naming { salt: Salt([0; 16]), bits: short_id_bits };
        let mut trial = Self { relay, lifetime, now, random, serial: 0, unread, dials, unanswered, made, naming };
        (0..4).for_each(|seed| trial.handle(Input::Seed(format!("10.0.0.{seed}:1").parse().unwrap())));
        trial
    }

    /// Lets time pass until every client must have been answered.
    pub fn finish(mut self) {
        (0..100).for_each(|_| self.pass(100));
        assert_eq!(self.unanswered, BTreeSet::new());
    }

    pub fn step(&mut self) {
        let link = self.unread.keys().copied().choose(&mut self.random);
        match (self.random.random_range(0..1000), link) {
            (0..2, _) => self.jump(),
            (2..6, _) => {
                self.relay.pool_mut().room = self.pick([Room::Plenty, Room::Plenty, Room::PeersOnly, Room::Full])
            }
            (6..10, _) => self.damage(),
            (10..160, _) => {
                let elapsed_ms = self.pick([0, 1, 40, 100, 100, 500]);
                self.pass(elapsed_ms);
            }
            (160..200, _) => (0..self.pick([1, 1, 1, 100])).for_each(|_| self.submit()),
            (200..230, _) | (_, None) => self.connect(),
            (230..235, Some(link)) => {
                self.unread.remove(&link);
                self.handle(Input::Closed(link));
            }
            (235..500, Some(link)) => {
                let message = self.remark();
                self.receive(link, message);
            }
            (_, Some(link)) => {
                let heard = self.unread.get_mut(&link).and_then(VecDeque::pop_front);
                if let Some(message) = heard.and_then(|heard| self.reaction(heard)) {
                    self.receive(link, message);
                }
            }
        }
    }

    fn pass(&mut self, elapsed_ms: u64) {
        self.now.instant += Duration::from_millis(elapsed_ms);
        self.now.unix_ms = self.now.unix_ms.saturating_add(elapsed_ms);
        self.handle(Input::Tick);
    }

    /// The process is paused, or the wall clock is set.
    fn jump(&mut self) {
        let (unix_ms, far_ms) = (self.now.unix_ms, self.pick([3000, 60_000, 86_400_000]));
        match self.random.random() {
            true => self.pass(far_ms),
            false => self.now.unix_ms = self.pick([0, START_MS, unix_ms.saturating_sub(far_ms), unix_ms + far_ms]),
        }
    }

    fn damage(&mut self) {
        let id = self.id();
        self.relay.pool_mut().remove(&id);
        self.handle(Input::Damaged(id.slice()));
    }

    fn submit(&mut self) {
        self.serial += 1;
        let (ticket, transaction) = (Ticket(self.serial), self.transaction());
        self.unanswered.insert(ticket);
        self.handle(Input::Submitted { ticket, transaction });
    }

    fn connect(&mut self) {
        if let Some(address) = self.dials.pop_if(|_| self.random.random_ratio(1, 4)) {
            return self.handle(Input::DialFailed(address));
        }
        self.serial += 1;
        let (link, key) = (LinkId(self.serial), NodeKey([self.random.random_range(0..12); 32]));
        let (dialled, round_trip) = (self.dials.pop(), Duration::from_millis(self.pick([0, 100, 10_000])));
        self.unread.insert(link, VecDeque::new());
        self.handle(Input::Connected(Connection { link, dialled, key, ip: None, round_trip }));
        if self.random.random_ratio(1, 10) {
            let addresses = (0..self.pick([0, 1, 32])).map(|_| self.address()).collect();
            self.receive(link, Message::Addresses(addresses));
        }
        if self.random.random_ratio(19, 20) {
            let hello = self.hello();
            self.receive(link, hello);
        }
    }

    pub fn receive(&mut self, link: LinkId, message: Message) {
        self.handle(Input::Received { link, message: over_the_wire(&message) });
    }

    pub fn handle(&mut self, input: Input) {
        self.relay.handle(self.now, input);
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Answer { ticket, .. } => assert!(self.unanswered.remove(&ticket), "a second answer"),
                Output::Dial(address) => self.dials.push(address),
                Output::Send { link, message } => {
                    if let Message::Hello(hello) = &message {
                        self.naming = hello.naming;
                    }
                    assert_eq!(over_the_wire(&message), message);
                    self.unread.get_mut(&link).expect("a message on a closed link").push_back(message);
                }
                Output::Serve { link, .. } => self.relay.handle(self.now, Input::Served(link)),
                Output::Close { link, .. } => drop(self.unread.remove(&link)),
            }
        }
    }
}

fn over_the_wire(message: &Message) -> Message {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    Message::decode(&mut BytesMut::from(&bytes[..])).expect("it parses").expect("it is whole")
}

/// What the peers say.
impl Trial {
    /// Something that nobody asked for. A few of these cost the link.
    pub fn remark(&mut self) -> Message {
        let exchange = ExchangeId(self.pick([0, 1, 2, u16::MAX]));
        let ask = |question| Message::Ask { exchange, question };
        match self.random.random_range(0..100) {
            0..20 => Message::Probe(self.probe()),
            20..40 => Message::Announce(self.short_ids()),
            40..45 => Message::Want(self.short_ids()),
            45..52 => Message::Mention(self.several(Self::id)),
            52..57 => Message::WantExactly(self.several(Self::id)),
            57..67 => self.pick([
                Message::Subscribe { insists: true },
                Message::Unsubscribe,
                Message::Confirm,
                Message::RollCall,
                Message::Decline,
            ]),
            67..70 => Message::Cancel(self.lane()),
            70..76 => ask(Question::Survey(self.stretch())),
            76..92 => {
                ask(Question::Trade { stretch: self.stretch(), salt: Salt([1; 16]), description: self.description() })
            }
            92..94 => ask(Question::Take { lane: self.lane(), selection: self.selection() }),
            94 => ask(Question::Syndromes(self.several(Self::word))),
            95 => Message::Request { skipped: self.count(), selection: self.selection() },
            96 => self.hello(),
            97 => {
                Message::Bodies { lane: self.lane(), ends_request: true, transactions: self.several(Self::transaction) }
            }
            _ => Message::Reply {
                exchange,
                answer: Answer::Parts(self.several(Self::claim).into_iter().take(32).collect()),
            },
        }
    }

    pub fn reaction(&mut self, heard: Message) -> Option<Message> {
        Some(match heard {
            Message::Announce(_) | Message::Mention(_) => Message::Request { skipped: 0, selection: self.selection() },
            Message::Request { .. } | Message::Want(_) | Message::WantExactly(_) => self.bodies(Lane::Live),
            Message::Ask { question: Question::Take { lane, .. }, .. } => self.bodies(lane),
            Message::Ask { exchange, question } => Message::Reply { exchange, answer: self.answer(question) },
            Message::Reply { exchange, answer: Answer::NeedSyndromes(requests) } => {
                let syndromes = requests.iter().flat_map(|request| request.from..request.to).map(|_| self.word());
                Message::Ask { exchange, question: Question::Syndromes(syndromes.collect()) }
            }
            Message::Reply { exchange, answer: Answer::Offer { .. } } => {
                Message::Ask { exchange, question: Question::Take { lane: self.lane(), selection: self.selection() } }
            }
            _ => return None,
        })
    }

    fn answer(&mut self, question: Question) -> Answer {
        match (question, self.random.random_range(0..10)) {
            (_, 0) => Answer::Refusal,
            (Question::Survey(stretch), _) => {
                let pieces = |level: u32| stretch.end.0.div_ceil(16u64.pow(level)) - stretch.start.0 / 16u64.pow(level);
                let count = (0..).map(pieces).find(|&count| count <= 32).unwrap();
                Answer::Parts((0..count).map(|_| self.claim()).collect())
            }
            (Question::Trade { stretch, .. }, 3..) => {
                let mut short_ids = self.short_ids();
                short_ids.iter_mut().for_each(|it| it.slice = it.slice.clamp(stretch.start, Slice(stretch.end.0 - 1)));
                short_ids.sort_unstable();
                Answer::Offer { claim: self.claim(), short_ids }
            }
            (_, 8..) => Answer::Offer { claim: self.claim(), short_ids: vec![] },
            _ => Answer::NeedSyndromes(self.several(Self::syndrome_request)),
        }
    }

    fn hello(&mut self) -> Message {
        let naming = Naming { salt: Salt(self.random.random()), bits: self.pick([8, 20, 28]) };
        let (listens, fingerprint_salt, audience) = (self.random.random(), Salt(self.random.random()), self.audience());
        Message::Hello(Hello {
            network: NetworkName::default(),
            lifetime: self.lifetime,
            listens,
            naming,
            fingerprint_salt,
            audience,
            wants_addresses: self.random.random(),
            is_visit: self.random.random_ratio(1, 20),
            insists: self.random.random(),
            advertised: listens.then(|| self.address()),
        })
    }

    fn address(&mut self) -> Address {
        let host = self.pick(["10.0.0.1", "0.0.0.0", "8.8.8.8", "8.8.4.4", "[2001:db8::1]", "a.example.org"]);
        format!("{host}:{}", self.random.random_range(1..50)).parse().unwrap()
    }

    fn probe(&mut self) -> Probe {
        let mut borders = [(); 6].map(|()| self.slice());
        borders.sort_unstable();
        let zones = [0, 2, 4].map(|at| (Stretch { start: borders[at], end: borders[at + 1] }, self.claim()));
        Probe { audience: self.audience(), zones }
    }

    fn bodies(&mut self, lane: Lane) -> Message {
        let transactions = (0..self.pick([0, 1, 1, 1, 1, 2])).map(|_| self.transaction()).collect();
        Message::Bodies { lane, ends_request: self.random.random_ratio(9, 10), transactions }
    }
}

/// The fields.
impl Trial {
    fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn several<T>(&mut self, make: fn(&mut Self) -> T) -> Vec<T> {
        (0..self.pick([0, 1, 1, 2, 5, 20, 100])).map(|_| make(self)).collect()
    }

    /// Usually recent, and otherwise near a moment at which some rule changes.
    fn time_ms(&mut self) -> u64 {
        let (now_ms, Lifetime { ttl_ms, max_clock_error_ms }) = (self.now.unix_ms, self.lifetime);
        let edges = [0, self.lifetime.oldest_alive_ms(now_ms), now_ms + max_clock_error_ms, now_ms + ttl_ms, u64::MAX];
        let anchor = if self.random.random_ratio(1, 5) { self.pick(edges) } else { now_ms };
        let spread = self.pick([0, 64, 3000, 30_000]);
        anchor.saturating_add_signed(self.random.random_range(-spread..=spread))
    }

    fn slice(&mut self) -> Slice {
        Slice::containing(self.time_ms()).min(Stretch::END_MAX)
    }

    fn stretch(&mut self) -> Stretch {
        let [one, other] = [self.slice(), self.slice()];
        Stretch {
            start: one.min(other).min(Slice(Stretch::END_MAX.0 - 1)),
            end: one.max(other).next().min(Stretch::END_MAX),
        }
    }

    /// A new one, with up to three parents, or one that was made lately.
    fn transaction(&mut self) -> Transaction {
        let recent = &self.made[self.made.len().saturating_sub(30)..];
        if let Some(repeat) = recent.choose(&mut self.random).filter(|_| self.random.random_ratio(1, 3)) {
            return repeat.clone();
        }
        let parent_count = *[0, 0, 0, 1, 1, 3].choose(&mut self.random).unwrap();
        let mut parents: Vec<_> = recent.choose_multiple(&mut self.random, parent_count).map(|it| *it.id()).collect();
        let created_ms = self.time_ms();
        parents.retain(|parent| parent.created_ms <= created_ms);
        self.made.push(Transaction::new(created_ms, &parents, &self.made.len().to_le_bytes()).unwrap());
        self.made[self.made.len() - 1].clone()
    }

    fn id(&mut self) -> TransactionId {
        *self.transaction().id()
    }

    fn short_ids(&mut self) -> Vec<ShortId> {
        let mut short_ids = self.several(|trial| {
            let id = trial.id();
            let ShortId { slice, tag } = trial.naming.short_id(&id);
            ShortId { slice: slice.min(Stretch::END_MAX), tag: trial.pick([tag, tag, tag, 0, u32::MAX]) }
        });
        if self.random.random_ratio(1, 500) {
            short_ids = short_ids.into_iter().cycle().take(SHORT_IDS_MAX).collect();
        }
        short_ids.sort_unstable();
        short_ids
    }

    fn count(&mut self) -> u64 {
        let small = self.random.random_range(0..500);
        self.pick([0, 1, 2, small, small, small, SHORT_IDS_MAX as u64, 20_000, COUNT_MAX])
    }

    fn word(&mut self) -> u32 {
        let any = self.random.random();
        self.pick([0, 1, u32::MAX, any, any, any])
    }

    fn claim(&mut self) -> Claim {
        Claim { count: self.count(), fingerprint: self.word() }
    }

    fn description(&mut self) -> Description {
        let highest = self.pick([0, 3, 10, u8::MAX]);
        let tallies = [(); TALLIES].map(|()| self.random.random_range(0..=highest));
        Description { count: self.count(), tallies, syndromes: self.several(Self::word) }
    }

    fn syndrome_request(&mut self) -> SyndromeRequest {
        let (bits, (from, to)) =
            (self.pick([0, 4, 16, 16]), self.pick([(0, 1), (0, 20), (47, 48), (0, 48), (254, 255)]));
        SyndromeRequest { bits, prefix: self.random.random_range(0..1u32 << bits) as u16, from, to }
    }

    fn selection(&mut self) -> Selection {
        Selection(self.several(|trial| trial.word() as u8))
    }

    fn lane(&mut self) -> Lane {
        self.pick([Lane::Live, Lane::Bulk])
    }

    fn audience(&mut self) -> Audience {
        Audience {
            subscribers: self.pick([0, 63]),
            spreads: self.random.random(),
            is_strained: self.random.random_ratio(1, 8),
            is_behind: self.random.random_ratio(1, 8),
        }
    }
}
