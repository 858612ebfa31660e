//! The owner's *label* on a pool, which goes wherever the folder is moved.
//!
//! It is the name of an empty file. That cannot be torn or rot, and earlier releases pay no heed to it.

use std::io;

use super::Folder;

const SUFFIX: &str = ".label";

impl Folder {
    pub fn labels(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| name.strip_suffix(SUFFIX)).map(Into::into).collect())
    }

    pub fn set_label(&self, label: &str) -> io::Result<()> {
        let (old, name) = (self.labels()?, |label: &str| format!("{label}{SUFFIX}"));
        match &old[..] {
            [only] if only == label => return Ok(()),
            // That works even where no file can be made.
            [only] => self.disk.rename(&name(only), &name(label))?,
            _ => {
                self.disk.create(&name(label))?;
                old.iter().filter(|other| *other != label).try_for_each(|other| self.disk.remove(&name(other)))?;
            }
        }
        self.sync()
    }
}
