use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewire_client::{
    Answer, Client, Error, Network, Receipt, Setback, Submission, SubmitError, SubmitOptions, Transaction,
    TransactionId,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::node::{DEADLINE, HOUR_MS, Node, network};

/// Submits until the node says that its pool is full.
pub async fn fill(node: &Node) {
    for number in 0..10_000u32 {
        let filler = network(&[node]).wrap(&[], &number.to_be_bytes().repeat(15_000)).await.unwrap();
        if matches!(node.client().submit(&filler).await.unwrap(), Answer::Busy { .. }) {
            // The refusal has the same words for a slow disk. The status tells them apart.
            let reason = node.client().status_json().await.unwrap()["busy"].take();
            if reason.as_str().is_some_and(|reason| reason.contains("largest size")) {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }
    panic!("the node never filled up");
}

pub async fn holds(node: &Node, id: &TransactionId) -> bool {
    node.client().transaction(id).await.unwrap().is_some()
}

#[tokio::test]
async fn stamps_follow_the_parents_and_a_nodes_clock_that_its_peers_confirm() {
    let (_peer, node) = Node::pair_with_clock_error(-HOUR_MS).await;
    let network = network(&[&node]);
    let first = network.submit(&[], b"first").await.unwrap();
    assert_eq!(first.superseded, []);

    let early = Transaction::new(first.id.created_ms + 100_000, &[], b"stamped ahead").unwrap();
    network.submit_transaction(&early).await.unwrap();
    let child = network.submit(&[first.id, *early.id()], b"child").await.unwrap();
    assert_eq!(child.id.created_ms, early.id().created_ms);
}

#[tokio::test]
async fn a_submission_passes_over_the_dead_the_frozen_and_the_full() {
    let [mut dead, frozen, full, sound] = ["", "", "--max-pool-size 4MiB", ""].map(Node::start);
    fill(&full).await;
    let network = network(&[&dead, &frozen, &full, &sound]);
    network.submit(&[], b"before").await.unwrap();
    dead.kill();
    frozen.freeze();

    let receipt = network.submit(&[], b"after").await.unwrap();
    assert!(holds(&sound, &receipt.id).await && receipt.superseded.is_empty());
    assert_eq!(network.transaction(&receipt.id).await.unwrap().unwrap().payload(), b"after");
}

#[tokio::test]
async fn a_full_node_is_tried_until_expiry_makes_room() {
    let node = Node::start("--max-pool-size 4MiB --ttl 4s --max-clock-error 4s");
    fill(&node).await;
    let receipt = network(&[&node]).submit(&[], b"patient").await.unwrap();
    assert!(holds(&node, &receipt.id).await);
}

#[tokio::test]
async fn a_child_is_sent_again_until_its_parent_has_come() {
    let node = Node::start("");
    let network = network(&[&node]);
    let parent = network.wrap(&[], b"parent").await.unwrap();
    let late_parent = async {
        let has_refused = |line: &str| line.contains("missing_parents") && line.ends_with(" 1");
        while !node.client().metrics().await.unwrap().lines().any(has_refused) {
            sleep(Duration::from_millis(50)).await;
        }
        network.submit_transaction(&parent).await
    };
    let parents = [*parent.id()];
    let (child, _) = tokio::try_join!(network.submit(&parents, b"child"), late_parent).unwrap();
    assert!(holds(&node, &child.id).await && child.superseded.is_empty());
}

#[tokio::test]
async fn a_stamp_that_grows_too_old_is_replaced_and_owned_up_to() {
    let node = Node::start("--max-clock-error 2s");
    let network = network(&[&node]);
    network.submit(&[], b"reads the clock").await.unwrap();
    node.freeze();
    let thaw = async {
        sleep(Duration::from_secs(3)).await;
        node.thaw();
    };
    let (receipt, ()) = tokio::join!(biased; network.submit(&[], b"payment"), thaw);
    let receipt = receipt.unwrap();
    assert_eq!(network.transaction(&receipt.id).await.unwrap().unwrap().payload(), b"payment");
    assert!(receipt.superseded[0].created_ms + 2000 < receipt.id.created_ms);
}

#[tokio::test]
async fn no_second_envelope_is_made_while_the_first_may_be_accepted() {
    let full = Node::start("--max-pool-size 4MiB");
    fill(&full).await;
    let (_fast_peer, mut fast) = Node::pair_with_clock_error(HOUR_MS).await;
    let began = Instant::now();
    loop {
        let outcome = network(&[&full, &fast]).with_patience(Duration::from_secs(4)).submit(&[], b"payment").await;
        let Err(SubmitError::Unconfirmed { sent, why }) = outcome else { panic!("{outcome:?}") };
        assert_eq!(sent.len(), 1);
        match why.setbacks[..] {
            [(_, Setback::Busy(_)), (_, Setback::Clock { .. })] => break,
            // A node that has been held up does not say `clock` until it has caught up again.
            [(_, Setback::Busy(_)), (_, Setback::Busy(_))] if began.elapsed() < DEADLINE => {}
            _ => panic!("{why}"),
        }
    }

    // A stamp that is ahead of the only node left has not grown too old either.
    let (_slow_peer, slow) = Node::pair_with_clock_error(-HOUR_MS).await;
    let network = network(&[&fast, &slow]);
    network.wrap(&[], b"reads the clock").await.unwrap();
    fast.kill();
    let outcome = network.with_patience(Duration::from_secs(2)).submit(&[], b"payment").await;
    assert!(matches!(&outcome, Err(SubmitError::Unconfirmed { sent, .. }) if sent.len() == 1), "{outcome:?}");
}

#[tokio::test]
async fn an_old_transaction_is_confirmed_by_the_node_that_holds_it_and_by_no_other() {
    let [holder, other] = ["--max-clock-error 2s"; 2].map(Node::start);
    let id = network(&[&holder]).submit(&[], b"its OK was lost").await.unwrap().id;
    let both = network(&[&other, &holder]);
    let transaction = network(&[&holder]).transaction(&id).await.unwrap().unwrap();
    sleep(Duration::from_millis(2100)).await;
    assert_eq!(both.submit_transaction(&transaction).await.unwrap().id, id);

    let for_ever = network(&[&other]).with_patience(Duration::MAX);
    assert!(matches!(for_ever.submit_transaction(&transaction).await, Err(SubmitError::Unconfirmed { .. })));
}

/// The nodes have no link, as if the first had died before it could relay any of it. The longer chain fills several batches.
#[tokio::test]
async fn a_chain_that_has_died_with_its_node_is_sent_again_at_once() {
    let chain = async |length, size| {
        let [mut first, second] = ["", ""].map(Node::start);
        let (network, mut chain) = (network(&[&first, &second]), Vec::<TransactionId>::new());
        for _ in 0..length {
            chain.push(network.submit(&chain[chain.len().saturating_sub(1)..], &vec![0; size]).await.unwrap().id);
        }
        first.kill();
        let next = network.submit(&chain[length - 1..], b"the next").await.unwrap();
        assert!(next.superseded.is_empty() && holds(&second, &chain[0]).await);
    };
    tokio::join!(chain(30, 400), chain(30, 60_000));
}

/// Leads to a node, and counts the bytes that it is sent on streams. Once those are so many, it breaks all off for good.
async fn tap_that_breaks(node: &Node, after: usize) -> (Client, Arc<AtomicUsize>) {
    let (listener, api) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), node.api());
    let (client, streamed) =
        (Client::new(&listener.local_addr().unwrap().to_string()).unwrap(), Arc::new(AtomicUsize::new(0)));
    let count = streamed.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, count) = (TcpStream::connect(&api).await.unwrap(), count.clone());
            tokio::spawn(async move {
                let ((mut from_client, mut to_client), (mut from_node, mut to_node)) = (near.split(), far.split());
                let forward = async {
                    let (mut piece, mut is_stream) = (vec![0; 1 << 16], false);
                    while let Ok(size @ 1..) = from_client.read(&mut piece).await {
                        is_stream |= piece.starts_with(b"POST /v1/submissions");
                        let is_broken = count.fetch_add(if is_stream { size } else { 0 }, SeqCst) >= after;
                        if is_broken || to_node.write_all(&piece[..size]).await.is_err() {
                            break;
                        }
                    }
                };
                tokio::select! { () = forward => {}, _ = tokio::io::copy(&mut from_node, &mut to_client) => {} }
            });
        }
    });
    (client, streamed)
}

/// The nodes have no link, so the second lacks all that the first has accepted.
#[tokio::test]
async fn a_chain_that_runs_ahead_on_a_stream_resumes_at_another_node_when_that_breaks() {
    const BREAK_AFTER: usize = 3 << 20;
    let [first, second] = ["", ""].map(Node::start);
    let (tapped, streamed) = tap_that_breaks(&first, BREAK_AFTER).await;
    let network = Network::new([tapped, second.client()]);
    let child = |parent: &Transaction| Transaction::new(parent.id().created_ms, &[*parent.id()], &[0; 300]).ok();
    let chain = Vec::from_iter(std::iter::successors(network.wrap(&[], b"first").await.ok(), child).take(30_000));
    let receipts = RefCell::new(Vec::new());
    let (input, lines) = tokio::sync::mpsc::channel(chain.len());
    for link in &chain {
        let note = |outcome: Result<Receipt, SubmitError>| receipts.borrow_mut().push(outcome.unwrap().id);
        assert!(input.try_send((Submission::Whole(link.clone()), note)).is_ok());
    }
    drop(input);
    network.submit_all(lines, SubmitOptions { wait_for_parents: false, ..SubmitOptions::default() }).await;
    assert!(streamed.load(SeqCst) >= BREAK_AFTER, "it has used no stream");
    assert_eq!(receipts.borrow().len(), chain.len());
    assert_eq!(BTreeSet::from_iter(receipts.take()), chain.iter().map(|it| *it.id()).collect());
    assert_eq!(second.client().status().await.unwrap().transactions, chain.len() as u64);
}

#[tokio::test]
async fn a_stream_answers_each_call_and_fails_those_that_its_node_dies_with() {
    let mut node = Node::start("");
    let (network, stream) = (network(&[&node]), node.client().open_stream(SubmitOptions::default()).await.unwrap());
    let unsent = network.wrap(&[], b"never sent").await.unwrap();
    let (early, plain) =
        (network.wrap(&[*unsent.id()], b"early").await.unwrap(), network.wrap(&[], b"plain").await.unwrap());
    let (waiting, stale) = (stream.submit(early), stream.submit(Transaction::new(0, &[], b"stale").unwrap()));
    assert!(matches!(stream.submit(plain.clone()).await, Ok(Answer::Accepted { id, .. }) if id == *plain.id()));
    assert!(matches!(stale.await, Ok(Answer::Clock { .. })));
    node.kill();
    assert!(matches!(waiting.await, Err(Error::Connection(_))) && stream.has_ended());
    assert!(stream.submit(plain).await.is_err());
}
