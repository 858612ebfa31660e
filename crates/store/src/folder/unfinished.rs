//! The names that go with an [unfinished](crate::unfinished) file.
//!
//! A `.rest` says that the file under the segment's name is not the store's to change, and has a second name among those that
//! are set aside. It holds the rest of the segment. If it is empty there is no such segment any more, and the file is only
//! watched. Any other says nothing once that file is sealed, since the copy is then done.
//!
//! A read that fails shows neither that a copy is done, nor that a file is the store's to change.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use super::{
    DRAFT, Folder, REST_SUFFIX, number_before, numbered, open_if_there, quarantine_name, segment_name, unless_gone,
};
use crate::foreign::Owner;
use crate::partial::Fingerprint;
use crate::record::Checksum;
use crate::recovery::is_full;
use crate::unfinished::{Joined, ends_early, has_a_blank_gap, is_sealed, joined_inode};
use crate::{Disk, DiskError, File};

/// What has a segment's name.
enum Named {
    Plain(Arc<dyn File>),
    Joined(Joined),
    /// It has a rest that is damaged or cannot be read, or it cannot be told whether that still counts.
    Unjoined(Arc<dyn File>),
    OnlyWatched,
}

impl Named {
    fn open(disk: &dyn Disk, checksum: Checksum) -> io::Result<Self> {
        let file = disk.open(&segment_name(checksum.segment()))?;
        let Some(rest) = open_if_there(disk, &rest_name(checksum.segment()))? else { return Ok(Self::Plain(file)) };
        // Even if it is sealed: its end may have come first, or an earlier release may have taken it for a segment.
        if rest.size()? == 0 {
            return Ok(Self::OnlyWatched);
        }
        Ok(match is_sealed(&*file, checksum) {
            Ok(true) => Self::Plain(file),
            Ok(false) => Joined::open(file.clone(), rest, checksum).map_or(Self::Unjoined(file), Self::Joined),
            Err(_) => Self::Unjoined(file),
        })
    }
}

pub(crate) fn open_segment(disk: &dyn Disk, checksum: Checksum) -> io::Result<Arc<dyn File>> {
    match Named::open(disk, checksum)? {
        Named::Plain(file) | Named::Unjoined(file) => Ok(file),
        Named::Joined(joined) => Ok(Arc::new(joined)),
        Named::OnlyWatched => Err(ErrorKind::NotFound.into()),
    }
}

pub(super) fn is_only_watched(disk: &dyn Disk, checksum: Checksum) -> bool {
    matches!(Named::open(disk, checksum), Ok(Named::OnlyWatched))
}

pub(super) fn rest_name(number: u64) -> String {
    numbered(number, REST_SUFFIX)
}

impl Folder {
    /// One that the store may not open cannot be watched, and waiting would not change that.
    fn open_to_watch(&self, number: u64) -> io::Result<Option<Arc<dyn File>>> {
        match open_if_there(&*self.disk, &segment_name(number)) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(None),
            outcome => outcome,
        }
    }

    /// Whether a segment's name is known to lead to another file than this one, which it can tell without opening that.
    pub fn has_another_than(&self, number: u64, own: &dyn File) -> bool {
        let mut named = self.disk.inode_of(&segment_name(number));
        if own.is_joined() {
            named = named.zip(self.disk.inode_of(&rest_name(number))).map(|(head, rest)| joined_inode(head, rest));
        }
        named.zip(own.metadata()).is_some_and(|(named, own)| named != own.inode)
    }

    /// The file that has a segment's name, if it is this pool's and ends early.
    pub fn unfinished_file(&self, number: u64) -> io::Result<Option<Arc<dyn File>>> {
        let Some(file) = self.open_to_watch(number)? else { return Ok(None) };
        let checksum = self.checksum(number);
        match ends_early(&*file, checksum)?.then(|| Owner::of(&*file, checksum)) {
            Some(Owner::Unread) => Err(io::Error::other("a segment's file cannot be read")),
            owner => Ok((owner == Some(Owner::ThisPool)).then_some(file)),
        }
    }

    /// Whether the file that has a segment's name can have a second. One that a crash leaves is only read once more.
    pub fn can_link(&self, number: u64) -> bool {
        let name = self.link_as_partial(number, Fingerprint { size: 0, crc: 0 });
        name.is_some_and(|name| self.remove_set_aside(&name).is_ok())
    }

    /// How much of an unfinished file serves as the segment, if that is joined.
    pub fn seam(&self, number: u64) -> Option<u64> {
        let Ok(Named::Joined(joined)) = Named::open(&*self.disk, self.checksum(number)) else { return None };
        Some(joined.seam())
    }

    /// Whether the file that has a segment's name may not be the store's to change.
    pub fn may_have_rest(&self, number: u64) -> bool {
        !matches!(open_if_there(&*self.disk, &rest_name(number)), Ok(None))
    }

    /// Whether it is known that no segment uses the file that has its name.
    pub fn is_only_watched(&self, number: u64) -> bool {
        is_only_watched(&*self.disk, self.checksum(number))
    }

    /// Whether a file that is set aside is an unfinished one, and so still has its segment's name too.
    pub fn is_unfinished(&self, name: &str, number: u64) -> bool {
        self.disk.open(&rest_name(number)).is_ok() && self.is_same_file(name, &segment_name(number))
    }

    /// Gives the file that has a segment's name a second one in quarantine, in place of any as a partial file.
    /// Returns false if the file system cannot.
    fn watch(&self, number: u64) -> Result<bool, DiskError> {
        match self.second_name(number).map_err(DiskError::stalled)? {
            Some(name) if name.ends_with(super::QUARANTINE_SUFFIX) => Ok(true),
            Some(name) => self.move_durably(&name, &quarantine_name(number)).map(|()| true),
            None if self.disk.link(&segment_name(number), &quarantine_name(number)).is_err() => Ok(false),
            None => self.sync().map(|()| true).map_err(DiskError::failed),
        }
    }

    /// Makes the draft the rest of a segment. If its file gets no second name now, [a later check](Self::watch_all) sees to that.
    pub fn join_with_draft(&self, number: u64) -> Result<(), DiskError> {
        self.watch(number)?;
        self.rescue_if_misnamed(&rest_name(number)).map_err(DiskError::stalled)?;
        self.disk.rename(DRAFT, &rest_name(number)).map_err(DiskError::stalled)
    }

    /// Whether the file that has a segment's name may be a copy that goes on by that name. One that cannot be read may.
    fn may_be_unfinished(&self, number: u64) -> io::Result<bool> {
        let Some(file) = self.open_to_watch(number)? else { return Ok(false) };
        let checksum = self.checksum(number);
        let is_whole = || io::Result::Ok(!ends_early(&*file, checksum)? && !has_a_blank_gap(&*file, checksum)?);
        Ok(!is_whole().unwrap_or(false) && !Owner::of(&*file, checksum).may_be_another())
    }

    /// Puts a file that can have no place in the log into quarantine. If it may be unfinished it keeps its name too.
    pub fn set_aside(&self, number: u64) -> Result<(), DiskError> {
        if self.may_be_unfinished(number).map_err(DiskError::stalled)? && self.watch(number)? {
            // The old one may still be read.
            match self.remove_rest(number).and_then(|()| self.disk.create(&rest_name(number))) {
                Ok(_) => return self.sync().map_err(DiskError::failed),
                Err(error) if !is_full(&error) => return Err(DiskError::stalled(error)),
                Err(_) => {}
            }
        }
        self.quarantine(number)?;
        self.remove_rest(number).map_err(DiskError::stalled)
    }

    /// The numbers that have a `.rest`, and whose file has no second name. It may have been replaced, or the folder copied.
    pub fn unwatched(&self) -> io::Result<Vec<u64>> {
        let numbers = self.disk.list()?.into_iter().filter_map(|name| number_before(REST_SUFFIX, &name));
        Ok(numbers.filter(|&number| !matches!(self.second_name(number), Ok(Some(_)))).collect())
    }

    /// Gives those a second name. One that is gone or sealed is no longer unfinished, unless it is `in_use` as a segment.
    pub fn watch_all(&self, is_in_use: impl Fn(u64) -> bool) -> Result<(), DiskError> {
        for number in self.unwatched().map_err(DiskError::stalled)? {
            match Named::open(&*self.disk, self.checksum(number)) {
                Ok(Named::Joined(_) | Named::Unjoined(_)) => _ = self.watch(number)?,
                Ok(Named::OnlyWatched) => self.set_aside(number)?,
                _ if is_in_use(number) => {}
                Err(error) if error.kind() != ErrorKind::NotFound => {}
                _ => self.remove_rest(number).map_err(DiskError::stalled)?,
            }
        }
        Ok(())
    }

    /// Call it before a file that is set aside is removed.
    pub fn stop_watching(&self, name: &str, number: u64) -> io::Result<()> {
        if self.is_unfinished(name, number) && self.is_only_watched(number) {
            self.disk.remove(&segment_name(number)).and_then(|()| self.sync())?;
            self.remove_rest(number)?;
        }
        Ok(())
    }

    pub(super) fn remove_rest(&self, number: u64) -> io::Result<()> {
        self.rescue_if_misnamed(&rest_name(number))?;
        unless_gone(self.disk.remove(&rest_name(number)))
    }

    fn second_name(&self, number: u64) -> io::Result<Option<String>> {
        let partial = self.partial_files()?.into_iter().map(|it| (it.segment, it.name));
        let mut set_aside = self.quarantined()?.into_iter().chain(partial).filter(|(segment, _)| *segment == number);
        Ok(set_aside.find(|(_, name)| self.is_same_file(name, &segment_name(number))).map(|(_, name)| name))
    }

    pub(super) fn is_same_file(&self, name: &str, other: &str) -> bool {
        let inode = |name| Some(self.disk.open(name).ok()?.metadata()?.inode);
        inode(name).is_some_and(|it| Some(it) == inode(other))
    }
}
