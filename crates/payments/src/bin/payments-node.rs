//! The whole `tidewire` command, for a network of sponsored payments. Its `--rule-file` lists the sponsors' keys.

use anyhow::ensure;
use std::process::ExitCode;
use tidewire_payments::{SponsoredPayments, keys};

fn main() -> ExitCode {
    tidewire::main_with_rule_file(|text| {
        let sponsors = keys::parse_list(text)?;
        ensure!(!sponsors.is_empty(), "it names no sponsor");
        Ok(SponsoredPayments::new(sponsors))
    })
}
