//! `tidewire forget`: overrules one part of what a stopped node has learnt.

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use std::process::ExitCode;
use tidewire_node::Memory;

use crate::{node, settings};

#[derive(Args)]
pub struct Flags {
    /// What to forget
    what: What,
    #[command(flatten)]
    source: settings::Source,
    #[command(flatten)]
    data_dir: node::DataDir,
}

#[derive(Clone, Copy, ValueEnum)]
enum What {
    /// What peers have shown and not sent. The node may then deny those payments
    Debts,
    /// The IDs that peers have named and not sent, and what has been lost with a pool or to damage. The node may then deny them
    Missing,
    /// All that it knows of the time. The node then goes by its own clock and its next peers'
    Clock,
    /// That it has had peers, and its address book. Without a seed it is then the first of its network
    Peers,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let data_dir = flags.data_dir.path()?;
    ensure!(data_dir.try_exists()?, "there is no folder {}; name the node's with --data-dir", data_dir.display());
    let memory = match flags.what {
        What::Debts => Memory::Debts,
        What::Missing => Memory::Missing,
        What::Clock => Memory::Clock,
        What::Peers => Memory::Peers,
    };
    tidewire_node::forget(&data_dir, memory).with_context(|| format!("cannot change {}", data_dir.display()))?;
    Ok(ExitCode::SUCCESS)
}
