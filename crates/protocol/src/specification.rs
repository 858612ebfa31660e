//! Holds the code to the test vectors. Each test works out a line of that page, and looks for it there.

use data_encoding::HEXLOWER;
use tidewire_sketch::Sketch;
use tidewire_transaction::{Slice, Transaction};

use crate::holdings::Holdings;
use crate::wire::{Method, Naming, Query};
use crate::{Key, MemoryPool, Salt, SliceRange};

pub(crate) const VECTORS: &str = include_str!("../../../docs/test-vectors.md");
const SALT: Salt = Salt([0x0706_0504_0302_0100, 0x0f0e_0d0c_0b0a_0908]);

#[track_caller]
fn expect(line: String) {
    assert!(VECTORS.lines().any(|given| given == line), "docs/test-vectors.md does not say: {line}");
}

fn transactions() -> [Transaction; 3] {
    let [a, b] = [0xee, 0xef].map(|payload| Transaction::new(2, &[], &[payload]).unwrap());
    let c = Transaction::new(1100, &[*a.id()], &[0xf0]).unwrap();
    [a, b, c]
}

fn holding(transactions: impl IntoIterator<Item = Transaction>) -> Holdings<MemoryPool> {
    let mut holdings = Holdings::new(MemoryPool::default());
    transactions.into_iter().for_each(|transaction| _ = holdings.admit(&transaction, 0));
    holdings
}

#[test]
fn names() {
    let naming = Naming { salt: SALT, bits: 20 };
    for (name, transaction) in ["A", "B", "C"].into_iter().zip(transactions()) {
        let (id, long_id) = (transaction.id(), naming.long_id(transaction.id()));
        let (tag, wide, element) = (naming.tag(long_id), Naming::wide_tag(long_id), SALT.element(Key::of(&id.hash)));
        expect(format!("| {name} | `{}` |", HEXLOWER.encode(transaction.bytes())));
        expect(format!("| ID of {name} | `{id}` |"));
        expect(format!("| {name} | `{long_id:#018x}` | `{tag:#07x}` | `{wide:#010x}` | `{element:#010x}` |"));
    }
}

#[test]
fn fingerprints() {
    let row = |name: &str, holdings: &mut Holdings<MemoryPool>, (start, end)| {
        let range = SliceRange { start: Slice(start), end: Slice(end) };
        let hash = |method| holdings.fingerprint(Query { range, method }, &SALT).unwrap().hash;
        let [tree, sum] = [Method::Tree, Method::Sum].map(hash);
        expect(format!("| {name} | {start} to {end} | `{tree:#010x}` | `{sum:#010x}` |"));
    };
    let mut holdings = holding(transactions());
    [(0, 1), (0, 20), (1, 20), (0, 70_000)].into_iter().for_each(|range| row("A, B, C", &mut holdings, range));
    let sample = holdings.slice_fingerprint(Slice(0), &SALT).unwrap().sample;
    expect(format!("With A and B held, the sample of slice 0 is `{sample:#06x}`."));
    for count in [8192, 8193, 32_769u16] {
        let fillers = (0..count).map(|number| Transaction::new(2, &[], &number.to_be_bytes()).unwrap());
        row(&format!("{count} fillers"), &mut holding(fillers), (0, 1));
    }
}

#[test]
fn sketches() {
    let elements = transactions().map(|transaction| SALT.element(Key::of(&transaction.id().hash)));
    for (name, set) in [("A", &elements[..1]), ("A, B, C", &elements[..]), ("B, C", &elements[1..])] {
        let words: Vec<_> = Sketch::of(set, 4).to_bytes().chunks(4).map(|word| HEXLOWER.encode(word)).collect();
        expect(format!("| {name} | `{}` |", words.join(" ")));
    }
}
