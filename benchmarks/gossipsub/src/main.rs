//! A GossipSub node that `tidewire-lab testnet --binary` can run in place of Tidewire's own. See README.md.

mod api;
mod bundle;
mod gossip;
mod socks;

use anyhow::{Context, Result};
use axum::serve::ListenerExt;
use clap::{Args, Parser};
use rand::seq::IteratorRandom;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

/// Submissions that wait for the swarm. Beyond this, requests wait to add theirs.
const SUBMISSIONS_MAX: usize = 1024;

#[derive(Parser)]
enum Command {
    /// Run a node
    Node(Flags),
}

#[derive(Args)]
struct Flags {
    /// Which settings to use
    #[arg(long, value_enum)]
    mesh: gossip::Mesh,
    /// Publish ten times a second, with all that clients have brought since in one message
    #[arg(long)]
    bundled: bool,
    /// Where to serve clients
    #[arg(long)]
    api: SocketAddr,
    /// Where to accept links
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// The SOCKS5 proxy to dial through
    #[arg(long)]
    proxy: SocketAddr,
    /// The listeners' addresses, one a line
    #[arg(long)]
    seeds_file: PathBuf,
    /// How many of those to dial
    #[arg(long)]
    outbound: usize,
    /// Ignored: the test network passes these to every node
    #[arg(long, aliases = ["max-inbound", "ttl", "max-clock-error"])]
    data_dir: Vec<String>,
}

// One thread, since handing each message between several costs CPU, and the nodes outnumber the cores.
#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Command::Node(flags) = Command::parse();
    let arrivals = Arc::new(api::Arrivals::default());
    let mut node = gossip::Node::new(flags.mesh, flags.bundled, flags.proxy, arrivals.clone())?;
    if let Some(address) = flags.listen {
        node.listen(address)?;
    }
    let seeds = std::fs::read_to_string(&flags.seeds_file).context("cannot read the seeds")?;
    let seeds: Vec<SocketAddr> = seeds.lines().map(str::parse).collect::<Result<_, _>>()?;
    let others = seeds.into_iter().filter(|&seed| Some(seed) != flags.listen);
    for peer in others.choose_multiple(&mut rand::rng(), flags.outbound) {
        node.dial(peer)?;
    }

    let (submit, submissions) = mpsc::channel(SUBMISSIONS_MAX);
    tokio::spawn(node.run(submissions));
    let clients = TcpListener::bind(flags.api).await?.tap_io(|stream| _ = stream.set_nodelay(true));
    Ok(axum::serve(clients, api::routes(submit, arrivals)).await?)
}
