//! The node's last runs, by the names that its peers know them by. An import shows by those whose pool it has read.
//!
//! A copy of the folder has the same names, but may be from any moment of a run. So a name counts only for the very files that its run wrote.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;
use std::time::UNIX_EPOCH;
use tidewire_store::WATERMARK;

/// An earlier run's gap is left to `forget`.
pub(super) const RUNS_MAX: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Run {
    pub(super) name: u64,
    /// See [`identity_of`].
    pub(super) files: u32,
    /// It began as a network of one.
    pub(super) is_alone: bool,
}

/// A file keeps its inode and its time of birth through a reboot or a renaming, and no copy has both.
pub(super) fn identity_of(pool: &Path) -> Option<u32> {
    let about = pool.join(WATERMARK).metadata().ok()?;
    let born = about.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Some(crc32fast::hash(format!("{} {}", about.ino(), born.as_nanos()).as_bytes()))
}

impl fmt::Display for Run {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {} {}", self.name, self.files, self.is_alone)
    }
}

impl FromStr for Run {
    type Err = Box<dyn std::error::Error>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut words = text.split(' ');
        let mut next = || words.next().unwrap_or_default();
        Ok(Self { name: next().parse()?, files: next().parse()?, is_alone: next().parse()? })
    }
}
