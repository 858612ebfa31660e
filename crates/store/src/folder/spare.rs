//! A second copy of a segment that was written again because its file had been moved away while it was still growing.
//!
//! Whoever has that file may put it back over the newer one, and it lacks what came later. The copy is a
//! [partial](crate::partial) file like any other. Those hold nothing that the pool lacks, until their segment loses something.

use std::io;

use super::{Folder, partial_name};
use crate::partial::{Fingerprint, size_of};
use crate::unreadable::read;
use crate::{DiskError, File};

const COPY_SIZE: u32 = 1 << 20;

impl Folder {
    /// The segment is mended even if there is no room for that. The folder is not synced.
    pub fn keep_a_spare(&self, number: u64, file: &dyn File) {
        let Some(fingerprint) = size_of(file).ok().and_then(|size| Fingerprint::of(file, size)) else { return };
        let name = partial_name(number, fingerprint);
        let copy = || {
            let spare = self.disk.create(&name)?;
            for offset in (0..fingerprint.size).step_by(COPY_SIZE as usize) {
                let bytes = read(file, offset, COPY_SIZE.min(fingerprint.size - offset) as usize);
                spare.write(offset.into(), &bytes.map_err(io::Error::other)?)?;
            }
            spare.sync()
        };
        let _ = copy().or_else(|_| self.remove_set_aside(&name));
    }

    /// Puts the partial files of a segment that has lost records into quarantine, since they may have those.
    pub fn fall_back_on_partials(&self, number: u64) -> Result<(), DiskError> {
        let partials = self.partial_files().map_err(DiskError::stalled)?;
        partials.iter().filter(|it| it.segment == number && !it.is_hollow).try_for_each(|it| self.quarantine_again(it))
    }
}
