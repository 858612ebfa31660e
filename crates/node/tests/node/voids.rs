//! Nodes of a network with an owner.

use serde_json::{Value, json};
use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tidewire_grants::Period;
use tidewire_node::{Config, Interceptor, Node, Refusal, StartError, SystemClock, Validator, WallClock};
use tidewire_protocol::wire::Reason;
use tidewire_protocol::{Input, Message, Now, Output};
use tidewire_transaction::Transaction;

use crate::grants::{Sponsor, own, revocation};
use crate::harness::{Health, TestNode, answer, eventually, framed, payment};

fn start(seeds: &[&TestNode]) -> TestNode {
    TestNode::start(|config| {
        own(config);
        config.seeds = seeds.iter().map(|seed| seed.node.listen_address().unwrap().into()).collect();
    })
}

fn voids(node: &TestNode) -> Value {
    node.json("GET", "/v1/status", b"")["owner"]["voids"].take()
}

fn void_of(sponsor: &Sponsor, cause: &str) -> Value {
    let (budget, slices) = (sponsor.grant.budget(), sponsor.grant.budget().period.slices());
    json!({"account": budget.account, "from_ms": slices.start.start_ms(), "to_ms": slices.end.start_ms(), "cause": cause})
}

fn digest(node: &TestNode) -> Value {
    serde_json::from_slice(&node.get_when_ready("/v1/digest").1).unwrap()
}

fn path_of(transaction: &Transaction) -> String {
    format!("/v1/transactions/{}", transaction.id())
}

fn import(node: &TestNode, members: &[Transaction]) {
    eventually("all are imported", || {
        let answer = node.json("POST", "/v1/imports", &members.iter().flat_map(framed).collect::<Vec<_>>());
        answer["results"]
            .as_array()
            .is_some_and(|all| all.iter().all(|it| it["code"] == "accepted" || it["code"] == "void"))
    });
}

#[test]
fn sponsors_join_a_running_network_which_takes_nothing_without_a_grant() {
    let first = start(&[]);
    let second = start(&[&first]);
    for account in [1, 2] {
        let payment = Sponsor::new(account, 100).pay(&[]);
        first.accept(&payment);
        second.wait_for(&payment);
    }
    for refused in [payment(400), Sponsor::new(3, 17).pay(&[])] {
        assert_eq!(first.submit(&refused), "invalid");
    }
    let status = first.json("GET", "/v1/status", b"");
    assert_eq!(status["network"], format!("kestrel+owner-{:.8}", status["owner"]["key"].as_str().unwrap()));
    assert_eq!(status["owner"]["network"], "kestrel");
}

#[test]
fn a_pool_keeps_to_its_owner_and_a_key_for_which_anyone_can_sign_is_refused() {
    let mut node = start(&[]);
    node.accept(&Sponsor::new(1, 100).pay(&[]));
    node.node = Node::start(Config::local(node.config.data_dir.join("other"))).unwrap();
    let unowned = Config { owner: None, ..node.config.clone() };
    assert!(matches!(Node::start(unowned.clone()), Err(StartError::OtherNetwork(..))));
    assert!(matches!(tidewire_node::adopt(&unowned), Err(StartError::Unfit(..))));
    assert!(matches!(Config { owner: Some([0; 32]), ..unowned }.check(), Err(StartError::Owner)));
}

#[derive(Debug)]
struct NoChildren;

impl Validator for NoChildren {
    fn name(&self) -> &str {
        "no-children"
    }

    fn check(&self, payment: &Transaction) -> Result<(), Refusal> {
        (payment.size() == 288).then_some(()).ok_or(Refusal::new("it is no plain payment"))
    }
}

#[test]
fn a_networks_own_rule_judges_granted_payments_and_sees_no_revocation() {
    let node = TestNode::start_alone(|config| (own(config), config.validator = Some(Arc::new(NoChildren))).0);
    let mut sponsor = Sponsor::new(1, 100);
    let parent = sponsor.pay(&[]);
    let members = [parent.clone(), sponsor.pay(&[*parent.id()])];
    let answer = node.json("POST", "/v1/batches", &members.iter().flat_map(framed).collect::<Vec<_>>());
    assert!(answer["results"][0]["code"] != "invalid" && answer["results"][1]["detail"] == "it is no plain payment");
    node.accept(&sponsor.revocation());
}

#[test]
fn a_revoked_payment_is_served_where_it_is_held_and_is_void_in_every_other_answer() {
    let (first, mut sponsor) = (start(&[]), Sponsor::new(7, 100));
    let (second, held, lacking) = (start(&[&first]), sponsor.pay(&[]), sponsor.pay(&[]));
    first.accept(&held);
    second.wait_for(&held);
    let waiter = second.begin("GET", &format!("{}?wait=5m", path_of(&lacking)), 0);
    eventually("the client waits", || second.metric("tidewire_api_waiters") == 1);

    first.accept(&sponsor.revocation());
    assert_eq!(answer(waiter).unwrap().0, 410);
    let outdated = sponsor.pay_at(SystemClock.unix_ms() - 600_000, &[]);
    for node in [&first, &second] {
        assert_eq!(voids(node), json!([void_of(&sponsor, "revoked")]));
        assert_eq!(node.request("GET", &path_of(&held), b""), (200, held.bytes().to_vec()));
        let problem = node.json("GET", &path_of(&lacking), b"");
        assert_eq!(
            [&problem["code"], &problem["status"], &problem["id"]],
            [&json!("void"), &json!(410), &json!(lacking.id().to_string())]
        );
        let ids = json!({"ids": [held.id().to_string(), lacking.id().to_string()]});
        let states = node.json("POST", "/v1/lookups", ids.to_string().as_bytes());
        assert_eq!([0, 1].map(|at| states["results"][at]["state"].clone()), ["held", "void"]);
        for payment in [&held, &lacking, &outdated] {
            eventually("it is void", || node.submit(payment) == "void");
            eventually("it is not imported", || {
                node.json("POST", "/v1/imports", &framed(payment))["results"][0]["code"] == "void"
            });
        }
        assert_eq!(node.metric("tidewire_submissions_total{code=\"void\"}"), 3);
    }
}

#[test]
fn a_new_node_lacks_what_is_void_admits_its_children_and_gives_the_same_digest() {
    let (first, mut revoked, mut sound) = (start(&[]), Sponsor::new(1, 1000), Sponsor::new(2, 1000));
    let (mut backlog, began_ms) = (Vec::new(), SystemClock.unix_ms() - 600_000);
    // Enough for a replay, with a run in the log and in time that is all void.
    for number in 0..7000 {
        let parent = revoked.pay_at(began_ms + 10 * number, &[]);
        let child = (!(1000..6000).contains(&number)).then(|| sound.pay_at(began_ms + 10 * number, &[*parent.id()]));
        backlog.extend([parent].into_iter().chain(child));
    }
    backlog.chunks(500).for_each(|members| import(&first, members));
    first.accept(&revoked.revocation());

    let second = start(&[&first]);
    let digests = [&first, &second].map(digest);
    assert_eq!((&digests[0], &digests[0]["count"]), (&digests[1], &json!(2001)));
    assert_eq!(digests[0]["voids"], json!([void_of(&revoked, "revoked")]));
    assert_eq!(second.json("GET", "/v1/status", b"")["transactions"], 2001);
    assert_eq!(second.json("GET", "/v1/digest?to_ms=1000&partial=true", b"").get("voids"), None);
}

#[test]
fn a_child_that_waits_is_accepted_once_its_parent_is_void() {
    let (node, mut revoked) = (TestNode::start_alone(own), Sponsor::new(1, 100));
    let child = Sponsor::new(2, 100).pay(&[*revoked.pay(&[]).id()]);
    let mut waiter = node.begin("POST", "/v1/transactions", child.size());
    waiter.write_all(child.bytes()).unwrap();
    eventually("it has been checked", || node.metric("tidewire_validator_transactions_total") == 1);
    node.accept(&revoked.revocation());
    let (status, body) = answer(waiter).unwrap();
    assert!(status == 200 || status == 503, "{}", String::from_utf8_lossy(&body));
    eventually("the child is held", || node.holds(&child));
}

#[test]
fn a_voucher_that_is_used_on_both_sides_of_a_partition_voids_the_grant_on_both() {
    let (sides, thief, mut sound) = ([start(&[]), start(&[])], Sponsor::new(1, 100), Sponsor::new(2, 100));
    let stamp = SystemClock.unix_ms();
    for side in &sides {
        side.accept(&thief.pay_with(stamp, &[], 0));
        side.accept(&sound.pay(&[]));
        assert_eq!(voids(side), json!([]));
    }
    let bridge = start(&[&sides[0], &sides[1]]);
    for node in sides.iter().chain([&bridge]) {
        eventually("it has both sound payments, and no other", || {
            digest(node)["count"] == 2 && digest(node) == digest(&bridge)
        });
        assert_eq!(voids(node), json!([void_of(&thief, "overlap")]));
    }
}

#[test]
fn a_thief_gets_one_batch_beyond_its_budget_into_a_pool_and_no_ok_for_that() {
    let (node, thief, stamp) = (TestNode::start_alone(own), Sponsor::new(1, 18), SystemClock.unix_ms());
    for _ in 0..5 {
        let batch = Vec::from_iter((0..20).flat_map(|_| framed(&thief.pay_with(stamp, &[], 0))));
        eventually("all are void", || {
            let answer = node.json("POST", "/v1/batches", &batch);
            assert!(!answer.to_string().contains("accepted"), "{answer}");
            answer["results"].as_array().is_some_and(|all| all.iter().all(|it| it["code"] == "void"))
        });
    }
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 20);
}

#[test]
fn an_overlap_is_found_in_a_large_slice_from_before_the_start() {
    let (node, mut thief, stamp) =
        (TestNode::start_alone(own), Sponsor::new(1, 10_000), SystemClock.unix_ms() - 1_800_000);
    import(&node, &Vec::from_iter((0..200).map(|_| thief.pay_at(stamp, &[]))));
    let node = node.restart(|_| {});
    import(&node, &[thief.pay_at(stamp, &[])]);
    assert_eq!(voids(&node), json!([]));
    import(&node, &[thief.pay_with(stamp, &[], 1000)]);
    eventually("the grant is void", || voids(&node) == json!([void_of(&thief, "overlap")]));
}

#[test]
fn a_void_outlasts_a_restart_at_a_node_that_holds_none_of_its_evidence() {
    let (first, thief, stamp) = (start(&[]), Sponsor::new(1, 100), SystemClock.unix_ms());
    import(&first, &[0, 0].map(|offset| thief.pay_with(stamp, &[], offset)));
    let second = start(&[&first]);
    eventually("it has heard", || voids(&second) != json!([]));
    // The OK of a child waits for the file.
    second.accept(&Sponsor::new(2, 100).pay(&[*thief.pay_with(stamp, &[], 50).id()]));
    drop(first);
    assert_eq!(voids(&second.restart(|_| {})), json!([void_of(&thief, "overlap")]));
}

#[test]
fn voids_are_found_again_in_the_pool_if_their_file_is_damaged_or_out_of_date() {
    let (mut node, thief, revoked) = (TestNode::start_alone(own), Sponsor::new(1, 100), Sponsor::new(2, 100));
    let path = node.config.data_dir.join("voids");
    eventually("the file is there", || path.exists());
    let (without_voids, stamp) = (std::fs::read(&path).unwrap(), SystemClock.unix_ms());
    import(&node, &[0, 0].map(|offset| thief.pay_with(stamp, &[], offset)));
    node.accept(&revoked.revocation());
    for (text, is_damage) in [(&without_voids[..], false), (b"rot", true)] {
        node = node.restart(|config| {
            std::fs::write(&path, text).unwrap();
            let flaws = tidewire_node::verify(&config.data_dir, |_, _| {}).unwrap().flaws;
            assert_eq!(flaws.iter().any(|(name, _)| name == "voids"), is_damage);
        });
        eventually("both are void", || {
            voids(&node) == json!([void_of(&thief, "overlap"), void_of(&revoked, "revoked")])
        });
        node.accept(&revoked.revocation());
    }
}

#[test]
fn a_revocation_gets_no_ok_while_its_evidence_cannot_be_saved() {
    let (node, revocation) = (TestNode::start_alone(own), Sponsor::new(1, 100).revocation());
    eventually("the file is there", || node.config.data_dir.join("voids").exists());
    let obstacle = node.config.data_dir.join("voids.new");
    std::fs::create_dir(&obstacle).unwrap();
    eventually("it is in force", || (assert_eq!(node.submit(&revocation), "busy"), voids(&node) != json!([])).1);
    node.accept(&Sponsor::new(2, 100).pay(&[]));
    std::fs::remove_dir(obstacle).unwrap();
    node.accept(&revocation);
}

#[test]
fn a_node_that_can_store_nothing_still_puts_a_revocation_in_force_and_passes_it_on() {
    let (first, sponsor) = (start(&[]), Sponsor::new(1, 100));
    let (second, mut other) = (start(&[&first]), Sponsor::new(2, 1000));
    second.accept(&other.pay(&[]));
    second.faults.set_disk(Health::Full);
    eventually("it stores nothing", || {
        second.json("POST", "/v1/transactions", other.pay(&[]).bytes())["cause"] == "not_stored"
    });
    assert_eq!(second.submit(&sponsor.revocation()), "busy");
    eventually("its peer has heard", || voids(&first) == json!([void_of(&sponsor, "revoked")]));
}

#[test]
fn damage_leaves_no_doubt_about_void_payments_and_holds_back_no_child_of_one() {
    let (first, mut revoked, mut sound) = (start(&[]), Sponsor::new(1, 100), Sponsor::new(2, 100));
    let (second, lost, never_sent) = (start(&[&first]), revoked.pay(&[]), revoked.pay(&[]));
    first.accept(&lost);
    second.wait_for(&lost);
    first.accept(&revoked.revocation());
    let child = sound.pay(&[*lost.id(), *never_sent.id()]);
    first.accept(&child);
    second.wait_for(&child);
    // After one restart the segment is sealed, and its index names what damage takes.
    let second = second.restart(|_| {});
    second.accept(&sound.pay(&[]));
    let second = second.restart(|config| {
        for path in std::fs::read_dir(config.data_dir.join("pool")).unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = std::fs::read(&path).unwrap();
            if let Some(at) = bytes.windows(lost.size()).position(|it| it == lost.bytes()) {
                bytes[at + 20] ^= 1;
                std::fs::write(path, bytes).unwrap();
            }
        }
    });
    eventually("the damage is found", || second.request("GET", &path_of(&lost), b"").0 == 410);
    eventually("both give one digest", || digest(&second) == digest(&first));
    let listing = String::from_utf8(second.get_when_ready("/v1/admissions?follow=false").1).unwrap();
    assert!(listing.contains(&child.id().to_string()));
}

#[test]
fn followers_are_told_of_each_new_void_and_pages_name_all() {
    let (node, sponsors) = (TestNode::start_alone(own), [1, 2].map(|account| Sponsor::new(account, 100)));
    node.accept(&sponsors[0].revocation());
    let stream = BufReader::new(node.begin("GET", "/v1/admissions?heartbeats=true", 0));
    let lines = stream.lines().filter_map(|line| serde_json::from_str::<Value>(&line.unwrap()).ok());
    let mut told = lines.filter_map(|line| line.get("voids").cloned());
    assert_eq!(told.next().unwrap(), json!([void_of(&sponsors[0], "revoked")]));
    node.accept(&sponsors[1].revocation());
    let both = json!(sponsors.each_ref().map(|it| void_of(it, "revoked")));
    assert_eq!(told.next().unwrap(), both);
    assert_eq!(node.json("GET", "/v1/admissions/page", b"")["voids"], both);
}

#[test]
fn the_status_shows_each_grants_use_and_the_pool_that_those_not_void_could_fill() {
    let (node, mut small, mut large) = (TestNode::start_alone(own), Sponsor::new(1, 20), Sponsor::new(2, 60_000));
    let stamp = SystemClock.unix_ms() - 4100;
    import(&node, &Vec::from_iter((0..64).map(|_| large.pay_at(stamp, &[])).chain([small.pay_at(stamp, &[])])));
    let owner = || node.json("GET", "/v1/status", b"")["owner"].take();
    let grant = owner()["grants"][1].take();
    assert_eq!([&grant["account"], &grant["bytes_per_second"], &grant["newest_ms"]], [2, 15_000_000, stamp]);
    assert_eq!(grant["used_bytes_per_second"], 64 * 288 * 1000 / 16_384);
    assert_eq!(node.metric("tidewire_grant_budget_bytes_per_second{account=\"1\"}"), 5000);
    assert!(node.metric("tidewire_pool_granted_disk_bytes") > 15_000_000 * 7200);

    node.accept(&large.revocation());
    assert_eq!([0, 1].map(|at| owner()["grants"][at]["void"].clone()), [false, true]);
    assert!((5000 * 7200..2 * 5000 * 7200).contains(&owner()["granted_disk_bytes"].as_u64().unwrap()));
}

#[test]
fn a_node_with_no_room_for_a_void_gives_no_digest_of_its_period() {
    let (node, step) = (TestNode::start_alone(own), (SystemClock.unix_ms() / Period::STEP_MS) as u32);
    let all = Vec::from_iter((1..=1024).map(|account| revocation(account, Period { start: step, end: step + 9 })));
    all.chunks(512).for_each(|members| import(&node, members));
    assert_eq!(digest(&node)["voids"].as_array().unwrap().len(), 1024);
    let one_more = revocation(1025, Period { start: step + 100, end: step + 101 });
    (0..2).for_each(|_| assert_eq!(node.submit(&one_more), "busy"));
    node.accept(&all[0]);
    eventually("it refuses", || node.request("GET", "/v1/digest", b"").0 == 503);
    assert_eq!(node.get_when_ready(&format!("/v1/digest?to_ms={}", u64::from(step + 100) * Period::STEP_MS)).0, 200);
}

/// Sends a batch, and leaves its answer to the caller.
fn begin_batch(node: &TestNode, query: &str, members: &[Transaction]) -> std::net::TcpStream {
    let batch = Vec::from_iter(members.iter().flat_map(framed));
    let mut client = node.begin("POST", &format!("/v1/batches{query}"), batch.len());
    client.write_all(&batch).unwrap();
    client
}

/// H1363.
#[test]
fn children_that_have_waited_are_admitted_no_further_than_their_first_overlap() {
    let (node, thief, parent) = (TestNode::start_alone(own), Sponsor::new(1, 100), Sponsor::new(2, 100).pay(&[]));
    let children = [(); 200].map(|()| thief.pay_with(parent.id().created_ms, &[*parent.id()], 0));
    let client = begin_batch(&node, "", &children);
    eventually("they are checked", || node.metric("tidewire_validator_transactions_total") >= 200);
    node.accept(&Sponsor::new(3, 100).pay(&[]));
    node.accept(&parent);
    assert!(!String::from_utf8(answer(client).unwrap().1).unwrap().contains("accepted"));
    assert_eq!(node.json("GET", "/v1/status", b"")["transactions"], 4);
}

/// T1361. The node has no peer, and the parent's grant stays good.
#[test]
fn a_submission_that_waits_for_a_parent_or_a_receipt_ends_once_it_is_void() {
    let (node, mut sponsor, parent) = (start(&[]), Sponsor::new(1, 100), Sponsor::new(2, 100).pay(&[]));
    let (child, relayed, began) = (sponsor.pay(&[*parent.id()]), sponsor.pay(&[]), std::time::Instant::now());
    let clients = [begin_batch(&node, "", &[child]), begin_batch(&node, "?until=relayed", &[relayed])];
    eventually("one waits for a receipt", || node.metric("tidewire_api_waiters") == 1);
    node.accept(&sponsor.revocation());
    for client in clients {
        assert_eq!(serde_json::from_slice::<Value>(&answer(client).unwrap().1).unwrap()["results"][0]["code"], "void");
    }
    assert!(began.elapsed().as_secs() < 7, "their waits have run out");
}

/// W1360.
#[test]
fn a_void_payment_whose_parent_is_too_old_is_invalid() {
    let (node, mut sponsor) = (TestNode::start_alone(own), Sponsor::new(1, 100));
    let ancient = *Transaction::new(1, &[], b"").unwrap().id();
    node.accept(&sponsor.revocation());
    eventually("it is invalid", || node.submit(&sponsor.pay(&[ancient])) == "invalid");
}

/// Sends a message behind each echo, if it has one, and counts the links that the driver refuses.
struct Meddler(Option<Message>, Arc<AtomicUsize>, VecDeque<Output>);

impl Interceptor for Meddler {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        let probed = if let Input::Received { link, message: Message::Probe(_) } = input { Some(link) } else { None };
        self.1.fetch_add(matches!(input, Input::Refused(_)).into(), SeqCst);
        self.2.extend(protocol(input));
        self.2.extend(probed.zip(self.0.clone()).map(|(link, message)| Output::Send { link, message }));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.2.pop_front()
    }
}

/// Returns the sender, a node that dials it, and how often that has refused it.
fn start_beside_sender_of(message: Message) -> (TestNode, TestNode, Arc<AtomicUsize>) {
    let sender = TestNode::start_behind(Some(Box::new(Meddler(Some(message), Arc::default(), VecDeque::new()))), own);
    let refusals = Arc::<AtomicUsize>::default();
    let node = TestNode::start_behind(Some(Box::new(Meddler(None, refusals.clone(), VecDeque::new()))), |config| {
        own(config);
        config.pinned = vec![sender.node.listen_address().unwrap().into()];
    });
    (sender, node, refusals)
}

#[test]
fn false_evidence_ends_the_link_and_voids_nothing() {
    let mut forged = [&[1], &Sponsor::new(1, 100).revocation().bytes()[..]].concat();
    forged[12] ^= 2;
    let (_liar, node, refusals) = start_beside_sender_of(Message::Void(forged));
    eventually("it hangs up", || refusals.load(SeqCst) > 0);
    assert_eq!(voids(&node), json!([]));
}

#[test]
fn a_peer_that_sends_a_void_payment_after_it_has_read_the_evidence_is_refused() {
    let mut revoked = Sponsor::new(1, 100);
    let message = Message::Bodies { reason: Reason::Pushed { receipt: None }, transactions: vec![revoked.pay(&[])] };
    let (_thief, node, refusals) = start_beside_sender_of(message);
    eventually("the payment has come", || node.metric("tidewire_validator_transactions_total") > 0);
    node.accept(&Sponsor::new(2, 100).pay(&[]));
    assert_eq!(refusals.load(SeqCst), 0);
    node.accept(&revoked.revocation());
    eventually("it hangs up", || refusals.load(SeqCst) > 0);
}
