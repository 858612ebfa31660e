//! The short IDs of what the node has, for the slices that announcements have named lately.

use foldhash::fast::FixedState;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::context::HashSet;
use crate::{Instant, ShortId};

/// A slice is hashed again if it is named after so long a silence. That takes about 10 µs.
const IDLE_MAX: Duration = Duration::from_secs(10);
/// Covers all that clients with wrong clocks can reach at 7,000 a second, in at most 20 MB. Beyond it the cache starts
/// afresh, which is simple, and costs no more than refilling it took.
const TAGS_MAX: usize = 2_000_000;
/// What a slice costs beside its tags, in tags.
const SLICE_WEIGHT: usize = 16;

pub(super) struct Recognition {
    slices: BTreeMap<Slice, Tags>,
    weight: usize,
    hasher: FixedState,
}

struct Tags {
    tags: HashSet<u32>,
    named_at: Instant,
}

impl Recognition {
    pub fn new(hasher: FixedState) -> Self {
        Self { slices: BTreeMap::new(), weight: 0, hasher }
    }

    /// Whether the short ID is known, or `None` if its slice must be [loaded](Self::load) first.
    pub fn lookup(&mut self, short_id: ShortId, now: Instant) -> Option<bool> {
        let slice = self.slices.get_mut(&short_id.slice)?;
        slice.named_at = now;
        Some(slice.tags.contains(&short_id.tag))
    }

    pub fn load(&mut self, slice: Slice, known: Vec<u32>, now: Instant) {
        if self.weight > TAGS_MAX {
            self.slices.clear();
            self.weight = 0;
        }
        let mut tags = HashSet::with_hasher(self.hasher.clone());
        tags.extend(known);
        self.weight += SLICE_WEIGHT + tags.len();
        self.slices.insert(slice, Tags { tags, named_at: now });
    }

    pub fn add(&mut self, short_id: ShortId) {
        if let Some(slice) = self.slices.get_mut(&short_id.slice) {
            slice.tags.insert(short_id.tag);
        }
    }

    pub fn forget(&mut self, slice: Slice) {
        self.slices.remove(&slice);
    }

    pub fn tick(&mut self, now: Instant) {
        self.slices.retain(|_, slice| now - slice.named_at < IDLE_MAX);
        self.weight = self.slices.values().map(|slice| SLICE_WEIGHT + slice.tags.len()).sum();
    }
}
