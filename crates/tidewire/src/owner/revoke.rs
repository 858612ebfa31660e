//! `tidewire revoke`: the owner's word that a sponsor's payments are void.

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgGroup, Args, value_parser};
use data_encoding::HEXLOWER as HEX;
use std::collections::BTreeSet;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_client::{Network, Transaction};
use tidewire_grants::keys::{self, PublicKey};
use tidewire_grants::{Grant, Period, Rule, Void, revocation};
use tidewire_node::status::GrantUse;
use tokio::runtime::Runtime;

use super::in_use::grants_in_use;
use super::{Owner, OwnerFlags, as_time, in_words, parse_moment, period_around};
use crate::pipes::answers::{Printer, explain};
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
    if let Some(stamp_ms) = flags.print_for {
        let mut lines = String::new();
        for void in flags.voids(&owner.register.grants)? {
            let bytes = revocation(&owner.network, stamp_ms, void, &owner.secret)?;
            enter(&mut owner, void, &bytes);
            lines += &(HEX.encode(&bytes) + "\n");
        }
        return Ok(Outcome::of_printing(lines.as_bytes()).into());
    }
    let ((network, runtime), listed) = (flags.nodes.open()?, owner.register.grants.clone());
    let printer = Printer::new(&runtime, false)?;
    let submitted = flags.voids(&listed).and_then(|voids| submit(owner, (&network, &runtime), &printer, voids));
    let mut outcome = submitted.unwrap_or_else(|error| Outcome::report(&error));
    if flags.until.is_none() {
        // No node is waited for twice.
        let patience = if outcome == Outcome::Done { flags.nodes.patience } else { Duration::ZERO };
        let seen = printer.interruption.unless_first(grants_in_use(flags.nodes.clients()?, patience));
        let (in_use, is_checked) = seen.unwrap_or_default();
        let complain = |words| Outcome::report(&anyhow!("a node has seen a grant that the register lacks; {words}"));
        outcome = flags.unlisted(in_use, &listed).into_iter().map(complain).fold(outcome, Outcome::max);
        if outcome == Outcome::Done && !is_checked {
            crate::tell("error: a grant that the register lacks may still be in use; run this again");
            outcome = Outcome::Unavailable;
        }
    }
    printer.interruption.end_process();
    Ok(outcome.into())
}

/// All at once, since a node whose pool is full confirms none, and still puts each in force.
fn submit(
    owner: Owner,
    (network, runtime): (&Network, &Runtime),
    printer: &Printer,
    voids: Vec<Void>,
) -> Result<Outcome> {
    let wrapped = printer.interruption.unless_first(network.wrap(&[], b"")).context("nothing was sent")?;
    let stamp_ms = wrapped.context("the revocation is not confirmed")?.id().created_ms;
    let sign =
        |void| Ok((void, Transaction::parse(revocation(&owner.network, stamp_ms, void, &owner.secret)?.into())?));
    let (revocations, owner) = (voids.into_iter().map(sign).collect::<Result<Vec<_>>>()?, Arc::new(Mutex::new(owner)));
    let task = |(void, transaction): (Void, Transaction)| {
        let (network, owner, unprinted) = (network.clone(), owner.clone(), printer.unprinted.clone());
        move |number| async move {
            unprinted.insert(number, *transaction.id());
            let outcome = explain(network.submit_transaction(&transaction).await);
            outcome.with_context(|| format!("the revocation is not confirmed: account {}", void.account))?;
            // One that no node takes may be for a mistyped network, and must not begin a register for that.
            enter(&mut owner.lock().expect("no holder panics"), void, transaction.bytes());
            Ok(format!("account {} is void {}", void.account, in_words(void.period)))
        }
    };
    Ok(printer.run_all(runtime, revocations.into_iter().map(task).collect()))
}

/// Enters a revocation in the register. That only keeps its account from being granted again, so it stands without.
fn enter(owner: &mut Owner, void: Void, bytes: &[u8]) {
    let comment = format!("revocation of account {} {}", void.account, in_words(void.period));
    if let Err(error) = owner.register.record(&Rule::new(owner.network), bytes, &comment) {
        crate::tell(format_args!("warning: {error:#}; add this line to it:\n{}  # {comment}", HEX.encode(bytes)));
    }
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
