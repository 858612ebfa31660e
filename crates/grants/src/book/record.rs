//! What a book keeps on its disk, in two copies.
//!
//! One copy is synced before the other is touched, and a bound is used only when both have it. So a power loss tears at
//! most one, and either alone has a bound above all used slices.

use sha2::{Digest, Sha256};
use std::io;
use tidewire_transaction::Slice;

use super::OpenError;
use crate::field;

/// Where a book is kept. Whoever holds one is the only one who can write there.
pub trait Disk {
    /// Names this place, and differs for any copy of it.
    fn place(&self) -> [u8; 32];
    /// When it was made, if the system says. A copy that has got its original's place still differs in that.
    fn birth(&self) -> Option<[u8; 16]> {
        None
    }
    /// All that it holds.
    fn read(&mut self) -> io::Result<Vec<u8>>;
    /// Until the next sync, a power loss may keep any part of this.
    fn write(&mut self, at: usize, bytes: &[u8]) -> io::Result<()>;
    /// Returns once all writes would survive a power loss, those of an earlier process too.
    fn sync(&mut self) -> io::Result<()>;
}

const MAGIC: &[u8; 16] = b"tidewire book 1\0";
const CHECKED_SIZE: usize = 16 + 32 + 32 + 8;
/// Behind each copy lies the disk's birth, with a checksum of its own, since a book may lack it.
const BIRTH_AT: usize = CHECKED_SIZE + 32;
/// The copies are in different blocks.
pub(super) const COPIES_AT: [usize; 2] = [0, 4096];

#[derive(Clone, Copy)]
pub(super) struct Record {
    pub place: [u8; 32],
    pub secret: [u8; 32],
    /// No voucher has been signed for this slice or a later one.
    pub bound: Slice,
}

impl Record {
    /// Leaves both copies whole and synced, with at least this bound, so that the next power loss finds one to spare.
    pub fn recover(disk: &mut impl Disk, bound_min: Slice) -> Result<Self, OpenError> {
        disk.sync()?;
        let (newest_at, record) = Self::newest(disk)?;
        let record = Self { bound: record.bound.max(bound_min), ..record };
        // The newest may be the only whole one, so it is touched last.
        let mut order = COPIES_AT;
        order.sort_by_key(|&at| at == newest_at);
        record.write(disk, order)?;
        Ok(record)
    }

    /// The whole copy with the higher bound, and where it lies.
    pub fn newest(disk: &mut impl Disk) -> Result<(usize, Self), OpenError> {
        let bytes = disk.read()?;
        let copies = COPIES_AT.into_iter().filter_map(|at| Some((at, Self::parse(bytes.get(at..)?)?)));
        let (at, record) = copies.max_by_key(|(_, record)| record.bound).ok_or(OpenError::Damaged)?;
        let mut births = COPIES_AT.into_iter().filter_map(|at| record.parse_birth(bytes.get(at + BIRTH_AT..)?));
        let is_reborn = disk.birth().is_some_and(|own| births.any(|recorded| recorded != own));
        if record.place == disk.place() && !is_reborn { Ok((at, record)) } else { Err(OpenError::Copied) }
    }

    pub fn save_first(&self, disk: &mut impl Disk) -> io::Result<()> {
        if disk.read()?.is_empty() { self.save(disk) } else { Err(io::ErrorKind::AlreadyExists.into()) }
    }

    pub fn save(&self, disk: &mut impl Disk) -> io::Result<()> {
        self.write(disk, COPIES_AT)
    }

    fn write(&self, disk: &mut impl Disk, order: [usize; 2]) -> io::Result<()> {
        let mut bytes = [&MAGIC[..], &self.place, &self.secret, &self.bound.0.to_be_bytes()].concat();
        bytes.extend(Sha256::digest(&bytes));
        bytes.extend(disk.birth().iter().flat_map(|birth| self.with_checksum(birth)));
        order.into_iter().try_for_each(|at| disk.write(at, &bytes).and_then(|()| disk.sync()))
    }

    fn with_checksum(&self, birth: &[u8; 16]) -> Vec<u8> {
        [&birth[..], &Sha256::new().chain_update(self.place).chain_update(birth).finalize()].concat()
    }

    fn parse_birth(&self, bytes: &[u8]) -> Option<[u8; 16]> {
        bytes.first_chunk().copied().filter(|birth| bytes.starts_with(&self.with_checksum(birth)))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let (checked, rest) = bytes.split_first_chunk::<CHECKED_SIZE>()?;
        let bound = Slice(u64::from_be_bytes(field(checked, 80)));
        let is_whole = checked.starts_with(MAGIC) && rest.starts_with(&Sha256::digest(checked));
        is_whole.then(|| Self { place: field(checked, 16), secret: field(checked, 48), bound })
    }
}
