//! Writing and reading the bytes of one message.
//!
//! Both ends keep the slice at which the message's last range ended, since the next is placed by its distance from that.

use bytes::{Buf, Bytes};
use tidewire_transaction::Slice;

use super::WireError;
use super::format::Wire;
use crate::SliceRange;

pub(super) type Result<T> = std::result::Result<T, WireError>;

/// No pool comes near it, and sums of many such counts still fit a signed number.
const COUNT_MAX: u64 = 1 << 48;

pub(super) struct Writer<'a> {
    /// Without one it only measures, so that sizes cannot drift from the encoding.
    stream: Option<&'a mut Vec<u8>>,
    pub size: usize,
    pub previous: Slice,
}

impl<'a> Writer<'a> {
    pub fn new(stream: Option<&'a mut Vec<u8>>) -> Self {
        Self { stream, size: 0, previous: Slice(0) }
    }

    pub fn put(&mut self, value: &impl Wire) -> &mut Self {
        value.write(self);
        self
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.stream.iter_mut().for_each(|stream| stream.extend_from_slice(bytes));
        self.size += bytes.len();
        self
    }

    /// Seven bits to a byte, the lowest first. The top bit says that more follow.
    pub fn number(&mut self, mut number: u64) -> &mut Self {
        while number >= 0x80 {
            self.bytes(&[number as u8 | 0x80]);
            number >>= 7;
        }
        self.bytes(&[number as u8])
    }

    /// A count, with a flag in the bit below it.
    pub fn flagged_count(&mut self, count: u64, flag: bool) -> &mut Self {
        self.number(count << 1 | u64::from(flag))
    }

    /// Where something starts that reaches up to `end`.
    pub fn start(&mut self, start: Slice, end: Slice) -> &mut Self {
        let previous = std::mem::replace(&mut self.previous, end);
        self.number(start.0 - previous.0)
    }
}

/// Nothing is allocated for a count that the peer merely states, and every number that later code does arithmetic on is checked.
pub(super) struct Reader {
    pub rest: Bytes,
    pub previous: Slice,
}

impl Reader {
    pub fn get<T: Wire>(&mut self) -> Result<T> {
        T::read(self)
    }

    pub fn several<T: Wire>(&mut self, count: u64) -> Result<Vec<T>> {
        (0..count).map(|_| self.get()).collect()
    }

    pub fn bytes(&mut self, count: u64) -> Result<Bytes> {
        (count <= self.rest.len() as u64).then(|| self.rest.split_to(count as usize)).ok_or(WireError::Truncated)
    }

    pub fn number(&mut self) -> Result<u64> {
        number(&mut self.rest)
    }

    pub fn count(&mut self) -> Result<u64> {
        let count = self.number()?;
        require(count <= COUNT_MAX, "count").map(|()| count)
    }

    pub fn flagged_count(&mut self) -> Result<(u64, bool)> {
        let number = self.number()?;
        require(number >> 1 <= COUNT_MAX, "count").map(|()| (number >> 1, number & 1 == 1))
    }

    pub fn slice_after(&mut self, base: Slice) -> Result<Slice> {
        let slice = Slice(base.0.saturating_add(self.number()?));
        require(slice <= SliceRange::END_MAX, "slice").map(|()| slice)
    }
}

pub(super) fn number(bytes: &mut impl Buf) -> Result<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.try_get_u8().map_err(|_| WireError::Truncated)?;
        let bits = u64::from(byte & 0x7f);
        require(bits << shift >> shift == bits, "number")?;
        number |= bits << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(WireError::OutOfRange("number"))
}

pub(super) fn require(condition: bool, field: &'static str) -> Result<()> {
    condition.then_some(()).ok_or(WireError::OutOfRange(field))
}
