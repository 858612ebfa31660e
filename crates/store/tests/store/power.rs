//! Kills, losses of power and failed syncs, at every point of the write path.

use tidewire_store::{Admission, DiskError, Room, Shortage, Store};
use tidewire_transaction::Transaction;

use crate::simulated::{Faults, Image, SimulatedDisk};
use crate::support::*;

/// Twenty seconds in which segments are written, sealed, rewritten around a few survivors, and deleted.
#[derive(Default)]
struct Life {
    /// As a follower saw them, synced or not.
    inserted: Vec<Admission>,
    /// The disk's moment, and how many of those had been reported as synced by then.
    acknowledged: Vec<(usize, usize)>,
    /// The disk's moment, and the time from then on.
    clock: Vec<(usize, u64)>,
}

impl Life {
    fn live(&mut self, disk: &SimulatedDisk, store: &mut Store) -> Result<(), DiskError> {
        for now_ms in (START_MS..).step_by(2_500).take(8) {
            self.clock.push((disk.moment(), now_ms));
            store.expire_before(floor_at(now_ms));
            for _batch in 0..2 {
                for stamp_ms in [now_ms, now_ms + 60_000, now_ms, now_ms - 3_000] {
                    let size = if stamp_ms == now_ms { 9_000 } else { 300 };
                    self.insert(store, stamp_ms, size);
                }
                sync(store)?;
                self.acknowledged.push((disk.moment(), self.inserted.len()));
            }
            store.tidy()?;
            // As if from a peer: nobody asks for a sync before its segment ends.
            self.insert(store, now_ms, 300);
        }
        Ok(())
    }

    fn insert(&mut self, store: &mut Store, stamp_ms: u64, size: usize) {
        store.insert(&transaction(stamp_ms, self.inserted.len(), size), START_MS);
        self.inserted.extend(admissions(store, self.inserted.last().map(|last| last.cursor)));
    }

    fn now_ms(&self, moment: usize) -> u64 {
        self.clock.iter().rfind(|(at, _)| *at <= moment).map_or(START_MS, |(_, now_ms)| *now_ms)
    }

    fn alive(&self, moment: usize, count: usize) -> Vec<Transaction> {
        let inserted: Vec<_> = self.inserted[..count].iter().map(|admission| admission.transaction.clone()).collect();
        alive_at(self.now_ms(moment), &inserted)
    }

    /// The store must hold a prefix of the log, so every ancestor of whatever it holds, and all that was acknowledged.
    #[track_caller]
    fn check(&self, moment: usize, store: &Store) -> Vec<Transaction> {
        let acknowledged = self.acknowledged.iter().rfind(|(at, _)| *at <= moment).map_or(0, |(_, count)| *count);
        let held = admitted(store, None);
        assert!(held.starts_with(&self.alive(moment, acknowledged)), "lost an acknowledged one at moment {moment}");
        assert!(self.alive(moment, self.inserted.len()).starts_with(&held), "left a gap at moment {moment}");
        assert_holds(store, &held);
        assert_eq!(store.reader().stats().damage_found, 0, "took a torn write for damage at moment {moment}");
        held
    }
}

fn recorded_life() -> (Life, Vec<Image>) {
    let (disk, mut life) = (SimulatedDisk::default().recording(), Life::default());
    let mut store = open(&disk, START_MS);
    life.live(&disk, &mut store).unwrap();
    store.close().unwrap();
    let sizes: Vec<_> = disk.segments().iter().map(|name| disk.bytes(name).len()).collect();
    assert!(sizes[0] < 2_000 && sizes.len() == 8, "the oldest segment should have been rewritten: {sizes:?}");
    (life, disk.history())
}

#[test]
fn a_loss_of_power_at_any_moment_costs_nothing_that_was_acknowledged() {
    let (life, history) = recorded_life();
    for (moment, image) in history.iter().enumerate() {
        let mut random = seeded(moment as u64);
        for survival in [0.0, 0.3, 0.7, 0.9, 0.95, 1.0] {
            let disk = SimulatedDisk::holding(image.after_power_loss(survival, &mut random));
            life.check(moment, &open(&disk, life.now_ms(moment)));
        }
    }
}

#[test]
fn whatever_is_found_after_a_crash_survives_a_loss_of_power_during_or_after_recovery() {
    let (life, history) = recorded_life();
    for (moment, image) in history.iter().enumerate() {
        let (mut random, now_ms) = (seeded(moment as u64), life.now_ms(moment));
        for crashed in [image.clone(), image.after_power_loss(0.9, &mut random)] {
            let disk = SimulatedDisk::holding(crashed).recording();
            let store = open(&disk, now_ms);
            let opened = disk.moment();
            let found = life.check(moment, &store);
            assert!(found.iter().all(|transaction| store.is_synced(transaction.id())));
            store.tidy().unwrap();

            for (later, image) in disk.history().iter().enumerate() {
                let disk = SimulatedDisk::holding(image.after_power_loss(0.5, &mut random));
                let held = life.check(moment, &open(&disk, now_ms));
                assert!(later < opened || held == found, "moment {moment}, and then {later}");
            }
        }
    }
}

#[test]
fn a_failed_sync_is_final_and_what_it_dropped_is_not_trusted_after_a_restart() {
    for syncs in 0.. {
        let (disk, mut life) = (SimulatedDisk::default().recording(), Life::default());
        let mut store = open(&disk, START_MS);
        disk.set_faults(Faults { syncs_until_failure: Some(syncs), ..Faults::default() });
        let Err(failure) = life.live(&disk, &mut store) else {
            assert!(!disk.sync_has_failed() && syncs > 40);
            return;
        };
        assert!(matches!(failure, DiskError::Failed(_)));
        assert_eq!(store.failure(), Some(failure.clone()));
        assert_eq!(store.room(), Room::Full(Shortage::DiskUnwritable));
        store.insert(&transaction(START_MS + 60_000, usize::MAX, 100), START_MS);
        assert_eq!(sync(&store), Err(failure.clone()));
        assert_eq!(store.close(), Err(failure));

        let moment = disk.moment();
        let store = open(&disk, life.now_ms(moment));
        let found = life.check(moment, &store);
        let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
        assert_holds(&open(&disk, life.now_ms(moment)), &found);
    }
}

#[test]
fn a_cursor_for_a_record_that_a_crash_took_skips_nothing_that_comes_after() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    // Several segments' worth, none of which gets a file.
    fill(&mut store, START_MS, 10, 60_000);
    let cursor = admissions(&store, None).last().unwrap().cursor;
    let crashed = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
    disk.set_faults(Faults::default());

    let mut store = open(&crashed, START_MS);
    let later = fill(&mut store, START_MS + 100, 20, 60_000);
    assert_eq!(admitted(&store, Some(cursor)), later);
}

#[test]
fn a_cursor_from_a_run_that_a_restored_copy_never_knew_skips_nothing() {
    let disk = SimulatedDisk::default();
    let mut held = fill(&mut open(&disk, START_MS), START_MS, 10, 400);
    let copy = SimulatedDisk::holding(disk.image());
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS + 100, 100, 400);
    let seen = admissions(&store, None);

    let mut store = open(&copy, START_MS);
    held.extend(fill(&mut store, START_MS + 200, 300, 400));
    assert_eq!(admitted(&store, Some(seen[109].cursor)), held);
    assert_eq!(admitted(&store, Some(seen[4].cursor)), held[5..]);
}

#[test]
fn submissions_that_wait_together_share_a_sync() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let (sender, answers) = std::sync::mpsc::channel();
    disk.set_faults(Faults { frozen: true, ..Faults::default() });
    for serial in 0..100 {
        store.insert(&transaction(START_MS, serial, 100), START_MS);
        let sender = sender.clone();
        store.when_synced(move |answer| sender.send(answer).unwrap());
    }
    let answered_early = answers.try_recv().is_ok();
    disk.set_faults(Faults::default());
    assert!(!answered_early);
    assert!(answers.iter().take(100).all(|answer| answer.is_ok()));
    assert!(store.reader().stats().syncs <= 2);
}

/// W471.
#[test]
fn what_damage_has_taken_is_in_doubt_until_it_is_back_wherever_the_power_fails() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let lost = fill(&mut store, START_MS, 200, 300).swap_remove(100);
    store.close().unwrap();
    open(&disk, START_MS).tidy().unwrap();
    let has_it = |name: &String| disk.bytes(name).windows(lost.size()).position(|bytes| bytes == lost.bytes());
    let (name, offset) = disk.segments().into_iter().find_map(|name| has_it(&name).map(|at| (name, at))).unwrap();
    disk.tamper(&name, |bytes| bytes[offset + 100] ^= 1);
    drop(open(&disk, START_MS));

    let disk = SimulatedDisk::holding(disk.image().after_power_loss(1.0, &mut seeded(0))).recording();
    let (mut store, stamp) = (open(&disk, START_MS), lost.id().created_ms..lost.id().created_ms + 1);
    assert_eq!(store.reader().get(lost.id()), Ok(None));
    store.tidy().unwrap();
    assert!(store.reader().is_in_doubt(stamp.clone()) && !store.reader().is_in_doubt(START_MS..START_MS + 1));
    // As if from a peer, so nobody asks for a sync.
    store.insert(&lost, START_MS);
    assert!(!store.reader().is_in_doubt(stamp.clone()));
    eventually("the list has gone", || disk.try_inode("lost").is_none());
    drop(store);

    for (moment, image) in disk.history().into_iter().enumerate() {
        let store = open(&SimulatedDisk::holding(image.after_power_loss(0.0, &mut seeded(0))), START_MS);
        let is_back = store.reader().get(lost.id()).unwrap().is_some();
        store.tidy().unwrap();
        assert_eq!(store.reader().is_in_doubt(stamp.clone()), !is_back, "at moment {moment}");
    }
}
