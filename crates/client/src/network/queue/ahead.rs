//! Sending batches on a stream without waiting for the answers to those before.
//!
//! It is only for the good times: each batch gets one try, at the preferred node. At the first line that this does not settle,
//! nothing more is sent. Once all answers are in, what is left goes back to the head of the queue in its order. So a chain
//! resumes at its first gap, and the rules for failures are those of one batch at a time.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;
use tidewire_transaction::Transaction;
use tokio::time::Instant;

use super::{Line, Queue};
use crate::network::tries::{Setback, within};
use crate::network::upload::{PARENT_WAIT, UPLOAD_TIME_MAX, answer_time, upload_time};
use crate::network::{Node, Receipt, SubmitError};
use crate::replies::Reply;

/// The batches under way: 80,000 payments a second over a round trip of 100 ms. Each prompt answer allows one more.
const WINDOW_MAX: usize = 8;
/// A slower answer may mean that the line is full, and then each batch would only wait behind the others.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Ahead<F> {
    flights: VecDeque<Flight<F>>,
    window: usize,
}

struct Flight<F> {
    lines: Vec<Line<F>>,
    size: usize,
    sent_at: Instant,
    replies: Pin<Box<dyn Future<Output = Result<Vec<Reply>, Setback>> + Send + Sync>>,
}

impl<F> Default for Ahead<F> {
    fn default() -> Self {
        Self { flights: VecDeque::new(), window: 0 }
    }
}

impl<F> Ahead<F> {
    /// A batch has been answered.
    pub fn note(&mut self, is_settled: bool, took: Duration) {
        self.window = if is_settled && took < PROMPT_WITHIN { WINDOW_MAX.min(self.window + 1) } else { 0 };
    }

    pub fn into_lines(self) -> impl Iterator<Item = Line<F>> {
        self.flights.into_iter().flat_map(|flight| flight.lines)
    }
}

impl<F: FnOnce(Result<Receipt, SubmitError>)> Queue<'_, F> {
    /// Returns once nothing is under way.
    pub(super) async fn run_ahead(&mut self) {
        let network = self.network;
        let Some((number, node)) = network.round().next() else { return };
        // At a customer's limit, what runs ahead would use up the allowance in vain.
        let mut may_send =
            self.ahead.window > 1 && network.copies == 1 && self.aside_bytes == 0 && node.pace.known().is_none();
        // How many lines have gone back to the head, and why no further answer will come.
        let (mut returned, mut failure) = (0, None::<Setback>);
        loop {
            while may_send
                && self.ahead.flights.len() < self.ahead.window
                && !(self.head.is_empty() && self.input.is_empty())
            {
                may_send = self.launch(node).await;
            }
            let has_room = may_send && self.ahead.flights.len() < self.ahead.window;
            let Some(flight) = self.ahead.flights.front_mut() else { return };
            let replies = tokio::select! {
                biased;
                replies = async { if let Some(it) = &failure { Err(it.clone()) } else { flight.replies.as_mut().await } } => replies,
                Some(next) = self.input.recv(), if has_room => {
                    self.take(next);
                    continue;
                }
            };
            network.shared.batch_size.note(flight.size, flight.sent_at.elapsed(), replies.is_ok());
            let (took, pending) = (flight.sent_at.elapsed(), flight.lines.iter_mut().map(|line| &mut line.pending));
            match replies {
                Ok(replies) => {
                    replies
                        .iter()
                        .find_map(|it| it.limit)
                        .inspect(|&it| node.pace.note(it, flight.size / replies.len()));
                    network.take_replies((number, node), pending.collect(), replies, self.options).await;
                }
                Err(setback) => {
                    pending.for_each(|it| it.note_failure(node, &setback));
                    node.note_setback(&setback);
                    network.prefer((number + 1) % network.shared.nodes.len());
                    node.outlets.note_failure(&node.client, &setback);
                    // A refusal says that nothing is stored, which only a batch's own answer can.
                    failure = Some(setback).filter(Setback::leaves_doubt);
                }
            }
            returned = self.land(returned);
            self.ahead.note(returned == 0, took);
            may_send &= self.ahead.window > 0;
        }
    }

    /// Returns whether the next batch has left. Otherwise it stays at the head.
    async fn launch(&mut self, node: &Node) -> bool {
        let (network, options) = (self.network, self.options);
        self.batch = self.next_batch();
        let own = self.batch.iter().filter(|line| line.pending.is_own).count();
        let (tag, is_mixed) = ((own > 0).then_some(network.shared.tag), (1..self.batch.len()).contains(&own));
        let stream = if is_mixed { None } else { node.outlets.take(&node.client, options, tag) };
        if stream.is_some() {
            network.stamp(&mut Vec::from_iter(self.batch.iter_mut().map(|line| &mut line.pending))).await;
        }
        let lines = std::mem::take(&mut self.batch);
        let transactions: Option<Vec<_>> = lines.iter().map(|line| line.pending.to_send().cloned()).collect();
        let Some((stream, transactions)) = stream.zip(transactions).filter(|_| !lines.is_empty()) else {
            lines.into_iter().rev().for_each(|line| self.head.push_front(line));
            return false;
        };
        let size = transactions.iter().map(Transaction::size).sum();
        let has_parents = transactions.iter().any(|it| it.parents().len() > 0);
        let limit =
            answer_time(options, if has_parents && options.wait_for_parents { PARENT_WAIT } else { Duration::ZERO });
        let replies = Box::pin(within(limit + UPLOAD_TIME_MAX.min(upload_time(size)), stream.send(transactions)));
        self.ahead.flights.push_back(Flight { lines, size, sent_at: Instant::now(), replies });
        true
    }

    /// Ends the oldest flight. What it has not settled goes behind the lines that have returned before, and is counted with them.
    fn land(&mut self, mut returned: usize) -> usize {
        for mut line in self.ahead.flights.pop_front().into_iter().flat_map(|flight| flight.lines) {
            let Some(outcome) = line.pending.end_try() else {
                self.head.insert(returned, line);
                returned += 1;
                continue;
            };
            self.accepted_at = outcome.as_ref().map_or(self.accepted_at, |_| Some(Instant::now()));
            self.answer(line, outcome);
        }
        returned
    }
}
