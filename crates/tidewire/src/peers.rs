//! `tidewire peers`: a running node's links, and the operator's say in them.

use anyhow::{Result, bail, ensure};
use clap::{Args, Subcommand};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};
use tidewire_client::Client;
use tidewire_node::status::{Link, Report};
use tidewire_node::{BanTarget, PeerAddress};

use crate::{print, status};

/// As much of a key as the list of peers shows.
pub const KEY_PREFIX_MIN: usize = 8;
/// The end of the year 9999. A ban that was written into the file by hand may last longer.
const LAST_PRINTABLE_MS: u64 = 253_402_300_799_000;

#[derive(Args)]
pub struct Flags {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    view: status::Flags,
}

#[derive(Subcommand)]
enum Action {
    /// Pin a peer: keep a link to it until the node stops. For longer, use the setting `peer`
    Add {
        #[arg(value_name = "[KEY@]HOST:PORT")]
        peer: PeerAddress,
    },
    /// Unpin a peer
    Remove {
        #[arg(value_name = "HOST:PORT")]
        peer: PeerAddress,
    },
    /// Close the links to a peer. It may come back
    Drop {
        /// Its address or its key, as `tidewire peers` shows them
        peer: String,
    },
    /// Close the links to a subnet or a key, and make no more, even after a restart
    Ban {
        #[arg(value_name = "IP|SUBNET|KEY")]
        target: BanTarget,
        /// How long, written like 90m or 7d
        #[arg(long = "for", value_name = "TIME", default_value = "24h", value_parser = tidewire_node::parse_duration)]
        duration: Duration,
    },
    /// Lift a ban
    Unban {
        #[arg(value_name = "IP|SUBNET|KEY")]
        target: BanTarget,
    },
    /// List the bans
    Bans,
}

/// Goes on past a node that fails, so that a ban reaches as many as it can.
pub fn run(Flags { action, mut view }: Flags) -> Result<ExitCode> {
    view.nodes.act_as_operator(view.admin_token_file.take());
    let Some(action) = action else { return status::peers(view) };
    ensure!(!is_list_of_nodes_split(), "name all the nodes on one side of the action");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut exit_status = ExitCode::SUCCESS;
    for (address, client) in view.nodes.addresses().iter().zip(view.nodes.clients()?) {
        match runtime.block_on(status::patiently(action.carry_out(&client, view.json))) {
            Ok(text) if view.json => _ = print(text)?,
            Ok(text) if matches!(action, Action::Bans) => _ = print(format!("{address} {text}\n"))?,
            Ok(text) => crate::confirm(&format!("{address} {text}\n")),
            Err(error) => {
                crate::tell(format_args!("error: {address}: {error:#}"));
                exit_status = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_status)
}

/// Clap would keep only those that follow the action.
fn is_list_of_nodes_split() -> bool {
    let words = Vec::from_iter(std::env::args_os().map(|word| word.to_string_lossy().into_owned()));
    let names_a_node = |side: &&[String]| side.iter().any(|word| word == "--api" || word.starts_with("--api="));
    words.splitn(2, |word| Action::has_subcommand(word)).filter(names_a_node).count() > 1
}

impl Action {
    /// Returns what to print. As JSON that is nothing, but for a list.
    async fn carry_out(&self, client: &Client, as_json: bool) -> Result<String> {
        let done = match self {
            Self::Add { peer } => client.pin(&peer.to_string()).await.map(|()| format!("has pinned {peer}"))?,
            Self::Remove { peer } => client.unpin(&peer.to_string()).await.map(|()| format!("has unpinned {peer}"))?,
            Self::Drop { peer } => drop_links(client, peer).await.map(|()| format!("has dropped {peer}"))?,
            Self::Ban { target, duration } => {
                client.ban(&target.to_string(), *duration).await?;
                format!("has banned {target} for {}", humantime::format_duration(*duration))
            }
            Self::Unban { target } => {
                client.unban(&target.to_string()).await.map(|()| format!("has unbanned {target}"))?
            }
            Self::Bans => return list_bans(client, as_json).await,
        };
        Ok(if as_json { String::new() } else { done })
    }
}

/// Two listeners may have a link each way, and both go.
async fn drop_links(client: &Client, peer: &str) -> Result<()> {
    let Report { links, .. } = serde_json::from_value(client.status_json().await?)?;
    let is_named =
        |link: &&Link| status::name(link) == peer || peer.len() >= KEY_PREFIX_MIN && link.key.starts_with(peer);
    let Some(Link { key, .. }) = links.iter().find(is_named) else { bail!("it has no link to {peer}") };
    ensure!(
        links.iter().filter(is_named).all(|link| link.key == *key),
        "{peer} fits several peers; give the whole key"
    );
    for link in links.iter().filter(|link| link.key == *key) {
        client.drop_link(link.id).await?;
    }
    Ok(())
}

async fn list_bans(client: &Client, as_json: bool) -> Result<String> {
    let bans = client.bans().await?;
    if as_json {
        let bans = bans.iter().map(|ban| serde_json::json!({"target": ban.target, "until_ms": ban.until_ms}));
        return Ok(format!("{}\n", serde_json::Value::from_iter(bans)));
    }
    let time = |until_ms: u64| UNIX_EPOCH + Duration::from_millis(until_ms.min(LAST_PRINTABLE_MS));
    let until = |until_ms| humantime::format_rfc3339_seconds(time(until_ms));
    let lines: String = bans.iter().map(|ban| format!("\n  {} until {}", ban.target, until(ban.until_ms))).collect();
    Ok(if bans.is_empty() { "has no bans".into() } else { format!("has banned{lines}") })
}
