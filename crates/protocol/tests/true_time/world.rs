//! Real relays on machines with clocks of their own, in steps of true time.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use tidewire_protocol::wire::{Echo, Probe};
use tidewire_protocol::*;
use tidewire_transaction::Transaction;

use crate::evidence::{Knowledge, RIGHT_WITHIN_MS};
use crate::history::{Fault, History};
use crate::judge::{Breach, Judge};
use crate::{LIFETIME, TTL_MS};

const START_MS: i64 = 1_800_000_000_000;
/// A message takes one.
const STEP_MS: i64 = 50;
const JUDGED_EVERY_MS: i64 = 500;
const PAID_EVERY_MS: i64 = 2000;

pub struct World {
    pub true_ms: i64,
    pub machines: Vec<Machine>,
    /// The dialler and the listener of every link there has been.
    pub links: Vec<[usize; 2]>,
    /// Those that a cut has swallowed something of.
    pub dead_links: BTreeSet<LinkId>,
    apart: Vec<usize>,
    is_paying: bool,
    random: ChaCha8Rng,
    judge: Judge,
}

pub struct Machine {
    pub relay: Relay<MemoryPool>,
    pub knowledge: Knowledge,
    /// How far its wall clock is ahead of the true time, and how much its steady clock has gained on that.
    pub error_ms: i64,
    pub skew_ms: i64,
    /// What keeps it from running, and from and until when.
    pub outage: Option<(Fault, i64, i64)>,
    /// Since its folder was new, a clock of its has been wrong, or it has been rebooted before any peer had told it the time.
    pub may_lag: bool,
    was_ever_told: bool,
    gain_ms: i64,
    pub seeds: Vec<usize>,
    /// What is on its way to it, each with when it arrives.
    inbox: Vec<(i64, Input)>,
}

impl Machine {
    fn clocks(&self, true_ms: i64) -> Now {
        let instant = Instant::from_start(Duration::from_millis((true_ms - START_MS + self.skew_ms) as u64));
        Now { instant, unix_ms: (true_ms + self.error_ms) as u64 }
    }

    fn is_down(&self) -> bool {
        !matches!(self.outage, None | Some((Fault::Halt(..) | Fault::Pause(..), ..)))
    }
}

impl World {
    /// Plays the faults, and then puts everything right.
    pub fn play(history: &History) -> Result<(), Breach> {
        let mut world = Self::new(history);
        for (fault, then_ms) in &history.faults {
            world.strike(fault);
            world.run(*then_ms)?;
        }
        world.machines.iter_mut().for_each(|machine| machine.gain_ms = 0);
        world.strike(&Fault::Heal);
        while world.machines.iter().any(|machine| machine.outage.is_some()) {
            world.run(1000)?;
        }
        world.strike(&Fault::Step((0..history.seeds.len()).collect(), 0));
        for _ in 0..3 * TTL_MS / 5000 {
            world.run(5000)?;
            if Judge::has_recovered(&world).is_ok() {
                break;
            }
        }
        Judge::has_recovered(&world)
    }

    fn new(history: &History) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(history.seed);
        let machine = |(node, &error_ms)| {
            let now = Now { instant: Instant::default(), unix_ms: (START_MS + error_ms) as u64 };
            let relay = new_relay(node, random.random(), MemoryPool::default(), now);
            let (knowledge, skew_ms, outage, may_lag, was_ever_told, gain_ms, inbox) = Default::default();
            let seeds = history.seeds[node].clone();
            Machine { relay, knowledge, error_ms, skew_ms, outage, may_lag, was_ever_told, gain_ms, seeds, inbox }
        };
        let machines = history.errors_ms.iter().enumerate().map(machine).collect();
        let (links, dead_links, apart, judge) = Default::default();
        let mut world = Self { true_ms: START_MS, machines, links, dead_links, apart, is_paying: true, random, judge };
        (0..history.seeds.len()).for_each(|node| world.give_seeds(node));
        world
    }

    pub fn elapsed_ms(&self) -> i64 {
        self.true_ms - START_MS
    }

    fn strike(&mut self, fault: &Fault) {
        match *fault {
            Fault::Step(ref nodes, error_ms) => nodes.iter().for_each(|&node| self.machines[node].error_ms = error_ms),
            Fault::Drift(node, gain_ms) => self.machines[node].gain_ms = gain_ms,
            Fault::Cut(ref nodes) => self.apart.clone_from(nodes),
            Fault::Heal => self.apart.clear(),
            Fault::Paying(is_paying) => self.is_paying = is_paying,
            Fault::Boot(node, lasting_ms, error_ms) => {
                self.strike(&Fault::Reboot(node, lasting_ms));
                self.machines[node].error_ms = error_ms;
            }
            Fault::Halt(node, lasting_ms)
            | Fault::Pause(node, lasting_ms)
            | Fault::Restart(node, lasting_ms)
            | Fault::Reboot(node, lasting_ms)
            | Fault::Replace(node, lasting_ms) => {
                let outage = (fault.clone(), self.true_ms, self.true_ms + lasting_ms);
                self.machines[node].outage.get_or_insert(outage);
                if self.machines[node].is_down() {
                    self.close_links_of(node);
                }
            }
        }
    }

    fn close_links_of(&mut self, node: usize) {
        self.machines[node].inbox.clear();
        for link in (0..self.links.len() as u64).map(LinkId) {
            if self.links[link.0 as usize].contains(&node) {
                self.transmit(link, node, Input::Closed(link));
                self.dead_links.insert(link);
            }
        }
    }

    fn run(&mut self, duration_ms: i64) -> Result<(), Breach> {
        for _ in 0..duration_ms / STEP_MS {
            self.true_ms += STEP_MS;
            (0..self.machines.len()).for_each(|node| self.step(node));
            let mut judge = std::mem::take(&mut self.judge);
            for node in 0..self.machines.len() {
                if self.true_ms % JUDGED_EVERY_MS == 0 && self.machines[node].outage.is_none() {
                    if self.is_paying && self.true_ms % PAID_EVERY_MS == 0 {
                        self.pay(&mut judge, node)?;
                    }
                    judge.inspect(self, node)?;
                }
            }
            self.judge = judge;
        }
        Ok(())
    }

    fn step(&mut self, node: usize) {
        let (true_ms, machine) = (self.true_ms, &mut self.machines[node]);
        let is_halted = matches!(machine.outage, Some((Fault::Halt(..), ..)));
        let gained_ms = if is_halted { -STEP_MS } else { machine.gain_ms * STEP_MS / 1000 };
        machine.error_ms += gained_ms;
        machine.skew_ms += gained_ms;
        machine.may_lag |= machine.error_ms.abs() > RIGHT_WITHIN_MS;
        if let Some((fault, from_ms, _)) = machine.outage.take_if(|outage| true_ms >= outage.2) {
            self.resume(node, &fault, true_ms - from_ms);
        }
        let machine = &mut self.machines[node];
        if machine.outage.is_none() {
            let arrived: Vec<_> = machine.inbox.extract_if(.., |(at_ms, _)| *at_ms <= true_ms).collect();
            arrived.into_iter().for_each(|(_, input)| drop(self.handle(node, input)));
            if self.machines[node].relay.deadline() <= self.machines[node].clocks(true_ms).instant {
                self.handle(node, Input::Tick);
            }
            let machine = &mut self.machines[node];
            machine.knowledge.review(true_ms, machine.error_ms, machine.skew_ms);
            machine.was_ever_told |= machine.knowledge.was_told();
        }
    }

    fn resume(&mut self, node: usize, fault: &Fault, outage_ms: i64) {
        let machine = &mut self.machines[node];
        let (now, mut pool) = (machine.clocks(self.true_ms), machine.relay.pool().clone());
        match fault {
            Fault::Restart(..) => {
                add_downtime(&mut pool, Some((outage_ms + outage_ms * machine.gain_ms / 1000) as u64));
                machine.knowledge.restarted();
            }
            Fault::Reboot(..) => {
                add_downtime(&mut pool, None);
                machine.knowledge.rebooted(machine.error_ms);
                machine.may_lag |= !machine.was_ever_told;
            }
            Fault::Replace(..) => {
                (pool, machine.knowledge, machine.was_ever_told) = Default::default();
                machine.may_lag = machine.error_ms.abs() > RIGHT_WITHIN_MS;
                self.judge.forget(node);
            }
            _ => return,
        }
        machine.inbox.clear();
        machine.relay = new_relay(node, self.random.random(), pool, now);
        self.give_seeds(node);
    }

    /// A wallet stamps by the node's clock, and spends an earlier payment if that is fit to be a parent.
    fn pay(&mut self, judge: &mut Judge, node: usize) -> Result<(), Breach> {
        let (machine, age_ms) = (&self.machines[node], self.random.random_range(0..TTL_MS / 2) as u64);
        let created_ms = machine.clocks(self.true_ms).unix_ms;
        let held = machine.relay.pool().admitted().into_iter().map(|it| *it.id());
        let parent = held.into_iter().find(|id| (created_ms - age_ms..created_ms).contains(&id.created_ms));
        let payment = Transaction::new(created_ms, parent.as_slice(), &self.random.random::<[u8; 8]>()).unwrap();
        let input = Input::Submitted { ticket: Ticket(self.true_ms as u64), transaction: payment.clone() };
        if self.handle(node, input) != Some(Verdict::Held) {
            return Ok(());
        }
        let machine = &mut self.machines[node];
        machine.knowledge.accepted(self.true_ms, machine.error_ms, machine.skew_ms);
        judge.accepted(self, node, payment)
    }

    fn handle(&mut self, node: usize, input: Input) -> Option<Verdict> {
        let (machine, mut answer) = (&mut self.machines[node], None);
        machine.relay.handle(machine.clocks(self.true_ms), input.clone());
        match input {
            Input::Received {
                link,
                message: Message::Probe(Probe { unix_ms, .. }) | Message::Echo(Echo { unix_ms, .. }),
            } => {
                let (is_outbound, error_ms) = (self.links[link.0 as usize][0] == node, unix_ms as i64 - self.true_ms);
                machine.knowledge.heard(link, is_outbound, error_ms, machine.skew_ms, self.true_ms);
            }
            Input::Closed(link) => machine.knowledge.closed(link),
            _ => {}
        }
        while let Some(output) = self.machines[node].relay.poll_output() {
            match output {
                Output::Answer { verdict, .. } => answer = Some(verdict),
                Output::Save { .. } => self.machines[node].relay.pool_mut().saved = self.machines[node].relay.saved(),
                Output::Found { .. } => unreachable!("no client asks here"),
                Output::Dial(address) => self.dial(node, address),
                Output::Send { link, message } => self.transmit(link, node, Input::Received { link, message }),
                Output::Serve { link, body_batch } => {
                    let pool = self.machines[node].relay.pool();
                    let bodies =
                        body_batch.entries.iter().filter_map(|it| pool.get_for_peer(&it.id).cloned()).collect();
                    self.transmit(link, node, Input::Received { link, message: body_batch.into_message(bodies) });
                    self.post(node, STEP_MS, Input::Served(link));
                }
                Output::Close { link, .. } => {
                    self.machines[node].knowledge.closed(link);
                    self.transmit(link, node, Input::Closed(link));
                    self.dead_links.insert(link);
                }
            }
        }
        answer
    }

    fn dial(&mut self, node: usize, address: Address) {
        let listener = (0..self.machines.len()).find(|&it| address_of(it) == address).unwrap();
        if self.is_cut(node, listener) || self.machines[listener].outage.is_some() {
            return self.post(node, 1000, Input::DialFailed(address));
        }
        let (link, round_trip) = (LinkId(self.links.len() as u64), Duration::from_millis(2 * STEP_MS as u64));
        self.links.push([node, listener]);
        for (end, other, dialled) in [(node, listener, Some(address)), (listener, node, None)] {
            let connection = Connection { link, dialled, key: key_of(other), ip: Some(ip_of(other)), round_trip };
            self.post(end, STEP_MS, Input::Connected(connection));
        }
    }

    fn transmit(&mut self, link: LinkId, from: usize, input: Input) {
        let to = self.other_end(link, from);
        if self.is_cut(from, to) {
            self.dead_links.insert(link);
        } else if !self.dead_links.contains(&link) {
            self.post(to, STEP_MS, input);
        }
    }

    fn post(&mut self, node: usize, delay_ms: i64, input: Input) {
        self.machines[node].inbox.push((self.true_ms + delay_ms, input));
    }

    fn give_seeds(&mut self, node: usize) {
        for seed in self.machines[node].seeds.clone() {
            self.handle(node, Input::Seed(address_of(seed)));
        }
    }

    pub fn other_end(&self, link: LinkId, node: usize) -> usize {
        self.links[link.0 as usize].iter().sum::<usize>() - node
    }

    fn is_cut(&self, one: usize, other: usize) -> bool {
        self.apart.contains(&one) != self.apart.contains(&other)
    }
}

/// What a real folder does with the machine's uptime, which tells nothing after a reboot.
fn add_downtime(pool: &mut MemoryPool, age_ms: Option<u64>) {
    pool.saved.time_ms = pool.saved.time_ms.map(|time_ms| time_ms + age_ms.unwrap_or(0));
    pool.saved.evidence.age_ms = age_ms;
}

fn new_relay(node: usize, seed: [u8; 32], pool: MemoryPool, now: Now) -> Relay<MemoryPool> {
    let config = Config { listens: true, discovers: false, lifetime: LIFETIME, ..Config::default() };
    let saved = pool.saved.clone();
    let mut relay = Relay::new(config, key_of(node), seed, pool, saved, now);
    relay.pool_mut().saved = relay.saved();
    relay
}

fn key_of(node: usize) -> NodeKey {
    NodeKey([node as u8; 32])
}

fn ip_of(node: usize) -> IpAddr {
    [11, node as u8, 0, 1].into()
}

fn address_of(node: usize) -> Address {
    SocketAddr::new(ip_of(node), 7400).into()
}
