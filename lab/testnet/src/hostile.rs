//! An attacker as a process: the real node's sockets, handshake and encoding, behind an [`Attacker`].

use anyhow::{Context, Result};
use std::sync::Arc;
use tidewire_hostile::{Attacker, Role};
use tidewire_node::{Config, Directory, Interceptor, Node, POOL_FOLDER, SystemClock};
use tidewire_protocol::{Input, Now, Output};

/// Starts an attacker, whose role the test network writes to this process's standard input.
pub fn start_hostile_node(mut config: Config) -> Result<Node> {
    let line = std::io::stdin().lines().next().context("the harness has gone")??;
    let role: Role = serde_json::from_str(&line).context("this command is for `tidewire-lab testnet` to run")?;
    config.relay = role.puppet_config(config.relay);
    let disk = Directory::lock(&config.data_dir.join(POOL_FOLDER))?;
    let attacker = Box::new(Puppeteer(Attacker::new(role, rand::random())));
    Ok(Node::start_behind(Some(attacker), config, Box::new(disk), Arc::new(SystemClock))?)
}

struct Puppeteer(Attacker);

impl Interceptor for Puppeteer {
    fn handle(&mut self, now: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        self.0.handle(now, input, protocol);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.poll_output()
    }
}
