//! All that an owner has signed for one network: grants and revocations in hex, one a line.
//!
//! Two keys with one account would void each other, so each grant is on the disk before anyone sees it.

use anyhow::{Context, Result};
use data_encoding::HEXLOWER as HEX;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use tidewire_grants::keys::{PublicKey, hex_lines};
use tidewire_grants::{Budget, Evidence, Grant, Invalid, Network, Period, Rule, Void, revoked_by};
use tidewire_transaction::Transaction;

/// It is locked for as long as it is open.
pub struct Register {
    file: File,
    path: PathBuf,
    /// Why it cannot be written, if it cannot.
    write_error: Option<io::Error>,
    /// Of its lines. What follows those is left of a write that has failed.
    size: u64,
    /// Whether a new line can follow at once.
    has_ended_its_line: bool,
    pub grants: Vec<Grant>,
    voids: Vec<Void>,
}

impl Register {
    pub fn open(path: &Path, network: Network) -> Result<Self> {
        let (file, write_error) = match File::options().append(true).create(true).open(path) {
            Ok(file) => (file, None),
            Err(error) => match File::open(path) {
                Ok(file) => (file, Some(error)),
                Err(_) => return Err(error.into()),
            },
        };
        file.lock()?;
        let whole = String::from_utf8(std::fs::read(path)?).ok();
        // Lines are added as UTF-8, so no other encoding will do.
        let text = whole.as_deref().map(without_torn_end).filter(|text| !text.contains('\0'));
        let text = text.context("it is not UTF-8 text; save it as that")?;
        if whole.as_ref().is_some_and(|whole| whole.len() > text.len()) {
            crate::tell(format_args!("warning: {} ends in an unfinished line, which is passed over", path.display()));
        }
        let (has_ended_its_line, size) = (text.is_empty() || text.ends_with(['\r', '\n']), text.len() as u64);
        let (path, grants, voids) = (path.into(), Vec::new(), Vec::new());
        let mut register = Self { file, path, write_error, size, has_ended_its_line, grants, voids };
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

    /// Whether a grant to this sponsor has been revoked, in any part.
    pub fn has_revoked(&self, sponsor: &PublicKey) -> bool {
        let meets = |void: &Void, it: Budget| {
            void.account == it.account && void.period.start < it.period.end && it.period.start < void.period.end
        };
        let mut budgets = self.grants.iter().filter(|it| it.sponsor() == *sponsor).map(Grant::budget);
        budgets.any(|budget| self.voids.iter().any(|void| meets(void, budget)))
    }

    /// Returns the line, once that is on the disk.
    pub fn record(&mut self, rule: &Rule, bytes: &[u8], comment: &str) -> Result<String> {
        self.take(rule, bytes)?;
        let line = format!("{}  # {comment}\n", HEX.encode(bytes));
        let text = format!("{}{line}", if self.has_ended_its_line { "" } else { "\n" });
        self.append(&text).with_context(|| format!("cannot write to the register {}", self.path.display()))?;
        (self.size, self.has_ended_its_line) = (self.size + text.len() as u64, true);
        Ok(line)
    }

    /// Adds all of it or nothing.
    fn append(&mut self, text: &str) -> Result<()> {
        if let Some(error) = &self.write_error {
            anyhow::bail!("{error}");
        }
        let mut write = || {
            if self.file.metadata()?.len() > self.size {
                self.file.set_len(self.size)?;
            }
            self.file.write_all(text.as_bytes())?;
            crate::durable::sync(&self.file)
        };
        Ok(write().inspect_err(|_| _ = self.file.set_len(self.size))?)
    }
}

/// A crash or a full disk can leave the first digits of a line, or zeros in its place. Nobody has seen what that was.
fn without_torn_end(text: &str) -> &str {
    let text = text.trim_end_matches('\0');
    let (lines, last) = text.split_at(text.rfind(['\r', '\n']).map_or(0, |at| at + 1));
    let is_revocation = |bytes: Vec<u8>| Transaction::parse(bytes.into()).is_ok_and(|it| revoked_by(&it).is_ok());
    let is_whole = HEX.decode(last.as_bytes()).is_ok_and(|bytes| bytes.len() == Grant::SIZE || is_revocation(bytes));
    let is_torn = !is_whole && last.bytes().all(|it| it.is_ascii_hexdigit());
    if is_torn { lines } else { text }
}
