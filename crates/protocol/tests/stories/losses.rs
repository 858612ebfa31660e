//! A search at the limits of the evidence that a departed holder leaves: the lengths of its samples, claims and lifetimes.
//!
//! The [oracle](crate::oracle) draws small honest worlds. Here one holder has a log of thousands, among which some payments are
//! nowhere else. It shows Carol what it has, and dies. A node that had part of the same log comes later.
//!
//! ```sh
//! SEEDS=0..500 cargo test -p tidewire-protocol --test stories losses -- --ignored --nocapture
//! ```
//!
//! It prints each world in which Carol denies a lost payment. That is not always wrong, since the holder may have died before it
//! showed anything. So compare the lists of two commits.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::atomic::{AtomicU64, Ordering};
use tidewire_protocol::wire::Holding;
use tidewire_protocol::wire::Source;
use tidewire_protocol::{Config, MemoryPool, Message, Room};
use tidewire_transaction::{Lifetime, Transaction};

use crate::interceptors::{is_delivery, never_announce};
use crate::network::{Network, machine_of};
use crate::versions::PREVIOUS_RELEASE;
use crate::*;

/// He brings Alice what is not her own, and dies before her.
const DAVE: usize = 3;
/// She comes to Carol after Alice's death.
const ERIN: usize = 4;
/// He is there only for a twist.
const FRANK: usize = 5;
/// Worlds from this seed on have a twist.
const TWISTS_FROM: u64 = 1_000_000;
/// From this one on, Alice does not know in time that she is the last holder. Every second world has a twist too.
const SIDES_FROM: u64 = 2_000_000;
/// From this one on, those worlds come again with a site: further peers of Alice's that die with her. So her samples are sparse.
const SITES_FROM: u64 = 3_000_000;

/// How Dave loses what he has.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Exit {
    /// He dies before Alice shows anything.
    Early,
    /// He dies with her, as when their site is cut off again.
    WithHer,
    /// He is cut off as she links with Carol.
    Silent,
    /// He starts again with his key and an empty pool as she does that, and dies with her.
    Wiped,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Twist {
    /// Alice and Carol are linked from the start, and her hindrance begins with what is lost.
    OldLink,
    OlderHolder,
    OlderWitness,
    /// Carol's clock is wrong by so many minutes until Alice has died.
    WrongClock(i64),
    /// Frank has only Carol, and is asked in her place.
    Follower,
    /// Frank is full, and stands between the two. He may die with Alice.
    Carrier {
        dies: bool,
    },
    /// Carol starts with an empty pool just before the link.
    Wiped,
    /// Alice comes back for a moment, and dies again.
    Relapse,
    /// Bob's clients go on paying.
    Load,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fate {
    /// Only Alice keeps them.
    Lost,
    /// Bob has them too, and so Carol.
    Shared,
    /// Erin has them too.
    Late,
}

#[derive(Debug, Clone, Copy)]
enum Stamps {
    Present,
    /// All in one slice, which is the same for every such run.
    Inherited,
    /// Anywhere in the last so many milliseconds.
    Within(u64),
    Ahead,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Way {
    Own,
    Flooded,
    Pulled,
}

/// A stretch of Alice's log.
#[derive(Debug, Clone, Copy)]
struct Run {
    fate: Fate,
    count: u64,
    stamps: Stamps,
    way: Way,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Hindrance {
    None,
    /// Her uplink carries so many bytes a second.
    Line(u32),
    /// The same by `--max-upload`.
    Cap(u64),
    /// She answers, and delivers nothing.
    Withholds,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Crash {
    Never,
    BeforeTheLink,
    AtHerDeath,
    Later,
}

#[derive(Debug, Clone)]
struct World {
    seed: u64,
    log: Vec<Run>,
    /// Bob has two of his own beside each payment that he lacks, so that no count shows Alice's.
    is_masked: bool,
    is_short_lived: bool,
    alice_restarts: bool,
    alice_dials: bool,
    hindrance: Hindrance,
    linked_ms: u64,
    dies_silently: bool,
    carol_crashes: Crash,
    twist: Option<Twist>,
    daves_exit: Exit,
    site: usize,
}

impl World {
    fn draw(seed: u64) -> Self {
        if seed >= SITES_FROM {
            return Self { site: if seed % 8 < 6 { 4 } else { 9 }, ..Self::draw(seed - SITES_FROM + SIDES_FROM) };
        }
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let run = |fate, counts: &[u64], random: &mut ChaCha8Rng| {
            let stamps =
                [Stamps::Present, Stamps::Inherited, Stamps::Within(3000), Stamps::Within(28_000), Stamps::Ahead];
            let way = *[Way::Own, Way::Flooded, Way::Flooded, Way::Pulled, Way::Pulled].choose(random).unwrap();
            Run { fate, count: *counts.choose(random).unwrap(), stamps: *stamps.choose(random).unwrap(), way }
        };
        let mut log = Vec::from_iter((0..random.random_range(0..4)).map(|_| {
            let fate = if random.random() { Fate::Shared } else { Fate::Late };
            run(fate, &[1, 20, 900, 1100, 1100, 3000], random)
        }));
        let at = random.random_range(0..=log.len()).min(random.random_range(0..=log.len()));
        log.insert(at, run(Fate::Lost, &[1, 1, 3, 17, 60, 400], random));
        let hindrances = [
            Hindrance::None,
            Hindrance::Line(10_000),
            Hindrance::Line(60_000),
            Hindrance::Cap(20_000),
            Hindrance::Withholds,
            Hindrance::Withholds,
        ];
        let crashes = [Crash::Never, Crash::Never, Crash::BeforeTheLink, Crash::AtHerDeath, Crash::Later];
        let twists = [
            Twist::OldLink,
            Twist::OldLink,
            Twist::OldLink,
            Twist::OlderHolder,
            Twist::OlderWitness,
            Twist::WrongClock(10),
            Twist::WrongClock(-10),
            Twist::WrongClock(180),
            Twist::WrongClock(-180),
            Twist::Follower,
            Twist::Carrier { dies: false },
            Twist::Carrier { dies: true },
            Twist::Wiped,
            Twist::Relapse,
            Twist::Load,
        ];
        let hindrance = *hindrances.choose(random).unwrap();
        Self {
            seed,
            log,
            is_masked: random.random(),
            is_short_lived: random.random_ratio(1, 5),
            alice_restarts: random.random_ratio(1, 3),
            alice_dials: random.random_ratio(1, 3),
            hindrance,
            linked_ms: random.random_range(100..if hindrance == Hindrance::None { 1200 } else { 12_000 }),
            dies_silently: random.random_ratio(1, 3),
            carol_crashes: *crashes.choose(random).unwrap(),
            twist: Some(*twists.choose(random).unwrap())
                .filter(|_| seed >= TWISTS_FROM && (seed < SIDES_FROM || seed % 2 == 1)),
            daves_exit: if seed < SIDES_FROM {
                Exit::Early
            } else {
                *[Exit::WithHer, Exit::WithHer, Exit::Silent, Exit::Wiped].choose(random).unwrap()
            },
            site: 0,
        }
    }

    fn lifetime(&self) -> Lifetime {
        if self.is_short_lived { Lifetime { ttl_ms: 70_000, max_clock_error_ms: 35_000 } } else { Lifetime::default() }
    }

    /// Returns what is lost.
    fn write_log(&self, network: &mut Network) -> Vec<Transaction> {
        let random = &mut ChaCha8Rng::seed_from_u64(!self.seed);
        let (inherited_ms, mut lost) = (network.now_ms() + 5000, Vec::new());
        for run in &self.log {
            if run.fate == Fate::Lost && self.twist == Some(Twist::OldLink) {
                self.hinder(network);
            }
            if run.way == Way::Pulled {
                network.restart_without_seeds(DAVE);
                network.cut_off([DAVE]);
            }
            for at in 0..run.count {
                let stamp = match run.stamps {
                    Stamps::Present => network.now_ms(),
                    Stamps::Inherited => inherited_ms,
                    Stamps::Within(ms) => network.now_ms() - random.random_range(0..ms),
                    Stamps::Ahead => network.now_ms() + random.random_range(15_000..28_000),
                };
                let payment = network.stamped(stamp, &[]);
                network.submit(if run.way == Way::Own { ALICE } else { DAVE }, &payment);
                match run.fate {
                    Fate::Lost => lost.push(payment),
                    Fate::Shared => _ = network.submit(BOB, &payment),
                    Fate::Late => _ = network.submit(ERIN, &payment),
                }
                for _ in 0..2 * u8::from(self.is_masked && run.fate != Fate::Shared) {
                    let his = network.stamped(stamp, &[]);
                    network.submit(BOB, &his);
                }
                if at % 10 == 9 {
                    network.run_for(milliseconds(10));
                }
            }
            if run.way == Way::Pulled {
                network.restart_without_seeds(DAVE);
                network.heal();
                network.link(DAVE, ALICE);
            }
            network.run_for(seconds(if run.way == Way::Pulled { 5 } else { 2 }));
        }
        lost.retain(|it| network.holds(ALICE, it));
        lost
    }

    /// Returns how many lost payments Carol lacks and how many of them she denies, and when she first does.
    fn play(&self) -> (usize, usize, Option<u64>) {
        let mut network = Network::watched(self.seed);
        let franks = matches!(self.twist, Some(Twist::Follower | Twist::Carrier { .. })).then_some(&[CAROL][..]);
        let others = franks.into_iter().chain(self.site().map(|_| &[ALICE][..]));
        for (node, seeds) in [&[][..], &[], &[BOB], &[ALICE], &[]].into_iter().chain(others).enumerate() {
            let (place, lifetime) = (machine_of(node), self.lifetime());
            let mut config = Config { listens: true, discovers: false, place, lifetime, ..Config::default() };
            if let (ALICE, Some(Twist::OlderHolder)) | (CAROL, Some(Twist::OlderWitness)) = (node, self.twist) {
                config.features = PREVIOUS_RELEASE;
            }
            network.join(config, seeds);
            (0..node).for_each(|other| network.path(node, other).one_way = milliseconds(50));
        }
        network.excuse_the_status();
        network.run_for(seconds(40));
        match self.twist {
            Some(Twist::OldLink) => self.link(&mut network, CAROL),
            Some(Twist::Carrier { .. }) => {
                network.link(CAROL, FRANK);
                network.pool(FRANK).room = Room::Full;
            }
            _ => {}
        }
        if matches!(self.twist, Some(Twist::OldLink)) {
            network.run_for(seconds(20));
        }
        let judged = if self.twist == Some(Twist::Follower) { FRANK } else { CAROL };
        let mut lost = self.write_log(&mut network);
        (self.daves_exit == Exit::Early).then(|| network.kill(DAVE));
        network.run_for(seconds(if self.twist == Some(Twist::OldLink) { 0 } else { 6 }));
        self.show_and_die(&mut network);
        lost.retain(|it| !network.holds(CAROL, it));
        let asked = Vec::from_iter(lost.iter().step_by(lost.len().div_ceil(20).max(1)).map(|it| *it.id()));
        let (mut denied, mut first) = (std::collections::BTreeSet::new(), None);
        for second in (0..70).filter(|_| !asked.is_empty()) {
            match second {
                8 if self.carol_crashes == Crash::Later => network.restart(CAROL),
                15 => network.introduce(CAROL, ERIN),
                25 if self.twist == Some(Twist::Relapse) => {
                    network.heal();
                    network.revive(ALICE, self.seed.is_multiple_of(2), None);
                    self.link(&mut network, CAROL);
                    network.run_for(milliseconds(self.linked_ms / 2));
                    network.kill(ALICE);
                }
                _ => {}
            }
            let alive_ms = self.lifetime().oldest_alive_ms(network.now_ms() + 2000);
            network.look_for(judged, asked.iter().copied().filter(|id| id.created_ms > alive_ms));
            self.pass(&mut network, 1000);
            network.take_overheard();
            denied.extend(network.take_denials().iter().map(|it| it.id));
            first = first.or((!denied.is_empty()).then_some(second));
        }
        (asked.len(), denied.len(), first)
    }

    fn site(&self) -> std::ops::Range<usize> {
        let first = FRANK + usize::from(matches!(self.twist, Some(Twist::Follower | Twist::Carrier { .. })));
        first..first + self.site
    }

    fn pass(&self, network: &mut Network, duration_ms: u64) {
        if self.twist == Some(Twist::Load) {
            network.offer(BOB, 100, milliseconds(duration_ms));
        } else {
            network.run_for(milliseconds(duration_ms));
        }
    }

    fn link(&self, network: &mut Network, with: usize) {
        if self.alice_dials { network.link(ALICE, with) } else { network.link(with, ALICE) }
    }

    fn hinder(&self, network: &mut Network) {
        match self.hindrance {
            Hindrance::None => {}
            Hindrance::Line(speed) => network.set_uplink(ALICE, speed),
            Hindrance::Cap(cap) => network.restart_with(ALICE, |config| config.max_upload = cap.try_into().ok()),
            Hindrance::Withholds => {
                network.intercept(ALICE, |to, it| never_announce(to, it).filter(|it| !is_delivery(it)))
            }
        }
    }

    fn show_and_die(&self, network: &mut Network) {
        if self.twist != Some(Twist::OldLink) {
            self.hinder(network);
        }
        self.alice_restarts.then(|| network.restart(ALICE));
        match self.twist {
            Some(Twist::WrongClock(minutes)) => network.set_clock_error(CAROL, minutes * 60_000),
            Some(Twist::Wiped) => *network.pool(CAROL) = MemoryPool::default(),
            _ => {}
        }
        (self.carol_crashes == Crash::BeforeTheLink || self.twist == Some(Twist::Wiped))
            .then(|| network.restart(CAROL));
        if self.daves_exit != Exit::Early {
            network.link(DAVE, ALICE);
            network.run_for(seconds(3));
        }
        match self.daves_exit {
            Exit::Silent => network.cut_off([DAVE]),
            Exit::Wiped => {
                *network.pool(DAVE) = MemoryPool::default();
                network.restart(DAVE);
                network.introduce(DAVE, ALICE);
            }
            Exit::Early | Exit::WithHer => {}
        }
        let is_carried = matches!(self.twist, Some(Twist::Carrier { .. }));
        self.link(network, if is_carried { FRANK } else { CAROL });
        self.pass(network, self.linked_ms + 2000 * u64::from(is_carried));
        if self.dies_silently {
            network.cut_off([ALICE]);
        }
        network.kill(ALICE);
        self.site().for_each(|node| network.kill(node));
        (self.daves_exit != Exit::Early).then(|| network.kill(DAVE));
        (self.twist == Some(Twist::Carrier { dies: true })).then(|| network.kill(FRANK));
        network.set_clock_error(CAROL, 0);
        (self.carol_crashes == Crash::AtHerDeath).then(|| network.restart(CAROL));
    }
}

#[test]
#[ignore = "a search, which takes as long as it is given"]
fn lists_the_worlds_in_which_a_lost_payment_is_denied() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..100".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let search = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed)).take_while(|&it| it < end) {
            let world = World::draw(seed);
            match world.play() {
                (asked, denied, Some(second)) => {
                    println!("{seed}: {denied} of {asked} denied after {second} s: {world:?}")
                }
                (asked, ..) => println!("{seed}: none of {asked}"),
            }
        }
    };
    let threads = std::env::var("THREADS").map_or(4, |it| it.parse().unwrap());
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(search))));
}

/// Debts denied nothing in these worlds.
#[track_caller]
fn assert_undenied_in(seeds: &[u64]) {
    let denying = Vec::from_iter(seeds.iter().filter(|&&seed| World::draw(seed).play().1 > 0));
    assert!(denying.is_empty(), "a lost payment is denied in {denying:?}");
}

#[test]
fn a_holder_that_has_restarted_gives_samples_from_before_its_last_thousand() {
    assert_undenied_in(&[188, 1080, 1227, 1475, 1993]);
}

#[test]
fn a_holder_claims_again_what_only_a_peer_that_has_died_had_confirmed() {
    assert_undenied_in(&[656, 1154, 1350, 1927]);
}

#[test]
fn samples_on_a_thin_line_do_not_keep_a_holder_from_showing_that_it_has_more() {
    assert_undenied_in(&[36, 134, 800, 1056, 1202, 1473, 1680, 1725, 1908, 1922, 1925, 1971]);
}

#[test]
fn samples_that_are_lacking_outlast_a_crash_though_no_count_shows_them() {
    assert_undenied_in(&[734]);
}

#[test]
fn a_dialler_that_has_given_samples_and_was_never_compared_leaves_more_than_a_wait() {
    assert_undenied_in(&[253, 1428, 1673]);
}

#[test]
fn a_few_payments_deep_in_a_backlog_are_not_denied_once_all_samples_have_come_from_another() {
    assert_undenied_in(&[666, 1472, 1749, 1860]);
}

#[test]
fn a_holder_marks_what_was_stamped_ahead_into_the_floods_slices() {
    assert_undenied_in(&[3335, 2_000_545]);
}

#[test]
fn a_circuit_that_ends_between_its_list_and_its_first_bodies_leaves_a_gap() {
    assert_undenied_in(&[1_000_538, 1_001_462, 1_001_548, 1_001_597, 1_004_283]);
}

#[test]
fn a_dialler_that_marks_stamps_beside_a_wrong_clock_leaves_more_than_a_wait() {
    assert_undenied_in(&[2_003_729]);
}

/// W601. All samples come from Erin, who has most of the same log.
#[test]
fn a_site_that_is_lost_as_a_whole_hides_nothing_in_its_backlog() {
    assert_undenied_in(&[3_000_018, 3_000_101, 3_000_201, 3_000_216, 3_000_663, 3_001_428, 3_001_772]);
}

/// W601.
#[test]
fn nor_should_it_in_any_world_that_debts_got_right() {
    assert_undenied_in(&[3_000_130, 3_000_148, 3_001_389, 3_001_444, 3_001_473, 3_001_612, 3_001_620]);
}

#[test]
fn a_wiped_node_does_not_deny_what_a_holder_that_only_dials_has_shown() {
    assert_undenied_in(&[2_001_425, 2_001_941, 3_001_425, 3_001_941]);
}

/// On a thin line, a peer that waited for the IDs would stay ready for seconds, however far behind it was.
#[test]
fn a_holders_first_echo_goes_behind_its_mark_and_ahead_of_its_ids() {
    let mut network = Network::new(&[&[], &[]], |_, _| {});
    network.load(&[ALICE], 100, seconds(10));
    network.run_for(seconds(10));
    let sent = network.overhear(ALICE, |_, it| matches!(it, Message::Echo(_) | Message::Holding(_)));
    network.introduce(BOB, ALICE);
    network.run_for(seconds(5));
    let first = |is_meant: fn(&Holding) -> bool| {
        sent.borrow().iter().position(|(_, it)| matches!(it, Message::Holding(it) if is_meant(it))).expect("it is sent")
    };
    let echo = sent.borrow().iter().position(|(_, it)| matches!(it, Message::Echo(_))).expect("she answers");
    assert!(first(|it| matches!(it, Holding::Unlisted(_))) < echo);
    assert!(first(|it| matches!(it, Holding::Samples(_) | Holding::Inventory(_))) > echo);
}

/// Alice accepts 120 payments over 6 s, which she alone holds and claims as a range. Carol is told so, and Alice dies.
/// Returns how many of them Carol denies, once `import` has been given them in the order of the log.
fn denied_after_an_import(import: impl Fn(&mut Network, Source, &[Transaction])) -> usize {
    let mut network = Network::new(&[&[], &[], &[BOB, ALICE]], |_, _| {});
    network.excuse_the_status();
    network.run_for(milliseconds(16_384 - network.now_ms() % 16_384));
    network.intercept(ALICE, |to, it| never_announce(to, it).filter(|it| !is_delivery(it)));
    let hers = network.load(&[ALICE], 20, seconds(6));
    network.run_for(seconds(3));
    let run = network.relay(ALICE).run_name();
    network.restart(ALICE);
    network.cut_off([ALICE]);
    network.run_for(seconds(40));
    assert!(network.is_partial(CAROL));
    import(&mut network, run, &hers);
    network.run_for(seconds(40));
    network.look_for(CAROL, hers.iter().map(|it| *it.id()));
    network.await_answers();
    network.take_denials().len()
}

/// As `tidewire import` does it, for the pool of this run. One that is interrupted never says that it is complete.
fn import(network: &mut Network, run: Source, payments: &[Transaction], is_interrupted: bool) {
    if !is_interrupted {
        payments.iter().for_each(|it| network.accept(CAROL, it));
        network.relay(CAROL).note_import(&[run], &Vec::from_iter(payments.iter().map(|it| *it.id())));
    }
}

/// W1257.
#[test]
fn the_import_of_another_pool_that_has_the_last_id_does_not_end_a_gap() {
    let denied = denied_after_an_import(|network, run, hers| {
        let (other, ids) = (network.relay(BOB).run_name(), Vec::from_iter(hers.iter().map(|it| *it.id())));
        assert_eq!(network.relay(CAROL).note_import(&[other], &ids), []);
        assert_eq!(network.relay(CAROL).note_import(&[run], &[]).len(), 1);
    });
    assert_eq!(denied, 0);
}

#[test]
fn an_import_of_a_backup_from_seconds_before_the_death_does_not_end_the_gap_for_the_rest() {
    for kept in [10, 20, 40, 80, 119] {
        assert_eq!(
            denied_after_an_import(|network, run, hers| import(network, run, &hers[..kept], false)),
            0,
            "{kept}"
        );
    }
}

#[test]
fn an_interrupted_import_and_a_whole_one_of_another_folder_do_not_end_a_gap() {
    let denied = denied_after_an_import(|network, run, hers| {
        import(network, run, hers, true);
        let other = [network.transaction()];
        import(network, run, &other, false);
    });
    assert_eq!(denied, 0);
}

#[test]
fn an_import_of_a_folder_that_has_only_some_of_the_holders_payments_does_not_end_its_gap() {
    for first in [10, 30] {
        assert_eq!(
            denied_after_an_import(|network, run, hers| import(network, run, &hers[first..], false)),
            0,
            "{first}"
        );
    }
}
