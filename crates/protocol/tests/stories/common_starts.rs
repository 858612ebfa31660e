//! T960 and T1110 at their limits: nodes start together amid restarts and beside a starved node, and some holder is slow.
//!
//! ```sh
//! SEEDS=0..200 cargo test -p tidewire-protocol --test stories common_starts -- --ignored --nocapture
//! ```
//!
//! `PARTING=1` also plays the worlds in which the peers of a starved node restart.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::atomic::{AtomicU64, Ordering};
use tidewire_protocol::wire::Features;
use tidewire_protocol::{Config, Message};

use crate::interceptors::{behave, is_delivery};
use crate::network::{Network, machine_of};
use crate::*;

fn listener(node: usize) -> Config {
    Config { listens: true, discovers: false, place: machine_of(node), ..Config::default() }
}

/// How a holder keeps its payments to itself.
#[derive(Debug, Clone, Copy)]
enum Way {
    SendsNothing,
    NorSplits,
    Refuses,
}

impl Way {
    fn apply(self, to: usize, message: Message) -> Option<Message> {
        match self {
            Self::SendsNothing => Some(message),
            Self::NorSplits => Some(message).filter(|it| !matches!(it, Message::Parts(_))),
            Self::Refuses => crate::recovery::refuse_to_compare(to, message),
        }
        .filter(|it| !is_delivery(it))
    }
}

/// A ring with some chords starts. Alice holds it up, and later lets go. Bob never delivers, and no node is over five links from him.
#[derive(Debug)]
struct World {
    /// How many payments Alice and Bob have, and each node of the ring.
    counts: [u32; 3],
    ring: usize,
    ways: [Way; 2],
    /// In seconds. Bob is there from the start, or his host hears of him no later than Alice lets go.
    comes_at: u64,
    lets_go_at: u64,
    restart_every: u64,
    rate: u32,
    /// He links to a node that is as new as he is.
    is_behind_new: bool,
    /// How late one node reads its links, and whether it is the one that he links to.
    lag: u64,
    is_host_starved: bool,
}

impl World {
    fn draw(random: &mut ChaCha8Rng) -> Self {
        let ways = [Way::SendsNothing, Way::NorSplits, Way::Refuses];
        let lets_go_at = if random.random_ratio(1, 4) { 0 } else { random.random_range(15..60) };
        let lag = *[0, 0, 0, 3, 6, 9].choose(random).unwrap();
        let early = [0, 1, 2, 4, 10, 20, 60, 60].choose(random).unwrap() + 3 * lag;
        Self {
            counts: [[1, 10, 50], [1, 10, 50], [0, 0, 100]].map(|it| *it.choose(random).unwrap()),
            ring: random.random_range(4..=7),
            ways: [(); 2].map(|()| *ways.choose(random).unwrap()),
            comes_at: u64::saturating_sub(lets_go_at, early),
            lets_go_at,
            restart_every: *[0, 0, 2, 3, 7].choose(random).unwrap(),
            rate: *[1, 10].choose(random).unwrap(),
            is_behind_new: random.random_ratio(1, 3),
            lag,
            is_host_starved: random.random(),
        }
    }

    /// The starved node may then be cut off for so long that what lies behind it is beyond a partition.
    fn may_part(&self) -> bool {
        self.lag > 0 && self.restart_every > 0
    }
}

/// Who denies Bob's payments in the world of this seed.
fn denying_in(seed: u64) -> Option<String> {
    let (random, mut network) = (&mut ChaCha8Rng::seed_from_u64(seed), Network::watched(seed));
    let world @ World { ways: [her_way, his_way], .. } = World::draw(random);
    if world.may_part() && std::env::var("PARTING").is_err() {
        return None;
    }
    let [_, his] = [ALICE, BOB].map(|node| {
        network.join(listener(node), &[]);
        network.load(&[node], world.counts[node], seconds(1))
    });
    let common = Vec::from_iter((0..world.counts[2]).map(|_| network.transaction()));
    network.run_for(seconds(20));
    let ring = Vec::from_iter(2..2 + world.ring);
    let pick = |random: &mut ChaCha8Rng| *ring.choose(random).unwrap();
    for (at, &node) in ring.iter().enumerate() {
        let chord = Some(pick(random)).filter(|&it| it != node && random.random_ratio(1, 3));
        let seeds = [ring[(at + 1) % world.ring]].into_iter().chain(chord).chain((at == 0).then_some(ALICE));
        network.join(listener(node), &Vec::from_iter(seeds));
        common.iter().for_each(|it| network.salvage(node, it));
    }
    network.intercept(ALICE, move |to, it| her_way.apply(to, it));
    network.intercept(BOB, move |to, it| his_way.apply(to, it));
    let mut host = pick(random);
    let starved = if world.is_host_starved { host } else { pick(random) };
    network.starve(starved, seconds(world.lag));
    // Those who dial a node that is so late give up before it has answered, so only its own links carry anything.
    let link = |network: &mut Network, node, to| {
        if to == starved && world.lag > 3 { network.introduce(to, node) } else { network.introduce(node, to) }
    };
    link(&mut network, ring[(starved + world.ring - 3) % world.ring], starved);
    for second in 0..world.lets_go_at + 100 {
        if second == world.comes_at {
            if world.is_behind_new {
                let new = network.join(listener(2 + world.ring), &[]);
                link(&mut network, new, std::mem::replace(&mut host, new));
            }
            link(&mut network, BOB, host);
        }
        if second == world.lets_go_at {
            network.intercept(ALICE, behave);
            network.restart(ALICE);
        }
        if world.restart_every > 0 && second % world.restart_every == 1 {
            network.restart_with_new_key(pick(random));
        }
        network.offer(ring[0], world.rate, seconds(1));
        network.take_overheard();
        ring.iter().for_each(|&node| _ = network.look_for(node, his.iter().take(2).map(|it| *it.id())));
        if let Some(denial) = network.take_denials().first().filter(|_| second >= world.comes_at) {
            return Some(format!(
                "node {} by {:?} after {second} s, beside {host}, in {world:?}",
                denial.node, denial.form
            ));
        }
    }
    None
}

#[test]
fn no_common_start_ends_while_a_holder_within_five_links_has_more() {
    let seeds = (0..16).chain([17, 42, 48, 74, 85, 88, 103, 211, 247, 295, 300]);
    assert_eq!(Vec::from_iter(seeds.filter_map(denying_in)), [""; 0]);
}

#[test]
#[ignore = "a search, which takes as long as it is given"]
fn lists_the_common_starts_in_which_a_holders_payments_are_denied() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let search = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < end) {
            denying_in(seed).into_iter().for_each(|how| println!("{seed}: {how}"));
        }
    };
    let threads = std::thread::available_parallelism().unwrap().get();
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(search))));
}

/// So many listeners start, each of which dials those so many places on. The last reads its links so many seconds late.
fn start(count: usize, steps: &[usize], lag: u64) -> Network {
    let mut network = Network::watched(lag);
    for node in 0..count {
        network.join(listener(node), &Vec::from_iter(steps.iter().map(|it| (node + it) % count)));
        (0..node).for_each(|other| network.path(node, other).one_way = milliseconds(50));
    }
    network.starve(count - 1, seconds(lag));
    network
}

/// All that last have to be whole within the limit. If a downtime is given, a third of the nodes restart in turn, one a second.
#[track_caller]
fn assert_whole_within(limit: usize, mut network: Network, count: usize, downtime: Option<usize>) {
    let lasting = Vec::from_iter((0..count - 1).filter(|node| node % 3 > 0));
    let ends = (0..limit).any(|second| {
        if let Some(downtime) = downtime {
            network.kill(3 * second % count);
            (second >= downtime).then(|| network.revive(3 * (second - downtime) % count, false, None));
        }
        network.offer(lasting[second % 2], 20, seconds(1));
        network.take_overheard();
        lasting.iter().all(|&node| !network.is_partial(node))
    });
    assert!(ends, "it has not ended after {limit} s");
}

#[test]
fn a_common_start_ends_though_the_nodes_that_restart_have_a_backlog() {
    assert_whole_within(30, start(60, &[1, 7, 20], 0), 60, Some(4));
}

#[test]
fn and_though_one_stays_starved_while_its_own_peers_restart() {
    assert_whole_within(90, start(60, &[1, 7, 20], 3), 60, Some(4));
}

#[test]
fn and_though_one_is_too_late_to_be_dialled() {
    assert_whole_within(150, start(60, &[1, 7, 20], 6), 60, None);
}

#[test]
fn and_though_one_is_too_late_to_fetch_anything() {
    assert_whole_within(240, start(60, &[1, 7, 20], 9), 60, None);
}

#[test]
fn and_though_each_node_is_linked_to_all_that_restart() {
    assert_whole_within(90, start(18, &Vec::from_iter(1..=12), 0), 18, Some(1));
}

/// A node of 0.3.0 never says that less than all of its doubt is shown.
#[test]
fn the_doubt_of_an_older_peer_is_heeded_whenever_it_comes() {
    let mut network = Network::new(&[&[], &[]], |node, it| *it = listener(node));
    let his = network.load(&[BOB], 10, seconds(1));
    network.run_for(seconds(20));
    let row = Vec::from_iter((2..6).map(|node| network.join(listener(node), &[node - 1][..usize::from(node > 2)])));
    row.windows(2).for_each(|it| network.introduce(it[0], it[1]));
    // This holds the row up for long, and shows nothing.
    network.intercept(ALICE, |_, it| match it {
        Message::Doubt(_) => Some(Message::Doubt(6)),
        Message::Shown(_) => None,
        other => Some(other),
    });
    network.restart(ALICE);
    network.introduce(row[0], ALICE);
    network.run_for(seconds(1));
    network.forge(ALICE, row[0], Message::Doubt(6));
    network.run_for(seconds(60));
    assert!(row.iter().all(|&node| network.is_partial(node)));
    network.intercept(BOB, |to, it| Way::SendsNothing.apply(to, it));
    network.join(Config { features: Features::ALL.without(Features::SHOWN), ..listener(6) }, &[BOB, row[3]]);
    network.run_for(seconds(1));
    network.intercept(ALICE, behave);
    network.restart(ALICE);
    for _ in 0..90 {
        network.run_for(seconds(1));
        row.iter().for_each(|&node| network.assert_undenied(node, &his));
    }
}

/// A known issue: `journal/bugs/open/W2046-common-start-ends-without-a-far-holder.md`.
#[test]
#[should_panic(expected = "denies a far holder's")]
fn a_common_start_should_wait_for_a_holder_that_links_as_it_ends() {
    assert_eq!([1142, 1287].into_iter().find_map(denying_in), None, "it denies a far holder's payments");
}
