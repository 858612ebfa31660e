//! How the [record](super::record) lies on the disk, so that no loss of it goes unnoticed.
//!
//! It is kept twice, each with a checksum. Both are padded with blanks and overwritten in place, which a full disk allows.
//! That matters, since a full disk is when a node lacks what its peers show. A loss of power may tear one, but the other is not
//! being written then.
//!
//! A full disk that copies on write, as btrfs and ZFS do, refuses even that. It can still remove a file, so a save that fails
//! leaves its sign that way:
//!
//! | Removed | Means |
//! |---|---|
//! | The second copy | The record may be out of date |
//! | The empty file [`MARK`] | What it lacks could make an answer wrong |
//!
//! So the mark is never removed from beside two intact copies. A node that has never had a peer does without it then.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tracing::{debug, error};

use super::{migrate, second_copy, small_file};

pub(super) const NAMES: [&str; 2] = ["state", "state.tidewire-copy"];
pub(super) const MARK: &str = "state.complete";
/// The length of each copy. The first grows beyond it while the disk has room, and the second is then abridged.
pub(super) const ROOM: usize = 200 << 10;
/// What the line with the checksum takes.
const SEAL_SIZE: usize = 15;
/// A file that has come into its place so long after it was written is from a backup.
const PUT_BACK_AFTER_S: i64 = 2;

pub(crate) struct Copies {
    paths: [PathBuf; 2],
    mark: PathBuf,
    /// The length of each one's text, if it is known to be intact.
    lengths: [Option<usize>; 2],
}

/// What the last run has left.
pub(super) struct Found {
    /// It is empty in a new folder, and if neither copy is intact.
    pub text: String,
    /// Nothing shows that the node has run since this was written.
    pub is_latest: bool,
    /// Nothing shows that it lacks a gap, or that the node has had a peer.
    pub is_complete: bool,
}

impl Copies {
    /// It changes nothing.
    pub(super) fn read(data_dir: &Path) -> (Self, Found) {
        let (paths, mark) = (NAMES.map(|name| data_dir.join(name)), data_dir.join(MARK));
        let texts = paths.each_ref().map(|path| small_file::read(path).ok().flatten().filter(|it| is_intact(it)));
        let texts = texts.each_ref().map(|text| text.as_deref().map(unpadded));
        let [has_first, has_second, has_mark] = [&paths[0], &paths[1], &mark].map(|it| it.try_exists().unwrap_or(true));
        let text = texts[0].or(texts[1]).map(|whole| whole.get(SEAL_SIZE..).unwrap_or_default());
        if has_first && texts[0].is_none() && text.is_some() {
            error!(path = %paths[0].display(), "a file is damaged, or was edited; going by its second copy");
        }
        let about = fs::metadata(&paths[usize::from(texts[0].is_none())]);
        // Otherwise a network of one would wait for good for a peer to tell it the time.
        let says_no_peers = |text: &str| text.lines().any(|line| line == "has-had-peers false");
        let is_mark_lost = |text| texts[0] == texts[1] && says_no_peers(text) && !migrate::has_had_peers(data_dir);
        let found = Found {
            text: text.unwrap_or_default().into(),
            is_latest: has_second && about.is_ok_and(|it| !is_put_back(&it)),
            is_complete: text.map_or(!has_first && !has_second && !has_mark, |text| {
                text.is_empty() || mark.exists() || is_mark_lost(text)
            }),
        };
        (Self { paths, mark, lengths: texts.map(|text| text.map(str::len)) }, found)
    }

    /// `text_within` gives the record in at most so many bytes.
    pub fn save(&mut self, text_within: &mut dyn FnMut(usize) -> String) -> io::Result<()> {
        // No loss of power may leave a new folder's mark without a record, nor its first text without the mark.
        if !self.mark.exists() && self.paths.iter().all(|path| !path.exists()) {
            self.write(0, &mut |_| String::new())?;
        }
        if self.lengths[0] == Some(0) || self.lengths[0] == Some(SEAL_SIZE) {
            self.set_mark();
        }
        match self.write(0, text_within) {
            Ok(()) => {
                if let Err(error) = self.write(1, text_within) {
                    debug!("cannot keep a second copy of the node's state: {error}");
                    let _ = small_file::remove(&self.paths[1]);
                }
            }
            Err(_) if !is_intact_at(&self.paths[0]) => self.write(1, text_within)?,
            Err(error) => {
                let _ = small_file::remove(&self.paths[1]);
                self.lengths[1] = None;
                return Err(error);
            }
        }
        self.set_mark();
        Ok(())
    }

    /// Until the next save succeeds.
    pub fn declare_incomplete(&self) {
        if is_intact_at(&self.paths[0]) {
            let _ = small_file::remove(&self.paths[1]);
        }
        let _ = small_file::remove(&self.mark);
    }

    /// If that fails, the next save tries again.
    fn set_mark(&self) {
        let _ = File::create_new(&self.mark).and_then(|_| small_file::sync_folder_of(&self.mark));
    }

    fn write(&mut self, which: usize, text_within: &mut dyn FnMut(usize) -> String) -> io::Result<()> {
        let mut sealed = |room: usize| second_copy::sealed(&text_within(room.saturating_sub(SEAL_SIZE)));
        let (path, old_length) = (&self.paths[which], self.lengths[which].take());
        let size = fs::metadata(path).map_or(0, |it| it.len() as usize);
        let overwrite = |text: &str| {
            if text.len() > size {
                return Err(io::Error::other("the file is too short"));
            }
            let mut file = File::options().write(true).open(path)?;
            file.write_all(padded(text, old_length.unwrap_or(size)).as_bytes())?;
            file.sync_all().map(|()| text.len())
        };
        let text = sealed(if which == 0 { usize::MAX } else { ROOM });
        // The only intact copy is overwritten only if there is no other way.
        let is_usual = size == ROOM && self.lengths[1 - which].is_some();
        self.lengths[which] = Some(match is_usual.then(|| overwrite(&text)) {
            Some(Ok(length)) => length,
            _ => small_file::replace(path, &padded(&text, ROOM))
                .map(|()| text.len())
                .or_else(|error| overwrite(&sealed(size)).or(Err(error)))?,
        });
        Ok(())
    }
}

/// A file of blanks is room that has been set aside.
pub(super) fn is_intact(whole: &str) -> bool {
    !whole.is_empty() && unpadded(whole).is_empty() || second_copy::is_sealed(unpadded(whole))
}

fn is_intact_at(path: &Path) -> bool {
    small_file::read(path).is_ok_and(|text| text.is_some_and(|text| is_intact(&text)))
}

pub(super) fn is_put_back(file: &fs::Metadata) -> bool {
    file.ctime() - file.mtime() > PUT_BACK_AFTER_S
}

fn padded(text: &str, length: usize) -> String {
    text.to_owned() + &" ".repeat(length.saturating_sub(text.len()))
}

pub(super) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::record::Record;

    #[test]
    fn a_mark_that_a_lone_node_has_lost_is_told_from_one_that_it_has_removed() {
        let folder = tempfile::tempdir().unwrap();
        let (mut copies, _) = Copies::read(folder.path());
        copies.save(&mut Record::default().text(None, &mut Default::default())).unwrap();
        fs::remove_file(folder.path().join(MARK)).unwrap();
        assert!(Copies::read(folder.path()).1.is_complete);
        copies.declare_incomplete();
        assert!(!Copies::read(folder.path()).1.is_complete);
    }
}
