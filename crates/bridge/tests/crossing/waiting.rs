//! Payments that cannot cross at once, in either direction.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tidewire_bridge::{Payment, envelope, legacy, stand_in};
use tidewire_client::Answer;
use tidewire_transaction::{Lifetime, Transaction};
use tokio::time::{sleep, timeout};

use crate::networks::{DEADLINE, now_ms, read_until_all, until};
use crate::troubles::{Clock, Crossing, client_of, listen, payment, start_node, start_node_with_seeds};

/// Each of the chain has no room to name its parent, and so waits for the answer to that. At one a second it would be too late.
#[tokio::test]
async fn a_chain_that_crosses_one_by_one_does_not_wait_for_the_many_that_are_held_behind_it() {
    let (node, _folder) = start_node(&Arc::default());
    let link = |parent: &Payment| Payment::new(now_ms(), &[parent.id()], &[0; 65_450]);
    let mut backlog: Vec<_> = std::iter::successors(Some(payment(b"first")), link).take(100).collect();
    let last = backlog[99].id();
    backlog.extend((0..1500_u32).map(|serial| Payment::new(now_ms(), &[last], &serial.to_be_bytes()).unwrap()));
    let crossing = Crossing::start(&node, |_, _| false, &backlog).await;
    let has_all = async || (crossing.client().status().await.ok()?.transactions == 1600).then_some(());
    until("all have crossed", has_all).await;
}

/// By the bridge's clock they are punctual for half a minute more, and the node does not take their own time.
#[tokio::test]
async fn payments_that_wait_for_a_stamp_hold_up_no_others() {
    let (node, _folder) = start_node(&Arc::new(Clock { ahead_ms: 100_000.into() }));
    let waits = |serial: u32| Payment::new(now_ms() - 21_000, &[], &serial.to_be_bytes()).unwrap();
    let ahead = Payment::new(now_ms() + 40_000, &[], b"dated ahead").unwrap();
    let backlog: Vec<_> = (0..1500).map(waits).chain([ahead.clone()]).collect();
    let crossing = Crossing::start(&node, |_, _| false, &backlog).await;
    crossing.carrier_of(&ahead).await;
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
    envelope(payment, &parents, now_ms(), Lifetime::default().ttl_ms).unwrap()
}

#[tokio::test]
async fn one_that_comes_before_a_parent_that_it_could_not_name_reaches_the_legacy_node_with_its_descendants() {
    let ((node, _folder), parent) = (start_node(&Arc::default()), payment(b"parent"));
    // To fetch them one by one would never catch up.
    let crossing = Crossing::start(&node, |request, _| request.starts_with("GET /v1/transactions/"), &[]).await;
    let child = Payment::new(now_ms(), &[parent.id()], &[0; 65_470]).unwrap();
    let grandchild = Payment::new(now_ms(), &[child.id()], b"grandchild").unwrap();
    let early = wrap(&child, &[wrap(&parent, &[])]);
    submit(&crossing, &[early.clone(), wrap(&grandchild, &[early]), wrap(&parent, &[])]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    read_until_all(reader, &[grandchild]).await;
}

/// As from a wallet whose node was cut off for that long.
#[tokio::test]
async fn one_that_is_over_half_a_ttl_old_does_not_keep_its_descendants_from_the_legacy_node() {
    let (folder, late) = (tempfile::tempdir().unwrap(), Payment::new(now_ms() - 4_000_000, &[], b"late").unwrap());
    let config = tidewire_node::Config { listen: None, ..tidewire_node::Config::local(folder.path()) };
    let carrier = Transaction::new(late.time_ms(), &[], late.bytes()).unwrap();
    let limits = tidewire_store::Config { max_size: config.max_pool_size, lifetime: config.relay.lifetime };
    let pool = tidewire_store::Store::open(&folder.path().join(tidewire_node::POOL_FOLDER), limits, 0);
    pool.unwrap().insert(&carrier, now_ms() - 60_000);
    // A process that another test is just starting shares the lock on the folder for a moment.
    let node = until("the node has started", async || tidewire_node::Node::start(config.clone()).ok()).await;
    let (crossing, child) =
        (Crossing::start(&node, |_, _| false, &[]).await, Payment::new(now_ms(), &[late.id()], b"").unwrap());
    submit(&crossing, &[wrap(&child, &[carrier])]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    read_until_all(reader, &[child]).await;
}

#[tokio::test]
async fn one_that_another_bridge_would_stamp_later_goes_to_the_legacy_node_only_once_it_has_had_time_to_spread() {
    let ((node, _folder), late) = (start_node(&Arc::default()), Payment::new(now_ms() - 65_000, &[], b"late").unwrap());
    let (child, stranger) = (Payment::new(now_ms(), &[late.id()], b"child").unwrap(), payment(b"stranger"));
    let carrier = Transaction::new(late.time_ms(), &[], late.bytes()).unwrap();
    let crossing = Crossing::start(&node, |_, _| false, &[]).await;
    crossing.let_it_work().await;
    submit(&crossing, &[carrier.clone(), wrap(&child, &[carrier]), wrap(&stranger, &[])]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    assert!(read_until_all(reader, std::slice::from_ref(&child)).await == [stranger, late, child]);
}

#[tokio::test]
async fn the_time_for_which_its_node_was_cut_off_does_not_count_as_that() {
    let (clock, late) = (Arc::<Clock>::default(), Payment::new(now_ms() - 65_000, &[], b"late").unwrap());
    let seed_folder = tempfile::tempdir().unwrap();
    let seed = tidewire_node::Node::start(tidewire_node::Config::local(seed_folder.path())).unwrap();
    let (node, _folder) = start_node_with_seeds(&clock, &[&seed.listen_address().unwrap().to_string()]);
    until("it has been told the time", async || client_of(&node).status().await.ok()?.clock_ahead_ms).await;
    drop(seed);
    let (stranger, carrier) = (payment(b"stranger"), Transaction::new(late.time_ms(), &[], late.bytes()).unwrap());
    for envelope in [carrier, wrap(&stranger, &[])].map(|it| [it]) {
        let is_accepted = async || {
            matches!(client_of(&node).submit_batch(&envelope).await.ok()?[0], Answer::Accepted { .. }).then_some(())
        };
        until("it is accepted", is_accepted).await;
    }
    clock.ahead_ms.store(20_000, SeqCst);
    let crossing = Crossing::start(&node, |_, _| false, &[]).await;
    let (reader, _writer) = legacy::dial(&crossing.legacy).await.unwrap();
    assert!(read_until_all(reader, std::slice::from_ref(&late)).await == [stranger, late]);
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

/// W183. The node is ready throughout, as one with a peer on its side of a cut would be.
#[tokio::test]
async fn a_late_payment_gets_time_to_spread_once_a_legacy_link_that_was_cut_is_back() {
    let ((node, _folder), (listener, address)) = (start_node(&Arc::default()), listen().await);
    let (late, punctual) = (Payment::new(now_ms() - 65_000, &[], b"late").unwrap(), payment(b"punctual"));
    let envelopes = [&late, &punctual].map(|it| Transaction::new(it.time_ms(), &[], it.bytes()).unwrap());
    let crossing = Crossing::start_between(&node, |_, _| false, address.clone()).await;
    let hang_up = async { while listener.accept().await.is_ok() {} };
    let cut = async {
        for envelope in &envelopes {
            let submit =
                async || matches!(crossing.client().submit(envelope).await, Ok(Answer::Accepted { .. })).then_some(());
            until("it is accepted", submit).await;
        }
        sleep(Duration::from_secs(16)).await;
    };
    tokio::select! { () = hang_up => {}, () = cut => {} }
    tokio::spawn(stand_in::run(listener, Vec::new()));
    let (reader, _writer) = legacy::dial(&address).await.unwrap();
    assert!(read_until_all(reader, std::slice::from_ref(&punctual)).await == [punctual]);
}
