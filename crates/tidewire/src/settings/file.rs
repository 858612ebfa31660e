//! The TOML file. Every complaint about it names the line.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, Command};
use std::any::TypeId;
use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use toml::de::{DeTable, DeValue};

use super::{is_list, settings};

/// The values of each key, as they would be written behind its flag.
#[derive(Default)]
pub struct File(BTreeMap<String, Vec<OsString>>);

impl File {
    /// Reads a file whose keys must all be flags of `command`.
    pub fn read(path: &Path, command: &Command) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let table = DeTable::parse(&text).with_context(|| format!("cannot read {}", path.display()))?.into_inner();
        let folder = std::path::absolute(path)?.with_file_name("");
        let mut entries: Vec<_> = table.iter().collect();
        entries.sort_by_key(|(key, _)| key.span().start);
        let read_entry = |key: &str, value| Ok((key.to_owned(), values(flag(command, key, value)?, value, &folder)?));
        let entries = entries.into_iter().map(|(key, value)| {
            let line = 1 + text[..key.span().start].matches('\n').count();
            let entry: Result<_> = read_entry(key.get_ref(), value.get_ref());
            entry.with_context(|| format!("{}, line {line}: `{key}`", path.display()))
        });
        entries.collect::<Result<_>>().map(Self)
    }

    /// Makes its values the defaults of those flags that `command` has.
    pub fn apply(&self, command: Command) -> Command {
        command.mut_args(|flag| match flag.get_long().and_then(|key| self.0.get(key)) {
            Some(values) => flag.default_values(values),
            None => flag,
        })
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }
}

fn flag<'a>(command: &'a Command, key: &str, value: &DeValue) -> Result<&'a Arg> {
    ensure!(!value.is_table(), "the file has no sections; write every key at the top level");
    let likeness = |known: &str| strsim::jaro(known, key);
    match settings(command).max_by(|(one, _), (other, _)| likeness(one).total_cmp(&likeness(other))) {
        Some((known, flag)) if known == key => Ok(flag),
        Some((known, _)) if likeness(known) > 0.8 => bail!("there is no such setting; did you mean `{known}`?"),
        _ => bail!("there is no such setting; `tidewire config` lists them"),
    }
}

/// A relative path starts from the file's folder, so that the file means the same wherever the command is run.
fn values(flag: &Arg, value: &DeValue, folder: &Path) -> Result<Vec<OsString>> {
    let items = match value {
        DeValue::Array(items) if is_list(flag) => items.iter().map(|item| item.get_ref()).collect(),
        single => vec![single],
    };
    let is_path = flag.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    let convert = |item: &DeValue| {
        let text = match item {
            DeValue::String(text) => text.to_string(),
            DeValue::Integer(number) => number.to_string(),
            DeValue::Float(number) => number.to_string(),
            DeValue::Boolean(truth) => truth.to_string(),
            other => bail!("expected one value, not this {}", other.type_str()),
        };
        // Clap would cut it there, as it does a variable, and take parts that have not been checked.
        ensure!(
            !is_list(flag) || !text.contains(','),
            "cannot be {text:?}: write several as an array, like [\"a\", \"b\"]"
        );
        check(flag, &text).with_context(|| format!("cannot be {text:?}"))?;
        Ok(if is_path { folder.join(text).into() } else { text.into() })
    };
    items.into_iter().map(convert).collect()
}

/// Tries the flag's parser now, while the line is known.
fn check(flag: &Arg, text: &str) -> Result<()> {
    let alone = Command::new("").arg(Arg::new("value").value_parser(flag.get_value_parser().clone()));
    let Err(error) = alone.try_get_matches_from(["", "--", text]) else { return Ok(()) };
    Err(match (error.source(), error.get(ContextKind::ValidValue)) {
        (Some(reason), _) => anyhow!("{reason}"),
        (None, Some(choices)) if !text.is_empty() => anyhow!("choose from {choices}"),
        _ => anyhow!(ErrorKind::ValueValidation),
    })
}
