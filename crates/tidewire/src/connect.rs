//! How the commands that talk to a running node find it.

use anyhow::{Context, Result, ensure};
use clap::Args;
use encoding_rs_io::DecodeReaderBytesBuilder;
use std::path::{Path, PathBuf};
use tidewire_client::{Client, Error};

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
    /// The settings give this when a token's file is typed, which is then the only token to be sent.
    #[arg(long, hide = true)]
    token_is_typed: bool,
    #[arg(skip)]
    is_operator: bool,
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

    /// Has the clients show the admin token in this file. With none, they show the one that a node on this machine has made.
    pub fn act_as_operator(&mut self, admin_token_file: Option<PathBuf>) {
        self.is_operator = admin_token_file.is_none() && !self.token_is_typed;
        self.api_token_file = admin_token_file.or(self.api_token_file.take());
    }

    /// A client for each node, in the order named. There is at least one.
    pub fn clients(&self) -> Result<Vec<Client>> {
        let token = self.api_token_file.as_deref().map(read_token).transpose()?;
        let client = |address: &String| {
            let client = client_for(address).map(|client| if self.is_operator { client.as_operator() } else { client });
            token.iter().fold(client, |client, token| client?.with_token(token))
        };
        Ok(self.api.iter().map(client).collect::<Result<_, _>>().inspect_err(end_at_a_wrong_address)?)
    }
}

/// As for any other mistake in the command line. Clap itself would repeat the address, which may have a password.
pub fn end_at_a_wrong_address(error: &Error) {
    if let Error::Address(_) = error {
        end_at_a_wrong_flag(error);
    }
}

pub fn end_at_a_wrong_flag(why: impl std::fmt::Display) -> ! {
    clap::Error::raw(clap::error::ErrorKind::ValueValidation, format!("{why}\n")).exit()
}

/// The address may be the node's own setting. `[::]` would be dialled as `[::1]`, which many containers lack.
pub fn client_for(address: &str) -> Result<Client, Error> {
    Client::new(&address.strip_prefix("[::]:").map_or_else(|| address.into(), |port| format!("127.0.0.1:{port}")))
}

pub fn read_token(path: &Path) -> Result<String> {
    let token = read_text(path).with_context(|| format!("cannot read the token in {}", path.display()))?;
    ensure!(!token.trim().is_empty(), "there is no token in {}", path.display());
    Ok(token)
}
