//! How the commands that talk to a running node find it.

use anyhow::{Context, Result};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tidewire_client::{Client, Error};

/// How long a node gets to say that it wants a token.
const PROBE_TIME: Duration = Duration::from_secs(2);

#[derive(Args)]
#[group(id = "connect")]
pub struct Flags {
    #[command(flatten)]
    source: crate::settings::Source,
    /// The node's API, as HOST:PORT or as a URL, which may be https://. For submit, get, lookup and watch, name several to fail over between them
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7401")]
    api: Vec<String>,
    /// A file that holds the API's bearer token, if the node asks for one
    #[arg(long, value_name = "FILE")]
    pub api_token_file: Option<PathBuf>,
}

/// A file's text, also if it begins with a byte order mark, as Windows saves it.
pub fn read_text(path: &Path) -> std::io::Result<String> {
    let file = std::fs::File::open(path)?;
    std::io::read_to_string(DecodeReaderBytesBuilder::new().strip_bom(true).utf8_passthru(true).build(file))
}

impl Flags {
    pub fn addresses(&self) -> &[String] {
        &self.api
    }

    /// An operator whose clients are all customers has only the admin token. It goes only to a single node that asks for one.
    /// One that refuses connections may still be starting, and gets so much `patience`.
    pub fn fall_back_on(&mut self, admin_token_file: PathBuf, patience: Duration) -> Result<()> {
        let ([address], None) = (&self.api[..], &self.api_token_file) else { return Ok(()) };
        let (client, began) = (Client::new(address)?, Instant::now());
        let is_wanted = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            loop {
                match tokio::time::timeout(PROBE_TIME, client.status_json()).await {
                    Ok(Err(Error::Connection(_))) if began.elapsed() < patience => {
                        tokio::time::sleep(PROBE_TIME / 20).await
                    }
                    answer => return matches!(answer, Ok(Err(Error::Refused { status: 401, .. }))),
                }
            }
        });
        self.api_token_file = is_wanted.then_some(admin_token_file);
        Ok(())
    }

    /// A client for each node, in the order named. There is at least one.
    pub fn clients(&self) -> Result<Vec<Client>> {
        let token = self.api_token_file.as_deref().map(read_token).transpose()?;
        let client = |address: &String| match &token {
            Some(token) => Client::new(address)?.with_token(token),
            None => Client::new(address),
        };
        Ok(self.api.iter().map(client).collect::<Result<_, _>>()?)
    }
}

pub fn read_token(path: &Path) -> Result<String> {
    read_text(path).with_context(|| format!("cannot read the token in {}", path.display()))
}
