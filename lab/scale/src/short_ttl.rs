//! The disk through more than a whole lifetime, where segments do not expire in one piece.
//!
//! A node that joins late mixes history with live traffic, and a transaction dated ahead outlives its neighbours.

use anyhow::Result;
use std::path::Path;
use std::time::{Duration, Instant};
use tidewire_transaction::Lifetime;
use tokio::time::sleep;

use crate::ledger::Ledger;
use crate::load::{Load, Shape};
use crate::node::Node;

const ORDINARY: Lifetime = Lifetime { ttl_ms: 55_000, max_clock_error_ms: 5000 };
/// As long in all. Only a peer may date a transaction a whole `ttl` ahead, but with this a client can do nearly as much.
const LENIENT: Lifetime = Lifetime { ttl_ms: 5000, max_clock_error_ms: 55_000 };
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub async fn measure(folder: &Path) -> Result<()> {
    let joined = watch(folder, "ordinary", ORDINARY, Shape::PEAK);
    let ahead = watch(folder, "0.1% dated ahead", LENIENT, Shape { far_ahead: 0.001, ..Shape::PEAK });
    tokio::try_join!(joined, ahead).map(drop)
}

/// One node runs for a lifetime, and then a second joins it for a lifetime and a half.
async fn watch(folder: &Path, title: &str, lifetime: Lifetime, shape: Shape) -> Result<()> {
    let (folder, span) = (folder.join(title), Duration::from_millis(lifetime.span_ms()));
    let first = Node::start(&folder.join("first"), lifetime, &[]).await?;
    let load = Load::start(&first, shape);
    sleep(span).await;
    let late = Node::start(&folder.join("late"), lifetime, &[&first]).await?;

    let (began, mut first_max, mut late_max) = (Instant::now(), 0.0_f64, 0.0_f64);
    while began.elapsed() < span * 3 / 2 {
        sleep(SAMPLE_INTERVAL).await;
        first_max = first_max.max(first.disk_ratio().await?);
        // While it holds next to nothing, the ratio is only the lag between two looks.
        if late.held().await? > first.held().await? / 2 {
            late_max = late_max.max(late.disk_ratio().await?);
        }
    }
    let mut ledger = Ledger::default();
    let answers = load.stop(&mut ledger).await?;
    println!("{title}: disk at most {first_max:.3} times the bodies, and {late_max:.3} on the late node; {answers}");
    ledger.check_all(&[&first, &late]).await
}
