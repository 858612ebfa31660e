//! A node's promise to keep the pool of a peer that is stopping holds only while it knows of no trouble with its disk.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use tidewire_node::{Interceptor, POOL_FOLDER, SystemClock, WallClock};
use tidewire_protocol::wire::HandoverStep;
use tidewire_protocol::{Input, Message, Now, Output};
use tidewire_store::Store;
use tidewire_transaction::Transaction;

use crate::disk::{damage, status_of};
use crate::harness::{Health, TestNode, eventually, payment};

type Steps = Arc<Mutex<Vec<HandoverStep>>>;

/// Has each peer ask for a promise as soon as it has linked, and notes the answers.
struct Asker(Steps, VecDeque<Output>);

impl Interceptor for Asker {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        let keep = match input {
            Input::Received { link, message: Message::Hello(_) } => {
                Some(Input::Received { link, message: Message::Handover(HandoverStep::Keep(0)) })
            }
            _ => None,
        };
        for output in [input].into_iter().chain(keep).flat_map(protocol) {
            if let Output::Send { message: Message::Handover(step), .. } = output {
                self.0.lock().unwrap().push(step);
            }
            self.1.push_back(output);
        }
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
}

/// The trouble begins once the promise has been given, and the node meets it when it reads its one payment.
fn assert_promise_is_retracted(trouble: impl FnOnce(&TestNode, &Transaction)) {
    let held = Transaction::new(SystemClock.unix_ms() - 600_000, &[], payment(400).payload()).unwrap();
    let steps = Steps::default();
    let node = TestNode::start_behind(Some(Box::new(Asker(steps.clone(), VecDeque::new()))), |config| {
        let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
        let mut pool = Store::open(&config.data_dir.join(POOL_FOLDER), limits, 0).unwrap();
        pool.insert(&held, held.id().created_ms);
        pool.close().unwrap();
    });
    let _peer = node.start_dialler(None);
    let has_said = |step| steps.lock().unwrap().contains(&step);
    eventually("it has promised", || has_said(HandoverStep::Kept(0)));
    assert!(!has_said(HandoverStep::Retracted));

    trouble(&node, &held);
    assert_eq!(status_of(&node, &held), 503);
    eventually("it has retracted", || has_said(HandoverStep::Retracted));
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 1, "it does not know yet what it has lost");
    node.faults.set_disk(Health::Sound);
}

#[test]
fn a_promise_is_retracted_though_the_disk_is_too_full_for_the_damage_to_be_mended() {
    assert_promise_is_retracted(|node, held| {
        node.faults.set_disk(Health::Full);
        damage(node, held);
    });
}

#[test]
fn so_it_is_if_a_read_fails() {
    assert_promise_is_retracted(|node, _| node.faults.set_disk(Health::ReadsFail));
}
