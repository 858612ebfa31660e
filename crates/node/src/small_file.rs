//! The few lines that a node keeps beside its pool.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// The file's text, if there is such a file.
pub(crate) fn read(path: &Path) -> io::Result<Option<String>> {
    path.try_exists()?.then(|| Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())).transpose()
}

/// A loss of power leaves the old file or the new, and once this has returned, the new.
pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_folder_of(path)
}

/// Makes a file that only its owner can read. It never overwrites one.
pub(crate) fn create_secret(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    sync_folder_of(path)
}

/// A new name is part of the folder, which has to be synced in its own right.
fn sync_folder_of(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
