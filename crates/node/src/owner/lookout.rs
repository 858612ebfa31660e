//! Finds evidence among what the pool admits.
//!
//! The [`Watch`] knows the slices that have lately gained something, so an overlap there is found in the turn that admits it. A
//! thief chooses its stamps, though, and must not have the relay's thread read a large slice for each payment. Such a slice is
//! *audited* by a reader instead. Those that have gained the most go first, so no number of payments within the budget can
//! keep one that is overspent waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewire_grants::{Evidence, Void, Voids, Voucher, Watch, revoked_by};
use tidewire_store::{BufferedStore, Kept, ReadError, Reader};
use tidewire_transaction::{Entry, Slice, Transaction};

use super::{Known, Owner, is_revocation};

/// Minutes of slices for tens of sponsors, in 7 MB at most.
const RUNS_MAX: usize = 1 << 15;
/// The relay's thread reads a slice that has no more, which costs about what the look-up for its admission has.
const READ_AT_ONCE_MAX: u64 = 64;
/// One audit goes through so many entries, in some 5 ms.
const AUDIT_ENTRIES: u64 = 1 << 15;
/// About a batch. With more bytes than this unaudited, children that wait are kept waiting.
const UNAUDITED_MAX: u64 = 512 << 10;

pub(super) struct Lookout {
    watch: Watch,
    /// Since the last call for them. One for each account is enough, since its grant is about to be void.
    overlaps: BTreeMap<u16, [Entry; 2]>,
    revocations: Vec<Transaction>,
    /// The slices to be audited, each with the bytes that it has gained, in both orders.
    gains: BTreeMap<Slice, u64>,
    by_gain: BTreeSet<(u64, Slice)>,
    /// The sum of those, and what the slices had gained that are being audited.
    unaudited: (u64, u64),
    /// Those that an audit could not read. They wait for a [retry](Self::retry).
    unread: BTreeSet<Slice>,
}

/// Work for a reader.
pub(super) struct Audit(Vec<Slice>);

/// What it has found, and the slices that it could not read.
pub(super) struct Audited(Vec<Evidence>, Vec<Slice>);

impl Lookout {
    pub fn new() -> Self {
        let (overlaps, revocations, gains, by_gain, unaudited, unread) = Default::default();
        Self { watch: Watch::new(RUNS_MAX), overlaps, revocations, gains, by_gain, unaudited, unread }
    }

    pub fn admitted(&mut self, store: &mut BufferedStore, voids: &Voids, transaction: &Transaction, entry: &Entry) {
        let (slice, account) = (entry.id.slice(), Voucher::of(&entry.id).account);
        if is_revocation(&entry.id) {
            return self.revocations.push(transaction.clone());
        }
        // That overlap may void only another grant of the account, or may turn out to be unreadable.
        if self.overlaps.contains_key(&account) {
            self.watch.forget(slice);
            return self.put_off(slice, entry.size.into());
        }
        let is_open = self.watch.is_open(slice);
        let read = || {
            let pool = store.flush().kept();
            (is_open || pool.count(slice) <= READ_AT_ONCE_MAX).then_some(()).ok_or(())?;
            sound_entries(pool, voids, slice).or(Err(()))
        };
        match self.watch.admitted(entry, read) {
            Ok(pairs) => self.overlaps.extend(pairs.into_iter().map(|it| (Voucher::of(&it[0].id).account, it))),
            Err(()) => self.put_off(slice, entry.size.into()),
        }
    }

    /// Of what has been admitted since the last call, and of the revocations that clients have submitted. The store must have
    /// been flushed.
    ///
    /// Revocations are public, and a repeat costs its sender nothing. So each void has its signature checked once.
    pub fn take_evidence(
        &mut self,
        submitted: impl Iterator<Item = Transaction>,
        (owner, known): (&Owner, &Known),
        pool: &Reader,
    ) -> Vec<Evidence> {
        let mut seen = BTreeSet::new();
        let mut is_news = |it: Void| known.is_news(it) && seen.insert((it.account, it.period.start, it.period.end));
        let news = self.revocations.drain(..).chain(submitted).filter(|it| revoked_by(it).is_ok_and(&mut is_news));
        let mut found = Vec::from_iter(news.filter_map(|it| Evidence::of_revocation(&owner.rule, &it).ok()));
        for pair in std::mem::take(&mut self.overlaps).into_values() {
            match evidence_of(owner, pool, &pair) {
                Some(evidence) => found.push(evidence),
                None => self.damaged(pair[0].id.slice()),
            }
        }
        found
    }

    /// The slice has lost something, or has gained something that was not admitted.
    pub fn damaged(&mut self, slice: Slice) {
        self.watch.forget(slice);
        self.put_off(slice, 0);
    }

    /// Has these audited, since the last run may have ended before it had saved what it found there.
    pub fn review(&mut self, pool: Kept, slices: Range<Slice>) {
        let held = std::iter::successors(pool.first_slice_from(slices.start), |it| pool.first_slice_from(it.next()));
        held.take_while(|slice| *slice < slices.end).for_each(|slice| self.put_off(slice, 0));
    }

    pub fn next_audit(&mut self, pool: Kept) -> Option<Audit> {
        let (mut slices, mut entries) = (Vec::new(), 0);
        while entries < AUDIT_ENTRIES
            && let Some((gain, slice)) = self.by_gain.pop_last()
        {
            self.unaudited = (self.unaudited.0 - gain, self.unaudited.1 + gain);
            self.gains.remove(&slice);
            slices.push(slice);
            entries += pool.count(slice).max(READ_AT_ONCE_MAX);
        }
        (!slices.is_empty()).then_some(Audit(slices))
    }

    pub fn conclude(&mut self, Audited(found, unread): Audited) -> Vec<Evidence> {
        self.unread.extend(unread);
        self.unaudited.1 = 0;
        found
    }

    pub fn retry(&mut self) {
        std::mem::take(&mut self.unread).into_iter().for_each(|slice| self.put_off(slice, 0));
    }

    /// Whether it has found an overlap that has yet to be acted on, or could have overlooked much.
    pub fn may_be_overspent(&self) -> bool {
        !self.overlaps.is_empty() || self.unaudited.0 + self.unaudited.1 > UNAUDITED_MAX
    }

    /// Whether no slice waits for an audit.
    pub fn is_idle(&self) -> bool {
        self.gains.is_empty() && self.unread.is_empty()
    }

    pub fn expire_before(&mut self, floor: Slice) {
        self.watch.expire_before(floor);
    }

    fn put_off(&mut self, slice: Slice, bytes: u64) {
        let gain = self.gains.entry(slice).or_default();
        self.by_gain.remove(&(*gain, slice));
        *gain += bytes;
        self.unaudited.0 += bytes;
        self.by_gain.insert((*gain, slice));
    }
}

impl Audit {
    pub fn run(self, owner: &Owner, pool: &Reader) -> Audited {
        let (mut known, mut found, mut unread) = (owner.known(), Vec::new(), Vec::new());
        for slice in self.0 {
            let entries = sound_entries(pool.kept(), &known.voids, slice).inspect_err(|_| unread.push(slice));
            let entries = entries.unwrap_or_default();
            let revocations = entries.iter().filter(|it| is_revocation(&it.id)).map(|&it| vec![it]);
            for suspect in
                Vec::from_iter(revocations).into_iter().chain(Watch::overlaps(entries).into_iter().map(Vec::from))
            {
                match evidence_of(owner, pool, &suspect) {
                    Some(evidence) => found.extend(known.file(&evidence).map(|_| evidence)),
                    None => unread.push(slice),
                }
            }
        }
        Audited(found, unread)
    }
}

fn sound_entries(pool: Kept, voids: &Voids, slice: Slice) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    pool.for_each_entry(slice, |entry| entries.extend((!voids.covers(&entry.id)).then_some(entry)))?;
    Ok(entries)
}

fn evidence_of(owner: &Owner, pool: &Reader, entries: &[Entry]) -> Option<Evidence> {
    match &pool.read(entries)[..] {
        [revocation] => Evidence::of_revocation(&owner.rule, revocation).ok(),
        [one, other] => Evidence::of_overlap(&owner.rule, one, other).ok(),
        _ => None,
    }
}
