//! Digests of several nodes that can be compared.

use std::cmp::Reverse;
use std::ops::Range;

use super::tries::{Setback, Tries, Unavailable, within};
use super::{DOWNLOAD_TIMEOUT, Network};
use crate::{Digest, Stamps};

/// The second round mostly agrees. It does not if a node has found another gap since the first.
const ROUNDS_BEFORE_A_REST: usize = 3;
/// A node takes no more.
const EXCEPT_MAX: usize = 128;

impl Network {
    /// Each node's digest of these stamps, in their order. Nodes whose digests are equal hold the same transactions there.
    ///
    /// With `gaps`, all of them leave out the same ranges: those in which any of the nodes may lack something.
    /// Without it, such a node is asked again until the patience ends.
    pub async fn digests(&self, stamps: Range<u64>, gaps: bool) -> Result<Vec<Digest>, Unavailable> {
        let (mut tries, nodes) = (Tries::new(self.patience), &self.shared.nodes);
        'anew: loop {
            let mut except = Vec::<Stamps>::new();
            for _ in 0..ROUNDS_BEFORE_A_REST {
                let asked = Vec::from_iter(nodes.iter().map(|node| {
                    let (client, Range { start, end }, except) = (node.client.clone(), stamps.clone(), except.clone());
                    tokio::spawn(within(DOWNLOAD_TIMEOUT, async move {
                        if gaps {
                            client.digest_with_gaps(start, end, &except).await
                        } else {
                            client.digest(start, end).await
                        }
                    }))
                }));
                let mut digests = Vec::new();
                for (node, answer) in nodes.iter().zip(asked) {
                    match answer.await.expect("a request does not panic") {
                        Ok(digest) => digests.push(digest),
                        Err(setback) => tries.note(node, setback),
                    }
                }
                if digests.len() < nodes.len() {
                    tries.rest().await?;
                    continue 'anew;
                }
                if digests.iter().all(|it| it.gaps == digests[0].gaps) {
                    return Ok(digests);
                }
                except = cover(digests.into_iter().flat_map(|it| it.gaps).collect());
            }
            tries.note(&nodes[0], Setback::NotReady("the nodes' gaps keep changing".into()));
            tries.rest().await?;
        }
    }
}

/// As few ranges as a node takes, which have all of these. The widest spaces between them stay.
fn cover(mut ranges: Vec<Stamps>) -> Vec<Stamps> {
    ranges.sort_unstable();
    let (mut spaces, mut end_ms) = (Vec::new(), ranges.first().map_or(0, |it| it.from_ms));
    for Stamps { from_ms, to_ms } in &ranges {
        spaces.extend((*from_ms > end_ms).then_some((end_ms, *from_ms)));
        end_ms = end_ms.max(to_ms.unwrap_or(u64::MAX));
    }
    spaces.sort_unstable_by_key(|(from_ms, to_ms)| Reverse(to_ms - from_ms));
    spaces.truncate(EXCEPT_MAX - 1);
    spaces.sort_unstable();
    let starts = ranges.first().map(|it| it.from_ms).into_iter().chain(spaces.iter().map(|it| it.1));
    let ends = spaces.iter().map(|it| it.0).chain([end_ms]);
    starts.zip(ends).map(|(from_ms, to_ms)| Stamps { from_ms, to_ms: (to_ms < u64::MAX).then_some(to_ms) }).collect()
}
