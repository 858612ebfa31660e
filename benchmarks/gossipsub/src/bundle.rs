//! Several transactions in one run of bytes, each behind its length, as in the API's batches.

use bytes::{Buf, BufMut, Bytes};

pub fn append(bundle: &mut Vec<u8>, member: &[u8]) {
    bundle.put_u32(member.len() as u32);
    bundle.put_slice(member);
}

/// `None` if it ends within a member.
pub fn split(mut bundle: Bytes) -> Option<Vec<Bytes>> {
    let mut members = Vec::new();
    while !bundle.is_empty() {
        let size = bundle.try_get_u32().ok().map(|size| size as usize).filter(|&size| size <= bundle.len())?;
        members.push(bundle.split_to(size));
    }
    Some(members)
}
