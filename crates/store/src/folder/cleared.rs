//! The empty file whose name says how far [what has been cleared away](crate::expired) has reached.

use super::Folder;
use crate::expired::Cleared;

impl Folder {
    /// Deleting must go on even if no file can be made. The folder is not synced.
    pub fn set_cleared(&self, old: Cleared, new: Cleared) {
        if new != old && self.disk.rename(&old.name(), &new.name()).is_err() {
            let _ = self.disk.create(&new.name());
        }
    }
}
