//! Payments that may have reached the legacy node before a parent, and so have been dropped with all their descendants.
//!
//! An envelope may have no room to name every parent. One that it leaves out may have expired, or be yet to come. So the
//! payment is sent at once. If that parent ever comes back from the legacy node, all from the payment on is listed and sent again.

use std::collections::HashMap;
use tidewire_client::Admissions;

use crate::PaymentId;

/// How often it looks for parents that nothing waits for any more.
const SWEEP_INTERVAL_MS: u64 = 60_000;

/// A place in the node's admissions: how many had been read, and the cursor.
pub(crate) type Place = (u64, Option<String>);

#[derive(Default)]
pub(crate) struct Early {
    /// For each such parent, the place before its first child, and the stamp of its last.
    awaited: HashMap<PaymentId, (Place, u64)>,
    /// Where the next listing is to begin.
    pub due: Option<Place>,
    /// The one that is under way, and how far it has come.
    pub listing: Option<(Admissions, Place)>,
    swept_ms: u64,
}

impl Early {
    pub fn wait_for(&mut self, parent: PaymentId, before_child: &Place, created_ms: u64) {
        let (_, latest_ms) = self.awaited.entry(parent).or_insert_with(|| (before_child.clone(), 0));
        *latest_ms = created_ms.max(*latest_ms);
    }

    pub fn is_awaited(&self, id: &PaymentId) -> bool {
        self.awaited.contains_key(id)
    }

    /// The legacy node has a payment.
    pub fn note_sent_back(&mut self, id: &PaymentId) {
        if let Some((place, _)) = self.awaited.remove(id) {
            self.list_again_from(place);
        }
    }

    pub fn list_again_from(&mut self, place: Place) {
        self.due = self.due.take().into_iter().chain([place]).min_by_key(|(count, _)| *count);
    }

    pub fn forget_before(&mut self, oldest_ms: u64) {
        if oldest_ms.abs_diff(self.swept_ms) >= SWEEP_INTERVAL_MS {
            self.awaited.retain(|_, (_, latest_ms)| *latest_ms >= oldest_ms);
            self.swept_ms = oldest_ms;
        }
    }
}
