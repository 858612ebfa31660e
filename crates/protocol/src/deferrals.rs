//! The requests that trades have stood back for.
//!
//! A trade shows that the node lacks a transaction, but an open request for the same short ID will most likely bring it,
//! so the trade stands back. That request may bring a twin instead, and its peer may then announce the short ID anew, for
//! ever. So the trades with one peer stand back for **one request** for each short ID, and never for a second.
//!
//! Each peer has a record of its own, so that none can crowd out another's.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Instant, LinkId, ShortId};

/// The short IDs in one peer's record, in 40 kB. Any more have to wait for a place.
const SHORT_IDS_MAX: usize = 1024;
/// A record starts afresh this often, which is long enough for several trades of the same stretch.
const RECORD_LIFE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Deferrals(BTreeMap<LinkId, Record>);

struct Record {
    since: Instant,
    /// The serial number of the request that each short ID was left to.
    left_to: BTreeMap<ShortId, u64>,
}

impl Deferrals {
    /// Whether a trade on this link is to leave a short ID to the request with this serial number.
    pub fn defers(&mut self, link: LinkId, short_id: ShortId, serial: u64, now: Instant) -> bool {
        let Record { left_to, .. } = self.0.entry(link).or_insert(Record { since: now, left_to: BTreeMap::new() });
        if left_to.get(&short_id).is_some_and(|&first| first != serial) {
            left_to.remove(&short_id);
            return false;
        }
        if left_to.len() < SHORT_IDS_MAX {
            left_to.insert(short_id, serial);
        }
        true
    }

    pub fn tick(&mut self, now: Instant) {
        self.0.retain(|_, record| now - record.since < RECORD_LIFE);
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.0.remove(&link);
    }
}
