//! The few things that the store asks of a file system, so that tests can supply one that fails.

use std::fs::{self, OpenOptions, TryLockError};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use crate::OpenError;
use crate::record::Position;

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
    /// Whether its path now leads to another folder than the one that is locked, or to none.
    fn has_moved(&self) -> bool {
        false
    }
}

/// An open file. Any part of any change may be undone by a loss of power until [`File::sync`] returns.
pub trait File: Send + Sync {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills the whole buffer, or fails.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Fills the whole buffer if the system has those bytes in memory, and says whether it did. Never waits for a device.
    fn read_cached(&self, _offset: u64, _buffer: &mut [u8]) -> bool {
        false
    }
    /// Writes all the bytes, or fails having written any number of them.
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts it to this length.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes its bytes and length durable.
    fn sync(&self) -> io::Result<()>;
    /// Asks the system to drop what is synced of it from its cache, so that the next read goes to the device.
    fn uncache(&self) {}
    /// What tells it from the other files in its folder, if the file system has that.
    fn inode(&self) -> Option<u64> {
        None
    }
}

/// As far as a segment could reach in a file of this size.
pub(crate) fn reach_of(size: u64) -> u32 {
    size.min(2 * Position::ORIGIN_LIMIT) as u32
}

pub(crate) fn size_of(file: &dyn File) -> io::Result<u32> {
    file.size().map(reach_of)
}

/// A real folder, locked against other processes for as long as this exists.
pub struct Directory {
    path: PathBuf,
    handle: fs::File,
    /// Its device and inode.
    locked: (u64, u64),
    is_in_memory: bool,
}

impl Directory {
    /// Makes the folder if need be, and locks it.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let path = std::path::absolute(path)?;
        fs::create_dir_all(&path)?;
        let handle = fs::File::open(&path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => OpenError::Io(error),
        })?;
        // Any of the folders above may be new too. One that we cannot open or sync was not made for us just now.
        for ancestor in path.ancestors().skip(1) {
            let _ = fs::File::open(ancestor).and_then(|folder| folder.sync_all());
        }
        let locked = handle.metadata().map(|it| (it.dev(), it.ino()))?;
        Ok(Self { path, is_in_memory: is_in_memory(&handle), handle, locked })
    }

    /// A folder that is there, and that its user keeps others from by some other means.
    pub fn unlocked(path: &Path) -> io::Result<Self> {
        let (path, handle) = (std::path::absolute(path)?, fs::File::open(path)?);
        let locked = handle.metadata().map(|it| (it.dev(), it.ino()))?;
        Ok(Self { path, is_in_memory: is_in_memory(&handle), handle, locked })
    }

    /// Files are found by the path, so this keeps it from touching a folder that has taken the place of its own.
    fn path(&self) -> io::Result<&Path> {
        if self.has_moved() { Err(io::Error::other("the folder has been moved or replaced")) } else { Ok(&self.path) }
    }

    fn share(&self, file: fs::File) -> Arc<dyn File> {
        Arc::new(RealFile { file, is_in_memory: self.is_in_memory })
    }
}

#[cfg(target_os = "linux")]
fn is_in_memory(folder: &fs::File) -> bool {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    rustix::fs::fstatfs(folder).is_ok_and(|found| found.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &fs::File) -> bool {
    false
}

/// Has an error say which file it is about.
pub(crate) fn naming(name: impl fmt::Display) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{name}: {error}"))
}

impl Disk for Directory {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(self.path()?)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.path()?.join(name);
        let open = |writes| OpenOptions::new().read(true).write(writes).open(&path);
        // What is on a disk that has turned read-only can still be served, and checked.
        let is_read_only = |error: &io::Error| error.kind() == io::ErrorKind::ReadOnlyFilesystem;
        let file = open(true).or_else(|error| if is_read_only(&error) { open(false) } else { Err(error) });
        Ok(self.share(file.map_err(naming(name))?))
    }

    fn inode_of(&self, name: &str) -> Option<u64> {
        fs::metadata(self.path.join(name)).ok().map(|found| found.ino())
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.path()?.join(name);
        Ok(self.share(
            OpenOptions::new().read(true).write(true).create(true).truncate(true).open(path).map_err(naming(name))?,
        ))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.path().and_then(|path| fs::rename(path.join(from), path.join(to))).map_err(naming(from))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.path().and_then(|path| fs::hard_link(path.join(from), path.join(to)))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path()?.join(name)).map_err(naming(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn has_moved(&self) -> bool {
        let is_gone = |error: io::Error| matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
        fs::metadata(&self.path).map_or_else(is_gone, |named| (named.dev(), named.ino()) != self.locked)
    }
}

pub(crate) struct RealFile {
    pub file: fs::File,
    /// Such a file system never waits, and refuses to be asked not to.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code, reason = "only Linux can be asked"))]
    pub is_in_memory: bool,
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        use rustix::io::{ReadWriteFlags, preadv2};
        let flags = if self.is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        preadv2(&self.file, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(buffer.len())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self) {
        // It is only advice, which some file systems do not take.
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }

    fn inode(&self) -> Option<u64> {
        self.file.metadata().ok().map(|found| found.ino())
    }
}
