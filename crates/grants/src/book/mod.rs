//! A sponsor's key, and the record of which vouchers it has used. One used twice would void its grant.
//!
//! **Invariant:** the book hands out each unit of an account and slice at most once, over all its runs.
//!
//! 1. **The key is made in the book, and never leaves it.** So there is no key without a book, and no second book for it.
//! 2. **A bound is on the disk before a voucher below it is signed**, and a new run uses no slice below that bound. This
//!    covers kills and power losses, whatever the clock does.
//! 3. **No stamp is endorsed more than 2 s ahead of the clock**, and a new run first raises the bound beyond that.
//!    This covers a book that was rolled back to a backup, unless the clock is behind when it is next opened.
//! 4. **A book opens only in the place where it was made, and for one process.** This covers a sponsor that runs twice.
//!
//! `docs/sponsor.md` lists what no book can prevent.

mod file;
mod recent;
mod record;
#[cfg(test)]
mod tests;

use ed25519_zebra::SigningKey;
use std::collections::BTreeMap;
use std::io;
use tidewire_transaction::{Slice, TransactionId};

use crate::endorsement::Endorsement;
use crate::keys::{self, PublicKey};
use crate::{Draft, Grant, Voucher};
pub use file::BookFile;
use recent::Recent;
pub use record::Disk;
use record::Record;

/// How far a stamp may be ahead of the sponsor's clock. A new run refuses the present for about as long.
pub const LEAD_MS_MAX: u64 = 2_000;
/// How far a stamp may be behind. Without a limit, payers could spend the unused budget of the last hours at once.
pub const LAG_MS_MAX: u64 = 60_000;
/// How far the bound is put beyond the slice that passes it, so that the disk is written about once a second.
const RESERVED_SLICES: u64 = 16;
/// Offsets that are remembered, in about 2 MB: all of the last minute for 64 accounts. Beyond this the oldest slice closes.
const OFFSETS_MAX: usize = 1 << 16;

/// Endorses drafts under any grant for its key.
pub struct Book<D> {
    disk: D,
    /// As the disk has it.
    record: Record,
    key: SigningKey,
    /// No slice before this one is used, since its offsets may have been forgotten.
    floor: Slice,
    /// The first unused unit, by slice and account.
    offsets: BTreeMap<(Slice, u16), u16>,
    offsets_max: usize,
    recent: Recent,
    /// After a failed write, only opening the book again shows what the disk holds.
    has_failed: bool,
}

/// Why a book does not open.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum OpenError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("another process has the voucher book open")]
    InUse,
    #[error("the voucher book is damaged, or is none; make a new one, and ask the owner for a grant for its key")]
    Damaged,
    #[error(
        "the voucher book was copied or moved, or this machine is not known as the one that made it. If only the host's \
         name or --machine-id-file has changed since `init`, put that back. Otherwise the original may be in use, so make \
         a new book, and ask the owner for a grant for its key"
    )]
    Copied,
}

/// Why a book does not endorse a draft. It has then used no voucher.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Denial {
    #[error("the grant is for another key, or for another network than the draft")]
    OtherGrant,
    #[error("the stamp lies outside the grant's period")]
    OutsideGrant,
    #[error("the payment is larger than the grant's budget for a whole slice")]
    TooLarge,
    #[error("the stamp is more than 2 s ahead of the sponsor's clock, or more than a minute behind")]
    Clock,
    #[error("no voucher is left for that stamp; sign again with {stamp_ms} or later")]
    Later { stamp_ms: u64 },
    #[error("the voucher book cannot be written, and must be opened again: {0}")]
    Disk(#[from] io::Error),
}

impl<D: Disk> Book<D> {
    /// Writes a book with a new key onto an empty disk, and returns the key that the owner must name in a grant.
    pub fn create(disk: &mut D) -> Result<PublicKey, OpenError> {
        let record = Record { place: disk.place(), secret: entropy::random(), bound: Slice(0) };
        record.save_first(disk)?;
        Ok(keys::public(&record.secret.into()))
    }

    /// Reads the book's key, and a slice from which on it knows of no voucher. It writes nothing.
    pub fn inspect(disk: &mut D) -> Result<(PublicKey, Slice), OpenError> {
        Record::newest(disk).map(|(_, record)| (keys::public(&record.secret.into()), record.bound))
    }

    /// Begins a run. The clock must have been read after the disk was locked, when the last run had ended.
    pub fn open(mut disk: D, now_ms: u64) -> Result<Self, OpenError> {
        let record = Record::recover(&mut disk, Slice::containing(now_ms.saturating_add(LEAD_MS_MAX)).next())?;
        let (key, floor, offsets) = (record.secret.into(), record.bound, BTreeMap::new());
        Ok(Self {
            disk,
            record,
            key,
            floor,
            offsets,
            offsets_max: OFFSETS_MAX,
            recent: Recent::default(),
            has_failed: false,
        })
    }

    /// The key that its grants name.
    pub fn key(&self) -> PublicKey {
        keys::public(&self.key)
    }

    /// The first slice that it may use.
    pub fn floor(&self) -> Slice {
        self.floor
    }

    /// Whether a payment under one of its grants starts at a unit that this book has yet to hand out.
    pub fn is_foreign(&self, id: &TransactionId) -> bool {
        let Voucher { account, offset } = Voucher::of(id);
        id.slice() >= self.floor && offset >= self.offsets.get(&(id.slice(), account)).copied().unwrap_or(0)
    }

    /// The voucher that this very draft has lately been given under one of these grants. It gives the same transaction again.
    pub fn recall<'a>(&self, grants: impl IntoIterator<Item = &'a Grant>, draft: &'a Draft) -> Option<Reservation<'a>> {
        let (used, voucher) = self.recent.get(draft)?;
        // Under any other grant, even of the same account, it would be a second transaction with that voucher.
        let grant = grants.into_iter().find(|&grant| grant == used && grant.network() == draft.network())?;
        Some(Reservation { draft, grant, voucher, key: self.key })
    }

    /// Takes a voucher for a draft. About once a second this waits for the disk. The same draft again takes another.
    pub fn reserve<'a>(&mut self, now_ms: u64, grant: &'a Grant, draft: &'a Draft) -> Result<Reservation<'a>, Denial> {
        let (budget, slice) = (grant.budget(), Slice::containing(draft.created_ms()));
        let units = draft.endorsed_size().div_ceil(Voucher::UNIT);
        if self.has_failed {
            return Err(io::Error::other("an earlier write failed").into());
        } else if grant.sponsor() != self.key() || grant.network() != draft.network() {
            return Err(Denial::OtherGrant);
        } else if !budget.period.slices().contains(&slice) {
            return Err(Denial::OutsideGrant);
        } else if !(now_ms.saturating_sub(LAG_MS_MAX)..=now_ms.saturating_add(LEAD_MS_MAX))
            .contains(&draft.created_ms())
        {
            return Err(Denial::Clock);
        }
        let last_offset = u32::from(budget.units).checked_sub(units).ok_or(Denial::TooLarge)?;
        let offset_in = |slice| self.offsets.get(&(slice, budget.account)).copied().unwrap_or(0);
        let mut free = slice.max(self.floor);
        while u32::from(offset_in(free)) > last_offset {
            free = free.next();
        }
        if free != slice {
            return Err(Denial::Later { stamp_ms: free.start_ms() });
        }
        let voucher = Voucher { account: budget.account, offset: offset_in(slice) };
        self.raise_bound_above(slice)?;
        self.offsets.insert((slice, budget.account), voucher.offset + units as u16);
        if self.offsets.len() > self.offsets_max
            && let Some(((oldest, _), _)) = self.offsets.pop_first()
        {
            self.floor = oldest.next();
        }
        self.recent.insert(draft, grant, voucher, Slice::containing(now_ms.saturating_sub(LAG_MS_MAX)));
        Ok(Reservation { draft, grant, voucher, key: self.key })
    }

    fn raise_bound_above(&mut self, slice: Slice) -> io::Result<()> {
        if slice >= self.record.bound {
            let record = Record { bound: Slice(slice.0 + RESERVED_SLICES), ..self.record };
            record.save(&mut self.disk).inspect_err(|_| self.has_failed = true)?;
            self.record = record;
        }
        Ok(())
    }
}

/// A voucher for one draft. Signing takes far longer than reserving, so it needs no lock on the book.
#[must_use]
pub struct Reservation<'a> {
    draft: &'a Draft,
    grant: &'a Grant,
    voucher: Voucher,
    key: SigningKey,
}

impl Reservation<'_> {
    /// Whose budget it takes.
    pub fn account(&self) -> u16 {
        self.voucher.account
    }

    /// The transaction that nodes take.
    pub fn sign(self) -> Vec<u8> {
        Endorsement::sign(self.draft, self.grant, self.voucher, &self.key)
    }
}
