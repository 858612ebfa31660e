//! A second copy, with a checksum, of each small file that a node needs: its bans, its voids, its network and its key.
//!
//! The files that only the node writes have a checksum too. A key file is the operator's, and is taken at its word unless
//! it is plainly damaged.

use std::path::{Path, PathBuf};
use std::{fs, io};
use tracing::{debug, error};

use super::small_file;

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

/// The text of a [sealed] file, or else of its copy. `None` if there is neither, and an error if neither is intact.
pub(crate) fn read_sealed(path: &Path) -> io::Result<Option<String>> {
    if let Some(text) = read_if_intact(path) {
        return Ok(Some(text));
    }
    if let Some(text) = of(path) {
        error!(path = %path.display(), "a file is damaged, or was edited; going by its second copy");
        return Ok(Some(text));
    }
    match small_file::read(path)?.or(small_file::read(&path_of(path))?) {
        Some(_) => Err(io::Error::other("it is damaged, or was edited, and has no intact copy")),
        None => Ok(None),
    }
}

/// The text of a [sealed] file, if that is intact.
pub(crate) fn read_if_intact(path: &Path) -> Option<String> {
    unsealed(&small_file::read(path).ok()??).map(Into::into)
}

/// The same of a file's copy.
pub(crate) fn of(path: &Path) -> Option<String> {
    read_if_intact(&path_of(path))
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

pub(crate) fn path_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(SUFFIX);
    name.into()
}
