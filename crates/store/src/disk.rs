//! The few things that the store asks of a file system, so that tests can supply one that fails.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use crate::OpenError;
use crate::error::POISONED;

/// One flat folder. A change to its names may be undone by a loss of power until [`Disk::sync`] returns.
pub trait Disk: Send + Sync {
    /// The names of its files, in any order.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens an existing file for reading and writing.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Which file has this name, even if it cannot be opened, if the file system tells.
    fn inode_of(&self, _name: &str) -> Option<u64> {
        None
    }
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Renames a file, replacing any of the new name in one step.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file a second name, if the file system can.
    fn link(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Removes a name. Whoever has the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the names durable.
    fn sync(&self) -> io::Result<()>;
    /// Whether anybody has the file open for writing, if the system tells. A disk that cannot tell readers apart counts them too.
    fn has_writer(&self, name: &str) -> Option<bool> {
        self.open(name).ok()?.is_open_elsewhere()
    }
    /// Whether its path now leads to another folder than the one that is locked, or to none. Files are found by that path.
    fn has_moved(&self) -> bool {
        false
    }
    /// Locks the folder that its path leads to now, in place of the last.
    fn move_in(&self) -> io::Result<()> {
        Ok(())
    }
}

/// An open file. Any part of any change may be undone by a loss of power until [`File::sync`] returns.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer, or fails.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all the bytes, or fails having written any number of them.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts it to this length.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes its bytes and length durable.
    fn sync(&self) -> io::Result<()>;
    /// Asks the system to drop what is synced of it from its cache, so that the next read goes to the device.
    fn uncache(&self) {}
    /// Turns these bytes into zeros that take no room, if the file system can. Its length stays.
    fn punch_hole(&self, _bytes: Range<u64>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// What the file system knows of it, if that tells.
    fn metadata(&self) -> Option<Metadata> {
        None
    }
    /// When it was last written to, if the file system tells.
    fn modified(&self) -> Option<SystemTime> {
        None
    }
    /// Whether the store has made it of two, the first of which it must not change.
    fn is_joined(&self) -> bool {
        false
    }
    /// Whether it is open by any other handle, in any process, if the system tells. Only one thread may ask at a time.
    fn is_open_elsewhere(&self) -> Option<bool> {
        None
    }
}

/// What a file is, whatever its name.
#[derive(Debug, Clone, Copy)]
pub struct Metadata {
    /// Tells it from the other files in its folder.
    pub inode: u64,
    /// How many names it has.
    pub links: u64,
    /// The bytes that it takes on the disk.
    pub allocated: u64,
}

/// A real folder, locked against other processes for as long as this exists.
pub struct Directory {
    path: PathBuf,
    /// The mutex is not held while waiting for the disk.
    handle: Mutex<Arc<fs::File>>,
}

impl Directory {
    /// Makes the folder if need be, and locks it.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let path = std::path::absolute(path)?;
        fs::create_dir_all(&path)?;
        Ok(Self { handle: Arc::new(lock_folder(&path)?).into(), path })
    }

    fn handle(&self) -> Arc<fs::File> {
        self.handle.lock().expect(POISONED).clone()
    }
}

fn lock_folder(path: &Path) -> Result<fs::File, OpenError> {
    let handle = fs::File::open(path)?;
    handle.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => OpenError::Locked,
        TryLockError::Error(error) => OpenError::Io(error),
    })?;
    // Any of the folders above may be new too. One that we cannot open or sync was not made for us just now.
    for ancestor in path.ancestors().skip(1) {
        let _ = fs::File::open(ancestor).and_then(|folder| folder.sync_all());
    }
    Ok(handle)
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let open = |writes| OpenOptions::new().read(true).write(writes).open(self.path.join(name));
        // What is on a disk that has turned read-only can still be served, and checked.
        let is_read_only = |error: &io::Error| error.kind() == io::ErrorKind::ReadOnlyFilesystem;
        Ok(Arc::new(open(true).or_else(|error| if is_read_only(&error) { open(false) } else { Err(error) })?))
    }

    fn inode_of(&self, name: &str) -> Option<u64> {
        fs::metadata(self.path.join(name)).ok().map(|found| found.ino())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenOptions::new().read(true).write(true).create(true).truncate(true).open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle().sync_all()
    }

    fn has_moved(&self) -> bool {
        match (fs::metadata(&self.path), fs::File::metadata(&self.handle())) {
            (Ok(named), Ok(locked)) => (named.dev(), named.ino()) != (locked.dev(), locked.ino()),
            (Err(error), _) | (_, Err(error)) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    fn move_in(&self) -> io::Result<()> {
        let handle = lock_folder(&self.path).map_err(io::Error::other)?;
        // Whoever has copied it may not have.
        handle.sync_all()?;
        *self.handle.lock().expect(POISONED) = Arc::new(handle);
        Ok(())
    }

    /// Linux grants a read lease only while nobody has the file open for writing.
    #[cfg(target_os = "linux")]
    fn has_writer(&self, name: &str) -> Option<bool> {
        is_lease_refused(&fs::File::open(self.path.join(name)).ok()?, libc::F_RDLCK)
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(fs::File::metadata(self)?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self) {
        // It is only advice, which some file systems do not take.
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }

    #[cfg(target_os = "linux")]
    fn punch_hole(&self, bytes: Range<u64>) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(fallocate(self, flags, bytes.start, bytes.end - bytes.start)?)
    }

    fn metadata(&self) -> Option<Metadata> {
        let found = fs::File::metadata(self).ok()?;
        Some(Metadata { inode: found.ino(), links: found.nlink(), allocated: found.blocks() * 512 })
    }

    fn modified(&self) -> Option<SystemTime> {
        fs::File::metadata(self).ok()?.modified().ok()
    }

    /// Linux grants a write lease only to a file's sole opener.
    #[cfg(target_os = "linux")]
    fn is_open_elsewhere(&self) -> Option<bool> {
        is_lease_refused(self, libc::F_WRLCK)
    }
}

/// `None` if there are no leases to be had. One that is granted is given back at once.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither the standard library nor `rustix` has leases")]
fn is_lease_refused(file: &fs::File, kind: libc::c_int) -> Option<bool> {
    /// From `asm-generic/fcntl.h`, since `libc` lacks it.
    const F_SETSIG: libc::c_int = 10;
    let control = |command, argument: libc::c_int| {
        // SAFETY: The descriptor is open, and these commands take an integer and touch no memory of ours.
        let status = unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(file), command, argument) };
        if status == -1 { Err(io::Error::last_os_error()) } else { Ok(()) }
    };
    // Whoever opens the file during the lease has us signalled. The usual SIGIO would end the process, and this is ignored.
    control(F_SETSIG, libc::SIGURG).ok()?;
    match control(libc::F_SETLEASE, kind) {
        Ok(()) => control(libc::F_SETLEASE, libc::F_UNLCK).ok().map(|()| false),
        Err(error) => (error.kind() == io::ErrorKind::WouldBlock).then_some(true),
    }
}
