//! Where the name of a node's [`Validator`](crate::Validator) goes, so that two rules never mix.
//!
//! What one rule lets in, another may refuse, and a node hangs up on a peer that sends it such a thing. So a difference
//! is better found at once, and explained.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use tidewire_protocol::NetworkName;

use crate::{Config, StartError};

/// The file in the data folder that names the rule. Without a rule there is none.
const RECORD: &str = "rule";

/// The name that the node greets with, so that peers with another rule, or none, are turned away.
pub(crate) fn network(config: &Config) -> Result<NetworkName, StartError> {
    let Some(validator) = &config.validator else { return Ok(config.relay.network) };
    let name = format!("{}+{}", config.relay.network, validator.name());
    name.parse().map_err(|flaw| StartError::RuleName(name, flaw))
}

/// Refuses a pool that was filled under another rule, since what is held is never checked again.
pub(crate) fn claim_pool(config: &Config, is_empty: bool) -> Result<(), StartError> {
    let (path, rule) = (config.data_dir.join(RECORD), config.validator.as_ref().map(|validator| validator.name()));
    let failed = |error| StartError::RuleRecord(path.clone(), error);
    match read(&path).map_err(failed)? {
        earlier if earlier.as_deref() == rule => Ok(()),
        _ if is_empty => write(&config.data_dir, rule).map_err(failed),
        earlier => Err(StartError::OtherRule(config.data_dir.clone(), earlier.unwrap_or_else(|| "none".into()))),
    }
}

fn read(path: &Path) -> io::Result<Option<String>> {
    path.try_exists()?.then(|| fs::read_to_string(path)).transpose()
}

/// It syncs, because a node that lost the record in a crash would refuse its own pool.
fn write(folder: &Path, rule: Option<&str>) -> io::Result<()> {
    let path = folder.join(RECORD);
    match rule {
        Some(rule) => fs::write(&path, rule).and_then(|()| File::open(&path)?.sync_all())?,
        None => fs::remove_file(&path)?,
    }
    File::open(folder)?.sync_all()
}
