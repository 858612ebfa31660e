//! `tidewire forget`: overrules one part of what a node has learnt, through its API or in its folder.

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_client::{Client, Forgotten};
use tidewire_node::{Memory, OpenError};

use crate::{confirm, connect, node, status};

#[derive(Args)]
pub struct Flags {
    /// What to forget
    what: What,
    /// Only the gaps of this peer: its key, the first 8 digits of that, or its address
    #[arg(long, value_name = "PEER")]
    of: Option<String>,
    #[command(flatten)]
    data_dir: node::DataDir,
    #[command(flatten)]
    nodes: connect::Flags,
    /// A file that holds the node's admin token, if it was given one
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum What {
    /// What peers that have left may have held. The node may then deny those payments
    #[value(alias = "debts")]
    Gaps,
    /// The IDs that peers have named and not sent, and what has been lost with a pool or to damage. The node may then deny them
    Missing,
    /// All that a stopped node knows of the time. It then goes by its own clock and its next peers'
    Clock,
    /// That a stopped node has had peers, and its address book. Without a seed it is then the first of its network
    Peers,
}

/// A folder and an API from the settings are one node's. One that is typed says nothing of the other.
pub fn run(flags: Flags) -> Result<ExitCode> {
    let (names_api, names_folder) = (is_typed("--api"), is_typed("--data-dir"));
    ensure!(!(names_api && names_folder), "name running nodes with --api, or a stopped one with --data-dir");
    ensure!(flags.of.is_none() || flags.what == What::Gaps, "--of is for gaps");
    if names_api || flags.of.is_some() && !names_folder {
        return tell_nodes(flags);
    }
    let data_dir = flags.data_dir.clone().path()?;
    let advice = "name the node's with --data-dir, or a running node with --api";
    ensure!(data_dir.try_exists()?, "there is no folder {}; {advice}", data_dir.display());
    let memory = match flags.what {
        What::Gaps => Memory::Gaps,
        What::Missing => Memory::Missing,
        What::Clock => Memory::Clock,
        What::Peers => Memory::Peers,
    };
    let forgotten = match &flags.of {
        None => tidewire_node::forget(&data_dir, memory),
        Some(peer) => tidewire_node::forget_gaps_of(&data_dir, |key, address| is_named(peer, key, address))
            .map(|gaps| confirm(&format!("{} has given up {}\n", data_dir.display(), count(gaps, 0)))),
    };
    match forgotten {
        Ok(()) => Ok(ExitCode::SUCCESS),
        Err(OpenError::Locked) if matches!(flags.what, What::Gaps | What::Missing) => match names_folder {
            true => bail!("a running node is using {}; name that node with --api instead", data_dir.display()),
            false => tell_nodes(flags),
        },
        Err(error) => Err(error).with_context(|| format!("cannot change {}", data_dir.display())),
    }
}

fn is_typed(flag: &str) -> bool {
    std::env::args_os().any(|word| word.to_string_lossy().split('=').next() == Some(flag))
}

/// Goes on past a node that fails, since one node's gap is enough to stop its peers' digests.
fn tell_nodes(Flags { what, of, mut nodes, admin_token_file, .. }: Flags) -> Result<ExitCode> {
    ensure!(matches!(what, What::Gaps | What::Missing), "only a stopped node can forget that; name it with --data-dir");
    nodes.act_as_operator(admin_token_file);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut exit_status = ExitCode::SUCCESS;
    for (address, client) in nodes.addresses().iter().zip(nodes.clients()?) {
        match runtime.block_on(status::patiently(tell(&client, what, of.as_deref()))) {
            Ok(Forgotten { gaps, missing }) => {
                confirm(&format!("{address} has given up {}\n", count(gaps.len(), missing)))
            }
            Err(error) => {
                crate::tell(format_args!("error: {address}: {error:#}"));
                exit_status = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_status)
}

async fn tell(client: &Client, what: What, peer: Option<&str>) -> Result<Forgotten> {
    let Some(peer) = peer else {
        return Ok(if what == What::Gaps { client.forget_gaps(None).await? } else { client.forget_missing().await? });
    };
    let mut all = Forgotten::default();
    for gap in client.status().await?.gaps {
        if let Some(key) = gap.peer.filter(|key| is_named(peer, key, gap.address.as_deref())) {
            let Forgotten { gaps, missing } = client.forget_gaps(Some(&key)).await?;
            all.gaps.extend(gaps);
            all.missing += missing;
        }
    }
    Ok(all)
}

fn is_named(name: &str, key: &str, address: Option<&str>) -> bool {
    name.len() >= crate::peers::KEY_PREFIX_MIN && key.starts_with(name) || address == Some(name)
}

fn count(gaps: usize, ids: usize) -> String {
    let some =
        |count: usize, noun: &str| (count > 0).then(|| format!("{count} {noun}{}", if count == 1 { "" } else { "s" }));
    let parts = [some(gaps, "gap"), some(ids, "missing transaction")];
    parts.into_iter().flatten().reduce(|one, other| format!("{one} and {other}")).unwrap_or("nothing".into())
}
