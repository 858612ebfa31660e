//! Working out [what a rewrite has lost](crate::lost), and keeping that for the next run.

use tidewire_transaction::{Entry, Slice};

use super::Compactor;
use crate::DiskError;
use crate::folder::Folder;
use crate::index::{Listing, Share};
use crate::lost::{IDS_MAX, share_of};
use crate::segment::Segment;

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

    /// On a full disk it is tried again at each check of the files.
    pub(super) fn save_losses(&self, folder: &Folder) -> Result<(), DiskError> {
        let Some(bytes) = self.shared.catalog().take_unsaved_lost(folder.checksum(0)) else { return Ok(()) };
        if folder.save_lost(&bytes).is_err() {
            self.shared.catalog().lost.note_unsaved();
            return Ok(());
        }
        folder.sync().map_err(DiskError::failed)
    }
}
