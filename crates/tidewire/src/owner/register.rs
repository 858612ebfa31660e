//! All that an owner has signed for one network: grants and revocations in hex, one a line.
//!
//! Two keys with one account would void each other, so each grant is on the disk before anyone sees it.

use anyhow::{Context, Result};
use data_encoding::HEXLOWER as HEX;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use tidewire_grants::keys::{PublicKey, hex_lines};
use tidewire_grants::{Evidence, Grant, Invalid, Network, Period, Rule, Void};
use tidewire_transaction::Transaction;

/// It is locked for as long as it is open.
pub struct Register {
    file: File,
    path: PathBuf,
    /// Whether a new line can follow at once.
    has_ended_its_line: bool,
    pub grants: Vec<Grant>,
    voids: Vec<Void>,
}

impl Register {
    pub fn open(path: &Path, network: Network) -> Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        file.lock()?;
        // Lines are added as UTF-8, so no other encoding will do.
        let text = String::from_utf8(std::fs::read(path)?).ok().filter(|text| !text.contains('\0'));
        let text = text.context("it is not UTF-8 text; save it as that")?;
        let has_ended_its_line = text.is_empty() || text.ends_with(['\r', '\n']);
        let mut register = Self { file, path: path.into(), has_ended_its_line, grants: Vec::new(), voids: Vec::new() };
        let rule = Rule::new(network);
        for (number, bytes) in hex_lines(text.trim_start_matches('\u{feff}')) {
            register.take(&rule, &bytes.unwrap_or_default()).with_context(|| format!("line {number}"))?;
        }
        Ok(register)
    }

    fn take(&mut self, rule: &Rule, bytes: &[u8]) -> Result<()> {
        let taken = match bytes.len() {
            Grant::SIZE => Grant::check(rule.network(), bytes).map(|grant| self.grants.push(grant)),
            _ => Transaction::parse(bytes.to_vec().into())
                .map_err(Invalid::from)
                .and_then(|it| Evidence::of_revocation(rule, &it))
                .map(|evidence| self.voids.push(evidence.void())),
        };
        taken.map_err(|flaw| match flaw {
            Invalid::OwnerSignature => anyhow::anyhow!(
                "this key has not signed that for this network; check --network, or give each network its own --register"
            ),
            _ => anyhow::anyhow!("that is neither a grant nor a revocation; a comment begins with #"),
        })
    }

    /// Why this sponsor cannot have that account for that period, if it cannot.
    pub fn obstacle(&self, account: u16, period: Period, sponsor: &PublicKey) -> Option<String> {
        let meets = |other: Period| other.start < period.end && period.start < other.end;
        if let Some(void) = self.voids.iter().find(|void| void.account == account && meets(void.period)) {
            return Some(format!("account {account} is revoked {}", super::in_words(void.period)));
        }
        let is_rival =
            |it: &&Grant| it.budget().account == account && meets(it.budget().period) && it.sponsor() != *sponsor;
        let rival = self.grants.iter().find(is_rival)?;
        Some(format!("account {account} is another sponsor's {}", super::in_words(rival.budget().period)))
    }

    /// Returns the line, once that is on the disk.
    pub fn record(&mut self, rule: &Rule, bytes: &[u8], comment: &str) -> Result<String> {
        self.take(rule, bytes)?;
        let line = format!("{}  # {comment}\n", HEX.encode(bytes));
        let mut write = || {
            self.file.write_all(format!("{}{line}", if self.has_ended_its_line { "" } else { "\n" }).as_bytes())?;
            self.file.sync_all()?;
            File::open(self.path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()
        };
        write().with_context(|| format!("cannot write to the register {}", self.path.display()))?;
        self.has_ended_its_line = true;
        Ok(line)
    }
}
