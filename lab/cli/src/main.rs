//! The `tidewire-lab` command: everything that runs, attacks or measures a network. None of it is in `tidewire`.

mod experiment;
mod fleet;
mod report;
mod sim;
mod sweep;
mod testnet;

use anyhow::Result;
use clap::{Parser, Subcommand};
use std::process::ExitCode;
use tidewire::{Listing, node};
use tidewire_node::Node;

/// Runs networks of Tidewire nodes, real or simulated, and judges them against the promises.
#[derive(Parser)]
#[command(name = "tidewire-lab", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a network of nodes on this machine, under load and faults, and judge it against the promises
    Testnet(Box<testnet::Flags>),
    /// Do the same on many machines
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Do the same in virtual time, with the node's own protocol code, on a network of any size
    Sim(Box<sim::Flags>),
    /// Simulate every scenario over many seeds, shrunk to a small size, and print a table
    Sweep(sweep::Flags),
    /// Measure real nodes with a full pool, or one node's intake
    Scale(tidewire_scale::Flags),
    /// Make an HTML page from the JSON report of a run. Several runs are set side by side
    Report(report::Flags),
    /// A node whose disk and clock obey `tidewire-lab testnet`
    #[command(hide = true)]
    FaultyNode(Box<node::Flags>),
    /// An attacker for `tidewire-lab testnet`
    #[command(hide = true)]
    HostileNode(Box<node::Flags>),
    /// `tidewire node`, for this package's tests: Cargo does not rebuild another package's program for them
    #[command(hide = true)]
    Node(Box<node::Flags>),
}

fn main() -> ExitCode {
    tidewire::run_command(|Arguments { command }, listing| run(command, &listing))
}

fn run(command: Command, listing: &Listing) -> Result<ExitCode> {
    match command {
        Command::Testnet(flags) => {
            tidewire::allocate_for_many_threads();
            Ok(testnet::run(*flags))
        }
        Command::Fleet(command) => Ok(command.run()),
        Command::Sim(flags) => sim::run(*flags),
        Command::Sweep(flags) => sweep::run(flags).or_else(|error| Ok(experiment::exit_status(Err(error)))),
        Command::Scale(flags) => tidewire_scale::measure(flags).map(|()| ExitCode::SUCCESS),
        Command::Report(flags) => report::run(flags),
        Command::FaultyNode(flags) => node::run(*flags, listing, tidewire_testnet::start_faulty_node),
        Command::HostileNode(flags) => node::run(*flags, listing, tidewire_testnet::start_hostile_node),
        Command::Node(flags) => node::run(*flags, listing, |config| Ok(Node::start(config)?)),
    }
}
