//! Writing the watermark and the [roll], and writing them again if they are removed, damaged or replaced.
//!
//! Only the running store knows what they should say. The next start would have to do without them.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::{Folder, WATERMARK, open_if_there, open_or_replace};
use crate::error::POISONED;
use crate::manifest::Watermark;
use crate::roll::{self, ROLL};
use crate::{DiskError, File, unreadable};

#[derive(Default)]
pub(super) struct KeptWatermark {
    /// `None` until it is next needed.
    file: Option<Arc<dyn File>>,
    /// The last that this run has written.
    written: Option<Watermark>,
}

#[derive(Default)]
pub(super) struct KeptRoll {
    numbers: BTreeSet<u64>,
    /// Whether the disk had room for them.
    is_written: bool,
}

impl Folder {
    pub fn enrolled(&self) -> BTreeSet<u64> {
        self.roll.lock().expect(POISONED).numbers.clone()
    }

    /// Changes the roll, and syncs it.
    pub fn change_roll(&self, change: impl FnOnce(&mut BTreeSet<u64>)) -> Result<(), DiskError> {
        let mut kept = self.roll.lock().expect(POISONED);
        change(&mut kept.numbers);
        let outcome = roll::write(self.disk(), self.checksum(0), &kept.numbers);
        kept.is_written = outcome == Ok(true);
        outcome.map(drop)
    }

    pub fn set_watermark(&self, watermark: Watermark) -> Result<(), DiskError> {
        self.write_watermark(watermark)?.sync().map_err(DiskError::failed)
    }

    /// The same without a sync, so it outlasts a kill but perhaps no loss of power.
    pub fn write_watermark(&self, watermark: Watermark) -> Result<Arc<dyn File>, DiskError> {
        self.overwrite(&mut self.watermark.lock().expect(POISONED), watermark)
    }

    fn overwrite(&self, kept: &mut KeptWatermark, watermark: Watermark) -> Result<Arc<dyn File>, DiskError> {
        let file = kept.file.take().map_or_else(|| open_or_replace(self.disk(), WATERMARK), Ok)?;
        let file = kept.file.insert(file);
        file.write(0, &watermark.encode(self.checksum(0))).map_err(DiskError::stalled)?;
        kept.written = Some(watermark);
        Ok(file.clone())
    }

    /// Writes each again unless it is as it should be, and tells `note_loss` of those that once were. A failed read shows nothing.
    pub fn restore_marks(&self, note_loss: &dyn Fn(&str)) -> Result<(), DiskError> {
        self.restore_watermark(note_loss)?;
        let kept = self.roll.lock().expect(POISONED);
        let (found, was_written) = (roll::Found::read(self.disk()), kept.is_written);
        if matches!(found, roll::Found::Unreadable) || found.numbers(self.checksum(0)).as_ref() == Some(&kept.numbers) {
            return Ok(());
        }
        drop(kept);
        was_written.then(|| note_loss(ROLL));
        self.change_roll(|_| ())
    }

    fn restore_watermark(&self, note_loss: &dyn Fn(&str)) -> Result<(), DiskError> {
        // Not under the lock, since no OK should wait for a read.
        let Some(written) = self.close_watermark() else { return Ok(()) };
        let Ok(file) = open_if_there(self.disk(), WATERMARK) else { return Ok(()) };
        let Ok(found) = file.map(|file| unreadable::read(&*file, 0, Watermark::SIZE)).transpose() else {
            return Ok(());
        };
        let mut kept = self.watermark.lock().expect(POISONED);
        if kept.written != Some(written) || found == Some(written.encode(self.checksum(0))) {
            return Ok(());
        }
        // The next OK syncs it. A loss of power before then leaves a damaged one, which a start can do without.
        self.overwrite(&mut kept, written).map(|_| note_loss(WATERMARK))
    }

    /// Has the next write open it again, since its name may lead to another file by now. Returns what it should say.
    fn close_watermark(&self) -> Option<Watermark> {
        let mut kept = self.watermark.lock().expect(POISONED);
        kept.file = None;
        kept.written
    }
}
