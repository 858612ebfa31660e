//! Keys as text and in files: 64 hex digits each. A secret one has a label, so that neither passes for the other.

use anyhow::{Context, Result, anyhow, ensure};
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

/// What comes before a secret key's digits.
pub const SECRET_LABEL: &str = "tidewire-secret-";

/// Reads one public key.
pub fn parse(text: &str) -> Result<PublicKey> {
    ensure!(!text.contains(SECRET_LABEL), "that is a secret key; `tidewire key show FILE` prints its public one");
    sized(HEX.decode(text.trim().as_bytes()).ok())
}

/// Reads the text of a file from `tidewire key new`. No error shows any of it.
pub fn parse_secret(text: &str) -> Result<SigningKey> {
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(without_comment);
    let digits = match Vec::from_iter(lines.filter(|line| !line.is_empty()))[..] {
        [only] => only.strip_prefix(SECRET_LABEL),
        _ => None,
    };
    let digits = digits.with_context(|| {
        format!("a secret key is one line that begins with `{SECRET_LABEL}`; is this a public one?")
    })?;
    parse(digits).map(Into::into)
}

fn without_comment(line: &str) -> &str {
    line.split_once('#').map_or(line, |(before, _comment)| before).trim()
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
    let lines = text.lines().flat_map(|line| line.split('\r')).map(without_comment);
    (1..)
        .zip(lines)
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| (number, HEX.decode(line.as_bytes()).ok()))
}

/// Makes a secret key, in a new file that only its owner can read. The label is [`SECRET_LABEL`], but for older formats.
pub fn create_secret(path: &Path, label: &str) -> Result<SigningKey> {
    let secret = SigningKey::new(entropy::rng());
    let write = || {
        let mut file = File::options().mode(0o600).write(true).create_new(true).open(path)?;
        writeln!(file, "{label}{}", HEX.encode(secret.as_ref()))?;
        file.sync_all()?;
        File::open(path.canonicalize()?.parent().expect("a file is in a folder"))?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))?;
    Ok(secret)
}
