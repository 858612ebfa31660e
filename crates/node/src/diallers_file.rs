//! When the list of those who have dialled a listener was true, and whether that was in its last run.
//!
//! It has a date of its own, since the next run reckons its downtime from that, and a kill can come between the saves of two files.

use std::fmt;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;
use tidewire_protocol::Diallers;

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

pub(crate) fn is_stale(data_dir: &Path) -> bool {
    fs::metadata(data_dir.join(NAME)).is_ok_and(|list| list.ctime() - list.mtime() > PUT_BACK_AFTER_S)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, SystemTime};

    #[test]
    fn a_list_is_stale_once_it_has_been_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let list = fs::File::create(folder.path().join(NAME)).unwrap();
        assert!(!is_stale(folder.path()));
        list.set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
        assert!(is_stale(folder.path()));
    }
}
