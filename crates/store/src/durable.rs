//! Whether a transaction is on the disk now, which is what an OK says.
//!
//! That it was inserted and synced is not enough: damage may have taken it since, or its file may have lost its name.

use std::collections::BTreeMap;

use tidewire_transaction::{Entry, TransactionId};

use crate::error::POISONED;
use crate::segment::Segment;
use crate::shared::Shared;

/// A time in which a store knows of no damage, and has no failing reads. While it lasts, nothing leaves the pool but by
/// expiry, so whatever was inserted and synced within it needs no [reading back](crate::Reader::read_back).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Soundness {
    damage_found: u64,
}

impl Shared {
    pub fn soundness(&self) -> Option<Soundness> {
        let catalog = self.catalog();
        let is_sound = catalog.is_readable() && !catalog.has_damaged_segment();
        is_sound.then(|| Soundness { damage_found: catalog.stats().damage_found })
    }

    /// For each, whether it is held and synced, and lies intact in a file that the next run would find.
    pub fn read_back(&self, ids: &[TransactionId]) -> Vec<bool> {
        self.entries_on_disk(ids).iter().map(Option::is_some).collect()
    }

    pub fn entries_on_disk(&self, ids: &[TransactionId]) -> Vec<Option<Entry>> {
        let mut sizes = BTreeMap::new();
        let on_disk = |id: &TransactionId| {
            let (segment, place) = self.find(id).ok()??;
            let is_synced = self.tail().is_synced(segment.position(place));
            let is_durable = is_synced
                && matches!(self.read(&segment, id, place), Ok(Some(_)))
                && *sizes.entry(segment.number()).or_insert_with(|| self.size_in_folder(&segment))
                    >= place.end().into();
            is_durable.then(|| Entry { id: *id, position: segment.position(place).0, size: place.size })
        };
        ids.iter().map(on_disk).collect()
    }

    /// Whether all of it has expired, so that its file may have been deleted.
    fn is_spent(&self, segment: &Segment) -> bool {
        let (catalog, number) = (self.catalog(), segment.number());
        catalog.segment(number).is_none()
            || catalog.first_finished_from(number).is_some_and(|it| it.number() == number)
                && catalog.usage(number).alive == 0
    }

    /// The size of the file that has a segment's name, or 0 unless that is the one that is open.
    pub fn size_in_folder(&self, segment: &Segment) -> u64 {
        let Some(folder) = self.folder.upgrade() else { return 0 };
        if folder.check_identity().is_err() {
            return 0;
        }
        let size = folder.size_under_name(segment);
        if matches!(size, Ok(None)) {
            // The compactor may be giving it another name.
            let _settled = self.swapping.lock().expect(POISONED);
            let has_that_name = self.catalog().segment(segment.number()).is_some_and(|it| it.name() == segment.name());
            if has_that_name && !self.is_spent(segment) {
                self.report_damage(segment);
            }
        }
        size.ok().flatten().unwrap_or(0)
    }
}
