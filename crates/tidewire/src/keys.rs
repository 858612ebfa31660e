//! `tidewire key`: a node's key, or a new one for an owner or a payer.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use data_encoding::HEXLOWER as HEX;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tidewire_grants::keys::{self, SigningKey};

use crate::{node, print, read_text};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Flags {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    node: node::KeyFlags,
}

#[derive(Subcommand)]
enum Action {
    /// Write an owner's or a payer's secret key to a new file, and print its public key
    New {
        /// It must not exist yet
        file: PathBuf,
    },
    /// Print the public key of a file that `key new` has made
    Show {
        /// The secret key
        file: PathBuf,
    },
}

pub fn run(Flags { action, node }: Flags) -> Result<ExitCode> {
    let secret = match action {
        None => return print(format!("{}\n", tidewire_node::public_key(&node.key_file()?)?)),
        Some(Action::New { file }) => keys::create_secret(&file, keys::SECRET_LABEL)?,
        Some(Action::Show { file }) => read_secret(&file)?,
    };
    print(format!("{}\n", HEX.encode(&keys::public(&secret))))
}

/// Reads a file that `tidewire key new` has made. No error shows what is in it.
pub fn read_secret(path: &Path) -> Result<SigningKey> {
    let read = || keys::parse_secret(&read_text(path)?);
    read().with_context(|| format!("cannot read a key from {}", path.display()))
}
