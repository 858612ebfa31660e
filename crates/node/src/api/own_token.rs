//! The admin token that a node makes for itself if it is given none.
//!
//! It stays the same from run to run, so a script can keep it, and a start on a full disk has nothing to write. A node that
//! cannot write it still starts: commands get it from the [control socket](super::control), and not from the file.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tracing::warn;

use super::ApiToken;
use crate::state::small_file;

/// The name of that token's file in the node's folder.
pub const ADMIN_TOKEN_FILE: &str = "admin-token";

#[derive(Clone)]
pub(super) struct OwnToken {
    pub text: String,
    pub hash: ApiToken,
}

impl OwnToken {
    /// Replaces a file that holds no token.
    pub fn read_or_make(data_dir: &Path) -> Self {
        let path = data_dir.join(ADMIN_TOKEN_FILE);
        if let Some(kept) = small_file::read(&path).ok().flatten().and_then(|text| Self::parse(text.trim())) {
            // A restored backup may have lost the mode.
            let _ = fs::set_permissions(&path, Permissions::from_mode(0o600));
            return kept;
        }
        let made = Self::parse(&format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>()));
        let made = made.expect("it is one long word");
        if let Err(error) = made.write(&path) {
            warn!(path = %path.display(), "cannot write the admin token, which only commands on this machine can now find: {error}");
        }
        made
    }

    fn parse(text: &str) -> Option<Self> {
        Some(Self { hash: text.parse().ok()?, text: text.into() })
    }

    fn write(&self, path: &Path) -> io::Result<()> {
        let _ = fs::remove_file(path);
        small_file::create_secret(path, &format!("{}\n", self.text))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_token_where_only_the_owner_can_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(ADMIN_TOKEN_FILE);
        let mode = || path.metadata().unwrap().permissions().mode() & 0o777;
        let first = OwnToken::read_or_make(folder.path());
        assert_eq!((fs::read_to_string(&path).unwrap().trim(), mode()), (&*first.text, 0o600));
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert_eq!((OwnToken::read_or_make(folder.path()).text, mode()), (first.text, 0o600));
    }

    #[test]
    fn an_empty_or_zeroed_file_gets_a_new_token() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(ADMIN_TOKEN_FILE);
        for damaged in [&[][..], &[0; 65]] {
            fs::write(&path, damaged).unwrap();
            let made = OwnToken::read_or_make(folder.path());
            assert_eq!(fs::read_to_string(&path).unwrap().trim(), made.text);
        }
    }
}
