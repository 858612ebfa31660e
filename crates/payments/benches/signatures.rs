//! What the rule costs, for transactions of 400 bytes that each have another payer, and all the same sponsor.

use divan::Bencher;
use tidewire::{Transaction, Validator};
use tidewire_payments::{Payment, SponsoredPayments, keys};

const SPONSOR: [u8; 32] = [9; 32];

fn main() {
    divan::main();
}

#[divan::bench]
fn alone(bencher: Bencher) {
    let (rule, payment) = (rule(), payment());
    bencher.bench(|| rule.check(&payment).unwrap());
}

#[divan::bench(args = [2, 4, 16, 32, 64, 128, 256, 1024])]
fn in_a_batch_of(bencher: Bencher, size: usize) {
    let batch: Vec<_> = (0..size).map(|_| payment()).collect();
    let rule = rule();
    bencher.counter(size).bench(|| assert!(rule.all_pass(&batch)));
}

fn payment() -> Transaction {
    Payment::sample(0, &SPONSOR.into())
}

fn rule() -> SponsoredPayments {
    SponsoredPayments::new([keys::public(&SPONSOR.into())])
}
