//! A second copy, with a checksum, of each small file that a node cannot start without: its bans, its network and its key.
//!
//! Operators and earlier releases change those files and know nothing of the copy. So the file's owner takes it at its
//! word unless it is plainly damaged, and then brings the copy up to date.

use std::path::{Path, PathBuf};
use std::{fs, io};
use tracing::{debug, error};

use crate::small_file;

/// No operator will have given a backup this name.
pub(crate) const SUFFIX: &str = ".tidewire-copy";

/// Reads a file, or its copy if it cannot be read or `is_damaged`, which is shown the file's text and then the copy's.
pub(crate) fn read(path: &Path, is_damaged: impl FnOnce(&str, &str) -> bool) -> io::Result<Option<String>> {
    let text = small_file::read(path);
    let Some(copy) = of(path) else { return text };
    match text {
        Ok(Some(text)) if is_damaged(&text, &copy) => {}
        // Whoever has locked the node out of the file has probably changed it too.
        Err(error) if error.kind() != io::ErrorKind::PermissionDenied => {}
        sound => return sound,
    }
    error!(path = %path.display(), "a file is damaged, or was edited wrongly; going by its second copy");
    Ok(Some(copy))
}

/// The text of a file's copy, if that is intact.
pub(crate) fn of(path: &Path) -> Option<String> {
    unsealed(&small_file::read(&path_of(path)).ok()??).map(Into::into)
}

/// Call it once the file itself has this text. If it fails there is no copy, which is safer than an old one.
pub(crate) fn keep(path: &Path, text: &str) {
    if of(path).as_deref() != Some(text) {
        discard(path);
        if let Err(error) = small_file::create_secret(&path_of(path), &sealed(text)) {
            debug!(path = %path.display(), "cannot keep a second copy: {error}");
        }
    }
}

pub(crate) fn discard(path: &Path) {
    let _ = fs::remove_file(path_of(path));
}

/// The checksum goes first, so that a text that is cut short keeps it.
pub(crate) fn sealed(text: &str) -> String {
    format!("crc32 {:08x}\n{text}", crc32fast::hash(text.as_bytes()))
}

fn unsealed(whole: &str) -> Option<&str> {
    whole.split_once('\n').map(|(_, text)| text).filter(|text| sealed(text) == whole)
}

pub(crate) fn is_sealed(whole: &str) -> bool {
    unsealed(whole).is_some()
}

fn path_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(SUFFIX);
    name.into()
}
