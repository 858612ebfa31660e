//! Working out [what a rewrite has lost](crate::lost), and keeping that for the next run.

use std::cell::LazyCell;
use std::sync::mpsc;
use std::time::Duration;

use tidewire_transaction::{Entry, Slice};

use super::{Compactor, POISONED};
use crate::DiskError;
use crate::folder::Folder;
use crate::folder::shares::UNFINISHED;
use crate::index::{Listing, Share};
use crate::lost::{IDS_MAX, Lost, share_of};
use crate::segment::Segment;
use crate::unnamed::{NO_DIGEST, UnnamedLoss, digest_of};

/// A writer that is closing may never answer.
const SYNC_PATIENCE: Duration = Duration::from_secs(1);

/// What one slice has lost: these, and a share whose IDs are not known.
pub(super) struct Loss {
    pub slice: Slice,
    pub entries: Vec<Entry>,
    pub rest: Share,
    /// Where that share lay, and the slice's digest. There is none if a file in quarantine is to tell when it is back.
    pub unnamed: Option<(UnnamedLoss, u64)>,
}

impl Compactor {
    /// What the catalog has of a segment from a slice on, and neither its copy nor an older segment holds.
    pub(super) fn losses(
        &self,
        folder: &Folder,
        (original, is_kept): (&Segment, bool),
        (copy, listings): (&Segment, &[Listing]),
        from: Slice,
    ) -> Vec<Loss> {
        let (shares, all, mut room) = (self.shared.catalog().shares_of(original.number(), from), 0..=u8::MAX, IDS_MAX);
        let (mut losses, digests) =
            (Vec::new(), LazyCell::new(|| folder.saved_digests(original.number(), original.number())));
        let unnamed = UnnamedLoss::in_segment(original.number(), self.shared.last_indexed().next().0);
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
            let unnamed = (!is_kept).then(|| (unnamed.clone(), digests.get(&slice).copied().unwrap_or(NO_DIGEST)));
            losses.push(Loss { slice, entries, rest, unnamed });
        }
        losses
    }

    /// Call it before a rewrite takes effect, since a crash just after that would leave no trace of them.
    pub(super) fn save_coming_losses(&self, folder: &Folder, losses: &[Loss]) -> Result<(), DiskError> {
        if losses.is_empty() {
            // The start may have had no room for what it has found in this segment.
            return self.save_losses(folder);
        }
        let (bytes, has_returns) = {
            let mut catalog = self.shared.catalog();
            catalog.lost.note_unsaved();
            let add = |lost: &mut Lost| losses.iter().for_each(|loss| loss.add_to(lost));
            (catalog.lost_with(folder.checksum(0), add), catalog.lost.has_unsaved_returns())
        };
        self.write_losses(folder, &bytes.unwrap_or_default(), has_returns).map(drop)
    }

    /// Strikes off the slices that are just as they were before they lost something.
    pub fn prove_returns(&self) {
        // No rewrite may add a loss meanwhile.
        let _folder = self.folder.lock().expect(POISONED);
        let due = self.shared.catalog().take_due_proofs();
        for (slice, digest) in due.into_iter().take_while(|_| !self.shared.is_closing()) {
            match self.shared.summary_of_kept(slice).map(digest_of) {
                Ok(now) if now == digest => self.shared.catalog().lost.note_proven(slice),
                Ok(_) => {}
                Err(_) => self.shared.catalog().lost.unnamed.try_again(slice),
            }
        }
    }

    /// Tells the next start what the unfinished segment holds, unless that is as it `was`: its number, and how many.
    pub(super) fn save_unfinished_shares(&self, folder: &Folder, was: &mut (u64, u32)) {
        let catalog = self.shared.catalog();
        let Some(segment) = catalog.unfinished().filter(|it| !it.is_sealed()) else { return };
        drop(catalog);
        let count = segment.rows().count();
        if count == 0 || *was == (segment.number(), count) {
            return;
        }
        let listings = segment.rows().listings();
        // A start would wait for those that were never written.
        if self.shared.tail().trouble().is_none() {
            folder.save_spare(UNFINISHED, segment.number(), &self.summarised(listings));
            *was = (segment.number(), count);
        }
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
        let mut unlisted = Vec::from_iter(self.entries.iter().filter(|&&entry| !lost.add(entry)).map(share_of));
        unlisted.extend((self.rest.count > 0).then_some(self.rest));
        unlisted.iter().for_each(|&share| lost.add_share(self.slice, share));
        if let Some((loss, digest)) = self.unnamed.clone().filter(|_| !unlisted.is_empty()) {
            lost.unnamed.add_slice(loss, self.slice, digest);
        }
    }
}
