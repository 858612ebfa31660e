//! The key pair by which peers know this node, across restarts.

use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use tidewire_protocol::NodeKey;

/// An X25519 key pair.
#[derive(Clone)]
pub(crate) struct Identity {
    pub secret: [u8; 32],
    pub key: NodeKey,
}

impl Identity {
    /// Reads the secret from a file, which is made on the first start.
    pub fn load_or_create(path: &Path) -> io::Result<Self> {
        if !path.try_exists()? {
            create(path)?;
        }
        let secret = fs::read(path)?.try_into().map_err(|_| {
            io::Error::new(io::ErrorKind::InvalidData, "it is not 32 bytes long; remove it to make a new key")
        })?;
        Ok(Self::from_secret(secret))
    }

    pub fn from_secret(secret: [u8; 32]) -> Self {
        let mut pair = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("X25519 is compiled in");
        pair.set(&secret);
        Self { secret, key: NodeKey(pair.pubkey().try_into().expect("X25519 keys are 32 bytes long")) }
    }
}

/// A crash leaves the whole file or none, so it can never keep the node from starting.
fn create(path: &Path) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::options().mode(0o600).write(true).create(true).truncate(true).open(&draft)?;
    file.write_all(&rand::random::<[u8; 32]>())?;
    file.sync_all()?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_made_once_and_never_silently_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let load = |name| Identity::load_or_create(&folder.path().join(name)).map(|identity| identity.key);
        assert_eq!(load("one").unwrap(), load("one").unwrap());
        assert_ne!(load("one").unwrap(), load("two").unwrap());
        fs::write(folder.path().join("one"), b"cut short").unwrap();
        assert_eq!(load("one").unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
