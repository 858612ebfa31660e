//! What the nodes should hold, worked out without their help.

use anyhow::{Result, ensure};
use sha2::{Digest as _, Sha256};
use std::ops::Range;
use std::time::Duration;
use tidewire_client::{Digest, TransactionId};

use crate::node::Node;
use crate::traffic::now_ms;

/// The digests of ranges of time.
#[derive(Default)]
pub struct Ledger(Vec<(Range<u64>, Digest)>);

impl Ledger {
    /// Short enough that little is lost by leaving out the page that has begun to expire.
    pub const PAGE_MS: u64 = 5000;

    /// Enters everything that is stamped in some pages. No other call may have any of those.
    pub fn enter(&mut self, mut ids: Vec<TransactionId>) {
        ids.sort_unstable();
        for page in ids.chunk_by(|one, next| one.created_ms / Self::PAGE_MS == next.created_ms / Self::PAGE_MS) {
            let hash = page.iter().fold(Sha256::new(), |hasher, id| hasher.chain_update(id.to_bytes())).finalize();
            let stamps = page[0].created_ms..page[page.len() - 1].created_ms + 1;
            self.0.push((
                stamps,
                Digest {
                    count: page.len() as u64,
                    sha256: const_hex::encode(hash),
                    voids: Vec::new(),
                    gaps: Vec::new(),
                },
            ));
        }
    }

    /// Checks several nodes, once the last transactions have had as long to spread as is promised.
    pub async fn check_all(&self, nodes: &[&Node]) -> Result<()> {
        tokio::time::sleep(Duration::from_secs(10)).await;
        for node in nodes {
            println!("{node}: the digests of {} are right", self.check(node).await?);
        }
        Ok(())
    }

    /// Fails unless the node holds exactly what it should in every page that is still alive. Returns how many that is.
    pub async fn check(&self, node: &Node) -> Result<u64> {
        let mut checked = 0;
        for (stamps, expected) in &self.0 {
            let found = node.client.partial_digest(stamps.start, stamps.end).await?;
            if stamps.start >= node.lifetime.oldest_alive_ms(now_ms()) {
                let is_right = (found.count, &found.sha256) == (expected.count, &expected.sha256);
                ensure!(is_right, "of {stamps:?}, {node} holds {found:?} and not {expected:?}");
                checked += found.count;
            }
        }
        ensure!(checked > 0, "everything expired before it could be checked");
        Ok(checked)
    }
}
