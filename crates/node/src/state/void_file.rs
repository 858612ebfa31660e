//! The evidence of each void, in hex, one a line. If it is lost, peers bring that back, and the pool is searched for the rest.
//! Until a search has ended, a further line says from which timestamp on the next start must search.

use data_encoding::HEXLOWER;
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

/// Without an intact file, all is unsearched. What another network has left in the folder is no evidence here.
pub(crate) fn load(data_dir: &Path, owner: &Owner) -> Contents {
    let (path, check) = (data_dir.join(NAME), |line: &str| owner.evidence(&HEXLOWER.decode(line.as_bytes()).ok()?));
    let Some(text) = second_copy::read_if_intact(&path) else {
        if path.exists() {
            error!(path = %path.display(), "a file is damaged, or was edited; going by the pool and by peers");
        }
        return Contents { evidence: Vec::new(), unsearched_from_ms: Some(0) };
    };
    let unsearched_from_ms = text.lines().find_map(|line| line.strip_prefix(UNSEARCHED)?.parse().ok());
    Contents { evidence: text.lines().filter_map(check).collect(), unsearched_from_ms }
}

pub(crate) fn save(data_dir: &Path, known: &Known, unsearched_from_ms: Option<u64>) -> io::Result<()> {
    let lines = known.evidence().map(|evidence| HEXLOWER.encode(evidence.bytes()) + "\n");
    let text = String::from_iter(lines.chain(unsearched_from_ms.map(|it| format!("{UNSEARCHED}{it}\n"))));
    small_file::replace(&data_dir.join(NAME), &second_copy::sealed(&text))
}
