//! Whether a transaction is admitted now, after its parents, or not at all.
//!
//! A client's child waits a few seconds, and is then handed back. A peer's child is parked. Either is admitted the
//! moment that its last parent is.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_transaction::{Entry, Transaction, TransactionId};

use crate::context::Violation;
use crate::holdings::{Note, Source, Waiting};
use crate::node::Node;
use crate::{Busy, Event, LinkId, Output, Pool, Room, Ticket, Unreadable, Verdict};

/// Under the 10 s that the contract allows, with time to spare for a sweep and a sync.
const SUBMISSION_WAIT: Duration = Duration::from_secs(8);
/// Memory for submissions that wait: several full batches.
const SUBMISSIONS_SIZE_MAX: usize = 24 << 20;
/// Clients that wait on the very same transaction.
const TICKETS_MAX: usize = 64;
/// A parked child that waits longer than this has dropped out of the flood.
const FLOOD_WAIT_MAX: Duration = Duration::from_secs(3);

/// A transaction that has entered the pool.
pub(crate) struct Admission {
    pub entry: Entry,
    pub source: Source,
}

#[derive(Default)]
pub(crate) struct Intake {
    submissions: Waiting<Vec<Ticket>>,
    /// The peers that had more than their share parked at the last sweep.
    crowding: BTreeSet<LinkId>,
    /// For the relay to take and tell the other machines of.
    pub admitted: Vec<Admission>,
}

/// What became of a peer's transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Receipt {
    Admitted,
    Parked,
    /// The node had it already, or cannot keep it.
    Useless,
}

impl Intake {
    pub fn is_crowding(&self, link: LinkId) -> bool {
        self.crowding.contains(&link)
    }

    /// Judges a submission, in the order that the contract gives. Returns whether it was new and has been let in, if
    /// only to wait.
    pub fn submit(
        &mut self,
        node: &mut Node<impl Pool>,
        ticket: Ticket,
        transaction: Transaction,
        busy: Option<Busy>,
    ) -> bool {
        let (id, lifetime, now_ms) = (*transaction.id(), node.context.config.lifetime, node.clock.unix_ms());
        let verdict = if let Err(invalid) = lifetime.check(&transaction) {
            Verdict::Invalid(invalid)
        } else if let Some(verdict) = node.verdict_on_repeat(&id) {
            verdict
        } else if !node.is_timely(&id) {
            Verdict::Clock(now_ms)
        } else if let Some(busy) = busy {
            Verdict::Busy(busy)
        } else if let Some(parent) = node.missing_for_client(&transaction).map(|mut all| all.pop()).transpose() {
            let has_room = self.submissions.size() < SUBMISSIONS_SIZE_MAX;
            match (parent, self.submissions.get_mut(&id).map(|waiting| &mut waiting.note)) {
                (Err(Unreadable), _) => Verdict::Busy(Busy::Unreadable),
                (_, Some(tickets)) if tickets.len() < TICKETS_MAX => {
                    tickets.push(ticket);
                    return false;
                }
                (Ok(parent), None) if has_room => {
                    self.submissions.add(&transaction, parent, vec![ticket], node.context.now);
                    return true;
                }
                _ => Verdict::Busy(Busy::TooManyWaiting),
            }
        } else {
            self.admit_with_descendants(node, &transaction, Source::Client);
            node.answer(&[ticket], &Verdict::Held);
            return true;
        };
        node.answer(&[ticket], &verdict);
        false
    }

    /// Takes a transaction from a peer.
    pub fn receive(
        &mut self,
        node: &mut Node<impl Pool>,
        transaction: &Transaction,
        source: Source,
    ) -> Result<Receipt, Violation> {
        node.context.config.lifetime.check(transaction).map_err(|_| Violation("an invalid transaction"))?;
        if !node.is_alive(transaction.id())
            || node.holdings.is_full()
            || node.holdings.has(transaction.id()) != Ok(false)
        {
            return Ok(Receipt::Useless);
        }
        Ok(match node.awaited_parent(transaction) {
            Ok(None) => {
                self.admit_with_descendants(node, transaction, source);
                Receipt::Admitted
            }
            Ok(Some(parent)) => {
                node.park(transaction, parent, source);
                Receipt::Parked
            }
            Err(Unreadable) => Receipt::Useless,
        })
    }

    /// Answers the clients that have waited long enough, and frees the parked children whose parent has expired.
    pub fn sweep(&mut self, node: &mut Node<impl Pool>, is_feed: impl Fn(LinkId) -> bool) {
        let now = node.context.now;
        for id in self.submissions.older_than(SUBMISSION_WAIT, now) {
            let Some(child) = self.submissions.remove(&id) else { continue };
            let verdict = node.verdict_on_repeat(&id).unwrap_or_else(|| {
                let missing = node.missing_for_client(&child.transaction);
                missing.map_or(Verdict::Busy(Busy::Unreadable), Verdict::MissingParents)
            });
            node.answer(&child.note, &verdict);
        }
        let oldest_alive_ms = node.oldest_alive_ms();
        let has_expired = |parent: &TransactionId| parent.created_ms < oldest_alive_ms;
        while let Some(parent) = node.holdings.parked.children().oldest_awaited().filter(has_expired) {
            self.release_descendants(node, parent);
        }
        self.crowding = node.crowding(is_feed);
    }

    fn admit_with_descendants(&mut self, node: &mut Node<impl Pool>, transaction: &Transaction, source: Source) {
        self.admit(node, transaction, source);
        self.release_descendants(node, *transaction.id());
    }

    fn admit(&mut self, node: &mut Node<impl Pool>, transaction: &Transaction, source: Source) {
        let entry = node.holdings.admit(transaction, node.clock.unix_ms());
        if source == Source::Client {
            node.holdings.pool.record_time(node.clock.accepted());
        }
        self.admitted.push(Admission { entry, source });
    }

    /// A loop and not a recursion, since a chain may be as long as the waiting rooms allow.
    fn release_descendants(&mut self, node: &mut Node<impl Pool>, ancestor: TransactionId) {
        let (mut next, mut later) = (Some(ancestor), Vec::new());
        while let Some(parent) = next {
            later.extend(self.release_parked(node, &parent));
            later.extend(self.release_submissions(node, &parent));
            next = later.pop();
        }
    }

    /// Returns the children that were admitted.
    fn release_parked(&mut self, node: &mut Node<impl Pool>, parent: &TransactionId) -> Vec<TransactionId> {
        let mut admitted = Vec::new();
        for child in node.holdings.parked.remove_children_of(parent) {
            let id = *child.transaction.id();
            let awaited = node.awaited_parent(&child.transaction);
            if let Ok(Some(other)) = awaited {
                // It may have been put off for long, while it had no other trouble than this parent.
                let due_at = if child.note.asked == 0 { node.context.now } else { child.note.due_at };
                node.holdings.parked.add(&child.transaction, other, Note { due_at, ..child.note }, child.since);
            } else if awaited.is_err() || !node.is_alive(&id) || node.holdings.is_full() {
                node.context.counters.count(Event::ParkedDropped, 1);
            } else if node.holdings.pool.contains(&id) == Ok(false) {
                // The flood has long moved on, so to the node's subscribers this is no different from a repair.
                let source = match child.note.source {
                    Source::Flood(link) if node.context.now - child.since > FLOOD_WAIT_MAX => Source::Repair(link),
                    source => source,
                };
                self.admit(node, &child.transaction, source);
                admitted.push(id);
            }
        }
        admitted
    }

    /// Returns the children that were admitted.
    fn release_submissions(&mut self, node: &mut Node<impl Pool>, parent: &TransactionId) -> Vec<TransactionId> {
        let mut admitted = Vec::new();
        for child in self.submissions.remove_children_of(parent) {
            let id = *child.transaction.id();
            let missing = node.missing_for_client(&child.transaction);
            if let Some(verdict) = node.verdict_on_repeat(&id) {
                node.answer(&child.note, &verdict);
            } else if let Ok([.., other]) = missing.as_deref() {
                self.submissions.add(&child.transaction, *other, child.note, child.since);
            } else if missing.is_err() {
                node.answer(&child.note, &Verdict::Busy(Busy::Unreadable));
            } else if !node.is_timely(&id) {
                node.answer(&child.note, &Verdict::Clock(node.clock.unix_ms()));
            } else if let Some(busy) = node.refusal() {
                node.answer(&child.note, &Verdict::Busy(busy));
            } else {
                self.admit(node, &child.transaction, Source::Client);
                node.answer(&child.note, &Verdict::Held);
                admitted.push(id);
            }
        }
        admitted
    }
}

/// The steps of admitting that need none of [`Intake`]'s own state.
impl<P: Pool> Node<P> {
    /// Why a new submission would be refused, as far as the clock and the pool go.
    pub fn refusal(&self) -> Option<Busy> {
        self.clock.refutation().or((self.holdings.pool.room() != Room::Plenty).then_some(Busy::NoRoom))
    }

    fn oldest_alive_ms(&self) -> u64 {
        self.context.config.lifetime.oldest_alive_ms(self.clock.expiry_ms()).max(self.holdings.span().start.start_ms())
    }

    fn is_alive(&self, id: &TransactionId) -> bool {
        id.created_ms >= self.oldest_alive_ms() && id.slice() < self.holdings.span().end
    }

    /// Whether a submission may be accepted now. One with an older stamp would not live for a whole `ttl`.
    fn is_timely(&self, id: &TransactionId) -> bool {
        id.created_ms.abs_diff(self.clock.unix_ms()) <= self.context.config.lifetime.max_clock_error_ms
            && id.slice() >= self.holdings.span().start
    }

    /// `None` if it is surely not held. One that may be must not hear `clock`, on which a wallet pays again.
    fn verdict_on_repeat(&mut self, id: &TransactionId) -> Option<Verdict> {
        self.holdings
            .pool
            .contains(id)
            .map_or(Some(Verdict::Busy(Busy::Unreadable)), |held| held.then_some(Verdict::Held))
    }

    fn missing_for_client(&mut self, child: &Transaction) -> Result<Vec<TransactionId>, Unreadable> {
        let missing = |parent| self.holdings.pool.contains(&parent).map(|held| (!held).then_some(parent)).transpose();
        child.parents().filter_map(missing).collect()
    }

    /// A parent that has expired is not waited for, or a new node could never catch up.
    pub fn is_awaited(&mut self, parent: &TransactionId) -> Result<bool, Unreadable> {
        Ok(parent.created_ms >= self.oldest_alive_ms() && !self.holdings.pool.contains(parent)?)
    }

    /// The newest, since that is likely to come last.
    fn awaited_parent(&mut self, child: &Transaction) -> Result<Option<TransactionId>, Unreadable> {
        child.parents().try_fold(None, |newest, parent| Ok(newest.max(self.is_awaited(&parent)?.then_some(parent))))
    }

    fn answer(&mut self, tickets: &[Ticket], verdict: &Verdict) {
        tickets.iter().for_each(|&ticket| self.context.output(Output::Answer { ticket, verdict: verdict.clone() }));
    }
}
