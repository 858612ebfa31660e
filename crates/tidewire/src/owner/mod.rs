//! `tidewire grant` and `tidewire revoke`: what a network's owner signs.

pub mod grant;
mod in_use;
mod register;
pub mod revoke;

use anyhow::{Context, Result, ensure};
use clap::Args;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};
use tidewire_grants::keys::{self, SigningKey};
use tidewire_grants::{Network, Period};
use tidewire_node::NetworkName;

use register::Register;

#[derive(Args)]
struct OwnerFlags {
    /// The owner's secret key, from `tidewire key new`
    #[arg(long, value_name = "FILE")]
    owner_key: PathBuf,
    /// The public key that the nodes have. Any other secret is then refused
    #[arg(long, value_name = "KEY", value_parser = keys::parse)]
    owner: Option<keys::PublicKey>,
    /// The network's name
    #[arg(long, value_name = "NAME", default_value_t)]
    network: NetworkName,
    /// The list of all that this key has signed for this network [default: the key's path, with .register added]
    #[arg(long, value_name = "FILE")]
    register: Option<PathBuf>,
}

struct Owner {
    secret: SigningKey,
    network: Network,
    register: Register,
}

impl OwnerFlags {
    fn open(&self) -> Result<Owner> {
        let secret = crate::keys::read_secret(&self.owner_key)?;
        let is_theirs = self.owner.is_none_or(|owner| owner == keys::public(&secret));
        ensure!(is_theirs, "{} is not the secret of the key in --owner, or in the settings", self.owner_key.display());
        let network = Network::new(&self.network.to_string(), keys::public(&secret))?;
        let path = self.register.clone().unwrap_or_else(|| self.owner_key.with_added_extension("register"));
        let register = Register::open(&path, network);
        let register = register.with_context(|| format!("cannot use the register {}", path.display()))?;
        Ok(Owner { secret, network, register })
    }
}

/// In milliseconds since 1970.
fn parse_moment(text: &str) -> Result<u64> {
    if text == "now" {
        return Ok(tidewire_client::Moment::now().unix_ms());
    }
    let moment =
        humantime::parse_rfc3339(text).ok().context("write `now`, or a time in UTC like 2030-01-31T09:00:00Z")?;
    Ok(moment.duration_since(UNIX_EPOCH)?.as_millis() as u64)
}

/// The least period that has these stamps.
fn period_around(from_ms: u64, to_ms: u64) -> Result<Period> {
    ensure!(from_ms < to_ms, "the period must end after it starts");
    let step = |step: u64| u32::try_from(step).ok().context("the period must end before the year 2109");
    Ok(Period { start: step(from_ms / Period::STEP_MS)?, end: step(to_ms.div_ceil(Period::STEP_MS))? })
}

fn in_words(period: Period) -> String {
    let [start, end] = [period.slices().start, period.slices().end].map(|slice| as_time(slice.start_ms()));
    format!("from {start} until {end}")
}

/// It is rounded down to a second. `revoke` rounds up to a period's steps, and so reads the same period back.
fn as_time(unix_ms: u64) -> impl Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}
