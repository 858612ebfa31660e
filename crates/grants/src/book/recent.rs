//! The vouchers of the last minute's drafts, so that a draft that is sent again gets the same transaction.

use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, HashMap};
use tidewire_transaction::Slice;

use crate::{Draft, Grant, Voucher};

/// Over a minute at 7,000 a second, in at most 45 MB. A draft that has been forgotten takes a new voucher, which is safe.
const DRAFTS_MAX: usize = 1 << 19;

#[derive(Default)]
pub(super) struct Recent {
    slices: BTreeMap<Slice, InSlice>,
    count: usize,
}

#[derive(Default)]
struct InSlice {
    grants: Vec<Grant>,
    /// By each draft's hash: which of those grants it is under, and its voucher.
    vouchers: HashMap<[u8; 32], (u32, Voucher)>,
}

impl Recent {
    pub fn get(&self, draft: &Draft) -> Option<(&Grant, Voucher)> {
        let slice = self.slices.get(&Slice::containing(draft.created_ms()))?;
        let &(grant, voucher) = slice.vouchers.get(&hash(draft))?;
        Some((&slice.grants[grant as usize], voucher))
    }

    /// It forgets the slices before `oldest`.
    pub fn insert(&mut self, draft: &Draft, grant: &Grant, voucher: Voucher, oldest: Slice) {
        while let Some(first) = self.slices.first_entry().filter(|it| *it.key() < oldest || self.count >= DRAFTS_MAX) {
            self.count -= first.remove().vouchers.len();
        }
        let slice = self.slices.entry(Slice::containing(draft.created_ms())).or_default();
        let at = slice.grants.iter().position(|it| it == grant).unwrap_or_else(|| {
            slice.grants.push(grant.clone());
            slice.grants.len() - 1
        });
        self.count += usize::from(slice.vouchers.insert(hash(draft), (at as u32, voucher)).is_none());
    }
}

fn hash(draft: &Draft) -> [u8; 32] {
    Sha256::digest(draft.bytes()).into()
}
