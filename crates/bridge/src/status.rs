//! What a node says of itself, and what a bridge may do by that.

use anyhow::{Context, Result};
use serde::Deserialize;
use std::time::Duration;
use tidewire_client::{Client, Moment};
use tidewire_transaction::Lifetime;
use tokio::time::Instant;

/// A node that has caught up and is still partial after this is not about to be mended by its peers.
const MENDING_TIME: Duration = Duration::from_secs(15);

/// What the bridge needs of its node's status.
#[derive(Deserialize)]
pub(crate) struct Status {
    #[serde(flatten)]
    pub common: tidewire_client::Status,
    pub uptime_ms: u64,
    ttl_ms: u64,
    pub damage_found: u64,
    pub partial: bool,
    not_ready: Option<String>,
    #[serde(skip, default = "Moment::now")]
    pub asked: Moment,
}

impl Status {
    pub async fn of(node: &Client) -> Result<Self> {
        let asked = Moment::now();
        let status = Self::deserialize(node.status_json().await?).context("the node's status is malformed")?;
        Ok(Self { asked, ..status })
    }

    pub fn lifetime(&self) -> Result<Lifetime> {
        let max_clock_error_ms = self.common.max_clock_error_ms.context("the node's status is malformed")?;
        Ok(Lifetime { ttl_ms: self.ttl_ms, max_clock_error_ms })
    }

    /// A node that is cut off or catching up may lack an envelope that the others have. One that is unready only for a
    /// parent that nobody has would stay so for longer than payments may wait.
    pub fn allows_wrapping(&self, partial_since: Option<Instant>) -> bool {
        let may_be_mended = partial_since.is_some_and(|since| since.elapsed() < MENDING_TIME);
        self.not_ready.is_none() || self.common.busy.is_none() && self.common.caught_up && !may_be_mended
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_only_dials_has_not_caught_up_until_it_says_so() {
        let allows_wrapping = |caught_up: bool| {
            let status = format!(
                r#"{{"time_ms":0,"uptime_ms":0,"ttl_ms":0,"damage_found":0,"transactions":0,"caught_up":{caught_up},
                "partial":true,"peers":{{"outbound":1,"inbound":0,"inbound_max":0}},"not_ready":"a reason"}}"#
            );
            serde_json::from_str::<Status>(&status).unwrap().allows_wrapping(None)
        };
        assert_eq!([false, true].map(allows_wrapping), [false, true]);
    }
}
