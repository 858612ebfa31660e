//! Makes keys, and signs payments with them.

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use std::io::Write;
use std::num::NonZeroU64;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use tidewire_payments::{MEMO_SIZE_MAX, Payment};

/// A wallet for the example network of signed payments.
#[derive(Parser)]
enum Command {
    /// Write a secret key to a new file, and print its public key
    NewKey { file: PathBuf },
    /// Write a signed payment to standard output, as the payload of a transaction
    Pay {
        /// The payer's secret key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The payee's public key
        #[arg(long, value_name = "HEX", value_parser = parse_key)]
        to: [u8; 32],
        /// How much
        #[arg(long)]
        amount: NonZeroU64,
        /// Tells this payment from an equal one [default: at random]
        #[arg(long)]
        serial: Option<u64>,
        /// A note for the payee
        #[arg(long, default_value = "")]
        memo: String,
    },
    /// Print payments between strangers, as hex, one a line. Each makes a transaction of 400 bytes, for trying a network
    Sample { count: usize },
}

fn main() -> Result<()> {
    let mut out = std::io::stdout().lock();
    match Command::parse() {
        Command::NewKey { file } => {
            let public = new_key(&file).with_context(|| format!("cannot create {}", file.display()))?;
            writeln!(out, "{}", HEX.encode(public.as_ref()))?;
        }
        Command::Pay { key, to, amount, serial, memo } => {
            ensure!(memo.len() <= MEMO_SIZE_MAX, "a memo may be at most {MEMO_SIZE_MAX} bytes long");
            let payer = read_key(&key).with_context(|| format!("cannot read a key from {}", key.display()))?;
            let serial = serial.unwrap_or_else(rand::random);
            out.write_all(&Payment { payee: to, amount: amount.get(), serial, memo: memo.as_bytes() }.sign(&payer))?;
        }
        Command::Sample { count } => {
            (0..count).try_for_each(|_| writeln!(out, "{}", HEX.encode(&Payment::sample())))?
        }
    }
    Ok(out.flush()?)
}

fn new_key(path: &Path) -> Result<VerificationKeyBytes> {
    let secret = SigningKey::new(rand::thread_rng());
    let mut file = std::fs::File::options().mode(0o600).write(true).create_new(true).open(path)?;
    writeln!(file, "{}", HEX.encode(secret.as_ref()))?;
    file.sync_all()?;
    Ok((&secret).into())
}

fn read_key(path: &Path) -> Result<SigningKey> {
    Ok(parse_key(std::fs::read_to_string(path)?.trim())?.into())
}

fn parse_key(text: &str) -> Result<[u8; 32]> {
    let bytes = HEX.decode(text.as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.ok_or_else(|| anyhow!("a key is 64 hex digits"))
}
