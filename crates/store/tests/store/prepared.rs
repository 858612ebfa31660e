//! OKs after one sync, in space that the writer has prepared: what `power.rs` and `damage.rs` demand must hold there too.

use std::ops::{ControlFlow, Range};

use rand::Rng;
use tidewire_store::{DiskError, Export, Store};
use tidewire_transaction::Transaction;

use crate::simulated::{Faults, Image, SimulatedDisk};
use crate::support::*;
use crate::verify::findings;

const HEADER_SIZE: usize = 18;
const SECTOR: usize = 512;

/// A store whose client has asked for one sync after another, until it has prepared space.
struct Busy {
    disk: SimulatedDisk,
    store: Store,
    inserted: Vec<Transaction>,
    /// The disk's moment, and how many had been acknowledged by then.
    acknowledged: Vec<(usize, usize)>,
}

impl Busy {
    /// On a crowded machine that can take many syncs, and the tests need all records in one segment.
    fn new() -> Self {
        std::iter::repeat_with(Self::within_a_few_syncs).flatten().next().unwrap()
    }

    fn within_a_few_syncs() -> Option<Self> {
        let disk = SimulatedDisk::default().recording();
        let mut busy = Self { store: open(&disk, START_MS), disk, inserted: Vec::new(), acknowledged: Vec::new() };
        while !busy.has_filler() {
            (busy.inserted.len() < 64).then_some(())?;
            // Each fills a sector, so later records have the same places in theirs however many this takes.
            busy.confirm(&[SECTOR - HEADER_SIZE]).unwrap();
        }
        Some(busy)
    }

    fn confirm(&mut self, sizes: &[usize]) -> Result<(), DiskError> {
        for &size in sizes {
            self.inserted.push(transaction(START_MS, self.inserted.len(), size));
            self.store.insert(self.inserted.last().unwrap(), START_MS);
        }
        sync(&self.store).map(|()| self.acknowledged.push((self.disk.moment(), self.inserted.len())))
    }

    fn newest(&self) -> String {
        self.disk.segments().pop().unwrap()
    }

    /// Where a record lies in its segment.
    fn place(&self, transaction: &Transaction) -> Range<usize> {
        let origin = self.store.entry(transaction.id()).unwrap().unwrap().position as usize % (1 << 26);
        origin..origin + HEADER_SIZE + transaction.size()
    }

    fn end(&self) -> usize {
        self.inserted.last().map_or(0, |last| self.place(last).end)
    }

    fn has_filler(&self) -> bool {
        self.disk.bytes(&self.newest()).len() > self.end()
    }

    /// Groups of every size, through the ends of several segments.
    fn live(&mut self) -> Result<(), DiskError> {
        let mut random = seeded(0);
        for round in 0..60 {
            let sizes = (0..random.random_range(1..6)).map(|_| random.random_range(20..1_600));
            self.confirm(&Vec::from_iter(sizes.chain((round % 20 == 10).then_some(60_002))))?;
        }
        Ok(())
    }

    /// After a crash the store must hold a prefix of the log, with all that was acknowledged, and find no damage.
    #[track_caller]
    fn check(&self, moment: usize, store: &Store) -> Vec<Transaction> {
        let acknowledged = self.acknowledged.iter().rfind(|(at, _)| *at <= moment).map_or(0, |(_, count)| *count);
        let held = admitted(store, None);
        assert!(held.len() >= acknowledged, "lost an acknowledged one at moment {moment}");
        assert!(self.inserted.starts_with(&held), "left a gap at moment {moment}");
        assert_eq!(store.reader().stats().damage_found, 0, "took a torn write for damage at moment {moment}");
        held
    }
}

fn without_power(image: &Image) -> SimulatedDisk {
    SimulatedDisk::holding(image.after_power_loss(0.0, &mut seeded(0)))
}

#[test]
fn an_acknowledgement_waits_for_one_sync() {
    let mut busy = Busy::new();
    let watermark = without_power(&busy.disk.image()).bytes("synced");
    busy.disk.set_faults(Faults { syncs_until_failure: Some(1), ..Faults::default() });
    assert_eq!(busy.confirm(&[400; 10]), Ok(()));
    let disk = without_power(&busy.disk.image());
    assert_eq!(disk.bytes("synced"), watermark);
    assert_holds(&open(&disk, START_MS), &busy.inserted);
}

#[test]
fn a_loss_of_power_at_any_moment_costs_nothing_that_was_acknowledged() {
    let mut busy = Busy::new();
    busy.live().unwrap();
    eventually("an idle writer has cut off its filler", || !busy.has_filler());
    for (moment, image) in busy.disk.history().iter().enumerate() {
        let mut random = seeded(moment as u64);
        for survival in [0.0, 0.3, 0.5, 0.7, 0.9, 1.0] {
            busy.check(moment, &open(&SimulatedDisk::holding(image.after_power_loss(survival, &mut random)), START_MS));
        }
    }
}

#[test]
fn whatever_is_found_after_a_crash_survives_a_loss_of_power_during_recovery() {
    let mut busy = Busy::new();
    let first = busy.disk.moment() - 8;
    (0..3).for_each(|_| busy.confirm(&[402, 1_002, 62]).unwrap());
    eventually("an idle writer has cut off its filler", || !busy.has_filler());
    for (moment, image) in busy.disk.history().iter().enumerate().skip(first) {
        let mut random = seeded(moment as u64);
        for crashed in [image.clone(), image.after_power_loss(0.6, &mut random)] {
            let disk = SimulatedDisk::holding(crashed).recording();
            let store = open(&disk, START_MS);
            let (opened, found) = (disk.moment(), busy.check(moment, &store));
            for (later, image) in disk.history().iter().enumerate() {
                let disk = SimulatedDisk::holding(image.after_power_loss(0.5, &mut random));
                let held = busy.check(moment, &open(&disk, START_MS));
                assert!(later < opened || held == found, "moment {moment}, and then {later}");
            }
        }
    }
}

#[test]
fn what_a_failed_sync_has_dropped_is_not_trusted_after_a_restart() {
    for syncs in 0..100 {
        let mut busy = Busy::new();
        busy.disk.set_faults(Faults { syncs_until_failure: Some(syncs), ..Faults::default() });
        assert!(matches!(busy.live(), Err(DiskError::Failed(_))) || syncs >= 60);
        let disk = SimulatedDisk::holding(busy.disk.image());
        let store = open(&disk, START_MS);
        assert_holds(&open(&without_power(&disk.image()), START_MS), &busy.check(usize::MAX, &store));
    }
}

/// Power fails just after the OKs, so the watermark covers none of them.
#[test]
fn damage_to_what_was_acknowledged_is_reported_and_costs_only_its_own_records() {
    // The last record ends within a sector, or with one.
    for last_size in [200, 1_002] {
        let mut busy = Busy::new();
        let (start, name) = (busy.end(), busy.newest());
        busy.confirm(&[493, 30, 1_300, 645, last_size]).unwrap();
        let (image, end) = (busy.disk.image(), busy.end());
        let check = |change: &dyn Fn(&mut Vec<u8>), what: String| {
            let disk = without_power(&image);
            let (before, after) = (disk.try_tamper(&name, change).unwrap(), disk.bytes(&name));
            let is_intact = |it: &&Transaction| before.get(busy.place(it)) == after.get(busy.place(it));
            let intact = Vec::from_iter(busy.inserted.iter().filter(is_intact).cloned());
            let (verified, flaws) = findings(&disk);
            assert!(verified == intact.len() as u64 && flaws.iter().any(|it| it.is_damage()), "{what}: {flaws:?}");
            let store = open(&disk, START_MS);
            assert_eq!(store.reader().stats().damage_found, 1, "{what}");
            store.tidy().unwrap();
            assert_holds(&store, &intact);
        };
        let headers = busy.inserted.iter().map(|it| busy.place(it).start).filter(|&at| at >= start);
        for at in headers.flat_map(|at| at..at + HEADER_SIZE).chain((start..end).step_by(61)).chain([end - 1]) {
            check(&|bytes| bytes[at] ^= 4, format!("a bit of byte {at}"));
        }
        for at in (start..end).step_by(SECTOR) {
            check(&|bytes| bytes[at..at + SECTOR].fill(0), format!("zeros at {at}"));
            check(&|bytes| bytes[at..at + 8 * SECTOR].fill(0xff), format!("ones at {at}"));
            check(&|bytes| seeded(0).fill(&mut bytes[at..at + SECTOR]), format!("noise at {at}"));
            check(&|bytes| bytes[at..].fill(0), format!("zeros from {at}"));
        }
        for at in (start..end).step_by(97).chain([start + 511]) {
            check(&|bytes| bytes.truncate(at), format!("a cut at {at}"));
        }
    }
}

/// T150.
#[test]
fn a_torn_write_is_no_damage_however_little_of_its_record_is_missing() {
    for left_in_sector in 1..=HEADER_SIZE + 1 {
        let mut busy = Busy::new();
        busy.confirm(&[SECTOR - HEADER_SIZE - left_in_sector]).unwrap();
        let (torn, before) = (busy.end()..busy.end() + left_in_sector, without_power(&busy.disk.image()));
        let (expected, name) = (busy.inserted.clone(), busy.newest());
        busy.confirm(&[400, 400]).unwrap();
        let (arrived, after) = (torn.end..busy.end(), busy.disk.bytes(&name));
        let is_whole_by_chance = after[torn.clone()] == before.bytes(&name)[torn];
        before.tamper(&name, |bytes| bytes[arrived.clone()].copy_from_slice(&after[arrived]));

        let store = open(&before, START_MS);
        assert_eq!(store.reader().stats().damage_found, 0);
        assert_holds(&store, if is_whole_by_chance { &busy.inserted } else { &expected });
    }
}

/// One in 256 of those that begin in a sector's last byte does.
#[test]
fn damage_to_a_record_that_begins_like_the_filler_is_no_torn_write() {
    let begins_like_filler = |busy: &mut Busy| {
        let (start, name) = (busy.end(), busy.newest());
        let before = busy.disk.bytes(&name).get(start).copied();
        busy.confirm(&[200, SECTOR - 200 - 2 * HEADER_SIZE]).unwrap();
        before.is_some() && before == busy.disk.bytes(&name).get(start).copied()
    };
    let mut busy = loop {
        let mut busy = Busy::new();
        busy.confirm(&[SECTOR - HEADER_SIZE - 1]).unwrap();
        if (0..50).any(|_| busy.end() < 64_000 && begins_like_filler(&mut busy)) {
            break busy;
        }
    };
    let (disk, victim) = (without_power(&busy.disk.image()), busy.inserted.remove(busy.inserted.len() - 2));
    disk.tamper(&busy.newest(), |bytes| bytes[busy.place(&victim).start + 50] ^= 1);
    let store = open(&disk, START_MS);
    assert_eq!(store.reader().stats().damage_found, 1);
    assert_holds(&store, &busy.inserted);
}

#[test]
fn an_older_copy_over_the_segment_is_damage_though_it_has_the_same_size() {
    let mut busy = Busy::new();
    let (name, copy) = (busy.newest(), busy.disk.bytes(&busy.newest()));
    busy.confirm(&[400]).unwrap();
    busy.disk.tamper(&name, |bytes| *bytes = copy);
    let killed = SimulatedDisk::holding(busy.disk.image());
    busy.confirm(&[400]).unwrap();
    assert_eq!(busy.store.reader().stats().damage_found, 1);
    assert_eq!(open(&killed, START_MS).reader().stats().damage_found, 1);
}

#[test]
fn a_disk_without_room_for_filler_still_takes_what_fits() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    disk.set_faults(Faults { capacity: Some(disk.size() + 100 * 418), ..Faults::default() });
    let mut held = Vec::new();
    for serial in 0..100 {
        held.extend(fill(&mut store, START_MS + serial, 1, 400));
        sync(&store).unwrap();
    }
    assert_holds(&open(&without_power(&disk.image()), START_MS), &held);
}

#[test]
fn a_start_that_cannot_move_the_watermark_leaves_the_filler_for_the_next() {
    let mut busy = Busy::new();
    busy.confirm(&[400]).unwrap();
    let disk = without_power(&busy.disk.image());
    for is_full in [true, false] {
        disk.set_faults(Faults { has_no_inodes: is_full, takes_no_writes: is_full, ..Faults::default() });
        busy.check(usize::MAX, &open(&disk, START_MS));
    }
}

#[test]
fn the_filler_in_a_copy_of_the_segment_is_no_loss_to_an_import() {
    let (busy, folder) = (Busy::new(), tempfile::tempdir().unwrap());
    let (copy, mut read) = (folder.path().join(busy.newest()), Vec::new());
    std::fs::write(&copy, busy.disk.bytes(&busy.newest())).unwrap();
    let flaws = Export::open(&copy).unwrap().read(|transaction, _| {
        read.push(transaction);
        ControlFlow::Continue(())
    });
    assert!(flaws.is_empty() && !read.is_empty() && busy.inserted.ends_with(&read), "{flaws:?}");
}

#[test]
fn a_torn_write_across_the_end_of_the_stretch_is_no_damage() {
    let mut busy = Busy::new();
    while busy.end() < 110_000 {
        busy.confirm(&[4_002]).unwrap();
    }
    let (first, name) = (busy.disk.moment(), busy.newest());
    busy.confirm(&[65_002]).unwrap();
    for (moment, image) in busy.disk.history().iter().enumerate().skip(first) {
        // All that was overwritten has arrived, and the file has not grown.
        let disk = without_power(image);
        let cached = SimulatedDisk::holding(image.clone()).try_tamper(&name, |_| ()).unwrap_or_default();
        disk.try_tamper(&name, |bytes| bytes.iter_mut().zip(cached).for_each(|(byte, cached)| *byte = cached));
        busy.check(moment, &open(&disk, START_MS));
    }
}
