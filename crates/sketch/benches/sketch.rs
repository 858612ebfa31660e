//! `cargo bench -p tidewire-sketch`: building, decoding and failing to decode, on each implementation of the field.

use divan::{Bencher, counter::ItemsCount};
use tidewire_sketch::{Field, syndromes};

fn main() {
    divan::main();
}

/// An endless run of distinct, well-mixed, non-zero elements (xorshift).
fn elements() -> impl Iterator<Item = u32> {
    std::iter::successors(Some(0x2545_f491_u32), |state| {
        let state = state ^ state << 13;
        let state = state ^ state >> 17;
        Some(state ^ state << 5)
    })
}

fn on_each_field<Case: Copy>(cases: &[Case]) -> Vec<(Field, Case)> {
    Field::available().into_iter().flat_map(|field| cases.iter().map(move |&case| (field, case))).collect()
}

/// Cases are (elements, capacity). An item is one element in one syndrome.
#[divan::bench(args = on_each_field(&[(10, 8), (100, 16), (2000, 4), (2000, 16), (16_000, 48)]))]
fn build(bencher: Bencher, &(field, (count, capacity)): &(Field, (usize, usize))) {
    let set: Vec<_> = elements().take(count).collect();
    bencher.counter(ItemsCount::new(count * capacity)).bench(|| field.syndromes(&set, 0..capacity));
}

#[divan::bench(args = on_each_field(&[2, 4, 8, 16, 32, 64]), sample_count = 500)]
fn decode(bencher: Bencher, &(field, count): &(Field, usize)) {
    time_decoding(bencher, field, count, count + 1, count);
}

#[divan::bench(args = on_each_field(&[8, 16, 32]), sample_count = 500)]
fn fail_with_a_spare_syndrome(bencher: Bencher, &(field, limit): &(Field, usize)) {
    time_decoding(bencher, field, 2 * limit, limit + 1, limit);
}

#[divan::bench(args = on_each_field(&[8, 16, 32]), sample_count = 500)]
fn fail_with_none_to_spare(bencher: Bencher, &(field, limit): &(Field, usize)) {
    time_decoding(bencher, field, 2 * limit, limit, limit);
}

/// Every run gets a new set, or the branch predictor would learn the answer.
fn time_decoding(bencher: Bencher, field: Field, count: usize, capacity: usize, limit: usize) {
    let mut elements = elements();
    bencher
        .with_inputs(|| syndromes(&elements.by_ref().take(count).collect::<Vec<_>>(), 0..capacity))
        .bench_local_refs(|syndromes| field.decode(syndromes, limit));
}
