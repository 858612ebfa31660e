//! The file that lists [what damage has taken](crate::lost). It is there only while something is lacking.

use std::io;

use tidewire_transaction::Slice;

use super::identity::write_whole;
use super::{Folder, read_small};
use crate::lost::{LOST, Lost};

impl Folder {
    /// It takes the draft's name, so only the compactor may call it, and not during a rewrite. The folder is not synced.
    pub fn save_lost(&self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return self.remove(LOST);
        }
        write_whole(self.disk(), LOST, bytes).inspect_err(|_| self.remove_draft())
    }

    /// Less what has come since it was saved, as far as the counts of the slices show that.
    pub fn saved_lost(&self, held_in: impl Fn(Slice) -> u64) -> Option<Lost> {
        read_small(self.disk(), LOST).map(|bytes| Lost::decode(self.checksum(0), &bytes, held_in))
    }
}
