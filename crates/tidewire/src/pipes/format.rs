//! The ways in which bytes go through a pipe.

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use clap::{Args, ValueEnum};
use std::io::{self, Write};
use tidewire_client::{Position, Signed, Transaction};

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
            Self::Hex => const_hex::decode(text).context("that is not hex"),
            Self::Base64 => data_encoding::BASE64.decode(text).context("that is not base64"),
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

/// What a follower knows of a transaction beside its bytes.
pub struct Sighting<'a> {
    pub admitted_at_ms: u64,
    pub position: &'a Position,
    pub is_void: bool,
}

impl OutputFlags {
    /// Whether it has no place among lines of terms. That is a revocation.
    pub fn passes_over(&self, transaction: &Transaction) -> bool {
        let has_no_terms = transaction.voucher().is_some() && Signed::of(transaction).is_none();
        has_no_terms && self.format == Some(Format::Lines) && !self.whole
    }

    /// Only JSON has the sighting.
    pub fn write(&self, output: &mut impl Write, transaction: &Transaction, sighting: Option<Sighting>) -> Result<()> {
        if self.json {
            return Ok(write_json(output, transaction, sighting)?);
        }
        let (payload, signed) = (transaction.payload(), Signed::of(transaction));
        let bytes = if self.whole { transaction.bytes() } else { signed.map_or(payload, |it| it.terms) };
        let written: io::Result<()> = match self.format.unwrap_or(Format::Binary) {
            Format::Binary => output.write_all(bytes),
            // `pay` takes the line end that `echo` writes for a part of the terms.
            Format::Lines if signed.is_some() && !self.whole => {
                writeln!(output, "{}", as_line(bytes.strip_suffix(b"\n").unwrap_or(bytes)))
            }
            Format::Lines => writeln!(output, "{}", as_line(bytes)),
            Format::Hex => writeln!(output, "{}", const_hex::encode(bytes)),
            Format::Base64 => writeln!(output, "{}", BASE64.encode(bytes)),
        };
        Ok(written?)
    }
}

/// Only the position can have anything that needs an escape. To build a `Value` would take twice the time of all the rest.
fn write_json(output: &mut impl Write, transaction: &Transaction, sighting: Option<Sighting>) -> io::Result<()> {
    let (id, signed) = (transaction.id(), Signed::of(transaction));
    output.write_all(b"{")?;
    if let Some(Sighting { admitted_at_ms, .. }) = sighting {
        write!(output, r#""admitted_at_ms":{admitted_at_ms},"#)?;
    }
    write!(output, r#""created_ms":{},"id":"{id}","parents":["#, id.created_ms)?;
    for (at, parent) in transaction.parents().enumerate() {
        write!(output, r#"{}"{parent}""#, if at == 0 { "" } else { "," })?;
    }
    output.write_all(b"]")?;
    if let Some(Signed { payer, .. }) = signed {
        write!(output, r#","payer":"{}""#, const_hex::encode(payer))?;
    }
    write!(output, r#","payload":"{}""#, BASE64.encode(transaction.payload()))?;
    if let Some(Sighting { position, .. }) = sighting {
        output.write_all(br#","position":"#)?;
        serde_json::to_writer(&mut *output, &format_args!("{position}"))?;
    }
    if let Some(Signed { terms, .. }) = signed {
        write!(output, r#","terms":"{}""#, BASE64.encode(terms))?;
    }
    output.write_all(if sighting.is_some_and(|it| it.is_void) { b",\"void\":true}\n" } else { b"}\n" })
}

/// Anyone can submit anything, and a payload must neither pass for two lines nor steer a terminal.
fn as_line(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).replace(|letter: char| letter.is_control() && letter != '\t', "\u{FFFD}")
}
