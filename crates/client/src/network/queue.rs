//! Getting many transactions accepted. While all goes well, batches [run ahead](ahead) of their answers on one stream.
//! Otherwise they go one at a time.
//!
//! So a chain reaches one node in its order, and on a thin line no upload starves another. What the nodes cannot take for
//! now stays at the head of the queue, and holds back the input. What they turn down for its own stamp or parents is *set
//! aside*, and goes round again in turns with what is new. It costs the others only the time that its bytes take.

mod ahead;
mod stale;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Network;
use super::chains::parents_first;
use super::pending::Pending;
use super::submit::{Receipt, Submission, SubmitError};
use super::tries::Unavailable;
use crate::SubmitOptions;

/// The rest between two rounds of what is set aside. It starts at the time that a parent takes from another node.
const ROUND_REST: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// At a limit, what is set aside goes first at least so often, since a parent may also come from another node.
const LEAD_INTERVAL: Duration = Duration::from_secs(5);
/// While so much is set aside, nothing new is taken.
const ASIDE_BYTES_MAX: usize = 64 << 20;
/// What a line takes in memory beside its bytes.
const OVERHEAD: usize = 600;

impl Network {
    /// Submits all that comes through a channel, in batches, and calls each one's function with its outcome.
    ///
    /// Without `wait_for_parents`, one that fails for its own stamp or parents holds up no other. If no node serves for
    /// the patience, it closes the channel, fails all that it has taken, and drops the functions of the rest.
    pub async fn submit_all<F>(&self, input: mpsc::Receiver<(Submission, F)>, options: SubmitOptions)
    where
        F: FnOnce(Result<Receipt, SubmitError>),
    {
        self.submit_all_until(input, options, std::future::pending()).await;
    }

    /// The same, but once `interruption` is ready it gives up at once, so that the caller learns what was under way.
    pub async fn submit_all_until<F>(
        &self,
        input: mpsc::Receiver<(Submission, F)>,
        options: SubmitOptions,
        interruption: impl Future<Output = ()>,
    ) where
        F: FnOnce(Result<Receipt, SubmitError>),
    {
        let (batch, ahead, head, due, aside) = Default::default();
        let mut queue = Queue {
            network: self,
            options,
            input,
            batch,
            ahead,
            head,
            due,
            aside,
            aside_bytes: 0,
            count: 0,
            latest_accepted: 0,
            round_at: Instant::now(),
            round_rest: ROUND_REST[0],
            accepted_at: None,
            aside_led_at: Instant::now(),
            stale_at: None,
        };
        let setbacks = tokio::select! {
            verdict = queue.work() => verdict.err().map(|why| why.setbacks).unwrap_or_default(),
            () = interruption => Vec::new(),
        };
        queue.input.close();
        let lines = queue.ahead.into_lines().chain(queue.batch).chain(queue.head).chain(queue.due).chain(queue.aside);
        lines.for_each(|line| (line.reply)(line.pending.abandon(&setbacks)));
    }
}

struct Line<F> {
    number: u64,
    pending: Pending,
    reply: F,
    is_aside: bool,
}

struct Queue<'a, F> {
    network: &'a Network,
    options: SubmitOptions,
    input: mpsc::Receiver<(Submission, F)>,
    /// What is under way.
    batch: Vec<Line<F>>,
    ahead: ahead::Ahead<F>,
    /// What is to be sent next: little more than a batch.
    head: VecDeque<Line<F>>,
    /// What is set aside: for this round, and for the next.
    due: VecDeque<Line<F>>,
    aside: Vec<Line<F>>,
    aside_bytes: usize,
    /// How many it has taken.
    count: u64,
    /// The highest number among the lines that were accepted.
    latest_accepted: u64,
    round_at: Instant,
    round_rest: Duration,
    accepted_at: Option<Instant>,
    aside_led_at: Instant,
    /// When the latest wait for [stale] lines began, also by this machine's clock.
    stale_at: Option<(Instant, u64)>,
}

impl<F: FnOnce(Result<Receipt, SubmitError>)> Queue<'_, F> {
    async fn work(&mut self) -> Result<(), Unavailable> {
        loop {
            self.run_ahead().await;
            if self.head.is_empty() && self.due.is_empty() {
                tokio::select! {
                    Some(next) = self.input.recv(), if self.aside_bytes < ASIDE_BYTES_MAX => self.take(next),
                    () = sleep_until(self.round_at), if !self.aside.is_empty() => {}
                    else => return Ok(()),
                }
            }
            let has_rested = self.send_head().await?;
            if !has_rested || self.gives_the_turn_to_what_is_aside() {
                self.send_what_is_due().await?;
            }
        }
    }

    fn take(&mut self, (submission, reply): (Submission, F)) {
        let pending = Pending::new(submission, self.network.patience);
        self.head.push_back(Line { number: self.count, pending, reply, is_aside: false });
        self.count += 1;
    }

    /// How many of these, from the first on, make a batch.
    fn count_batch(&self, lines: &VecDeque<Line<F>>) -> usize {
        self.network.shared.batch_size.count(lines.iter().map(|line| line.pending.size))
    }

    /// What is sent first after a rest gets the allowance that has been saved up. The input may hold the parents, so that
    /// comes first unless a parent may have got through.
    fn gives_the_turn_to_what_is_aside(&mut self) -> bool {
        let is_due = self.accepted_at > Some(self.aside_led_at) || self.aside_led_at.elapsed() >= LEAD_INTERVAL;
        self.aside_led_at = if is_due { Instant::now() } else { self.aside_led_at };
        is_due
    }

    /// From the head, and from what has come meanwhile.
    fn next_batch(&mut self) -> Vec<Line<F>> {
        let (network, mut place) = (self.network, 0);
        let sizes = std::iter::from_fn(|| {
            if place == self.head.len() && self.aside_bytes < ASIDE_BYTES_MAX {
                let next = self.input.try_recv().ok()?;
                self.take(next);
            }
            place += 1;
            self.head.get(place - 1).map(|line| line.pending.size)
        });
        let count = network.shared.batch_size.count(sizes);
        self.head.drain(..count).collect()
    }

    /// Returns whether none got a verdict, so that it has rested.
    async fn send_head(&mut self) -> Result<bool, Unavailable> {
        let (batch, began) = (self.next_batch(), Instant::now());
        let (behind, before) = (self.head.len(), self.head.len() + batch.len());
        self.offer(batch).await?;
        self.ahead.note(self.head.len() == behind && self.accepted_at >= Some(began), began.elapsed());
        if let Some(first) = Some(&mut self.head).filter(|head| head.len() == before).and_then(VecDeque::front_mut) {
            first.pending.tries.pause().await;
            return Ok(true);
        }
        Ok(false)
    }

    /// Sends batches for as long as they gain something, since what is new may descend from them.
    async fn send_what_is_due(&mut self) -> Result<(), Unavailable> {
        if self.due.is_empty() && Instant::now() >= self.round_at {
            self.sort_aside();
            self.due.extend(self.aside.drain(..));
            self.round_rest = ROUND_REST[1].min(2 * self.round_rest);
        }
        while !self.due.is_empty() {
            let (count, accepted_at) = (self.count_batch(&self.due), self.accepted_at);
            let batch = self.due.drain(..count).collect();
            self.offer(batch).await?;
            let has_gained = self.accepted_at != accepted_at;
            self.round_rest = if has_gained { ROUND_REST[0] } else { self.round_rest };
            self.round_at = Instant::now() + self.round_rest;
            if !has_gained {
                break;
            }
        }
        Ok(())
    }

    /// In the order of the input, but each after its parents, or a round would gain only a few links of a chain.
    fn sort_aside(&mut self) {
        self.aside.sort_unstable_by_key(|line| line.number);
        let transactions = self.aside.iter().filter_map(|line| line.pending.to_send());
        let ids = Vec::from_iter(transactions.clone().rev().map(|it| *it.id()));
        let order = parents_first(&ids, transactions.map(|it| (*it.id(), it)).collect());
        let places: HashMap<_, usize> = order.into_iter().map(|it| *it.id()).zip(0..).collect();
        self.aside.sort_by_cached_key(|line| line.pending.to_send().map(|it| places[it.id()]));
    }

    /// Fails if no node serves.
    async fn offer(&mut self, batch: Vec<Line<F>>) -> Result<(), Unavailable> {
        self.batch = batch;
        let mut pending: Vec<_> = self.batch.iter_mut().map(|line| &mut line.pending).collect();
        self.network.offer(&mut pending, self.options).await;
        let (mut again, mut verdict, mut stale) = (Vec::new(), Ok(()), None);
        if !self.options.wait_for_parents {
            self.excuse_waiting_for_the_input();
        }
        for mut line in std::mem::take(&mut self.batch) {
            let is_its_own_fault = !self.options.wait_for_parents && line.pending.is_its_own_fault();
            let is_stale = self.give_way_if_stale(&mut line);
            match self.network.end_round(&mut line.pending) {
                None if is_its_own_fault || line.is_aside => self.set_aside(line),
                None => again.push(line),
                Some(outcome) => {
                    match &outcome {
                        Ok(_) => self.accepted_at = Some(Instant::now()),
                        // A node that has judged its stamp may well take the others.
                        Err(SubmitError::Unconfirmed { why, .. }) if is_stale || why.blames_the_stamp() => {
                            _ = stale.get_or_insert_with(|| why.clone());
                        }
                        Err(SubmitError::Unconfirmed { why, .. }) if !is_its_own_fault && !self.is_served() => {
                            // Whoever gets this outcome can tell that it is the end.
                            self.input.close();
                            verdict = Err(why.clone());
                        }
                        Err(_) => {}
                    }
                    self.answer(line, outcome);
                }
            }
        }
        again.into_iter().rev().for_each(|line| self.head.push_front(line));
        stale.inspect(|why| self.pass_over_what_is_out_of_reach(why));
        verdict
    }

    /// A parent may be further down the input. So while that moves on at a limit, what is set aside keeps its patience.
    fn excuse_waiting_for_the_input(&mut self) {
        let new = || self.batch.iter().filter(|line| !line.is_aside).map(|line| &line.pending);
        let judged = new().rfind(|it| !it.waits_its_turn()).filter(|_| new().any(Pending::waits_its_turn));
        if let Some(progress) = judged.map(|it| (it.tries.made_at, Instant::now())) {
            let lines = self.batch.iter_mut().chain(&mut self.due).chain(&mut self.aside);
            lines.for_each(|line| line.pending.tries.note_served(progress));
        }
    }

    /// Whether others have lately been accepted. A node can be `busy` for one alone, whose parent it has lost.
    fn is_served(&self) -> bool {
        !self.options.wait_for_parents && self.accepted_at.is_some_and(|at| at.elapsed() < self.network.patience)
    }

    fn set_aside(&mut self, mut line: Line<F>) {
        if self.aside_bytes == 0 {
            (self.round_at, self.round_rest) = (Instant::now() + ROUND_REST[0], ROUND_REST[0]);
        }
        if !std::mem::replace(&mut line.is_aside, true) {
            self.aside_bytes += line.pending.size + OVERHEAD;
        }
        self.aside.push(line);
    }

    fn answer(&mut self, line: Line<F>, outcome: Result<Receipt, SubmitError>) {
        if line.is_aside {
            self.aside_bytes -= line.pending.size + OVERHEAD;
        }
        if outcome.is_ok() {
            self.latest_accepted = self.latest_accepted.max(line.number);
        }
        (line.reply)(outcome);
    }
}
