//! `tidewire grant`: a budget for a sponsor. It needs no node, so the owner's key can stay off the network.

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use data_encoding::HEXLOWER as HEX;
use rand::seq::SliceRandom;
use std::process::ExitCode;
use std::time::Duration;
use tidewire_grants::keys::{self, PublicKey};
use tidewire_grants::{Budget, Grant, Rule, Voucher};
use tidewire_transaction::Slice;

use super::{OwnerFlags, in_words, parse_moment, period_around};

/// What one unit in each slice comes to.
const BYTES_PER_SECOND_AND_UNIT: u64 = Voucher::UNIT as u64 * 1000 / Slice::MS;
/// A payment must fit into one slice, and the least has 282 bytes.
const RATE_MIN: ByteSize = ByteSize::kb(5);
/// That takes 62 accounts, and a book keeps the offsets of 64.
const RATE_MAX: ByteSize = ByteSize::gb(1);

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    owner: OwnerFlags,
    /// The sponsor's public key, as `tidewire sponsor init` has printed it
    #[arg(long, value_name = "KEY", value_parser = keys::parse)]
    sponsor: PublicKey,
    /// What it may endorse in a second, written like 100kB. No payment can be larger than a 16th of that
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    rate: u64,
    /// When the grant starts: now, or a time like 2030-01-31T09:00:00Z
    #[arg(long, value_name = "TIME", default_value = "now", value_parser = parse_moment)]
    from: u64,
    /// How long it lasts, written like 12h or 30d
    #[arg(long = "for", value_name = "TIME", default_value = "30d", value_parser = tidewire_node::parse_duration)]
    duration: Duration,
    /// The number by which nodes count and void its payments [default: a free one, at random]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    account: Option<u16>,
    #[command(flatten)]
    source: crate::settings::Source,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let period = period_around(flags.from, flags.from + flags.duration.as_millis() as u64)?;
    let now = Slice::containing(tidewire_client::Moment::now().unix_ms());
    ensure!(period.slices().end > now, "a grant {} is over already", in_words(period));
    let units = flags.rate.div_ceil(BYTES_PER_SECOND_AND_UNIT);
    let count = units.div_ceil(u16::MAX.into());
    let units = units.div_ceil(count) as u16;

    let mut owner = flags.owner.open()?;
    ensure!(
        flags.sponsor != keys::public(&owner.secret),
        "that is the owner's key; `tidewire sponsor init` makes a sponsor's"
    );
    if owner.register.has_revoked(&flags.sponsor) {
        crate::tell("warning: a grant to that key has been revoked; if the key has leaked, its thief can use this one");
    }
    let obstacle = |account| owner.register.obstacle(account, period, &flags.sponsor);
    let accounts = match flags.account {
        Some(_) if count > 1 => bail!("that rate takes {count} accounts; leave out --account"),
        Some(account) => obstacle(account).map_or(Ok(vec![account]), |why| Err(anyhow::anyhow!(why)))?,
        None => {
            // At random, since a register that was lost or restored does not know which are taken.
            let mut all = Vec::from_iter(1..=u16::MAX);
            all.shuffle(&mut rand::rng());
            Vec::from_iter(all.into_iter().filter(|&it| obstacle(it).is_none()).take(count as usize))
        }
    };
    ensure!(accounts.len() == count as usize, "too few accounts are free in that period");

    let (rule, mut lines) = (Rule::new(owner.network), String::new());
    for account in accounts {
        let grant = Grant::issue(&owner.network, Budget { account, units, period }, &flags.sponsor, &owner.secret);
        let grant = grant.context("cannot make a grant for that sponsor")?;
        let rate = ByteSize::b(u64::from(units) * BYTES_PER_SECOND_AND_UNIT).display().si();
        let (sponsor, period) = (HEX.encode(&flags.sponsor), in_words(period));
        let comment = format!("grant of account {account} to {sponsor}: {rate} a second {period}");
        lines += &owner.register.record(&rule, grant.bytes(), &comment)?;
    }
    crate::print_all(lines.as_bytes()).context("cannot print the grant, which is the last in the register")?;
    Ok(ExitCode::SUCCESS)
}

fn parse_rate(text: &str) -> Result<u64> {
    // Without a unit, it may be meant as a number of payments.
    ensure!(text.contains(char::is_alphabetic), "give bytes with their unit, like 100kB");
    let size: ByteSize = text.trim().trim_end_matches("/s").parse().ok().context("write a size like 100kB or 2MB")?;
    ensure!((RATE_MIN..=RATE_MAX).contains(&size), "it must be from 5kB to 1GB");
    Ok(size.as_u64())
}
