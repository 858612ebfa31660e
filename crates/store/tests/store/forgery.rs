//! Damage that passes the checksums, as one in four billion does by chance.

use std::ops::Range;

use crate::simulated::SimulatedDisk;

/// Where the checksums of one intact file lie, and how they are keyed.
pub struct Forger {
    seed: u32,
    /// Each is a checksum and the bytes that it guards.
    pub parts: Vec<Range<usize>>,
}

impl Forger {
    /// Finds the parts without knowing what they are: each ends where its checksum first comes out right.
    pub fn study(disk: &SimulatedDisk, name: &str) -> Self {
        let segment = if name.ends_with(".segment") { crate::support::number_of(name) } else { 0 };
        let (mut forger, bytes) = (Self { seed: 0, parts: vec![] }.for_segment(disk, segment), disk.bytes(name));
        let mut start = 0;
        while let Some((sum, rest)) = bytes[start..].split_first_chunk() {
            let mut so_far = forger.seed ^ start as u32;
            let last = rest.iter().position(|&byte| {
                so_far = crc(so_far, &[byte]);
                so_far == u32::from_be_bytes(*sum)
            });
            let Some(last) = last else { break };
            forger.parts.push(start..start + sum.len() + last + 1);
            start += sum.len() + last + 1;
        }
        forger
    }

    /// Keys them by this pool's secret, for the segment with this number.
    pub fn for_segment(self, disk: &SimulatedDisk, segment: u64) -> Self {
        let format = String::from_utf8(disk.bytes("format")).unwrap();
        let secret = u32::from_str_radix(format.split_whitespace().nth_back(1).unwrap(), 16).unwrap();
        Self { seed: crc(secret, &segment.to_be_bytes()), ..self }
    }

    /// Makes the checksum of every part right again.
    pub fn cover_up(&self, bytes: &mut [u8]) {
        for part in &self.parts {
            if let Some((sum, guarded)) = bytes.get_mut(part.clone()).and_then(<[u8]>::split_first_chunk_mut) {
                *sum = crc(self.seed ^ part.start as u32, guarded).to_be_bytes();
            }
        }
    }
}

fn crc(seed: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(bytes);
    hasher.finalize()
}
