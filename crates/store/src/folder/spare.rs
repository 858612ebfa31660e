//! A second name for a segment that was written again because its file had been moved away while it was still growing.
//!
//! Whoever has that file may rename it back into place, and it lacks what came later. A running store has the newer one open.
//! A closed one would lose it with its name, if it had no other.

use std::io;

use super::{DRAFT, Folder, SPARE_SUFFIX, number_before, numbered, quarantine_name, segment_name, unless_gone};
use crate::DiskError;

impl Folder {
    /// Gives the draft the spare name of the segment that it is about to become. Not every file system can.
    pub fn make_draft_the_spare(&self, number: u64) {
        let _ = self.remove_spare(number).and_then(|()| self.disk.link(DRAFT, &numbered(number, SPARE_SUFFIX)));
    }

    /// Whether files can have second names here. There must be a draft, and no spare of this segment.
    pub fn can_link(&self, number: u64) -> bool {
        self.make_draft_the_spare(number);
        self.has_spare(number) && self.remove_spare(number).is_ok()
    }

    pub fn has_spare(&self, number: u64) -> bool {
        self.disk.open(&numbered(number, SPARE_SUFFIX)).is_ok()
    }

    pub fn remove_spare(&self, number: u64) -> io::Result<()> {
        unless_gone(self.disk.remove(&numbered(number, SPARE_SUFFIX)))
    }

    /// Puts into quarantine each that no longer has its segment's name too.
    pub fn quarantine_displaced_spares(&self) -> Result<(), DiskError> {
        for name in self.disk.list().map_err(DiskError::stalled)? {
            let is_displaced = |&number: &u64| !self.is_same_file(&name, &segment_name(number));
            if let Some(number) = number_before(SPARE_SUFFIX, &name).filter(is_displaced) {
                self.move_durably(&name, &quarantine_name(number))?;
            }
        }
        Ok(())
    }
}
