//! `tidewire reload` and SIGHUP: reading the settings again, applying what a running node can change, and saying what it cannot.

pub mod command;

use anyhow::Result;
use clap::Parser;
use std::path::Path;
use std::sync::Arc;
use tidewire_node::{Config, Node, ReloadRequest, Validator};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tracing::level_filters::LevelFilter;
use tracing::{error, info, warn};

use crate::node::Flags;
use crate::{Listing, logs, settings};

/// Of the lines that answer the operator.
pub const LOG_TARGET: &str = module_path!();

/// The files that these name are read again too.
const RELOADABLE: [&str; 7] =
    ["seed", "seeds-file", "peer", "api-token-file", "admin-token-file", "customers-file", "log-level"];

/// The process's command line, whatever its program calls the subcommand that runs a node.
#[derive(Parser)]
enum CommandLine {
    Node(Flags),
}

/// Makes a build's validity rule, if it has one, from the `rule-file`, if there is one.
pub trait Rule: Fn(Option<&Path>) -> Result<Option<Arc<dyn Validator>>> + Send + 'static {}

impl<F: Fn(Option<&Path>) -> Result<Option<Arc<dyn Validator>>> + Send + 'static> Rule for F {}

/// Settings that have been read and checked.
pub struct Settings {
    config: Config,
    level: LevelFilter,
    listing: Listing,
}

/// Reads the settings whenever it is asked to, on a thread of its own. A file may never answer, and a stop must not wait.
pub struct Reader {
    /// A signal waits for no answer.
    requests: Sender<Option<ReloadRequest>>,
    pub readings: Receiver<Reading>,
}

type Reading = (Result<Settings>, Option<ReloadRequest>);

impl Reader {
    pub fn start(rule: impl Rule, started_with: &Config) -> std::io::Result<Self> {
        let ((requests, mut asked), (tell, readings)) = (channel(1), channel(1));
        let in_force = started_with.validator.clone();
        let answer = move |request| tell.blocking_send((read(&rule, in_force.as_deref()), request)).ok();
        let serve = move || std::iter::from_fn(|| asked.blocking_recv()).try_for_each(answer);
        std::thread::Builder::new().name("reload".into()).spawn(serve)?;
        Ok(Self { requests, readings })
    }

    /// Passes on what `tidewire reload` asks of this node, as fast as the files are read. It never ends.
    pub fn serve_commands<'a>(&self, node: &'a Node) -> impl Future<Output = ()> + use<'a> {
        let requests = self.requests.clone();
        async move {
            while requests.send(Some(node.reload_request().await)).await.is_ok() {}
            std::future::pending().await
        }
    }

    pub fn ask(&self) {
        if self.requests.try_send(None).is_err() {
            warn!("an earlier reload is still reading its files; if that lasts, one is a pipe or on a disk that hangs");
        }
    }
}

fn read(rule: &impl Rule, in_force: Option<&dyn Validator>) -> Result<Settings> {
    let words = ["tidewire".into(), "node".into()].into_iter().chain(std::env::args_os().skip(2));
    let (CommandLine::Node(flags), listing) = settings::parse_from(words.collect())?;
    let level = flags.logs.level();
    let config = Config { validator: rule(flags.rule_file())?, ..flags.into_config()? };
    config.check()?;
    if config.validator.as_deref().map(Validator::name) != in_force.map(Validator::name) {
        warn!("the validity rule has changed, which takes `tidewire adopt` and a restart");
    }
    Ok(Settings { config, level, listing })
}

/// If any setting is bad, none changes. `started_with` is what the others are compared against, so each reload
/// repeats what still waits for a restart.
pub fn apply((settings, request): Reading, node: &Node, set_level: &logs::Verbosity, started_with: &Listing) {
    let outcome = match settings.and_then(|settings| Ok(node.reload(&settings.config).map(|()| settings)?)) {
        Ok(Settings { level, listing, .. }) => {
            set_level(level);
            let mut report = format!("reloaded {}", RELOADABLE.join(", "));
            info!("{report}");
            let pending: Vec<_> = listing.differences(started_with).filter(|key| !RELOADABLE.contains(key)).collect();
            if !pending.is_empty() {
                let warning = format!(
                    "these settings have changed, but take effect only after a restart: {}",
                    pending.join(", ")
                );
                warn!("{warning}");
                report += &format!("; {warning}");
            }
            Ok(report)
        }
        Err(error) => {
            let why = format!("cannot reload the settings, so the old ones stay in force: {error:#}");
            error!("{why}");
            Err(why)
        }
    };
    request.into_iter().for_each(|request| request.answer(outcome.clone()));
}
