//! The example bridge, and the stand-in for the network on its other side.

use anyhow::{Context, Result};
use clap::Parser;
use std::io::stderr;
use std::net::SocketAddr;
use std::path::PathBuf;
use tidewire_bridge::legacy::Limits;
use tidewire_client::Client;
use tokio::net::TcpListener;

/// An example of a bridge between Tidewire and a network that floods.
#[derive(Parser)]
enum Command {
    /// Carry payments both ways between a Tidewire node and a legacy node. It keeps nothing, so stop it as you like
    Run {
        /// The Tidewire node's API
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
        api: String,
        /// A file that holds its admin token, which imports need [default: the one that a node on this machine has made]
        #[arg(long, value_name = "FILE")]
        api_token_file: Option<PathBuf>,
        /// The legacy node
        #[arg(long, value_name = "HOST:PORT")]
        legacy: String,
        #[command(flatten)]
        limits: Limits,
    },
    /// Stand in for a node of the legacy network
    StandIn {
        /// Where to accept links
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
        /// Another stand-in to keep a link to. May be repeated
        #[arg(long, value_name = "HOST:PORT")]
        peer: Vec<String>,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tidewire::process::end_at_signals();
    tidewire::process::fail_for_want_of_a_thread(1);
    tracing_subscriber::fmt().with_target(false).with_writer(stderr).init();
    match Command::parse() {
        Command::Run { api, api_token_file, legacy, limits } => {
            let node = Client::new(&api)?;
            let node = match api_token_file {
                Some(path) => node.with_token(&tidewire::read_text(&path).context("cannot read the token")?)?,
                None => node.as_operator(),
            };
            match tidewire_bridge::run(node, &legacy, limits).await? {}
        }
        Command::StandIn { listen, peer } => {
            let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
            match tidewire_bridge::stand_in::run(listener, peer).await? {}
        }
    }
}
