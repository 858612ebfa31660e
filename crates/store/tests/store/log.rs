//! Listing the log and its landmarks, for peers that follow it.

use proptest::prelude::*;
use tidewire_store::{Config, Flaw, Reached, Room, Store, verify};
use tidewire_transaction::{Entry, Transaction, TransactionId};

use crate::simulated::{Faults, SimulatedDisk};
use crate::support::*;

const LISTER: &str = "store-lister";
const SIZE: usize = 200;
const HEADER_SIZE: usize = 18;
const ROOMY: Config = Config { max_size: 2 * Config::SIZE_MIN, ..CONFIG };

fn ground(created_ms: u64, serial: usize, is_landmark: bool) -> Transaction {
    let tries = (serial << 14..).map(|serial| transaction(created_ms, serial, SIZE));
    tries.into_iter().find(|it| it.id().is_landmark() == is_landmark).unwrap()
}

/// Stamps that jump about within a second, and a landmark for each 150.
fn insert_mixed(store: &mut Store, now_ms: u64, serials: std::ops::Range<usize>) -> Vec<Entry> {
    let made = serials.map(|serial| ground(now_ms + (serial * 7919 % 1000) as u64, serial, serial % 150 == 7));
    made.map(|transaction| store.insert(&transaction, now_ms)).collect()
}

fn only_landmarks(entries: &[Entry]) -> Vec<Entry> {
    entries.iter().copied().filter(|entry| entry.id.is_landmark()).collect()
}

/// Some 500 to a segment, all sealed by an earlier run.
fn closed_pool(count: usize) -> (SimulatedDisk, Vec<Entry>) {
    let disk = SimulatedDisk::default();
    let entries = insert_mixed(&mut open(&disk, START_MS), START_MS, 0..count);
    open(&disk, START_MS).tidy().unwrap();
    (disk, entries)
}

/// The files that vouch for segments with transactions.
fn manifest_entries(disk: &SimulatedDisk) -> Vec<String> {
    let mut names = tidewire_store::Disk::list(disk).unwrap();
    names.retain(|name| name.ends_with(".count") && !name.ends_with("-0.count"));
    names.sort();
    names
}

/// Where the landmarks begin in such a file: behind 13 bytes of times, and the shares, which end in 255.
fn landmarks_offset(bytes: &[u8]) -> usize {
    (13 + 4..).step_by(16).find(|&at| bytes[at] == 0xff).unwrap() + 1
}

#[derive(Debug, Clone)]
enum Step {
    Insert { count: usize, age_ms: u64 },
    Wait { ms: u64 },
    Follow { follower: usize, count: usize },
    Jump { follower: usize, to: prop::sample::Index, off_by: u64 },
    Damage(prop::sample::Index),
    Tidy,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        5 => (1..700usize, 0..9_000u64).prop_map(|(count, age_ms)| Step::Insert { count, age_ms }),
        3 => (0..3_000u64).prop_map(|ms| Step::Wait { ms }),
        8 => (0..3usize, 1..900usize).prop_map(|(follower, count)| Step::Follow { follower, count }),
        2 => (0..3usize, any::<prop::sample::Index>(), 0..2u64)
            .prop_map(|(follower, to, off_by)| Step::Jump { follower, to, off_by }),
        1 => any::<prop::sample::Index>().prop_map(Step::Damage),
        2 => Just(Step::Tidy),
        1 => Just(Step::Restart),
    ]
}

/// A store, its twin, which is a list, and the places of three followers.
struct World {
    disk: SimulatedDisk,
    store: Store,
    now_ms: u64,
    serial: usize,
    twin: Vec<Entry>,
    damaged: Vec<TransactionId>,
    followers: [u64; 3],
}

impl World {
    fn take(&mut self, step: Step) {
        match step {
            Step::Insert { count, age_ms } if self.store.room() == Room::Plenty => {
                self.twin.extend(insert_mixed(&mut self.store, self.now_ms - age_ms, self.serial..self.serial + count));
                self.serial += count;
            }
            Step::Wait { ms } => {
                self.now_ms += ms;
                self.expire();
            }
            Step::Follow { follower, count } => self.follow(follower, count),
            Step::Jump { follower, to, off_by } if !self.twin.is_empty() => {
                self.followers[follower] = to.get(&self.twin).position + off_by;
            }
            Step::Damage(victim) if !self.twin.is_empty() => self.damage(victim.index(self.twin.len())),
            Step::Tidy => self.store.tidy().unwrap(),
            Step::Restart => {
                drop(std::mem::replace(&mut self.store, open(&SimulatedDisk::default(), START_MS)));
                self.store = Store::open_on(Box::new(self.disk.clone()), ROOMY, self.now_ms).unwrap();
                self.expire();
                // Damage counts once a read has found it, and the last run may have ended before the rewrite.
                self.damaged.iter().for_each(|id| assert_eq!(self.store.reader().get(id).unwrap(), None));
            }
            Step::Insert { .. } | Step::Jump { .. } | Step::Damage(_) => {}
        }
    }

    fn expire(&mut self) {
        self.store.expire_before(floor_at(self.now_ms));
        self.twin.retain(|entry| entry.id.slice() >= floor_at(self.now_ms));
    }

    /// The record is left out as soon as a read has found it damaged, which may be before its segment is rewritten.
    fn damage(&mut self, victim: usize) {
        self.store.tidy().unwrap();
        let id = self.twin[victim].id;
        let body = self.store.reader().get(&id).unwrap().unwrap();
        for name in self.disk.segments() {
            self.disk.try_tamper(&name, |bytes| {
                let at = bytes.windows(SIZE).position(|window| window == &body.bytes()[..]);
                at.inspect(|at| bytes[at + SIZE / 2] ^= 1);
            });
        }
        // A record that is still in memory is not read.
        self.damaged.push(self.twin.remove(victim).id);
        self.take(Step::Restart);
    }

    fn follow(&mut self, follower: usize, count: usize) {
        let from = self.followers[follower];
        let rest = &self.twin[self.twin.partition_point(|entry| entry.position < from)..];
        assert_eq!(landmarks(&self.store, from), only_landmarks(rest));
        let (mut listed, next) = (Vec::new(), &mut self.followers[follower]);
        eventually("the page is full", || {
            let reached = self.store.visit_log(*next, |entry| {
                *next = entry.position + 1;
                listed.push(*entry);
                listed.len() < count
            });
            reached != Reached::Unread
        });
        assert_eq!(listed, rest[..count.min(rest.len())]);
        assert!(self.store.reader().read(&listed).iter().map(Transaction::id).eq(listed.iter().map(|it| &it.id)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn followers_get_what_a_list_would_give_through_sealing_expiry_damage_and_restarts(
        steps in prop::collection::vec(step(), 1..50)
    ) {
        let disk = SimulatedDisk::default();
        let store = Store::open_on(Box::new(disk.clone()), ROOMY, START_MS).unwrap();
        let mut world = World { disk, store, now_ms: START_MS, serial: 0, twin: Vec::new(), damaged: Vec::new(), followers: [0; 3] };
        steps.into_iter().for_each(|step| world.take(step));
        prop_assert_eq!(log(&world.store, 0), world.twin);
    }
}

#[test]
fn a_visit_does_not_wait_for_a_disk_that_hangs() {
    let (disk, entries) = closed_pool(1200);
    let store = open(&disk, START_MS);
    disk.set_faults(Faults { held_reader: Some(LISTER), ..Faults::default() });
    for _ in 0..3 {
        assert_eq!(store.visit_log(0, |_| panic!("nothing has been read")), Reached::Unread);
        assert_eq!(store.visit_landmarks(0, |_| panic!("nothing has been read")), Reached::Unread);
        eventually("another thread reads", || disk.has_held_a_read());
    }
    disk.set_faults(Faults::default());
    assert_eq!((landmarks(&store, 0), log(&store, 0)), (only_landmarks(&entries), entries));
}

#[test]
fn a_visit_stops_before_an_index_that_cannot_be_read_and_skips_nothing() {
    let (disk, entries) = closed_pool(1200);
    let (store, second) = (open(&disk, START_MS), disk.inode(&disk.segments()[1]));
    disk.set_faults(Faults { unreadable_files: [second].into(), ..Faults::default() });
    let mut listed = Vec::<Entry>::new();
    eventually("the read has failed twice", || {
        let reached = store.visit_log(listed.last().map_or(0, |last| last.position + 1), |entry| {
            listed.push(*entry);
            true
        });
        assert_eq!(reached, Reached::Unread);
        !listed.is_empty() && disk.failed_reads() > 1
    });
    disk.set_faults(Faults::default());
    listed.extend(log(&store, listed[listed.len() - 1].position + 1));
    assert_eq!(listed, entries);
}

#[test]
fn a_damaged_index_is_listed_from_the_records() {
    let (disk, entries) = closed_pool(300);
    disk.tamper(&disk.segments()[0], |bytes| bytes[300 * (HEADER_SIZE + SIZE) + 9000] ^= 1);
    let store = open(&disk, START_MS);
    assert_eq!(log(&store, 0), entries);
    assert_eq!(store.reader().stats().damage_found, 1);
}

#[test]
fn what_a_rewrite_has_dropped_is_not_listed_from_memory() {
    let (disk, mut entries) = closed_pool(300);
    let store = open(&disk, START_MS);
    assert_eq!(log(&store, 0), entries);
    disk.tamper(&disk.segments()[0], |bytes| bytes[7 * (HEADER_SIZE + SIZE) + 50] ^= 1);
    assert_eq!(store.reader().get(&entries.remove(7).id).unwrap(), None);
    store.tidy().unwrap();
    assert_eq!((landmarks(&store, 0), log(&store, 0)), (only_landmarks(&entries), entries));
}

#[test]
fn what_is_hidden_is_listed_until_it_is_given_up() {
    let (disk, mut entries) = closed_pool(700);
    let (mut store, border) = (open(&disk, START_MS), entries[1].id.slice());
    store.hide_before(border);
    assert_eq!(log(&store, 0), entries);
    store.expire_before(border);
    entries.retain(|entry| entry.id.slice() >= border);
    assert_eq!((landmarks(&store, 0), log(&store, 0)), (only_landmarks(&entries), entries));
}

#[test]
fn a_position_beyond_the_log_is_its_end() {
    let (disk, entries) = closed_pool(10);
    let store = open(&disk, START_MS);
    for from in [entries[9].position + 1, u64::MAX] {
        assert_eq!((log(&store, from), landmarks(&store, from)), (vec![], vec![]));
    }
}

#[test]
fn more_followers_than_the_cache_has_room_for_all_come_to_the_end() {
    let (disk, entries) = closed_pool(6000);
    let store = open(&disk, START_MS);
    let mut next = Vec::from_iter((0..6000).step_by(500));
    eventually("all have come to the end", || {
        next.retain_mut(|at| {
            let (from, end) = (entries.get(*at).map_or(u64::MAX, |first| first.position), *at + 200);
            let reached = store.visit_log(from, |entry| {
                assert_eq!(*entry, entries[*at]);
                *at += 1;
                *at < end
            });
            assert!(reached != Reached::End || *at == entries.len());
            reached != Reached::End
        });
        next.is_empty()
    });
}

#[test]
fn visitors_that_keep_coming_back_to_all_that_is_cached_do_not_shut_out_another() {
    let (disk, entries) = closed_pool(6000);
    let store = open(&disk, START_MS);
    let segments = entries.chunk_by(|one, next| one.position >> 26 == next.position >> 26);
    let starts = Vec::from_iter(segments.map(|segment| segment[0].position));
    let is_listed = |&from: &u64| store.visit_log(from, |_| false) == Reached::Stop;
    let are_all_listed = || starts[..8].iter().filter(|from| is_listed(from)).count() == 8;
    eventually("they fill the cache", are_all_listed);
    eventually("the other is served", || {
        are_all_listed();
        is_listed(&starts[10])
    });
}

#[test]
fn a_start_finds_the_landmarks_without_reading_a_segment() {
    let (disk, entries) = closed_pool(1200);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    let unreadable_files = disk.segments().iter().map(|name| disk.inode(name)).collect();
    disk.set_faults(Faults { unreadable_files, ..Faults::default() });
    assert_eq!(landmarks(&store, 0), only_landmarks(&entries));
    assert_eq!(disk.failed_reads(), 0);
}

#[test]
fn landmarks_that_an_earlier_release_or_a_crash_left_out_are_found_and_saved() {
    let (pristine, entries) = closed_pool(300);
    let name = &manifest_entries(&pristine)[0];
    let whole = pristine.bytes(name);
    for size in landmarks_offset(&whole)..whole.len() {
        let disk = SimulatedDisk::holding(pristine.image());
        disk.tamper(name, |bytes| bytes.truncate(size));
        assert_eq!(verify(&disk, |_, _| ()).unwrap().flaws, [], "{size} bytes");
        assert_eq!(landmarks(&open(&disk, START_MS), 0), only_landmarks(&entries));
        assert_eq!(disk.bytes(name), whole);
    }
}

#[test]
fn damaged_landmarks_are_reported_and_never_listed() {
    let (pristine, entries) = closed_pool(300);
    let name = &manifest_entries(&pristine)[0];
    let whole = pristine.bytes(name);
    for at in landmarks_offset(&whole)..whole.len() {
        let disk = SimulatedDisk::holding(pristine.image());
        disk.tamper(name, |bytes| bytes[at] ^= 1 << (at % 8));
        assert_eq!(verify(&disk, |_, _| ()).unwrap().flaws, [(name.clone(), Flaw::Record)], "byte {at}");
        assert_eq!(landmarks(&open(&disk, START_MS), 0), only_landmarks(&entries));
        assert_eq!(disk.bytes(name), whole);
    }
}

#[test]
fn ground_landmarks_are_thinned_and_fit_the_size_of_the_pool() {
    let disk = SimulatedDisk::default();
    let mut store = open(&disk, START_MS);
    (0..400).for_each(|serial| _ = store.insert(&ground(START_MS, serial, true), START_MS));
    let listed = landmarks(&store, 0);
    assert_eq!(listed.len(), 8 + 400 / 128);
    drop(store);
    let store = open(&disk, START_MS);
    store.tidy().unwrap();
    assert_eq!(landmarks(&store, 0), listed);
    assert!(disk.size() as u64 <= store.reader().stats().disk_bytes);
}
