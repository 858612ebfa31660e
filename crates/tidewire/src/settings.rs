//! Settings come from a flag, or else the environment, or else a TOML file, or else the default.
//!
//! Only the flag is written by hand. `--max-pool-size` brings with it the variable `TIDEWIRE_MAX_POOL_SIZE`, the key
//! `max-pool-size` and its paragraph in `tidewire config`, and all of them go through the flag's parser. This holds for
//! every subcommand that has a [`Source`] among its flags.
//!
//! The file's values are given to clap as defaults. So its `requires` and `conflicts_with` do not see them, and a rule
//! that spans two settings must be checked after parsing.

mod file;
mod listing;

use anyhow::Result;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, Parser};
use std::path::PathBuf;

use file::File;
pub use listing::Listing;

/// The subcommand whose flags are all the keys that a file may have. Others take from it the few that they share.
const FULL_SET: &str = "node";

/// The flag that names the file.
#[derive(Args)]
pub struct Source {
    /// A TOML file of settings, which flags and the environment override. `tidewire config` prints one
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Reads the command line, the environment and the file. Like clap, it exits on `--help` and on a bad flag.
pub fn parse<A: Parser>() -> Result<(A, Listing)> {
    let mut command = A::command().mut_subcommands(with_environment);
    let mut matches = command.clone().get_matches();
    let (name, chosen) = subcommand(&matches);
    let name = name.to_owned();
    let mut file = File::default();
    if let Ok(Some(path)) = chosen.try_get_one::<PathBuf>("config") {
        file = File::read(path, find(&command, FULL_SET))?;
        command = command.mut_subcommand(&name, |subcommand| file.apply(subcommand));
        matches = command.clone().get_matches();
    }
    let listing = Listing::new(find(&A::command(), &name), subcommand(&matches).1, &file);
    Ok((A::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()), listing))
}

fn subcommand(matches: &ArgMatches) -> (&str, &ArgMatches) {
    matches.subcommand().expect("a subcommand is required")
}

fn find<'a>(command: &'a Command, name: &str) -> &'a Command {
    command.find_subcommand(name).expect("the subcommand exists")
}

fn with_environment(command: Command) -> Command {
    if !command.get_arguments().any(|flag| flag.get_id() == "config") {
        return command;
    }
    command.mut_args(|flag| {
        let Some(key) = flag.get_long() else { return flag };
        let (variable, delimiter) = (variable(key), is_list(&flag).then_some(','));
        flag.env(variable).hide_env_values(true).value_delimiter(delimiter)
    })
}

/// Each setting of a subcommand, with its key.
fn settings(command: &Command) -> impl Iterator<Item = (&str, &Arg)> {
    command.get_arguments().filter_map(|flag| Some((flag.get_long().filter(|&key| key != "config")?, flag)))
}

fn variable(key: &str) -> String {
    format!("TIDEWIRE_{}", key.to_uppercase().replace('-', "_"))
}

fn is_list(flag: &Arg) -> bool {
    matches!(flag.get_action(), ArgAction::Append)
}
