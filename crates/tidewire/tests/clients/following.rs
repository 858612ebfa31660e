use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewire_client::{
    Answer, Arrival, BATCH_LENGTH_MAX, FollowOptions, Follower, Network, Start, Transaction, TransactionId,
};
use tidewire_node::{SystemClock, WallClock};
use tokio::time::timeout;

use crate::node::{DEADLINE, Node, network};

async fn pay(network: &Network, payload: &str) -> TransactionId {
    network.submit(&[], payload.as_bytes()).await.unwrap().id
}

/// All that is delivered, up to and including `last`.
async fn follow_to(follower: &mut Follower, last: TransactionId) -> Vec<Arrival> {
    let mut seen = Vec::<Arrival>::new();
    while seen.iter().all(|arrival| arrival.id != last) {
        seen.extend(timeout(DEADLINE, follower.next()).await.unwrap().unwrap().unwrap());
    }
    seen
}

fn ids(arrivals: &[Arrival]) -> Vec<TransactionId> {
    arrivals.iter().map(|arrival| arrival.id).collect()
}

#[tokio::test]
async fn a_follower_outlasts_its_nodes_crash_and_its_own() {
    let (other, mut node) = (Node::start(""), Node::start(""));
    let alone = network(&[&node]).with_patience(Duration::from_secs(1));
    let first = pay(&network(&[&node]), "first").await;
    let mut follower = alone.follow(FollowOptions { bodies: true, ..FollowOptions::default() });
    let saved = follow_to(&mut follower, first).await.remove(0);
    assert_eq!(saved.transaction.unwrap().payload(), b"first");

    node.kill();
    assert!(!follower.next().await.unwrap_err().is_final());
    node.restart();
    let second = pay(&network(&[&node]), "second").await;
    assert_eq!(ids(&follow_to(&mut follower, second).await), [second]);

    // The position finds its own node, wherever that is in the list.
    let after = Some(saved.position.to_string().parse().unwrap());
    let mut reborn = network(&[&other, &node]).follow(FollowOptions { after, ..FollowOptions::default() });
    assert_eq!(ids(&follow_to(&mut reborn, second).await), [second]);
}

#[tokio::test]
async fn leaving_a_frozen_node_skips_nothing_that_the_next_admitted_earlier_and_repeats_nothing() {
    let (first, second) = (Node::start(""), Node::start(""));
    let only_on_second = pay(&network(&[&second]), "never reached the first").await;
    let common = network(&[&first]).wrap(&[], b"on both").await.unwrap();
    for node in [&first, &second] {
        network(&[node]).submit_transaction(&common).await.unwrap();
    }
    let mut follower = network(&[&first, &second]).follow(FollowOptions::default());
    assert_eq!(ids(&follow_to(&mut follower, *common.id()).await), [*common.id()]);

    first.freeze();
    let last = pay(&network(&[&second]), "last").await;
    assert_eq!(ids(&follow_to(&mut follower, last).await), [only_on_second, last]);
}

#[tokio::test]
async fn a_node_that_is_cut_off_is_left_for_one_that_is_ready() {
    let (cut_off, ready) = (Node::start("--seed 127.0.0.1:1"), Node::start(""));
    let id = pay(&network(&[&ready]), "payment").await;
    let mut follower = network(&[&cut_off, &ready]).follow(FollowOptions::default());
    assert_eq!(ids(&follow_to(&mut follower, id).await), [id]);
}

#[tokio::test]
async fn a_chain_of_payments_reaches_the_ledger_once_and_in_order_while_each_node_is_killed_in_turn() {
    let (mut first, mut second) = Node::pair();
    let network = network(&[&first, &second]);
    let (mut follower, mut chain, mut seen) = (network.follow(FollowOptions::default()), Vec::new(), Vec::new());
    for number in 0..90u32 {
        match number {
            30 => first.kill(),
            31 => first.restart(),
            60 => second.kill(),
            61 => second.restart(),
            _ => {}
        }
        let parents = Vec::from_iter(chain.last().copied());
        let id = network.submit(&parents, &number.to_be_bytes()).await.unwrap().id;
        chain.push(id);
        // The next payment needs this one, which must not be only on the node that is about to go.
        while number % 30 == 29 && !both_hold([&first, &second], &id).await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        if number % 10 == 0 || number == 89 {
            seen.extend(follow_to(&mut follower, id).await);
        }
    }
    assert_eq!(ids(&seen), chain);
    let nodes: BTreeSet<_> =
        seen.iter().map(|it| it.position.to_string().split_once('@').unwrap().1.to_owned()).collect();
    assert_eq!(nodes.len(), 2, "the follower never moved");
}

async fn both_hold(nodes: [&Node; 2], id: &TransactionId) -> bool {
    let (first, second) = (nodes[0].client(), nodes[1].client());
    matches!(tokio::join!(first.transaction(id), second.transaction(id)), (Ok(Some(_)), Ok(Some(_))))
}

/// Nothing may be delivered meanwhile.
async fn follow_until_position(follower: &mut Follower, is_wanted: impl Fn(&str) -> bool) {
    let began = Instant::now();
    while !follower.position().is_some_and(|position| is_wanted(&position.to_string())) {
        assert!(began.elapsed() < DEADLINE, "it is at {:?}", follower.position());
        // A node that is slow to answer is a setback too.
        assert!(!matches!(timeout(Duration::from_secs(3), follower.next()).await, Ok(Ok(_))));
    }
}

async fn accept_all(node: &Node, transactions: &[Transaction]) {
    let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted { .. });
    for batch in transactions.chunks(BATCH_LENGTH_MAX) {
        while !node.client().submit_batch(batch).await.unwrap().iter().all(is_accepted) {}
    }
}

/// Nodes that are not linked are the two sides of a partition. Stamps may be an hour out, so a test can write history.
#[tokio::test]
async fn a_new_process_on_another_node_is_given_a_partitions_backlog_and_late_stamps_but_not_the_pool() {
    let (mut first, second) = (Node::start("--max-clock-error 1h"), Node::start("--max-clock-error 1h"));
    let now_ms = SystemClock.unix_ms();
    let aged = |age_s: i64, payload: &[u8]| {
        Transaction::new(now_ms.saturating_add_signed(-1000 * age_s), &[], payload).unwrap()
    };
    let common: Vec<_> = (1..=3000).rev().map(|age_s| aged(age_s, b"on both")).collect();
    let mut missed: Vec<_> = (0..120).rev().map(|age_s| aged(age_s, b"on the other side")).collect();
    missed.extend([aged(1500, b"stamped late"), aged(-1500, b"stamped ahead")]);
    // They are the first that the second node admits, so no time to start from would find them.
    accept_all(&second, &[&missed[..], &common].concat()).await;
    accept_all(&first, &common).await;

    let nodes = network(&[&first, &second]).with_patience(Duration::from_secs(1));
    let mut follower = nodes.follow(FollowOptions::default());
    follow_to(&mut follower, *common[2999].id()).await;
    // On a busy machine the node's first checkpoint may come only with a heartbeat.
    follow_until_position(&mut follower, |position| position.contains('~')).await;
    first.kill();
    let last = pay(&network(&[&second]), "last").await;
    let mut reborn = nodes.follow(FollowOptions { after: follower.position(), ..FollowOptions::default() });
    let given = ids(&follow_to(&mut reborn, last).await);
    assert!(missed.iter().all(|transaction| given.contains(transaction.id())));
    assert!(given.len() < missed.len() + 600, "{} came", given.len());
}

#[tokio::test]
async fn a_follower_from_now_that_has_had_nothing_yet_misses_nothing_while_it_moves() {
    let (mut first, second) = (Node::start(""), Node::start(""));
    pay(&network(&[&first]), "before its start").await;
    tokio::time::sleep(crate::node::EARLY_START_MAX).await;
    let options = FollowOptions { from: Start::Now, ..FollowOptions::default() };
    let mut follower = network(&[&first, &second]).follow(options);
    follow_until_position(&mut follower, |_| true).await;
    first.kill();
    let meanwhile = pay(&network(&[&second]), "while it follows nobody").await;
    assert_eq!(ids(&follow_to(&mut follower, meanwhile).await), [meanwhile]);
}
