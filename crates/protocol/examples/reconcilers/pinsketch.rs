//! The rules of `repair/claim.rs`, with other estimates and other ways of going on after a failure.

use tidewire_sketch::{Sketch, syndromes};

use crate::{Cost, Sets, list_size};

#[derive(Clone, Copy)]
pub enum Estimate {
    Never,
    Counts,
    CountsAndSample,
    Bip330,
    /// The first design's: one-byte counts of 32 buckets, sent here with the responder's fingerprint.
    Buckets,
    Oracle,
}

#[derive(Clone, Copy)]
pub enum Fallback {
    Filter,
    Double,
    Bisect,
    Longest,
}

const PART: usize = 64;

pub fn pull(sets: &Sets, estimate: Estimate, fallback: Fallback) -> Cost {
    let [ours, theirs] = sets.elements();
    let mut cost = Cost::default();
    if ours.len() > 32_768 && !matches!(estimate, Estimate::Never) {
        for parts in [(sets.gap() / 32 + 4).min(256), 256] {
            if in_parts(&ours, &theirs, parts, &mut cost) {
                return cost;
            }
        }
        return filter(ours, &theirs, cost);
    }
    let by_counts = sets.gap() + sets.gap() / 8 + 5;
    let capacity = match estimate {
        Estimate::Never => usize::MAX,
        Estimate::CountsAndSample if !sets.has_sample => usize::MAX,
        Estimate::Counts | Estimate::CountsAndSample => by_counts,
        Estimate::Bip330 => sets.gap() + ours.len().min(theirs.len()) / 10 + 2,
        Estimate::Oracle => sets.difference + 1,
        Estimate::Buckets => {
            cost.bytes += 32;
            let mut gaps = [0i32; 32];
            ours.iter().for_each(|x| gaps[(x >> 27) as usize] += 1);
            theirs.iter().for_each(|x| gaps[(x >> 27) as usize] -= 1);
            // The gap between the counts is known, so only the spread around it is evidence of more.
            let squares = gaps.iter().map(|gap| gap * gap).sum::<i32>() as usize;
            let spread = (squares - sets.gap().pow(2) / 32).max(sets.gap());
            spread + spread / 4 + 3
        }
    };
    if capacity > PART.min(ours.len() * 2 / 3) {
        return filter(ours, &theirs, cost);
    }
    let mut sketch = Sketch::default();
    if extend(&mut sketch, capacity, &ours, &theirs, &mut cost) {
        return cost;
    }
    match fallback {
        Fallback::Filter => {}
        Fallback::Longest if extend(&mut sketch, PART, &ours, &theirs, &mut cost) => return cost,
        Fallback::Longest => {}
        Fallback::Double => loop {
            let capacity = 2 * sketch.capacity();
            if extend(&mut sketch, capacity, &ours, &theirs, &mut cost) {
                return cost;
            }
        },
        Fallback::Bisect => {
            cost.round_trips += bisect(sketch, 0, &ours, &theirs, &mut cost);
            return cost;
        }
    }
    filter(ours, &theirs, cost)
}

/// One round trip, which sends only the syndromes not yet sent.
fn extend(sketch: &mut Sketch, capacity: usize, ours: &[u32], theirs: &[u32], cost: &mut Cost) -> bool {
    let range = sketch.capacity()..capacity;
    if range.is_empty() {
        return false;
    }
    (cost.bytes, cost.round_trips) = (cost.bytes + 1 + 4 * range.len(), cost.round_trips + 1);
    let [a, b] = [ours, theirs].map(|set| syndromes(set, range.clone()));
    sketch.extend(&a.iter().zip(b).map(|(a, b)| a ^ b).collect::<Vec<_>>());
    decode(sketch, theirs, cost)
}

fn decode(sketch: &Sketch, theirs: &[u32], cost: &mut Cost) -> bool {
    let Ok(difference) = sketch.decode(sketch.capacity() - 1) else {
        cost.failed = true;
        return false;
    };
    cost.found += theirs.iter().filter(|x| difference.binary_search(x).is_ok()).count();
    true
}

/// Sends the sketch of one half, and gets the other's by subtraction. Returns the depth.
fn bisect(mut whole: Sketch, bit: u32, ours: &[u32], theirs: &[u32], cost: &mut Cost) -> usize {
    let [ours, theirs] = [ours, theirs].map(|set| set.iter().partition::<Vec<u32>, _>(|&x| x >> bit & 1 == 0));
    let mut half = Sketch::of(&ours.0, whole.capacity());
    half.merge(&Sketch::of(&theirs.0, whole.capacity()));
    whole.merge(&half);
    cost.bytes += 1 + 4 * whole.capacity();
    let depths = [(half, ours.0, theirs.0), (whole, ours.1, theirs.1)].map(|(sketch, ours, theirs)| {
        if decode(&sketch, &theirs, cost) { 0 } else { bisect(sketch, bit + 1, &ours, &theirs, cost) }
    });
    1 + depths[0].max(depths[1])
}

fn in_parts(ours: &[u32], theirs: &[u32], parts: usize, cost: &mut Cost) -> bool {
    let [ours, theirs] = [ours, theirs].map(|set| {
        let mut dealt = vec![Vec::new(); parts];
        set.iter().for_each(|&x| dealt[(x % parts as u32) as usize].push(x));
        dealt
    });
    (cost.bytes, cost.round_trips, cost.found) = (cost.bytes + 2 + 4 * PART * parts, cost.round_trips + 1, 0);
    ours.iter().zip(&theirs).all(|(ours, theirs)| {
        let mut sketch = Sketch::of(ours, PART);
        sketch.merge(&Sketch::of(theirs, PART));
        decode(&sketch, theirs, cost)
    })
}

fn filter(mut ours: Vec<u32>, theirs: &[u32], cost: Cost) -> Cost {
    ours.sort_unstable();
    let pages = (2 * ours.len()).div_ceil(16_384).next_power_of_two();
    Cost {
        bytes: cost.bytes + pages * list_size(ours.len() / pages, 32 - pages.ilog2()),
        round_trips: cost.round_trips + pages,
        found: theirs.iter().filter(|x| ours.binary_search(x).is_err()).count(),
        ..cost
    }
}
