//! SIGHUP: reading the settings again, applying what a running node can change, and saying what it cannot.

use anyhow::Result;
use clap::Parser;
use tidewire_node::Node;
use tracing::{error, info, warn};

use crate::node::Flags;
use crate::{Listing, logs, settings};

/// The files that these name are read again too.
const RELOADABLE: [&str; 6] = ["seed", "seeds-file", "peer", "api-token-file", "admin-token-file", "log-level"];

/// The process's command line, whatever its program calls the subcommand that runs a node.
#[derive(Parser)]
enum CommandLine {
    Node(Flags),
}

/// If any setting is bad, none changes. `started_with` is what the others are compared against, so each reload
/// repeats what still waits for a restart.
pub fn reload(node: &Node, set_level: &logs::Verbosity, started_with: &Listing) {
    match apply(node, set_level) {
        Ok(listing) => {
            info!("reloaded {}", RELOADABLE.join(", "));
            let pending: Vec<_> = listing.differences(started_with).filter(|key| !RELOADABLE.contains(key)).collect();
            if !pending.is_empty() {
                warn!("these settings have changed, but take effect only after a restart: {}", pending.join(", "));
            }
        }
        Err(error) => error!("cannot reload the settings, so the old ones stay in force: {error:#}"),
    }
}

fn apply(node: &Node, set_level: &logs::Verbosity) -> Result<Listing> {
    let words = ["tidewire".into(), "node".into()].into_iter().chain(std::env::args_os().skip(2));
    let (CommandLine::Node(flags), listing) = settings::parse_from(words.collect())?;
    let level = flags.logs.level();
    let config = flags.into_config()?;
    config.check()?;
    node.reload(&config)?;
    set_level(level);
    Ok(listing)
}
