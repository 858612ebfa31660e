//! Getting a command's output onto the disk, before anything is removed on the strength of it.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

/// Syncs a file, and the folder that has its name. What goes into a pipe or a terminal is its reader's concern.
pub fn sync(file: &File) -> io::Result<()> {
    if !file.metadata()?.is_file() {
        return Ok(());
    }
    file.sync_all()?;
    // The shell may have opened it, as another user, in a folder that this one may not read.
    let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok();
    path.as_deref().and_then(Path::parent).and_then(|it| File::open(it).ok()).map_or(Ok(()), |it| it.sync_all())
}
