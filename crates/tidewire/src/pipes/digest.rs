//! `tidewire digest`: whether nodes hold the same transactions.

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use std::ops::Range;
use std::process::ExitCode;
use tidewire_client::{Client, Digest};
use tidewire_node::status::Report;

use super::{NetworkFlags, Outcome, watch};
use crate::status::{patiently, stamps};

/// Delivery takes so long at most, and two nodes' digests may be taken so far apart.
const MARGIN_MS: u64 = 10_000;

#[derive(Args)]
#[command(
    after_help = "The exit status is 0 if all nodes agree, 1 if they differ or refuse the request, and 3 if one gives no digest in time."
)]
pub struct Flags {
    /// The first timestamp: 2027-01-01T12:00:00Z, or milliseconds since 1970 [default: the first that is not about to expire]
    #[arg(long, value_name = "WHEN", value_parser = watch::parse_stamp)]
    from: Option<u64>,
    /// The timestamp after the last [default: the first that a node may still accept]
    #[arg(long, value_name = "WHEN", value_parser = watch::parse_stamp)]
    to: Option<u64>,
    /// Leave out the ranges in which any of the nodes may lack something, and print them
    #[arg(long)]
    gaps: bool,
    /// Print JSON instead, a line for each node
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    network: NetworkFlags,
}

pub fn run(flags: Flags) -> ExitCode {
    Outcome::of_reading(compare(flags)).into()
}

fn compare(Flags { from, to, gaps, json, network: flags }: Flags) -> Result<Outcome> {
    let (network, runtime) = flags.open()?;
    let range = match (from, to) {
        (Some(from), Some(to)) => from..to,
        _ => match runtime.block_on(settled_stamps(&flags.connect.clients()?[0])) {
            Ok(settled) => from.unwrap_or(settled.start)..to.unwrap_or(settled.end),
            Err(error) => return Ok(Outcome::report(&error).max(Outcome::Unavailable)),
        },
    };
    ensure!(!range.is_empty(), "there is no timestamp from {} to {}; give --from and --to", range.start, range.end);
    let digests = runtime.block_on(network.digests(range.clone(), gaps))?;
    let line = |(api, Digest { count, sha256, gaps, .. }): (&String, &Digest)| match json {
        true => {
            let gaps = Vec::from_iter(gaps.iter().map(|it| json!({"from_ms": it.from_ms, "to_ms": it.to_ms})));
            let (from_ms, to_ms) = (range.start, range.end);
            format!(
                "{}\n",
                json!({"api": api, "from_ms": from_ms, "to_ms": to_ms, "count": count, "sha256": sha256, "gaps": gaps})
            )
        }
        false => format!("{sha256} {count} {api}\n"),
    };
    crate::print(String::from_iter(flags.connect.addresses().iter().zip(&digests).map(line)))?;
    if !json && !flags.quiet {
        crate::tell(format_args!("created {}", stamps(range.start, Some(range.end))));
        digests[0].gaps.iter().for_each(|it| crate::tell(format_args!("but for {}", stamps(it.from_ms, it.to_ms))));
    }
    ensure!(digests.iter().all(|it| it.voids == digests[0].voids), "the nodes know of different voids");
    ensure!(digests.iter().all(|it| *it == digests[0]), "the nodes differ");
    Ok(Outcome::Done)
}

/// Those that neither expire nor gain transactions while the nodes are asked, though their clocks may differ.
async fn settled_stamps(client: &Client) -> Result<Range<u64>> {
    let report = patiently(async { Ok(serde_json::from_value::<Report>(client.status_json().await?)?) }).await;
    let Report { time_ms, ttl_ms, max_clock_error_ms, .. } = report.context("cannot ask the first node the time")?;
    let margin_ms = max_clock_error_ms.saturating_add(MARGIN_MS);
    Ok(time_ms.saturating_sub(ttl_ms).saturating_add(margin_ms)..time_ms.saturating_sub(margin_ms))
}
