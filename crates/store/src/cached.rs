//! Looking a transaction up without waiting for the disk, so that the thread which is asked can answer by itself.
//!
//! Whatever is amiss, it concludes nothing and reports nothing. The ordinary look-up that follows does that.

use std::io;

use tidewire_transaction::{Transaction, TransactionId};

use crate::File;
use crate::shared::Shared;
use crate::tail::Hint;

/// Indexes that one look-up reads at most.
const SEGMENTS_MAX: usize = 2;

/// A file as far as the system has it in memory.
pub(crate) struct InMemory<'a>(pub &'a dyn File);

impl Shared {
    /// What [`Self::get`] would give, unless only that can tell.
    pub fn get_cached(&self, id: &TransactionId) -> Option<Option<Transaction>> {
        let candidates = Some(self.catalog()).filter(|catalog| !catalog.is_hidden(id.slice()))?.candidates(id);
        for segment in candidates.iter().take(SEGMENTS_MAX) {
            let Some(place) = segment.find_cached(id)? else { continue };
            let position = segment.position(place);
            let recent = self.tail().get(position, &mut Hint::default());
            let found = recent.map(|it| it.detached()).or_else(|| segment.read_cached(id, place))?;
            self.note_served(position);
            return Some(Some(found));
        }
        // Reads of an index in vain are counted, towards a shortcut.
        (candidates.len() <= SEGMENTS_MAX && !candidates.iter().any(|segment| segment.is_sealed())).then_some(None)
    }
}

impl File for InMemory<'_> {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.0.read_cached(offset, buffer) { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn size(&self) -> io::Result<u64> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
