//! `tidewire adopt`: moving a stopped node's pool to another network, `ttl`, clock error or validity rule.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use std::process::ExitCode;
use tidewire_node::{Adoption, Config};

use crate::print;

pub fn run(config: &Config) -> Result<ExitCode> {
    let folder = config.data_dir.display();
    ensure!(config.data_dir.try_exists()?, "there is no folder {folder}; name the node's with --data-dir");
    let Adoption { changes, kept, expired } = tidewire_node::adopt(config)?;
    let (kept, expired) = (HumanCount(kept), HumanCount(expired));
    print(format!(
        "Recorded in {folder}: {changes}.\n\
         Transactions kept: {kept}. Expired by this clock, and to be deleted once the node runs: {expired}.\n"
    ))
}
