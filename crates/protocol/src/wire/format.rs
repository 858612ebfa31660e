//! The formats of fields, and [`layout!`], which makes both the encoder and the decoder of a type from one list of its fields.

use bytes::Buf;
use tidewire_transaction::{Slice, TransactionId};

use super::WireError;
use super::cursor::{Reader, Result, Writer, require};
use crate::{Salt, SliceRange};

/// A type with a usual format.
pub(super) trait Wire: Sized {
    fn write(&self, out: &mut Writer);
    fn read(input: &mut Reader) -> Result<Self>;
}

/// One of the formats that a type has.
pub(super) trait Format<T> {
    fn write(&self, value: &T, out: &mut Writer);
    fn read(&self, input: &mut Reader) -> Result<T>;
}

/// Implements [`Wire`] from a table with a row for each form of a type: `[first bytes] => [value] fields;`
///
/// - The value is both a pattern and an expression, and names the fields.
/// - A field is `name`, or `name: format` if that is not [`Usual`]. A `=> check` after it can refuse what has been read.
/// - `if test` after the first bytes asks a function about the bytes that follow. `..` after a row skips any more.
/// - The first row that fits is taken, both in writing and in reading.
///
/// A struct has only one form, so it needs only its fields.
macro_rules! layout {
    ($name:ident { $($field:ident $(: $format:expr)? $(=> $check:expr)?),* $(,)? }) => {
        layout!($name, "": [] => [Self { $($field),* }] $($field $(: $format)? $(=> $check)?),*;);
    };
    ($name:ident($format:expr)) => {
        layout!($name, "": [] => [Self(only)] only: $format;);
    };
    ($name:ty, $what:literal: $(
        [$($tag:tt),*] $(if $test:ident)? => [$($value:tt)*]
        $($field:ident $(: $format:expr)? $(=> $check:expr)?),*; $(.. $(@$skips:tt)?)?
    )*) => {
        #[allow(unreachable_patterns, reason = "a row may be for reading alone, or take any bytes")]
        #[allow(clippy::redundant_at_rest_pattern, reason = "a row may have no first bytes")]
        impl $crate::wire::format::Wire for $name {
            fn write(&self, out: &mut $crate::wire::cursor::Writer) {
                match self {
                    $($($value)* => {
                        out.bytes(&[$($tag),*]);
                        $($crate::wire::format::Format::write(&layout!(@format $($format)?), $field, out);)*
                    })*
                }
            }

            fn read(input: &mut $crate::wire::cursor::Reader) -> $crate::wire::cursor::Result<Self> {
                match &input.rest[..] {
                    $([$($tag,)* after @ ..] $(if $test(after))? => {
                        let tags = input.rest.len() - after.len();
                        bytes::Buf::advance(&mut input.rest, tags);
                        $(
                            let $field = $crate::wire::format::Format::read(&layout!(@format $($format)?), input)?;
                            $($check?;)?
                        )*
                        $(input.rest.clear(); $($skips)?)?
                        Ok($($value)*)
                    })*
                    [] => Err($crate::WireError::Truncated),
                    _ => Err($crate::WireError::OutOfRange($what)),
                }
            }
        }
    };
    (@format) => { $crate::wire::format::Usual };
    (@format $format:expr) => { $format };
}
pub(super) use layout;

/// A format that is given by its two functions.
pub(super) struct Pair<T>(pub fn(&T, &mut Writer), pub fn(&mut Reader) -> Result<T>);

/// Seven bits to a byte.
pub(super) const NUMBER: Pair<u64> = Pair(|it, out| _ = out.number(*it), Reader::number);
/// The same, for one that is added to others.
pub(super) const COUNT: Pair<u64> = Pair(NUMBER.0, Reader::count);
/// A slice by its distance from the last, which it may equal.
pub(super) const BORDER: Pair<Slice> = Pair(
    |it, out| _ = out.start(*it, *it),
    |input| input.slice_after(input.previous).inspect(|it| input.previous = *it),
);

impl<T> Format<T> for Pair<T> {
    fn write(&self, value: &T, out: &mut Writer) {
        self.0(value, out);
    }

    fn read(&self, input: &mut Reader) -> Result<T> {
        self.1(input)
    }
}

pub(super) struct Usual;

impl<T: Wire> Format<T> for Usual {
    fn write(&self, value: &T, out: &mut Writer) {
        value.write(out);
    }

    fn read(&self, input: &mut Reader) -> Result<T> {
        input.get()
    }
}

/// At most so many members of this format.
pub(super) enum List<F> {
    /// Up to the end of the message.
    Rest(usize, F),
    /// Behind their number.
    Counted(usize, F),
}

impl<T, F: Format<T>> Format<Vec<T>> for List<F> {
    fn write(&self, members: &Vec<T>, out: &mut Writer) {
        let (Self::Rest(_, format) | Self::Counted(_, format)) = self;
        if let Self::Counted(..) = self {
            out.number(members.len() as u64);
        }
        members.iter().for_each(|member| format.write(member, out));
    }

    fn read(&self, input: &mut Reader) -> Result<Vec<T>> {
        let (Self::Rest(most, format) | Self::Counted(most, format)) = self;
        let count = matches!(self, Self::Counted(..)).then(|| input.count()).transpose()?;
        let mut members = Vec::new();
        while count.map_or(!input.rest.is_empty(), |count| count > members.len() as u64) {
            require(members.len() < *most, "length of list")?;
            members.push(format.read(input)?);
        }
        Ok(members)
    }
}

impl<const N: usize> Wire for [u8; N] {
    fn write(&self, out: &mut Writer) {
        out.bytes(self);
    }

    fn read(input: &mut Reader) -> Result<Self> {
        input.rest.first_chunk().copied().inspect(|_| input.rest.advance(N)).ok_or(WireError::Truncated)
    }
}

/// Gives a type the usual format of another, by a conversion each way.
macro_rules! converted {
    ($($name:ty),*: $to:expr, $from:expr) => {$(
        impl $crate::wire::format::Wire for $name {
            fn write(&self, out: &mut $crate::wire::cursor::Writer) {
                let convert: fn(Self) -> _ = $to;
                out.put(&convert(*self));
            }

            fn read(input: &mut $crate::wire::cursor::Reader) -> $crate::wire::cursor::Result<Self> {
                input.get().map($from)
            }
        }
    )*};
}
pub(super) use converted;

converted!(u8, u16, u32, u64, u128: Self::to_le_bytes, Self::from_le_bytes);
converted!(bool: u8::from, |byte: u8| byte != 0);
converted!(Salt: |Salt([low, high])| (low, high), |(low, high)| Salt([low, high]));
converted!(TransactionId: |id| id.to_bytes(), |bytes| Self::from_bytes(&bytes));

impl<A: Wire, B: Wire> Wire for (A, B) {
    fn write(&self, out: &mut Writer) {
        out.put(&self.0).put(&self.1);
    }

    fn read(input: &mut Reader) -> Result<Self> {
        Ok((input.get()?, input.get()?))
    }
}

/// One of several in ascending order.
impl Wire for Slice {
    fn write(&self, out: &mut Writer) {
        out.start(*self, self.next());
    }

    fn read(input: &mut Reader) -> Result<Self> {
        input.slice_after(input.previous).inspect(|slice| input.previous = slice.next())
    }
}

impl Wire for Option<SliceRange> {
    fn write(&self, out: &mut Writer) {
        match self.filter(|range| range.width() > 0) {
            Some(range) => out.number(range.width()).number(range.start.0),
            None => out.number(0),
        };
    }

    fn read(input: &mut Reader) -> Result<Self> {
        let width @ 1.. = input.number()? else { return Ok(None) };
        let start = input.slice_after(Slice(0))?;
        let end = Slice(start.0.saturating_add(width));
        require(end <= SliceRange::END_MAX, "range").map(|()| Some(SliceRange { start, end }))
    }
}

impl<T: Wire> Wire for Box<T> {
    fn write(&self, out: &mut Writer) {
        T::write(self, out);
    }

    fn read(input: &mut Reader) -> Result<Self> {
        input.get().map(Self::new)
    }
}
