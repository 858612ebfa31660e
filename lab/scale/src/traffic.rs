//! What the transactions look like, in the history and in the live load alike.

use rand::Rng;
use rand::seq::IndexedRandom;
use std::time::SystemTime;
use tidewire_transaction::{Transaction, TransactionId};

/// Kestrel's peak, in transactions a second.
pub const PEAK_RATE: u64 = 7000;
pub const MEAN_SIZE: usize = 400;
const WITH_PARENT: f64 = 1.0 / 3.0;

/// A transaction that may be the child of one of `recent`.
pub fn transaction(created_ms: u64, recent: &[TransactionId], random: &mut impl Rng) -> Transaction {
    let parent = recent.choose(random).filter(|it| it.created_ms <= created_ms && random.random_bool(WITH_PARENT));
    let parents = parent.map_or(&[][..], std::slice::from_ref);
    let size = random.random_range(MEAN_SIZE - 250..=MEAN_SIZE + 250);
    let mut payload = vec![0; size - Transaction::size_of(parents.len(), 0)];
    random.fill_bytes(&mut payload);
    Transaction::new(created_ms, parents, &payload).expect("it is small, and its parent is recent")
}

/// One of 18 bytes, so that a pool of very many fits on a small disk.
pub fn tiny_transaction(created_ms: u64, random: &mut impl Rng) -> Transaction {
    Transaction::new(created_ms, &[], &random.random::<[u8; 8]>()).expect("it is small, and has no parent")
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("it is after 1970").as_millis() as u64
}
