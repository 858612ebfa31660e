//! `tidewire trace`: the way that one transaction took through some nodes.

use anyhow::Result;
use clap::Args;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use tidewire_client::{Client, Hop, TransactionId};
use tidewire_node::{SystemClock, WallClock};

use crate::{connect, print, status};

#[derive(Args)]
pub struct Flags {
    /// A transaction of the last few minutes
    id: TransactionId,
    #[command(flatten)]
    nodes: connect::Flags,
    /// A file that holds the nodes' admin token [default: the one that a node on this machine has made]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

/// A node that has a record of it.
struct Stop {
    address: String,
    key: String,
    /// By this machine's clock.
    admitted_at_ms: u64,
    hop: Hop,
}

pub fn run(Flags { id, mut nodes, admin_token_file }: Flags) -> Result<ExitCode> {
    nodes.act_as_operator(admin_token_file);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let requests = Vec::from_iter(nodes.clients()?.into_iter().map(|client| runtime.spawn(ask(client, id))));
    let (mut stops, mut others, mut has_failed) = (Vec::new(), String::new(), false);
    for (address, request) in nodes.addresses().iter().zip(requests) {
        match runtime.block_on(request)? {
            Ok(Some(stop)) => stops.push(stop),
            Ok(None) => writeln!(others, "{:>10}  {address} has no record of it", "-")?,
            Err(error) => {
                crate::tell(format_args!("error: {address}: {error:#}"));
                has_failed = true;
            }
        }
    }
    let exit_status = if has_failed || stops.is_empty() { ExitCode::FAILURE } else { ExitCode::SUCCESS };
    print(draw(stops) + &others).map(|_| exit_status)
}

async fn ask(client: Client, id: TransactionId) -> Result<Option<Stop>> {
    let asked_at_ms = SystemClock.unix_ms();
    let trace = status::patiently(async { Ok(client.trace(&id).await?) }).await?;
    // The node read its clock between the request and the answer. It is corrected only by as much as it is surely wrong.
    let own_ms = trace.time_ms.max(asked_at_ms).min(SystemClock.unix_ms());
    Ok(trace.hop.map(|hop| Stop {
        address: client.address().into(),
        key: trace.key,
        admitted_at_ms: hop.admitted_at_ms.saturating_add(own_ms).saturating_sub(trace.time_ms),
        hop,
    }))
}

/// A line for each, indented under the one that it came from.
fn draw(mut stops: Vec<Stop>) -> String {
    stops.sort_by_key(|stop| stop.admitted_at_ms);
    let (first_ms, mut text) = (stops.first().map_or(0, |stop| stop.admitted_at_ms), String::new());
    while !stops.is_empty() {
        let is_root = |stop: &Stop| stops.iter().all(|other| !stop.is_from(other));
        let mut next = vec![(stops.remove(stops.iter().position(is_root).unwrap_or(0)), 0)];
        while let Some((stop, depth)) = next.pop() {
            let (after_ms, indent) = (stop.admitted_at_ms - first_ms, "  ".repeat(depth));
            text += &format!("{after_ms:>7} ms  {indent}{}\n", stop.describe(depth == 0));
            let children = Vec::from_iter(stops.extract_if(.., |child| child.is_from(&stop)));
            next.extend(children.into_iter().rev().map(|child| (child, depth + 1)));
        }
    }
    text
}

impl Stop {
    fn is_from(&self, other: &Self) -> bool {
        self.hop.peer_key.as_ref() == Some(&other.key)
    }

    fn describe(&self, names_sender: bool) -> String {
        let Hop { way, peer_key, peer_address, waited_ms, .. } = &self.hop;
        let mut text = format!("{} {way}", self.address);
        if names_sender {
            text.extend(peer_key.iter().map(|key| format!(" from {key:.8}")));
            text.extend(peer_address.iter().map(|address| format!(" at {address}")));
        }
        text.extend((*waited_ms > 0).then(|| format!(", and waited {waited_ms} ms for a parent")));
        text
    }
}
