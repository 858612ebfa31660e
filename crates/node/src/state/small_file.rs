//! The few lines that a node keeps beside its pool.

use encoding_rs_io::DecodeReaderBytesBuilder;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The file's text, if there is such a file. An editor may have given it a byte order mark.
pub(crate) fn read(path: &Path) -> io::Result<Option<String>> {
    let read = || {
        let mut bytes = Vec::new();
        DecodeReaderBytesBuilder::new().strip_bom(true).build(fs::File::open(path)?).read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    insist(|| path.try_exists()?.then(read).transpose())
}

/// All of a file on a disk that tests can replace.
pub(crate) fn read_from(disk: &dyn tidewire_store::Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; usize::try_from(file.size()?).map_err(io::Error::other)?];
    file.read(0, &mut bytes).map(|()| bytes)
}

/// Most readers go on without a file that they cannot read, and later overwrite it. One failure is too little for that.
pub(crate) fn insist<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    [0, 20, 200].into_iter().fold(read(), |outcome, pause_ms| match outcome {
        Err(error) if ![ErrorKind::NotFound, ErrorKind::PermissionDenied].contains(&error.kind()) => {
            std::thread::sleep(Duration::from_millis(pause_ms));
            read()
        }
        settled => settled,
    })
}

/// A loss of power leaves the old file or the new, and once this has returned, the new.
pub(crate) fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = &path.with_extension("new");
    fill_or_remove(File::create(draft)?, draft, text)?;
    fs::rename(draft, path)?;
    sync_folder_of(path)
}

/// Any full disk allows this. Once it has returned, no loss of power brings the file back.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).and_then(|()| sync_folder_of(path))
}

/// Makes a file that only its owner can read. It never overwrites one, and a crash leaves all of it or no such file.
pub(crate) fn create_secret(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_added_extension(format!("{:08x}.new", rand::random::<u32>()));
    fill_or_remove(File::options().write(true).create_new(true).mode(0o600).open(&draft)?, &draft, text)?;
    // Not every file system has links.
    let placed = fs::hard_link(&draft, path)
        .or_else(|error| if path.symlink_metadata().is_ok() { Err(error) } else { fs::rename(&draft, path) });
    let _ = fs::remove_file(draft);
    placed.and_then(|()| sync_folder_of(path))
}

/// A full disk can make a file and then refuse its text.
fn fill_or_remove(mut file: File, path: &Path, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    file.write_all(bytes.as_ref()).and_then(|()| file.sync_all()).inspect_err(|_| drop(fs::remove_file(path)))
}

/// A new name is part of the folder, which has to be synced in its own right.
pub(super) fn sync_folder_of(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// Syncs the files in a folder, which may only just have been moved or restored. What cannot be is no worse for the try.
pub(crate) fn sync_all_in(folder: &Path) {
    let files = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    // Something large there is the operator's.
    let is_small = |path: &PathBuf| path.metadata().is_ok_and(|it| it.is_file() && (1..16 << 20).contains(&it.len()));
    files.filter(is_small).for_each(|path| _ = File::open(path).and_then(|file| file.sync_all()));
}

/// Calls `check` with each bit of a file's text flipped in turn, and with the file zeroed.
#[cfg(test)]
pub(crate) fn with_each_damage(path: &Path, check: impl Fn()) {
    let sound = fs::read(path).unwrap();
    let flipped = (0..sound.len().min(sound.trim_ascii_end().len() + 40) * 8).map(|bit| {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    for bytes in flipped.chain([vec![0; sound.len()]]) {
        File::options().write(true).open(path).unwrap().write_all(&bytes).unwrap();
        check();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_filled_does_not_stay() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        fs::write(&path, "").unwrap();
        let refuses_writes = File::open(&path).unwrap();
        assert!(fill_or_remove(refuses_writes, &path, "secret").is_err() && !path.exists());
    }
}
