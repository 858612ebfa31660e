//! A pool's files, seen from outside.

use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// A new folder that is removed when it is dropped.
pub fn scratch(within: &Path) -> Result<TempDir> {
    let folder = tempfile::Builder::new().prefix("tidewire-").tempdir_in(within);
    folder.with_context(|| format!("cannot make a folder in {}", within.display()))
}

/// Where a node keeps its pool.
pub fn pool_in(data_dir: &Path) -> PathBuf {
    data_dir.join("pool")
}

/// Copies a closed and tidy pool in next to no room. A sealed segment is never written again, so it can be shared.
pub fn share(pool: &Path, copy: &Path) -> Result<()> {
    fs::create_dir_all(copy)?;
    let mut sealed = segments(pool)?;
    sealed.pop();
    for file in list(pool)? {
        let target = copy.join(file.strip_prefix(pool)?);
        if sealed.contains(&file) { fs::hard_link(file, target) } else { fs::copy(file, target).map(drop) }?;
    }
    Ok(())
}

/// Oldest first.
pub fn segments(pool: &Path) -> Result<Vec<PathBuf>> {
    Ok(list(pool)?.into_iter().filter(|file| file.extension().is_some_and(|it| it == "segment")).collect())
}

/// The bytes in all its files, a draft included.
pub fn size(pool: &Path) -> Result<u64> {
    Ok(list(pool)?.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum())
}

/// Makes the system forget what it has cached of the pool, so that the next read goes to the disk.
#[cfg(target_os = "linux")]
pub fn evict(pool: &Path) -> Result<()> {
    for file in list(pool)?.iter().filter_map(|file| fs::File::open(file).ok()) {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub fn evict(_: &Path) -> Result<()> {
    anyhow::bail!("only Linux can be told to forget a file")
}

fn list(pool: &Path) -> Result<Vec<PathBuf>> {
    let mut files = fs::read_dir(pool)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}
