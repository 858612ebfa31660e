//! Counting the nodes that have accepted a transaction, where several addresses may lead to one.
//!
//! An answer names its node by a key, and says how long that has run. A restart changes the key, so two keys count as two
//! nodes only if both were in use at the same time.

use hyper::HeaderMap;
use serde::Deserialize;
use std::time::Duration;

use crate::{Client, Error, Moment};

const HEADER: &str = "tidewire-node";
const KEY_DIGITS: usize = 16;
/// A node's clock may run faster than this machine's.
const UPTIME_BELIEVED: f64 = 0.99;

/// One node, from a start to its stop.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Run {
    key: u64,
    uptime_ms: u64,
    heard: Moment,
}

/// A node that has answered a request, which left at that moment.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Holder(pub Run, pub Moment);

#[derive(Debug, Default)]
pub(crate) struct Holders(Vec<Holder>);

impl Run {
    /// A node of 0.3.0 names none.
    pub fn named_in(headers: &HeaderMap) -> Option<Self> {
        let (key, uptime_ms) = headers.get(HEADER)?.to_str().ok()?.split_once(' ')?;
        Self::new(key, uptime_ms.parse().ok()?)
    }

    fn new(key: &str, uptime_ms: u64) -> Option<Self> {
        Some(Self { key: u64::from_str_radix(key.get(..KEY_DIGITS)?, 16).ok()?, uptime_ms, heard: Moment::now() })
    }
}

impl Client {
    /// That of the node which now answers at this address.
    pub(crate) async fn run(&self) -> Result<Run, Error> {
        #[derive(Deserialize)]
        struct Status {
            key: String,
            uptime_ms: u64,
        }
        let Status { key, uptime_ms } = self.get_json("/v1/status").await?;
        Run::new(&key, uptime_ms).ok_or_else(|| Error::Malformed(format!("{key:.100} is no key")))
    }
}

impl Holder {
    /// It was running from the second of these until the first, counted back from now.
    fn ages(&self) -> (Duration, Duration) {
        let Self(Run { uptime_ms, heard, .. }, asked) = self;
        (asked.age(), Duration::from_millis(heard.count_on((*uptime_ms as f64 * UPTIME_BELIEVED) as u64)))
    }
}

impl Holders {
    pub fn add(&mut self, holder: Holder) {
        self.0.retain(|it| it.0.key != holder.0.key);
        self.0.push(holder);
    }

    /// The most that were running at one time.
    pub fn count(&self) -> usize {
        let ages = Vec::from_iter(self.0.iter().map(Holder::ages));
        let running = |ago| ages.iter().filter(|&&(until, from)| (until..=from).contains(&ago)).count();
        ages.iter().map(|&(until, _)| running(until)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W1400.
    #[tokio::test(start_paused = true)]
    async fn only_nodes_that_ran_at_the_same_time_count_as_several() {
        let mut holders = Holders::default();
        let mut count_after = async |key, uptime_ms| {
            tokio::time::advance(Duration::from_secs(2)).await;
            holders.add(Holder(Run { key, uptime_ms, heard: Moment::now() }, Moment::now()));
            holders.count()
        };
        assert_eq!([count_after(1, 60_000).await, count_after(1, 62_000).await], [1, 1]);
        assert_eq!(count_after(2, 1000).await, 1, "it may be the first, after a restart");
        assert_eq!(count_after(1, 66_000).await, 2, "it is not, since the first still runs");
        assert_eq!(count_after(3, 60_000).await, 3);
    }
}
