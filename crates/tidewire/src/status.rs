//! `tidewire status` and `tidewire peers`: two views of `GET /v1/status`.

mod fleet;
mod peers;
mod summary;
mod table;
mod units;

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures_util::future::join_all;
use serde_json::Value;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use tidewire_client::{Client, Error};
use tidewire_node::status::Report;

use crate::{connect, print};
pub use peers::name;
pub use units::stamps;

const UNREACHABLE: u8 = 1;
const NOT_READY: u8 = 3;
const UNREADABLE: &str = "its answer is not that of a release that this one can read";
/// The kernel accepts connections even for a process that is paused.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[group(id = "view")]
pub struct Flags {
    /// Print JSON instead, a line for each node
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub nodes: connect::Flags,
    /// A file that holds the node's admin token, if it was given one
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct StatusFlags {
    #[command(flatten)]
    flags: Flags,
    /// Describe each of several nodes in full, in place of the table
    #[arg(long, conflicts_with = "json")]
    long: bool,
}

pub fn status(StatusFlags { flags, long }: StatusFlags) -> Result<ExitCode> {
    let exit_status = |report: &Report| if report.not_ready.is_some() { NOT_READY } else { 0 };
    if flags.nodes.addresses().len() > 1 && !flags.json && !long {
        let read = |(address, document): (_, Result<Value>)| {
            let report = document.and_then(|it| serde_json::from_value(it).context(UNREADABLE));
            (address, report.inspect_err(|error| crate::tell(format_args!("error: {address}: {error:#}"))).ok())
        };
        let nodes = Vec::from_iter(fetch_all(&flags)?.into_iter().map(read));
        print(fleet::describe(&nodes))?;
        let mut statuses = nodes.iter().map(|(_, report)| report.as_ref().map_or(UNREACHABLE, exit_status));
        return Ok(statuses.find(|&it| it != 0).unwrap_or(0).into());
    }
    show_each(&flags, |address, document| {
        let report: Report = serde_json::from_value(document.clone())?;
        let text = if flags.json { format!("{document}\n") } else { summary::describe(address, &report) };
        Ok((text, exit_status(&report)))
    })
}

pub fn peers(flags: Flags) -> Result<ExitCode> {
    show_each(&flags, |address, document| match flags.json {
        true => Ok((format!("{}\n", document["links"]), 0)),
        false => Ok((peers::describe(address, serde_json::from_value(document)?), 0)),
    })
}

/// Goes on past a node that fails, and ends with the exit status of the first that was not well.
fn show_each(flags: &Flags, view: impl Fn(&str, Value) -> serde_json::Result<(String, u8)>) -> Result<ExitCode> {
    let (mut exit_status, mut gap) = (0, "");
    for (address, document) in fetch_all(flags)? {
        let shown = document.and_then(|document| view(address, document).context(UNREADABLE));
        let status = match shown {
            Ok((text, status)) => print(format!("{gap}{text}")).map(|_| status)?,
            Err(error) => {
                crate::tell(format_args!("{gap}error: {address}: {error:#}"));
                UNREACHABLE
            }
        };
        (exit_status, gap) = (if exit_status == 0 { status } else { exit_status }, if flags.json { "" } else { "\n" });
    }
    Ok(exit_status.into())
}

/// Asks all at once, so that nodes which are silent take the time of one.
fn fetch_all(flags: &Flags) -> Result<Vec<(&str, Result<Value>)>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let documents =
        runtime.block_on(join_all(flags.nodes.clients()?.into_iter().map(|it| patiently(fetch(flags, it)))));
    Ok(flags.nodes.addresses().iter().map(String::as_str).zip(documents).collect())
}

/// An operator whose clients are all customers has only the admin token. Few may read that, so it is used only if the node asks.
async fn fetch(flags: &Flags, client: Client) -> Result<Value> {
    match (client.status_json().await, &flags.nodes.api_token_file, &flags.admin_token_file) {
        (Err(Error::Refused { status: 401, .. }), None, Some(path)) => {
            Ok(client.with_token(&connect::read_token(path)?)?.status_json().await?)
        }
        (answer, ..) => Ok(answer?),
    }
}

/// Gives a node some seconds to answer, and says what to do if it does not.
pub async fn patiently<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let answer = tokio::time::timeout(TIMEOUT, request).await;
    answer.map_err(|_| anyhow!("there was no answer within {TIMEOUT:?}"))?.map_err(|error| match error.downcast_ref() {
        Some(Error::Refused { status: 401, detail }) => anyhow!("{detail}; name its file with --api-token-file"),
        Some(Error::Connection(_)) => anyhow!("{}; is a node running, with its API there?", error.root_cause()),
        _ => error,
    })
}
