//! From a client's transactions to the pool.

use std::ops::Range;
use tidewire_transaction::{Transaction, TransactionId};

use super::Relay;
use crate::intake::{self, Gate, Taken, Terms};
use crate::{Busy, Now, Output, Pool, Ticket, Verdict};

impl<P: Pool> Relay<P> {
    /// Takes in a client's batch as one event, under the tickets from `first` on. Returns the runs of members that it has
    /// admitted as they came. Those are [`Verdict::Held`], and only the others get an [`Output::Answer`].
    pub fn submit_batch(&mut self, now: Now, first: Ticket, batch: &[Transaction]) -> Vec<Range<usize>> {
        self.begin_input(now, false);
        self.flood.warm(batch);
        let mut runs = Vec::<Range<usize>>::new();
        for (at, transaction) in batch.iter().enumerate() {
            match (self.submit(Ticket(first.0 + at as u64), transaction), runs.last_mut()) {
                (Taken::Admitted, Some(run)) if run.end == at => run.end += 1,
                (Taken::Admitted, _) => runs.push(at..at + 1),
                _ => {}
            }
        }
        self.end_input();
        runs
    }

    pub(super) fn submit_one(&mut self, ticket: Ticket, transaction: &Transaction) {
        if self.submit(ticket, transaction) == Taken::Admitted {
            self.context.output(Output::Answer { ticket, verdict: Verdict::Held });
        }
    }

    fn submit(&mut self, ticket: Ticket, transaction: &Transaction) -> Taken {
        let (now, size, overload) = (self.context.now, transaction.size(), self.overload());
        // A repeat is a promise too, and may be of what a peer has sent since the comparisons.
        self.repair.handover.begin_again(now);
        let busy = self.refusal().or(overload.filter(|_| !self.shares.may_overdraw(now, size)));
        if transaction.parents().next().is_some() {
            self.flood.first_hop.child_submitted(now);
        }
        let gate = &mut Gate { context: &mut self.context, clock: &mut self.clock, holdings: &mut self.holdings };
        let taken = self.intake.submit(gate, (ticket, Terms::Client), transaction, busy);
        match taken {
            Taken::TurnedAway => self.flood.first_hop.uplink.refused(now),
            Taken::Admitted | Taken::Waiting => self.shares.accepted(now, size, overload.is_none()),
            Taken::Answered => {}
        }
        self.spread_admissions();
        taken
    }

    /// It takes no first hop, so neither the uplink nor the network's load is a reason to refuse it.
    pub(super) fn import(&mut self, ticket: Ticket, transaction: &Transaction) {
        let busy = intake::refusal(&self.clock, &self.holdings, Terms::Import);
        let busy = busy.filter(|&it| it != Busy::NoRoom || !self.holdings.pool.can_mend(transaction.id()));
        let gate = &mut Gate { context: &mut self.context, clock: &mut self.clock, holdings: &mut self.holdings };
        if self.intake.submit(gate, (ticket, Terms::Import), transaction, busy) == Taken::Admitted {
            self.context.output(Output::Answer { ticket, verdict: Verdict::Held });
        }
        self.spread_admissions();
    }

    pub(super) fn give_up(&mut self, ticket: Ticket, id: &TransactionId) {
        let gate = &mut Gate { context: &mut self.context, clock: &mut self.clock, holdings: &mut self.holdings };
        self.intake.give_up(gate, ticket, id);
        self.spread_admissions();
    }
}
