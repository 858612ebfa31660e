//! Has payments of 400 bytes endorsed for three seconds, and prints how long each call took. `benchmarks/sponsor/run.py` runs it.
//!
//! Its arguments are the sponsor, the owner's key, the payer's secret, a token or "", the callers, and the payments in a call.

use std::time::{Duration, Instant};
use tidewire_client::grants::{Network, keys};
use tidewire_client::{Payment, Sponsor, Wallet};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [sponsor, owner, secret, token, callers, batch] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("it takes six arguments".into());
    };
    let sponsor = if token.is_empty() { Sponsor::new(sponsor)? } else { Sponsor::new(sponsor)?.with_token(token)? };
    let wallet = Wallet::new(Network::new("kestrel", keys::parse(owner)?)?, keys::parse_secret(secret)?, [sponsor]);
    let (batch, end, mut tasks) =
        (batch.parse()?, Instant::now() + Duration::from_secs(3), tokio::task::JoinSet::new());
    for wallet in std::iter::repeat_n(wallet, callers.parse()?) {
        tasks.spawn(async move {
            let mut seconds = Vec::new();
            while Instant::now() < end {
                let (terms, began) = (Vec::from_iter((0..batch).map(|_| rand::random::<[u8; 118]>())), Instant::now());
                let payments = Vec::from_iter(terms.iter().map(|terms| Payment { parents: &[], terms }));
                assert!(wallet.endorse_all(&payments).await.iter().all(Result::is_ok));
                seconds.push(began.elapsed().as_secs_f64());
            }
            seconds
        });
    }
    println!("{:?}", tasks.join_all().await.concat());
    Ok(())
}
