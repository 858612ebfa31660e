//! The bytes of short IDs and of transactions, which are nearly all that is sent.

use bytes::Buf;
use tidewire_transaction::{Slice, Transaction};

use super::bits::{BitReader, BitWriter};
use super::cursor::{Reader, Result, Writer, require};
use super::format::Wire;
use super::{SHORT_IDS_MAX, TRANSACTIONS_MAX};
use crate::{ShortId, SliceRange};

/// The low bits of a transaction's length that are written as they are. The rest goes in the gamma code.
const LENGTH_BITS: u32 = 8;

/// They must be in ascending order, which is what lets them be written as gaps.
impl Wire for Vec<ShortId> {
    fn write(&self, out: &mut Writer) {
        let Some(highest) = self.iter().map(|short_id| short_id.tag).max() else { return };
        let (width, mut previous) = (u32::BITS - highest.leading_zeros(), None);
        let mut bits = BitWriter::with_capacity(4 * self.len());
        for group in self.chunk_by(|one, next| one.slice == next.slice) {
            if let Some(previous) = previous.replace(group[0].slice.0) {
                bits.gamma(group[0].slice.0 - previous);
            }
            bits.gamma(group.len() as u64);
            bits.ascending(width, group.iter().map(|short_id| short_id.tag));
        }
        out.put(&(width as u8)).number(self[0].slice.0).number(self.len() as u64).bytes(&bits.finish());
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let (width, mut slice, total) = (u32::from(input.get::<u8>()?), input.slice_after(Slice(0))?, input.count()?);
        require(width <= u32::BITS, "width of short IDs")?;
        require((1..=SHORT_IDS_MAX as u64).contains(&total), "number of short IDs")?;
        let (mut bits, mut short_ids) = (BitReader::new(&input.rest), Self::with_capacity(total as usize));
        while let left @ 1.. = total - short_ids.len() as u64 {
            if !short_ids.is_empty() {
                slice = Slice(slice.0.saturating_add(bits.gamma()?));
                require(slice <= SliceRange::END_MAX, "slice")?;
            }
            let count = bits.gamma()?;
            require(count <= left, "number of short IDs")?;
            bits.ascending(width, count, |tag| short_ids.push(ShortId { slice, tag }))?;
        }
        input.rest.advance(bits.bytes_used());
        Ok(short_ids)
    }
}

impl Wire for Vec<Transaction> {
    fn write(&self, out: &mut Writer) {
        let mut lengths = BitWriter::with_capacity(2 * self.len());
        for length in self.iter().map(|transaction| transaction.size() as u64) {
            lengths.gamma((length >> LENGTH_BITS) + 1);
            lengths.low_bits(length, LENGTH_BITS);
        }
        out.number(self.len() as u64).bytes(&lengths.finish());
        self.iter().for_each(|transaction| _ = out.bytes(transaction.bytes()));
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let count = input.count()?;
        require(count <= TRANSACTIONS_MAX as u64, "number of transactions")?;
        let mut bits = BitReader::new(&input.rest);
        let mut length = || Ok((bits.gamma()? - 1).saturating_mul(1 << LENGTH_BITS) | bits.low_bits(LENGTH_BITS)?);
        let lengths: Vec<u64> = (0..count).map(|_| length()).collect::<Result<_>>()?;
        input.rest.advance(bits.bytes_used());
        let mut bodies = Vec::with_capacity(lengths.len().min(input.rest.len() / Transaction::size_of(0, 0)));
        for length in lengths {
            bodies.push(input.bytes(length)?);
        }
        Ok(Transaction::parse_all(bodies)?)
    }
}
