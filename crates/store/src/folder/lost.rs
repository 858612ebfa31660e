//! The file that lists [what damage has taken](crate::lost). It is there only while something is lacking.

use std::io;

use tidewire_transaction::Slice;

use super::draft::OF_LOSSES;
use super::{Folder, read_small};
use crate::lost::{LOST, Lost};

impl Folder {
    /// For one thread at a time. The folder is not synced.
    pub fn save_lost(&self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return self.remove(LOST);
        }
        let write = || {
            let draft = self.disk().create(OF_LOSSES)?;
            draft.write(0, bytes)?;
            draft.sync()?;
            self.disk().rename(OF_LOSSES, LOST)
        };
        write().inspect_err(|_| _ = self.remove(OF_LOSSES))
    }

    /// For a disk without room for the list. An empty file takes none, and counts as a damaged one, which may have listed anything.
    pub fn spoil_lost(&self) -> io::Result<()> {
        self.disk().create(OF_LOSSES)?;
        self.disk().rename(OF_LOSSES, LOST)
    }

    /// Less what has come since it was saved, as far as the counts of the slices show that.
    pub fn saved_lost(&self, found_at: u64, held_in: impl Fn(Slice) -> u64) -> Option<Lost> {
        read_small(self.disk(), LOST).map(|bytes| Lost::decode(self.checksum(0), &bytes, found_at, held_in))
    }
}
