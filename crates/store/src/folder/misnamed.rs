//! A segment that has been put back under a name that the store uses for something else.
//!
//! Nothing would read it there, and the store removes or overwrites such files when it is done with them. So it looks first,
//! and one that it finds becomes [foreign](crate::foreign).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use super::names::is_own_name;
use super::{
    CLOSED_GAP, DRAFT, FOREIGN_SUFFIX, Folder, GAP_SUFFIX, REST_SUFFIX, number_before, open_if_there, quarantine_name,
    unless_gone,
};
use crate::error::POISONED;
use crate::foreign::Owner;
use crate::partial::size_of;
use crate::record::{Checksum, Scanner};
use crate::unfinished::Joined;
use crate::unreadable::insist;
use crate::{File, runs};

/// A loss of power may have torn the first records of a draft.
const TRIES_MAX: usize = 64;

/// What a draft is that the store finds.
enum Draft {
    /// It has no record that its segment lacks.
    Spent,
    /// It may have more than the segment with this number.
    Of(u64),
    Foreign,
}

impl Folder {
    /// Whether it may have more than an empty file under a name that the store does not use, or uses for something else.
    pub fn has_foreign_files(&self) -> bool {
        let is_empty = |name: &str| self.disk.open(name).and_then(|file| file.size()).is_ok_and(|size| size == 0);
        let is_own = |name: &str| is_own_name(name) && matches!(self.is_misnamed(name), Ok(false));
        !self.disk.list().is_ok_and(|names| names.iter().all(|name| is_own(name) || is_empty(name)))
    }

    fn is_misnamed(&self, name: &str) -> io::Result<bool> {
        let is_mark = name == CLOSED_GAP || number_before(GAP_SUFFIX, name).is_some() || runs::is_run(name);
        let rest_of = number_before(REST_SUFFIX, name);
        if !is_mark && rest_of.is_none() && name != DRAFT {
            return Ok(false);
        }
        let own_draft = self.draft.lock().expect(POISONED);
        let Some(file) = open_if_there(&*self.disk, name)? else { return Ok(false) };
        let inode = |file: &dyn File| file.metadata().map(|it| it.inode);
        let is_own = match rest_of {
            Some(number) => Joined::open(file.clone(), file.clone(), self.checksum(number)).is_some(),
            None => own_draft.as_ref().and_then(|own| own.upgrade()).is_some_and(|own| inode(&*own) == inode(&*file)),
        };
        drop(own_draft);
        Ok(if is_mark { file.size()? > 0 } else { !is_own && has_a_record(&*file, self.checksum(0))? })
    }

    /// Call it before a `.gap` or a `.rest` is removed or replaced. One that cannot be read is kept too.
    pub(super) fn rescue_if_misnamed(&self, name: &str) -> io::Result<()> {
        if open_if_there(&*self.disk, name)?.is_none() || matches!(insist(|| self.is_misnamed(name)), Ok(false)) {
            return Ok(());
        }
        self.rescue(name)
    }

    fn rescue(&self, old_name: &str) -> io::Result<()> {
        let name = format!("{old_name}.{:08x}{FOREIGN_SUFFIX}", rand::random::<u32>());
        tracing::error!(file = name, "a file may be a segment under another name; give it its own, or remove it");
        self.move_durably(old_name, &name).map_err(io::Error::other)
    }

    /// Removes what was kept only because it could not be read, and now proves to be the store's own.
    pub(super) fn review_rescued(&self) -> io::Result<()> {
        for name in self.disk.list()? {
            let Some((old_name, _)) = name.strip_suffix(FOREIGN_SUFFIX).and_then(|it| it.rsplit_once('.')) else {
                continue;
            };
            let is_own = |file: Arc<dyn File>| match number_before(REST_SUFFIX, old_name) {
                Some(number) => Joined::open(file.clone(), file, self.checksum(number)).is_some(),
                None => old_name == DRAFT && matches!(self.identify(&*file), Ok(Draft::Spent)),
            };
            if self.disk.open(&name).is_ok_and(is_own) {
                let _ = self.disk.remove(&name);
            }
        }
        Ok(())
    }

    pub fn create_draft(&self) -> io::Result<Arc<dyn File>> {
        self.clear_draft()?;
        let mut own = self.draft.lock().expect(POISONED);
        self.disk.create(DRAFT).inspect(|file| *own = Some(Arc::downgrade(file)))
    }

    /// What a crash has left looks like a segment too, so only its records tell whether it may go.
    pub(super) fn clear_draft(&self) -> io::Result<()> {
        let file = match open_if_there(&*self.disk, DRAFT) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return self.rescue(DRAFT),
            outcome => outcome?,
        };
        let Some(file) = file else { return Ok(()) };
        match insist(|| self.identify(&*file)).unwrap_or(Draft::Foreign) {
            Draft::Spent => unless_gone(self.disk.remove(DRAFT)),
            Draft::Of(number) => self.move_durably(DRAFT, &quarantine_name(number)).map_err(io::Error::other),
            Draft::Foreign => self.rescue(DRAFT),
        }
    }

    fn identify(&self, draft: &dyn File) -> io::Result<Draft> {
        let names = self.disk.list()?;
        let numbers: BTreeSet<_> = names.iter().filter_map(|name| number_before("", name.get(..12)?)).collect();
        let mut scanner = Scanner::new(draft, self.checksum(0), 0..size_of(draft)?);
        for (offset, bytes) in std::iter::from_fn(|| scanner.next_unchecked()).take(TRIES_MAX) {
            if let Some(&number) = numbers.iter().find(|&&it| self.checksum(it).verify(offset, &bytes).is_some()) {
                let is_spent = self.has_all_of(draft, number).unwrap_or(false);
                return Ok(if is_spent { Draft::Spent } else { Draft::Of(number) });
            }
        }
        scanner.check().map_err(io::Error::other)?;
        Ok(if Owner::of(draft, self.checksum(0)) == Owner::ThisPool { Draft::Spent } else { Draft::Foreign })
    }

    fn has_all_of(&self, draft: &dyn File, number: u64) -> io::Result<bool> {
        let (file, checksum) = (self.open_segment(number)?, self.checksum(number));
        let mut held = Scanner::new(&*file, checksum, 0..size_of(&*file)?);
        let mut drafted = Scanner::new(draft, checksum, 0..size_of(draft)?);
        let has_all = drafted.all(|(_, record)| held.any(|(_, it)| it.transaction == record.transaction));
        Ok(has_all && drafted.check().is_ok())
    }
}

fn has_a_record(file: &dyn File, checksum: Checksum) -> io::Result<bool> {
    let mut scanner = Scanner::new(file, checksum, 0..size_of(file)?);
    let has_one = scanner.next_unchecked().is_some();
    scanner.check().map(|()| has_one).map_err(io::Error::other)
}
