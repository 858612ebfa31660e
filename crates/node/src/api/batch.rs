//! The body of `POST /v1/batches`: transactions, each behind its length.

use bytes::{Buf, Bytes};

/// The most transactions in one batch.
pub(crate) const BATCH_MEMBERS_MAX: usize = 1000;

/// Why none of a batch is taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(super) enum MalformedBatch {
    #[error("a batch may hold at most {BATCH_MEMBERS_MAX} transactions")]
    TooMany,
    #[error("the batch ends within transaction {0}; each follows a 4-byte big-endian length")]
    EndsWithin(usize),
}

/// The members share the batch's bytes.
pub(super) fn split_batch(mut batch: Bytes) -> Result<Vec<Bytes>, MalformedBatch> {
    let mut members = Vec::new();
    while !batch.is_empty() {
        if members.len() == BATCH_MEMBERS_MAX {
            return Err(MalformedBatch::TooMany);
        }
        let size = batch.try_get_u32().ok().map(|size| size as usize).filter(|&size| size <= batch.len());
        members.push(batch.split_to(size.ok_or(MalformedBatch::EndsWithin(members.len() + 1))?));
    }
    Ok(members)
}
