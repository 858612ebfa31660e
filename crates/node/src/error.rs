//! Why a node does not start.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fmt, io};
use tidewire_protocol::MalformedNetworkName;
use tidewire_store::OpenError;
use tidewire_transaction::TransactionId;

use crate::TooMany;

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum StartError {
    #[error("cannot open the pool in {0}")]
    Pool(PathBuf, #[source] OpenError),
    #[error(
        "the pool in {0} was filled under other settings: {1}. Start with those, or in another folder. \
         To change them on purpose, first run the same command with `adopt` in the place of `node`"
    )]
    OtherNetwork(PathBuf, Changes),
    #[error("cannot use the record of the pool's network in {0}")]
    Record(PathBuf, #[source] io::Error),
    #[error("the pool holds {0}, which is invalid under these settings ({1}); let it expire, or start afresh")]
    Unfit(TransactionId, String),
    #[error("part of the pool in {0} cannot be read, and so cannot be checked; try again later, or start afresh")]
    Unread(PathBuf),
    #[error("the network and its validity rule together are called {0:?}")]
    RuleName(String, #[source] MalformedNetworkName),
    #[error("the owner's key is no Ed25519 public key, or one for which anyone can sign")]
    Owner,
    #[error("cannot use the key file {0}")]
    Key(PathBuf, #[source] io::Error),
    #[error("cannot read the bans in {0}; restore it, or delete it and {0}.tidewire-copy to start with none")]
    Bans(PathBuf, #[source] io::Error),
    #[error(transparent)]
    Pins(#[from] TooMany),
    #[error("cannot listen on {0}")]
    Listen(SocketAddr, #[source] io::Error),
    #[error("cannot start the node's threads")]
    System(#[from] io::Error),
}

/// Why a running node did not take new settings.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum ReloadError {
    #[error(transparent)]
    Pins(#[from] TooMany),
    #[error("the API's token can be replaced, but to begin or stop asking for one takes a restart")]
    Token,
}

/// The settings that differ from those that a pool was filled under.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Changes(pub(crate) Vec<Change>);

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Change {
    pub setting: &'static str,
    pub was: String,
    pub is: String,
}

impl fmt::Display for Changes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let each = self.0.iter().map(|Change { setting, was, is }| format!("{setting} was {was} and is now {is}"));
        out.write_str(&if self.0.is_empty() { "nothing differs".into() } else { each.collect::<Vec<_>>().join("; ") })
    }
}
