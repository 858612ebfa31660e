//! Which network a pool belongs to: the settings that all nodes of a network share, recorded in the data folder.
//!
//! What a pool holds is never checked again. Under another name it would pour into that network, under a shorter `ttl`
//! it would be deleted, and under another rule peers would hang up on the node that sent it.

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;
use tidewire_protocol::NetworkName;
use tidewire_store::{Progress, Store};
use tidewire_transaction::{Slice, Transaction};
use tracing::warn;

use crate::error::{Change, Changes};
use crate::{Config, StartError, second_copy, small_file};

const NAME: &str = "network";
/// Earlier releases recorded only the rule, if there was one, in a file of this name.
const RULE_FILE: &str = "rule";
const NO_RULE: &str = "(none)";
const TTL: &str = "ttl";
const MAX_CLOCK_ERROR: &str = "max-clock-error";

/// What [`adopt`](crate::adopt) did.
#[derive(Debug)]
pub struct Adoption {
    /// What it recorded.
    pub changes: Changes,
    /// The transactions that the pool holds under the new settings.
    pub kept: u64,
    /// Those that have expired under the new settings, and will be deleted once the node runs.
    pub expired: u64,
}

/// The name that the node greets with, so that peers with another rule, or none, are turned away.
pub(crate) fn greeting_name(config: &Config) -> Result<NetworkName, StartError> {
    let Some(validator) = &config.validator else { return Ok(config.relay.network) };
    let name = format!("{}+{}", config.relay.network, validator.name());
    name.parse().map_err(|flaw| StartError::RuleName(name, flaw))
}

/// Refuses a pool that was filled under other settings. An empty one takes any. The store must be hiding nothing.
pub(crate) fn claim(config: &Config, store: &Store) -> Result<(), StartError> {
    let changes = changes(config).map_err(|error| StartError::Record(path(config), error))?;
    if !changes.0.is_empty() && (store.reader().stats().transactions > 0 || store.has_unread_files()) {
        return Err(StartError::OtherNetwork(config.data_dir.clone(), changes));
    }
    match record(config) {
        // A folder from an earlier release must open even on a full disk.
        Err(error) if changes.0.is_empty() => warn!("cannot record which network the pool belongs to: {error}"),
        outcome => outcome.map_err(|error| StartError::Record(path(config), error))?,
    }
    Ok(())
}

/// Records new settings, provided that peers that have them would take all that the pool then holds.
pub(crate) fn adopt(config: &Config, store: &mut Store, now_ms: u64) -> Result<Adoption, StartError> {
    let changes = changes(config).map_err(|error| StartError::Record(path(config), error))?;
    let found = store.reader().stats().transactions;
    let floor = Slice::containing(config.relay.lifetime.oldest_alive_ms(now_ms));
    let is_lifetime_new = changes.0.iter().any(|change| [TTL, MAX_CLOCK_ERROR].contains(&change.setting));
    store.hide_before(floor);
    let (mut log, mut step) = (store.reader().admissions(None, NonZeroU64::MIN).in_any_order(), Vec::new());
    let mut progress = Progress::More;
    while progress != Progress::CaughtUp {
        progress = log.read(&mut step);
        for transaction in step.drain(..).map(|admission| admission.transaction) {
            let unfit = |reason| StartError::Unfit(*transaction.id(), reason);
            check(config, &transaction).map_err(unfit)?;
            if is_lifetime_new {
                check_parents(store, &transaction, floor).map_err(unfit)?;
            }
        }
    }
    if store.has_unread_files() {
        return Err(StartError::Unread(config.data_dir.clone()));
    }
    record(config).map_err(|error| StartError::Record(path(config), error))?;
    let kept = store.reader().stats().transactions;
    Ok(Adoption { changes, kept, expired: found - kept })
}

fn check(config: &Config, transaction: &Transaction) -> Result<(), String> {
    config.relay.lifetime.check(transaction).map_err(|rule| rule.to_string())?;
    config.validator.as_ref().map_or(Ok(()), |rule| rule.check(transaction)).map_err(|refusal| refusal.to_string())
}

/// A parent that was deleted as expired may count as alive again. Peers would wait for it, and never admit its child.
fn check_parents(store: &Store, child: &Transaction, floor: Slice) -> Result<(), String> {
    child.parents().filter(|parent| parent.slice() >= floor).try_for_each(|parent| match store.contains(&parent) {
        Ok(true) => Ok(()),
        Ok(false) => Err(format!("its parent {parent} is gone, and would not count as expired")),
        Err(error) => Err(error.to_string()),
    })
}

fn path(config: &Config) -> PathBuf {
    config.data_dir.join(NAME)
}

fn settings(config: &Config) -> [(&'static str, String); 4] {
    let time = |time_ms| humantime::format_duration(Duration::from_millis(time_ms)).to_string();
    [
        ("network", config.relay.network.to_string()),
        (TTL, time(config.relay.lifetime.ttl_ms)),
        (MAX_CLOCK_ERROR, time(config.relay.lifetime.max_clock_error_ms)),
        ("rule", config.validator.as_ref().map_or(NO_RULE, |validator| validator.name()).into()),
    ]
}

/// What a folder has not recorded is taken to be unchanged.
fn changes(config: &Config) -> io::Result<Changes> {
    // 0.1.0 writes no checksum, and leaves the copy as it was.
    let is_damaged = |text: &str, _: &str| !second_copy::is_sealed(text) && !text.starts_with("network ");
    let text = match second_copy::read(&path(config), is_damaged)?.or_else(|| second_copy::of(&path(config))) {
        Some(text) => text,
        None => format!("rule {}", small_file::read(&config.data_dir.join(RULE_FILE))?.as_deref().unwrap_or(NO_RULE)),
    };
    let recorded = |setting| text.lines().filter_map(|line| line.split_once(' ')).find(|(key, _)| *key == setting);
    let changes = settings(config).into_iter().filter_map(|(setting, is)| {
        let (_, was) = recorded(setting).filter(|(_, was)| *was != is)?;
        Some(Change { setting, was: was.into(), is })
    });
    Ok(Changes(changes.collect()))
}

fn record(config: &Config) -> io::Result<()> {
    let text: String = settings(config).iter().map(|(setting, value)| format!("{setting} {value}\n")).collect();
    let (path, sealed) = (path(config), second_copy::sealed(&text));
    if !small_file::read(&path).is_ok_and(|recorded| recorded.as_ref() == Some(&sealed)) {
        small_file::replace(&path, &sealed)?;
    }
    second_copy::keep(&path, &text);
    Ok(())
}
