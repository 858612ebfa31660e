//! The ways in which bytes go through a pipe.

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use data_encoding::{BASE64, HEXLOWER_PERMISSIVE};
use serde_json::{Value, json};
use std::io::{self, Write};
use tidewire_client::{Signed, Transaction};

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// The bytes as they are, with nothing between one and the next
    Binary,
    /// A line of text each
    Lines,
    /// A line of hex each
    Hex,
    /// A line of base64 each
    Base64,
}

impl Format {
    pub fn decode(self, line: Vec<u8>) -> Result<Vec<u8>> {
        let text = line.trim_ascii();
        match self {
            Self::Binary | Self::Lines => Ok(line),
            Self::Hex => {
                HEXLOWER_PERMISSIVE.decode(text.strip_prefix(b"0x").unwrap_or(text)).context("that is not hex")
            }
            Self::Base64 => BASE64.decode(text).context("that is not base64"),
        }
    }
}

/// What to print of a transaction.
#[derive(Args)]
pub struct OutputFlags {
    /// Print the payload in this form, or just the terms of a sponsored payment. Without it, get prints binary, and watch prints only IDs
    #[arg(long, short, value_enum)]
    pub format: Option<Format>,
    /// Print the whole transaction, with its stamp and parents, and not only the payload
    #[arg(long)]
    pub whole: bool,
    /// Print a line of JSON each, with the ID, stamp, parents and payload in base64, and any payer and terms
    #[arg(long, conflicts_with_all = ["format", "whole"])]
    pub json: bool,
}

impl OutputFlags {
    /// Whether it has no place among lines of terms. That is a revocation.
    pub fn passes_over(&self, transaction: &Transaction) -> bool {
        let has_no_terms = transaction.voucher().is_some() && Signed::of(transaction).is_none();
        has_no_terms && self.format == Some(Format::Lines) && !self.whole
    }

    /// Writes the transaction. As JSON, it joins the members of `details`.
    pub fn write(&self, output: &mut impl Write, transaction: &Transaction, details: impl Fn() -> Value) -> Result<()> {
        let (id, payload, signed) = (transaction.id(), transaction.payload(), Signed::of(transaction));
        if self.json {
            let mut details = details();
            details["id"] = json!(id.to_string());
            details["created_ms"] = json!(id.created_ms);
            details["parents"] = transaction.parents().map(|parent| parent.to_string()).collect();
            details["payload"] = json!(BASE64.encode(payload));
            if let Some(Signed { payer, terms }) = signed {
                details["payer"] = json!(HEXLOWER_PERMISSIVE.encode(payer));
                details["terms"] = json!(BASE64.encode(terms));
            }
            return Ok(writeln!(output, "{details}")?);
        }
        let bytes = if self.whole { transaction.bytes() } else { signed.map_or(payload, |it| it.terms) };
        let written: io::Result<()> = match self.format.unwrap_or(Format::Binary) {
            Format::Binary => output.write_all(bytes),
            // `pay` takes the line end that `echo` writes for a part of the terms.
            Format::Lines if signed.is_some() && !self.whole => {
                writeln!(output, "{}", as_line(bytes.strip_suffix(b"\n").unwrap_or(bytes)))
            }
            Format::Lines => writeln!(output, "{}", as_line(bytes)),
            Format::Hex => writeln!(output, "{}", HEXLOWER_PERMISSIVE.encode(bytes)),
            Format::Base64 => writeln!(output, "{}", BASE64.encode(bytes)),
        };
        Ok(written?)
    }
}

/// Anyone can submit anything, and a payload must neither pass for two lines nor steer a terminal.
fn as_line(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).replace(|letter: char| letter.is_control() && letter != '\t', "\u{FFFD}")
}
