//! A book in a file.

use sha2::{Digest, Sha256};
use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use super::{Disk, OpenError};

/// A locked file. Its place is its machine, its path and its inode, so a copy has another even at the same path, unless
/// it is given the inode that its original has left.
pub struct BookFile {
    file: File,
    place: [u8; 32],
}

impl BookFile {
    /// Makes an empty file that only its owner can read. `machine` is as for [`open`](Self::open).
    pub fn create(path: &Path, machine: &[u8]) -> Result<Self, OpenError> {
        let file = Self::lock(File::options().mode(0o600).create_new(true), path, machine)?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()?;
        Ok(file)
    }

    /// `machine` must outlast a reboot, and must differ on any machine that could get a clone of this one's disk.
    pub fn open(path: &Path, machine: &[u8]) -> Result<Self, OpenError> {
        Self::lock(&mut File::options(), path, machine)
    }

    fn lock(options: &mut OpenOptions, path: &Path, machine: &[u8]) -> Result<Self, OpenError> {
        let file = options.read(true).write(true).open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::InUse,
            TryLockError::Error(error) => error.into(),
        })?;
        let place = Sha256::new()
            .chain_update(Sha256::digest(machine))
            .chain_update(file.metadata()?.ino().to_be_bytes())
            .chain_update(path.canonicalize()?.as_os_str().as_encoded_bytes());
        Ok(Self { file, place: place.finalize().into() })
    }
}

impl Disk for BookFile {
    fn place(&self) -> [u8; 32] {
        self.place
    }

    fn birth(&self) -> Option<[u8; 16]> {
        let age = self.file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some(age.as_nanos().to_be_bytes())
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.file.rewind()?;
        // A book has under 5 kB, and the path may name some other file by mistake.
        (&self.file).take(1 << 16).read_to_end(&mut bytes).map(|_| bytes)
    }

    fn write(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, at as u64)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()
    }
}
