//! A [`Sponsor`] behind HTTP: `POST /v1/endorsements` takes a [`Request`]'s bytes, and answers with the transaction's.
//! `GET /v1/key` answers with the key that a request must name.

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use clap::Parser;
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;
use tidewire::Transaction;
use tidewire_payments::{Denial, Request, Sponsor, keys};
use tokio::net::TcpListener;

/// Endorses payments for the example network, up to a limit for each payer. It prints its address once it listens.
#[derive(Parser)]
struct Flags {
    /// The sponsor's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The public keys of its payers, one a line
    #[arg(long, value_name = "FILE")]
    payers: PathBuf,
    /// How many transactions each may stamp in one minute
    #[arg(long, value_name = "N", default_value_t = 60)]
    per_minute: usize,
    /// Where wallets reach it
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    tidewire::process::end_at_signals();
    tidewire::process::fail_for_want_of_a_thread(1);
    let Flags { key, payers, per_minute, listen } = Flags::parse();
    let read_payers = || keys::parse_list(&tidewire::read_text(&payers)?);
    let payers = read_payers().with_context(|| format!("cannot read payers from {}", payers.display()))?;
    let sponsor = Arc::new(Mutex::new(Sponsor::new(keys::read_secret(&key)?, payers, per_minute)));
    let key = sponsor.lock().key();
    let routes = Router::new().route("/v1/endorsements", post(endorse)).route("/v1/key", get(key)).with_state(sponsor);

    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen at {listen}"))?;
    println!("{}", listener.local_addr()?);
    Ok(axum::serve(listener, routes.layer(DefaultBodyLimit::max(Transaction::SIZE_MAX))).await?)
}

async fn endorse(State(sponsor): State<Arc<Mutex<Sponsor>>>, bytes: Bytes) -> Result<Bytes, (StatusCode, String)> {
    let request = Request::check(&bytes).map_err(|flaw| (StatusCode::BAD_REQUEST, flaw.to_string()))?;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let endorsed = sponsor.lock().endorse(now_ms, &request).map_err(|denial| (status(denial), denial.to_string()))?;
    Ok(endorsed.bytes().clone())
}

fn status(denial: Denial) -> StatusCode {
    match denial {
        Denial::OtherSponsor | Denial::UnknownPayer => StatusCode::FORBIDDEN,
        Denial::Clock => StatusCode::UNPROCESSABLE_ENTITY,
        Denial::Limit(_) => StatusCode::TOO_MANY_REQUESTS,
    }
}
