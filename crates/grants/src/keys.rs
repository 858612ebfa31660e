//! Keys as text and in files: 64 hex digits each.

use anyhow::{Context, Result, anyhow};
use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// The public half of a key.
pub fn public(secret: &SigningKey) -> PublicKey {
    VerificationKeyBytes::from(secret).into()
}

/// Reads one key.
pub fn parse(text: &str) -> Result<[u8; 32]> {
    let bytes = HEX.decode(text.trim().as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.ok_or_else(|| anyhow!("a key is 64 hex digits"))
}

/// Reads public keys, one a line. A `#` starts a comment.
pub fn parse_list(text: &str) -> Result<Vec<PublicKey>> {
    let text = text.replace("\r\n", "\n");
    let lines = text.split(['\r', '\n']).map(|line| line.split_once('#').map_or(line, |(key, _comment)| key).trim());
    let numbered = (1..).zip(lines).filter(|(_, line)| !line.is_empty());
    numbered.map(|(number, line)| parse(line).with_context(|| format!("line {number}"))).collect()
}

/// Makes a secret key, in a new file that only its owner can read.
pub fn create_secret(path: &Path) -> Result<SigningKey> {
    let secret = SigningKey::new(rand::thread_rng());
    let write = || {
        let mut file = File::options().mode(0o600).write(true).create_new(true).open(path)?;
        writeln!(file, "{}", HEX.encode(secret.as_ref()))?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))?;
    Ok(secret)
}
