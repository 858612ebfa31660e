//! `tidewire adopt`: moving a stopped node's pool to another network, `ttl`, clock error or validity rule.

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use std::process::ExitCode;
use tidewire_node::{Adoption, Config, POOL_FOLDER};

use crate::{print, tell};

pub fn run(config: &Config) -> Result<ExitCode> {
    let folder = config.data_dir.display();
    ensure!(config.data_dir.try_exists()?, "there is no folder {folder}; name the node's with --data-dir");
    // Opening would make one.
    ensure!(
        config.data_dir.join(POOL_FOLDER).try_exists()?,
        "there is no `{POOL_FOLDER}` in {folder}; --data-dir must name the folder above the pool, which must have that name"
    );
    let Adoption { changes, kept, expired, damage_found } = tidewire_node::adopt(config)?;
    if damage_found > 0 {
        tell(format_args!(
            "warning: the pool had damage, which will not be reported again. Suspect the disk. The node will fetch \
             what is missing from its peers, or take it from a backup that is put back"
        ));
    }
    let (kept, expired) = (HumanCount(kept), HumanCount(expired));
    print(format!(
        "Recorded in {folder}: {changes}.\n\
         Transactions kept: {kept}. Expired by this clock, and to be deleted once the node runs: {expired}.\n"
    ))
}
