//! `tidewire get`: IDs in, payloads out.

use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde_json::json;
use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::Duration;
use tidewire_client::{Error, Setback, TransactionId};

use super::format::OutputFlags;
use super::{NetworkFlags, Outcome, lines};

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
    let (mut outcome, mut output) = (Outcome::Done, io::stdout().lock());
    for id in given_or_piped(flags.ids) {
        let Ok(id) = id.inspect_err(|error| outcome = outcome.max(Outcome::report(error))) else { continue };
        let lack = match runtime.block_on(network.wait_for(&id, flags.wait)) {
            Ok(Some(transaction)) => flags.output.write(&mut output, &transaction, || json!({})).map(|()| None)?,
            Ok(None) => Some("it has not arrived, or has expired"),
            Err(why)
                if why
                    .setbacks
                    .iter()
                    .any(|(_, it)| matches!(it, Setback::Failed(Error::Refused { status: 410, .. }))) =>
            {
                Some("it is void")
            }
            Err(why) => {
                return Err(why).context(format!("there is no answer for {id}, and none behind it was asked for"));
            }
        };
        if let Some(why) = lack {
            outcome = outcome.max(Outcome::report(&anyhow!("{id} is not held: {why}")));
        }
        output.flush()?;
    }
    Ok(outcome)
}

pub(super) fn given_or_piped(given: Vec<TransactionId>) -> impl Iterator<Item = Result<TransactionId>> {
    let parse = |(line, number): (Result<Vec<u8>>, u64)| {
        line.and_then(|line| Ok(String::from_utf8_lossy(&line).trim().to_lowercase().parse()?))
            .context(format!("line {number}"))
    };
    let is_not_blank = |(line, _): &(Result<Vec<u8>>, u64)| !line.as_ref().is_ok_and(|it| it.trim_ascii().is_empty());
    let piped = given.is_empty().then(|| lines(io::stdin()).zip(1..).filter(is_not_blank).map(parse));
    given.into_iter().map(Ok).chain(piped.into_iter().flatten())
}
