//! `tidewire revoke`: the owner's word that a sponsor's payments are void.

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, value_parser};
use data_encoding::HEXLOWER as HEX;
use std::process::ExitCode;
use tidewire_client::Transaction;
use tidewire_grants::keys::{self, PublicKey};
use tidewire_grants::{Grant, Period, Rule, Void, revocation};

use super::{Owner, OwnerFlags, in_words, parse_moment, period_around};
use crate::pipes::{NetworkFlags, Outcome};

#[derive(Args)]
#[command(after_help = crate::pipes::EXIT_STATUSES, group = ArgGroup::new("whom").required(true))]
pub struct Flags {
    #[command(flatten)]
    owner: OwnerFlags,
    /// Revoke all that the register has for this sponsor's public key
    #[arg(long, value_name = "KEY", value_parser = keys::parse, group = "whom")]
    sponsor: Option<PublicKey>,
    /// Revoke this account
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), group = "whom")]
    account: Option<u16>,
    /// Spare the payments stamped before this time, written like 2030-01-31T09:00:00Z. Not for a leaked key, since a thief can back-date
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    from: Option<u64>,
    /// Where the void ends, for an account that is not in the register [default: with its grant]
    #[arg(long, value_name = "TIME", value_parser = parse_moment, conflicts_with = "sponsor")]
    until: Option<u64>,
    /// Ask no node, and print the revocations with this stamp, for `tidewire submit --whole --format hex` within two minutes of it
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    print_for: Option<u64>,
    #[command(flatten)]
    nodes: NetworkFlags,
}

pub fn run(flags: Flags) -> Result<ExitCode> {
    let mut owner = flags.owner.open()?;
    let voids = flags.voids(&owner.register.grants)?;
    if let Some(stamp_ms) = flags.print_for {
        let lines = voids.into_iter().map(|void| Ok(HEX.encode(&sign(&mut owner, stamp_ms, void)?) + "\n"));
        return crate::print(lines.collect::<Result<String>>()?);
    }
    let (network, runtime) = flags.nodes.open()?;
    let sent = runtime.block_on(async {
        for void in voids {
            let stamp_ms = network.wrap(&[], b"").await?.id().created_ms;
            let bytes = revocation(&owner.network, stamp_ms, void, &owner.secret)?;
            // One that no node takes may be for a mistyped network, and must not begin a register for that.
            network.submit_transaction(&Transaction::parse(bytes.into())?).await?;
            sign(&mut owner, stamp_ms, void)?;
            crate::print(format!("account {} is void {}\n", void.account, in_words(void.period)))?;
        }
        anyhow::Ok(Outcome::Done)
    });
    Ok(sent.unwrap_or_else(|error| Outcome::report(&error.context("the revocation is not confirmed"))).into())
}

/// Signs it, and enters it in the register.
fn sign(owner: &mut Owner, stamp_ms: u64, void: Void) -> Result<Vec<u8>> {
    let bytes = revocation(&owner.network, stamp_ms, void, &owner.secret)?;
    let comment = format!("revocation of account {} {}", void.account, in_words(void.period));
    owner.register.record(&Rule::new(owner.network), &bytes, &comment).map(|_| bytes)
}

impl Flags {
    fn voids(&self, grants: &[Grant]) -> Result<Vec<Void>> {
        let from_ms = self.from.unwrap_or(0);
        if let (Some(account), Some(until_ms)) = (self.account, self.until) {
            return Ok(vec![Void { account, period: period_around(from_ms, until_ms)? }]);
        }
        let is_meant = |it: &&Grant| Some(it.sponsor()) == self.sponsor || Some(it.budget().account) == self.account;
        let budgets = Vec::from_iter(grants.iter().filter(is_meant).map(Grant::budget));
        ensure!(
            !budgets.is_empty(),
            "the register has no such grant; without it, take the account from `tidewire status`, and give --account and --until"
        );
        // Rounded up, since what was stamped before that time is to be spared.
        let first =
            u32::try_from(from_ms.div_ceil(Period::STEP_MS)).ok().context("--from must be before the year 2109")?;
        let void = |it: &tidewire_grants::Budget| Void {
            account: it.account,
            period: Period { start: it.period.start.max(first), end: it.period.end },
        };
        // The newest first, since those are the ones in use.
        let voids = Vec::from_iter(budgets.iter().rev().map(void).filter(|it| it.period.start < it.period.end));
        ensure!(!voids.is_empty(), "its grants have all ended by then");
        Ok(voids)
    }
}
