//! One stream that follows the keys of many payees at the peak, from one node and then, after its death, from another.

use anyhow::{Context, Result, ensure};
use ed25519_zebra::SigningKey;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{FollowOptions, Network};
use tidewire_payments::{Payment, keys};
use tidewire_transaction::Lifetime;
use tokio::time::{Instant, timeout};

use crate::load::{Load, Shape};
use crate::node::Node;
use crate::times::Times;
use crate::traffic::now_ms;

const KEYS: usize = 100_000;
const ROUNDS: u64 = 200;
const PAYMENTS_PER_ROUND: u64 = 50;

pub async fn measure(folder: &Path) -> Result<()> {
    let (sponsor, rule_file) = (SigningKey::from(rand::random::<[u8; 32]>()), folder.join("sponsors"));
    std::fs::write(&rule_file, const_hex::encode(keys::public(&sponsor)))?;
    let rule = format!("--rule-file={}", rule_file.display());
    let start = async |name: &str, seeds: &[&Node]| {
        Node::start_as("payments-node", &[&rule], &folder.join(name), Lifetime::default(), seeds).await
    };
    let origin = start("origin", &[]).await?;
    let mut nodes = vec![start("followed", &[&origin]).await?, start("spare", &[&origin]).await?];
    let payees = Vec::from_iter((0..KEYS).map(|_| rand::random::<[u8; 32]>()));
    let keys = Some(Arc::from_iter(payees.iter().map(Vec::from)));
    let options = FollowOptions { keys, bodies: true, binary: true, ..FollowOptions::default() };
    let mut follower = Network::new(nodes.iter().map(|node| node.client.clone())).follow(options);
    let (load, mut times) = (Load::start_sponsored(&origin, Shape::PEAK, Some(sponsor)), Vec::new());
    for round in 0..ROUNDS {
        if round == ROUNDS / 2 {
            nodes.remove(0);
        }
        let pay = |number| {
            let payee = *payees.choose(&mut rand::rng()).context("there are payees")?;
            let payment = Payment { payee, amount: 1, serial: round * PAYMENTS_PER_ROUND + number, memo: b"" };
            Ok(payment.sign(now_ms(), &[], &sponsor)?.endorsed_by(&sponsor))
        };
        let (payments, began) = ((0..PAYMENTS_PER_ROUND).map(pay).collect::<Result<Vec<_>>>()?, Instant::now());
        origin.client.submit_batch(&payments).await?;
        let mut owed = BTreeSet::from_iter(payments.iter().map(|payment| *payment.id()));
        while !owed.is_empty() {
            let arrivals =
                timeout(Duration::from_secs(60), follower.next()).await.context("a payment never came")??;
            ensure!(arrivals.iter().flatten().all(|it| owed.remove(&it.id)), "a payment came twice, or is another's");
        }
        times.push(began.elapsed());
    }
    let (paid, others, times) = (ROUNDS * PAYMENTS_PER_ROUND, load.accepted(), Times::from_iter(times));
    println!("{paid} payments to {KEYS} keys came once each, and none of {others} others; from submission {times}");
    load.halt().await
}
