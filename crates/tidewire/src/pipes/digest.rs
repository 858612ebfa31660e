//! `tidewire digest`: whether nodes hold the same transactions.

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde_json::json;
use std::ops::Range;
use std::process::ExitCode;
use tidewire_client::{Client, Digest, Start};
use tidewire_node::status::Report;

use super::{NetworkFlags, Outcome, watch};
use crate::status::{patiently, stamps};

/// Delivery takes so long at most, and two nodes' digests may be taken so far apart.
const MARGIN_MS: u64 = 10_000;

#[derive(Args)]
#[command(
    after_help = "The exit status is 0 if all nodes agree, 1 if they differ, and 3 if they could not be compared."
)]
pub struct Flags {
    /// The first timestamp: `now` or "10m ago" by the first node's clock, 2027-01-01T12:00:00Z, or milliseconds since 1970 [default: the first that is not about to expire]
    #[arg(long, value_name = "WHEN", value_parser = watch::parse_start)]
    from: Option<Start>,
    /// The timestamp after the last [default: the first that a node may still accept]
    #[arg(long, value_name = "WHEN", value_parser = watch::parse_start)]
    to: Option<Start>,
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
    compare(flags).unwrap_or_else(|error| Outcome::report(&error).max(Outcome::Unavailable)).into()
}

/// Only digests can show a difference, so no error passes for one.
fn compare(Flags { from, to, gaps, json, network: flags }: Flags) -> Result<Outcome> {
    let (network, runtime) = flags.open()?;
    let range = match (from, to) {
        (Some(Start::At(from)), Some(Start::At(to))) => from..to,
        _ => runtime.block_on(stamps_at(&flags.connect.clients()?[0], from, to))?,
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
    let difference = match digests.iter().find(|it| **it != digests[0]) {
        None => return Ok(Outcome::Done),
        Some(other) if other.voids != digests[0].voids => "the nodes know of different voids",
        Some(_) => "the nodes differ",
    };
    Ok(Outcome::report(&anyhow!(difference)))
}

/// By default those that neither expire nor gain transactions while the nodes are asked, though their clocks may differ.
async fn stamps_at(client: &Client, from: Option<Start>, to: Option<Start>) -> Result<Range<u64>> {
    let report = patiently(async { Ok(serde_json::from_value::<Report>(client.status_json().await?)?) }).await;
    let Report { time_ms, ttl_ms, max_clock_error_ms, .. } = report.context("cannot ask the first node the time")?;
    let margin_ms = max_clock_error_ms.saturating_add(MARGIN_MS);
    let stamp = |when, default_ms| match when {
        Some(Start::At(stamp_ms)) => stamp_ms,
        Some(Start::Ago(age_ms)) => time_ms.saturating_sub(age_ms),
        Some(Start::Now) => time_ms,
        Some(Start::Beginning) | None => default_ms,
    };
    Ok(stamp(from, time_ms.saturating_sub(ttl_ms).saturating_add(margin_ms))
        ..stamp(to, time_ms.saturating_sub(margin_ms)))
}
