//! Nodes whose clocks are hours out, and the clients that use them.

use std::time::{Duration, Instant};
use tidewire_client::{Answer, SubmitError, Transaction};
use tokio::time::sleep;

use crate::node::{HOUR_MS, Node, network, until_status};
use crate::submitting::{fill, holds};

/// Stamps by the node's clock without checking it, as another client may.
async fn submit_by_its_clock(node: &Node) -> Answer {
    let time_ms = node.client().status().await.unwrap().time_ms;
    node.client().submit(&Transaction::new(time_ms, &[], b"payment").unwrap()).await.unwrap()
}

fn blames_the_clock(answer: &Answer) -> bool {
    matches!(answer, Answer::Busy { detail } if detail.contains("clock"))
}

/// Stops it, and leaves it unable to tell a step of its clock from a downtime.
fn reboot(node: &mut Node) {
    node.kill();
    for name in ["state", "state.tidewire-copy"] {
        let text = std::fs::read_to_string(node.folder().join(name)).unwrap();
        let rest = text.split_once('\n').unwrap().1.trim_end_matches(' ').replace("\nuptime ", "\nuptime another-");
        std::fs::write(node.folder().join(name), format!("crc32 {:08x}\n{rest}", crc32fast::hash(rest.as_bytes())))
            .unwrap();
    }
}

#[tokio::test]
async fn a_start_hours_ahead_deletes_nothing_from_a_full_pool() {
    let mut node = Node::start("--max-pool-size 4MiB");
    fill(&node).await;
    let held = node.client().status().await.unwrap().transactions;
    // The second start must not take the first one's word for the time.
    for _ in 0..2 {
        reboot(&mut node);
        node.restart_with_clock_error(8 * HOUR_MS);
        sleep(Duration::from_millis(1500)).await;
    }
    node.restart();
    assert_eq!(node.client().status().await.unwrap().transactions, held);
}

/// Its peers' word against its own clock is a dispute, which only that clock can end.
#[tokio::test]
async fn a_node_that_starts_hours_ahead_relays_what_it_accepted_and_serves_it_once_its_clock_is_put_right() {
    let [mut first, mut second] = [(); 2].map(|()| Node::absent("--listen {ip}:17400 --no-discovery"));
    let mut node = Node::absent(&format!("--seed {} --seed {}", first.address(), second.address())).once_told();
    node.restart();
    let id = network(&[&node]).submit(&[], b"payment").await.unwrap().id;
    reboot(&mut node);
    node.restart_with_clock_error(8 * HOUR_MS);
    first.restart();
    until_status(&first, "transactions", |count| count == 1).await;
    assert!(node.client().transaction(&id).await.is_err_and(|error| error.to_string().contains("in dispute")));
    second.restart();
    until_status(&second, "transactions", |count| count == 1).await;
    // A peer can fetch before the node has had its first answer, which tells the time.
    until_status(&node, "links", |links| (0..2).all(|link| links[link]["round_trip_ms"].is_number())).await;
    assert!(node.client().transaction(&id).await.is_err_and(|error| error.to_string().contains("in dispute")));
    assert!(blames_the_clock(&submit_by_its_clock(&node).await));
    node.restart();
    until_status(&node, "caught_up", |caught_up| caught_up == true).await;
    assert!(holds(&node, &id).await);
}

/// T181.
#[tokio::test(flavor = "multi_thread")]
async fn a_wait_for_what_is_admitted_during_a_dispute_lasts_its_time() {
    let mut listener = Node::absent("--listen {ip}:17400 --no-discovery");
    let mut ahead = Node::absent(&format!("--seed {}", listener.address())).once_told();
    ahead.restart();
    let id = network(&[&ahead]).submit(&[], b"payment").await.unwrap().id;
    reboot(&mut ahead);
    listener.restart();
    let (client, wait, began) = (listener.client(), Duration::from_secs(5), Instant::now());
    let waiter = tokio::spawn(async move { (client.wait_for(&id, wait).await, began.elapsed()) });
    ahead.restart_with_clock_error(8 * HOUR_MS);
    let (answer, took) = waiter.await.unwrap();
    assert!(answer.is_err() && took >= wait, "{answer:?} after {took:?}");
    until_status(&listener, "transactions", |count| count == 1).await;
}

#[tokio::test]
async fn a_node_whose_only_peer_is_inbound_stops_accepting_by_a_clock_that_is_hours_behind() {
    let mut node = Node::absent("--listen {ip}:17400");
    node.restart_with_clock_error(-3 * HOUR_MS);
    let _peer = Node::start(&format!("--seed {}", node.address()));
    until_status(&node, "busy", |reason| reason.as_str().is_some_and(|reason| reason.contains("clock"))).await;
    assert!(blames_the_clock(&submit_by_its_clock(&node).await));
}

/// The sleep is the downtime. A slow machine only makes it longer.
#[tokio::test]
async fn a_stranger_revives_nothing_at_a_node_that_knows_how_long_it_was_down() {
    let lifetime = "--ttl 4s --max-clock-error 2s";
    let mut node = Node::start(&format!("--listen {{ip}}:17400 {lifetime}"));
    let id = network(&[&node]).submit(&[], b"payment").await.unwrap().id;
    node.stop();
    sleep(Duration::from_secs(12)).await;
    node.restart();
    let mut stranger = Node::absent(&format!("--seed {} {lifetime}", node.address()));
    stranger.restart_with_clock_error(-HOUR_MS);
    until_status(&node, "busy", |reason| reason.as_str().is_some_and(|reason| reason.contains("clock"))).await;
    for _ in 0..20 {
        assert!(!matches!(node.client().transaction(&id).await, Ok(Some(_))), "it has been revived");
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn a_node_that_is_alone_knows_from_its_folder_that_its_clock_is_behind() {
    let mut node = Node::absent("");
    node.restart_with_clock_error(0);
    let id = network(&[&node]).submit(&[], b"earlier").await.unwrap().id;
    node.restart_with_clock_error(-3 * HOUR_MS);
    assert!(holds(&node, &id).await && blames_the_clock(&submit_by_its_clock(&node).await));
}

#[tokio::test]
async fn what_a_correction_expires_is_counted() {
    let mut node = Node::absent("--listen {ip}:17400");
    node.restart_with_clock_error(-3 * HOUR_MS);
    while !matches!(submit_by_its_clock(&node).await, Answer::Accepted { .. }) {}
    let held = node.client().status().await.unwrap().transactions;
    reboot(&mut node);
    node.restart();
    let expected = format!("tidewire_clock_expired_transactions_total {held}");
    let _peer = Node::start(&format!("--seed {}", node.address()));
    until_status(&node, "transactions", |count| count == 0).await;
    assert!(node.client().metrics().await.unwrap().lines().any(|line| line == expected));
}

#[tokio::test]
async fn a_client_does_not_stamp_by_a_clock_that_only_its_node_believes() {
    let (mut wrong, right) = (Node::absent(""), Node::start(""));
    wrong.restart_with_clock_error(-3 * HOUR_MS);
    let outcome = network(&[&wrong]).with_patience(Duration::ZERO).submit(&[], b"payment").await;
    assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { sent, .. }) if sent.is_empty()), "{outcome:?}");
    let receipt = network(&[&wrong, &right]).submit(&[], b"payment").await.unwrap();
    assert!(holds(&right, &receipt.id).await);
}

#[tokio::test]
async fn a_client_does_not_pay_again_on_the_word_of_a_clock_that_is_ahead() {
    let (mut right, mut fast) = (Node::start(""), Node::absent(""));
    fast.restart_with_clock_error(HOUR_MS);
    let network = network(&[&right, &fast]);
    network.wrap(&[], b"reads the clock").await.unwrap();
    right.kill();
    let outcome = network.with_patience(Duration::from_secs(2)).submit(&[], b"payment").await;
    assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { sent, .. }) if sent.len() == 1), "{outcome:?}");
}

/// L10. The machine's clock stands for one that is three hours behind.
async fn correct_the_only_clock() -> (Node, tidewire_client::TransactionId) {
    let mut node = Node::start("--listen {ip}:17400");
    let id = network(&[&node]).submit(&[], b"payment").await.unwrap().id;
    reboot(&mut node);
    node.restart_with_clock_error(3 * HOUR_MS);
    (node, id)
}

#[tokio::test]
async fn a_payment_outlasts_the_correction_of_the_only_clock_that_its_node_and_its_client_had() {
    let (node, id) = correct_the_only_clock().await;
    assert!(holds(&node, &id).await);
}

/// To all three this is exactly a right clock and three hours of downtime, after which the payment must be gone.
/// A known issue: `journal/bugs/open/L10-one-wrong-clock.md`.
#[tokio::test]
#[should_panic(expected = "the payment has not spread")]
async fn and_should_reach_the_first_peer_of_that_node() {
    let (node, id) = correct_the_only_clock().await;
    let mut peer = Node::absent(&format!("--seed {}", node.address()));
    peer.restart_with_clock_error(3 * HOUR_MS);
    until_status(&peer, "partial", |partial| partial == false).await;
    assert!(matches!(peer.client().transaction(&id).await, Ok(Some(_))), "the payment has not spread");
}
