//! Any syndromes decode to a set that has them, or to nothing; any set that fits is recovered; and the processor's
//! carry-less multiply agrees with the portable code on both.

#![no_main]

use std::collections::BTreeSet;
use std::sync::LazyLock;
use tidewire_sketch::{Field, Sketch};

/// Decoding is quadratic, and the protocol never decodes more than this at once.
const CAPACITY_MAX: usize = 64;

static FIELDS: LazyLock<Vec<Field>> = LazyLock::new(Field::available);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[spare, ..], rest)) = input.split_first_chunk::<4>() else { return };
    let Ok(sketch) = Sketch::from_bytes(rest) else { return };
    assert_eq!(sketch.to_bytes(), rest);
    let (words, spare) = (&sketch.syndromes()[..sketch.capacity().min(CAPACITY_MAX)], usize::from(spare % 4));

    if let Some(set) = decode(words, words.len().saturating_sub(spare)) {
        assert_eq!(Sketch::of(&set, words.len()).syndromes(), words);
    }

    // Noise seldom gets as far as having roots, so the same words are also taken for a set.
    let set = Vec::from_iter(words.iter().copied().filter(|&word| word != 0).collect::<BTreeSet<_>>());
    let sketch = Sketch::of(&set, set.len() + spare);
    assert!(FIELDS.iter().all(|field| field.syndromes(&set, 0..sketch.capacity()) == sketch.syndromes()));
    assert_eq!(decode(sketch.syndromes(), set.len()), Some(set));
});

fn decode(syndromes: &[u32], max_elements: usize) -> Option<Vec<u32>> {
    let decoded = Sketch::from_syndromes(syndromes.to_vec()).decode(max_elements);
    assert!(FIELDS.iter().all(|field| field.decode(syndromes, max_elements) == decoded));
    decoded.ok().inspect(|set| assert!(set.len() <= max_elements && set.is_sorted_by(|one, next| one < next)))
}
