//! Copying what is left of a segment to a new file. The old one goes, unless part of it could not be read.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidewire_transaction::Slice;

use super::{Compactor, POISONED};
use crate::expired::Cleared;
use crate::folder::{Folder, SegmentName};
use crate::index::Listing;
use crate::manifest::Entry;
use crate::quarantine::room_for;
use crate::record::Scanner;
use crate::rows::Rows;
use crate::segment::Segment;
use crate::table::Table;
use crate::times::Times;
use crate::unreadable::Unreadable;
use crate::{DiskError, File};

const COPY_SIZE: usize = 256 * 1024;

/// A sealed and synced copy that is in the manifest, and has yet to get its name.
struct Draft {
    name: &'static str,
    segment: Arc<Segment>,
    listings: Vec<Listing>,
    times: Times,
    /// Whether the original has sectors that could not be read.
    is_short: bool,
}

impl Compactor {
    pub(super) fn rewrite(&self, folder: &Folder, segment: &Segment, may_give_up: bool) -> Result<(), DiskError> {
        self.check_room_for_draft(segment)?;
        let (number, dead_before) = (segment.number(), self.shared.catalog().kept_from());
        // On a full disk, the writer needs the room more.
        let discard = || folder.remove_draft();
        let draft = self.write_draft(folder, segment, dead_before, may_give_up).inspect_err(|_| discard())?;
        let Some(draft) = draft else {
            discard();
            return Ok(());
        };
        let losses = self.losses(folder, (segment, draft.is_short), (&draft.segment, &draft.listings), dead_before);
        self.save_coming_losses(folder, &losses)?;
        let (entry, swapping) = (draft.segment.entry(), self.shared.swapping.lock().expect(POISONED));
        let kept = if draft.is_short { self.quarantine_original(folder, segment) } else { Ok(()) };
        let named = kept.and_then(|()| folder.name_draft(draft.name, entry.file));
        if let Err(DiskError::Stalled(_)) = named {
            discard();
            let _ = folder.remove(&entry.to_string());
        }
        named?;
        // An original that stays is outdone by the draft, and goes at the next start.
        if folder.remove_segment(segment).is_ok() {
            folder.sync().map_err(DiskError::failed)?;
            let _ = entry.set(folder.disk());
            folder.sync().map_err(DiskError::failed)?;
        }
        folder.save_times(entry, draft.times);
        draft.segment.with_landmarks(|landmarks| folder.save_shares(entry, &draft.listings, landmarks));
        let mut catalog = self.shared.catalog();
        let lost = catalog.replace(draft.segment, &draft.listings, dead_before);
        losses.iter().for_each(|loss| loss.add_to(&mut catalog.lost));
        drop(catalog);
        self.shared.swaps.fetch_add(1, SeqCst);
        drop(swapping);
        if lost > 0 {
            // Else followers would be told of what is no longer held, and again when it has been fetched.
            self.shared.tail().forget_through(number);
            tracing::error!(segment = number, lost, "dropped bad records; what is missing will be fetched");
            self.shared.strike_held_losses();
            self.save_losses(folder)?;
        }
        Ok(())
    }

    /// The pool keeps room for one copy. A file in quarantine, or its salvage, may have taken that.
    fn check_room_for_draft(&self, segment: &Segment) -> Result<(), DiskError> {
        let catalog = self.shared.catalog();
        let needed = catalog.usage(segment.number()).alive + room_for(&catalog.salvage.records);
        let is_taken = catalog.has_quarantined_files() && catalog.size() + needed > self.shared.config.max_size;
        if is_taken { Err(DiskError::stalled("files in quarantine leave the pool no room for a copy")) } else { Ok(()) }
    }

    /// `None` if the segment turns out to need no repair.
    fn write_draft(
        &self,
        folder: &Folder,
        segment: &Segment,
        dead_before: Slice,
        may_give_up: bool,
    ) -> Result<Option<Draft>, DiskError> {
        let (number, (draft_name, file)) = (segment.number(), folder.create_draft().map_err(DiskError::stalled)?);
        let (records, mut unreadable) = (segment.scan(0..u32::MAX), Unreadable::default());
        let mut records = if may_give_up { records.reading_around(&mut unreadable) } else { records };
        let needs_repair = || self.shared.catalog().needs_repair(number);
        let is_mending = needs_repair();
        let (rows, cleared) = self.copy_survivors(segment, &mut records, dead_before, &*file)?;
        let skipped = records.take_skipped();
        if is_mending && skipped == 0 && !may_give_up {
            // The disk may have come back just after the read was last tried.
            self.retry_failed_reads();
            if !needs_repair() {
                return Ok(None);
            }
        }
        let has_gap = skipped > 0 || needs_repair();
        let (name, listings) = (SegmentName::fresh(number), self.summarised(rows.listings()));
        let table = Table::write(&*file, segment.checksum(), &rows, &listings)?;
        unreadable.confirm(&**segment.file(), &*file).map_err(DiskError::stalled)?;
        has_gap.then(|| folder.record_gap(number)).transpose()?;
        Entry::new(name, rows.count()).add(folder.disk()).map_err(DiskError::stalled)?;
        self.note_cleared(folder, cleared);
        folder.sync().map_err(DiskError::failed)?;
        let segment = Arc::new(Segment::sealed(name, segment.checksum(), file, table));
        segment.set_landmarks(rows.landmarks().clone());
        Ok(Some(Draft { name: draft_name, segment, listings, times: rows.times(), is_short: !unreadable.is_empty() }))
    }

    fn quarantine_original(&self, folder: &Folder, segment: &Segment) -> Result<(), DiskError> {
        if folder.size_under_name(segment).map_err(DiskError::stalled)?.is_none() {
            return Ok(());
        }
        let number = segment.number();
        tracing::error!(segment = number, "sectors cannot be read; keeping their file in quarantine");
        let reach = self.shared.catalog().reach_of(number);
        let name = folder.quarantine(&segment.name().to_string(), number)?;
        self.quarantine.lock().expect(POISONED).take_in(folder, &self.shared, (number, name), Some(reach));
        Ok(())
    }

    /// Copies the records that are intact and alive, and that no older segment has too. Says what was left out as dead.
    fn copy_survivors(
        &self,
        segment: &Segment,
        records: &mut Scanner,
        kept_from: Slice,
        draft: &dyn File,
    ) -> Result<(Rows, Cleared), DiskError> {
        let (mut rows, mut cleared, mut buffer) = (Rows::default(), Cleared::default(), Vec::new());
        let write =
            |rows: &Rows, buffer: &[u8]| draft.write(u64::from(rows.records_end()) - buffer.len() as u64, buffer);
        let may_repeat = self.shared.catalog().needs_repair(segment.number());
        for (_, record) in records.by_ref() {
            if record.transaction.id().slice() < kept_from {
                cleared = cleared.and(Cleared::of(&record));
                continue;
            }
            if may_repeat && self.shared.is_held_before(segment.number(), record.transaction.id()) == Ok(true) {
                continue;
            }
            record.encode(segment.checksum(), rows.records_end(), &mut buffer);
            rows.add_record(rows.records_end(), &record);
            if buffer.len() >= COPY_SIZE {
                write(&rows, &buffer).map_err(DiskError::stalled)?;
                buffer.clear();
            }
        }
        records.check().map_err(DiskError::stalled)?;
        write(&rows, &buffer).map_err(DiskError::stalled)?;
        Ok((rows, cleared))
    }
}
