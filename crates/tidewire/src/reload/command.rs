//! `tidewire reload`. Unlike a signal, it cannot end a node that has only just been started, and it gets an answer.

use anyhow::{Result, anyhow, bail};
use clap::Args;
use std::process::ExitCode;
use std::time::Duration;
use tidewire_client::{Client, Error};
use tokio::time::{Instant, sleep, timeout};

use crate::{connect, print, settings, tell};

/// How long a node that is not there may take to start.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: settings::Source,
    /// The address of the node's API. May be repeated
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    api: Vec<String>,
}

/// Goes on past a node that fails.
pub fn run(flags: Flags) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut exit_status = ExitCode::SUCCESS;
    for address in &flags.api {
        match runtime.block_on(reload(&connect::client_for(address)?)) {
            Ok(report) => _ = print(format!("{address} has {report}\n"))?,
            Err(error) => {
                tell(format_args!("error: {address}: {error:#}"));
                exit_status = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_status)
}

async fn reload(client: &Client) -> Result<String> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        let answer = timeout(ANSWER_TIMEOUT, client.reload()).await;
        match answer.map_err(|_| anyhow!("there was no answer within {ANSWER_TIMEOUT:?}; the reload may yet happen"))? {
            Err(Error::Connection(_)) if Instant::now() < deadline => sleep(Duration::from_millis(50)).await,
            Err(Error::Connection(why)) => bail!("{why}"),
            Err(Error::Refused { detail, .. }) => bail!("{detail}"),
            answer => return Ok(answer?),
        }
    }
}
