//! How `submit`, `pay` and `revoke` tell what became of their transactions.
//!
//! Whatever may spread is named: on standard output once it is accepted, and otherwise on standard error, also at a signal or
//! if the output fails. Status 1 is only for what cannot spread.

use anyhow::{Context, Result};
use std::fmt::Display;
use std::io::{BufWriter, Write};
use tidewire_client::{Receipt, Setback, SubmitError, TransactionId};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};

use super::Outcome;
use super::interruption::{Interruption, Unprinted};

/// So many fit in the buffer of standard output.
const BUFFERED_ANSWERS_MAX: u64 = 800;

/// What to print, or `None` for a blank line. It is dropped if there will be none.
pub type Answer<T> = oneshot::Receiver<Result<Option<T>>>;

/// It watches for signals from its making, so make it before anything is sent.
pub struct Printer {
    pub interruption: Interruption,
    pub unprinted: Unprinted,
    /// Each answer is that of a line of input, so a failure is printed as `-` and reported with its number.
    is_by_line: bool,
}

/// How the printing has ended.
pub struct Printed {
    pub outcome: Outcome,
    /// So many have been answered, if any others were not.
    pub cut_short_after: Option<u64>,
}

impl Printer {
    pub fn new(runtime: &Runtime, is_by_line: bool) -> Result<Self> {
        let unprinted = Unprinted::new(is_by_line);
        let left_at_the_end = unprinted.clone();
        Ok(Self {
            interruption: Interruption::watch(runtime, move || left_at_the_end.name_all())?,
            unprinted,
            is_by_line,
        })
    }

    /// Runs tasks side by side until a signal comes, and prints their lines in order. Each is given its number, from 1, under
    /// which it enters in [`Self::unprinted`] whatever it sends.
    pub fn run_all<T, F>(&self, runtime: &Runtime, tasks: Vec<impl FnOnce(u64) -> F>) -> Outcome
    where
        T: Display + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (started, answers) = mpsc::channel(tasks.len().max(1));
        for (number, task) in (1..).zip(tasks) {
            let ((answered, answer), work, signal) = (oneshot::channel(), task(number), self.interruption.arrival());
            let _ = started.try_send(answer);
            runtime.spawn(async move {
                tokio::select! {
                    biased;
                    outcome = work => drop(answered.send(outcome.map(Some))),
                    () = signal => {}
                }
            });
        }
        drop(started);
        self.print(answers, || false).outcome
    }

    /// Prints each answer as it comes, in order.
    pub fn print<T: Display>(
        &self,
        mut answers: mpsc::Receiver<Answer<T>>,
        has_given_up: impl Fn() -> bool,
    ) -> Printed {
        let (mut outcome, mut output) = (Outcome::Done, BufWriter::with_capacity(1 << 16, crate::stdio::output()));
        let (mut number, mut is_cut_short, mut next, mut has_output) = (0u64, false, None, true);
        while let Some(answer) = next.take().or_else(|| self.interruption.unless_first(answers.recv()).flatten()) {
            let Ok(answer) = answer.blocking_recv() else {
                is_cut_short = true;
                break;
            };
            number += 1;
            let line = match answer {
                Ok(found) => found.map_or("\n".into(), |it| format!("{it}\n")),
                Err(error) if !self.is_by_line => {
                    outcome = outcome.max(Outcome::report(&error));
                    String::new()
                }
                Err(error) => {
                    // With no node to take them, it is no use waiting for lines that may never come.
                    if has_given_up() {
                        answers.close();
                        is_cut_short = true;
                    }
                    outcome = outcome.max(Outcome::report(&error.context(format!("line {number}"))));
                    "-\n".into()
                }
            };
            // Nothing stays in the buffer while it waits, or a run that is killed would have printed too little.
            next = answers.try_recv().ok();
            let will_wait = next.as_ref().is_none_or(Answer::is_empty);
            let is_due = will_wait || !self.is_by_line || number.is_multiple_of(BUFFERED_ANSWERS_MAX);
            let mut print = || {
                output.write_all(line.as_bytes())?;
                if is_due { output.flush().map(|()| self.unprinted.forget_up_to(number)) } else { Ok(()) }
            };
            if has_output && let Err(error) = print() {
                let rest = if self.is_by_line { "the rest of the input may not be submitted, and " } else { "" };
                crate::tell(format_args!(
                    "error: cannot print the answers, so {rest}what was sent may still spread: {error}"
                ));
                answers.close();
                has_output = false;
            }
        }
        if !has_output || is_cut_short && !self.is_by_line {
            self.unprinted.name_all();
            (outcome, is_cut_short) = (Outcome::Unavailable, true);
        }
        Printed { outcome, cut_short_after: (is_cut_short || self.interruption.has_come()).then_some(number) }
    }
}

/// Names each ID that may spread.
pub fn explain(outcome: Result<Receipt, SubmitError>) -> Result<TransactionId> {
    match outcome {
        Ok(Receipt { id, superseded, .. }) => {
            for earlier in superseded {
                crate::tell(format_args!("warning: {id} was first sent as {earlier}, which may spread too"));
            }
            Ok(id)
        }
        Err(SubmitError::Unconfirmed { sent, why }) => {
            let ids = Vec::from_iter(sent.iter().map(|transaction| transaction.id().to_string())).join(" or ");
            let words = if sent.is_empty() {
                "nothing was sent".into()
            } else if why.is_final() {
                format!("every node has rejected the request for {ids}, so this run has not made it spread")
            } else if why.is_outdated() {
                format!(
                    "no OK for {ids}, which is too old to be accepted now, so submit the payment anew. The old one may still spread too, if a node that is out of reach holds it"
                )
            } else if why.was_accepted() {
                format!("{ids} was accepted and may still spread, but is not known to have")
            } else if why.setbacks.iter().any(|(_, setback)| matches!(setback, Setback::MissingParents(_))) {
                format!(
                    "no OK for {ids}, which may still spread. Send its whole chain again, by --whole or --outbox, or submit anew what has grown too old for that"
                )
            } else {
                format!("no OK for {ids}, which may still spread")
            };
            Err(why).context(words)
        }
        Err(invalid) => Err(invalid.into()),
    }
}
