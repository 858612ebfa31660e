//! Settings come from a flag, or else the environment, or else a TOML file, or else the default.
//!
//! Only the flag is written by hand. `--max-pool-size` brings with it the variable `TIDEWIRE_MAX_POOL_SIZE`, the key
//! `max-pool-size` and its paragraph in `tidewire config`, and all of them go through the flag's parser. Any other
//! subcommand with a [`Source`] among its flags reads the same file and variables, for those flags that it shares.
//!
//! The file's values are given to clap as defaults. So its `requires` and `conflicts_with` do not see them, and a rule
//! that spans two settings must be checked after parsing.

mod file;
mod listing;

use anyhow::{Result, bail, ensure};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, Parser};
use std::ffi::OsString;
use std::path::PathBuf;
use tidewire_grants::keys::SECRET_LABEL;

use file::File;
pub use listing::Listing;

/// The subcommand whose flags are the settings.
const FULL_SET: &str = "node";
const TOKENS: [&str; 2] = ["api_token_file", "admin_token_file"];

/// The flag that names the file.
#[derive(Args)]
pub struct Source {
    /// The node's TOML file of settings, which flags and the environment override. `tidewire config` prints one
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Reads a command line, the environment and the file. It never exits, since a running node calls it too.
///
/// `--help` and a bad flag are a [`clap::Error`].
pub fn parse_from<A: Parser>(words: Vec<OsString>) -> Result<(A, Listing)> {
    // Clap would repeat it in its error, and so in a log.
    if words
        .iter()
        .any(|word| word.to_string_lossy().split_once(SECRET_LABEL).is_some_and(|(_, rest)| rest.len() >= 64))
    {
        let advice =
            "cannot take one of the arguments: that is a secret key; `tidewire key show FILE` prints its public one\n";
        return Err(clap::Error::raw(ErrorKind::ValueValidation, advice).into());
    }
    let declared = A::command();
    let full_set = find(&declared, FULL_SET);
    let mut command = declared.clone().mut_subcommands(|subcommand| with_environment(subcommand, full_set));
    let matches = command.clone().try_get_matches_from(&words).map_err(blame_variable)?;
    let (name, chosen) = subcommand(&matches);
    let name = name.to_owned();
    let mut file = File::default();
    if let Ok(Some(path)) = chosen.try_get_one::<PathBuf>("config") {
        file = File::read(path, full_set)?;
        command = command.mut_subcommand(&name, |subcommand| file.apply(subcommand));
    }
    if name != FULL_SET && TOKENS.iter().any(|id| is_typed(chosen, id)) {
        command = command.mut_subcommand(&name, without_inherited_tokens);
    }
    let matches = command.clone().try_get_matches_from(&words)?;
    check_spelling(&command, &matches, &file)?;
    if [FULL_SET, "config"].contains(&name.as_str()) && file.has("seed") {
        let has = |id| subcommand(&matches).1.get_raw(id).is_some_and(|values| values.len() > 0);
        // It would pass for a network of one, and be ready.
        let has_a_way_in = ["seed", "seeds_file", "peer"].into_iter().any(has);
        ensure!(
            has_a_way_in,
            "`seed` is an empty list; name a listener there, or remove that line to begin a new network"
        );
    }
    let listing = Listing::new(find(&declared, &name), subcommand(&matches).1, &file);
    Ok((A::from_arg_matches(&matches)?, listing))
}

/// A variable that is no setting may be a script's own, or one of Kubernetes. It is taken for a slip only if it is nearly that of a
/// setting which has not been given.
fn check_spelling(command: &Command, matches: &ArgMatches, file: &File) -> Result<()> {
    let is_known = |name: &OsString| {
        command.get_subcommands().flat_map(Command::get_arguments).any(|flag| flag.get_env() == Some(name))
    };
    let (name, chosen) = subcommand(matches);
    let is_given = |flag: &Arg| {
        chosen.value_source(flag.get_id().as_str()).is_some_and(|source| source != ValueSource::DefaultValue)
            || flag.get_long().is_some_and(|key| file.has(key))
    };
    let unset = find(command, name).get_arguments().filter(|flag| !is_given(flag));
    let unset = Vec::from_iter(unset.filter_map(|flag| flag.get_env()?.to_str()));
    for (name, _) in std::env::vars_os().filter(|(name, _)| !is_known(name)) {
        let distance = |setting: &str| strsim::damerau_levenshtein(&name.to_string_lossy().to_uppercase(), setting);
        let is_near = |setting: &&&str| distance(setting) <= if setting.len() > variable("seed").len() { 2 } else { 1 };
        if let Some(meant) = unset.iter().filter(is_near).min_by_key(|setting| distance(setting)) {
            bail!("the variable {} is no setting; did you mean {meant}?", name.display());
        }
    }
    Ok(())
}

fn is_typed(matches: &ArgMatches, id: &str) -> bool {
    matches.try_contains_id(id).is_ok() && matches.value_source(id) == Some(ValueSource::CommandLine)
}

/// A token that is typed may be for another node than the one of the settings, which must not be sent that one's.
fn without_inherited_tokens(command: Command) -> Command {
    command.mut_args(|flag| match flag.get_id().as_str() {
        id if TOKENS.contains(&id) => flag.env(None).default_value(None),
        "token_is_typed" => flag.default_value("true"),
        _ => flag,
    })
}

/// Clap names the flag even when the bad value came from the environment.
fn blame_variable(mut error: clap::Error) -> clap::Error {
    let text = |kind| error.get(kind).map(ToString::to_string).unwrap_or_default();
    let name = variable(text(ContextKind::InvalidArg).trim_start_matches('-').split(' ').next().unwrap_or_default());
    if std::env::var(&name).is_ok_and(|value| value.split(',').any(|item| item == text(ContextKind::InvalidValue))) {
        error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![format!("it comes from {name}").into()]));
    }
    error
}

fn subcommand(matches: &ArgMatches) -> (&str, &ArgMatches) {
    matches.subcommand().expect("a subcommand is required")
}

fn find<'a>(command: &'a Command, name: &str) -> &'a Command {
    command.find_subcommand(name).expect("the subcommand exists")
}

fn with_environment(command: Command, full_set: &Command) -> Command {
    if !command.get_arguments().any(|flag| flag.get_id() == "config") {
        return command;
    }
    command.mut_args(|flag| {
        let is_setting = |key: &&str| full_set.get_arguments().any(|known| known.get_long() == Some(key));
        let Some(key) = flag.get_long().filter(is_setting) else { return flag };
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
