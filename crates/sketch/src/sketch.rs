//! The sketch itself.

use std::ops::Range;

use crate::Field;

/// The odd power sums (syndromes) of a set of non-zero `u32`.
/// Zero adds nothing, and adding an element twice removes it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sketch {
    syndromes: Vec<u32>,
}

impl Sketch {
    /// The sketch from which `elements` can be recovered if there are at most `capacity` of them.
    pub fn of(elements: &[u32], capacity: usize) -> Self {
        Self::from_syndromes(syndromes(elements, 0..capacity))
    }

    /// The sketch with these syndromes, the first being number 0.
    pub fn from_syndromes(syndromes: Vec<u32>) -> Self {
        Self { syndromes }
    }

    /// Number `k` is the sum of the elements, each raised to the power `2k + 1`.
    pub fn syndromes(&self) -> &[u32] {
        &self.syndromes
    }

    /// The number of syndromes, which is also the size of the largest set that can be recovered.
    pub fn capacity(&self) -> usize {
        self.syndromes.len()
    }

    /// Appends further syndromes, as from `syndromes(elements, capacity..n)`.
    pub fn extend(&mut self, more: &[u32]) {
        self.syndromes.extend_from_slice(more);
    }

    /// Becomes the sketch of the symmetric difference. The capacity becomes the smaller of the two.
    pub fn merge(&mut self, other: &Self) {
        self.syndromes.truncate(other.capacity());
        for (ours, theirs) in self.syndromes.iter_mut().zip(&other.syndromes) {
            *ours ^= theirs;
        }
    }

    /// The set, ascending, if it has at most `max_elements` members (or the capacity, if that is smaller).
    ///
    /// A set that is returned has exactly this sketch, but a larger set may have it too. With no syndrome to spare, an
    /// overfull sketch of capacity `c` decodes to a wrong set about once in `c!` times. Each syndrome beyond
    /// `max_elements` divides that chance by 2^32, and the first also makes failing far cheaper.
    ///
    /// Any syndromes are safe to decode. Time and memory grow with the square of `max_elements`, so the
    /// caller bounds it.
    pub fn decode(&self, max_elements: usize) -> Result<Vec<u32>, Undecodable> {
        Field::fastest().decode(&self.syndromes, max_elements)
    }

    /// Each syndrome as four little-endian bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.syndromes.iter().flat_map(|syndrome| syndrome.to_le_bytes()).collect()
    }

    /// Reads what [`Self::to_bytes`] wrote. The length gives the capacity.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, MalformedSketch> {
        let (words, []) = bytes.as_chunks() else {
            return Err(MalformedSketch { length: bytes.len() });
        };
        Ok(Self::from_syndromes(words.iter().copied().map(u32::from_le_bytes).collect()))
    }
}

/// Syndromes number `range` of the set. Skipping the earlier ones costs only the logarithm of their number.
pub fn syndromes(elements: &[u32], range: Range<usize>) -> Vec<u32> {
    Field::fastest().syndromes(elements, range)
}

/// No set of the allowed size has this sketch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the sketch holds more elements than can be recovered from it")]
pub struct Undecodable;

/// Bytes that are not a sketch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a sketch is a multiple of 4 bytes long, not {length}")]
pub struct MalformedSketch {
    length: usize,
}

/// The two costly operations on a chosen implementation of the field, so that implementations can be compared.
impl Field {
    /// As [`syndromes`].
    pub fn syndromes(&self, elements: &[u32], range: Range<usize>) -> Vec<u32> {
        crate::power_sums::odd(self, elements, range)
    }

    /// As [`Sketch::decode`].
    pub fn decode(&self, syndromes: &[u32], max_elements: usize) -> Result<Vec<u32>, Undecodable> {
        let locator = crate::locator::find(self, syndromes, max_elements).ok_or(Undecodable)?;
        let mut elements = crate::roots::find(self, locator).ok_or(Undecodable)?;
        elements.sort_unstable();
        Ok(elements)
    }
}
