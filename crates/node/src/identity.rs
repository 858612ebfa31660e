//! The key pair by which peers know this node.
//!
//! By default it is drawn at each start, because a key in the data folder would be shared by every node whose folder or
//! image was copied. A node that others are to pin by its key keeps it in a file that its operator names.

use data_encoding::HEXLOWER_PERMISSIVE as HEX;
use rustix::fs::Access;
use snow::params::DHChoice;
use snow::resolvers::{CryptoResolver, DefaultResolver};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, lchown};
use std::path::{self, Path};
use tidewire_protocol::NodeKey;

use crate::StartError;
use crate::state::{second_copy, small_file};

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

    /// The one in this file, which is made if there is none. Without a file, a new one.
    pub fn load(key_file: Option<&Path>) -> Result<Self, StartError> {
        let read = |path: &Path| read_or_make(path).map_err(|error| StartError::Key(path.into(), error));
        Ok(Self::from_secret(key_file.map(read).transpose()?.unwrap_or_else(rand::random)))
    }
}

/// The public key of a node that has this key file. The file is made if there is none.
///
/// What root makes that way goes to the folder's owner, since the node could not read it otherwise.
pub fn public_key(key_file: &Path) -> Result<NodeKey, StartError> {
    let files = [key_file.to_owned(), second_copy::path_of(key_file)];
    let new = Vec::from_iter(files.iter().filter(|it| it.symlink_metadata().is_err()));
    let key = Identity::load(Some(key_file))?.key;
    let give_away = |file: &Path| {
        let folder = path::absolute(file)?.with_file_name("").metadata()?;
        lchown(file, Some(folder.uid()), Some(folder.gid()))
    };
    for file in new.into_iter().filter(|it| it.symlink_metadata().is_ok_and(|it| it.uid() == 0)) {
        // Not every file system has owners.
        let _ = give_away(file);
    }
    Ok(key)
}

/// Whether a key file is such that a start would refuse it, or go by its second copy, or has gone and left that behind.
pub fn is_key_file_damaged(key_file: &Path) -> bool {
    let is_flawed = || match (small_file::read(key_file), second_copy::of(key_file)) {
        (Ok(Some(text)), copy) => parse(&text).is_err() || copy.is_some_and(|copy| is_damaged(&text, &copy)),
        (Ok(None), copy) => copy.is_some(),
        // It is a secret, and the one who asks need not be the node's user.
        (Err(error), _) => error.kind() != io::ErrorKind::PermissionDenied,
    };
    !is_kept_elsewhere(key_file) && is_flawed()
}

/// Whether the file has a key, or could be made by a node that has made its data folder.
pub(crate) fn check(key_file: &Path, data_dir: &Path) -> Result<(), StartError> {
    // A pipe gives its key once, and to open it is to wait for a writer.
    if key_file.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
        return Ok(());
    }
    let check = || {
        let (folder, data_dir) = (path::absolute(key_file)?.with_file_name(""), path::absolute(data_dir)?);
        match read(key_file)? {
            Some(text) => parse(&text).map(drop),
            None if key_file.is_symlink() => Err(io::Error::other("it is a link to nothing")),
            None if data_dir.starts_with(&folder) && !folder.exists() => Ok(()),
            None => Ok(rustix::fs::access(&folder, Access::WRITE_OK | Access::EXEC_OK)?),
        }
    };
    check().map_err(|error| StartError::Key(key_file.into(), error))
}

fn read_or_make(path: &Path) -> io::Result<[u8; 32]> {
    let text_of = |secret: [u8; 32]| HEX.encode(&secret) + "\n";
    let secret = match read(path)? {
        Some(text) => parse(&text)?,
        None => {
            let secret = rand::random();
            small_file::create_secret(path, &text_of(secret)).map(|()| secret)?
        }
    };
    match is_kept_elsewhere(path) {
        true => second_copy::discard(path),
        false => second_copy::keep(path, &text_of(secret)),
    }
    Ok(secret)
}

fn read(path: &Path) -> io::Result<Option<String>> {
    if is_kept_elsewhere(path) {
        return small_file::read(path);
    }
    match second_copy::read(path, is_damaged)? {
        // The key may have been lost, or removed because it was stolen. Only the operator knows.
        None if second_copy::of(path).is_some() => Err(io::Error::other(format!(
            "it has gone, but {} has the key in its last line; restore it from that, or remove that too for a new key",
            second_copy::path_of(path).display()
        ))),
        text => Ok(text),
    }
}

/// A link or a pipe is a way to keep the secret out of this folder. A copy there is of the file that it has replaced.
fn is_kept_elsewhere(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| !it.is_file())
}

/// Whether it is no text, or what is left of the old key. Any other text is meant as a new key, and the old one may have
/// been stolen, so that must not take its place even if it is malformed.
fn is_damaged(text: &str, copy: &str) -> bool {
    let has_a_key = text
        .split(|it: char| !it.is_ascii_hexdigit())
        .any(|digits| parse(digits).is_ok() && !digits.eq_ignore_ascii_case(copy.trim()));
    let is_text = has_a_key || text.bytes().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace());
    let differing = text.bytes().zip(copy.bytes()).filter(|(one, other)| !one.eq_ignore_ascii_case(other)).count();
    parse(text).ok() != parse(copy).ok() && (!is_text || 2 * differing <= text.len().min(copy.len()))
}

fn parse(text: &str) -> io::Result<[u8; 32]> {
    let secret = HEX.decode(text.trim().as_bytes()).ok().and_then(|bytes| bytes.try_into().ok());
    secret.ok_or_else(|| io::Error::other("a secret key is 64 hex digits"))
}
