//! When the records of one segment were admitted, as far as a [search by time](crate::seek) has to know.
//!
//! A sealed segment has this in the file of its [entry](crate::manifest). If that fails, reading the segment gives it too.

use bytes::{Buf, BufMut};

use crate::record::Checksum;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Times {
    pub latest_ms: u64,
    /// Whether any record is earlier than one before it, because the clock was set back.
    pub is_out_of_order: bool,
}

impl Times {
    pub const SIZE: usize = Checksum::SIZE + 9;

    /// Takes in the record that follows all the others.
    pub fn add(&mut self, admitted_at_ms: u64) {
        self.is_out_of_order |= admitted_at_ms < self.latest_ms;
        self.latest_ms = self.latest_ms.max(admitted_at_ms);
    }

    pub fn encode(self, checksum: Checksum) -> Vec<u8> {
        let mut bytes = Vec::new();
        checksum.append(0, &mut bytes, |fields| {
            fields.put_u64(self.latest_ms);
            fields.put_u8((!self.is_out_of_order).into());
        });
        bytes
    }

    pub fn decode(checksum: Checksum, bytes: &[u8; Self::SIZE]) -> Option<Self> {
        let mut fields = checksum.verify(0, bytes)?;
        Some(Self { latest_ms: fields.get_u64(), is_out_of_order: fields.get_u8() == 0 })
    }
}
