//! Sketching a set that is never all in memory, and may differ by thousands.
//!
//! Decoding is quadratic, and each syndrome costs a multiplication for every element. So a long sketch is made of
//! *parts*, each with a share of the elements. It takes no longer to build than one part does.

use tidewire_sketch::{Sketch, syndromes};

use crate::wire::Description;

/// How many of a part's elements are added at once.
const PENDING_MAX: usize = 256;

pub(crate) struct Sketcher {
    parts: Vec<Part>,
}

struct Part {
    syndromes: Vec<u32>,
    pending: Vec<u32>,
}

impl Sketcher {
    /// Begins with a peer's sketch, or with zeros.
    pub fn new(syndromes: &[u32]) -> Self {
        let part = |syndromes: &[u32]| Part { syndromes: syndromes.to_vec(), pending: Vec::new() };
        Self { parts: syndromes.chunks(Description::SYNDROMES_MAX).map(part).collect() }
    }

    pub fn add(&mut self, element: u32) {
        let at = element % self.parts.len() as u32;
        let part = &mut self.parts[at as usize];
        part.pending.push(element);
        if part.pending.len() == PENDING_MAX {
            part.flush();
        }
    }

    pub fn finish(mut self) -> Vec<u32> {
        self.parts.iter_mut().for_each(Part::flush);
        self.parts.into_iter().flat_map(|part| part.syndromes).collect()
    }

    /// What is in only one of the two sets, in ascending order. `None` if any part is too small for that.
    pub fn decode(self) -> Option<Vec<u32>> {
        let mut difference = Vec::new();
        for part in self.finish().chunks(Description::SYNDROMES_MAX) {
            // An overfull sketch can decode to nonsense, but a spare syndrome catches all but one in 2^32 of those.
            difference.extend(Sketch::from_syndromes(part.to_vec()).decode(part.len() - 1).ok()?);
        }
        difference.sort_unstable();
        Some(difference)
    }
}

impl Part {
    fn flush(&mut self) {
        let added = syndromes(&self.pending, 0..self.syndromes.len());
        self.syndromes.iter_mut().zip(added).for_each(|(syndrome, added)| *syndrome ^= added);
        self.pending.clear();
    }
}
