//! Faults that destroy nothing: reads that fail under the system's cache, and files that are away for a while.
//!
//! An outage lasts for any number of steps, and `tidy` acts as if it had lasted for ever. While the whole device fails, the
//! store may deny nothing. While one file does, it may lack what is in that, but must know it for doubtful. Afterwards it holds all again, with no peer,
//! once the operator has imported the files that it has missed and no longer takes for its own.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewire_store::{Disk, Flaw};
use tidewire_transaction::Transaction;

use super::{Known, Step, World, files_with, foreign_files, own_segments};
use crate::simulated::SimulatedDisk;
use crate::support::*;

pub const OUTAGES: [Step; 6] = [
    World::fail_the_device,
    World::restart_while_the_device_fails,
    World::fail_a_file,
    World::restart_while_a_file_fails,
    World::take_a_file_away,
    World::take_a_file_away_while_stopped,
];

const AWAY: &str = ".away";

#[derive(Default)]
pub struct Outages {
    /// The segments whose files have been away, or unreadable, since the last recovery.
    away: BTreeSet<u64>,
    unreadable: BTreeSet<u64>,
    pub has_taken_a_file: bool,
}

impl Outages {
    pub fn has_met(&self, known: &Known) -> bool {
        known.may_move || self.away.contains(&known.segment) || self.unreadable.contains(&known.segment)
    }
}

impl World {
    fn fail_the_device(&mut self) {
        self.disk.change_faults(|faults| faults.device_fails_reads = true);
        self.disk.drop_caches();
        self.meet_the_outage();
    }

    fn restart_while_the_device_fails(&mut self) {
        let disk = SimulatedDisk::holding(self.disk.image());
        if std::mem::take(&mut self.may_open_slowly) {
            let cached =
                disk.list().unwrap().into_iter().filter(|name| !name.ends_with(".segment") || self.random.random());
            cached.for_each(|name| _ = disk.open(&name).unwrap().read(0, &mut []));
            disk.change_faults(|faults| faults.device_fails_reads = true);
        }
        self.reopen(disk);
    }

    fn fail_a_file(&mut self) {
        self.fail_a_file_on(&self.disk.clone());
        self.meet_the_outage();
    }

    fn restart_while_a_file_fails(&mut self) {
        let disk = SimulatedDisk::holding(self.disk.image());
        if std::mem::take(&mut self.may_open_slowly) {
            self.fail_a_file_on(&disk);
        }
        self.reopen(disk);
    }

    /// All of it, or a few sectors.
    fn fail_a_file_on(&mut self, disk: &SimulatedDisk) -> Option<()> {
        let (number, name) = self.choose_a_segment(disk)?;
        let (inode, size) = (disk.try_inode(&name)?, disk.open(&name).ok()?.size().ok()? as usize);
        let (is_whole, start) = (self.random.random(), self.random.random_range(0..=size) / 512 * 512);
        self.outages.unreadable.insert(number);
        disk.change_faults(|faults| match is_whole {
            true => _ = faults.unreadable_files.insert(inode),
            false => faults.unreadable = Some((inode, start..start + 4096)),
        });
        self.note_older_copies(disk, number, &disk.bytes_of(inode));
        Some(())
    }

    fn take_a_file_away(&mut self) {
        self.take_a_file_from(&self.disk.clone());
    }

    fn take_a_file_away_while_stopped(&mut self) {
        let disk = SimulatedDisk::holding(self.disk.image());
        self.take_a_file_from(&disk);
        self.reopen(disk);
    }

    fn take_a_file_from(&mut self, disk: &SimulatedDisk) -> Option<()> {
        let (number, name) = self.choose_a_segment(disk)?;
        self.outages.away.insert(number);
        let away = format!("{name}{AWAY}");
        disk.try_move(&name, &away)?;
        self.note_older_copies(disk, number, &disk.bytes(&away));
        Some(())
    }

    fn choose_a_segment(&mut self, disk: &SimulatedDisk) -> Option<(u64, String)> {
        let name = own_segments(disk).into_iter().choose(&mut self.random)?;
        self.outages.has_taken_a_file = true;
        Some((number_of(&name), name))
    }

    fn meet_the_outage(&mut self) {
        self.store.reader().ids(0..u64::MAX).for_each(drop);
        self.known.keys().for_each(|id| _ = self.store.reader().get(id));
        if self.random.random() {
            self.tidy();
        }
    }

    /// What the store lacks because it could not read it must be in doubt, unless a file has been away.
    pub(super) fn ask_for_the_unreadable(&self) {
        let reader = self.store.reader();
        for id in self.known.keys().filter(|id| self.outages.away.is_empty() && self.is_kept(id) && !self.is_hidden(id))
        {
            let revision = reader.revision();
            let is_denied = reader.get(id) == Ok(None) && !reader.is_in_doubt(id.created_ms..id.created_ms + 1);
            // Only clients' stamps are covered in every case. The store measures how long it has had a file in real time.
            let is_early = id.created_ms + self.opened_at.elapsed().as_millis() as u64 <= self.clock_ms();
            assert!(!(is_denied && is_early && reader.revision() == revision), "{id:?} is neither held nor in doubt");
        }
    }

    /// Each to its place.
    pub(super) fn return_files(&mut self) {
        for away in self.disk.list().unwrap() {
            away.strip_suffix(AWAY).and_then(|name| self.disk.try_move(&away, name));
        }
    }

    /// What the store may have moved could be in any segment.
    pub(super) fn note_injury(&mut self, segment: u64) {
        self.injured.insert(segment);
        for known in self.known.values_mut().filter(|known| self.outages.has_met(known)) {
            (known.segment, known.may_move) = (segment, true);
        }
    }

    /// Offers what is in them, and only that, and takes them away.
    fn import_foreign_files(&mut self) {
        for name in foreign_files(&self.disk) {
            assert!(self.outages.away.contains(&number_of(&name)), "the store has disowned {name}");
            let file = self.disk.try_remove(&name).unwrap();
            self.disk.sync().unwrap();
            let lacking = self.known.iter().filter(|(id, _)| self.store.contains(id) == Ok(false));
            let is_in_file = |it: &&Transaction| file.windows(it.size()).any(|window| window == it.bytes());
            let found: Vec<_> = lacking.map(|(_, known)| &known.transaction).filter(is_in_file).cloned().collect();
            found.into_iter().for_each(|transaction| self.offer(transaction));
            self.acknowledge();
        }
    }

    /// A file in which nothing was synced yet is not missed at a start. If it then returns, nothing lists it until the
    /// next start. Nothing is taken from it here: the store must hold all that it has acknowledged without it.
    fn remove_files_never_missed(&mut self) {
        for name in files_with(Flaw::Unlisted, &self.disk) {
            if self.injured.is_empty() && self.outages.away.contains(&number_of(&name)) {
                self.disk.try_remove(&name).unwrap();
                self.disk.sync().unwrap();
            }
        }
    }

    /// The faults must have ended.
    pub(super) fn recover_from_outages(&mut self) {
        if !self.outages.has_taken_a_file {
            return;
        }
        self.return_files();
        eventually("all is salvaged", || {
            self.tick();
            self.store.tidy().unwrap();
            !self.store.is_mending() && !self.disk.list().unwrap().iter().any(|name| name.ends_with(".quarantined"))
        });
        self.import_foreign_files();
        self.remove_files_never_missed();
        let moved = self.known.iter().filter(|(_, known)| self.outages.has_met(known));
        for id in moved.map(|(id, _)| *id).collect::<Vec<_>>() {
            let entry = self.store.entry(&id).unwrap();
            assert!(entry.is_some() || !self.is_kept(&id), "{id:?} is lost to an outage");
            let known = self.known.get_mut(&id).unwrap();
            (known.segment, known.may_move) = (entry.map_or(known.segment, |entry| entry.position >> 26), false);
        }
        self.outages = Outages { has_taken_a_file: true, ..Outages::default() };
    }
}
