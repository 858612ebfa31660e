//! Holds back what the node tells a peer that it holds, until that is synced, if a payer may drop its copy on that word.
//!
//! Those are the receipts of a peer whose clients wait for them, and the replies to [`Terms::SYNCED`]. No other message waits
//! for the disk, and all who wait share one sync.
//!
//! Receipts are also the clock of that peer's uplink. So if the sync is slow, they go ahead three times in a row, which no payer relies on.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_protocol::wire::{Inquiry, Receipt, SHORT_IDS_MAX, Terms, Word};
use tidewire_protocol::{LinkId, Message, Now};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Driver;

/// The messages that may wait for each link: a second's receipts. Beyond that the oldest leaves, and claims no sync.
const WAITING_MAX: usize = 256;
/// The receipts and remarks in them, which take 200 kB at most. Further messages leave at once, and claim nothing.
const CLAIMS_MAX: usize = 16 * Inquiry::IDS_MAX;
/// A receipt goes ahead once it has waited so long. Those that nobody has hurried wait longer.
const PREVIEW_AFTER: Duration = Duration::from_millis(100);
/// So many fit in one ack then.
const PREVIEWED_MAX: usize = SHORT_IDS_MAX / 3;
/// Its sender has forgotten it by then, and after four minutes may give its number to another batch.
const RECEIPT_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Custody {
    /// Only the links that have asked for it.
    accounts: BTreeMap<LinkId, Account>,
    has_waiting: bool,
    /// Tells whether the sync that is under way has succeeded.
    sync: Option<oneshot::Receiver<bool>>,
}

#[derive(Default)]
struct Account {
    /// It has sent an [`AckNow`](Message::AckNow). That never lapses here, since a batch may take any time to cross.
    awaits_receipts: bool,
    /// Its last question on those terms. The protocol replies before it hears the next.
    wave: Option<u64>,
    /// The latest, which an ack that has waited must not undo.
    credit: u64,
    /// What the sync that is under way covers, and what needs the next.
    covered: Vec<Held>,
    waiting: Vec<Held>,
}

struct Held {
    message: Message,
    since: Instant,
    is_previewed: bool,
}

impl Custody {
    pub fn received(&mut self, link: LinkId, message: &Message) {
        match message {
            Message::AckNow => self.accounts.entry(link).or_default().awaits_receipts = true,
            Message::Inquiry(inquiry) => {
                if let Inquiry::Ask { wave, terms: Terms::SYNCED, .. } = **inquiry {
                    self.accounts.entry(link).or_default().wave = Some(wave);
                }
            }
            _ => {}
        }
    }

    /// Returns what may leave now.
    pub fn hold(&mut self, link: LinkId, message: Message) -> Option<Message> {
        let Some(account) = self.accounts.get_mut(&link) else { return Some(message) };
        let is_relied_on = match &message {
            Message::Ack { credit, .. } => {
                account.credit = *credit;
                account.awaits_receipts
            }
            Message::Inquiry(inquiry) => matches!(**inquiry, Inquiry::Reply { wave, .. } if account.wave == Some(wave)),
            _ => false,
        };
        if !is_relied_on || claims(&message) == 0 {
            return Some(message);
        }
        if account.waiting.iter().map(|held| claims(&held.message)).sum::<usize>() >= CLAIMS_MAX {
            return Some(Held::new(message).end(account.credit, false));
        }
        account.waiting.push(Held::new(message));
        self.has_waiting = true;
        let oldest = (account.waiting.len() > WAITING_MAX).then(|| account.waiting.remove(0))?;
        Some(release(oldest.message, account.credit, false))
    }

    /// Ends with the sync that is under way, if there is one, and tells whether that has succeeded.
    pub async fn synced(&mut self) -> bool {
        let Some(sync) = &mut self.sync else { return std::future::pending().await };
        let is_synced = sync.await == Ok(true);
        self.sync = None;
        is_synced
    }

    /// The acks that go ahead of a slow sync.
    fn previews(&mut self) -> Vec<(LinkId, Message)> {
        let mut previews = Vec::new();
        for (&link, account) in &mut self.accounts {
            let is_due = |held: &&mut Held| !held.is_previewed && held.since.elapsed() >= PREVIEW_AFTER;
            for held in account.covered.iter_mut().chain(&mut account.waiting).filter(is_due) {
                held.is_previewed = true;
                if matches!(held.message, Message::Ack { .. }) {
                    previews.push((link, release(held.message.clone(), account.credit, false)));
                }
            }
        }
        previews
    }

    pub fn retain(&mut self, is_open: impl Fn(&LinkId) -> bool) {
        self.accounts.retain(|link, _| is_open(link));
    }
}

impl Held {
    fn new(message: Message) -> Self {
        Self { message, since: Instant::now(), is_previewed: false }
    }

    /// A disk that fails earns no receipt, so the batch goes to another peer.
    fn end(mut self, credit: u64, is_synced: bool) -> Message {
        if let Message::Ack { receipts, .. } = &mut self.message {
            receipts.retain(|_| is_synced && self.since.elapsed() < RECEIPT_LIFE);
        }
        release(self.message, credit, is_synced)
    }
}

fn release(mut message: Message, latest_credit: u64, is_synced: bool) -> Message {
    match &mut message {
        Message::Ack { credit, receipts } => {
            *credit = latest_credit;
            if !is_synced {
                *receipts = receipts.chunk_by(Receipt::eq).take(PREVIEWED_MAX).flat_map(|run| [run[0]; 3]).collect();
            }
        }
        Message::Inquiry(inquiry) if !is_synced => {
            if let Inquiry::Reply { word, remarks, .. } = &mut **inquiry {
                (*word, *remarks) = (Word::Unable, Vec::new());
            }
        }
        _ => {}
    }
    message
}

fn claims(message: &Message) -> usize {
    match message {
        Message::Ack { receipts, .. } => receipts.len(),
        Message::Inquiry(inquiry) => match &**inquiry {
            Inquiry::Reply { remarks, .. } => remarks.len(),
            _ => 0,
        },
        _ => 0,
    }
}

impl Driver {
    /// Asks for a sync if any message waits for one, and none is under way.
    pub(super) fn sync_for_peers(&mut self) {
        if self.custody.sync.is_none() && std::mem::take(&mut self.custody.has_waiting) {
            self.custody.accounts.values_mut().for_each(|it| it.covered.append(&mut it.waiting));
            let ((done, sync), pace) = (oneshot::channel(), self.network.pace.clone());
            self.custody.sync = Some(sync);
            self.relay.pool_mut().store.flush().when_synced(move |outcome| {
                _ = done.send(outcome.is_ok());
                pace.interrupt();
            });
        }
    }

    pub(super) fn send_previews(&mut self, now: Now) {
        self.custody.previews().into_iter().for_each(|(link, message)| self.send(now, link, message.into()));
    }

    /// Sends what has waited for that.
    pub(super) fn send_synced(&mut self, now: Now, is_synced: bool) {
        let mut released = Vec::new();
        for (&link, account) in &mut self.custody.accounts {
            released.extend(account.covered.drain(..).map(|held| (link, held.end(account.credit, is_synced))));
        }
        released.into_iter().for_each(|(link, message)| self.send(now, link, message.into()));
        self.carry_out(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// L102.
    #[tokio::test(start_paused = true)]
    async fn a_receipt_is_not_given_once_its_number_may_be_another_batchs() {
        for (seconds, count) in [(10, 1), (262, 0)] {
            let held = Held::new(Message::Ack { credit: 0, receipts: vec![Receipt(7)] });
            tokio::time::advance(Duration::from_secs(seconds)).await;
            assert_eq!(claims(&held.end(0, true)), count);
        }
    }
}
