//! Pays twice, the second payment after the first, and then finds both as a ledger would.
//!
//! ```sh
//! cargo run -p tidewire-client --example pay -- 127.0.0.1:7401 [MORE NODES]
//! ```

use std::error::Error;
use tidewire_client::{Client, FollowOptions, Network};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let token = std::env::var_os("TIDEWIRE_API_TOKEN_FILE").map(std::fs::read_to_string).transpose()?;
    let mut nodes = Vec::new();
    for address in std::env::args().skip(1) {
        let node = Client::new(&address)?;
        nodes.push(if let Some(token) = &token { node.with_token(token)? } else { node });
    }
    if nodes.is_empty() {
        return Err("name a node's API, such as 127.0.0.1:7401".into());
    }
    let network = Network::new(nodes);

    let first = network.submit(&[], b"Ada pays Ben 10").await?;
    let second = network.submit(&[first.id], b"Ben pays Cy 4").await?;

    let mut follower = network.follow(FollowOptions { bodies: true, ..FollowOptions::default() });
    while let Some(arrivals) = follower.next().await? {
        for transaction in arrivals.into_iter().filter_map(|arrival| arrival.transaction) {
            if [first.id, second.id].contains(transaction.id()) {
                println!("{}", String::from_utf8_lossy(transaction.payload()));
            }
            if *transaction.id() == second.id {
                return Ok(());
            }
        }
    }
    Ok(())
}
