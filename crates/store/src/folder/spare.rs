//! A second copy of a segment that was written again because its file had been moved away while it was still growing.
//!
//! Whoever has that file may put it back over the newer one, and it lacks what came later. The copy is a
//! [partial](crate::partial) file, which for want of room becomes a second name of the segment. Those hold nothing that the pool lacks, until their segment loses something.

use std::io;

use super::{DRAFT, Folder, PARTIAL_SUFFIX, SPARE_SUFFIX, partial_name, segment_name};
use crate::partial::{Fingerprint, PartialName, size_of};
use crate::unreadable::read;
use crate::{DiskError, File};

const COPY_SIZE: u32 = 1 << 20;

impl Folder {
    /// `file` is the draft. If there is no room for a copy it gets a second name, which at least outlasts a renaming.
    pub fn keep_a_spare(&self, number: u64, file: &dyn File) {
        let Some(fingerprint) = size_of(file).ok().and_then(|size| Fingerprint::of(file, size)) else { return };
        let name = spare_name(number, fingerprint);
        let copy = || {
            let spare = self.disk.create(&name)?;
            for offset in (0..fingerprint.size).step_by(COPY_SIZE as usize) {
                let bytes = read(file, offset, COPY_SIZE.min(fingerprint.size - offset) as usize);
                spare.write(offset.into(), &bytes.map_err(io::Error::other)?)?;
            }
            spare.sync()
        };
        let _ = copy().or_else(|_| self.remove_set_aside(&name).and_then(|()| self.disk.link(DRAFT, &name)));
    }

    /// Makes a spare a second name of its segment, if that is still the same, so that it takes no room.
    pub fn shrink_spare(&self, spare: &PartialName) -> io::Result<()> {
        let segment = segment_name(spare.segment);
        if self.is_second_name(spare) || spare.fingerprint.fits(&*self.disk.open(&segment)?) != Some(true) {
            return Ok(());
        }
        self.disk.link(&segment, &spare_name(spare.segment, spare.fingerprint))?;
        self.sync().and_then(|()| self.remove_set_aside(&spare.name))
    }

    pub fn is_second_name(&self, spare: &PartialName) -> bool {
        spare.is_spare && self.is_same_file(&spare.name, &segment_name(spare.segment))
    }

    /// Puts the partial files of a segment that has lost records into quarantine, since they may have those.
    pub fn fall_back_on_partials(&self, number: u64) -> Result<(), DiskError> {
        let partials = self.partial_files().map_err(DiskError::stalled)?;
        partials.iter().filter(|it| it.segment == number && !it.is_hollow).try_for_each(|it| self.quarantine_again(it))
    }
}

fn spare_name(number: u64, fingerprint: Fingerprint) -> String {
    partial_name(number, fingerprint).replace(PARTIAL_SUFFIX, SPARE_SUFFIX)
}
