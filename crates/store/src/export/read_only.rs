//! A real folder that nothing can be written to.

use std::fs::{self, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::disk::RealFile;
use crate::{Disk, File, OpenError};

/// It opens its files for reading alone.
pub struct ReadOnly {
    path: PathBuf,
    _lock: Option<fs::File>,
}

impl ReadOnly {
    /// A node may be using it.
    pub fn unlocked(path: &Path) -> Self {
        Self { path: path.into(), _lock: None }
    }

    /// No node can start on it while this exists.
    pub fn locked(path: &Path) -> Result<Self, OpenError> {
        let handle = fs::File::open(path)?;
        handle.try_lock_shared().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => OpenError::Io(error),
        })?;
        Ok(Self { path: path.into(), _lock: Some(handle) })
    }
}

impl Disk for ReadOnly {
    /// It leaves out only what is known to be no file.
    fn list(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let files = entries.iter().filter(|entry| fs::metadata(entry.path()).map_or(true, |found| found.is_file()));
        Ok(files.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(RealFile { file: fs::File::open(self.path.join(name))?, is_in_memory: false }))
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
