//! Text from a query, a flag or a file is refused, or means something that the node can work with.

#![no_main]

#[path = "../../crates/node/src/duration.rs"]
mod duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use std::fmt::{Debug, Display};
use std::str::FromStr;
use tidewire_protocol::{BanTarget, NetworkName, PeerAddress, Remembered};
use tidewire_store::{Checkpoint, Cursor};

/// No fuzzer would spell out the numbers at which arithmetic overflows, so those are pieces of their own.
#[derive(Debug, Arbitrary)]
enum Piece<'a> {
    Text(&'a str),
    Number(u64),
    BelowTheLargest(u8),
    PowerOfTen(u8),
    Unit(u8),
}

const UNITS: [&str; 12] = ["ns", "µs", "ms", "s", "m", "h", "d", "w", "M", "y", ".", " "];

fn is_spelled_one_way<T: FromStr<Err: Debug> + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse::<T>().unwrap(), value);
    }
}

libfuzzer_sys::fuzz_target!(|pieces: Vec<Piece>| {
    let spell = |piece: &Piece| match *piece {
        Piece::Text(text) => text.to_owned(),
        Piece::Number(number) => number.to_string(),
        Piece::BelowTheLargest(by) => (u64::MAX - u64::from(by)).to_string(),
        Piece::PowerOfTen(power) => 10u64.pow(u32::from(power) % 20).to_string(),
        Piece::Unit(unit) => UNITS[usize::from(unit) % UNITS.len()].to_owned(),
    };
    let text: String = pieces.iter().map(spell).collect();
    if let Ok(duration) = duration::parse_duration(&text) {
        assert!(duration.as_millis() < 1 << 45);
    }
    is_spelled_one_way::<Cursor>(&text);
    is_spelled_one_way::<Checkpoint>(&text);
    is_spelled_one_way::<PeerAddress>(&text);
    is_spelled_one_way::<BanTarget>(&text);
    is_spelled_one_way::<NetworkName>(&text);
    is_spelled_one_way::<Remembered>(&text);
});
