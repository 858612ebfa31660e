//! `tidewire revoke`: the owner's word that a sponsor's payments are void.

use anyhow::{Context, Error, Result, anyhow, ensure};
use clap::{ArgGroup, Args, value_parser};
use data_encoding::HEXLOWER as HEX;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;
use tidewire_client::{Client, Network, Transaction};
use tidewire_grants::keys::{self, PublicKey};
use tidewire_grants::{Grant, Period, Rule, Void, revocation};
use tidewire_node::status::GrantUse;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{Owner, OwnerFlags, as_time, in_words, parse_moment, period_around};
use crate::pipes::{NetworkFlags, Outcome};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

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
    if let Some(stamp_ms) = flags.print_for {
        let voids = flags.voids(&owner.register.grants)?.into_iter();
        let lines = voids.map(|void| Ok(HEX.encode(&sign(&mut owner, stamp_ms, void)?) + "\n"));
        return crate::print(lines.collect::<Result<String>>()?);
    }
    let (network, runtime) = flags.nodes.open()?;
    let outcome = match flags.voids(&owner.register.grants) {
        Ok(voids) => runtime.block_on(submit(&mut owner, &network, voids)).unwrap_or_else(unconfirmed),
        Err(error) => Outcome::report(&error),
    };
    if flags.until.is_some() {
        return Ok(outcome.into());
    }
    let in_use = runtime.block_on(grants_in_use(flags.nodes.clients()?));
    let unlisted = flags.unlisted(in_use, &owner.register.grants);
    let complain = |words| Outcome::report(&anyhow!("a node has seen a grant that the register lacks; {words}"));
    Ok(unlisted.into_iter().map(complain).fold(outcome, Outcome::max).into())
}

/// All at once, since a node whose pool is full confirms none, and still puts each in force.
async fn submit(owner: &mut Owner, network: &Network, voids: Vec<Void>) -> Result<Outcome> {
    let (stamp_ms, mut outcome) = (network.wrap(&[], b"").await?.id().created_ms, Outcome::Done);
    let mut submissions = Vec::new();
    for void in voids {
        let transaction = Transaction::parse(revocation(&owner.network, stamp_ms, void, &owner.secret)?.into())?;
        let network = network.clone();
        submissions.push((void, tokio::spawn(async move { network.submit_transaction(&transaction).await })));
    }
    for (void, submission) in submissions {
        // One that no node takes may be for a mistyped network, and must not begin a register for that.
        if let Err(error) = submission.await? {
            outcome = outcome.max(unconfirmed(Error::from(error).context(format!("account {}", void.account))));
        } else {
            sign(owner, stamp_ms, void)?;
            crate::print(format!("account {} is void {}\n", void.account, in_words(void.period)))?;
        }
    }
    Ok(outcome)
}

fn unconfirmed(error: Error) -> Outcome {
    Outcome::report(&error.context("the revocation is not confirmed"))
}

/// Those that these nodes have seen used, as far as they answer.
async fn grants_in_use(nodes: Vec<Client>) -> Vec<GrantUse> {
    let ask = async |node: Client| {
        let mut status = timeout(STATUS_TIMEOUT, node.status_json()).await.ok()?.ok()?;
        serde_json::from_value::<Vec<GrantUse>>(status.pointer_mut("/owner/grants")?.take()).ok()
    };
    JoinSet::from_iter(nodes.into_iter().map(ask)).join_all().await.into_iter().flatten().flatten().collect()
}

/// Signs it, and enters it in the register.
fn sign(owner: &mut Owner, stamp_ms: u64, void: Void) -> Result<Vec<u8>> {
    let bytes = revocation(&owner.network, stamp_ms, void, &owner.secret)?;
    let comment = format!("revocation of account {} {}", void.account, in_words(void.period));
    owner.register.record(&Rule::new(owner.network), &bytes, &comment).map(|_| bytes)
}

impl Flags {
    fn voids(&self, grants: &[Grant]) -> Result<Vec<Void>> {
        // Rounded up, since what was stamped before that time is to be spared.
        let first = u32::try_from(self.from.unwrap_or(0).div_ceil(Period::STEP_MS));
        let first = first.ok().context("--from must be before the year 2109")?;
        if let (Some(account), Some(until_ms)) = (self.account, self.until) {
            return Ok(vec![Void { account, period: period_around(u64::from(first) * Period::STEP_MS, until_ms)? }]);
        }
        let is_meant = |it: &&Grant| self.means(Some(it.sponsor()), it.budget().account);
        let budgets = Vec::from_iter(grants.iter().filter(is_meant).map(Grant::budget));
        ensure!(!budgets.is_empty(), "the register has no such grant; without it, give --account and --until");
        let void = |it: &tidewire_grants::Budget| Void {
            account: it.account,
            period: Period { start: it.period.start.max(first), end: it.period.end },
        };
        // The newest first, since those are the ones in use.
        let voids = Vec::from_iter(budgets.iter().rev().map(void).filter(|it| it.period.start < it.period.end));
        ensure!(!voids.is_empty(), "its grants have all ended by then");
        Ok(voids)
    }

    fn means(&self, sponsor: Option<PublicKey>, account: u16) -> bool {
        self.sponsor.is_some_and(|it| Some(it) == sponsor) || Some(account) == self.account
    }

    /// How to revoke what a lost or restored register has forgotten. That is left to the owner, since a node may lie.
    fn unlisted(&self, in_use: Vec<GrantUse>, listed: &[Grant]) -> BTreeSet<String> {
        let is_listed = |it: &GrantUse| {
            let is_it = |grant: &Grant| {
                let slices = grant.budget().period.slices();
                (grant.budget().account, slices.start.start_ms(), slices.end.start_ms())
                    == (it.account, it.from_ms, it.to_ms)
            };
            listed.iter().any(is_it)
        };
        let advice = |it: GrantUse| {
            let from_ms = it.from_ms.max(self.from.unwrap_or(0));
            let is_meant = !it.void && self.means(keys::parse(&it.sponsor).ok(), it.account) && !is_listed(&it);
            (is_meant && period_around(from_ms, it.to_ms).is_ok()).then(|| {
                let (from, until) = (as_time(from_ms), as_time(it.to_ms));
                format!("revoke it with --account {} --from {from} --until {until}", it.account)
            })
        };
        in_use.into_iter().filter_map(advice).collect()
    }
}
