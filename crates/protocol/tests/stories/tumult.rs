//! Faults cost only time, however many come at once (H85). This is the audit's `tumult` in virtual time.
//!
//! `SEEDS=100..200` tries others.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewire_protocol::{Config, MemoryPool, Room};
use tidewire_transaction::Transaction;

use crate::network::{Answer, Network, Question, address_of, machine_of};
use crate::*;

const NODES: usize = 8;
const LISTENERS: usize = 6;
const HOURS_MS: i64 = 3 * 3_600_000;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Ailment {
    FullDisk,
    FailingReads,
    Clock(i64),
    CutOff,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Blow {
    Kill,
    Stop,
    Wipe,
    Pause,
    CutOff,
}

/// An ailment that lasts through a blow. It goes through its stages, each until some tenth of a second.
struct Strike {
    node: usize,
    ailment: Ailment,
    blow: Blow,
    stage: usize,
    until: u64,
}

impl Strike {
    fn draw(random: &mut impl Rng, node: usize, now: u64) -> Self {
        use Ailment::*;
        let ailment = [FullDisk, FailingReads, Clock(HOURS_MS), Clock(-HOURS_MS), CutOff][random.random_range(0..5)];
        let blow = [Blow::Kill, Blow::Stop, Blow::Wipe, Blow::Pause, Blow::CutOff][random.random_range(0..5)];
        Self { node, ailment, blow, stage: 0, until: now + 5 }
    }

    /// Begins the next stage. Returns whether there is one.
    fn go_on(&mut self, network: &mut Network, random: &mut impl Rng, accepted: &[Transaction]) -> bool {
        let (node, is_stopped) = (self.node, matches!(self.blow, Blow::Stop | Blow::Wipe));
        self.stage += 1;
        self.until += if self.stage == 2 { 10 } else { random.random_range(1..35) };
        match (self.stage, self.blow) {
            (1, _) => afflict(network, node, Some(self.ailment)),
            (2, _) if is_stopped => _ = network.hand_over(node),
            (3, Blow::Pause) => network.pause(node),
            (3, Blow::CutOff) => isolate(network, node, true),
            (3, _) => network.kill(node),
            (4, Blow::Pause) => network.resume(node),
            (4, Blow::CutOff) => isolate(network, node, false),
            (4, blow) => {
                let is_elsewhere = |it| (0..NODES).any(|other| other != node && network.holds(other, it));
                let may_wipe = blow == Blow::Wipe && accepted.iter().all(is_elsewhere);
                network.revive(node, false, may_wipe.then(MemoryPool::default));
                afflict(network, node, Some(self.ailment).filter(|&it| it != Ailment::FailingReads));
            }
            (5, _) => afflict(network, node, None),
            _ => {}
        }
        self.stage < 6
    }
}

fn afflict(network: &mut Network, node: usize, ailment: Option<Ailment>) {
    let has_no_room = matches!(ailment, Some(Ailment::FullDisk | Ailment::FailingReads));
    network.pool(node).room = if has_no_room { Room::Full } else { Room::Plenty };
    network.pool(node).fails_summaries = ailment == Some(Ailment::FailingReads);
    network.set_clock_error(node, if let Some(Ailment::Clock(error_ms)) = ailment { error_ms } else { 0 });
    isolate(network, node, ailment == Some(Ailment::CutOff));
}

fn isolate(network: &mut Network, node: usize, is_cut: bool) {
    (0..NODES).for_each(|other| network.path(node, other).is_cut = is_cut);
}

/// A tenth of a second of load at one of these nodes. A third of it is stamped up to 100 s wrong.
fn pay(network: &mut Network, random: &mut impl Rng, nodes: &[usize], accepted: &mut Vec<Transaction>) {
    for at in 0..6 {
        let error_ms = if at % 3 == 0 { random.random_range(-100_000..100_000) } else { 0 };
        let payment = network.stamped(network.now_ms().saturating_add_signed(error_ms), &[]);
        let node = nodes[random.random_range(0..nodes.len())];
        network.submit(node, &payment);
        accepted.extend(network.holds(node, &payment).then_some(payment));
    }
    network.run_for(milliseconds(100));
}

/// Three nodes at a time are struck for 80 s. Returns those that give no digest in the minute after.
fn refusing_after_a_tumult(seed: u64) -> Vec<usize> {
    let (mut network, random) = (Network::watched(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    for node in 0..NODES {
        let (listens, place) = (node < LISTENERS, machine_of(node));
        let config = Config { listens, advertised: listens.then(|| address_of(node)), place, ..Config::default() };
        network.join(Config { outbound: 2, ..config }, &Vec::from_iter(0..LISTENERS));
        (0..node).for_each(|other| network.path(node, other).one_way = milliseconds(2));
    }
    let (mut idle, mut strikes, mut accepted) = (Vec::from_iter(0..NODES), Vec::<Strike>::new(), Vec::new());
    for now in 0.. {
        while (120..920).contains(&now) && strikes.len() < 3 {
            let node = idle.remove(random.random_range(0..idle.len() - 2));
            strikes.push(Strike::draw(random, node, now));
        }
        let over = strikes.extract_if(.., |it| now >= it.until && !it.go_on(&mut network, random, &accepted));
        idle.extend(over.map(|it| it.node));
        pay(&mut network, random, &idle, &mut accepted);
        if now > 920 && strikes.is_empty() {
            break;
        }
    }
    let mut refusing = idle.clone();
    for _ in 0..30 {
        (0..20).for_each(|_| pay(&mut network, random, &idle, &mut accepted));
        let tickets = Vec::from_iter((0..NODES).map(|node| network.ask(node, Question::Digest(0..u64::MAX))));
        network.await_answers();
        refusing = Vec::from_iter((0..NODES).filter(|&node| network.answer(tickets[node]) != Some(Answer::Denied)));
        if refusing.is_empty() {
            break;
        }
    }
    for node in (0..NODES).filter(|_| !refusing.is_empty()) {
        let [outbound, inbound] = [true, false].map(|wanted| network.peers(node, |it| it.dialled.is_some() == wanted));
        println!(
            "seed {seed}: node {node} dials {outbound:?}, is dialled by {inbound:?}, is whole: {}",
            network.is_whole(node)
        );
        network.recorded_lines(node).iter().for_each(|line| println!("    {line:.250}"));
    }
    refusing
}

#[test]
fn once_many_faults_are_over_all_nodes_give_digests() {
    let seeds = std::env::var("SEEDS").unwrap_or("1..3".into());
    let seeds = seeds.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap()).unwrap();
    let failed = Vec::from_iter(seeds.map(|seed| (seed, refusing_after_a_tumult(seed))).filter(|it| !it.1.is_empty()));
    assert!(failed.is_empty(), "these seeds leave these nodes refusing: {failed:?}");
}
