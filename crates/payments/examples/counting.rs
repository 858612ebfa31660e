//! An experiment: each node counts a payer's transactions, and refuses those beyond a limit.
//!
//! `cargo run -p tidewire-payments --example counting [LIMIT]`

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire::{Refusal, Transaction, Validator};
use tidewire_client::{Answer, Client, TransactionId};
use tidewire_node::{Config, Node, SystemClock, WallClock};
use tidewire_payments::{Payment, SignedPayments};
use tokio::time::sleep;

#[derive(Debug)]
struct Counting {
    limit: usize,
    seen: Mutex<HashMap<Vec<u8>, HashSet<TransactionId>>>,
}

impl Validator for Counting {
    fn name(&self) -> &str {
        "counting-1"
    }

    fn check(&self, transaction: &Transaction) -> Result<(), Refusal> {
        SignedPayments.check(transaction)?;
        let mut seen = self.seen.lock().unwrap();
        let own = seen.entry(transaction.payload()[64..96].to_vec()).or_default();
        if own.len() < self.limit {
            own.insert(*transaction.id());
        }
        if own.contains(transaction.id()) { Ok(()) } else { Err(Refusal::new("the payer is over the limit")) }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let limit = std::env::args().nth(1).map_or(10, |limit| limit.parse().unwrap());
    let (folder, mut nodes) = (tempfile::tempdir().unwrap(), Vec::<Node>::new());
    for number in 0..8 {
        let seeds = nodes.iter().map(|node| node.listen_address().unwrap().to_string().parse().unwrap()).collect();
        let validator = Some(Arc::new(Counting { limit, seen: Mutex::default() }) as Arc<dyn Validator>);
        let config = Config { seeds, validator, ..Config::local(folder.path().join(number.to_string())) };
        nodes.push(Node::start(config).unwrap());
    }
    let clients: Vec<_> = nodes.iter().map(|node| Client::new(&node.api_address().to_string()).unwrap()).collect();
    sleep(Duration::from_secs(10)).await;
    println!("links before: {:?}", links(&clients).await);

    let (payment, now_ms) = (Payment::sample(), SystemClock.unix_ms());
    let sends = clients.iter().cloned().zip(0..).map(|(client, node)| {
        let batch: Vec<_> =
            (0..10).map(|at| Transaction::new(now_ms + node * 10 + at, &[], &payment).unwrap()).collect();
        tokio::spawn(async move { client.submit_batch(&batch).await.unwrap() })
    });
    let mut accepted = 0;
    for send in sends.collect::<Vec<_>>() {
        accepted += send.await.unwrap().iter().filter(|answer| matches!(answer, Answer::Accepted { .. })).count();
    }
    println!("accepted from one payer: {accepted}");

    let mut honest = Vec::new();
    for client in clients.iter().cycle().take(80) {
        let transaction = Transaction::new(SystemClock.unix_ms(), &[], &Payment::sample()).unwrap();
        if matches!(client.submit(&transaction).await.unwrap(), Answer::Accepted { .. }) {
            honest.push(*transaction.id());
        }
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(30)).await;
    let mut everywhere = 0;
    for id in &honest {
        let mut holders = 0;
        for client in &clients {
            holders += usize::from(client.transaction(id).await.unwrap().is_some());
        }
        everywhere += usize::from(holders == clients.len());
    }
    println!("links after: {:?}", links(&clients).await);
    println!("other payers' payments at every node 30 s later: {everywhere} of {}", honest.len());
}

async fn links(clients: &[Client]) -> Vec<u64> {
    let mut links = Vec::new();
    for client in clients {
        links.push(client.status_json().await.unwrap()["peers"]["outbound"].as_u64().unwrap());
    }
    links
}
