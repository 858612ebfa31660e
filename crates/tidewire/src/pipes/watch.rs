//! `tidewire watch`: what the network admits, as it comes.

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use data_encoding::HEXLOWER_PERMISSIVE;
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tidewire_client::{Arrival, FollowOptions, Follower, Position, Shard, Start};
use tokio::io::Interest;
use tokio::net::unix::pipe;

use super::format::{OutputFlags, Sighting};
use super::{NetworkFlags, Outcome, lines};

#[derive(Args)]
#[command(after_help = super::EXIT_STATUSES)]
pub struct Flags {
    /// Resume after the line of --json that had this position
    #[arg(long, value_name = "POSITION")]
    after: Option<Position>,
    /// Start with what is admitted from `now` on, since "5m ago", or since a time by the node's clock: 2027-01-01T12:00:00Z, or milliseconds since 1970
    #[arg(long, value_name = "WHEN", value_parser = parse_start, conflicts_with = "after")]
    from: Option<Start>,
    /// Print the position of this moment at a node, and end. With --after, that gives only what the node admits later
    #[arg(long, conflicts_with_all = ["after", "from"])]
    position: bool,
    /// Show only the transactions to which the network's rule gives this key, such as a payee's account
    #[arg(long, value_name = "HEX", value_parser = |hex: &str| HEXLOWER_PERMISSIVE.decode(hex.as_bytes()).map(Box::<[u8]>::from))]
    key: Option<Box<[u8]>>,
    /// The same for many keys: a file that has one a line, in hex
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    keys: Option<PathBuf>,
    /// Show only the share of worker I among N, counted from 0, like 0/4
    #[arg(long, value_name = "I/N", value_parser = parse_shard)]
    shard: Option<Shard>,
    /// Give all transactions with one key to one shard
    #[arg(long, requires = "shard")]
    by_key: bool,
    /// Stop at the end of what the node holds, once it has caught up
    #[arg(long)]
    no_follow: bool,
    /// Do not wait for the node to catch up, though it may lack much, or repeat much that another has shown
    #[arg(long)]
    partial: bool,
    /// With --no-follow: also stop at a node that may lack something in some ranges of timestamps, and report those
    #[arg(long, requires = "no_follow", conflicts_with = "partial")]
    gaps: bool,
    /// Show one transaction in about N. Every node shows the same ones
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    sample: Option<u32>,
    #[command(flatten)]
    output: OutputFlags,
    #[command(flatten)]
    network: NetworkFlags,
}

pub fn run(flags: Flags) -> ExitCode {
    Outcome::of_reading(watch(flags)).into()
}

fn watch(flags: Flags) -> Result<Outcome> {
    let Flags { after, from, position, key, keys, shard, by_key, no_follow, partial, gaps, sample, output, network } =
        flags;
    let (network, runtime) = network.open()?;
    let bodies = output.format.is_some() || output.whole || output.json;
    let (from, key) = (from.unwrap_or_default(), key.map(Vec::from));
    let keys = keys.map(|path| read_keys(&path).context(format!("cannot use {}", path.display()))).transpose()?;
    let shard = shard.map(|shard| Shard { by_key, ..shard });
    // A node that knows either knows the binary form too. But that has no position for each line.
    let binary = !output.json && (keys.is_some() || shard.is_some());
    let options =
        FollowOptions { after, from, stop_at_end: no_follow, partial, gaps, bodies, sample, key, keys, shard, binary };
    if position {
        writeln!(crate::stdio::output(), "{}", runtime.block_on(network.position_now(&options))?)?;
        return Ok(Outcome::Done);
    }
    crate::allocate_for_many_threads();
    let follower = network.follow(options);
    runtime.block_on(async {
        tokio::select! {
            printed = print(follower, &output) => printed.map(|()| Outcome::Done),
            () = output_closed() => Ok(Outcome::Done),
        }
    })
}

fn read_keys(path: &Path) -> Result<Arc<[Vec<u8>]>> {
    let mut keys = Vec::new();
    for (line, number) in lines(std::fs::File::open(path)?).zip(1..) {
        let key = HEXLOWER_PERMISSIVE.decode(line?.trim_ascii()).with_context(|| format!("line {number}"))?;
        keys.extend((!key.is_empty()).then_some(key));
    }
    Ok(keys.into())
}

fn parse_shard(text: &str) -> Result<Shard> {
    let (index, count) = text.split_once('/').context("it must be like 0/4")?;
    let shard = Shard { index: index.parse()?, count: count.parse()?, by_key: false };
    ensure!(shard.index < shard.count, "the first number must be below the second");
    Ok(shard)
}

pub fn parse_start(text: &str) -> Result<Start> {
    let millis = |time: Duration| time.as_millis() as u64;
    Ok(match (text.parse(), text.strip_suffix("ago")) {
        _ if text == "now" => Start::Now,
        (Ok(time_ms), _) => Start::At(time_ms),
        (_, Some(age)) => Start::Ago(millis(tidewire_node::parse_duration(age)?)),
        (_, None) => Start::At(millis(parse_time(text)?.duration_since(UNIX_EPOCH)?)),
    })
}

/// `humantime` knows only UTC, and takes some other offsets for that.
fn parse_time(text: &str) -> Result<SystemTime> {
    let Some(sign_at) = text.rfind(['+', '-']).filter(|&at| text[..at].contains(':')) else {
        return Ok(humantime::parse_rfc3339_weak(text)?);
    };
    let (local, (sign, offset)) = (&text[..sign_at], text[sign_at..].split_at(1));
    let offset = humantime::parse_rfc3339(&format!("1970-01-01T{offset}:00Z"));
    let offset = offset.context("an offset is written like +02:00")?.duration_since(UNIX_EPOCH)?;
    ensure!(!local.contains(['+', 'Z']), "it has two time zones");
    let local = humantime::parse_rfc3339_weak(local)?;
    Ok(if sign == "+" { local - offset } else { local + offset })
}

async fn print(mut follower: Follower, flags: &OutputFlags) -> Result<()> {
    let mut output = BufWriter::with_capacity(1 << 16, crate::stdio::output());
    while let Some(arrivals) = follower.next().await? {
        let voids = follower.voids();
        for Arrival { id, admitted_at_ms, transaction, position } in arrivals {
            let sighting =
                Sighting { admitted_at_ms, position: &position, is_void: voids.iter().any(|it| it.covers(&id)) };
            match transaction {
                Some(transaction) if flags.passes_over(&transaction) => {}
                Some(transaction) => flags.write(&mut output, &transaction, Some(sighting))?,
                None => writeln!(output, "{id}")?,
            }
        }
        output.flush()?;
    }
    for gap in follower.gaps() {
        crate::tell(format_args!(
            "warning: some may be lacking that were created {}",
            crate::status::stamps(gap.from_ms, gap.to_ms)
        ));
    }
    Ok(())
}

/// On a quiet network there may be no next write to find that out by, and `watch | head -1` would never end.
async fn output_closed() {
    match io::stdout().as_fd().try_clone_to_owned().and_then(pipe::Sender::from_owned_fd_unchecked) {
        Ok(output) if output.ready(Interest::ERROR).await.is_ok() => {}
        // A file cannot be watched, and does not close.
        _ => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_is_not_turned_into_a_time_by_this_machines_clock() {
        assert_eq!(parse_start("5m ago").unwrap(), Start::Ago(300_000));
    }

    /// W188.
    #[test]
    fn a_times_offset_is_applied_or_refused() {
        let at = |time: &str| parse_start(&format!("1970-01-02T{time}")).ok();
        for time in ["00:00:00.5", "00:00:00.5Z", "02:00:00.5+02:00", "05:30:00.500+05:30", "00:00:00.5-00:00"] {
            assert_eq!(at(time), Some(Start::At(86_400_500)), "{time}");
        }
        assert_eq!(at("00:00:00-01:00"), Some(Start::At(90_000_000)));
        for zone in ["+0200", "+02", "+2:00", "+ab:cd", "+02:00Z", "Z+02:00", "+02:00+02:00", "+"] {
            assert_eq!(at(&format!("00:00:00.5{zone}")), None, "{zone}");
        }
    }
}
