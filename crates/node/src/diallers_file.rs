//! When the list of those who have dialled a listener was true, and whether that was in its last run.
//!
//! It has a date of its own, since the next run reckons its downtime from that, and a kill can come between the saves of two files.
//!
//! Earlier releases leave it as it is, but every release saves its address book. So this one touches the list each time it has.

use std::fmt;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;
use std::time::SystemTime;
use tidewire_protocol::Diallers;

use crate::address_file;

pub(crate) const NAME: &str = "diallers.txt";
/// A file that has come into its place so long after it was written is from a backup.
const PUT_BACK_AFTER_S: i64 = 2;

/// As text, the list has `at:MS` in front, if the node has reckoned the time.
#[derive(Clone, PartialEq)]
pub(crate) struct Dated {
    pub diallers: Diallers,
    pub time_ms: Option<u64>,
}

impl Dated {
    /// Whether it need not be saved in place of the other, whose date may be so far out.
    pub fn is_like(&self, other: &Self, lag_max_ms: u64) -> bool {
        let lag_ms = self.time_ms.unwrap_or(0).abs_diff(other.time_ms.unwrap_or(0));
        self.diallers == other.diallers && lag_ms <= lag_max_ms
    }
}

impl fmt::Display for Dated {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.time_ms.iter().try_for_each(|time_ms| write!(out, "at:{time_ms} "))?;
        self.diallers.fmt(out)
    }
}

impl FromStr for Dated {
    type Err = <Diallers as FromStr>::Err;

    fn from_str(line: &str) -> Result<Self, Self::Err> {
        let dated = line.strip_prefix("at:").and_then(|rest| rest.split_once(' '));
        let (time_ms, list) = dated.and_then(|(ms, list)| Some((Some(ms.parse().ok()?), list))).unwrap_or((None, line));
        Ok(Self { diallers: list.parse()?, time_ms })
    }
}

/// If that fails, the next run only waits longer.
pub(crate) fn touch_beside(address_book: &Path) {
    let Ok(saved_at) = fs::metadata(address_book).and_then(|it| it.modified()) else { return };
    let file = File::options().write(true).open(address_book.with_file_name(NAME));
    let _ = file.and_then(|file| file.set_modified(SystemTime::now().max(saved_at)));
}

pub(crate) fn is_stale(data_dir: &Path) -> bool {
    let Ok(list) = fs::metadata(data_dir.join(NAME)) else { return false };
    let book_saved_at = fs::metadata(data_dir.join(address_file::NAME)).and_then(|it| it.modified()).ok();
    book_saved_at > list.modified().ok() || list.ctime() - list.mtime() > PUT_BACK_AFTER_S
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_list_is_stale_after_another_release_has_run_or_once_it_has_been_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let [list, book] = [NAME, address_file::NAME].map(|name| folder.path().join(name));
        let write = |path, at| File::create(path).unwrap().set_modified(at).unwrap();
        let (now, minute) = (SystemTime::now(), Duration::from_secs(60));
        for (list_at, book_at) in [(now, now + minute), (now - minute, now - minute)] {
            write(&list, list_at);
            write(&book, book_at);
            assert!(is_stale(folder.path()));
            touch_beside(&book);
            assert!(!is_stale(folder.path()));
        }
    }
}
