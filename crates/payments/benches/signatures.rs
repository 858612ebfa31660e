//! What the rule costs, for transactions of 400 bytes that each have another payer.

use divan::Bencher;
use tidewire::{Transaction, Validator};
use tidewire_payments::{Payment, SignedPayments};

fn main() {
    divan::main();
}

#[divan::bench]
fn alone(bencher: Bencher) {
    let payment = payment();
    bencher.bench(|| SignedPayments.check(&payment).unwrap());
}

#[divan::bench(args = [2, 4, 16, 32, 64, 128, 256, 1024])]
fn in_a_batch_of(bencher: Bencher, size: usize) {
    let batch: Vec<_> = (0..size).map(|_| payment()).collect();
    bencher.counter(size).bench(|| assert!(SignedPayments.all_pass(&batch)));
}

fn payment() -> Transaction {
    Transaction::new(0, &[], &Payment::sample()).unwrap()
}
