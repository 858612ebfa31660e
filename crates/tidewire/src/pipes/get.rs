//! `tidewire get`: IDs in, payloads out.
//!
//! Each ID takes a request. So while all are found, those behind the one whose turn it is are asked for too. Such an answer
//! counts only if it is the transaction. Any other is asked for again in its turn.

use anyhow::{Context, Result, anyhow};
use clap::Args;
use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use tidewire_client::{Error, Network, Setback, Transaction, TransactionId, Unavailable};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::format::OutputFlags;
use super::{NetworkFlags, Outcome, lines};

/// So many may be asked for before their turn, each over a connection of its own. Each prompt answer allows one more.
const AHEAD_MAX: usize = 32;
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
    let (queue, input) = mpsc::channel(32 * AHEAD_MAX);
    std::thread::spawn(move || given_or_piped(flags.ids).try_for_each(|id| queue.blocking_send(id)).is_ok());
    let turns = Turns { network, input, ahead: VecDeque::new(), window: 0 };
    runtime.block_on(print(turns, flags.wait, &flags.output))
}

async fn print(mut turns: Turns, wait: Duration, flags: &OutputFlags) -> Result<Outcome> {
    let (mut outcome, mut output) = (Outcome::Done, io::stdout().lock());
    while let Some((id, early)) = turns.next().await {
        let Ok(id) = id.inspect_err(|error| outcome = outcome.max(Outcome::report(error))) else { continue };
        let lack = match turns.fetch(id, early, wait).await {
            Ok(Some(transaction)) => flags.write(&mut output, &transaction, None).map(|()| None)?,
            Ok(None) => Some("it has not arrived, or has expired"),
            Err(why) if is_void(&why) => Some("it is void"),
            Err(why) => return Err(why).context(format!("there is no answer for {id}, and none behind it is printed")),
        };
        if let Some(why) = lack {
            outcome = outcome.max(Outcome::report(&anyhow!("{id} is not held: {why}")));
        }
        output.flush()?;
    }
    Ok(outcome)
}

fn is_void(why: &Unavailable) -> bool {
    why.setbacks.iter().any(|(_, it)| matches!(it, Setback::Failed(Error::Refused { status: 410, .. })))
}

/// A request that has left before its turn.
type Early = (Instant, JoinHandle<Option<Transaction>>);

struct Turns {
    network: Network,
    input: mpsc::Receiver<Result<TransactionId>>,
    ahead: VecDeque<(Result<TransactionId>, Option<Early>)>,
    window: usize,
}

impl Turns {
    async fn next(&mut self) -> Option<(Result<TransactionId>, Option<Early>)> {
        let turn = match self.ahead.pop_front() {
            Some(turn) => turn,
            None => (self.input.recv().await?, None),
        };
        while self.ahead.len() < self.window
            && let Ok(id) = self.input.try_recv()
        {
            let network = self.network.clone().with_patience(Duration::ZERO);
            let ask = |id| tokio::spawn(async move { network.transaction(&id).await.ok()? });
            let early = id.as_ref().ok().map(|&id| (Instant::now(), ask(id)));
            self.ahead.push_back((id, early));
        }
        Some(turn)
    }

    async fn fetch(
        &mut self,
        id: TransactionId,
        early: Option<Early>,
        wait: Duration,
    ) -> Result<Option<Transaction>, Unavailable> {
        if let Some((asked_at, early)) = early {
            let found = early.await.ok().flatten();
            self.note(found.is_some(), asked_at);
            if found.is_some() {
                return Ok(found);
            }
        }
        let (asked_at, found) = (Instant::now(), self.network.wait_for(&id, wait).await);
        self.note(matches!(found, Ok(Some(_))), asked_at);
        found
    }

    fn note(&mut self, is_found: bool, asked_at: Instant) {
        self.window = if is_found && asked_at.elapsed() < PROMPT_WITHIN { AHEAD_MAX.min(self.window + 1) } else { 0 };
    }
}

pub(super) fn given_or_piped(given: Vec<TransactionId>) -> impl Iterator<Item = Result<TransactionId>> {
    let parse = |(line, number): (Result<Vec<u8>>, u64)| {
        line.and_then(|line| Ok(String::from_utf8_lossy(&line).trim().to_lowercase().parse()?))
            .with_context(|| format!("line {number}"))
    };
    let is_not_blank = |(line, _): &(Result<Vec<u8>>, u64)| !line.as_ref().is_ok_and(|it| it.trim_ascii().is_empty());
    let piped = given.is_empty().then(|| lines(io::stdin()).zip(1..).filter(is_not_blank).map(parse));
    given.into_iter().map(Ok).chain(piped.into_iter().flatten())
}
