//! Without a key, no edit of the test vectors makes another valid transaction, or evidence of another void.

#![no_main]

use serde_json::Value;
use std::sync::LazyLock;
use tidewire_grants::{Evidence, Network, Rule};
use tidewire_transaction::Transaction;

struct Vectors {
    rule: Rule,
    sound: Vec<Vec<u8>>,
}

static VECTORS: LazyLock<Vectors> = LazyLock::new(|| {
    let all: Value = serde_json::from_str(include_str!("../../crates/grants/vectors.json")).unwrap();
    let bytes = |value: &Value| const_hex::decode(value.as_str().unwrap()).unwrap();
    let owner = bytes(&all["keys"]["owner"]["public"]).try_into().unwrap();
    let lists = ["payments", "revocations", "evidence"].into_iter().flat_map(|name| all[name].as_array().unwrap());
    let rule = Rule::new(Network::new(all["network"]["name"].as_str().unwrap(), owner).unwrap());
    Vectors { rule, sound: lists.map(|it| bytes(&it["bytes"])).collect() }
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u16, u8, Vec<u8>)>)| {
    let (Vectors { rule, sound }, (choice, edits)) = (&*VECTORS, input);
    let original = &sound[usize::from(choice) % sound.len()];
    let mut bytes = original.clone();
    for (at, removed, added) in edits {
        let at = usize::from(at) % (bytes.len() + 1);
        bytes.splice(at..bytes.len().min(at + usize::from(removed)), added);
    }
    let is_part_of_a_vector = |part: &[u8]| sound.iter().any(|it| it.windows(part.len()).any(|window| window == part));
    if let Ok(evidence) = Evidence::check(rule, &bytes) {
        assert!(is_part_of_a_vector(&evidence.bytes()[1..]));
    }
    if let Ok(transaction) = Transaction::parse(bytes.into()) {
        let is_valid = rule.check(&transaction).is_ok();
        assert_eq!(rule.all_pass([&transaction]), is_valid);
        assert!(!is_valid || is_part_of_a_vector(transaction.bytes()));
    }
});
