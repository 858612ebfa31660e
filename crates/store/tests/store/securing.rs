//! The syncs that no client waits for.

use std::sync::mpsc;
use std::time::Duration;
use tidewire_store::Store;

use crate::simulated::SimulatedDisk;
use crate::support::*;

fn secure(store: &Store) {
    let (reader, last) = (store.reader(), store.reader().last_position());
    reader.hasten_securing_of(last);
    eventually("it is secured", || reader.has_secured(last));
}

#[test]
fn what_is_secured_outlasts_a_loss_of_power_and_its_damage_after_a_kill_is_no_torn_end() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let all = fill(&mut store, START_MS, 10, 300);
    secure(&store);
    assert!(!store.is_synced(all[0].id()), "an OK needs the watermark on the disk");
    assert_holds(&open(&SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0))), START_MS), &all);

    let killed = SimulatedDisk::holding(disk.image());
    killed.tamper(&killed.segments()[0], |bytes| bytes.truncate(1000));
    assert!(open(&killed, START_MS).reader().stats().damage_found > 0);
}

/// T1479. The system tells only one of two syncs that a write has failed.
#[test]
fn on_a_slow_disk_a_clients_sync_runs_beside_that_and_counts_only_if_both_succeed() {
    for fails in [false, true] {
        let disk = SimulatedDisk::default();
        let mut store = open(&disk, START_MS);
        disk.change_faults(|faults| faults.sync_time = Duration::from_millis(10));
        fill(&mut store, START_MS, 1, 300);
        secure(&store);
        disk.change_faults(|faults| faults.held_syncer = Some("store-securer"));
        fill(&mut store, START_MS + 1, 1, 300);
        eventually("it is being secured", || disk.has_held_a_sync());

        let ((done, answer), payment) = (mpsc::channel(), fill(&mut store, START_MS + 2, 1, 300).remove(0));
        store.when_synced(move |outcome| done.send(outcome).unwrap());
        eventually("the client's is on the disk", || {
            let image = disk.image().after_power_loss(0.0, &mut seeded(0));
            open(&SimulatedDisk::holding(image), START_MS).contains(payment.id()) == Ok(true)
        });
        assert!(answer.try_recv().is_err());
        disk.change_faults(|faults| (faults.held_syncer, faults.syncs_until_failure) = (None, fails.then_some(0)));
        assert_eq!(answer.recv().unwrap().is_err(), fails);
    }
}

/// W1800.
#[test]
fn a_start_tells_how_far_the_last_run_may_have_confirmed() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let confirmed = store.insert(&transaction(START_MS, 0, 300), START_MS);
    sync(&store).unwrap();
    let secured = store.insert(&transaction(START_MS, 1, 300), START_MS);
    secure(&store);
    let store = open(&SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0))), START_MS);
    assert!((confirmed.position + 1..=secured.position).contains(&store.confirmed_before()));
}

/// W1304.
#[test]
fn what_a_full_disk_has_refused_is_listed_until_it_is_written() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    fill(&mut store, START_MS, 2, 300);
    sync(&store).unwrap();
    disk.change_faults(|faults| faults.capacity = Some(0));
    let refused = store.insert(&transaction(START_MS, 2, 300), START_MS);
    assert!(sync(&store).is_err());
    assert_eq!(store.refused_entries(), [refused]);
    disk.change_faults(|faults| faults.capacity = None);
    eventually("it is written", || store.refused_entries().is_empty());
}
