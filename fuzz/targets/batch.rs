//! A client's batch is refused, or is exactly its members behind their lengths.

#![no_main]

#[path = "../../crates/node/src/api/batch.rs"]
mod batch;

use bytes::Bytes;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(members) = batch::split_batch(Bytes::copy_from_slice(input)) else { return };
    assert!(members.len() <= batch::BATCH_MEMBERS_MAX);
    let framed = members.iter().flat_map(|member| [&(member.len() as u32).to_be_bytes(), &member[..]].concat());
    assert_eq!(framed.collect::<Vec<_>>(), input);
});
