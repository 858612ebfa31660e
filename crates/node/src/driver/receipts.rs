//! Tells clients when a peer has sent a receipt for what they submitted: `until=relayed`.
//!
//! Only a receipt for that very transaction counts. The protocol remembers those of the last few seconds, so a repeat of
//! anything older is announced again. So is a submission that waited longer than that for the node to have a peer.

use std::collections::HashMap;
use tidewire_protocol::Relay;
use tidewire_transaction::TransactionId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::DiskPool;

/// The most that are looked up and announced again in one tick, since that may read the disk on the relay's thread.
const REBROADCASTS_MAX: usize = 256;

/// A client's wish to hear of receipts.
pub(crate) struct AwaitReceipts {
    pub ids: Vec<TransactionId>,
    pub deadline: Instant,
    /// Gets those for which there is none: as soon as that is none of them, or else at the deadline.
    pub reply: oneshot::Sender<Vec<TransactionId>>,
}

/// The clients that wait. Each holds a loan for its IDs, and the API lends only so much.
#[derive(Default)]
pub(super) struct Receipts(Vec<AwaitReceipts>);

impl Receipts {
    pub fn add(&mut self, request: AwaitReceipts) {
        self.0.push(request);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Answers those who are done. Nobody is kept beyond `answer_by`.
    pub fn tick(&mut self, relay: &mut Relay<DiskPool>, answer_by: Option<Instant>) {
        self.0.retain(|request| !request.reply.is_closed());
        if self.0.is_empty() {
            return;
        }
        // Whether each has a receipt, if the protocol is still waiting for one or has one.
        let mut known: HashMap<_, _> = self.0.iter().flat_map(|request| &request.ids).map(|id| (*id, None)).collect();
        for (id, has_receipt) in relay.first_hops() {
            known.entry(*id).and_modify(|known| *known = Some(has_receipt).max(*known));
        }
        self.0.iter_mut().for_each(|request| request.ids.retain(|id| known[id] != Some(true)));
        let now = Instant::now();
        let is_out_of_time = answer_by.is_some_and(|time| time <= now);
        for done in self.0.extract_if(.., |it| it.ids.is_empty() || it.deadline <= now || is_out_of_time) {
            let _ = done.reply.send(done.ids);
        }
        let forgotten = self.0.iter().flat_map(|request| &request.ids).filter(|id| known.remove(id) == Some(None));
        for id in forgotten.take(REBROADCASTS_MAX) {
            if let Ok(Some(entry)) = relay.pool_mut().store.flush().entry(id) {
                relay.rebroadcast(entry);
            }
        }
    }
}
