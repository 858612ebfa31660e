//! Agreement with libminisketch, whose outputs are recorded in `vectors.txt`.

use tidewire_sketch::{Field, Sketch, Undecodable};

struct Case {
    capacity: usize,
    outcome: &'static str,
    bytes: Vec<u8>,
    elements: Vec<u32>,
}

fn cases() -> Vec<Case> {
    let parse = |line: &'static str| {
        let words: Vec<_> = line.split(' ').collect();
        let byte = |at| u8::from_str_radix(&words[2][at..at + 2], 16).unwrap();
        let bytes = (0..words[2].len()).step_by(2).map(byte).collect();
        let mut elements: Vec<_> = words[3..].iter().map(|word| u32::from_str_radix(word, 16).unwrap()).collect();
        elements.sort_unstable();
        Case { capacity: words[0].parse().unwrap(), outcome: words[1], bytes, elements }
    };
    let cases: Vec<_> = include_str!("vectors.txt").lines().filter(|line| !line.starts_with('#')).map(parse).collect();
    assert_eq!(cases.len(), 29);
    cases
}

#[test]
fn sketches_have_the_recorded_bytes() {
    for Case { capacity, bytes, elements, .. } in cases() {
        assert_eq!(Sketch::of(&elements, capacity).to_bytes(), bytes);
        for field in Field::available() {
            let sketch = Sketch::from_syndromes(field.syndromes(&elements, 0..capacity));
            assert_eq!(Sketch::from_bytes(&bytes), Ok(sketch), "{field:?}");
        }
    }
}

#[test]
fn decoding_has_the_recorded_outcome() {
    for Case { capacity, outcome, bytes, elements } in cases() {
        let sketch = Sketch::from_bytes(&bytes).unwrap();
        for field in Field::available() {
            let found = match field.decode(sketch.syndromes(), capacity) {
                Ok(decoded) if decoded == elements => "decodes",
                Ok(_) => "wrong",
                Err(Undecodable) => "fails",
            };
            assert_eq!(found, outcome, "{field:?} on {elements:x?}");
        }
    }
}
