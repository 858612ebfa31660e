//! Checking a stopped node's folder: its pool, and each small file that has a checksum or a form.

use std::io;
use std::path::Path;
use tidewire_protocol::{Debt, Remembered, Stray};
use tidewire_store::{Directory, Flaw, OpenError, Verification};

use crate::list_file::{DEBTS_FILE, STRAYS_FILE};
use crate::{
    POOL_FOLDER, address_file, diallers_file, evidence_file, list_file, network_file, peering, second_copy, small_file,
    time_file,
};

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
    let bans_copy = second_copy::of(&data_dir.join(peering::BANS_FILE)).unwrap_or_default();
    let is_book = |text: &str| text.lines().all(|line| line.parse::<Remembered>().is_ok());
    let mut verdicts = vec![
        (network_file::NAME.into(), passes(network_file::NAME, &|text| !network_file::is_damaged(text))),
        (peering::BANS_FILE.into(), passes(peering::BANS_FILE, &|text| !peering::are_bans_damaged(text, &bans_copy))),
        (address_file::NAME.into(), passes(address_file::NAME, &is_book)),
        (DEBTS_FILE.into(), list_file::is_whole::<Debt>(&data_dir.join(DEBTS_FILE))),
        (STRAYS_FILE.into(), list_file::is_whole::<Stray>(&data_dir.join(STRAYS_FILE))),
        (diallers_file::NAME.into(), list_file::is_whole::<diallers_file::Dated>(&data_dir.join(diallers_file::NAME))),
        (time_file::NAME.into(), time_file::is_sound(data_dir)),
    ];
    // Earlier releases wrote those with no sync, so a crash may have left zeros.
    let has_intact_lines = |text: &str| {
        let lines = text.trim_end_matches([' ', '\0']);
        small_file::intact_lines(lines).count() == lines.split_inclusive('\n').count()
    };
    verdicts.extend(evidence_file::NAMES.map(|name| (name.into(), passes(name, &has_intact_lines))));
    for name in [network_file::NAME, peering::BANS_FILE].map(|name| format!("{name}{}", second_copy::SUFFIX)) {
        // A crash can leave a copy empty.
        let is_sound = passes(&name, &|text| text.is_empty() || second_copy::is_sealed(text));
        verdicts.push((name, is_sound));
    }
    verdicts.into_iter().filter(|(_, is_sound)| !is_sound).map(|(name, _)| name).collect()
}
