//! How the commands that talk to a running node find it.

use anyhow::{Context, Result};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::path::{Path, PathBuf};
use tidewire_client::Client;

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
