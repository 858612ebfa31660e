//! All the faults at once, drawn from a seed: crashes, full and failing disks, damage, vanished files and wrong clocks.
//!
//! The test plays the node's part, and that of peers who offer every transaction again at any time. Throughout, the store
//! may fail to answer but never answers wrongly, and stores nothing twice. It loses an acknowledged transaction only from
//! a file that was injured, and never silently. Once the faults end it holds everything, and a follower has seen it all.
//!
//! A second search adds [outages](outages), in which nothing is destroyed, and after which nothing may be missing.
//!
//! `STORE_SEEDS=2000 cargo test -p tidewire-store faults` searches further, from `STORE_FIRST_SEED` on. A failing thread is named after its seed,
//! which fixes the faults but not the timing of the store's own threads.

mod outages;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::Instant;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewire_store::{Admissions, Cursor, Flaw, Progress, Room, Store, verify};
use tidewire_transaction::{Transaction, TransactionId};

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;
use outages::{OUTAGES, Outages};

const SEEDS: u64 = 48;
const STEPS: usize = 200;

type Step = fn(&mut World);

const WORK: [Step; 9] = [
    World::submit,
    World::submit,
    World::offer_again,
    World::acknowledge,
    World::wait,
    World::tidy,
    World::follow,
    World::ask,
    World::end_faults,
];

const FAULTS: [Step; 10] = [
    World::kill,
    World::lose_power,
    World::fill_disk,
    World::fail_a_sync,
    World::fail_reads,
    World::restart_while_reads_fail,
    World::set_clock_wrong,
    World::injure,
    World::injure_while_stopped,
    World::recover,
];

struct World {
    random: StdRng,
    disk: SimulatedDisk,
    store: Store,
    now_ms: u64,
    clock_error_ms: i64,
    /// All that was ever inserted and has not expired.
    known: BTreeMap<TransactionId, Known>,
    serial: usize,
    /// The segments whose files have been tampered with.
    injured: BTreeSet<u64>,
    /// Damage that earlier runs have reported, and all that had been by the last recovery.
    reported_by_earlier_runs: u64,
    reported_at_recovery: u64,
    may_open_slowly: bool,
    follower: Admissions,
    cursor: Option<Cursor>,
    outages: Outages,
    opened_at: Instant,
}

struct Known {
    transaction: Transaction,
    segment: u64,
    /// The injured segments that it was in before. A repair that was under way may have saved that copy after all.
    earlier_segments: Vec<u64>,
    is_acknowledged: bool,
    was_followed: bool,
    /// Whether a copy was in a file that an outage has met, so that the store may move it to another segment.
    may_move: bool,
}

#[test]
fn faults_cost_time_but_never_a_right_answer_or_what_was_acknowledged() {
    search(&FAULTS);
}

#[test]
fn nor_do_outages_of_any_length_and_files_that_vanish_and_return() {
    search(&[&FAULTS[..], &OUTAGES].concat());
}

fn search(faults: &[Step]) {
    let setting = |name, default| std::env::var(name).map_or(default, |number| number.parse().unwrap());
    let start = setting("STORE_FIRST_SEED", 0);
    let end = start + setting("STORE_SEEDS", SEEDS);
    // Most of the time goes into waiting for the store's timers.
    for first in (start..end).step_by(SEEDS as usize) {
        std::thread::scope(|scope| {
            for seed in first..end.min(first + SEEDS) {
                std::thread::Builder::new()
                    .name(format!("seed {seed}"))
                    .spawn_scoped(scope, move || run(seed, faults))
                    .unwrap();
            }
        });
    }
}

fn run(seed: u64, faults: &[Step]) {
    let mut world = World::new(seed);
    // Each seed leaves some faults out, so that no fault always covers the tracks of another.
    let faults: Vec<_> = faults.iter().copied().filter(|_| world.random.random_bool(0.7)).collect();
    for _ in 0..STEPS {
        let steps = if world.random.random_bool(0.25) { &faults[..] } else { &WORK };
        steps.choose(&mut world.random).inspect(|step| step(&mut world));
        if world.store.failure().is_some() {
            world.kill();
        }
        world.tick();
    }
    world.recover();
    while world.follow_one_step() != Progress::CaughtUp {}
    assert!(world.known.values().all(|known| known.was_followed), "the follower skipped one");
}

/// What a node and its peers do.
impl World {
    fn new(seed: u64) -> Self {
        let disk = SimulatedDisk::default();
        let store = open(&disk, START_MS);
        Self {
            random: seeded(seed),
            follower: store.reader().admissions(None, NonZeroU64::MIN),
            disk,
            store,
            now_ms: START_MS,
            clock_error_ms: 0,
            known: BTreeMap::new(),
            serial: 0,
            injured: BTreeSet::new(),
            reported_by_earlier_runs: 0,
            reported_at_recovery: 0,
            may_open_slowly: true,
            cursor: None,
            outages: Outages::default(),
            opened_at: Instant::now(),
        }
    }

    fn clock_ms(&self) -> u64 {
        self.now_ms.saturating_add_signed(self.clock_error_ms)
    }

    /// The node's clock decides what is hidden, but only a time that has surely come what may be deleted.
    fn tick(&mut self) {
        self.store.hide_before(floor_at(self.clock_ms()));
        self.store.expire_before(floor_at(self.clock_ms().min(self.now_ms)));
    }

    fn wait(&mut self) {
        self.now_ms += self.random.random_range(0..3_000);
        self.known.retain(|id, _| id.slice() >= floor_at(self.now_ms));
    }

    fn submit(&mut self) {
        for _ in 0..self.random.random_range(1..120) {
            let stamp_ms = self.now_ms + self.random.random_range(0..10) * 1_000 - 2_000;
            self.serial += 1;
            let transaction = transaction(stamp_ms, self.serial, self.random.random_range(0..1_200));
            self.offer(transaction);
        }
    }

    fn offer_again(&mut self) {
        let transactions: Vec<_> = self.known.values().map(|known| known.transaction.clone()).collect();
        transactions.into_iter().for_each(|transaction| self.offer(transaction));
    }

    fn offer(&mut self, transaction: Transaction) {
        let id = *transaction.id();
        if self.is_hidden(&id) || matches!(self.store.room(), Room::Full(_)) || self.store.contains(&id) != Ok(false) {
            return;
        }
        assert!(!self.is_owed(&id), "{id:?} is denied");
        let segment = self.store.insert(&transaction, self.clock_ms()).position >> 26;
        let was_followed = self.known.get(&id).is_some_and(|known| known.was_followed);
        let may_move = self.known.get(&id).is_some_and(|known| self.outages.has_met(known));
        // The copy that is out of reach has to stay until this one is synced.
        let is_acknowledged = self.is_kept(&id);
        let earlier = self.known.remove(&id).map(|known| [known.earlier_segments, vec![known.segment]].concat());
        let earlier_segments = earlier.unwrap_or_default();
        self.known
            .insert(id, Known { transaction, segment, earlier_segments, is_acknowledged, was_followed, may_move });
    }

    fn acknowledge(&mut self) {
        if sync(&self.store).is_ok() {
            self.known.iter_mut().for_each(|(id, known)| known.is_acknowledged |= self.store.is_synced(id));
        }
    }

    fn tidy(&mut self) {
        _ = self.store.tidy();
    }

    fn follow(&mut self) {
        self.follow_one_step();
    }

    fn follow_one_step(&mut self) -> Progress {
        let mut lines = Vec::new();
        let progress = self.follower.read(&mut lines);
        for line in lines {
            self.cursor = Some(line.cursor);
            self.known.entry(*line.transaction.id()).and_modify(|known| known.was_followed = true);
        }
        progress
    }
}

/// What goes wrong.
impl World {
    fn kill(&mut self) {
        self.reopen(SimulatedDisk::holding(self.disk.image()));
    }

    fn lose_power(&mut self) {
        let survival = *[0.0, 0.5, 0.95].choose(&mut self.random).unwrap();
        let image = self.disk.image().after_power_loss(survival, &mut self.random);
        self.reopen(SimulatedDisk::holding(image));
    }

    fn fill_disk(&mut self) {
        let capacity = self.disk.size() + self.random.random_range(0..50_000);
        self.disk.change_faults(|faults| faults.capacity = Some(capacity));
    }

    fn fail_a_sync(&mut self) {
        let syncs = self.random.random_range(0..8);
        self.disk.change_faults(|faults| faults.syncs_until_failure = Some(syncs));
    }

    fn fail_reads(&mut self) {
        let outage = self.draw_outage();
        self.disk.change_faults(|faults| faults.read_outage = outage);
    }

    /// At most once, since opening may wait 5 s for the disk to come back.
    fn restart_while_reads_fail(&mut self) {
        let disk = SimulatedDisk::holding(self.disk.image());
        if std::mem::take(&mut self.may_open_slowly) {
            disk.set_faults(Faults { read_outage: self.draw_outage(), ..Faults::default() });
        }
        self.reopen(disk);
    }

    fn draw_outage(&mut self) -> (usize, usize) {
        (self.random.random_range(0..30), *[1, 3, 50, 1_000, usize::MAX].choose(&mut self.random).unwrap())
    }

    fn set_clock_wrong(&mut self) {
        let size_ms = *[2_000, SPAN_MS as i64, 100 * SPAN_MS as i64].choose(&mut self.random).unwrap();
        self.clock_error_ms = if self.random.random() { size_ms } else { -size_ms };
    }

    fn injure(&mut self) {
        self.injure_a_segment(&self.disk.clone());
    }

    fn injure_while_stopped(&mut self) {
        let disk = SimulatedDisk::holding(self.disk.image());
        let owed = self.known.iter().filter(|(id, _)| self.is_owed(id));
        let owing: BTreeSet<_> = owed.map(|(_, known)| known.segment).collect();
        if self.injure_a_segment(&disk).is_some_and(|emptied| owing.contains(&emptied)) {
            assert!(flaws(&disk).iter().any(|flaw| flaw.is_damage()), "`verify` missed a vanished segment");
        }
        self.reopen(disk);
    }

    /// Returns the segment's number if nothing is left of it.
    fn injure_a_segment(&mut self, disk: &SimulatedDisk) -> Option<u64> {
        let name = own_segments(disk).into_iter().choose(&mut self.random)?;
        let (number, place) = (number_of(&name), self.random.random::<f64>());
        let at = |bytes: &[u8]| (bytes.len() as f64 * place) as usize;
        let flip = |bytes: &mut Vec<u8>| _ = (at(bytes)..bytes.len()).next().map(|at| bytes[at] ^= 1);
        self.note_injury(number);
        let kind = self.random.random_range(0..4);
        let before = match kind {
            0 => disk.try_remove(&name),
            1 => disk.try_tamper(&name, Vec::clear),
            2 => disk.try_tamper(&name, |bytes| bytes.truncate(at(bytes))),
            _ => disk.try_tamper(&name, flip),
        }?;
        self.note_older_copies(disk, number, &before);
        (kind < 2).then_some(number)
    }

    /// Of two intact copies the store keeps the older, so a fault in the file that has that may strike the only one.
    /// That is no excuse if the later copy is still there, and no rewrite is under way that may have left it out.
    fn note_older_copies(&mut self, disk: &SimulatedDisk, segment: u64, file: &[u8]) {
        let disk = SimulatedDisk::holding(disk.image());
        let own = own_segments(&disk);
        for known in self.known.values_mut().filter(|known| known.earlier_segments.contains(&segment)) {
            let (bytes, later) = (known.transaction.bytes(), own.iter().find(|name| number_of(name) == known.segment));
            let has_it = |file: &[u8]| file.windows(bytes.len()).any(|window| window == bytes);
            let has_later_copy = || later.is_some_and(|later| has_it(&disk.bytes(later)));
            if has_it(file) && (disk.try_inode("draft").is_some() || !has_later_copy()) {
                known.earlier_segments.push(std::mem::replace(&mut known.segment, segment));
            }
        }
    }

    fn reopen(&mut self, disk: SimulatedDisk) {
        self.opened_at = Instant::now();
        let store = Store::open_on(Box::new(disk.clone()), CONFIG, self.clock_ms()).unwrap_or_else(|_| {
            disk.set_faults(Faults::default());
            open(&disk, self.clock_ms())
        });
        let old_reader = std::mem::replace(&mut self.store, store).reader();
        self.reported_by_earlier_runs += old_reader.stats().damage_found;
        self.follower = self.store.reader().admissions(self.cursor, NonZeroU64::MIN);
        self.disk = disk;
    }

    fn end_faults(&mut self) {
        self.disk.set_faults(Faults::default());
        self.clock_error_ms = 0;
        self.return_files();
    }
}

/// What must hold.
impl World {
    fn is_hidden(&self, id: &TransactionId) -> bool {
        id.slice() < floor_at(self.clock_ms())
    }

    /// Whether it may never be denied.
    fn is_owed(&self, id: &TransactionId) -> bool {
        self.is_kept(id) && !self.outages.has_met(&self.known[id])
    }

    /// Whether it may never be lost.
    fn is_kept(&self, id: &TransactionId) -> bool {
        self.known.get(id).is_some_and(|known| known.is_acknowledged && !self.injured.contains(&known.segment))
    }

    fn ask(&mut self) {
        self.ask_for_the_unreadable();
        let reader = self.store.reader();
        let listing: Result<BTreeSet<_>, _> = reader.ids(0..u64::MAX).collect();
        for (id, known) in self.known.iter().filter(|(id, _)| self.is_owed(id) && !self.is_hidden(id)) {
            assert!(listing.as_ref().map_or(true, |listing| listing.contains(id)), "{id:?} is not listed");
            assert!(
                reader.get(id).map_or(true, |found| found.as_ref() == Some(&known.transaction)),
                "{id:?} is denied"
            );
            assert!(
                self.store.summary(id.slice()).map_or(true, |summary| summary.count > 0),
                "{id:?} is not summed up"
            );
        }
    }

    /// The positions of the records in injured files that are still served from memory.
    fn masked_by_memory(&self) -> BTreeSet<u64> {
        let injured =
            all_entries(&self.store).into_iter().filter(|entry| self.injured.contains(&(entry.position >> 26)));
        injured
            .filter(|&entry| self.store.reader().read_recent(&[entry]).is_some())
            .map(|entry| entry.position)
            .collect()
    }

    /// Ends the faults, has the store meet and repair its damage, and lets the peers make up for what it lacks.
    fn recover(&mut self) {
        self.end_faults();
        if self.store.tidy().is_err() {
            self.kill();
        }
        self.tick();
        self.recover_from_outages();
        let masked = self.masked_by_memory();
        self.store.reader().read(&all_entries(&self.store));
        admitted(&self.store, None);
        for _ in 0..2 {
            self.store.tidy().unwrap();
            self.tick();
        }

        let reported = self.reported_by_earlier_runs + self.store.reader().stats().damage_found;
        let has_lost =
            self.known.iter().any(|(id, known)| known.is_acknowledged && self.store.contains(id) != Ok(true));
        assert!(!has_lost || reported > self.reported_at_recovery, "a loss was not reported");
        let may_report = !self.injured.is_empty() || self.outages.has_taken_a_file;
        assert!(reported == 0 || may_report, "a fault that destroys nothing was taken for damage");
        self.reported_at_recovery = reported;

        self.offer_again();
        self.store.tidy().unwrap();
        let mut held = admitted(&self.store, None);
        if self.reported_by_earlier_runs + self.store.reader().stats().damage_found > reported {
            // Damage under a record that is served from memory shows only once newer records have pushed it out.
            assert!(!masked.is_subset(&self.masked_by_memory()), "reading everything did not meet all the damage");
            return self.recover();
        }
        assert_holds(&self.store, &held);
        held.sort_unstable_by_key(|transaction| *transaction.id());
        assert!(held.iter().eq(self.known.values().map(|known| &known.transaction)), "it does not hold each once");
        let flaws = flaws(&SimulatedDisk::holding(self.disk.image()));
        assert!(!flaws.contains(&Flaw::Foreign), "the store has disowned a file");
        assert!(!self.injured.is_empty() || !flaws.iter().any(|flaw| flaw.is_damage()), "{flaws:?}");
    }
}

fn flaws(disk: &SimulatedDisk) -> Vec<Flaw> {
    verify(disk, |_, _| ()).unwrap().flaws.into_iter().map(|(_, flaw)| flaw).collect()
}

/// Those that were away and have come back are no longer the store's, if it has missed them meanwhile.
fn foreign_files(disk: &SimulatedDisk) -> Vec<String> {
    files_with(Flaw::Foreign, disk)
}

fn files_with(wanted: Flaw, disk: &SimulatedDisk) -> Vec<String> {
    let flaws = verify(&SimulatedDisk::holding(disk.image()), |_, _| ()).unwrap().flaws;
    flaws.into_iter().filter(|(_, flaw)| *flaw == wanted).map(|(name, _)| name).collect()
}

fn own_segments(disk: &SimulatedDisk) -> Vec<String> {
    let disk = SimulatedDisk::holding(disk.image());
    let foreign = foreign_files(&disk);
    disk.segments().into_iter().filter(|name| !foreign.contains(name)).collect()
}
