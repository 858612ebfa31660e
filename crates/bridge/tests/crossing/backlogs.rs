//! What a bridge does with a legacy pool that is large or old, as after a start.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tidewire_bridge::{Payment, envelope, legacy};
use tidewire_node::{Config, Node};
use tidewire_transaction::{Lifetime, Transaction};
use tokio::net::TcpStream;

use crate::MINUTE_MS;
use crate::networks::{now_ms, until};
use crate::troubles::{Crossing, client_of, config_in, listen, payment, start_node};

/// Each is the child of the one before it, and is dated so many minutes from now.
fn chain<const N: usize>(minutes: [i64; N]) -> [Payment; N] {
    let mut parent = None;
    minutes.map(|minutes| {
        let time_ms = now_ms().strict_add_signed(minutes * MINUTE_MS as i64);
        let payment = Payment::new(time_ms, parent.as_slice(), b"").unwrap();
        parent = Some(payment.id());
        payment
    })
}

/// What a bridge that was there all along has made of the last of a chain.
fn last_envelope(chain: &[Payment]) -> Transaction {
    let wrap = |parent: Option<Transaction>, payment| {
        envelope(payment, parent.map(|it| *it.id()).as_slice(), Lifetime::default().ttl_ms).ok()
    };
    chain.iter().fold(None, wrap).unwrap()
}

/// A link of a legacy node that may have forgotten the parents of what it holds.
async fn hand_over(link: TcpStream, pool: Vec<Payment>) -> anyhow::Result<()> {
    let (mut reader, mut writer) = legacy::link(link)?;
    writer.send(&pool).await?;
    loop {
        reader.receive().await?;
    }
}

/// A listing takes two round trips to the node's slowest peer.
#[tokio::test]
async fn a_backlog_takes_no_listing_for_each_batch_whether_or_not_it_has_crossed() {
    let (node, _folder) = start_node(&Arc::default());
    let mut backlog: Vec<_> = (0..60_000_u32).map(|serial| payment(&serial.to_be_bytes())).collect();
    for run in [b"first", b"again"] {
        backlog.push(payment(run));
        let listings = Arc::new(AtomicU64::new(0));
        let counter = listings.clone();
        let counts = move |request: &str, _| {
            counter.fetch_add(request.contains("follow=false").into(), SeqCst);
            false
        };
        let client = Crossing::start(&node, counts, &backlog).await.client();
        let has_all = async || (client.status().await.ok()?.transactions == backlog.len() as u64).then_some(());
        until("all have crossed", has_all).await;
        assert!(listings.load(SeqCst) < 40, "{listings:?} listings");
    }
}

/// The payer's clock is 50 minutes behind, and the bridges were down for as long.
#[tokio::test]
async fn an_outage_and_a_slow_clock_have_an_hour_each() {
    let ((node, _folder), chain) = (start_node(&Arc::default()), chain([-100, -50]));
    let crossing = Crossing::start(&node, |_, _| false, &chain).await;
    assert_eq!(crossing.carrier_of(&chain[1]).await.id(), last_envelope(&chain).id());
    crossing.carrier_of(&chain[0]).await;
}

#[tokio::test]
async fn a_chain_whose_beginning_has_expired_gets_the_bytes_that_it_would_have_had_before() {
    let ((node, _folder), chain) = (start_node(&Arc::default()), chain([-200, -130, -30, 0]));
    let crossing = Crossing::start(&node, |_, _| false, &chain).await;
    assert_eq!(crossing.carrier_of(&chain[3]).await.id(), last_envelope(&chain).id());
    assert_eq!(crossing.client().status().await.unwrap().transactions, 2);
}

/// That one does not know the parent, or is of 0.2.0.
#[tokio::test]
async fn unless_another_bridge_has_begun_it_elsewhere_meanwhile() {
    for chain in [chain([-130, -30]), chain([-70, -30])] {
        let ((node, _folder), marker) = (start_node(&Arc::default()), self::chain([-70]));
        let child = Payment::new(now_ms(), &[chain[1].id(), marker[0].id()], b"").unwrap();
        let stranger = payment(b"stranger");
        let backlog = [&chain[..], &marker, &[child.clone(), stranger.clone()]].concat();
        let (crossing, others) = (Crossing::start(&node, |_, _| false, &backlog).await, last_envelope(&chain[1..]));
        crossing.carrier_of(&stranger).await;
        crossing.client().import(std::slice::from_ref(&others), false).await.unwrap();
        assert_eq!(crossing.carrier_of(&child).await.parents().next(), Some(*others.id()));
    }
}

/// The whole chain has the first payer's stamp, which is too far ahead to be trusted until the bridge has made it too.
#[tokio::test]
async fn a_chain_through_two_wrong_clocks_is_not_wrapped_anew() {
    let ((node, _folder), chain) = (start_node(&Arc::default()), chain([20, -65, -25, 0]));
    let crossed = [1, 2, 3].map(|length| last_envelope(&chain[..length]));
    client_of(&node).import(&crossed, false).await.unwrap();
    let crossing = Crossing::start(&node, |_, _| false, &chain).await;
    assert_eq!(crossing.carrier_of(&chain[3]).await.id(), last_envelope(&chain).id());
    assert_eq!(crossing.client().status().await.unwrap().transactions, 4);
}

/// A wallet made the parent's envelope, so it cannot be worked out again.
#[tokio::test]
async fn a_late_child_names_a_parent_that_the_bridge_has_seen_expire() {
    let folder = tempfile::tempdir().unwrap();
    let mut config = Config { listen: None, ..config_in(folder.path()) };
    config.relay.lifetime = Lifetime { ttl_ms: 20_000, max_clock_error_ms: 2000 };
    let node = Node::start(config).unwrap();
    let (crossing, parent) = (Crossing::start(&node, |_, _| false, &[]).await, payment(b"parent"));
    let carrier = [Transaction::new(parent.time_ms() + 1, &[], parent.bytes()).unwrap()];
    crossing.let_it_work().await;
    crossing.client().import(&carrier, false).await.unwrap();
    until("it has expired", async || (now_ms() > parent.time_ms() + 22_100).then_some(())).await;
    let child = Payment::new(parent.time_ms() + 20_000, &[parent.id()], b"child").unwrap();
    crossing.pay_on_legacy(std::slice::from_ref(&child)).await;
    assert!(crossing.carrier_of(&child).await.parents().eq([*carrier[0].id()]));
}

#[tokio::test]
async fn a_chain_that_is_older_than_the_legacy_pool_is_begun_at_a_round_time() {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    let forgotten = Payment::new(now_ms() - 120 * MINUTE_MS, &[], b"");
    let next = |parent: &Payment| Payment::new(parent.time_ms() + 1000, &[parent.id()], b"");
    let chain: Vec<_> = std::iter::successors(forgotten, next).skip(1).take(400).collect();
    let pool = chain.clone();
    tokio::spawn(async move {
        while let Ok((link, _)) = listener.accept().await {
            tokio::spawn(hand_over(link, pool.clone()));
        }
    });
    let crossing = Crossing::start_between(&node, |_, _| false, legacy).await;
    crossing.carrier_of(&chain[399]).await;
    let passed_over = 400 - crossing.client().status().await.unwrap().transactions as usize;
    assert!(passed_over > 100 && chain[passed_over].time_ms() % 112_500 < 1000, "{passed_over} were passed over");
}

#[tokio::test]
async fn a_bridge_that_has_had_a_second_link_starts_over_without_one() {
    let ((node, _folder), (listener, legacy)) = (start_node(&Arc::default()), listen().await);
    let [before, after] = [b"1", b"2"].map(|terms| [payment(terms)]);
    let crossing = Crossing::start_between(&node, |_, _| false, legacy).await;
    let first = listener.accept().await.unwrap();
    hand_over(listener.accept().await.unwrap().0, before.into()).await.unwrap_err();
    drop(first);
    let (_reader, mut writer) = legacy::link(listener.accept().await.unwrap().0).unwrap();
    let refuse = async { while listener.accept().await.is_ok() {} };
    tokio::time::timeout(Duration::from_secs(8), refuse).await.unwrap_err();
    writer.send(&after).await.unwrap();
    crossing.carrier_of(&after[0]).await;
}
