//! Makes keys, signs payments with them, and has those endorsed.

use anyhow::{Context, Result, ensure};
use axum::body::{Body, Bytes, to_bytes};
use axum::http::{self, Method};
use clap::{Args, Parser};
use data_encoding::HEXLOWER as HEX;
use ed25519_zebra::SigningKey;
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use tidewire::{Transaction, TransactionId};
use tidewire_payments::keys::{self, PublicKey};
use tidewire_payments::{Draft, Payment, Request};

const SPONSOR_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The payer's sponsor
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7410")]
    sponsor: String,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tidewire::process::end_at_signals();
    tidewire::process::fail_for_want_of_a_thread(1);
    let mut out = std::io::stdout().lock();
    match Command::parse() {
        Command::NewKey { file } => writeln!(out, "{}", HEX.encode(&keys::public(&keys::create_secret(&file)?)))?,
        Command::Pay(flags) => out.write_all(&pay(flags).await?)?,
        Command::Sample { count, sponsor_key } => {
            let sponsor = keys::read_secret(&sponsor_key)?;
            (0..count).try_for_each(|_| writeln!(out, "{}", HEX.encode(Payment::sample(now_ms(), &sponsor).bytes())))?
        }
    }
    Ok(out.flush()?)
}

async fn pay(PayFlags { key, to, amount, serial, memo, parent, sponsor }: PayFlags) -> Result<Bytes> {
    let payment = Payment { payee: to, amount, serial: serial.unwrap_or_else(rand::random), memo: memo.as_bytes() };
    let created_ms = parent.iter().map(|parent| parent.created_ms).fold(now_ms(), u64::max);
    let payer = keys::read_secret(&key)?;
    let draft = payment.sign(created_ms, &parent, &payer)?;
    let answer = tokio::time::timeout(SPONSOR_TIMEOUT, request_endorsement(&sponsor, &draft, &payer)).await;
    answer.unwrap_or_else(|late| Err(late.into())).with_context(|| format!("no endorsement from {sponsor}"))
}

async fn request_endorsement(sponsor: &str, draft: &Draft, payer: &SigningKey) -> Result<Bytes> {
    let key = ask(Method::GET, format!("http://{sponsor}/v1/key"), Vec::new()).await?;
    let request = Request::sign(draft, key[..].try_into().context("it answered with what is not a key")?, payer);
    let endorsed = ask(Method::POST, format!("http://{sponsor}/v1/endorsements"), request).await?;
    ensure!(endorsed.starts_with(draft.transaction().bytes()), "it answered with another payment");
    Ok(endorsed)
}

async fn ask(method: Method, url: String, body: Vec<u8>) -> Result<Bytes> {
    let request = http::Request::builder().method(method).uri(url).body(Body::from(body))?;
    let (head, body) = Client::builder(TokioExecutor::new()).build_http().request(request).await?.into_parts();
    let body = to_bytes(Body::new(body), Transaction::SIZE_MAX).await?;
    ensure!(head.status.is_success(), "{}", String::from_utf8_lossy(&body));
    Ok(body)
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
