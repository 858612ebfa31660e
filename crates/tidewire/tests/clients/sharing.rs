use std::collections::BTreeSet;
use std::time::Duration;
use tidewire_client::{FollowOptions, LookupState, Shard, TransactionId};
use tokio::time::timeout;

use crate::node::{DEADLINE, Node, network, until_status};
use crate::pipes::{shell, succeed};

fn pay(node: &Node, numbers: &str) -> BTreeSet<TransactionId> {
    succeed(node, &format!("seq {numbers} | tidewire submit -f lines")).lines().map(|id| id.parse().unwrap()).collect()
}

#[tokio::test]
async fn workers_that_resume_at_another_node_have_each_payment_in_one_shard() {
    let (first, mut second) = Node::pair();
    let mut paid = pay(&first, "1 3000");
    until_status(&second, "transactions", |count| count == 3000).await;
    let nodes = network(&[&second, &first]).with_patience(Duration::ZERO);
    let mut workers = [0, 1, 2, 3].map(|index| (index, None, BTreeSet::new()));
    for _ in 0..2 {
        for (index, after, booked) in &mut workers {
            let shard = Some(Shard { index: *index, count: 4, by_key: false });
            let options =
                FollowOptions { after: after.take(), shard, binary: true, bodies: true, ..Default::default() };
            let owed = BTreeSet::from_iter(paid.iter().copied().filter(|id| id.sample_number() % 4 == *index));
            let mut follower = nodes.follow(options);
            let work = async {
                while !booked.is_superset(&owed) {
                    for arrival in follower.next().await.into_iter().flatten().flatten() {
                        booked.insert(arrival.id);
                        *after = Some(arrival.position);
                    }
                }
            };
            timeout(DEADLINE, work).await.unwrap();
            assert_eq!(*booked, owed);
        }
        second.kill();
        paid.extend(pay(&first, "3001 4000"));
    }
}

#[test]
fn the_shards_of_watch_add_up_to_the_whole() {
    let node = Node::start("");
    pay(&node, "1 2000");
    succeed(
        &node,
        "for i in 0 1 2; do tidewire watch --no-follow -f lines --shard $i/3; done | sort -n | cmp - <(seq 2000)",
    );
    let (status, _, errors) = shell(&node.api(), "tidewire watch --keys <(echo 00ff)");
    assert!(status == 1 && errors.contains("gives no keys"), "{errors}");
}

#[tokio::test]
async fn a_lookup_passes_over_a_node_that_cannot_tell() {
    let (cut_off, node) = (Node::start("--seed 127.0.0.1:1"), Node::start(""));
    let mut ids = Vec::from_iter(pay(&node, "1 1500"));
    let (held, absent) = (ids[0], TransactionId { hash: [0; 32], ..ids[0] });
    ids.push(absent);
    let found = network(&[&cut_off, &node]).look_up(&ids, false).await.unwrap();
    assert!(found[..1500].iter().all(|it| it.state == LookupState::Held) && found[1500].state == LookupState::Absent);

    assert_eq!(succeed(&node, &format!("echo {held} | tidewire lookup --peers")), format!("{held} held 0/0\n"));
    for (node, status, word) in [(&node, 1, "absent"), (&cut_off, 3, "unknown")] {
        let outcome = shell(&node.api(), &format!("tidewire lookup -q --patience 0s {absent}"));
        assert_eq!(outcome, (status, format!("{absent} {word}\n"), String::new()));
    }
}
