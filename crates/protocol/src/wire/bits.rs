//! Numbers packed into bits, the lowest first, for the two things that are sent for every transaction: its short ID and
//! its length.

use super::WireError;

#[derive(Default)]
pub(super) struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    pending_count: u32,
}

impl BitWriter {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// The low `count` bits of a number, at most 32.
    pub fn low_bits(&mut self, number: u64, count: u32) {
        self.pending |= (number & ((1 << count) - 1)) << self.pending_count;
        self.pending_count += count;
        if self.pending_count >= 32 {
            self.bytes.extend((self.pending as u32).to_le_bytes());
            (self.pending, self.pending_count) = (self.pending >> 32, self.pending_count - 32);
        }
    }

    /// So many zeros, and a one.
    pub fn unary(&mut self, number: u64) {
        let mut rest = number;
        while rest >= 32 {
            self.low_bits(0, 32);
            rest -= 32;
        }
        self.low_bits(1 << rest, rest as u32 + 1);
    }

    /// Elias's gamma code, for a number from 1 up: its width in unary, and then all but its top bit.
    pub fn gamma(&mut self, number: u64) {
        let width = number.ilog2();
        self.unary(width.into());
        self.low_bits(number, width.min(32));
        self.low_bits(number >> 32, width.saturating_sub(32));
    }

    /// Numbers of so many bits, in ascending order, as the Rice code of their gaps.
    pub fn ascending(&mut self, width: u32, numbers: impl ExactSizeIterator<Item = u32>) {
        let (low_count, mut previous) = (gap_bits(width, numbers.len() as u64), 0);
        for number in numbers {
            let gap = u64::from(number - previous);
            self.unary(gap >> low_count);
            self.low_bits(gap, low_count);
            previous = number;
        }
    }

    /// Pads with zeros to a whole byte.
    pub fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.pending_count.div_ceil(8) as usize]);
        self.bytes
    }
}

pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    at: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    /// The bytes that have been read, in whole or in part.
    pub fn bytes_used(&self) -> usize {
        self.at.div_ceil(8)
    }

    pub fn low_bits(&mut self, count: u32) -> Result<u64, WireError> {
        let number = u64::from(self.peek()) & ((1 << count) - 1);
        self.skip(count)?;
        Ok(number)
    }

    pub fn unary(&mut self) -> Result<u64, WireError> {
        let mut number = 0;
        while self.peek() == 0 {
            self.skip(32)?;
            number += 32;
        }
        let zeros = self.peek().trailing_zeros();
        self.skip(zeros + 1)?;
        Ok(number + u64::from(zeros))
    }

    pub fn gamma(&mut self) -> Result<u64, WireError> {
        let width = u32::try_from(self.unary()?).ok().filter(|&width| width < 64);
        let width = width.ok_or(WireError::OutOfRange("number"))?;
        Ok(1 << width | self.low_bits(width.min(32))? | self.low_bits(width.saturating_sub(32))? << 32)
    }

    /// Reads what [`BitWriter::ascending`] wrote.
    pub fn ascending(&mut self, width: u32, count: u64, mut take: impl FnMut(u32)) -> Result<(), WireError> {
        let (low_count, mut number) = (gap_bits(width, count), 0);
        for _ in 0..count {
            number += self.unary()? << low_count | self.low_bits(low_count)?;
            if number >> width != 0 {
                return Err(WireError::OutOfRange("short ID or element"));
            }
            take(number as u32);
        }
        Ok(())
    }

    /// The next 32 bits, with zeros beyond the end.
    fn peek(&self) -> u32 {
        let rest = &self.bytes[self.at / 8..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|at| *rest.get(at).unwrap_or(&0)));
        (u64::from_le_bytes(word) >> (self.at % 8)) as u32
    }

    fn skip(&mut self, count: u32) -> Result<(), WireError> {
        let at = self.at + count as usize;
        self.at = Some(at).filter(|&at| at <= 8 * self.bytes.len()).ok_or(WireError::Truncated)?;
        Ok(())
    }
}

/// How many low bits of the gap between two neighbouring tags are written as they are, when `count` tags are spread
/// over `width` bits. The rest goes in unary.
/// This is a Rice code, and within a tenth of a bit of the best there can be.
fn gap_bits(width: u32, count: u64) -> u32 {
    width.saturating_sub((2 * count.max(1)).ilog2())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn what_is_written_is_read(items in prop::collection::vec((any::<u64>(), 0..=32u32, 0..100u64), 0..20)) {
            let mut writer = BitWriter::default();
            for &(number, count, small) in &items {
                writer.low_bits(number, count);
                writer.unary(small);
                writer.gamma((number >> count).max(1));
            }
            let bytes = writer.finish();
            let mut reader = BitReader::new(&bytes);
            for (number, count, small) in items {
                prop_assert_eq!(reader.low_bits(count), Ok(number % (1 << count)));
                prop_assert_eq!(reader.unary(), Ok(small));
                prop_assert_eq!(reader.gamma(), Ok((number >> count).max(1)));
            }
            prop_assert_eq!(reader.bytes_used(), bytes.len());
        }
    }
}
