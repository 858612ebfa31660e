//! Reads whose clients have closed their side, or acknowledge nothing. They may be gone, so they give way to a read that would otherwise get 429.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::timeout;

use super::customer::{Crowding, Customer};

/// One that is told to end does so at its next turn, unless it is a stream whose client has stopped reading.
const ENDING_TIMEOUT: Duration = Duration::from_millis(250);

/// A customer's name, and a number that puts its oldest first.
type Place = (String, u64);

#[derive(Default)]
pub(super) struct AbandonedReads(Mutex<Register>);

#[derive(Default)]
struct Register {
    reads: BTreeMap<Place, watch::Sender<()>>,
    next_number: u64,
}

struct Entry<'a>(&'a AbandonedReads, Place);

impl AbandonedReads {
    /// Waits until another read needs the room of this one.
    pub async fn displacement(&self, customer: &Customer) {
        let (sender, mut call) = watch::channel(());
        let _entry = {
            let mut register = self.0.lock();
            register.next_number += 1;
            let place = (customer.name().to_owned(), register.next_number);
            register.reads.insert(place.clone(), sender);
            Entry(self, place)
        };
        let _ = call.changed().await;
    }

    /// Ends some until the customer is crowded no longer, or none is left that would help.
    pub async fn make_way(&self, customer: &Customer, crowding: impl Fn() -> Option<Crowding>) {
        while let Some(read) = crowding().and_then(|crowding| self.take(customer, crowding)) {
            read.send_replace(());
            if timeout(ENDING_TIMEOUT, read.closed()).await.is_err() {
                return;
            }
        }
    }

    fn take(&self, customer: &Customer, crowding: Crowding) -> Option<watch::Sender<()>> {
        let (reads, name) = (&mut self.0.lock().reads, customer.name().to_owned());
        let own = reads.extract_if((name.clone(), 0)..(name, u64::MAX), |_, _| true).next();
        Some(own.or_else(|| (crowding == Crowding::Shared).then(|| reads.pop_first())?)?.1)
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.0.lock().reads.remove(&self.1);
    }
}
