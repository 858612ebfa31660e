//! A real folder that can be slow, be full, fail a sync and lose power.
//!
//! Writes go straight through, and each file remembers what it was like at its last sync. To lose power is to put some
//! or all of that back, a sector at a time. Renames, removals and truncations count as durable at once; the store's own
//! tests undo those too.

use parking_lot::Mutex;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;
use tidewire_node::{Directory, Disk, File};
use tidewire_scenario::Conditions;

const SECTOR: u64 = 512;
/// Even on a RAM disk a sync takes this long, so that an OK which does not wait for it is a lie for long enough to catch.
const SYNC_TIME: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(super) struct FaultyDisk {
    folder: Arc<Directory>,
    names: Arc<Mutex<Names>>,
    drive: Arc<Drive>,
}

#[derive(Default)]
struct Names {
    files: BTreeMap<String, Arc<FaultyFile>>,
    /// Those made since the folder's last sync.
    unsynced: BTreeSet<String>,
}

/// What all files share.
struct Drive {
    conditions: Arc<Mutex<Conditions>>,
    fails_next_sync: AtomicBool,
    /// Held for as long as a write to a slow disk takes.
    head: Mutex<()>,
}

struct FaultyFile {
    real: Arc<dyn File>,
    drive: Arc<Drive>,
    synced: Mutex<Synced>,
}

/// A file as it was at its last sync.
struct Synced {
    size: u64,
    /// The sectors that have been written since, by offset.
    sectors: BTreeMap<u64, Vec<u8>>,
}

impl FaultyDisk {
    pub fn new(folder: Directory, conditions: Arc<Mutex<Conditions>>) -> Self {
        let drive = Drive { conditions, fails_next_sync: AtomicBool::new(false), head: Mutex::default() };
        Self { folder: Arc::new(folder), names: Arc::default(), drive: Arc::new(drive) }
    }

    pub fn fail_next_sync(&self) {
        self.drive.fails_next_sync.store(true, Relaxed);
    }

    /// Stops all writing, damages what was not synced, and calls `die` before anything can go on.
    pub fn cut_power(&self, die: impl FnOnce()) -> io::Result<()> {
        let names = self.names.lock();
        let mut stopped: Vec<_> = names.files.values().map(|file| (file, file.synced.lock())).collect();
        stopped.iter_mut().try_for_each(|(file, synced)| synced.tear(&*file.real))?;
        names.unsynced.iter().filter(|_| rand::random()).try_for_each(|name| self.folder.remove(name))?;
        die();
        Ok(())
    }

    fn wrap(&self, real: Arc<dyn File>) -> io::Result<Arc<FaultyFile>> {
        let synced = Mutex::new(Synced { size: real.size()?, sectors: BTreeMap::new() });
        Ok(Arc::new(FaultyFile { real, drive: self.drive.clone(), synced }))
    }
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let files = &mut self.names.lock().files;
        if !files.contains_key(name) {
            files.insert(name.into(), self.wrap(self.folder.open(name)?)?);
        }
        Ok(files[name].clone())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.drive.check_space()?;
        let mut names = self.names.lock();
        let file = self.wrap(self.folder.create(name)?)?;
        names.files.insert(name.into(), file.clone());
        names.unsynced.insert(name.into());
        Ok(file)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let Names { files, unsynced } = &mut *self.names.lock();
        self.folder.rename(from, to)?;
        let moved = files.remove(from);
        files.remove(to);
        files.extend(moved.map(|file| (to.into(), file)));
        unsynced.retain(|name| name != from && name != to);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut names = self.names.lock();
        names.files.remove(name);
        names.unsynced.remove(name);
        self.folder.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        sleep(SYNC_TIME);
        self.names.lock().unsynced.clear();
        Ok(())
    }
}

impl Drive {
    fn check_space(&self) -> io::Result<()> {
        if self.conditions.lock().is_disk_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn take_time(&self, bytes: usize) {
        let Some(rate) = self.conditions.lock().disk_rate else { return };
        let _head = self.head.lock();
        sleep(Duration::from_secs_f64(bytes as f64 / rate));
    }
}

impl File for FaultyFile {
    fn size(&self) -> io::Result<u64> {
        self.real.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.real.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.drive.take_time(bytes.len());
        let (mut synced, end) = (self.synced.lock(), offset + bytes.len() as u64);
        if end > self.real.size()? {
            self.drive.check_space()?;
        }
        synced.remember(&*self.real, offset, end)?;
        self.real.write(offset, bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut synced = self.synced.lock();
        synced.size = synced.size.min(size);
        self.real.truncate(size)
    }

    /// The system's own sync is not called: the machine that runs the test keeps its power.
    fn sync(&self) -> io::Result<()> {
        sleep(SYNC_TIME);
        let mut synced = self.synced.lock();
        let fails = self.real.size()? > synced.size && self.drive.fails_next_sync.swap(false, Relaxed);
        if fails {
            synced.tear(&*self.real)?;
        }
        *synced = Synced { size: self.real.size()?, sectors: BTreeMap::new() };
        if fails { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }

    fn uncache(&self) {
        self.real.uncache();
    }
}

impl Synced {
    /// Saves what a write from `start` to `end` is about to replace.
    fn remember(&mut self, file: &dyn File, start: u64, end: u64) -> io::Result<()> {
        for offset in (start - start % SECTOR..end.min(self.size)).step_by(SECTOR as usize) {
            if !self.sectors.contains_key(&offset) {
                let mut sector = vec![0; SECTOR.min(self.size - offset) as usize];
                file.read(offset, &mut sector)?;
                self.sectors.insert(offset, sector);
            }
        }
        Ok(())
    }

    /// Half of the time undoes every change. Otherwise the file gets any length between, and each sector a coin's toss.
    fn tear(&mut self, file: &dyn File) -> io::Result<()> {
        let mut random = rand::rng();
        let loss = if random.random() { 1.0 } else { 0.5 };
        let size = if loss == 1.0 { self.size } else { random.random_range(self.size..=file.size()?) };
        for offset in (self.size..size).step_by(SECTOR as usize) {
            self.sectors.entry(offset).or_insert_with(|| vec![0; SECTOR as usize]);
        }
        let mut lost = self.sectors.iter().filter(|_| random.random_bool(loss));
        lost.try_for_each(|(&offset, sector)| file.write(offset, sector))?;
        file.truncate(size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_of_power_spares_what_was_synced_and_drops_or_tears_the_rest() {
        let outcomes = (0..40).map(|_| {
            let folder = tempfile::tempdir().unwrap();
            let disk = FaultyDisk::new(Directory::lock(folder.path()).unwrap(), Arc::default());
            let file = disk.create("log").unwrap();
            file.write(0, &[1; 2000]).and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
            file.write(1500, &[2; 20_000]).unwrap();
            disk.cut_power(|| ()).unwrap();
            let bytes = std::fs::read(folder.path().join("log")).unwrap();
            assert!(bytes[..1500] == [1; 1500] && !bytes[..2000].contains(&0));
            (bytes == [1; 2000], bytes.contains(&0) && bytes.contains(&2))
        });
        let (dropped, torn): (Vec<_>, Vec<_>) = outcomes.unzip();
        assert!(dropped.contains(&true) && torn.contains(&true));
    }
}
