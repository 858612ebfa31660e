//! The `tidewire` command.

mod experiment;
mod node;
mod sim;
#[cfg(unix)]
mod testnet;

use clap::{Parser, Subcommand};
use std::process::ExitCode;

/// The transaction relay for Kestrel Pay.
#[derive(Parser)]
#[command(name = "tidewire", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run one node in the foreground, until SIGTERM or SIGINT
    Node(Box<node::Flags>),
    /// Run a network of nodes on this machine, under load and faults, and judge it against the promises
    #[cfg(unix)]
    Testnet(Box<testnet::Flags>),
    /// A node whose disk and clock obey `tidewire testnet`
    #[cfg(unix)]
    #[command(hide = true)]
    FaultyNode(Box<node::Flags>),
    /// Do the same in virtual time, with the node's own protocol code, on a network of any size
    Sim(Box<sim::Flags>),
}

fn main() -> ExitCode {
    let command = Arguments::parse().command;
    // Every link and every client is a file, and many systems start a process with room for only 256 or 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(65_536) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
    let outcome = match command {
        Command::Node(flags) => node::run(*flags, |config| Ok(tidewire_node::Node::start(config)?)),
        #[cfg(unix)]
        Command::FaultyNode(flags) => node::run(*flags, tidewire_testnet::start_faulty_node),
        #[cfg(unix)]
        Command::Testnet(flags) => Ok(testnet::run(*flags)),
        Command::Sim(flags) => sim::run(*flags),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
