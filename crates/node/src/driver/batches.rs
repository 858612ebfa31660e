//! Gathers the verdicts on a batch, which the protocol gives one at a time and in any order.

use std::collections::BTreeMap;
use tidewire_protocol::{Busy, Ticket, Verdict};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::oneshot;

use super::pool::{DiskPool, Synced};
use crate::api::Loan;

/// What became of a batch.
pub(crate) struct Judgement {
    /// One for each transaction, in order.
    pub verdicts: Vec<(TransactionId, Verdict)>,
    /// Unless this is [`Synced::Done`], no [`Verdict::Held`] may be passed on.
    pub synced: Synced,
    /// Those that were on the disk already. It may have damaged them since.
    pub repeats: Vec<TransactionId>,
    /// Covers all this, and the answers that are made of it.
    pub loan: Loan,
}

/// The batches that still lack a verdict. Each holds a loan, and the API lends only so much.
#[derive(Default)]
pub(super) struct Batches {
    /// By the ticket of their first member. The others have the tickets that follow it.
    open: BTreeMap<u64, Batch>,
    next_ticket: u64,
}

struct Batch {
    verdicts: Vec<(TransactionId, Verdict)>,
    unjudged: usize,
    loan: Loan,
    reply: oneshot::Sender<Judgement>,
}

impl Batches {
    /// Opens a batch, and gives the tickets to submit its members under.
    pub fn open(
        &mut self,
        members: &[Transaction],
        loan: Loan,
        reply: oneshot::Sender<Judgement>,
    ) -> impl Iterator<Item = Ticket> + use<> {
        let verdicts: Vec<_> = members.iter().map(|member| (*member.id(), Verdict::Busy(Busy::NoRoom))).collect();
        let first = self.next_ticket;
        self.next_ticket += verdicts.len() as u64;
        if verdicts.is_empty() {
            let _ = reply.send(Judgement { verdicts, synced: Synced::Done, repeats: Vec::new(), loan });
        } else {
            self.open.insert(first, Batch { unjudged: verdicts.len(), verdicts, loan, reply });
        }
        (first..self.next_ticket).map(Ticket)
    }

    /// Records a verdict, and replies if it was the last of its batch.
    pub fn judge(&mut self, ticket: Ticket, verdict: Verdict, pool: &mut DiskPool) {
        let (&first, batch) = self.open.range_mut(..=ticket.0).next_back().expect("each ticket is answered once");
        batch.verdicts[(ticket.0 - first) as usize].1 = verdict;
        batch.unjudged -= 1;
        if batch.unjudged == 0
            && let Some(batch) = self.open.remove(&first)
        {
            reply_when_durable(batch, pool);
        }
    }
}

/// The API hears nothing until the sync is over, which spares its thread a wake-up.
fn reply_when_durable(Batch { mut verdicts, loan, reply, .. }: Batch, pool: &mut DiskPool) {
    let held = verdicts.iter_mut().filter(|(_, verdict)| *verdict == Verdict::Held);
    let (saved, unsaved): (Vec<_>, Vec<_>) = held.partition(|(id, _)| pool.store.is_synced(id));
    let repeats = saved.into_iter().map(|(id, _)| *id).collect();
    let will_sync = !unsaved.is_empty() && pool.can_sync();
    if !will_sync {
        // The disk is in trouble, but what it already has can still be confirmed.
        unsaved.into_iter().for_each(|(_, verdict)| *verdict = Verdict::Busy(Busy::NoRoom));
    }
    // A client that has hung up is owed nothing.
    let done = move |synced| drop(reply.send(Judgement { verdicts, synced, repeats, loan }));
    if will_sync { pool.sync(done) } else { done(Synced::Done) }
}
