//! Reading a pool for an import. If that reports no flaw, it has yielded all that was ever synced.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewire_store::{Disk, Export, Flaw};
use tidewire_transaction::{Transaction, TransactionId};

use crate::damage::closed_pool;
use crate::foreign::{copy_in, go_on};
use crate::forgery::Forger;
use crate::simulated::{Faults, Image, SimulatedDisk};
use crate::support::*;

pub fn export(disk: &SimulatedDisk, only: Option<&str>) -> (BTreeSet<TransactionId>, Vec<(String, Flaw)>) {
    let mut ids = BTreeSet::new();
    let Ok(export) = Export::on(Box::new(disk.clone()), only) else { return (ids, vec![(".".into(), Flaw::Missing)]) };
    let flaws = export.read(|transaction, _| {
        ids.insert(*transaction.id());
        ControlFlow::Continue(())
    });
    (ids, flaws)
}

fn ids_of(transactions: &[Transaction]) -> BTreeSet<TransactionId> {
    transactions.iter().map(|it| *it.id()).collect()
}

#[test]
fn a_torn_end_excuses_no_failed_read_whenever_the_failures_begin() {
    let (earlier, _, mut held) = closed_pool(true);
    let (disk, later) = go_on(&earlier.image(), START_MS + 200, 20, false);
    held.extend(later);
    disk.tamper(disk.segments().last().unwrap(), |bytes| bytes.extend([7; 50]));
    let before = disk.reads();
    assert_eq!(export(&disk, None), (ids_of(&held), vec![]));
    for read_outage in (0..disk.reads() - before).flat_map(|good| [1, 2, 5, usize::MAX].map(|bad| (good, bad))) {
        disk.set_faults(Faults { read_outage, ..Faults::default() });
        let (ids, flaws) = export(&disk, None);
        assert!(ids == ids_of(&held) || !flaws.is_empty(), "{read_outage:?}");
    }
}

#[test]
fn a_copy_that_lacks_any_of_the_files_is_whole_or_says_that_it_is_not() {
    let (pool, _, held) = closed_pool(true);
    let names = pool.list().unwrap();
    for subset in 0..1 << names.len() {
        let copy = SimulatedDisk::default();
        let copied = names.iter().enumerate().filter(|(nth, _)| subset >> nth & 1 == 1);
        copied.for_each(|(_, name)| copy_in(&copy, name, &pool.bytes(name)));
        let (ids, flaws) = export(&copy, None);
        assert!(ids == ids_of(&held) || !flaws.is_empty(), "{:?}", copy.list());
    }
}

#[test]
fn no_flipped_bit_in_the_format_keeps_back_a_segment_of_one_record() {
    let (first, mut held) = go_on(&Image::default(), START_MS, 1, false);
    let (second, later) = go_on(&first.image(), START_MS + 200, 1, false);
    held.extend(later);
    for (disk, held) in [(first, &held[..1]), (second, &held[..])] {
        for bit in 0..disk.bytes("format").len() * 8 {
            let disk = SimulatedDisk::holding(disk.image());
            disk.tamper("format", |bytes| bytes[bit / 8] ^= 1 << (bit % 8));
            assert_eq!(export(&disk, None), (ids_of(held), vec![(".".into(), Flaw::Unchecked)]), "bit {bit}");
        }
    }
}

#[test]
fn a_file_of_any_name_that_cannot_be_read_is_a_flaw_and_keeps_back_no_other() {
    let ((disk, _, held), (other, name, _)) = (closed_pool(true), closed_pool(true));
    copy_in(&disk, "copy", &other.bytes(&name));
    let bad = || [disk.inode("copy")].into();
    for faults in [
        Faults { unreadable_files: bad(), ..Faults::default() },
        Faults { forbidden_files: bad(), ..Faults::default() },
    ] {
        disk.set_faults(faults);
        assert_eq!(export(&disk, None), (ids_of(&held), vec![("copy".into(), Flaw::Unreadable)]));
    }
}

/// The last payload is a whole sealed segment, with the checksums that suit its place in the file.
#[test]
fn a_segment_that_poses_within_a_payload_does_not_stand_for_the_file() {
    let (forged, _) = go_on(&Image::default(), START_MS + 900, 1, true);
    let (name, start) = (forged.segments().remove(0), 3 * 218 + 18 + Transaction::size_of(0, 0));
    let (mut forger, mut bytes) = (Forger::study(&forged, &name), [vec![0; start], forged.bytes(&name)].concat());
    let records_end = bytes.len() - 13;
    bytes[start + 4..][..4].copy_from_slice(&(start as u32).to_be_bytes());
    bytes[records_end..][..4].copy_from_slice(&(start as u32 + 218).to_be_bytes());
    forger.parts.iter_mut().for_each(|part| *part = part.start + start..part.end + start);
    forger.cover_up(&mut bytes);

    let (disk, copy) = (SimulatedDisk::default(), SimulatedDisk::default());
    let mut store = open(&disk, START_MS);
    let mut held = fill(&mut store, START_MS, 3, 200);
    held.push(Transaction::new(START_MS, &[], &bytes[start..]).unwrap());
    store.insert(&held[3], START_MS);
    drop(store);
    copy_in(&copy, "copy", &disk.bytes(&disk.segments()[0]));
    assert_eq!(export(&copy, Some("copy")), (ids_of(&held), vec![]));
}

/// Three runs, in which a client waits for most records. Gives every state of the disk, and when each record was confirmed.
fn life_of_a_pool(random: &mut impl Rng) -> (Vec<Image>, Vec<(usize, TransactionId)>) {
    let (disk, mut confirmed) = (SimulatedDisk::default().recording(), Vec::new());
    for _ in 0..3 {
        let mut store = open(&disk, START_MS);
        for _ in 0..random.random_range(1..40) {
            let (count, size) = (random.random_range(1..5), random.random_range(20..3_000));
            let added = fill(&mut store, START_MS + confirmed.len() as u64, count, size);
            sync(&store).unwrap();
            confirmed.extend(added.iter().map(|it| (disk.moment(), *it.id())));
        }
        random.random_bool(0.5).then(|| store.tidy().unwrap());
    }
    (disk.history(), confirmed)
}

fn injure(disk: &SimulatedDisk, random: &mut impl Rng) {
    let name = disk.list().unwrap().choose(random).unwrap().clone();
    let at = random.random_range(0..disk.bytes(&name).len().max(1));
    match random.random_range(0..3) {
        0 => disk.remove(&name).unwrap(),
        1 => disk.tamper(&name, |bytes| bytes.truncate(at)),
        _ => disk.tamper(&name, |bytes| bytes.iter_mut().skip(at).take(3).for_each(|byte| *byte ^= 4)),
    }
}

#[test]
fn after_kills_losses_of_power_damage_and_failed_reads_no_flaw_means_no_loss() {
    for seed in 0..10 {
        let mut random = seeded(seed);
        let (history, confirmed) = life_of_a_pool(&mut random);
        for _ in 0..100 {
            let moment = random.random_range(confirmed[0].0..history.len());
            let survival = *[0.0, 0.5, 1.0].choose(&mut random).unwrap();
            let disk = SimulatedDisk::holding(history[moment].after_power_loss(survival, &mut random));
            let (injuries, failures) = (random.random_range(0..3), *[0, 1, 3].choose(&mut random).unwrap());
            (0..injuries).for_each(|_| injure(&disk, &mut random));
            disk.set_faults(Faults { read_outage: (random.random_range(0..25), failures), ..Faults::default() });
            let (ids, flaws) = export(&disk, None);
            let is_whole = confirmed.iter().all(|(at, id)| *at > moment || ids.contains(id));
            assert!(is_whole || !flaws.is_empty(), "seed {seed}: a loss goes unreported in {:?}", disk.list());
            assert!(injuries + failures > 0 || flaws.is_empty(), "seed {seed}: a crash passes for {flaws:?}");
            assert!(ids.iter().all(|id| confirmed.iter().any(|it| it.1 == *id)), "seed {seed}: it has made one up");
        }
    }
}
