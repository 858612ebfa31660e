//! What can go wrong with a disk.

use std::io;

use crate::limits::{Config, FORMAT_VERSION};

pub(crate) const POISONED: &str = "another of the store's threads has panicked";

/// Why a store could not be opened.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum OpenError {
    #[error("a running node is using the folder")]
    Locked,
    #[error("the pool is in format {0}, and this build only knows format {FORMAT_VERSION}; run a newer Tidewire")]
    UnknownFormat(u32),
    #[error("the pool's `format` file is damaged or missing; restore it, or empty the folder to fetch the pool anew")]
    DamagedFormat,
    #[error("a pool of {0} bytes is too small; the least is {min} MiB", min = Config::SIZE_MIN >> 20)]
    TooSmall(u64),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A read failed, so the store cannot answer for now. It does not mean that anything is absent or lost.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the disk cannot be read: {cause}")]
pub struct ReadError {
    pub(crate) offset: u64,
    pub(crate) size: usize,
    pub(crate) cause: String,
}

/// Why something is not known to be on the disk.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// A read or a write failed, most likely because the disk is full. Nothing is lost, and the store keeps trying.
    #[error("the disk is full or failing: {0}")]
    Stalled(String),
    /// A sync failed, so the system may have dropped writes, and a second sync would not say so. Or the folder has been
    /// moved. This is final: the node should stop. Opening that folder again finds everything that was reported as synced.
    #[error("{0}")]
    Failed(String),
}

impl DiskError {
    pub(crate) fn stalled(error: impl ToString) -> Self {
        Self::Stalled(error.to_string())
    }

    pub(crate) fn failed(error: io::Error) -> Self {
        Self::Failed(format!("the disk failed to sync, and may have lost recent writes: {error}"))
    }
}
