//! Checking a stopped node's folder: its pool, that against the pledge, the dead letters, and each small file that has a checksum or a form.

use std::io;
use std::path::Path;
use tidewire_protocol::Remembered;
use tidewire_store::{Directory, Export, Flaw, OpenError, Verification};

use super::copies::{self, Copies};
use super::{LetterFile, Pledged, dead_letters};
use super::{address_file, ban_file, migrate, network_file, second_copy, secret_file, set_aside, small_file};
use crate::POOL_FOLDER;

/// Reads all that is in a stopped node's folder and changes nothing, telling `progress` how many bytes of how many.
pub fn verify(data_dir: &Path, progress: impl FnMut(u64, u64)) -> Result<Verification, OpenError> {
    let pool = data_dir.join(POOL_FOLDER);
    // Locking would make the folder.
    if !pool.try_exists()? {
        return Err(io::Error::new(io::ErrorKind::NotFound, "there is no pool in it").into());
    }
    let disk = Directory::lock(&pool)?;
    let export = Export::unlocked(&pool);
    let mut pledged = Pledged::read(data_dir, export.as_ref().ok().and_then(Export::tag), false);
    let mut found = tidewire_store::verify_each(&disk, progress, |id, position| pledged.meet(id, position))?;
    let export = export?;
    found.flaws.extend((export.losses() != Default::default()).then(Export::flaw_of_losses));
    found.flaws.extend(pledged.flaw(&export, found.flaws.iter().any(|(_, flaw)| flaw.is_damage())));
    found.flaws.extend(flaws_of_letters(data_dir)?);
    found.flaws.extend(damaged_files(data_dir).into_iter().map(|name| (name, Flaw::Record)));
    found.flaws.extend(flaws_of_state(data_dir).into_iter().map(|(name, flaw)| (name.into(), flaw)));
    found.flaws.extend(vanished_pool(data_dir));
    Ok(found)
}

/// The flaw of a data folder that has lost a whole pool. What it has now may be sound, but is not all that its node accepted.
pub fn vanished_pool(data_dir: &Path) -> Option<(String, Flaw)> {
    data_dir.join(set_aside::MARK).exists().then(|| (set_aside::MARK.into(), Flaw::Vanished))
}

/// What may be evidence in a folder's file of voids, and that file's flaw. Each line proves itself, so damage costs only its own.
pub fn saved_voids(data_dir: &Path) -> (Vec<Vec<u8>>, Option<(String, Flaw)>) {
    let path = data_dir.join(super::void_file::NAME);
    let text = match second_copy::read_sealed(&path) {
        Ok(text) => Ok(text.unwrap_or_default()),
        Err(_) => Err(String::from_utf8_lossy(&std::fs::read(&path).unwrap_or_default()).into_owned()),
    };
    let flaw = text.is_err().then(|| (super::void_file::NAME.into(), Flaw::Record));
    let (Ok(text) | Err(text)) = text;
    (text.lines().filter_map(|line| data_encoding::HEXLOWER.decode(line.as_bytes()).ok()).collect(), flaw)
}

/// Reads every file of dead letters in a folder.
pub fn flaws_of_letters(data_dir: &Path) -> io::Result<Vec<(String, Flaw)>> {
    let flaw_of = |file: LetterFile| {
        let flaw = match file.read() {
            Ok(found) => Flaw::LostTransactions(found.map(|(_, lost)| lost).filter(|&lost| lost > 0)?),
            Err(_) => Flaw::Unreadable,
        };
        Some((file.path().file_name()?.to_string_lossy().into_owned(), flaw))
    };
    Ok(dead_letters(data_dir)?.into_iter().filter_map(flaw_of).collect())
}

/// What a start finds of the two copies and their mark.
fn flaws_of_state(data_dir: &Path) -> Vec<(&'static str, Flaw)> {
    let texts = copies::NAMES.map(|name| small_file::read(&data_dir.join(name)).unwrap_or(Some(String::new())));
    let intact = texts.iter().flatten().find(|text| copies::is_intact(text)).cloned();
    let flaw_of =
        |text: &str| if intact.as_ref().is_some_and(|it| may_be_torn(text, it)) { Flaw::Spare } else { Flaw::Record };
    // The second is written after the first, so it is not there alone.
    let texts = if let [None, second @ Some(_)] = texts { [Some(String::new()), second] } else { texts };
    let bad = copies::NAMES.into_iter().zip(texts).filter_map(|(name, text)| Some((name, text?)));
    let mut flaws =
        Vec::from_iter(bad.filter(|(_, text)| !copies::is_intact(text)).map(|(name, text)| (name, flaw_of(&text))));
    if !Copies::read(data_dir).1.is_complete && flaws.iter().all(|(_, flaw)| !flaw.is_damage()) {
        flaws.push((if intact.is_some() { copies::MARK } else { copies::NAMES[0] }, Flaw::Record));
    }
    flaws
}

/// Whether a loss of power explains a copy: it is overwritten in place, and so may have the sectors of two texts.
fn may_be_torn(text: &str, intact: &str) -> bool {
    const SECTOR: usize = 512;
    let is_text = text.bytes().all(|byte| byte.is_ascii_graphic() || byte.is_ascii_whitespace());
    let spans_sectors = [text, intact].iter().any(|it| copies::unpadded(it).len() > SECTOR);
    let is_more_than_rot = text.bytes().zip(intact.bytes()).filter(|(one, other)| one != other).count() > 1;
    is_text && text.len() == intact.len() && spans_sectors && is_more_than_rot
}

fn damaged_files(data_dir: &Path) -> Vec<String> {
    let passes = |name: &str, test: &dyn Fn(&str) -> bool| {
        small_file::read(&data_dir.join(name)).is_ok_and(|text| text.is_none_or(|text| test(&text)))
    };
    let is_book = |text: &str| text.lines().all(|line| line.parse::<Remembered>().is_ok());
    let mut verdicts = vec![(address_file::NAME.into(), passes(address_file::NAME, &is_book))];
    verdicts.push((super::replicas::NAME.into(), passes(super::replicas::NAME, &second_copy::is_sealed)));
    verdicts.extend(migrate::damaged_files(data_dir).map(|name| (name.into(), false)));
    for name in [network_file::NAME, ban_file::NAME, super::void_file::NAME] {
        let copy = format!("{name}{}", second_copy::SUFFIX);
        // The copy is made after the file, so it is never there alone.
        let is_gone = !data_dir.join(name).exists() && data_dir.join(&copy).exists();
        let is_sound = !is_gone && passes(name, &second_copy::is_sealed);
        verdicts.push((name.into(), is_sound || migrate::is_pending(data_dir, name)));
        verdicts.push((copy.clone(), passes(&copy, &second_copy::is_sealed)));
    }
    let (name, kept) = (secret_file::NAME, second_copy::of(&data_dir.join(secret_file::NAME)));
    let copy = format!("{name}{}", second_copy::SUFFIX);
    verdicts.push((name.into(), passes(name, &|text| !secret_file::is_damaged(text, kept.as_deref()))));
    verdicts.push((copy.clone(), passes(&copy, &second_copy::is_sealed)));
    verdicts.into_iter().filter(|(_, is_sound)| !is_sound).map(|(name, _)| name).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn save(folder: &Path, line: &str) -> Vec<u8> {
        Copies::read(folder).0.save(&mut |_| line.repeat(100)).unwrap();
        fs::read(folder.join("state")).unwrap()
    }

    #[test]
    fn a_copy_of_the_state_that_a_loss_of_power_has_torn_is_no_damage_but_a_flipped_bit_is() {
        let folder = tempfile::tempdir().unwrap();
        let [new, old] = ["missing one\n", "missing two\n"].map(|line| save(folder.path(), line));
        let (torn, mut flipped) = ([&new[..512], &old[512..]].concat(), old);
        flipped[600] ^= 1;
        for (bytes, flaw) in [(torn, Flaw::Spare), (flipped, Flaw::Record)] {
            fs::write(folder.path().join("state"), bytes).unwrap();
            assert_eq!(flaws_of_state(folder.path()), [("state", flaw)]);
        }
    }

    #[test]
    fn what_a_start_would_miss_is_damage() {
        for names in [&[copies::MARK][..], &copies::NAMES, &copies::NAMES[..1]] {
            let folder = tempfile::tempdir().unwrap();
            assert_eq!(flaws_of_state(folder.path()), []);
            save(folder.path(), "missing one\n");
            names.iter().for_each(|name| fs::remove_file(folder.path().join(name)).unwrap());
            assert_eq!(flaws_of_state(folder.path()), [(names[0], Flaw::Record)]);
        }
        let folder = tempfile::tempdir().unwrap();
        ban_file::save(folder.path(), &ban_file::Bans::new()).unwrap();
        fs::remove_file(folder.path().join(ban_file::NAME)).unwrap();
        assert_eq!(damaged_files(folder.path()), [ban_file::NAME]);
    }
}
