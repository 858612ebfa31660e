//! Whatever parses as a transaction is rebuilt from its parts, and whatever parses as an ID has one spelling.

#![no_main]

use bytes::Bytes;
use tidewire_transaction::{Lifetime, Transaction, TransactionId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(id) = str::from_utf8(input).ok().and_then(|text| text.parse::<TransactionId>().ok()) {
        assert_eq!(id.to_string().as_bytes(), input);
    }
    let Ok(transaction) = Transaction::parse(Bytes::copy_from_slice(input)) else { return };
    let (id, parents) = (*transaction.id(), transaction.parents().collect::<Vec<_>>());
    let plain = Transaction::new(id.created_ms, &parents, transaction.payload()).unwrap();
    assert_eq!(plain.bytes()[1..], input[1..]);
    match transaction.voucher() {
        Some(voucher) => assert!(input.ends_with(&voucher.to_bytes())),
        None => assert_eq!(plain, transaction),
    }
    assert_eq!(id.to_string().parse(), Ok(id));

    let lifetime = Lifetime::default();
    let is_in_reach = |parent: &TransactionId| id.created_ms - parent.created_ms <= lifetime.ttl_ms;
    assert_eq!(lifetime.check(&transaction).is_ok(), parents.iter().all(is_in_reach));
    assert!(lifetime.expires_at_ms(id.created_ms) >= id.created_ms);
    assert!(id.slice().start_ms() <= id.created_ms);
});
