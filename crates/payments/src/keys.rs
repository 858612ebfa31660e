//! Keys as text and in files: 64 hex digits each.

use anyhow::{Context, Result};
use ed25519_zebra::SigningKey;
use std::path::Path;

pub use tidewire_grants::keys::{PublicKey, create_secret, parse, parse_list, public};

/// Reads a file that [`create_secret`] has made.
pub fn read_secret(path: &Path) -> Result<SigningKey> {
    let read = || parse(&tidewire::read_text(path)?);
    Ok(read().with_context(|| format!("cannot read a key from {}", path.display()))?.into())
}
