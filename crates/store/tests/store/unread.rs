//! A read that failed proves nothing about a file, so nothing is deleted, cut or vouched for because of it.

use tidewire_store::{Disk, Room, Shortage, Store};
use tidewire_transaction::Transaction;

use crate::copying::let_it_work;
use crate::damage::{RECORD_SIZE, closed_pool};
use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

/// In the middle of a record, and between two.
const PAUSES: [usize; 2] = [50 * RECORD_SIZE + 100, 50 * RECORD_SIZE];

/// A closed pool whose segment is being copied back.
struct Paused {
    disk: SimulatedDisk,
    name: String,
    whole: Vec<u8>,
    held: Vec<Transaction>,
    reached: usize,
}

impl Paused {
    fn at(reached: usize, is_sealed: bool) -> Self {
        let (disk, name, held) = closed_pool(is_sealed);
        let whole = disk.try_tamper(&name, |bytes| bytes.truncate(reached)).unwrap();
        Self { disk, name, whole, held, reached }
    }

    /// A run has made its start serve as the segment, and has closed the gap.
    fn joined(reached: usize) -> Self {
        let paused = Self::at(reached, true);
        let_it_work(&mut open(&paused.disk, START_MS));
        paused.close_the_gap();
        paused
    }

    /// A run has found it missing. The pool has no other finished segment.
    fn struck(reached: usize) -> Self {
        let paused = Self::at(reached, false);
        paused.disk.rename(&paused.name, "away").unwrap();
        drop(open(&paused.disk, START_MS));
        paused.disk.rename("away", &paused.name).unwrap();
        paused.close_the_gap();
        paused
    }

    /// As a node does in time. Until then that alone tells a start to leave the file alone.
    fn close_the_gap(&self) {
        let _ = self.disk.rename(&self.name.replace("segment", "gap"), "closed-gap");
    }

    fn fail(&self, name: &str) {
        self.disk.set_faults(Faults { unreadable_files: [self.disk.inode(name)].into(), ..Faults::default() });
    }

    fn rest(&self) -> String {
        self.name.replace("segment", "rest")
    }

    /// The faults end, and the copy resumes by its length.
    #[track_caller]
    fn assert_goes_on(&self, store: Option<Store>) {
        self.disk.set_faults(Faults::default());
        let mut store = store.unwrap_or_else(|| open(&self.disk, START_MS));
        let_it_work(&mut store);
        let found = self.disk.try_inode(&self.name).map(|inode| self.disk.bytes_of(inode));
        assert!(found.as_deref() == Some(&self.whole[..self.reached]), "the copy's file has been changed");
        self.disk.tamper(&self.name, |bytes| *bytes = self.whole.clone());
        let_it_work(&mut store);
        assert!(self.held.iter().all(|it| store.contains(it.id()) == Ok(true)));
    }
}

#[test]
fn a_paused_copy_is_left_as_it_is_though_its_rest_cannot_be_read_throughout_a_start() {
    for paused in PAUSES.map(Paused::joined) {
        paused.fail(&paused.rest());
        paused.assert_goes_on(Some(open(&paused.disk, START_MS)));
    }
}

#[test]
fn or_is_damaged() {
    for paused in PAUSES.map(Paused::joined) {
        paused.disk.tamper(&paused.rest(), |bytes| bytes[0] ^= 1);
        paused.assert_goes_on(None);
    }
}

#[test]
fn or_the_roll_cannot_be_read() {
    let paused = Paused::struck(PAUSES[0]);
    paused.fail("roll");
    paused.assert_goes_on(Some(open(&paused.disk, START_MS)));
}

#[test]
fn or_the_watermark() {
    std::thread::scope(|scope| {
        for paused in PAUSES.map(|reached| Paused::at(reached, false)) {
            paused.fail("synced");
            scope.spawn(move || paused.assert_goes_on(Some(open(&paused.disk, START_MS))));
        }
    });
}

#[test]
fn or_the_file_itself() {
    let paused = Paused::struck(PAUSES[0]);
    paused.fail(&paused.name);
    paused.assert_goes_on(Some(open(&paused.disk, START_MS)));
}

#[test]
fn nor_is_its_start_hollowed_in_a_full_pool_while_its_rest_cannot_be_read() {
    let paused = Paused::joined(PAUSES[0]);
    let mut store = open(&paused.disk, START_MS);
    paused.disk.set_faults(Faults {
        unreadable: Some((paused.disk.inode(&paused.rest()), 0..8)),
        has_no_inodes: true,
        hides_writers: true,
        ..Faults::default()
    });
    fill(&mut store, START_MS + 200, 100, 4_000);
    let _ = sync(&store);
    let is_short = || store.room() == Room::Full(Shortage::DiskUnwritable);
    eventually("it is short of room", is_short);
    // The store looks at its files every 5 s.
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert!(paused.disk.bytes(&paused.name) == paused.whole[..paused.reached]);
}

/// Each failure that lasts for two reads of a scan costs a start 5 s, so these are single ones.
#[test]
fn whichever_read_of_a_start_fails_a_whole_file_in_the_place_of_a_paused_copy_is_not_denied() {
    for reads in 0..24 {
        let paused = Paused::joined(PAUSES[0]);
        paused.disk.create("copy").unwrap().write(0, &paused.whole).unwrap();
        paused.disk.rename("copy", &paused.name).unwrap();
        paused.disk.set_faults(Faults { read_outage: (reads, 1), ..Faults::default() });
        let Ok(store) = Store::open_on(Box::new(paused.disk.clone()), CONFIG, START_MS) else { continue };
        let is_denied = store.contains(paused.held[99].id()) == Ok(false) && !store.has_unread_files();
        assert!(!is_denied, "after {reads} reads");
    }
}

#[test]
fn a_file_that_cannot_be_opened_is_neither_vouched_for_nor_deleted() {
    let (disk, name, _) = closed_pool(true);
    let whole = disk.try_tamper(&name, |bytes| bytes[50] ^= 1).unwrap();
    let mut store = open(&disk, START_MS);
    let_it_work(&mut store);
    disk.create("copy").unwrap().write(0, &whole).unwrap();
    let inode = disk.inode("copy");
    disk.set_faults(Faults { forbidden_files: [inode].into(), ..Faults::default() });
    disk.rename("copy", &name).unwrap();
    let _ = store.tidy();
    assert!(store.may_have_more() && store.has_unread_files());
    store.expire_before(floor_at(START_MS + 2 * SPAN_MS));
    let _ = store.tidy();
    assert!(disk.list().unwrap().iter().any(|name| disk.try_inode(name) == Some(inode)));
}

#[test]
fn nor_is_what_it_may_hold_denied() {
    let (disk, name, held) = closed_pool(true);
    disk.rename(&name, "away").unwrap();
    let mut store = open(&disk, START_MS);
    disk.set_faults(Faults { forbidden_files: [disk.inode("away")].into(), ..Faults::default() });
    disk.rename("away", &name).unwrap();
    store.tidy().unwrap();
    assert!(store.has_unread_files());
    disk.set_faults(Faults::default());
    let_it_work(&mut store);
    assert_holds(&store, &held);
}

#[test]
fn nor_is_a_copy_that_has_ended_meanwhile_and_cannot_be_read() {
    for can_be_opened in [false, true] {
        let paused = Paused::struck(PAUSES[0]);
        // Else its size would tell.
        paused.disk.tamper(&paused.name, |bytes| bytes.resize(paused.whole.len(), 0));
        let_it_work(&mut open(&paused.disk, START_MS));
        paused.disk.tamper(&paused.name, |bytes| *bytes = paused.whole.clone());
        paused.fail(&paused.name);
        let inode = paused.disk.inode(&paused.name);
        paused.disk.change_faults(|faults| faults.forbidden_files.extend((!can_be_opened).then_some(inode)));
        let mut store = open(&paused.disk, START_MS);
        assert!(store.has_unread_files());
        paused.disk.set_faults(Faults::default());
        let_it_work(&mut store);
        assert!(paused.held.iter().all(|it| store.contains(it.id()) == Ok(true)));
    }
}
