//! The key pair by which peers know this node for as long as it runs.
//!
//! Peers use it only to notice a second link to one node, or a link to themselves. Nobody trusts a key, so nothing is
//! gained by keeping one, and a key in the data folder would be shared by every node whose folder or image was copied.

use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};
use tidewire_protocol::NodeKey;

/// An X25519 key pair.
#[derive(Clone)]
pub(crate) struct Identity {
    pub secret: [u8; 32],
    pub key: NodeKey,
}

impl Identity {
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let mut pair = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("X25519 is compiled in");
        pair.set(&secret);
        Self { secret, key: NodeKey(pair.pubkey().try_into().expect("X25519 keys are 32 bytes long")) }
    }
}
