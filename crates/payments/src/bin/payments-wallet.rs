//! Makes keys, and signs and endorses payments with them.

use anyhow::Result;
use clap::{Args, Parser};
use data_encoding::HEXLOWER as HEX;
use std::io::Write;
use std::path::PathBuf;
use std::time::SystemTime;
use tidewire::{Transaction, TransactionId};
use tidewire_payments::Payment;
use tidewire_payments::keys::{self, PublicKey};

/// A wallet for the example network of sponsored payments.
#[derive(Parser)]
enum Command {
    /// Write a secret key to a new file, and print its public key
    NewKey { file: PathBuf },
    /// Write an endorsed payment to standard output, for `payments-node submit --whole`
    Pay(PayFlags),
    /// Print payments between strangers, as hex, one a line. Each is a transaction of 400 bytes, for trying a network
    Sample {
        count: usize,
        /// A sponsor's secret key
        #[arg(long, value_name = "FILE")]
        sponsor_key: PathBuf,
    },
}

#[derive(Args)]
struct PayFlags {
    /// The payer's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The payee's public key
    #[arg(long, value_name = "HEX", value_parser = keys::parse)]
    to: PublicKey,
    /// How much
    #[arg(long)]
    amount: u64,
    /// Tells this payment from an equal one. Keep it when paying again for want of an OK [default: at random]
    #[arg(long)]
    serial: Option<u64>,
    /// A note for the payee
    #[arg(long, default_value = "")]
    memo: String,
    /// A transaction that must be admitted first. May be repeated
    #[arg(long, value_name = "ID")]
    parent: Vec<TransactionId>,
    /// A sponsor's secret key
    #[arg(long, value_name = "FILE")]
    sponsor_key: PathBuf,
}

fn main() -> Result<()> {
    tidewire::process::end_at_signals();
    let mut out = std::io::stdout().lock();
    match Command::parse() {
        Command::NewKey { file } => writeln!(out, "{}", HEX.encode(&keys::public(&keys::create_secret(&file)?)))?,
        Command::Pay(flags) => out.write_all(pay(flags)?.bytes())?,
        Command::Sample { count, sponsor_key } => {
            let sponsor = keys::read_secret(&sponsor_key)?;
            (0..count).try_for_each(|_| writeln!(out, "{}", HEX.encode(Payment::sample(now_ms(), &sponsor).bytes())))?
        }
    }
    Ok(out.flush()?)
}

fn pay(PayFlags { key, to, amount, serial, memo, parent, sponsor_key }: PayFlags) -> Result<Transaction> {
    let payment = Payment { payee: to, amount, serial: serial.unwrap_or_else(rand::random), memo: memo.as_bytes() };
    let created_ms = parent.iter().map(|parent| parent.created_ms).fold(now_ms(), u64::max);
    let draft = payment.sign(created_ms, &parent, &keys::read_secret(&key)?)?;
    Ok(draft.endorsed_by(&keys::read_secret(&sponsor_key)?))
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
