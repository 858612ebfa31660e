//! A submission that has yet to be answered, and when it gets a new envelope.
//!
//! Bytes that got no OK may still spread, so every try sends the same bytes, to whichever node. A new envelope is a
//! second transaction with the same payment, so one is made only if no node can hold the first: the answer to each
//! request has shown that it stored nothing. No later answer removes a doubt, since behind a load balancer it may be
//! another node's.
//!
//! And only if it is needed: each node that answers finds the stamp too old. If the new envelope is invalid, as when a parent
//! has grown too old for it, that says nothing of the earlier one, which is then all that is left to try.
//!
//! It also gets one if a node says that its bytes are `taken`: another client has made them too, for a payment of its own.

use std::sync::Arc;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use super::stamps::weigh_verdict;
use super::tries::{Setback, Tries};
use super::{Network, Node, Receipt, Submission, SubmitError};
use crate::holders::Holders;
use crate::replies::{Cause, Reply};
use crate::{Answer, Moment, Status, SubmitOptions};

pub(super) struct Pending {
    /// The parents and the payload, for as long as they may be given another envelope.
    contents: Option<(Vec<TransactionId>, Vec<u8>)>,
    /// Whether this client makes its envelopes, which therefore go with its tag.
    pub is_own: bool,
    /// Its envelopes. Only the last is sent.
    sent: Vec<Transaction>,
    /// A time by which it is too old, and when that was heard.
    pub outdated: Option<(u64, Moment)>,
    /// The stamp of an envelope that has turned out to be another client's, until it has a new one.
    taken_ms: Option<u64>,
    /// The nodes that have accepted it, if one is not enough.
    holders: Holders,
    /// The addresses behind which a node may hold it from a try of this client's.
    doubts: Vec<String>,
    round: Round,
    outcome: Option<Result<Receipt, SubmitError>>,
    pub tries: Tries,
    /// Of any of its envelopes.
    pub size: usize,
}

/// What some node has said in this round.
#[derive(Default)]
struct Round {
    /// The stamp is still good there, or the node may yet find that these bytes were accepted.
    may_be_accepted: bool,
    is_its_own_fault: bool,
    waits_its_turn: bool,
    /// How many would find it too old, but cannot tell whether it is a repeat.
    undecided: usize,
    /// The nodes that it is not offered to, each with what has just gone wrong there for another.
    passed_over: Option<Arc<[(String, Setback)]>>,
}

impl Pending {
    pub fn new(submission: Submission, patience: Duration) -> Self {
        let (size, contents, sent) = match submission {
            Submission::Whole(transaction) => (transaction.size(), None, vec![transaction]),
            Submission::Payload { parents, payload } => {
                (Transaction::size_of(parents.len(), payload.len()), Some((parents, payload)), Vec::new())
            }
        };
        let (outdated, taken_ms, holders, doubts, round, outcome) = Default::default();
        Self {
            is_own: contents.is_some(),
            contents,
            sent,
            outdated,
            taken_ms,
            holders,
            doubts,
            round,
            outcome,
            tries: Tries::new(patience),
            size,
        }
    }

    /// Its envelope, unless it has none yet, or has its outcome.
    pub fn to_send(&self) -> Option<&Transaction> {
        self.sent.last().filter(|_| self.outcome.is_none() && !self.is_taken())
    }

    /// Whether it is a payload, and no node can hold an envelope of it.
    fn may_be_wrapped_anew(&self) -> bool {
        self.contents.is_some()
    }

    pub fn is_taken(&self) -> bool {
        self.taken_ms.is_some()
    }

    /// Has it stamped so much later than the envelope that was taken.
    pub fn give_way(&mut self, by_ms: u64) {
        self.outdated = self.taken_ms.map(|stamp_ms| (stamp_ms + by_ms, Moment::now()));
        self.tries.forget_round();
    }

    /// For an OK. Returns whether that is for this payment, and enough nodes have now given one.
    pub fn count_copy(&mut self, node: &Node, reply: &Reply, copies: usize) -> bool {
        if reply.taken && self.may_be_wrapped_anew() {
            self.taken_ms = self.sent.pop().map(|it| it.id().created_ms);
            self.tries.record(node, Setback::Busy("other clients have made the same bytes".into()));
            return false;
        }
        reply.holder.iter().for_each(|holder| self.holders.add(**holder));
        let count = if copies == 1 { 1 } else { self.holders.count().max(1) };
        if count < copies {
            self.note_accepted();
            self.tries.record(node, Setback::NotReady(format!("only {count} of {copies} nodes are known to have it")));
        }
        count >= copies
    }

    /// Whether a node has turned it down for its stamp or its parents, and so may take others.
    pub fn is_its_own_fault(&self) -> bool {
        self.round.is_its_own_fault
    }

    /// Whether a node has been `busy` for a reason that holds for any transaction.
    pub fn waits_its_turn(&self) -> bool {
        self.round.waits_its_turn
    }

    /// Its outcome, unless it is to be offered again.
    pub fn end_round(&mut self) -> Option<Result<Receipt, SubmitError>> {
        let round = std::mem::take(&mut self.round);
        // With no setback, it has just gone back to an earlier envelope.
        if self.outcome.is_some() || self.tries.setbacks().next().is_none() {
            return self.outcome.take();
        }
        if self.contents.is_some() && !round.may_be_accepted {
            let time_ms = self.tries.setbacks().filter_map(Setback::outdated_at_ms).min();
            self.outdated = time_ms.map(|time_ms| (time_ms, Moment::now()));
        } else if self.is_too_old_for_good() || self.tries.is_misdated() {
            self.tries.lose_patience();
        }
        let why = self.tries.end_round().err()?;
        Some(Err(SubmitError::Unconfirmed { sent: std::mem::take(&mut self.sent), why }))
    }

    /// For the end of a round: whether it is too old for the nodes in reach, and another may hold it. If that one had
    /// announced it, they cannot tell until it expires whether it is a repeat.
    pub fn is_stale(&self) -> bool {
        let heard = || self.tries.setbacks().filter(|it| !it.is_out_of_reach());
        !self.may_be_wrapped_anew()
            && (1..self.tries.round().len()).contains(&heard().count())
            && heard().filter(|it| it.outdated_at_ms().is_none()).count() == self.round.undecided
    }

    /// Has its next round count these setbacks as its own, without a try at their nodes.
    pub fn pass_over(&mut self, out_of_reach: Arc<[(String, Setback)]>) {
        self.round.passed_over = Some(out_of_reach);
    }

    /// The same as [`Self::to_send`], unless it passes this node over. That is then recorded.
    pub fn offer_to(&mut self, node: &Node) -> Option<Transaction> {
        let transaction = self.to_send()?.clone();
        let mut passed_over = self.round.passed_over.iter().flat_map(|it| it.iter());
        match passed_over.find(|(address, _)| address == node.client.address()) {
            Some((_, setback)) => self.tries.record(node, setback.clone()),
            None => return Some(transaction),
        }
        None
    }

    /// Whether only a new envelope can get it through. A node that is down and was never sent it could have it only from
    /// a peer, and then the node that finds it too old would have heard of it too.
    fn is_too_old_for_good(&self) -> bool {
        let may_be_down = |address| self.is_own && !self.tries.was_accepted && !self.doubts.contains(address);
        let has_no_say = |address, setback: &Setback| setback.is_out_of_reach() && may_be_down(address);
        let heard = self.tries.round().iter().filter(|(address, setback)| !has_no_say(address, setback));
        heard.map(|(_, setback)| setback.outdated_at_ms().is_some()).reduce(|all, it| all && it).unwrap_or(false)
    }

    /// Its outcome if it has one. Otherwise the try that it has just had counts for no round.
    pub fn end_try(&mut self) -> Option<Result<Receipt, SubmitError>> {
        self.round = Round::default();
        self.tries.forget_round();
        self.outcome.take()
    }

    /// Gives it up for the reason for which another was, unless it has its outcome.
    pub fn abandon(self, setbacks: &[(String, Setback)]) -> Result<Receipt, SubmitError> {
        let why = self.tries.unavailable(setbacks.into());
        self.outcome.unwrap_or(Err(SubmitError::Unconfirmed { sent: self.sent, why }))
    }

    pub async fn wrap(&mut self, network: &Network, now_ms: u64) {
        let Some((parents, payload)) = &self.contents else { return };
        self.taken_ms = None;
        match network.envelope(now_ms, parents, payload).await {
            Ok(transaction) => self.sent.push(transaction),
            Err(invalid) => self.outcome = Some(Err(invalid)),
        }
    }

    /// For a request that has failed as a whole.
    pub fn note_failure(&mut self, node: &Node, setback: &Setback) {
        self.note_doubt(node, setback.leaves_doubt());
        self.tries.may_spread |= !setback.is_final();
        self.tries.record(node, setback.clone());
    }

    pub fn note_accepted(&mut self) {
        (self.contents, self.tries.is_held_nowhere) = (None, false);
        (self.tries.may_spread, self.tries.was_accepted) = (true, true);
    }

    fn note_doubt(&mut self, node: &Node, may_be_held: bool) {
        if may_be_held && !self.doubts.iter().any(|it| it == node.client.address()) {
            self.doubts.push(node.client.address().into());
            (self.contents, self.tries.is_held_nowhere) = (None, false);
        }
    }

    /// Returns whether it has got through. `status` is the node's, if it has said `clock`.
    pub fn take_reply(
        &mut self,
        node: &Node,
        transaction: Transaction,
        reply: Reply,
        status: Option<&Result<Status, Setback>>,
        options: SubmitOptions,
    ) -> bool {
        let (cause, is_limited) = (reply.cause, reply.is_limited());
        self.note_doubt(node, reply.leaves_doubt());
        let Err(setback) = self.take_answer(transaction, reply.answer, status, options) else {
            return self.outcome.as_ref().is_some_and(Result::is_ok);
        };
        let round = &mut self.round;
        match setback {
            Setback::Busy(_) if is_limited => {
                (round.may_be_accepted, round.waits_its_turn) = (true, true);
                self.tries.note_limit();
            }
            // It takes nothing new, and cannot judge a stamp.
            Setback::Busy(_) if cause == Some(Cause::ClockRefuted) => node.note_busy(true),
            Setback::Busy(_) => {
                node.note_busy(false);
                round.may_be_accepted = true;
                round.undecided += usize::from(cause == Some(Cause::MayBeRepeat));
                round.is_its_own_fault |= cause == Some(Cause::MayBeRepeat);
                round.waits_its_turn |= cause != Some(Cause::MayBeRepeat);
            }
            Setback::Clock { .. } if setback.outdated_at_ms().is_some() => round.is_its_own_fault = true,
            Setback::Clock { .. } | Setback::MissingParents(_) => {
                (round.may_be_accepted, round.is_its_own_fault) = (true, true)
            }
            _ => {}
        }
        self.tries.may_spread |= !setback.is_final();
        self.tries.note(node, setback);
        false
    }

    fn take_answer(
        &mut self,
        transaction: Transaction,
        answer: Answer,
        status: Option<&Result<Status, Setback>>,
        options: SubmitOptions,
    ) -> Result<(), Setback> {
        let id = *transaction.id();
        match answer {
            Answer::Accepted { relayed, .. } if options.until_relayed && relayed != Some(true) => {
                self.note_accepted();
                return Err(Setback::NotRelayed);
            }
            Answer::Accepted { expires_at_ms, .. } => {
                let superseded = self.sent.iter().map(|it| *it.id()).filter(|it| *it != id).collect();
                self.outcome = Some(Ok(Receipt { id, transaction, expires_at_ms, superseded }));
            }
            Answer::Invalid { detail } if self.tries.was_accepted => {
                return Err(Setback::Failed(crate::Error::Refused { status: 400, detail }));
            }
            Answer::Invalid { .. } if self.sent.len() > 1 => {
                self.sent.pop();
                self.contents = None;
            }
            Answer::Invalid { detail } => self.outcome = Some(Err(SubmitError::Invalid(detail))),
            Answer::Void { detail } => self.outcome = Some(Err(SubmitError::Void(detail))),
            Answer::Busy { detail } => return Err(Setback::Busy(detail)),
            Answer::MissingParents { missing } => return Err(Setback::MissingParents(missing)),
            Answer::Clock { time_ms } => {
                let status = status.expect("it is asked for after any `clock`").as_ref().map_err(Setback::clone)?;
                return Err(weigh_verdict(time_ms, id.created_ms, status));
            }
        }
        Ok(())
    }
}
