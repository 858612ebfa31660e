//! Keys as text and in files: 64 hex digits each.

use anyhow::{Context, Result, anyhow};
use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use ed25519_zebra::VerificationKeyBytes;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

pub use ed25519_zebra::SigningKey;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// The public half of a key.
pub fn public(secret: &SigningKey) -> PublicKey {
    VerificationKeyBytes::from(secret).into()
}

/// Reads one key.
pub fn parse(text: &str) -> Result<[u8; 32]> {
    sized(HEX.decode(text.trim().as_bytes()).ok())
}

/// Reads public keys, one a line. A `#` starts a comment.
pub fn parse_list(text: &str) -> Result<Vec<PublicKey>> {
    hex_lines(text).map(|(number, bytes)| sized(bytes).with_context(|| format!("line {number}"))).collect()
}

fn sized(bytes: Option<Vec<u8>>) -> Result<[u8; 32]> {
    bytes.and_then(|bytes| bytes.try_into().ok()).ok_or_else(|| anyhow!("a key is 64 hex digits"))
}

/// Each line that has more than a comment, with its number, and its bytes if it is hex.
pub fn hex_lines(text: &str) -> impl Iterator<Item = (usize, Option<Vec<u8>>)> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let lines = lines.map(|line| line.split_once('#').map_or(line, |(hex, _comment)| hex).trim());
    (1..)
        .zip(lines)
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| (number, HEX.decode(line.as_bytes()).ok()))
}

/// Makes a secret key, in a new file that only its owner can read.
pub fn create_secret(path: &Path) -> Result<SigningKey> {
    let secret = SigningKey::new(rand::thread_rng());
    let write = || {
        let mut file = File::options().mode(0o600).write(true).create_new(true).open(path)?;
        writeln!(file, "{}", HEX.encode(secret.as_ref()))?;
        file.sync_all()?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))?;
    Ok(secret)
}
