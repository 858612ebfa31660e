//! The few lines that a node keeps beside its pool.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// The file's text, if there is such a file.
pub(crate) fn read(path: &Path) -> io::Result<Option<String>> {
    path.try_exists()?.then(|| Ok(String::from_utf8_lossy(&fs::read(path)?).into_owned())).transpose()
}

/// A loss of power leaves the old file or the new, and once this has returned, the new.
pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    let (path, draft) = (std::path::absolute(path)?, path.with_extension("new"));
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    // The new name is part of the folder, which has to be synced in its own right.
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
