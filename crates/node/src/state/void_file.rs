//! The evidence of each void, in hex, one a line. If it is lost, peers bring that back, and the pool is searched for the rest.

use data_encoding::HEXLOWER;
use std::io;
use std::path::Path;
use tidewire_grants::{Evidence, Voids};
use tracing::error;

use super::{second_copy, small_file};
use crate::owner::Owner;

pub(crate) const NAME: &str = "voids";

/// `None` if there is no intact file. What another network has left in the folder is no evidence here.
pub(crate) fn load(data_dir: &Path, owner: &Owner) -> Option<Vec<Evidence>> {
    let (path, check) = (data_dir.join(NAME), |line: &str| owner.evidence(&HEXLOWER.decode(line.as_bytes()).ok()?));
    let text = second_copy::read_if_intact(&path);
    if text.is_none() && path.exists() {
        error!(path = %path.display(), "a file is damaged, or was edited; going by the pool and by peers");
    }
    Some(text?.lines().filter_map(check).collect())
}

pub(crate) fn save(data_dir: &Path, voids: &Voids) -> io::Result<()> {
    let text = String::from_iter(voids.evidence().map(|evidence| HEXLOWER.encode(evidence.bytes()) + "\n"));
    small_file::replace(&data_dir.join(NAME), &second_copy::sealed(&text))
}
