//! Bytes that change on the disk after they were synced.

use rand::Rng;
use tidewire_store::{Config, Flaw, OpenError, Store};
use tidewire_transaction::{Slice, Transaction};

use crate::forgery::Forger;
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

const SIZE: usize = 200;
/// With its header.
pub const RECORD_SIZE: usize = 218;

/// A closed pool whose first segment holds 100 transactions.
pub fn closed_pool(sealed: bool) -> (SimulatedDisk, String, Vec<Transaction>) {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let transactions = fill(&mut store, START_MS, 100, SIZE);
    store.close().unwrap();
    if sealed {
        open(&disk, START_MS).tidy().unwrap();
    }
    let name = disk.segments().remove(0);
    (disk, name, transactions)
}

fn without(transactions: &[Transaction], lost: std::ops::Range<usize>) -> Vec<Transaction> {
    [&transactions[..lost.start], &transactions[lost.end..]].concat()
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_its_own_record() {
    for sealed in [false, true] {
        let (pristine, name, transactions) = closed_pool(sealed);
        let size = pristine.bytes(&name).len();
        // Every byte of one record and of the directory, and a scattering of the rest.
        let thorough = (RECORD_SIZE..2 * RECORD_SIZE).chain(size - 170..size);
        for at in (0..size).step_by(97).chain(thorough) {
            let disk = SimulatedDisk::holding(pristine.image());
            disk.tamper(&name, |bytes| bytes[at] ^= 1 << (at % 8));
            let hit = (at / RECORD_SIZE).min(100);
            let intact = without(&transactions, hit..(hit + 1).min(100));

            let store = open(&disk, START_MS);
            assert!(intact.iter().all(|transaction| store.contains(transaction.id()).unwrap()), "byte {at}");
            assert_eq!(store.reader().read(&all_entries(&store)), intact, "byte {at}");
            store.tidy().unwrap();
            assert_holds(&store, &intact);
            drop(store);

            let store = open(&disk, START_MS);
            assert_holds(&store, &intact);
            assert_eq!(store.reader().stats().damage_found, 0, "byte {at} was not mended");
        }
    }
}

#[test]
fn damage_that_passes_the_checksum_is_not_served_as_the_original() {
    const CRC_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let (disk, name, transactions) = closed_pool(true);
    let store = open(&disk, START_MS);
    let entries = all_entries(&store);
    let payload = 70 * RECORD_SIZE + 50;
    disk.tamper(&name, |bytes| bytes[payload..].iter_mut().zip(CRC_POLYNOMIAL).for_each(|(byte, flip)| *byte ^= flip));
    assert!(store.reader().read(&entries) == without(&transactions, 70..71));
}

#[test]
fn the_owner_hears_of_damage_and_can_store_a_replacement() {
    let (disk, name, transactions) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    let victim = &transactions[70];
    disk.tamper(&name, |bytes| bytes[70 * RECORD_SIZE + 50] ^= 1);
    assert_eq!(store.reader().get(victim.id()).unwrap(), None);
    store.tidy().unwrap();
    assert!(!store.contains(victim.id()).unwrap());
    assert_eq!(store.take_damaged_slices(), [victim.id().slice()]);
    assert_eq!(store.take_damaged_slices(), []);
    assert_eq!(store.reader().stats().damage_found, 1);

    // A different one restores the slice's count, which must not revive its old summary, before or after a restart.
    let restarted = open(&SimulatedDisk::holding(disk.image()), START_MS);
    for mut store in [store, restarted] {
        let mut expected = without(&transactions, 70..71);
        for replacement in [transaction(victim.id().created_ms, 999, SIZE), victim.clone()] {
            store.insert(&replacement, START_MS);
            expected.push(replacement);
            assert_holds(&store, &expected);
        }
    }
}

#[test]
fn a_loss_of_power_does_not_bring_back_a_record_that_was_replaced() {
    let (disk, name, transactions) = closed_pool(true);
    let mut store = open(&disk, START_MS);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    assert_eq!(store.reader().get(transactions[0].id()).unwrap(), None);
    store.tidy().unwrap();
    store.insert(&transactions[0], START_MS);
    sync(&store).unwrap();

    let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
    assert_holds(&open(&disk, START_MS), &[&transactions[1..], &transactions[..1]].concat());
}

#[test]
fn a_flipped_bit_costs_only_its_own_record_after_a_loss_of_power_too() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let transactions = fill(&mut store, START_MS, 100, SIZE);
    sync(&store).unwrap();
    let disk = SimulatedDisk::holding(disk.image().after_power_loss(0.0, &mut seeded(0)));
    disk.tamper(&disk.segments()[0], |bytes| bytes[10 * RECORD_SIZE + 50] ^= 1);

    let store = open(&disk, START_MS);
    assert_holds(&store, &without(&transactions, 10..11));
    assert_eq!(store.reader().stats().damage_found, 1);
}

#[test]
fn a_damaged_watermark_does_not_make_other_damage_pass_for_a_torn_write() {
    let (disk, name, transactions) = closed_pool(false);
    disk.tamper(&name, |bytes| bytes[10 * RECORD_SIZE + 50] ^= 1);
    disk.tamper("synced", |bytes| bytes.fill(0));
    assert_eq!(crate::verify::findings(&disk), (99, vec![Flaw::LostBytes(RECORD_SIZE as u64), Flaw::Record]));

    let store = open(&disk, START_MS);
    assert_holds(&store, &without(&transactions, 10..11));
    assert_eq!(store.reader().stats().damage_found, 1);
}

#[test]
fn damage_in_the_segment_being_written_is_mended_too() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    let mut transactions = fill(&mut store, START_MS, 10, SIZE);
    sync(&store).unwrap();
    // This one comes late enough to push the others out of memory.
    transactions.extend(fill(&mut store, START_MS + 6_000, 1, SIZE));
    disk.tamper(&disk.segments()[0], |bytes| bytes[3 * RECORD_SIZE] ^= 1);

    assert_eq!(admitted(&store, None), without(&transactions, 3..4));
    store.expire_before(floor_at(START_MS));
    store.tidy().unwrap();
    assert_holds(&store, &without(&transactions, 3..4));
    assert_eq!(store.take_damaged_slices(), [Slice::containing(START_MS)]);
}

#[test]
fn a_file_cut_short_keeps_its_whole_records() {
    for sealed in [false, true] {
        let (pristine, name, transactions) = closed_pool(sealed);
        for size in (0..pristine.bytes(&name).len()).step_by(499) {
            let disk = SimulatedDisk::holding(pristine.image());
            disk.tamper(&name, |bytes| bytes.truncate(size));
            let store = open(&disk, START_MS);
            store.tidy().unwrap();
            assert_holds(&store, &transactions[..(size / RECORD_SIZE).min(100)]);
        }
    }
}

#[test]
fn an_unreadable_sector_costs_only_the_records_in_it() {
    let (disk, name, transactions) = closed_pool(true);
    disk.set_faults(Faults { unreadable: Some((disk.inode(&name), 1024..1536)), ..Faults::default() });
    let intact = without(&transactions, 1024 / RECORD_SIZE..1536_usize.div_ceil(RECORD_SIZE));
    let store = open(&disk, START_MS);
    assert_eq!(admitted(&store, None), intact);
    store.tidy().unwrap();
    assert_holds(&store, &intact);
}

#[test]
fn a_bad_sector_costs_no_more_when_the_read_that_meets_it_begins_within_a_sector() {
    let disk = SimulatedDisk::default();
    let config = Config { max_size: 1 << 30, ..CONFIG };
    let mut store = Store::open_on(Box::new(disk.clone()), config, START_MS).unwrap();
    let transactions = fill(&mut store, START_MS, 2_000, SIZE);
    store.expire_before(floor_at(START_MS + 2_000));
    store.tidy().unwrap();
    drop(store);

    let (store, bad) = (open(&disk, START_MS), 700 * 512..701 * 512);
    disk.set_faults(Faults { unreadable: Some((disk.inode(&disk.segments()[0]), bad.clone())), ..Faults::default() });
    store.reader().read(&all_entries(&store));
    store.tidy().unwrap();
    assert_holds(&store, &without(&transactions, bad.start / RECORD_SIZE..bad.end.div_ceil(RECORD_SIZE)));
}

#[test]
fn a_disk_that_cannot_be_read_for_a_while_loses_nothing_and_a_follower_skips_nothing() {
    for failures in [3, 60, 100, 120, usize::MAX] {
        let (disk, _, transactions) = closed_pool(true);
        let store = open(&disk, START_MS);
        let (mut follower, mut followed) = (store.reader().admissions(None, std::num::NonZeroU64::MIN), Vec::new());
        disk.set_faults(Faults { read_outage: (0, failures), ..Faults::default() });
        follower.read(&mut followed);
        assert_ne!(store.reader().get(transactions[0].id()), Ok(None));
        assert!(store.tidy().is_err() || failures < usize::MAX);

        disk.set_faults(Faults::default());
        followed.extend(drain(&mut follower));
        assert!(followed.iter().map(|line| &line.transaction).eq(&transactions), "{failures} failures");
        drop(store);
        assert_holds(&open(&disk, START_MS), &transactions);
    }
}

#[test]
fn opening_a_disk_that_cannot_be_read_for_a_while_loses_nothing() {
    std::thread::scope(|scope| {
        for read_outage in (0..4).flat_map(|successes| [1, 10, usize::MAX].map(|failures| (successes, failures))) {
            scope.spawn(move || {
                let (disk, _, transactions) = closed_pool(false);
                disk.set_faults(Faults { read_outage, ..Faults::default() });
                drop(Store::open_on(Box::new(disk.clone()), CONFIG, START_MS).map(|store| store.tidy()));
                disk.set_faults(Faults::default());
                assert_holds(&open(&disk, START_MS), &transactions);
            });
        }
    });
}

#[test]
fn a_payload_cannot_pose_as_a_record() {
    // The attacker runs the same build, and makes it write a record for the very offset that the payload will lie at.
    let (theirs, smuggled) = (SimulatedDisk::default(), transaction(START_MS, 1, SIZE));
    let mut store = open(&theirs, START_MS);
    store.insert(&transaction(START_MS, 0, SIZE), START_MS);
    store.insert(&smuggled, START_MS);
    store.close().unwrap();
    let (ours, their_name) = (SimulatedDisk::default(), theirs.segments().remove(0));
    let mut store = open(&ours, START_MS);
    let (name, mut forged) = (ours.segments().remove(0), theirs.bytes(&their_name));
    Forger::study(&theirs, &their_name).for_segment(&theirs, number_of(&name)).cover_up(&mut forged);
    let carrier = Transaction::new(START_MS, &[], &forged[28..]).unwrap();
    store.insert(&carrier, START_MS);
    let honest = fill(&mut store, START_MS + 1, 3, SIZE);
    store.close().unwrap();
    assert_eq!(ours.bytes(&name)[RECORD_SIZE..2 * RECORD_SIZE], forged[RECORD_SIZE..]);
    ours.tamper(&name, |bytes| bytes[0] ^= 1);
    assert_holds(&open(&ours, START_MS), &honest);
}

#[test]
fn a_made_up_cursor_is_neither_damage_nor_a_panic() {
    let (disk, _, transactions) = closed_pool(true);
    let store = open(&disk, START_MS);
    let real = u128::from_str_radix(&admissions(&store, None)[0].cursor.to_string(), 16).unwrap();
    let mut random = seeded(0);
    for shift in 0..96 {
        let made_up = format!("{:024x}", real ^ random.random_range(0..2_u128 << shift));
        assert!(transactions.ends_with(&admitted(&store, Some(made_up.parse().unwrap()))));
    }
    assert_eq!(store.reader().stats().damage_found, 0);
    for garbage in ["", "nonsense", &"g".repeat(24), &format!("+{}", "0".repeat(23)), &"0".repeat(25)] {
        assert!(garbage.parse::<tidewire_store::Cursor>().is_err());
    }
}

#[test]
fn a_newer_or_damaged_format_is_refused_untouched() {
    let refusal = |change: fn(&mut Vec<u8>)| {
        let (disk, ..) = closed_pool(false);
        disk.tamper("format", change);
        let before = disk.image();
        let error = Store::open_on(Box::new(disk.clone()), CONFIG, START_MS).err().unwrap();
        assert!(disk.image() == before);
        error
    };
    assert!(matches!(refusal(|bytes| *bytes = b"tidewire pool, format 3\n".into()), OpenError::UnknownFormat(3)));
    assert!(matches!(
        refusal(|bytes| bytes[35] = if bytes[35] == b'0' { b'1' } else { b'0' }),
        OpenError::DamagedFormat
    ));
    assert!(matches!(refusal(Vec::clear), OpenError::DamagedFormat));
}

/// Fuzzing found that a wild count in the trailer made the store ask for 150 GB of memory, at every start.
#[test]
fn an_index_that_passes_its_checksums_with_wild_numbers_is_mended() {
    let (pristine, name, transactions) = closed_pool(true);
    let forger = Forger::study(&pristine, &name);
    let [.., block, directory, trailer] = &forger.parts[..] else { panic!("a sealed segment has more parts") };
    let (last_row, last_listing) = (block.end - 50, directory.end - 52);
    let trailer_fields = [4, 8, 12].map(|at| trailer.start + at);
    let (listing_fields, row_fields) = ([0, 8, 12].map(|at| last_listing + at), [40, 44].map(|at| last_row + at));
    for at in [&trailer_fields[..], &listing_fields, &row_fields].concat() {
        let disk = SimulatedDisk::holding(pristine.image());
        disk.tamper(&name, |bytes| {
            bytes[at..at + 4].fill(0xff);
            forger.cover_up(bytes);
        });
        assert_holds(&open(&disk, START_MS), &transactions);
    }
}

#[test]
fn a_loss_of_power_while_a_gap_is_closed_leaves_the_loss_on_record() {
    let (pristine, name, transactions) = closed_pool(true);
    let disk = SimulatedDisk::holding(pristine.image());
    let mut store = open(&disk, START_MS);
    disk.tamper(&name, |bytes| bytes[50] ^= 1);
    assert_eq!(store.reader().get(transactions[0].id()).unwrap(), None);
    store.tidy().unwrap();
    drop(store);

    let (disk, later_ms) = (SimulatedDisk::holding(disk.image()).recording(), START_MS + 2 * SPAN_MS);
    store = open(&disk, later_ms);
    eventually("the gap is closed", || {
        store.expire_before(floor_at(later_ms));
        store.tidy().unwrap();
        tidewire_store::Disk::list(&disk).unwrap().iter().any(|name| name.ends_with(".closed-gap"))
    });
    for (moment, image) in disk.history().iter().enumerate() {
        for seed in 0..16 {
            let left = SimulatedDisk::holding(image.after_power_loss(0.5, &mut seeded(seed)));
            assert!(open(&left, later_ms).reader().stats().damaged_before > 0, "moment {moment}, seed {seed}");
        }
    }
}
