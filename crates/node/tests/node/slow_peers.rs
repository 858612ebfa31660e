//! A client that waits hears of an admission at once, though its node is waiting for the peers' answers on its behalf.

use serde_json::Value;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewire_node::Interceptor;
use tidewire_protocol::{Input, Now, Output};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, eventually};
use crate::waiting::{Payees, payment_to};

/// Keeps clients' questions from the protocol, so that each is given up only after 15 s.
struct Unanswering {
    was_asked: Arc<AtomicBool>,
    outputs: VecDeque<Output>,
}

impl Interceptor for Unanswering {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        match input {
            Input::Asked { .. } => self.was_asked.store(true, SeqCst),
            input => self.outputs.extend(protocol(input)),
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

/// The answer to a request that is waiting for the peers when the payment is accepted.
fn answer_while_peers_are_asked(path: &str, payment: &Transaction) -> Vec<u8> {
    let was_asked = Arc::<AtomicBool>::default();
    let unanswering = Unanswering { was_asked: was_asked.clone(), outputs: VecDeque::new() };
    let peer = TestNode::start(|config| config.validator = Some(Arc::<Payees>::default()));
    let node = TestNode::start_behind(Some(Box::new(unanswering)), |config| {
        config.validator = Some(Arc::<Payees>::default());
        config.seeds = vec![peer.node.listen_address().unwrap().into()];
    });
    let mut answer = Vec::new();
    let accepted_at = std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually("it has caught up, and asks", || {
                answer = node.request("GET", path, b"").1;
                was_asked.load(SeqCst)
            });
        });
        eventually("the peers are asked", || was_asked.load(SeqCst));
        node.accept(payment);
        Instant::now()
    });
    assert!(accepted_at.elapsed() < Duration::from_secs(8), "it was told after {:?}", accepted_at.elapsed());
    answer
}

#[test]
fn a_page_that_waits_has_an_admission_before_the_peers_have_answered() {
    for path in ["/v1/admissions/page?wait=10ms", "/v1/admissions/page?wait=10ms&key=00000007"] {
        let payment = payment_to(7);
        let page: Value = serde_json::from_slice(&answer_while_peers_are_asked(path, &payment)).unwrap();
        assert_eq!(page["admissions"][0]["id"], payment.id().to_string());
    }
}

#[test]
fn so_does_a_wait_for_one_transaction() {
    let payment = payment_to(7);
    let path = format!("/v1/transactions/{}?wait=10ms", payment.id());
    assert_eq!(answer_while_peers_are_asked(&path, &payment), payment.bytes()[..]);
}
