//! `tidewire get`: IDs in, payloads out.
//!
//! Each ID takes a request, so while all are found, a growing group is asked for at once. Such an answer counts only if it is the
//! transaction. Any other is asked for again alone, since the group itself may have been in its way.

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures_util::future::join_all;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewire_client::{Error, Network, Setback, Transaction, TransactionId, Unavailable};
use tokio::sync::mpsc;

use super::format::OutputFlags;
use super::{NetworkFlags, Outcome, lines};

/// Each of a group takes a connection.
const GROUP_MAX: usize = 32;
/// A slower answer may mean that the line is full, and then each request would only wait behind the others.
const PROMPT_WITHIN: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(after_help = super::EXIT_STATUSES)]
pub struct Flags {
    /// Which to get [default: those on standard input, one a line]
    #[arg(value_name = "ID", required = io::stdin().is_terminal())]
    ids: Vec<TransactionId>,
    /// How long to wait for each that has not arrived, written like 30s
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = tidewire_node::parse_duration)]
    wait: Duration,
    #[command(flatten)]
    output: OutputFlags,
    #[command(flatten)]
    network: NetworkFlags,
}

pub fn run(flags: Flags) -> ExitCode {
    Outcome::of_reading(get(flags)).into()
}

fn get(flags: Flags) -> Result<Outcome> {
    let (network, runtime) = flags.network.open()?;
    // Reading has a thread of its own, so that an answer is printed without waiting for the next line of input.
    let (queue, mut input) = mpsc::channel(32 * GROUP_MAX);
    std::thread::spawn(move || given_or_piped(flags.ids).try_for_each(|id| queue.blocking_send(id)).is_ok());
    let (mut outcome, mut output) = (Outcome::Done, crate::stdio::output());
    let (mut group, mut size, mut size_max) = (Vec::new(), 1, GROUP_MAX);
    while input.blocking_recv_many(&mut group, size) > 0 {
        let (began, count) = (Instant::now(), group.len());
        let mut found =
            if count > 1 { runtime.block_on(ask_together(&network, &group)) } else { Vec::new() }.into_iter();
        let mut are_all_held = true;
        for (id, early) in group.drain(..).map(|id| (id, found.next())) {
            let Ok(id) = id.inspect_err(|error| outcome = outcome.max(Outcome::report(error))) else { continue };
            let was_missed = matches!(early, Some(None));
            let answer = match early.flatten() {
                Some(transaction) => Ok(Some(transaction)),
                None => runtime.block_on(network.wait_for(&id, flags.wait)),
            };
            match held_or_why_not(answer)
                .with_context(|| format!("there is no answer for {id}, and none behind it is printed"))?
            {
                Ok(transaction) => {
                    // The group may have been too large for one of the customer's limits.
                    size_max = if was_missed { size_max.min(count / 2) } else { size_max };
                    flags.output.write(&mut output, &transaction, None)?;
                }
                Err(why) => {
                    outcome = outcome.max(Outcome::report(&anyhow!("{id} is not held: {why}")));
                    are_all_held = false;
                }
            }
            output.flush()?;
        }
        size = if are_all_held && began.elapsed() < PROMPT_WITHIN { size_max.min(2 * size) } else { 1 };
    }
    Ok(outcome)
}

/// Those that a node gives at the first try.
async fn ask_together(network: &Network, ids: &[Result<TransactionId>]) -> Vec<Option<Transaction>> {
    let network = network.clone().with_patience(Duration::ZERO);
    let ids = Vec::from_iter(ids.iter().map(|id| id.as_ref().ok().copied()));
    // On the runtime's own thread, no answer has to wake this one.
    let all = tokio::spawn(async move {
        let network = &network;
        join_all(ids.into_iter().map(|id| async move { network.transaction(&id?).await.ok()? })).await
    });
    all.await.unwrap_or_default()
}

fn held_or_why_not(
    answer: Result<Option<Transaction>, Unavailable>,
) -> Result<Result<Transaction, &'static str>, Unavailable> {
    let is_void = |setback: &Setback| matches!(setback, Setback::Failed(Error::Refused { status: 410, .. }));
    match answer {
        Err(why) if why.setbacks.iter().any(|(_, it)| is_void(it)) => Ok(Err("it is void")),
        answer => Ok(answer?.ok_or("it has not arrived, or has expired")),
    }
}

pub(super) fn given_or_piped(given: Vec<TransactionId>) -> impl Iterator<Item = Result<TransactionId>> {
    let parse = |(line, number): (Result<Vec<u8>>, u64)| {
        line.and_then(|line| Ok(String::from_utf8_lossy(&line).trim().to_lowercase().parse()?))
            .with_context(|| format!("line {number}"))
    };
    let is_not_blank = |(line, _): &(Result<Vec<u8>>, u64)| !line.as_ref().is_ok_and(|it| it.trim_ascii().is_empty());
    let piped = given.is_empty().then(|| lines(crate::stdio::input()).zip(1..).filter(is_not_blank).map(parse));
    given.into_iter().map(Ok).chain(piped.into_iter().flatten())
}
