//! The *draft*, where a file is prepared before it is renamed into place. There is one at a time.

use std::io;
use std::sync::Arc;

use super::{Folder, SegmentName, unless_gone};
use crate::{Disk, DiskError, File};

/// The second serves while something that cannot be removed has the first.
pub(super) const NAMES: [&str; 2] = ["draft", "draft.2"];
/// The list of losses has its own, since it is written while a segment's draft waits for its name.
pub(super) const OF_LOSSES: &str = "draft.lost";

/// Removes what a crash has left among these files.
pub(super) fn clear_away(disk: &dyn Disk, names: &[String]) {
    for name in names.iter().filter(|name| NAMES.contains(&name.as_str()) || *name == OF_LOSSES) {
        if let Err(error) = unless_gone(disk.remove(name)) {
            tracing::warn!("cannot remove an unfinished file from the pool, and doing without it: {error}");
        }
    }
}

/// An empty one, with its name.
pub(super) fn create(disk: &dyn Disk) -> io::Result<(&'static str, Arc<dyn File>)> {
    let free = |name| unless_gone(disk.remove(name)).map(|()| name);
    let name = free(NAMES[0]).or_else(|_| free(NAMES[1]))?;
    Ok((name, disk.create(name)?))
}

impl Folder {
    pub fn create_draft(&self) -> io::Result<(&'static str, Arc<dyn File>)> {
        create(self.disk())
    }

    /// One that stays is replaced by the next.
    pub fn remove_draft(&self) {
        NAMES.iter().for_each(|name| _ = self.remove(name));
    }

    pub fn name_draft(&self, draft: &str, name: SegmentName) -> Result<(), DiskError> {
        self.disk.rename(draft, &name.to_string()).map_err(DiskError::stalled)?;
        self.sync().map_err(DiskError::failed)
    }
}
