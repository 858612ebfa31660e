//! What the rule costs, for payments of 400 bytes that each have another payer, and all the same sponsor.

use divan::Bencher;
use tidewire_grants::{Book, BookFile, Budget, Draft, Grant, Network, Period, Rule, keys};
use tidewire_transaction::Transaction;

fn main() {
    divan::main();
}

#[divan::bench]
fn alone(bencher: Bencher) {
    let (rule, payments) = payments(1);
    bencher.bench(|| rule.check(&payments[0]).unwrap());
}

#[divan::bench(args = [2, 4, 16, 64, 256, 512])]
fn in_a_batch_of(bencher: Bencher, size: usize) {
    let (rule, payments) = payments(size);
    bencher.counter(size).bench(|| assert!(rule.all_pass(&payments)));
}

fn payments(count: usize) -> (Rule, Vec<Transaction>) {
    let (folder, owner, now_ms) = (tempfile::tempdir().unwrap(), [1; 32].into(), 10_000);
    let network = Network::new("kestrel", keys::public(&owner)).unwrap();
    let mut file = BookFile::create(&folder.path().join("book"), b"here").unwrap();
    let budget = Budget { account: 7, units: u16::MAX, period: Period { start: 0, end: 100 } };
    let grant = Grant::issue(&network, budget, &Book::create(&mut file).unwrap(), &owner).unwrap();
    let mut book = Book::open(file, 0).unwrap();
    let payment = |_| {
        let draft = Draft::sign(&network, now_ms, &[], &[0; 118], &rand::random::<[u8; 32]>().into()).unwrap();
        Transaction::parse(book.reserve(now_ms, &grant, &draft).unwrap().sign().into()).unwrap()
    };
    (Rule::new(network), (0..count).map(payment).collect())
}
