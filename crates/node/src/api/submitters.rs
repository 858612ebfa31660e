//! Which submitter was first told `accepted` for each recent transaction.
//!
//! Two clients that wrap equal payloads in one millisecond make the same bytes, which looks just like a retry. So a client
//! may send a random tag with the transactions that it has made itself. If another tag has had the OK, the answer says
//! `taken`, and the client stamps its payment anew. A request that a proxy repeats has the same tag.
//!
//! To forget is safe: the answer is then a plain repeat's.

use axum::http::HeaderMap;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use tidewire_transaction::TransactionId;

use super::answer::Answer;

const HEADER: &str = "tidewire-submitter";
/// At least so many transactions are remembered, and at most twice as many: 8 s at 7,000 a second, in 2 MB.
const REMEMBERED_MIN: usize = 57_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Tag(u64);

impl Tag {
    pub fn shown_in(headers: &HeaderMap) -> Option<Self> {
        u64::from_str_radix(headers.get(HEADER)?.to_str().ok()?, 16).ok().map(Self)
    }
}

#[derive(Default)]
pub(crate) struct FirstSubmitters {
    hasher: RandomState,
    /// By a keyed hash of the ID: the newer, and the older.
    tags: Mutex<[HashMap<u64, Tag>; 2]>,
}

impl FirstSubmitters {
    /// Marks each OK that another submitter has had before.
    pub(super) fn mark_taken(&self, tag: Tag, answers: &mut [Answer]) {
        for answer in answers {
            if let Answer::Accepted(accepted) = answer {
                accepted.taken = (self.first_of(accepted.id(), tag) != tag).then_some(true);
            }
        }
    }

    fn first_of(&self, id: TransactionId, tag: Tag) -> Tag {
        let key = self.hasher.hash_one(id.hash);
        let [newer, older] = &mut *self.tags.lock();
        if newer.len() >= REMEMBERED_MIN {
            std::mem::swap(newer, older);
            newer.clear();
        }
        *older.get(&key).unwrap_or_else(|| newer.entry(key).or_insert(tag))
    }
}
