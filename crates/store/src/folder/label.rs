//! The owner's *label* on a pool, which goes wherever the folder is moved.
//!
//! It is the name of an empty file. That cannot be torn or rot.

use std::io;

use super::Folder;

pub(super) const SUFFIX: &str = ".label";

/// The label that a file of this name stands for, if any.
pub(crate) fn label_in(name: &str) -> Option<&str> {
    name.strip_suffix(SUFFIX)
}

impl Folder {
    pub fn labels(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| label_in(name)).map(Into::into).collect())
    }

    pub fn set_labels(&self, new: &[String]) -> io::Result<()> {
        let (old, name) = (self.labels()?, |label: &str| format!("{label}{SUFFIX}"));
        let mut outdated = old.iter().filter(|label| !new.contains(label));
        for label in new.iter().filter(|label| !old.contains(label)) {
            match outdated.next() {
                // That works even where no file can be made.
                Some(other) => self.disk.rename(&name(other), &name(label))?,
                None => drop(self.disk.create(&name(label))?),
            }
        }
        outdated.try_for_each(|label| self.disk.remove(&name(label)))?;
        if old == new { Ok(()) } else { self.sync() }
    }
}
