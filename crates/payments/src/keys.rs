//! Keys as text and in files: 64 hex digits each, and no label.

use anyhow::{Context, Result};
use ed25519_zebra::SigningKey;
use std::path::Path;

pub use tidewire_grants::keys::{PublicKey, parse, parse_list, public};

/// Makes a secret key, in a new file that only its owner can read.
pub fn create_secret(path: &Path) -> Result<SigningKey> {
    tidewire_grants::keys::create_secret(path, "")
}

/// Reads a file that [`create_secret`] has made.
pub fn read_secret(path: &Path) -> Result<SigningKey> {
    let read = || parse(&tidewire::read_text(path)?);
    Ok(read().with_context(|| format!("cannot read a key from {}", path.display()))?.into())
}
