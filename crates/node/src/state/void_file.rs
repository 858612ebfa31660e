//! The evidence of each void, in hex, one a line, with a second copy. If both are lost, peers bring that back, and the pool is searched for the rest.
//! Until a search has ended, a further line says from which timestamp on the next start must search.

use data_encoding::HEXLOWER;
use std::collections::HashSet;
use std::io;
use std::path::Path;
use tidewire_grants::Evidence;
use tracing::error;

use super::{second_copy, small_file};
use crate::owner::{Known, Owner};

pub(crate) const NAME: &str = "voids";
const UNSEARCHED: &str = "unsearched-from-ms ";

pub(crate) struct Contents {
    pub evidence: Vec<Evidence>,
    pub unsearched_from_ms: Option<u64>,
}

/// Each line proves itself, so a damaged file still gives the others. But all is unsearched then, since its copy may be older.
/// What another network has left in the folder is no evidence here.
pub(crate) fn load(data_dir: &Path, owner: &Owner) -> Contents {
    let (path, check) = (data_dir.join(NAME), |line: &str| owner.evidence(&HEXLOWER.decode(line.as_bytes()).ok()?));
    if let Some(text) = second_copy::read_if_intact(&path) {
        let unsearched_from_ms = text.lines().find_map(|line| line.strip_prefix(UNSEARCHED)?.parse().ok());
        return Contents { evidence: text.lines().filter_map(check).collect(), unsearched_from_ms };
    }
    let both = [second_copy::path_of(&path), path.clone()];
    if both.iter().any(|it| it.exists()) {
        error!(path = %path.display(), "a file is damaged, or was edited; going by its second copy, the pool and peers");
    }
    let texts = Vec::from_iter(both.iter().filter_map(|it| small_file::read(it).ok()?));
    let mut seen = HashSet::new();
    let lines = texts.iter().flat_map(|text| text.lines()).filter(|&line| seen.insert(line));
    Contents { evidence: lines.filter_map(check).collect(), unsearched_from_ms: Some(0) }
}

pub(crate) fn save(data_dir: &Path, known: &Known, unsearched_from_ms: Option<u64>) -> io::Result<()> {
    let lines = known.evidence().map(|evidence| HEXLOWER.encode(evidence.bytes()) + "\n");
    let text = String::from_iter(lines.chain(unsearched_from_ms.map(|it| format!("{UNSEARCHED}{it}\n"))));
    let path = data_dir.join(NAME);
    small_file::replace(&path, &second_copy::sealed(&text)).map(|()| second_copy::keep(&path, &text))
}

/// For when a void could not be saved. The next start takes what the file has, and searches the pool. This needs no room.
pub(crate) fn declare_outdated(data_dir: &Path) -> io::Result<()> {
    let path = data_dir.join(NAME);
    if second_copy::read_if_intact(&path).is_some() {
        std::fs::rename(&path, second_copy::path_of(&path))?;
    }
    small_file::sync_folder_of(&path)
}
