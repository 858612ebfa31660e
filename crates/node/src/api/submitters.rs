//! Which submitter was first told `accepted` for each recent transaction.
//!
//! Two clients that wrap equal payloads in one millisecond make the same bytes, which looks just like a retry. So a client
//! may send a random tag with the transactions that it has made itself. If another tag has had the OK, the answer says
//! `taken`, and the client stamps its payment anew. A request that a proxy repeats has the same tag.
//!
//! A batch may also have transactions that others have made. The header then says which of its members the tag is for.
//!
//! To forget is safe: the answer is then a plain repeat's.

use axum::http::HeaderMap;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use tidewire_transaction::TransactionId;

use super::answer::Answer;
use super::batch::BATCH_MEMBERS_MAX;

const HEADER: &str = "tidewire-submitter";
/// At least so many transactions are remembered, and at most twice as many: 8 s at 7,000 a second, in 2 MB.
const REMEMBERED_MIN: usize = 57_000;

pub(super) struct Tag {
    number: u64,
    /// A digit for each member of a batch, unless it is for all. It is for those that have a 1.
    members: Option<Box<str>>,
}

impl Tag {
    pub fn shown_in(headers: &HeaderMap) -> Option<Self> {
        let text = headers.get(HEADER)?.to_str().ok()?;
        let (number, members) = text.split_once('/').map_or((text, None), |(number, digits)| (number, Some(digits)));
        let number = u64::from_str_radix(number, 16).ok()?;
        members
            .is_none_or(|it| it.len() <= BATCH_MEMBERS_MAX)
            .then(|| Self { number, members: members.map(Into::into) })
    }

    pub fn is_for_all(&self) -> bool {
        self.members.is_none()
    }

    fn is_for(&self, member: usize) -> bool {
        self.members.as_ref().is_none_or(|digits| digits.as_bytes().get(member) == Some(&b'1'))
    }
}

#[derive(Default)]
pub(crate) struct FirstSubmitters {
    hasher: RandomState,
    /// By a keyed hash of the ID: the newer, and the older.
    tags: Mutex<[HashMap<u64, u64>; 2]>,
}

impl FirstSubmitters {
    /// Marks each OK that another submitter has had before.
    pub(super) fn mark_taken(&self, tag: &Tag, answers: &mut [Answer]) {
        for (_, answer) in answers.iter_mut().enumerate().filter(|&(member, _)| tag.is_for(member)) {
            if let Answer::Accepted(accepted) = answer {
                accepted.taken = (self.first_of(accepted.id(), tag.number) != tag.number).then_some(true);
            }
        }
    }

    fn first_of(&self, id: TransactionId, tag: u64) -> u64 {
        let key = self.hasher.hash_one(id.hash);
        let [newer, older] = &mut *self.tags.lock();
        if newer.len() >= REMEMBERED_MIN {
            std::mem::swap(newer, older);
            newer.clear();
        }
        *older.get(&key).unwrap_or_else(|| newer.entry(key).or_insert(tag))
    }
}
