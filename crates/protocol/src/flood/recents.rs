//! The short IDs of what has come lately, each with the peer whose announcement brought it.
//!
//! Feeds announce a transaction as they admit it, so all announcements of one transaction come within seconds. A short
//! ID that matches only something older is therefore a new transaction, and the pool need never be consulted.

use foldhash::fast::FixedState;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::context::HashMap;
use crate::{Instant, LinkId, ShortId};

/// How long a short ID is remembered, at the least. A feed that is later than this has lost its link to silence.
pub(crate) const REMEMBERED_FOR: Duration = Duration::from_secs(11);
/// A generation lasts until it is that old and this large: 16 s of the peak, in 3 MB. So a network that is slow because
/// it is thin remembers for longer.
const GENERATION_MIN: usize = 114_000;
/// It ends at this size whatever its age. That takes twelve times the peak, and 25 MB.
const GENERATION_MAX: usize = 8 * GENERATION_MIN;
/// What a slice's table costs, in short IDs.
const TABLE_COST: usize = 6;

/// Two generations. The older is dropped whole, so there is no work for each transaction that is forgotten.
pub(super) struct Recents {
    newer: Generation,
    older: Generation,
    newer_size: usize,
    newer_since: Instant,
    hasher: FixedState,
}

/// From tags to announcers, with a table for each slice. The flood is at work on few slices at a time, so their tables
/// stay in the processor's cache, where one large table would miss it at every look.
type Generation = BTreeMap<Slice, HashMap<u32, LinkId>>;

/// What is known of an announced short ID.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Recollection {
    New,
    Known,
    /// The same peer has announced it before, and no peer announces a transaction twice. So this is another one.
    Twin,
}

impl Recents {
    pub fn new(hasher: FixedState, now: Instant) -> Self {
        Self { newer: Generation::new(), older: Generation::new(), newer_size: 0, newer_since: now, hasher }
    }

    /// Returns whether the short ID was known already.
    pub fn add(&mut self, short_id: ShortId, announcer: Option<LinkId>, now: Instant) -> bool {
        let size_max = if now - self.newer_since >= REMEMBERED_FOR { GENERATION_MIN } else { GENERATION_MAX };
        if self.newer_size >= size_max {
            self.older = std::mem::take(&mut self.newer);
            (self.newer_size, self.newer_since) = (0, now);
        }
        let table = self.newer.entry(short_id.slice).or_insert_with(|| HashMap::with_hasher(self.hasher.clone()));
        self.newer_size += if table.is_empty() { TABLE_COST } else { 1 };
        table.insert(short_id.tag, announcer.unwrap_or(LinkId::NOBODY)).is_some()
    }

    /// What is known of each short ID of an announcement. All at once, so that the processor can overlap the look-ups.
    pub fn recall(&self, short_ids: &[ShortId], announcer: LinkId) -> Vec<Recollection> {
        let mut recollections = Vec::with_capacity(short_ids.len());
        for group in short_ids.chunk_by(|one, next| one.slice == next.slice) {
            let tables = [&self.newer, &self.older].map(|generation| generation.get(&group[0].slice));
            recollections.extend(group.iter().map(|short_id| {
                match tables.iter().flatten().find_map(|table| table.get(&short_id.tag)) {
                    None => Recollection::New,
                    Some(&first) if first == announcer => Recollection::Twin,
                    Some(_) => Recollection::Known,
                }
            }));
        }
        recollections
    }
}
