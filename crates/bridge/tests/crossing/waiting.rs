//! Payments that cannot cross at once, in either direction.

use std::sync::Arc;
use tidewire::{Refusal, Validator};
use tidewire_bridge::{Payment, envelope, legacy};
use tidewire_client::Answer;
use tidewire_node::{Config, Node};
use tidewire_transaction::{Lifetime, Transaction};
use tokio::time::timeout;

use crate::networks::{DEADLINE, now_ms, read_until_all, until};
use crate::troubles::{Clock, Crossing, config_in, listen, payment, start_node, trickle};

/// The node takes none of the 1,500 from a client.
#[tokio::test]
async fn payments_that_are_late_by_the_nodes_clock_cross_and_hold_up_no_others() {
    let (node, _folder) = start_node(&Arc::new(Clock { ahead_ms: 100_000.into() }));
    let late = |serial: u32| Payment::new(now_ms() - 21_000, &[], &serial.to_be_bytes()).unwrap();
    let ahead = Payment::new(now_ms() + 40_000, &[], b"dated ahead").unwrap();
    let backlog: Vec<_> = (0..1500).map(late).chain([ahead.clone()]).collect();
    let crossing = Crossing::start(&node, |_, _| false, &backlog).await;
    crossing.carrier_of(&ahead).await;
    assert_eq!(crossing.client().status().await.unwrap().transactions, 1501);
}

/// N49. This legacy node breaks its limits.
#[tokio::test]
async fn the_descendants_of_a_payment_that_cannot_cross_are_held_back() {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    let (large, stranger) = (payment(&[0; 70_000]), payment(b"stranger"));
    let child = Payment::new(now_ms(), &[large.id()], b"child").unwrap();
    let grandchild = Payment::new(now_ms(), &[child.id()], b"grandchild").unwrap();
    tokio::spawn(trickle(listener, vec![large, child, grandchild, stranger.clone()], || {}));
    let crossing = Crossing::start_between(&node, |_, _| false, legacy).await;
    crossing.carrier_of(&stranger).await;
    assert_eq!(crossing.client().status().await.unwrap().transactions, 1);
}

#[tokio::test]
async fn so_are_those_of_one_that_the_validity_rule_refuses() {
    #[derive(Debug)]
    struct NoSpam;
    impl Validator for NoSpam {
        fn name(&self) -> &str {
            "no-spam"
        }

        fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
            if transaction.payload().ends_with(b"spam") { Err(Refusal::new("spam")) } else { Ok(()) }
        }
    }
    let (folder, spam) = (tempfile::tempdir().unwrap(), payment(b"spam"));
    let config = Config { listen: None, validator: Some(Arc::new(NoSpam)), ..config_in(folder.path()) };
    let (node, child) = (Node::start(config).unwrap(), Payment::new(now_ms(), &[spam.id()], b"child").unwrap());
    let crossing = Crossing::start(&node, |_, _| false, &[spam, child.clone()]).await;
    crossing.let_it_work().await;
    let (grandchild, stranger) = (Payment::new(now_ms(), &[child.id()], b"grandchild").unwrap(), payment(b"stranger"));
    crossing.pay_on_legacy(&[grandchild, stranger.clone()]).await;
    crossing.carrier_of(&stranger).await;
    crossing.let_it_work().await;
    assert_eq!(crossing.client().status().await.unwrap().transactions, 1);
}

async fn submit(crossing: &Crossing, transactions: &[Transaction]) {
    let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted { .. });
    let submit =
        async || crossing.client().submit_batch(transactions).await.ok()?.iter().all(is_accepted).then_some(());
    until("they are accepted", submit).await;
}

fn wrap(payment: &Payment, parents: &[Transaction]) -> Transaction {
    let parents: Vec<_> = parents.iter().map(|parent| *parent.id()).collect();
    envelope(payment, &parents, Lifetime::default().ttl_ms).unwrap()
}

/// As from a wallet whose node was cut off for that long.
#[tokio::test]
async fn one_that_is_over_half_a_ttl_old_does_not_keep_its_descendants_from_the_legacy_node() {
    let (folder, late) = (tempfile::tempdir().unwrap(), Payment::new(now_ms() - 4_000_000, &[], b"late").unwrap());
    let config = Config { listen: None, ..config_in(folder.path()) };
    let carrier = Transaction::new(late.time_ms(), &[], late.bytes()).unwrap();
    let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
    let pool = tidewire_store::Store::open(&folder.path().join(tidewire_node::POOL_FOLDER), limits, 0);
    pool.unwrap().insert(&carrier, now_ms() - 60_000);
    // A process that another test is just starting shares the lock on the folder for a moment.
    let node = until("the node has started", async || Node::start(config.clone()).ok()).await;
    let (crossing, child) =
        (Crossing::start(&node, |_, _| false, &[]).await, Payment::new(now_ms(), &[late.id()], b"").unwrap());
    submit(&crossing, &[wrap(&child, &[carrier])]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    read_until_all(reader, &[child]).await;
}

#[tokio::test]
async fn one_that_another_bridge_would_stamp_otherwise_goes_to_the_legacy_node_only_once_it_has_had_time_to_spread() {
    let ((node, _folder), late) = (start_node(&Arc::default()), Payment::new(now_ms() - 65_000, &[], b"late").unwrap());
    let (child, stranger) = (Payment::new(now_ms(), &[late.id()], b"child").unwrap(), payment(b"stranger"));
    let carrier = Transaction::new(late.time_ms() + 120_000, &[], late.bytes()).unwrap();
    let crossing = Crossing::start(&node, |_, _| false, &[]).await;
    crossing.let_it_work().await;
    submit(&crossing, &[carrier.clone(), wrap(&child, &[carrier]), wrap(&stranger, &[])]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    assert!(read_until_all(reader, std::slice::from_ref(&child)).await == [stranger, late, child]);
}

/// W170. No envelope can be held for as long as such a payment may cross, and no bridge can make it another yet.
#[tokio::test]
async fn a_child_names_a_parent_that_is_dated_hours_ahead_which_leaves_only_once_it_has_spread() {
    let ((node, _folder), began_ms) = (start_node(&Arc::default()), now_ms());
    let parent = Payment::new(began_ms + 7_200_000, &[], b"dated ahead").unwrap();
    let [first, second] = [b"1", b"2"].map(|it| Payment::new(began_ms, &[parent.id()], it).unwrap());
    let envelope = Transaction::new(began_ms, &[], parent.bytes()).unwrap();
    let crossing = Crossing::start(&node, |_, _| false, &[]).await;
    let family = [envelope.clone(), Transaction::new(began_ms, &[*envelope.id()], first.bytes()).unwrap()];
    let is_accepted = |answer: &Answer| matches!(answer, Answer::Accepted { .. });
    let submit = async || crossing.client().submit_batch(&family).await.ok()?.iter().all(is_accepted).then_some(());
    until("they are accepted", submit).await;
    let (mut reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    assert_eq!(timeout(DEADLINE, reader.receive()).await.unwrap().unwrap(), parent);
    assert!(now_ms() >= began_ms + 4_900, "it has left at once");
    crossing.pay_on_legacy(std::slice::from_ref(&second)).await;
    assert!(crossing.carrier_of(&second).await.parents().eq([*envelope.id()]));
}
