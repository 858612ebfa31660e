//! Gathers the verdicts on a batch, which the protocol gives one at a time and in any order.

use std::collections::BTreeMap;
use tidewire_protocol::{Busy, Ticket, Verdict};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::oneshot;

use super::pool::{DiskPool, Synced};

/// What became of a batch.
pub(crate) struct Judgement {
    /// One for each transaction, in order.
    pub verdicts: Vec<(TransactionId, Verdict)>,
    /// If there is one, no [`Verdict::Held`] may be passed on before it has succeeded.
    pub synced: Option<Synced>,
    /// Those that were on the disk already. It may have damaged them since.
    pub repeats: Vec<TransactionId>,
}

/// The batches that still lack a verdict. The API bounds them, with the memory that it lends to each.
#[derive(Default)]
pub(super) struct Batches {
    /// By the ticket of their first member. The others have the tickets that follow it.
    open: BTreeMap<u64, Batch>,
    next_ticket: u64,
}

struct Batch {
    verdicts: Vec<(TransactionId, Verdict)>,
    unjudged: usize,
    reply: oneshot::Sender<Judgement>,
}

impl Batches {
    /// Opens a batch, and gives the tickets to submit its members under.
    pub fn open(
        &mut self,
        members: &[Transaction],
        reply: oneshot::Sender<Judgement>,
    ) -> impl Iterator<Item = Ticket> + use<> {
        let verdicts: Vec<_> = members.iter().map(|member| (*member.id(), Verdict::Busy(Busy::NoRoom))).collect();
        let first = self.next_ticket;
        self.next_ticket += verdicts.len() as u64;
        if verdicts.is_empty() {
            let _ = reply.send(Judgement { verdicts, synced: None, repeats: Vec::new() });
        } else {
            self.open.insert(first, Batch { unjudged: verdicts.len(), verdicts, reply });
        }
        (first..self.next_ticket).map(Ticket)
    }

    /// Records a verdict, and replies if it was the last of its batch.
    pub fn judge(&mut self, ticket: Ticket, verdict: Verdict, pool: &mut DiskPool) {
        let (&first, batch) = self.open.range_mut(..=ticket.0).next_back().expect("each ticket is answered once");
        batch.verdicts[(ticket.0 - first) as usize].1 = verdict;
        batch.unjudged -= 1;
        if batch.unjudged == 0
            && let Some(Batch { verdicts, reply, .. }) = self.open.remove(&first)
        {
            // A client that has hung up is owed nothing.
            let _ = reply.send(make_durable(verdicts, pool));
        }
    }
}

fn make_durable(mut verdicts: Vec<(TransactionId, Verdict)>, pool: &mut DiskPool) -> Judgement {
    let held = verdicts.iter_mut().filter(|(_, verdict)| *verdict == Verdict::Held);
    let (saved, unsaved): (Vec<_>, Vec<_>) = held.partition(|(id, _)| pool.store.is_synced(id));
    let repeats = saved.into_iter().map(|(id, _)| *id).collect();
    let synced = if unsaved.is_empty() { None } else { pool.sync() };
    if synced.is_none() {
        // The disk is in trouble, but what it already has can still be confirmed.
        unsaved.into_iter().for_each(|(_, verdict)| *verdict = Verdict::Busy(Busy::NoRoom));
    }
    Judgement { verdicts, synced, repeats }
}
