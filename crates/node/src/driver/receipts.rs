//! Tells clients when a peer has sent a receipt for what they submitted: `until=relayed`.
//!
//! Only a receipt for that very transaction counts. The protocol remembers those of the last few seconds, so a repeat of
//! anything older is announced again. So is a submission that waited longer than that for the node to have a peer.

use foldhash::{HashMap, HashSet};
use std::time::Duration;
use tidewire_protocol::{Pool, Relay};
use tidewire_transaction::TransactionId;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::DiskPool;

/// The most that are looked up and announced again in one tick, since that may read the disk on the relay's thread.
const REBROADCASTS_MAX: usize = 256;
/// Nearly every receipt has come by then, even from a peer that does not know how to be hurried.
const PROMPT_FOR: Duration = Duration::from_millis(500);
/// The time between two searches, beside a rest of so many times as long as the last took.
const SEARCH_INTERVAL: Duration = Duration::from_millis(30);
const SEARCH_REST: u32 = 8;

/// A client's wish to hear of receipts.
pub(crate) struct AwaitReceipts {
    pub ids: Vec<TransactionId>,
    pub deadline: Instant,
    /// Gets those for which there is none: as soon as that is none of them, or else at the deadline.
    pub reply: oneshot::Sender<Vec<TransactionId>>,
}

/// The clients that wait. Each holds a loan for its IDs, and the API lends only so much.
#[derive(Default)]
pub(super) struct Receipts {
    /// With when each began to.
    waiting: Vec<(AwaitReceipts, Instant)>,
    /// What has lately got its receipt, in two generations. That may be before its sync is over, and its client waits here.
    receipted: [HashSet<TransactionId>; 2],
    aged_at: Option<Instant>,
    /// When the last search and its rest ended.
    searched_at: Option<Instant>,
    /// Until when a client may come whose transaction was not sent off as it was submitted: a repeat, or an early child.
    expects_stragglers_until: Option<Instant>,
}

impl Receipts {
    pub fn add(&mut self, mut request: AwaitReceipts) {
        request.ids.retain(|id| !self.receipted.iter().any(|ids| ids.contains(id)));
        match request.ids.is_empty() {
            true => _ = request.reply.send(Vec::new()),
            false => self.waiting.push((request, Instant::now())),
        }
    }

    pub fn expect_stragglers(&mut self) {
        self.expects_stragglers_until = Some(Instant::now() + 2 * PROMPT_FOR);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Answers those whose receipts have just come. Returns whether others are expected any moment.
    pub fn take_news(&mut self, relay: &mut Relay<DiskPool>) -> bool {
        let mut news = relay.take_receipted().peekable();
        if news.peek().is_some() {
            self.receipted[0].extend(news);
            // Receipts come in order, so there is no use in looking beyond the last that lacks one.
            let is_done = |(request, _): &mut (AwaitReceipts, Instant)| {
                while request.ids.pop_if(|id| self.receipted.iter().any(|ids| ids.contains(id))).is_some() {}
                request.ids.is_empty()
            };
            self.waiting.extract_if(.., is_done).for_each(|(done, _)| _ = done.reply.send(done.ids));
        }
        self.waiting.last().is_some_and(|(_, since)| since.elapsed() < PROMPT_FOR)
    }

    /// Sees to those whose receipts have not come promptly. Nobody is kept beyond `answer_by`.
    pub fn tick(&mut self, relay: &mut Relay<DiskPool>, answer_by: Option<Instant>) {
        let now = Instant::now();
        if self.aged_at.is_none_or(|at| now - at > 2 * PROMPT_FOR) {
            let newer = std::mem::take(&mut self.receipted[0]);
            let next = HashSet::with_capacity_and_hasher(newer.len(), Default::default());
            (self.receipted, self.aged_at) = ([next, newer], Some(now));
        }
        let is_late = |(_, since): &(_, Instant)| {
            now - *since >= PROMPT_FOR || answer_by.is_some() || self.expects_stragglers_until > Some(now)
        };
        if self.waiting.first().is_some_and(is_late) && self.searched_at.is_none_or(|at| now - at >= SEARCH_INTERVAL) {
            self.search(relay, answer_by);
            self.searched_at = Some(Instant::now() + SEARCH_REST * now.elapsed().min(SEARCH_INTERVAL));
        }
    }

    /// Goes through all that the protocol remembers, which takes milliseconds at a busy gateway.
    fn search(&mut self, relay: &mut Relay<DiskPool>, answer_by: Option<Instant>) {
        self.waiting.retain(|(request, _)| !request.reply.is_closed());
        // Whether each has a receipt, if the protocol is still waiting for one or has one.
        let mut known: HashMap<_, _> =
            self.waiting.iter().flat_map(|(request, _)| &request.ids).map(|id| (*id, None)).collect();
        for (id, has_receipt) in relay.first_hops() {
            known.entry(*id).and_modify(|known| *known = Some(has_receipt).max(*known));
        }
        // No peer takes what has become void, and its client is told that instead.
        let is_awaited = |id: &TransactionId| known[id] != Some(true) && !relay.pool().is_void(id);
        self.waiting.iter_mut().for_each(|(request, _)| request.ids.retain(is_awaited));
        let now = Instant::now();
        let is_out_of_time = answer_by.is_some_and(|time| time <= now);
        for (done, _) in
            self.waiting.extract_if(.., |(it, _)| it.ids.is_empty() || it.deadline <= now || is_out_of_time)
        {
            let _ = done.reply.send(done.ids);
        }
        let forgotten =
            self.waiting.iter().flat_map(|(request, _)| &request.ids).filter(|id| known.remove(id) == Some(None));
        for id in forgotten.take(REBROADCASTS_MAX) {
            if let Ok(Some(entry)) = relay.pool_mut().store.flush().entry(id) {
                relay.rebroadcast(entry);
            }
        }
    }
}
