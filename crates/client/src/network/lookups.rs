//! Looking transactions up, at one node after another until each is settled.

use hyper::{Response, StatusCode, header};
use std::time::Duration;
use tidewire_transaction::TransactionId;
use tokio::time::Instant;

use super::tries::{ANSWER_TIMEOUT, Setback, Tries, Unavailable, within};
use super::upload::upload_time;
use super::{DOWNLOAD_TIMEOUT, Network};
use crate::lookups::read_lookups;
use crate::{LOOKUP_LENGTH_MAX, Lookup, LookupState};

const ID_AS_JSON: usize = 83;
/// One part takes so long to pay off at the lowest limit.
const LIMIT_WAIT_MAX: Duration = Duration::from_secs(LOOKUP_LENGTH_MAX as u64);

impl Network {
    /// What became of any number of transactions, in their order. With `peers`, also how many of a node's peers hold each.
    ///
    /// The first node that can tell has the last word. One is [unknown](LookupState::Unknown) only if none could in time.
    /// It fails if no node answers at all.
    pub async fn look_up(&self, ids: &[TransactionId], peers: bool) -> Result<Vec<Lookup>, Unavailable> {
        let unknown = |&id| Lookup { id, state: LookupState::Unknown, peers_asked: None, peers_holding: None };
        let mut results = Vec::from_iter(ids.iter().map(unknown));
        for part in results.chunks_mut(LOOKUP_LENGTH_MAX) {
            self.settle_lookups(part.iter_mut().collect(), peers).await?;
        }
        Ok(results)
    }

    async fn settle_lookups(&self, mut open: Vec<&mut Lookup>, peers: bool) -> Result<(), Unavailable> {
        let (mut tries, mut has_answer, mut limited_until) = (Tries::new(self.patience), false, None);
        loop {
            for (number, node) in self.round() {
                let ids = Vec::from_iter(open.iter().map(|lookup| lookup.id));
                // The node may wait for its turn and for a frozen peer, once to count and once to deny.
                let limit = 3 * ANSWER_TIMEOUT + upload_time(ID_AS_JSON * ids.len());
                let download = async {
                    let response = within(limit, node.client.ask_about(&ids, peers)).await?;
                    // The last part may have used up the allowance, so to begin again would never get further.
                    if let Some(wait) = wait_at_a_limit(&response)
                        && Instant::now() < *limited_until.get_or_insert_with(|| Instant::now() + wait)
                    {
                        tries.excuse(LIMIT_WAIT_MAX);
                    }
                    within(DOWNLOAD_TIMEOUT, read_lookups(response, &ids)).await
                };
                match download.await {
                    Ok(found) => open.iter_mut().zip(found).for_each(|(lookup, found)| **lookup = found),
                    Err(setback) => {
                        tries.note(node, setback);
                        continue;
                    }
                }
                open.retain(|lookup| lookup.state == LookupState::Unknown);
                if open.is_empty() {
                    self.prefer(number);
                    return Ok(());
                }
                has_answer = true;
                tries.note(node, Setback::NotReady(format!("it cannot tell what became of {}", open.len())));
            }
            if let Err(unavailable) = tries.rest().await {
                return if has_answer { Ok(()) } else { Err(unavailable) };
            }
        }
    }
}

fn wait_at_a_limit<Body>(response: &Response<Body>) -> Option<Duration> {
    let seconds = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?.parse().ok()?;
    (response.status() == StatusCode::TOO_MANY_REQUESTS).then(|| Duration::from_secs(seconds).min(LIMIT_WAIT_MAX))
}
