//! Blocks of indexes, kept for the slices that lie in many segments.
//!
//! Listing such a slice takes a row or two from each of hundreds of files, and the next slice takes the next rows of
//! the same blocks. An ordinary slice is a few reads, for which the system's cache is enough, and never comes here.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;

use crate::ReadError;
use crate::error::POISONED;

/// 16 MB, which holds a minute of slices that each lie in 300 segments. Beyond it the cache starts over.
const BLOCKS_MAX: usize = 5000;

/// A block's segment, its offset there, and where the index begins. Rewriting a segment changes the last, or nothing.
pub(crate) type BlockId = (u64, u32, u32);

#[derive(Default)]
pub(crate) struct BlockCache(Mutex<HashMap<BlockId, Arc<[u8]>>>);

impl BlockCache {
    /// `read` gives the block's rows, or `None` if they are damaged. Only intact rows are kept.
    pub fn get_or_read(
        &self,
        id: BlockId,
        read: impl FnOnce() -> Result<Option<Arc<[u8]>>, ReadError>,
    ) -> Result<Option<Arc<[u8]>>, ReadError> {
        if let Some(rows) = self.0.lock().expect(POISONED).get(&id) {
            return Ok(Some(rows.clone()));
        }
        let Some(rows) = read()? else { return Ok(None) };
        let mut blocks = self.0.lock().expect(POISONED);
        if blocks.len() >= BLOCKS_MAX {
            blocks.clear();
        }
        blocks.insert(id, rows.clone());
        Ok(Some(rows))
    }
}
