//! Working out [what a rewrite has lost](crate::lost), and keeping that for the next run.

use std::sync::mpsc;
use std::time::Duration;

use tidewire_transaction::{Entry, Slice};

use super::Compactor;
use crate::DiskError;
use crate::folder::Folder;
use crate::index::{Listing, Share};
use crate::lost::{IDS_MAX, Lost, share_of};
use crate::segment::Segment;

/// A writer that is closing may never answer.
const SYNC_PATIENCE: Duration = Duration::from_secs(1);

/// What one slice has lost: these, and a share whose IDs are not known.
pub(super) struct Loss {
    pub slice: Slice,
    pub entries: Vec<Entry>,
    pub rest: Share,
}

impl Compactor {
    /// What the catalog has of a segment from a slice on, and neither its copy nor an older segment holds.
    pub(super) fn losses(
        &self,
        original: &Segment,
        (copy, listings): (&Segment, &[Listing]),
        from: Slice,
    ) -> Vec<Loss> {
        let (shares, all, mut room) = (self.shared.catalog().shares_of(original.number(), from), 0..=u8::MAX, IDS_MAX);
        let mut losses = Vec::new();
        for (slice, had) in shares {
            let listed = listings.binary_search_by_key(&slice, |listing| listing.slice);
            let (mut entries, mut rest) = (Vec::new(), listed.map_or(had, |at| had.less(listings[at].share)));
            if rest.count == 0 {
                continue;
            }
            // A bad sector may take seconds to fail, so an index that has failed once is left alone.
            let rows = (room > 0).then(|| original.slice(slice, &all, None).inspect_err(|_| room = 0).ok()).flatten();
            for (id, place) in rows.into_iter().flatten().filter(|(id, _)| matches!(copy.find(id), Ok(None))) {
                let entry = Entry { id, position: original.position(place).0, size: place.size };
                rest = rest.less(share_of(&entry));
                entries.extend((self.shared.is_held_before(original.number(), &id) != Ok(true)).then_some(entry));
            }
            room = room.saturating_sub(entries.len());
            losses.push(Loss { slice, entries, rest });
        }
        losses
    }

    /// Call it before a rewrite takes effect, since a crash just after that would leave no trace of them.
    pub(super) fn save_coming_losses(&self, folder: &Folder, losses: &[Loss]) -> Result<(), DiskError> {
        if losses.is_empty() {
            return Ok(());
        }
        let (bytes, has_returns) = {
            let mut catalog = self.shared.catalog();
            catalog.lost.note_unsaved();
            let add = |lost: &mut Lost| losses.iter().for_each(|loss| loss.add_to(lost));
            (catalog.lost_with(folder.checksum(0), add), catalog.lost.has_unsaved_returns())
        };
        self.write_losses(folder, &bytes.unwrap_or_default(), has_returns).map(drop)
    }

    /// On a full disk it is tried again at each check of the files.
    pub(super) fn save_losses(&self, folder: &Folder) -> Result<(), DiskError> {
        let mut catalog = self.shared.catalog();
        let Some(bytes) = catalog.take_unsaved_lost(folder.checksum(0)) else { return Ok(()) };
        let (has_returns, returned) = (catalog.lost.has_unsaved_returns(), catalog.lost.returned);
        drop(catalog);
        match self.write_losses(folder, &bytes, has_returns)? {
            true => self.shared.catalog().lost.note_saved(returned),
            false => self.shared.catalog().lost.note_unsaved(),
        }
        Ok(())
    }

    /// Returns whether it could. What has come back is synced first, or a loss of power could take it from both the log and the list.
    fn write_losses(&self, folder: &Folder, bytes: &[u8], has_returns: bool) -> Result<bool, DiskError> {
        let is_log_synced = || {
            let (done, outcome) = mpsc::channel();
            self.shared.when_synced(Box::new(move |it| drop(done.send(it))));
            outcome.recv_timeout(SYNC_PATIENCE) == Ok(Ok(()))
        };
        if has_returns && !is_log_synced() || folder.save_lost(bytes).is_err() {
            return Ok(false);
        }
        folder.sync().map(|()| true).map_err(DiskError::failed)
    }
}

impl Loss {
    pub fn add_to(&self, lost: &mut Lost) {
        self.entries.iter().for_each(|&entry| lost.add(entry));
        if self.rest.count > 0 {
            lost.add_share(self.slice, self.rest);
        }
    }
}
