//! Rateless IBLTs, after Yang, Gilad and Alizadeh, "Practical Rateless Set Reconciliation" (SIGCOMM 2024).
//!
//! An element is in coded symbol *i* with probability 1 / (1 + *i* / 2). To be as small as it can, a symbol here is a
//! 32-bit element and a 24-bit checksum. It has no count: the responder can see for itself which elements are its own.

use crate::{Cost, Sets};

const SYMBOL_SIZE: usize = 7;

#[derive(Clone, Copy, Default, PartialEq)]
struct Symbol {
    sum: u32,
    checksum: u32,
}

/// An element, and the next symbol that it is in.
struct Walk {
    symbol: Symbol,
    state: u64,
    at: usize,
}

fn mix(x: u64) -> u64 {
    let product = u128::from(x ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

impl Walk {
    fn new(element: u32) -> Self {
        let state = mix(mix(element.into()));
        Self { symbol: Symbol { sum: element, checksum: (state >> 40) as u32 }, state, at: 0 }
    }

    /// Adds the element to the rest of its symbols, skipping ahead by the inverse of the gaps' distribution.
    fn add_to(&mut self, symbols: &mut [Symbol], mut touched: impl FnMut(usize)) {
        while let Some(symbol) = symbols.get_mut(self.at) {
            *symbol = Symbol { sum: symbol.sum ^ self.symbol.sum, checksum: symbol.checksum ^ self.symbol.checksum };
            touched(self.at);
            self.state = mix(self.state);
            let uniform = ((self.state >> 40) as f32 + 0.5) / (1 << 24) as f32;
            self.at += (((self.at as f32 + 1.5) * (1.0 / uniform.sqrt() - 1.0)) as usize) + 1;
        }
    }
}

/// With `in_batches`, the asker sends what the counts suggest, and doubles that for each further round trip.
/// Without, it is stopped at the very symbol that completes the decoding, which no real link could do.
pub fn pull(sets: &Sets, in_batches: bool) -> Cost {
    let [ours, theirs] = sets.elements();
    let mut walks: Vec<_> = ours.iter().chain(&theirs).map(|&element| Walk::new(element)).collect();
    let (mut coded, mut cost) = (Vec::new(), Cost::default());
    let (mut symbols, mut peeled) = (Vec::new(), Vec::new());
    let mut length = sets.gap() * 3 / 2 + 6;
    loop {
        coded.resize(length, Symbol::default());
        walks.iter_mut().for_each(|walk| walk.add_to(&mut coded, |_| {}));
        cost.round_trips += 1;
        if peel(&coded, &mut symbols, &mut peeled) {
            break;
        }
        length *= 2;
    }
    let mut difference: Vec<_> = peeled.iter().map(|walk| walk.symbol.sum).collect();
    difference.sort_unstable();
    cost.found = theirs.iter().filter(|x| difference.binary_search(x).is_ok()).count();
    if in_batches {
        Cost { bytes: length * SYMBOL_SIZE, failed: cost.round_trips > 1, ..cost }
    } else {
        Cost { bytes: symbols.len() * SYMBOL_SIZE, round_trips: 1, ..cost }
    }
}

/// Takes in symbols one at a time, until the first, which holds every element, is empty.
fn peel(coded: &[Symbol], symbols: &mut Vec<Symbol>, peeled: &mut Vec<Walk>) -> bool {
    let mut all = [&symbols[..], &coded[symbols.len()..]].concat();
    peeled.iter_mut().for_each(|walk| walk.add_to(&mut all, |_| {}));
    let (mut seen, mut candidates) = (symbols.len(), Vec::new());
    while seen < all.len() && (seen == 0 || all[0] != Symbol::default()) {
        candidates.push(seen);
        seen += 1;
        while let Some(at) = candidates.pop() {
            let mut walk = Walk::new(all[at].sum);
            if walk.symbol == all[at] {
                walk.add_to(&mut all, |at| candidates.extend((at < seen).then_some(at)));
                peeled.push(walk);
            }
        }
    }
    all.truncate(seen);
    *symbols = all;
    symbols[0] == Symbol::default()
}
