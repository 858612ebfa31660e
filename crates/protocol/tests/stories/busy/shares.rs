//! Which of a node's customers are told `busy`, when together they offer more than its line carries.

use tidewire_protocol::{Config, CustomerId, Verdict};
use tidewire_transaction::Transaction;

use crate::network::Network;
use crate::*;

/// It carries about 450 payments a second.
const LINE: u32 = 200_000;

/// Each customer offers so many a second for 30 s. Returns how many a second of each were accepted. Those of the last 20 s must
/// arrive in 10 s.
fn accepted_of(rates: &[u64], has_cap: bool) -> Vec<u64> {
    let mut network = Network::mesh(2, |_, _| {});
    let max_upload = u64::from(LINE).try_into().ok().filter(|_| has_cap);
    let gateway = network.join(Config { discovers: false, listens: false, max_upload, ..Config::default() }, &[0, 1]);
    network.limit_uplink(gateway, LINE * if has_cap { 10 } else { 1 });
    network.run_for(seconds(5));
    let (mut counts, mut tenths) = (vec![0; rates.len()], Vec::<Vec<Transaction>>::new());
    for tenth in 0..300 {
        tenths.push(Vec::new());
        for (customer, rate) in (0..).zip(rates) {
            network.relay(gateway).set_customer(CustomerId(customer));
            for serial in 0..rate / 10 {
                let payload = [[customer as u8; 195], [serial as u8; 195]].concat();
                let payment = Transaction::new(network.now_ms(), &[], &payload).unwrap();
                let ticket = network.submit(gateway, &payment);
                if network.verdict(ticket) == Some(Verdict::Held) {
                    counts[customer as usize] += 1;
                    tenths[tenth].push(payment);
                }
            }
        }
        network.run_for(milliseconds(100));
        assert!(tenth < 200 || network.holds_all(ALICE, &tenths[tenth - 100]), "one took over 10 s");
    }
    counts.into_iter().map(|count| count / 30).collect()
}

#[test]
fn a_light_customer_is_never_refused_beside_one_that_overloads_the_uplink() {
    for has_cap in [true, false] {
        let (alone, accepted) = (accepted_of(&[1200], has_cap), accepted_of(&[1200, 10], has_cap));
        assert_eq!(accepted[1], 10, "{accepted:?}");
        assert!(accepted[0] + accepted[1] > alone[0] * 9 / 10, "{accepted:?}, and {alone:?} alone");
    }
}

#[test]
fn ten_eager_customers_neither_overrun_the_uplink_nor_keep_a_light_one_out() {
    let accepted = accepted_of(&[200, 200, 200, 200, 200, 200, 200, 200, 200, 200, 10], true);
    assert_eq!(accepted[10], 10, "{accepted:?}");
    assert!(accepted[..10].iter().all(|&rate| rate >= 20), "{accepted:?}");
}
