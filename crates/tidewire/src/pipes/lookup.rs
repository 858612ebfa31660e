//! `tidewire lookup`: IDs in, and what became of each out.

use anyhow::Result;
use clap::Args;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::process::ExitCode;
use tidewire_client::{LOOKUP_LENGTH_MAX, Lookup, LookupState, TransactionId};

use super::{NetworkFlags, Outcome, get};

#[derive(Args)]
#[command(after_help = super::EXIT_STATUSES)]
pub struct Flags {
    /// Which to look up [default: those on standard input, one a line, taken 1,000 at a time]
    #[arg(value_name = "ID", required = io::stdin().is_terminal())]
    ids: Vec<TransactionId>,
    /// Also print how many of the node's peers hold each, and how many it asked, like 31/32
    #[arg(long)]
    peers: bool,
    #[command(flatten)]
    network: NetworkFlags,
}

pub fn run(flags: Flags) -> ExitCode {
    Outcome::of_reading(look_up(flags)).into()
}

fn look_up(flags: Flags) -> Result<Outcome> {
    let (network, runtime) = flags.network.open()?;
    let (mut outcome, mut output) = (Outcome::Done, BufWriter::new(crate::stdio::output()));
    let mut input = get::given_or_piped(flags.ids).fuse();
    loop {
        let valid =
            input.by_ref().filter_map(|id| id.map_err(|error| outcome = outcome.max(Outcome::report(&error))).ok());
        let ids = Vec::from_iter(valid.take(LOOKUP_LENGTH_MAX));
        if ids.is_empty() {
            return Ok(outcome);
        }
        for Lookup { id, state, peers_asked, peers_holding } in runtime.block_on(network.look_up(&ids, flags.peers))? {
            let (word, verdict) = match state {
                LookupState::Held => ("held", Outcome::Done),
                LookupState::Absent => ("absent", Outcome::Refused),
                LookupState::Expired => ("expired", Outcome::Refused),
                LookupState::Void => ("void", Outcome::Refused),
                LookupState::Unknown => ("unknown", Outcome::Unavailable),
            };
            outcome = outcome.max(verdict);
            let peers = peers_holding.zip(peers_asked).map(|(holding, asked)| format!(" {holding}/{asked}"));
            writeln!(output, "{id} {word}{}", peers.unwrap_or_default())?;
        }
        output.flush()?;
    }
}
