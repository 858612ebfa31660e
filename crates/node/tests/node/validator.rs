//! Nodes with a validity rule. The example in `crates/payments` has the tests on whole processes.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock};
use std::thread;
use tidewire_node::{Config, Interceptor, Node, Refusal, StartError, SystemClock, Validator, WallClock};
use tidewire_protocol::wire::{Cell, Reason, Step};
use tidewire_protocol::{Input, Message, Now, Output};
use tidewire_transaction::Transaction;

use crate::harness::{TestNode, answer, eventually, payment, request};

/// Refuses payloads that begin with `bad`.
#[derive(Debug, Default)]
struct Rule {
    /// Whoever writes to this holds up every check.
    gate: RwLock<()>,
    begun: AtomicUsize,
}

impl Validator for Rule {
    fn name(&self) -> &str {
        "not-bad"
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        self.begun.fetch_add(1, SeqCst);
        drop(self.gate.read());
        if transaction.payload().starts_with(b"bad") { Err(Refusal::new("it is bad")) } else { Ok(()) }
    }

    fn all_pass(&self, transactions: &[Transaction]) -> bool {
        transactions.iter().all(|transaction| self.check(transaction).is_ok())
    }
}

fn start(rule: &Arc<Rule>, seed: Option<&TestNode>) -> TestNode {
    let seed = seed.map(|seed| seed.node.listen_address().unwrap().into());
    TestNode::start(|config| {
        config.validator = Some(rule.clone());
        config.validator_threads = 2.try_into().ok();
        config.seeds = Vec::from_iter(seed);
    })
}

fn wrap(payload: &str) -> Transaction {
    Transaction::new(SystemClock.unix_ms(), &[], payload.as_bytes()).unwrap()
}

fn batch<'a>(members: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    members.into_iter().flat_map(|member| [&(member.len() as u32).to_be_bytes(), member].concat()).collect()
}

/// W1350. The rule holds the parent up until the stop has answered the child.
#[test]
fn a_child_that_a_stop_has_called_not_stored_is_not_admitted_behind_its_parent() {
    let (rule, parent) = (Arc::<Rule>::default(), wrap("parent"));
    let child = Transaction::new(parent.id().created_ms, &[*parent.id()], b"child").unwrap();
    let node = TestNode::start_alone(|config| config.validator = Some(rule.clone()));
    let (mut waiting, api) = (node.begin("POST", "/v1/transactions", child.size()), node.node.api_address());
    waiting.write_all(child.bytes()).unwrap();
    eventually("the child is checked", || rule.begun.load(SeqCst) == 1);
    node.accept(&wrap("behind the child"));
    let node = thread::scope(|scope| {
        let (gate, begun) = (rule.gate.write(), rule.begun.load(SeqCst));
        scope.spawn(|| request(api, "POST", "/v1/transactions", parent.bytes()));
        eventually("the parent is under way", || rule.begun.load(SeqCst) > begun);
        let restart = scope.spawn(|| node.restart(|_| {}));
        assert!(String::from_utf8(answer(waiting).unwrap().1).unwrap().contains("not_stored"));
        drop(gate);
        restart.join().unwrap()
    });
    assert!(!node.holds(&child));
}

#[test]
fn each_member_of_a_batch_gets_its_own_verdict() {
    let node = start(&Arc::default(), None);
    let mut members: Vec<_> = (0..300).map(|serial| wrap(&serial.to_string()).bytes().to_vec()).collect();
    (members[3], members[70], members[299]) = (vec![], wrap("bad").bytes().to_vec(), wrap("bad too").bytes().to_vec());
    let (batch, mut results) = (batch(members.iter().map(Vec::as_slice)), Vec::new());
    eventually("the node is not busy", || {
        results = node.json("POST", "/v1/batches", &batch)["results"].as_array().cloned().unwrap_or_default();
        !results.is_empty() && results.iter().all(|result| result["code"] != "busy")
    });
    assert_eq!(results.len(), members.len());
    for (at, (result, member)) in results.iter().zip(members).enumerate() {
        match at {
            3 => assert!(result["detail"].as_str().unwrap().contains("0 bytes")),
            70 | 299 => assert!(result["code"] == "invalid" && result["detail"] == "it is bad"),
            _ => assert_eq!(result["id"], Transaction::parse(member.into()).unwrap().id().to_string()),
        }
    }
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 297);
}

#[test]
fn a_rule_that_cannot_keep_up_means_busy_and_holds_nothing_else_up() {
    let (rule, sender) = (Arc::<Rule>::default(), start(&Arc::default(), None));
    let (node, relayed) = (start(&rule, Some(&sender)), payment(100));
    let gate = rule.gate.write().unwrap();
    sender.accept(&relayed);
    eventually("it reaches the rule", || rule.begun.load(SeqCst) > 0);

    let full = batch([&wrap("good").bytes()[..]; 1000]);
    thread::scope(|scope| {
        let clients = [(); 3].map(|()| scope.spawn(|| node.json("POST", "/v1/batches", &full)));
        // The other thread of the two has begun with one of them.
        eventually("two are turned away", || clients.iter().filter(|client| client.is_finished()).count() == 2);
        assert_eq!(node.submit(&payment(100)), "busy");
        assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 0);
        drop(gate);
        let refused =
            clients.into_iter().map(|client| client.join().unwrap()).filter(|answer| answer["code"] == "busy");
        assert_eq!(refused.count(), 2);
    });
    node.wait_for(&relayed);
    node.accept(&payment(100));
}

#[test]
fn a_pool_keeps_to_the_rule_that_it_was_filled_under() {
    let folder = tempfile::tempdir().unwrap();
    let plain = Config::local(folder.path());
    let ruled = Config { validator: Some(Arc::new(Rule::default())), ..plain.clone() };
    // While the pool is empty, the rule may change at will.
    for config in [&ruled, &plain, &ruled] {
        Node::start(config.clone()).unwrap();
    }
    let mut node = TestNode::start(|_| {});
    node.node = Node::start(ruled.clone()).unwrap();
    node.accept(&payment(100));
    drop(node);
    let refusal = || Node::start(plain.clone()).err().unwrap().to_string();
    assert!(refusal().contains("rule was not-bad and is now (none)"), "{}", refusal());
    Node::start(ruled.clone()).unwrap();

    // As an earlier release left it.
    std::fs::remove_file(folder.path().join("network")).unwrap();
    std::fs::write(folder.path().join("rule"), "not-bad").unwrap();
    assert!(refusal().contains("rule was not-bad"));
    Node::start(ruled).unwrap();
}

#[test]
fn a_pool_adopts_a_rule_only_if_all_that_it_holds_passes() {
    for (payload, passes) in [("good", true), ("bad", false)] {
        let (folder, mut node) = (tempfile::tempdir().unwrap(), TestNode::start(|_| {}));
        node.node = Node::start(Config::local(folder.path())).unwrap();
        node.accept(&wrap(payload));
        drop(node);
        let ruled = Config { validator: Some(Arc::new(Rule::default())), ..Config::local(folder.path()) };
        assert_eq!(matches!(tidewire_node::adopt(&ruled), Err(StartError::Unfit(..))), !passes);
        assert_eq!(Node::start(ruled).is_ok(), passes);
    }
}

#[test]
fn neither_end_closes_a_link_whose_message_waits_for_the_rule_for_longer_than_a_peer_may_be_silent() {
    let (rule, sender) = (Arc::<Rule>::default(), start(&Arc::default(), None));
    let (node, relayed) = (start(&rule, Some(&sender)), payment(100));
    let gate = rule.gate.write().unwrap();
    sender.accept(&relayed);
    eventually("it reaches the rule", || rule.begun.load(SeqCst) > 0);
    let links = || {
        let status = node.json("GET", "/v1/status", b"");
        status["links"].as_array().unwrap().iter().map(|link| link["id"].as_u64().unwrap()).collect::<Vec<_>>()
    };
    let before = links();
    thread::sleep(std::time::Duration::from_secs(14));
    drop(gate);
    node.wait_for(&relayed);

    // Only now would the node read that the other end has hung up.
    let next = payment(100);
    sender.accept(&next);
    node.wait_for(&next);
    assert!(before.iter().all(|link| links().contains(link)), "{before:?} have become {:?}", links());
}

#[test]
fn what_is_held_is_not_checked_again_even_after_a_restart() {
    let (rule, held) = (Arc::<Rule>::default(), payment(100));
    let node = start(&rule, None);
    node.accept(&held);
    node.accept(&held);
    node.restart(|_| {}).accept(&held);
    assert_eq!(rule.begun.load(SeqCst), 1);
}

/// Answers each probe with a cell that carries what the rule refuses.
#[derive(Default)]
struct Smuggler(VecDeque<Output>);

impl Interceptor for Smuggler {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        if let Input::Received { link, message: Message::Probe(_) } = input {
            let step = Step::Carry(Message::Bodies { reason: Reason::Pulled, transactions: vec![wrap("bad")] });
            self.0.push_back(Output::Send { link, message: Cell { label: 2, step }.into() });
        }
        self.0.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}

#[test]
fn what_comes_along_a_circuit_meets_the_rule_too() {
    let smuggler = TestNode::start_behind(Some(Box::<Smuggler>::default()), |config| {
        config.validator = Some(Arc::<Rule>::default());
    });
    let rule = Arc::<Rule>::default();
    let _node = start(&rule, Some(&smuggler));
    eventually("it reaches the rule", || rule.begun.load(SeqCst) > 0);
}

fn with_voucher() -> Transaction {
    Transaction::parse([&[2], &payment(100).bytes()[1..]].concat().into()).unwrap()
}

#[test]
fn a_node_without_an_owner_refuses_version_2_from_clients_and_from_an_import() {
    let (node, refused) = (TestNode::start_alone(|_| {}), with_voucher());
    let answer = node.json("POST", "/v1/transactions", refused.bytes());
    assert!(answer["code"] == "invalid" && answer["detail"].as_str().unwrap().contains("without an owner"), "{answer}");
    for path in ["/v1/batches", "/v1/imports"] {
        let answer = node.json("POST", path, &batch([&payment(100).bytes()[..], refused.bytes()]));
        assert!(answer["results"][0]["code"] != "invalid" && answer["results"][1]["code"] == "invalid", "{answer}");
    }
}

/// Answers each probe with a transaction of version 2.
struct Foreigner(Reason, VecDeque<Output>);

impl Interceptor for Foreigner {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        if let Input::Received { link, message: Message::Probe(_) } = input {
            let message = Message::Bodies { reason: self.0, transactions: vec![with_voucher()] };
            self.1.push_back(Output::Send { link, message });
        }
        self.1.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
}

/// Counts the links that have ended, and the transactions that have reached the protocol.
struct Counter(Arc<[AtomicUsize; 2]>, VecDeque<Output>);

impl Interceptor for Counter {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        match input {
            Input::Closed(_) => _ = self.0[0].fetch_add(1, SeqCst),
            Input::Received { message: Message::Bodies { .. }, .. } => _ = self.0[1].fetch_add(1, SeqCst),
            _ => {}
        }
        self.1.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
}

#[test]
fn a_node_without_an_owner_hangs_up_on_a_peer_that_floods_or_replays_version_2() {
    for reason in [Reason::Pushed { receipt: None }, Reason::Pulled, Reason::Replayed { is_last: true }] {
        let peer = TestNode::start_behind(Some(Box::new(Foreigner(reason, VecDeque::new()))), |_| {});
        let counts = Arc::<[AtomicUsize; 2]>::default();
        let _node = TestNode::start_behind(Some(Box::new(Counter(counts.clone(), VecDeque::new()))), |config| {
            config.seeds = vec![peer.node.listen_address().unwrap().into()];
        });
        eventually("the transaction has come", || counts.iter().any(|count| count.load(SeqCst) > 0));
        assert_eq!(counts[1].load(SeqCst), 0, "{reason:?}");
    }
}
