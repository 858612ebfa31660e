//! Which network a pool belongs to: the settings that all nodes of a network share.
//!
//! What a pool holds is never checked again. Under another name it would pour into that network, under a shorter `ttl`
//! it would be deleted, and under another rule peers would hang up on the node that sent it.
//!
//! The settings are the pool's label, so they go wherever it is moved. The file `network`, beside the pool, names the pool
//! that it speaks of, and stands in for a label that is lost. Once a pool's settings have been changed it no longer does,
//! since a pool that has no label may be a backup from before.

use std::io;
use std::num::NonZeroU64;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tidewire_protocol::NetworkName;
use tidewire_store::{Admission, Export, Progress, Rule, Store};
use tidewire_transaction::{Lifetime, Slice, Transaction};
use tracing::warn;

use super::{Record, migrate, second_copy, set_aside, small_file, time};
use crate::error::{Change, Changes};
use crate::{Config, StartError};

pub(crate) const NAME: &str = "network";
const NO_RULE: &str = "(none)";
const UNKNOWN: &str = "not recorded";
const POOL: &str = "pool";
/// The one that the folder had before, which may have been set aside.
const FORMER_POOL: &str = "former-pool";
/// Follows the tag of a pool that has had other settings, in the name of an empty file.
const ADOPTED_SUFFIX: &str = ".adopted";
const RULE: &str = "rule";
const TTL: &str = "ttl";
const MAX_CLOCK_ERROR: &str = "max-clock-error";
/// How long [`adopt`] waits for the disk. The store has done without a bad sector long before.
const READ_PATIENCE: Duration = Duration::from_secs(20);

/// What [`adopt`](crate::adopt) did.
#[derive(Debug)]
pub struct Adoption {
    /// What it recorded.
    pub changes: Changes,
    /// The transactions that the pool holds under the new settings.
    pub kept: u64,
    /// Those that have expired under the new settings, and will be deleted once the node runs.
    pub expired: u64,
    /// How often it met damage. It mends that, so neither the node nor `verify` will tell of it.
    pub damage_found: u64,
}

/// The name that the node greets with, so that peers with another rule, or none, are turned away.
pub(crate) fn greeting_name(config: &Config) -> Result<NetworkName, StartError> {
    let Some(validator) = &config.validator else { return Ok(config.relay.network) };
    let name = with_rule(config.relay.network.as_str(), Some(validator.name()));
    name.parse().map_err(|flaw| StartError::RuleName(name, flaw))
}

/// Refuses as [`claim`] would, by the pool's label alone. Opening the store cuts damage away, which only a run would then count.
pub(crate) fn check_label(config: &Config) -> Result<(), StartError> {
    let Ok(pool) = Export::unlocked(&config.data_dir.join(crate::POOL_FOLDER)) else { return Ok(()) };
    let changes = changes_from(config, &Vec::from_iter(pool.labels().iter().flatten().map(|label| text_of(label))));
    let mut holds_any = false;
    if !changes.0.is_empty() {
        pool.read_in_detail(|found| {
            holds_any = !found.is_torn_off;
            ControlFlow::Break(())
        });
    }
    if holds_any { Err(StartError::OtherNetwork(config.data_dir.clone(), changes)) } else { Ok(()) }
}

/// Refuses a pool that was filled under other settings. An empty one takes any. The store must be hiding nothing.
pub(crate) fn claim(config: &Config, store: Store) -> Result<Store, StartError> {
    let read_changes = |store: &Store| changes(config, store).map_err(|error| StartError::Record(path(config), error));
    let changes = read_changes(&store)?;
    if !changes.0.is_empty() && (store.reader().stats().transactions > 0 || store.has_unread_files()) {
        return Err(StartError::OtherNetwork(config.data_dir.clone(), changes));
    }
    // It has had no other settings, so no backup of it has.
    let is_new = store.labels().is_ok_and(|it| it.is_empty()) && !path(config).exists();
    if let Err(error) = record(config, &store, &if is_new { Changes(Vec::new()) } else { changes }) {
        // A full disk is no obstacle, provided that the next start would take these settings too.
        if !read_changes(&store)?.0.is_empty() {
            return Err(StartError::Record(path(config), error));
        }
        warn!("cannot record which network the pool belongs to: {error}");
    }
    Ok(store)
}

/// Records new settings, provided that peers that have them would take all that the pool then holds.
///
/// The clock may be ahead, so it leaves out only what has expired by the folder's own time too.
pub(crate) fn adopt(config: &Config, store: Store, now_ms: u64) -> Result<Adoption, StartError> {
    let changes = changes(config, &store).map_err(|error| StartError::Record(path(config), error))?;
    let (rule, has_put_off) = rule_for_adoption(config, &changes);
    let store = &mut store.salvage_by(rule).map_err(|error| StartError::Pool(config.data_dir.clone(), error))?;
    let lifetime = config.relay.lifetime;
    let floor_at = |time_ms| Slice::containing(lifetime.oldest_alive_ms(time_ms));
    let (Record { saved, has_had_peers, .. }, _) = Record::load(&config.data_dir, &lifetime, now_ms);
    let former = recorded(&store.labels().unwrap_or_default(), Some(&config.data_dir));
    let expired = Slice::containing(former.first().map_or(lifetime, |it| it.1).oldest_alive_ms(now_ms));
    let letters_before =
        if has_had_peers { super::Pledged::letters_before(&config.data_dir, expired) } else { Slice(0) };
    let sure_ms = time::earliest_ms(&saved).map(|time_ms| time_ms.min(now_ms));
    let is_lifetime_new = changes.0.iter().any(|change| [TTL, MAX_CLOCK_ERROR].contains(&change.setting));
    // Peers whose clocks are behind can still pull what has just expired.
    store.hide_before(floor_at(sure_ms.unwrap_or(0).saturating_sub(lifetime.max_clock_error_ms)));
    let (mut log, mut step) = (store.reader().admissions(None, NonZeroU64::MIN).in_any_order(), Vec::new());
    let (mut progress, mut reached, mut moved_at) = (Progress::More, log.cursor().position(), Instant::now());
    while progress != Progress::CaughtUp {
        progress = log.read(&mut step);
        if !step.is_empty() || progress == Progress::CaughtUp || log.cursor().position() > reached {
            (reached, moved_at) = (log.cursor().position(), Instant::now());
        } else if moved_at.elapsed() >= READ_PATIENCE {
            return Err(StartError::Unread(config.data_dir.clone()));
        }
        for Admission { transaction, admitted_at_ms, .. } in step.drain(..) {
            let unfit = |reason| StartError::Unfit(*transaction.id(), reason);
            check(config, &transaction).map_err(unfit)?;
            let floor = floor_at(sure_ms.unwrap_or(admitted_at_ms.min(now_ms)));
            if is_lifetime_new && transaction.id().slice() >= floor {
                if transaction.id().slice() < letters_before {
                    return Err(unfit("it has expired, and may have been paid again as a dead letter".into()));
                }
                check_parents(store, &transaction, floor).map_err(unfit)?;
            }
        }
    }
    if store.is_mending() {
        // What is damaged counts as held until then. Without room for the repair, that is left to the node.
        let _ = store.tidy();
    }
    // The compactor may only just have set a file aside, and not yet have read it.
    if store.has_unread_files()
        && (store.tidy().is_err() || store.has_unread_files())
        && !has_put_off.load(Ordering::Relaxed)
    {
        return Err(StartError::Unread(config.data_dir.clone()));
    }
    record_or_undo(config, store, &changes).map_err(|error| StartError::Record(path(config), error))?;
    let [all, alive] = [Slice(0), floor_at(now_ms)].map(|floor| {
        store.hide_before(floor);
        store.reader().stats()
    });
    let (kept, damage_found) = (alive.transactions, alive.damage_found);
    Ok(Adoption { changes, kept, expired: all.transactions.saturating_sub(kept), damage_found })
}

/// What may be taken out of quarantine.
pub(crate) fn rule_for_salvage(config: &Config) -> Rule {
    let config = config.clone();
    Box::new(move |transaction| check(&config, transaction).is_ok())
}

/// An adoption can still fail, so it salvages only what is valid under the recorded settings too. The flag tells whether
/// that has left anything for the next start.
fn rule_for_adoption(config: &Config, changes: &Changes) -> (Rule, Arc<AtomicBool>) {
    let (is_valid, mut recorded, mut can_judge) = (rule_for_salvage(config), config.relay.lifetime, true);
    for Change { setting, was, .. } in changes.0.iter().filter(|change| change.was != UNKNOWN) {
        match (*setting, crate::parse_duration(was).map(|time| time.as_millis() as u64)) {
            (TTL, Ok(time_ms)) => recorded.ttl_ms = time_ms,
            (MAX_CLOCK_ERROR, Ok(time_ms)) => recorded.max_clock_error_ms = time_ms,
            _ => can_judge &= *setting != RULE || was == NO_RULE,
        }
    }
    let has_put_off = Arc::new(AtomicBool::new(false));
    let flag = has_put_off.clone();
    let rule = move |transaction: &Transaction| {
        let (is_valid, was_valid) = (is_valid(transaction), can_judge && recorded.check(transaction).is_ok());
        flag.fetch_or(is_valid && !was_valid, Ordering::Relaxed);
        is_valid && was_valid
    };
    (Box::new(rule), has_put_off)
}

fn check(config: &Config, transaction: &Transaction) -> Result<(), String> {
    config.relay.lifetime.check(transaction).map_err(|rule| rule.to_string())?;
    if config.owner.is_none() {
        crate::validator::check_plain(transaction).map_err(|refusal| refusal.to_string())?;
    }
    config.validator.as_ref().map_or(Ok(()), |rule| rule.check(transaction)).map_err(|refusal| refusal.to_string())
}

/// A parent that was deleted as expired may count as alive again. Peers would wait for it, and never admit its child.
fn check_parents(store: &Store, child: &Transaction, floor: Slice) -> Result<(), String> {
    child.parents().filter(|parent| parent.slice() >= floor && !store.reader().is_void(parent)).try_for_each(|parent| {
        match store.contains(&parent) {
            Ok(true) => Ok(()),
            Ok(false) => Err(format!("its parent {parent} is gone, and would not count as expired")),
            Err(error) => Err(error.to_string()),
        }
    })
}

fn path(config: &Config) -> PathBuf {
    config.data_dir.join(NAME)
}

fn adopted_path(config: &Config, store: &Store) -> PathBuf {
    config.data_dir.join(tag_of(store) + ADOPTED_SUFFIX)
}

fn settings(config: &Config) -> [(&'static str, String); 4] {
    let time = |time_ms| humantime::format_duration(Duration::from_millis(time_ms)).to_string();
    [
        ("network", config.relay.network.to_string()),
        (TTL, time(config.relay.lifetime.ttl_ms)),
        (MAX_CLOCK_ERROR, time(config.relay.lifetime.max_clock_error_ms)),
        (RULE, config.validator.as_ref().map_or(NO_RULE, |validator| validator.name()).into()),
    ]
}

/// What has never been recorded is taken to be unchanged, unless the pool has come from elsewhere.
fn changes(config: &Config, store: &Store) -> io::Result<Changes> {
    let mut records: Vec<_> = store.labels()?.iter().map(|label| text_of(label)).collect();
    let unknown = || settings(config).map(|(setting, _)| format!("{setting} {UNKNOWN}"));
    if records.is_empty() && adopted_path(config, store).exists() {
        records.extend(unknown());
    }
    if let Some(text) = migrate::network(&config.data_dir)? {
        records.push(text);
    } else if records.is_empty() {
        match second_copy::read_sealed(&path(config)) {
            Ok(None) => records.push(format!("rule {NO_RULE}")),
            Ok(Some(text)) if value_of(POOL, &text) == Some(&tag_of(store)) => records.push(text),
            _ => records.extend(unknown()),
        }
    }
    Ok(changes_from(config, &records))
}

fn changes_from(config: &Config, records: &[String]) -> Changes {
    let changes = settings(config).into_iter().filter_map(|(setting, is)| {
        let was = records.iter().filter_map(|text| value_of(setting, text)).find(|was| *was != is)?;
        Some(Change { setting, was: was.into(), is })
    });
    Changes(changes.collect())
}

/// The network, as nodes greet with it, and the lifetime that each of a pool's labels gives. The file stands in for none.
pub(super) fn recorded(labels: &[String], data_dir: Option<&Path>) -> Vec<(String, Lifetime)> {
    let parse = |text: String| {
        let time_ms = |setting| Some(crate::parse_duration(value_of(setting, &text)?).ok()?.as_millis() as u64);
        let network = with_rule(value_of(NAME, &text)?, value_of(RULE, &text).filter(|&rule| rule != NO_RULE));
        Some((network, Lifetime { ttl_ms: time_ms(TTL)?, max_clock_error_ms: time_ms(MAX_CLOCK_ERROR)? }))
    };
    let read = |data_dir: &Path| {
        migrate::network(data_dir).ok().flatten().or_else(|| second_copy::read_sealed(&data_dir.join(NAME)).ok()?)
    };
    let in_file = data_dir.filter(|_| labels.is_empty()).and_then(read);
    labels.iter().map(|label| text_of(label)).chain(in_file).filter_map(parse).collect()
}

fn with_rule(network: &str, rule: Option<&str>) -> String {
    rule.map_or_else(|| network.into(), |rule| format!("{network}+{rule}"))
}

fn text_of(label: &str) -> String {
    label.replace(',', "\n").replace(['=', '_'], " ")
}

fn value_of<'a>(setting: &str, text: &'a str) -> Option<&'a str> {
    text.lines().filter_map(|line| line.split_once(' ')).find(|(key, _)| *key == setting).map(|(_, value)| value)
}

pub(super) fn tag_of(store: &Store) -> String {
    text_of_tag(store.tag())
}

pub(super) fn text_of_tag(tag: u32) -> String {
    format!("{tag:08x}")
}

/// The tags of the present pool and of the former, as far as they are recorded.
fn pools_of(data_dir: &Path) -> Vec<String> {
    let text = second_copy::read_sealed(&data_dir.join(NAME)).ok().flatten().unwrap_or_default();
    [POOL, FORMER_POOL].into_iter().filter_map(|key| value_of(key, &text).map(Into::into)).collect()
}

/// Whether this folder's node has filled the pool with this tag. `None` if it does not record that.
pub(super) fn has_filled(data_dir: &Path, tag: u32) -> Option<bool> {
    Some(pools_of(data_dir)).filter(|tags| !tags.is_empty()).map(|tags| tags.contains(&text_of_tag(tag)))
}

/// A label can be changed on a disk that has no room for the file.
fn record_or_undo(config: &Config, store: &Store, changes: &Changes) -> io::Result<()> {
    let (labels, adopted) = (store.labels()?, adopted_path(config, store));
    let had_adopted = adopted.try_exists()?;
    record(config, store, changes).inspect_err(|_| {
        if store.set_labels(&labels).is_ok() && !had_adopted {
            let _ = std::fs::remove_file(&adopted);
        }
    })
}

fn record(config: &Config, store: &Store, changes: &Changes) -> io::Result<()> {
    let label = settings(config).map(|(setting, value)| format!("{setting}={}", value.replace(' ', "_"))).join(",");
    if changes.0.iter().any(|change| change.was != UNKNOWN) {
        small_file::replace(&adopted_path(config, store), "")?;
    }
    if let Some(last) = pools_of(&config.data_dir).first().filter(|last| **last != tag_of(store)) {
        set_aside::note_replacement(&config.data_dir, &config.relay.lifetime, last, None)?;
    }
    // Before the file, since one that names a pool leaves the word to its label.
    store.set_labels(&[label])?;
    let former = pools_of(&config.data_dir).into_iter().find(|tag| *tag != tag_of(store));
    let lines = settings(config).into_iter().chain([(POOL, tag_of(store))]).chain(former.map(|tag| (FORMER_POOL, tag)));
    let text: String = lines.map(|(setting, value)| format!("{setting} {value}\n")).collect();
    let (path, sealed) = (path(config), second_copy::sealed(&text));
    if !small_file::read(&path).is_ok_and(|recorded| recorded.as_ref() == Some(&sealed)) {
        small_file::replace(&path, &sealed)?;
    }
    second_copy::keep(&path, &text);
    Ok(())
}
