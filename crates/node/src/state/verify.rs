//! Checking a stopped node's folder: its pool, and each small file that has a checksum or a form.

use std::io;
use std::path::Path;
use tidewire_protocol::Remembered;
use tidewire_store::{Directory, Flaw, OpenError, Verification};

use super::{address_file, ban_file, copies, migrate, network_file, second_copy, small_file};
use crate::POOL_FOLDER;

/// Reads all that is in a stopped node's folder and changes nothing, telling `progress` how many bytes of how many.
pub fn verify(data_dir: &Path, progress: impl FnMut(u64, u64)) -> Result<Verification, OpenError> {
    let pool = data_dir.join(POOL_FOLDER);
    // Locking would make the folder.
    if !pool.try_exists()? {
        return Err(io::Error::new(io::ErrorKind::NotFound, "there is no pool in it").into());
    }
    let disk = Directory::lock(&pool)?;
    let mut found = tidewire_store::verify(&disk, progress)?;
    found.flaws.extend(damaged_files(data_dir).into_iter().map(|name| (name, Flaw::Record)));
    Ok(found)
}

fn damaged_files(data_dir: &Path) -> Vec<String> {
    let passes = |name: &str, test: &dyn Fn(&str) -> bool| {
        small_file::read(&data_dir.join(name)).is_ok_and(|text| text.is_none_or(|text| test(&text)))
    };
    let is_book = |text: &str| text.lines().all(|line| line.parse::<Remembered>().is_ok());
    let mut verdicts = vec![(address_file::NAME.into(), passes(address_file::NAME, &is_book))];
    verdicts.extend(copies::NAMES.map(|name| (name.into(), passes(name, &copies::is_intact))));
    verdicts.extend(migrate::damaged_files(data_dir).map(|name| (name.into(), false)));
    for name in [network_file::NAME, ban_file::NAME] {
        let copy = format!("{name}{}", second_copy::SUFFIX);
        verdicts.push((name.into(), passes(name, &second_copy::is_sealed) || migrate::is_pending(data_dir, name)));
        verdicts.push((copy.clone(), passes(&copy, &second_copy::is_sealed)));
    }
    verdicts.into_iter().filter(|(_, is_sound)| !is_sound).map(|(name, _)| name).collect()
}
