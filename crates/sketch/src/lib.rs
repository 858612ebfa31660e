//! PinSketch: finds the difference between two sets of 32-bit numbers, at four bytes for each member of the difference.
//!
//! Read the numbers as elements of the field GF(2^32), where adding is XOR. A set's sketch of capacity `c` is its first
//! `c` odd power sums, or *syndromes*: Σx, Σx³, Σx⁵ and so on. Since x + x = 0, adding two sketches cancels whatever
//! the sets share, however much that is. If at most `c` elements remain, the syndromes determine them.
//!
//! ```
//! use tidewire_sketch::{Sketch, syndromes};
//!
//! let (ours, theirs) = ([11, 22, 33, 44], [22, 33, 55]);
//! let mut difference = Sketch::of(&ours, 3);
//! difference.merge(&Sketch::of(&theirs, 3));
//! assert!(difference.decode(2).is_err(), "three elements differ");
//!
//! // What was sent is not wasted: two more syndromes from each side make a sketch of capacity 5.
//! let mut received = Sketch::of(&theirs, 3);
//! received.extend(&syndromes(&theirs, 3..5));
//! received.merge(&Sketch::of(&ours, 5));
//! assert_eq!(received.decode(4), Ok(vec![11, 44, 55]));
//! ```
//!
//! The field and the bytes are those of BIP 330. Results are the same on every processor, and nothing is random.

mod field;
mod locator;
mod polynomial;
mod power_sums;
mod quadratic;
mod roots;
mod sketch;

pub use field::Field;
pub use sketch::{MalformedSketch, Sketch, Undecodable, syndromes};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
