//! The short IDs of what has come lately, each with the peer whose announcement brought it.
//!
//! Feeds announce a transaction as they admit it, so all announcements of one transaction come within seconds. A short
//! ID that matches only something older is therefore a new transaction, and the pool need never be consulted.

use foldhash::fast::FixedState;
use std::time::Duration;

use crate::context::HashMap;
use crate::{Instant, LinkId, ShortId};

/// How long a short ID is remembered, at the least. A feed that is later than this has lost its link to silence.
pub(crate) const REMEMBERED_FOR: Duration = Duration::from_secs(11);
/// A generation lasts until it is that old and this large, which just fills a table of 2 MB: 16 s of the peak. So a
/// network that is slow because it is thin remembers for longer.
const GENERATION_MIN: usize = 114_000;
/// It ends at this size whatever its age. That takes twelve times the peak, and 17 MB.
const GENERATION_MAX: usize = 8 * GENERATION_MIN;

/// Two generations. The older is dropped whole, so there is no work for each transaction that is forgotten.
pub(super) struct Recents {
    newer: HashMap<u64, LinkId>,
    older: HashMap<u64, LinkId>,
    newer_since: Instant,
}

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
        Self { newer: HashMap::with_hasher(hasher.clone()), older: HashMap::with_hasher(hasher), newer_since: now }
    }

    /// Returns whether the short ID was known already.
    pub fn add(&mut self, short_id: ShortId, announcer: Option<LinkId>, now: Instant) -> bool {
        let size_max = if now - self.newer_since >= REMEMBERED_FOR { GENERATION_MIN } else { GENERATION_MAX };
        if self.newer.len() >= size_max {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.newer.shrink_to(self.older.len());
            self.newer_since = now;
        }
        self.newer.insert(short_id.packed(), announcer.unwrap_or(LinkId::NOBODY)).is_some()
    }

    pub fn recall(&self, short_id: ShortId, announcer: LinkId) -> Recollection {
        match self.newer.get(&short_id.packed()).or_else(|| self.older.get(&short_id.packed())) {
            None => Recollection::New,
            Some(&first) if first == announcer => Recollection::Twin,
            Some(_) => Recollection::Known,
        }
    }
}
