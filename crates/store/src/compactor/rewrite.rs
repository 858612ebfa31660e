//! Copying what is left of a segment to a new file, and deciding what becomes of the old one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidewire_transaction::Slice;

use super::{Compactor, POISONED, has_lost_its_name, may_be_copied_in};
use crate::dropped::Dropped;
use crate::expired::Cleared;
use crate::folder::Folder;
use crate::history::Signature;
use crate::hollow::has_blank_sector;
use crate::partial::{Fingerprint, count_room, size_of};
use crate::record::{RECORD_SIZE_MAX, Scanner};
use crate::rows::Rows;
use crate::segment::Segment;
use crate::table::Table;
use crate::unfinished::Joined;
use crate::unreadable::{Unreadable, read};
use crate::{DiskError, File, ReadError};

const COPY_SIZE: usize = 256 * 1024;
/// A smaller gap is rot, which is not worth keeping the file for, unless it is open elsewhere or has a blank that a copy may yet fill.
const HOLE_SIZE_MIN: u32 = 4096;

/// What the file is that a rewrite replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Original {
    /// The draft has all that it will ever hold.
    Spent,
    /// The draft has all that it holds now.
    Partial(Fingerprint),
    /// It may hold more than the segment did.
    Unread,
    /// It [ends early](crate::unfinished), and stays.
    Unfinished,
    /// It has bad sectors.
    Unreadable,
}

/// What has been copied to the draft.
struct Survivors {
    rows: Rows,
    /// What lies between them.
    dropped: Dropped,
    /// Whether the copying stopped at a record that an earlier rewrite had dropped.
    is_older_form: bool,
    /// What was left out as dead.
    cleared: Cleared,
}

impl Compactor {
    pub(super) fn rewrite(&self, folder: &Folder, segment: &Segment, may_give_up: bool) -> Result<(), DiskError> {
        let number = segment.number();
        let is_suspect = self.shared.catalog().is_damaged(number) || segment.was_found_lacking();
        let draft = self.begin_draft(folder, segment, is_suspect, may_give_up)?;
        let fingerprint = is_suspect.then(|| fingerprint_unless_it_has_gained(segment)).flatten();
        let (records, mut unreadable) = (segment.scan(0..u32::MAX), Unreadable::default());
        let mut records = if may_give_up { records.reading_around(&mut unreadable) } else { records };
        let dead_before = self.shared.catalog().kept_from();
        // What is dead stays where it lies in a file that stays.
        let kept_from = if draft.is_joined() { Slice(0) } else { dead_before };
        let needs_repair = || self.shared.catalog().needs_repair(number);
        let is_mending = needs_repair();
        let written = self.copy_survivors(segment, &mut records, kept_from, &*draft);
        let skipped = records.take_skipped();
        if is_mending && written.is_ok() && skipped == 0 && !may_give_up {
            // The disk may have come back just after the read was last tried.
            self.retry_failed_reads();
            if !needs_repair() {
                return folder.remove_draft().map_err(DiskError::stalled);
            }
        }
        let has_gap = skipped > 0 || needs_repair() || written.as_ref().is_ok_and(|survivors| survivors.is_older_form);
        let mut swapping = None;
        let written = written.and_then(|survivors| {
            let rows = survivors.rows;
            let listings = self.summarised(rows.listings());
            let table = Table::write(&*draft, segment.checksum(), &rows, &listings)?;
            unreadable.confirm(&**segment.file(), &*draft).map_err(DiskError::stalled)?;
            has_gap.then(|| folder.record_gap(number)).transpose()?;
            folder.add_count(number, rows.count()).map_err(DiskError::stalled)?;
            // What has only expired needs no note.
            let dropped = if has_gap || !segment.dropped.is_empty() { survivors.dropped } else { Dropped::default() };
            if !dropped.is_empty() {
                folder.save_dropped(number, rows.count(), &dropped)?;
            }
            self.note_cleared(folder, survivors.cleared);
            self.see_to_spares(folder, segment, &*draft, rows.count(), has_gap)?;
            // Else a crash could leave the new file with only the old count, which would look like a loss.
            folder.sync().map_err(DiskError::failed)?;
            let original = match fingerprint {
                _ if draft.is_joined() => Original::Unfinished,
                _ if !unreadable.is_empty() => Original::Unreadable,
                _ if survivors.is_older_form => Original::Unread,
                Some(was) if is_another_file(folder, number, was) => Original::Unread,
                _ if !is_worth_keeping(folder, segment, skipped) => Original::Spent,
                Some(fingerprint) => Original::Partial(fingerprint),
                None => Original::Unread,
            };
            swapping = Some(self.shared.swapping.lock().expect(POISONED));
            self.replace_original(folder, number, original)?;
            Ok((table, listings, rows.times(), dropped))
        });
        // On a full disk, the writer needs the room more. A draft that stays is overwritten by the next.
        let (table, listings, times, dropped) = written.inspect_err(|_| drop(folder.remove_draft()))?;
        // Else the damaged original could come back after what it lost had been fetched and stored again.
        folder.sync().map_err(DiskError::failed)?;

        // An entry that stays is outdone by the new one, but would let the old file come back behind streams.
        let _ = folder.set_count(number, Some(table.count()));
        has_gap.then(|| folder.sync()).transpose().map_err(DiskError::failed)?;
        folder.save_times(number, table.count(), times);
        folder.sign(Signature::of_index(number, &table));
        let rewritten = Arc::new(Segment::sealed(segment.checksum(), draft, table).without(dropped));
        let lost = self.shared.catalog().replace(rewritten, &listings, dead_before);
        self.shared.swaps.fetch_add(1, SeqCst);
        drop(swapping);
        if lost > 0 {
            // Else followers would be told of what is no longer held, and again when it has been fetched.
            self.shared.tail().forget_through(number);
            tracing::error!(segment = number, lost, "dropped bad records; what is missing will be fetched");
        }
        Ok(())
    }

    /// It is joined to the file that has the segment's name, if that [ends early](crate::unfinished).
    /// A read that fails does not show that it does not.
    fn begin_draft(
        &self,
        folder: &Folder,
        segment: &Segment,
        is_suspect: bool,
        may_give_up: bool,
    ) -> Result<Arc<dyn File>, DiskError> {
        let number = segment.number();
        let may_stay = is_suspect && (segment.file().is_joined() || may_be_copied_in(folder, segment));
        let find_head = || {
            let Some(head) = may_stay.then(|| folder.unfinished_file(number)).transpose()?.flatten() else {
                return Ok(None);
            };
            Ok(self.end_of_survivors(segment, &*head).map_err(io::Error::other)?.map(|end| (end, head)))
        };
        let head =
            find_head().or_else(|error: io::Error| if may_give_up { find_head().or(Ok(None)) } else { Err(error) });
        let (head, draft) = (head.map_err(DiskError::stalled)?, folder.create_draft().map_err(DiskError::stalled)?);
        match head {
            Some((end, head)) if folder.can_link(number) => {
                let joined = Joined::begin(head, end, draft, segment.checksum());
                Ok(Arc::new(joined.inspect_err(|_| drop(folder.remove_draft())).map_err(DiskError::stalled)?))
            }
            _ => Ok(draft),
        }
    }

    /// Falls back on any that there is if the draft lacks records, and makes one if the file was moved away while it grew.
    fn see_to_spares(
        &self,
        folder: &Folder,
        segment: &Segment,
        draft: &dyn File,
        count: u32,
        has_gap: bool,
    ) -> Result<(), DiskError> {
        let number = segment.number();
        if has_gap && u64::from(count) < self.shared.catalog().usage(number).rows {
            folder.fall_back_on_partials(number)?;
            self.list_quarantine(folder, None).map_err(DiskError::stalled)?;
        }
        if !segment.is_sealed() && (folder.open_segment(number).is_err() || has_lost_its_name(folder, segment)) {
            folder.keep_a_spare(number, draft);
        }
        Ok(())
    }

    /// `None` unless a file begins with just the records that a rewrite would write. Any others would take their room twice,
    /// or lie only in a `.rest`, where earlier releases do not look.
    fn end_of_survivors(&self, segment: &Segment, file: &dyn File) -> Result<Option<u32>, ReadError> {
        let (mut end, mut own) = (0, segment.scan(0..u32::MAX));
        let mut theirs = Scanner::new(file, segment.checksum(), 0..segment.records_end());
        for (_, record) in own.by_ref().take_while(|(_, record)| !segment.dropped.contains(record)) {
            let Some((offset, other)) = theirs.next() else { return theirs.check().map(|()| None) };
            let is_same = (offset, other.position) == (end, record.position) && other.transaction == record.transaction;
            if !is_same || self.shared.is_held_before(segment.number(), record.transaction.id())? {
                return Ok(None);
            }
            end += record.size();
        }
        own.check().map(|()| Some(end))
    }

    /// Gives the draft the segment's name.
    fn replace_original(&self, folder: &Folder, number: u64, original: Original) -> Result<(), DiskError> {
        let replace = || folder.replace_segment_with_draft(number);
        if original == Original::Unfinished {
            folder.join_with_draft(number)?;
            // If that fails, the next check of the files will do it.
            let _ = self.list_quarantine(folder, None);
            return Ok(());
        }
        if let Original::Partial(fingerprint) = original
            && let Some(name) = folder.link_as_partial(number, fingerprint)
        {
            let replaced = folder.sync().map_err(DiskError::failed).and_then(|()| replace());
            // Else each attempt would leave another name.
            replaced.inspect_err(|_| drop(folder.remove_set_aside(&name)))?;
            // The next review would count it too.
            let _ = count_room(folder, &self.shared);
            return Ok(());
        }
        if original != Original::Spent {
            let reach = (original == Original::Unreadable).then(|| {
                tracing::error!(segment = number, "sectors cannot be read; keeping their file in quarantine");
                self.shared.catalog().reach_of(number)
            });
            let name = folder.quarantine(number)?;
            self.list_quarantine(folder, reach.map(|reach| (name, reach))).map_err(DiskError::stalled)?;
        }
        replace()
    }

    /// Copies the records that are intact and alive, and that no older segment has too, up to any that was dropped before.
    fn copy_survivors(
        &self,
        segment: &Segment,
        records: &mut Scanner,
        kept_from: Slice,
        draft: &dyn File,
    ) -> Result<Survivors, DiskError> {
        let (mut rows, mut dropped, mut buffer) = (Rows::default(), Dropped::all(), Vec::new());
        let write =
            |rows: &Rows, buffer: &[u8]| draft.write(u64::from(rows.records_end()) - buffer.len() as u64, buffer);
        let (may_repeat, mut is_older_form) = (self.shared.catalog().needs_repair(segment.number()), false);
        let mut cleared = Cleared::default();
        for (_, record) in records.by_ref() {
            if record.transaction.id().slice() < kept_from {
                cleared = cleared.and(Cleared::of(&record));
                continue;
            }
            is_older_form = segment.dropped.contains(&record);
            if is_older_form {
                break;
            }
            if may_repeat && self.shared.is_held_before(segment.number(), record.transaction.id()) == Ok(true) {
                continue;
            }
            record.encode(segment.checksum(), rows.records_end(), &mut buffer);
            rows.add_record(rows.records_end(), &record);
            dropped.take_out(&record);
            if buffer.len() >= COPY_SIZE {
                write(&rows, &buffer).map_err(DiskError::stalled)?;
                buffer.clear();
            }
        }
        records.check().map_err(DiskError::stalled)?;
        write(&rows, &buffer).map_err(DiskError::stalled)?;
        Ok(Survivors { rows, dropped, is_older_form, cleared })
    }
}

/// Whether the file that has a segment's name may yet be written to.
fn is_worth_keeping(folder: &Folder, segment: &Segment, skipped: u32) -> bool {
    let (file, end) = (&**segment.file(), segment.records_end());
    // Only where no index follows can a copy in order lack less than a sector.
    let ends_in_zero = || !segment.is_sealed() && read(file, end - 1, 1).is_ok_and(|last| last == [0]);
    let may_be_filled =
        || folder.is_open_elsewhere(file) == Some(true) || ends_in_zero() || has_blank_sector(file, 0..end);
    let has_hole = skipped >= HOLE_SIZE_MIN || skipped > 0 && may_be_filled();
    has_hole || may_be_copied_in(folder, segment)
}

/// Whether the file that has a segment's name is not known to be what was read.
fn is_another_file(folder: &Folder, number: u64, was: Fingerprint) -> bool {
    let named = folder.open_segment(number);
    named.map_or_else(|error| error.kind() != io::ErrorKind::NotFound, |file| was.fits(&*file) != Some(true))
}

/// `None` if the file has a record that a scan of the segment would not reach, has been appended to,
/// or cannot be read.
fn fingerprint_unless_it_has_gained(segment: &Segment) -> Option<Fingerprint> {
    let (file, end) = (&**segment.file(), segment.records_end());
    let fingerprint = Fingerprint::of(file, size_of(file).ok()?)?;
    let last_offset = end.saturating_sub(RECORD_SIZE_MAX as u32).min(fingerprint.size);
    let mut records = Scanner::new(file, segment.checksum(), last_offset..fingerprint.size);
    let has_gained = records.any(|(offset, record)| offset + record.size() > end);
    let was_appended_to = Table::is_followed(file, segment.checksum(), end..fingerprint.size).ok()?;
    (!has_gained && !was_appended_to && records.check().is_ok()).then_some(fingerprint)
}
