//! A disk in memory that remembers every state it has been in, so that a test can cut the power at any of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

use rand::Rng;
use tidewire_store::{Disk, File};

const SECTOR: usize = 512;

/// Everything on the disk and in the system's cache at one moment.
#[derive(Clone, Default, PartialEq)]
pub struct Image {
    inodes: Vec<Arc<Inode>>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
}

#[derive(Clone, Default, PartialEq)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

impl Inode {
    /// The durable bytes, once the length and some of the dirty sectors have reached the disk.
    fn written_back(&self, size: usize, mut reaches_disk: impl FnMut() -> bool) -> Vec<u8> {
        let mut bytes = self.durable.clone();
        bytes.resize(size, 0);
        for start in self.dirty_sectors.iter().map(|sector| sector * SECTOR).filter(|_| reaches_disk()) {
            let end = (start + SECTOR).min(size).min(self.cached.len()).max(start);
            if start < end {
                bytes[start..end].copy_from_slice(&self.cached[start..end]);
            }
        }
        bytes
    }
}

impl Image {
    /// What a loss of power leaves, if each unsynced sector, length and name survives with this probability.
    pub fn after_power_loss(&self, survival: f64, random: &mut impl Rng) -> Self {
        let mut survives = || random.random_bool(survival);
        let mut image = Self::default();
        for name in self.names.keys().chain(self.durable_names.keys()).collect::<BTreeSet<_>>() {
            let Some(&inode) = if survives() { &self.names } else { &self.durable_names }.get(name) else { continue };
            let inode = &self.inodes[inode];
            let size = if survives() { inode.cached.len() } else { inode.durable.len() };
            let durable = inode.written_back(size, &mut survives);
            image.names.insert(name.clone(), image.inodes.len());
            image.inodes.push(Arc::new(Inode { cached: durable.clone(), durable, ..Inode::default() }));
        }
        image.durable_names = image.names.clone();
        image
    }

    fn size(&self) -> usize {
        BTreeSet::from_iter(self.names.values()).into_iter().map(|inode| self.inodes[*inode].cached.len()).sum()
    }
}

/// How the disk misbehaves.
#[derive(Default)]
pub struct Faults {
    /// The most bytes that all files together may take.
    pub capacity: Option<usize>,
    /// No file can be made.
    pub has_no_inodes: bool,
    /// It is full and copies on write, so not even overwriting works. Uncaching then shows what a failed sync has lost.
    pub takes_no_writes: bool,
    /// Nor does cutting a file, even to the size that it has.
    pub cuts_no_file: bool,
    /// This many syncs succeed, and then one fails as on Linux: it forgets what was dirty, and the next succeeds.
    pub syncs_until_failure: Option<usize>,
    /// Offsets that cannot be read in one file, until another takes its name.
    pub unreadable: Option<(usize, Range<usize>)>,
    /// So many reads succeed, and then so many fail, whatever they are for.
    pub read_outage: (usize, usize),
    /// The device fails all reads but takes writes. What was written or read since it was last uncached is still served.
    pub device_fails_reads: bool,
    /// Files that cannot be read at all, under any name, while the rest of the disk works.
    pub unreadable_files: BTreeSet<usize>,
    /// Files whose first sector cannot be read.
    pub bad_first_sectors: BTreeSet<usize>,
    /// Files that cannot be opened, under any name, as when another user has put them there.
    pub forbidden_files: BTreeSet<usize>,
    /// Files that can be neither renamed, linked nor removed, as with a bad inode.
    pub stuck_files: BTreeSet<usize>,
    /// Every change waits.
    pub frozen: bool,
    /// The reads of the thread with this name wait.
    pub held_reader: Option<&'static str>,
    /// And so do the syncs of files by this one.
    pub held_syncer: Option<&'static str>,
    /// What any such sync takes.
    pub sync_time: std::time::Duration,
}

#[derive(Default)]
struct State {
    image: Image,
    history: Option<Vec<Image>>,
    faults: Faults,
    size_peak: usize,
    reads: usize,
    /// Of the files that cannot be read at all.
    failed_reads: usize,
    has_held_a_read: bool,
    has_held_a_sync: bool,
    /// The files that the system's cache holds.
    in_cache: BTreeSet<usize>,
}

#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<(Mutex<State>, Condvar)>);

impl SimulatedDisk {
    pub fn holding(image: Image) -> Self {
        Self(Arc::new((Mutex::new(State { image, ..State::default() }), Condvar::new())))
    }

    /// Keeps an image after every change from now on.
    pub fn recording(self) -> Self {
        let image = self.image();
        self.state().history = Some(vec![image]);
        self
    }

    pub fn history(&self) -> Vec<Image> {
        self.state().history.clone().expect("it is recording")
    }

    /// The index of the present in the history.
    pub fn moment(&self) -> usize {
        self.state().history.as_ref().expect("it is recording").len() - 1
    }

    /// What killing the process now would leave.
    pub fn image(&self) -> Image {
        self.state().image.clone()
    }

    pub fn set_faults(&self, faults: Faults) {
        self.change_faults(|old| *old = faults);
    }

    pub fn change_faults(&self, change: impl FnOnce(&mut Faults)) {
        change(&mut self.state().faults);
        self.0.1.notify_all();
    }

    /// Empties the system's cache of all that is synced.
    pub fn drop_caches(&self) {
        let State { image, in_cache, .. } = &mut *self.state();
        in_cache.retain(|&inode| !image.inodes[inode].dirty_sectors.is_empty());
    }

    pub fn sync_has_failed(&self) -> bool {
        self.state().faults.syncs_until_failure.is_none()
    }

    pub fn size(&self) -> usize {
        self.state().image.size()
    }

    pub fn size_peak(&self) -> usize {
        self.state().size_peak
    }

    pub fn reads(&self) -> usize {
        self.state().reads
    }

    pub fn failed_reads(&self) -> usize {
        self.state().failed_reads
    }

    pub fn has_held_a_read(&self) -> bool {
        self.state().has_held_a_read
    }

    pub fn has_held_a_sync(&self) -> bool {
        self.state().has_held_a_sync
    }

    /// The names of the segments, oldest first.
    pub fn segments(&self) -> Vec<String> {
        self.list().unwrap().into_iter().filter(|name| name.ends_with(".segment")).collect()
    }

    pub fn inode(&self, name: &str) -> usize {
        self.try_inode(name).expect("there is such a file")
    }

    pub fn try_inode(&self, name: &str) -> Option<usize> {
        self.state().image.names.get(name).copied()
    }

    pub fn bytes(&self, name: &str) -> Vec<u8> {
        self.bytes_of(self.inode(name))
    }

    pub fn bytes_of(&self, inode: usize) -> Vec<u8> {
        self.state().image.inodes[inode].cached.clone()
    }

    /// Renames a file behind the store's back, and durably, unless there is none or the new name is taken.
    pub fn try_move(&self, from: &str, to: &str) -> Option<()> {
        let Image { names, durable_names, .. } = &mut self.state().image;
        let inode = (!names.contains_key(to)).then(|| names.remove(from))??;
        durable_names.remove(from);
        durable_names.insert(to.into(), inode);
        names.insert(to.into(), inode);
        Some(())
    }

    /// Changes a file behind the store's back.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        self.try_tamper(name, change).expect("there is such a file");
    }

    /// The same, for a file that the compactor may just have deleted. Returns what it held before.
    pub fn try_tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Option<Vec<u8>> {
        let Image { inodes, names, .. } = &mut self.state().image;
        let inode = Arc::make_mut(&mut inodes[*names.get(name)?]);
        let before = inode.cached.clone();
        change(&mut inode.cached);
        inode.durable = inode.cached.clone();
        Some(before)
    }

    /// Writes durably to a file, whatever has become of its name.
    pub fn write_behind(&self, inode: usize, offset: usize, bytes: &[u8]) {
        let mut state = self.state();
        let inode = Arc::make_mut(&mut state.image.inodes[inode]);
        for file in [&mut inode.cached, &mut inode.durable] {
            file.resize(file.len().max(offset + bytes.len()), 0);
            file[offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// Removes a file, and returns what it held.
    pub fn try_remove(&self, name: &str) -> Option<Vec<u8>> {
        self.change(|image, _| Ok(image.names.remove(name).map(|inode| image.inodes[inode].cached.clone()))).unwrap()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap()
    }

    fn change<T>(&self, change: impl FnOnce(&mut Image, &mut Faults) -> io::Result<T>) -> io::Result<T> {
        let state = &mut *self.0.1.wait_while(self.state(), |state| state.faults.frozen).unwrap();
        let outcome = change(&mut state.image, &mut state.faults);
        state.size_peak = state.size_peak.max(state.image.size());
        if let Some(history) = &mut state.history {
            history.push(state.image.clone());
        }
        outcome
    }

    fn check_unstuck(&self, name: &str) -> io::Result<()> {
        let is_stuck = self.try_inode(name).is_some_and(|inode| self.state().faults.stuck_files.contains(&inode));
        if is_stuck { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }

    fn handle(&self, inode: usize) -> Arc<dyn File> {
        Arc::new(SimulatedFile { disk: self.clone(), inode })
    }
}

impl Faults {
    fn attempt_read(&mut self) -> io::Result<()> {
        match &mut self.read_outage {
            (0, 0) => {}
            (0, failures) => {
                *failures -= 1;
                return Err(io::Error::other("input/output error"));
            }
            (successes, _) => *successes -= 1,
        }
        Ok(())
    }

    fn attempt_sync(&mut self) -> io::Result<()> {
        let fails = self.syncs_until_failure == Some(0);
        self.syncs_until_failure = self.syncs_until_failure.and_then(|left| left.checked_sub(1));
        if fails { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().image.names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = *self.state().image.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        let is_forbidden = self.state().faults.forbidden_files.contains(&inode);
        if is_forbidden { Err(io::ErrorKind::PermissionDenied.into()) } else { Ok(self.handle(inode)) }
    }

    fn inode_of(&self, name: &str) -> Option<u64> {
        self.try_inode(name).map(|inode| inode as u64)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.change(|image, faults| {
            if faults.has_no_inodes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            image.names.insert(name.into(), image.inodes.len());
            image.inodes.push(Arc::default());
            Ok(self.handle(image.inodes.len() - 1))
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.check_unstuck(from)?;
        self.change(|image, _| {
            let inode = image.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
            image.names.insert(to.into(), inode);
            Ok(())
        })
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.check_unstuck(from)?;
        self.change(|image, _| {
            let inode = *image.names.get(from).ok_or(io::ErrorKind::NotFound)?;
            image.names.insert(to.into(), inode);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.check_unstuck(name)?;
        self.change(|image, _| image.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into()))
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|image, faults| faults.attempt_sync().map(|()| image.durable_names = image.names.clone()))
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
}

impl File for SimulatedFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().image.inodes[self.inode].cached.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let is_held = |state: &mut State| {
            let is_held = state.faults.held_reader.is_some_and(|name| std::thread::current().name() == Some(name));
            state.has_held_a_read |= is_held;
            is_held
        };
        let mut state = self.disk.0.1.wait_while(self.disk.state(), is_held).unwrap();
        let wanted = offset as usize..offset as usize + buffer.len();
        state.reads += 1;
        state.faults.attempt_read()?;
        let is_cold = state.faults.device_fails_reads && !state.in_cache.contains(&self.inode);
        if is_cold || state.faults.unreadable_files.contains(&self.inode) {
            state.failed_reads += 1;
            return Err(io::Error::other("input/output error"));
        }
        state.in_cache.insert(self.inode);
        if wanted.start < SECTOR && state.faults.bad_first_sectors.contains(&self.inode) {
            return Err(io::Error::other("input/output error"));
        }
        if let Some((inode, bad)) = &state.faults.unreadable
            && (*inode == self.inode && bad.start < wanted.end && wanted.start < bad.end)
        {
            return Err(io::Error::other("input/output error"));
        }
        buffer.copy_from_slice(state.image.inodes[self.inode].cached.get(wanted).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.state().in_cache.insert(self.inode);
        self.disk.change(|image, faults| {
            if faults.takes_no_writes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let free = faults.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(image.size()));
            let (inode, start) = (Arc::make_mut(&mut image.inodes[self.inode]), offset as usize);
            let end = (start + bytes.len()).min(inode.cached.len().saturating_add(free)).max(start);
            inode.cached.resize(inode.cached.len().max(end), 0);
            inode.cached[start..end].copy_from_slice(&bytes[..end - start]);
            inode.dirty_sectors.extend(start / SECTOR..end.div_ceil(SECTOR));
            if end - start == bytes.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
        })
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.change(|image, faults| {
            if faults.cuts_no_file {
                return Err(io::ErrorKind::StorageFull.into());
            }
            Arc::make_mut(&mut image.inodes[self.inode]).cached.resize(size as usize, 0);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        let is_held = |state: &mut State| {
            let is_held = state.faults.held_syncer.is_some_and(|name| std::thread::current().name() == Some(name));
            state.has_held_a_sync |= is_held;
            is_held
        };
        let time = self.disk.0.1.wait_while(self.disk.state(), is_held).unwrap().faults.sync_time;
        std::thread::sleep(time);
        self.disk.change(|image, faults| {
            let inode = Arc::make_mut(&mut image.inodes[self.inode]);
            let outcome =
                faults.attempt_sync().map(|()| inode.durable = inode.written_back(inode.cached.len(), || true));
            inode.dirty_sectors.clear();
            outcome
        })
    }

    fn inode(&self) -> Option<u64> {
        Some(self.inode as u64)
    }

    fn uncache(&self) {
        let mut state = self.disk.state();
        if state.image.inodes[self.inode].dirty_sectors.is_empty() {
            state.in_cache.remove(&self.inode);
            if state.faults.takes_no_writes {
                let inode = Arc::make_mut(&mut state.image.inodes[self.inode]);
                inode.cached = inode.durable.clone();
            }
        }
    }
}
