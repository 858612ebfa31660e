//! The requests that change a node. They need its admin token: see [`Client::as_operator`].

use bytes::Bytes;
use hyper::{Method, StatusCode};
use serde::Deserialize;
use std::time::Duration;

use crate::client::{read, refusal, require_ok};
use crate::{Client, Error, Gap};

/// A peer that a node has no link with.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Ban {
    /// A subnet or a key.
    pub target: String,
    /// When the ban ends, in milliseconds since 1970.
    pub until_ms: u64,
}

/// What a node has forgotten at its operator's word.
#[derive(Debug, Clone, Default, PartialEq, Eq, Deserialize)]
pub struct Forgotten {
    /// The gaps that have ended.
    pub gaps: Vec<Gap>,
    /// How many transactions it no longer waits for: those that peers had named, and those that it is known to have lost.
    pub missing: usize,
}

impl Client {
    /// Has the node keep a link to `HOST:PORT` or `KEY@HOST:PORT`, until it stops.
    pub async fn pin(&self, peer: &str) -> Result<(), Error> {
        self.order(Method::PUT, &format!("pins?peer={}", escape(peer))).await
    }

    /// Takes a pin back.
    pub async fn unpin(&self, peer: &str) -> Result<(), Error> {
        self.order(Method::DELETE, &format!("pins?peer={}", escape(peer))).await
    }

    /// Closes the link that has this `id` in the node's status.
    pub async fn drop_link(&self, id: u64) -> Result<(), Error> {
        self.order(Method::DELETE, &format!("links/{id}")).await
    }

    /// Bans an IP address, a subnet or a key.
    pub async fn ban(&self, target: &str, duration: Duration) -> Result<(), Error> {
        self.order(Method::PUT, &format!("bans?target={}&duration={}ms", escape(target), duration.as_millis())).await
    }

    /// Lifts a ban.
    pub async fn unban(&self, target: &str) -> Result<(), Error> {
        self.order(Method::DELETE, &format!("bans?target={}", escape(target))).await
    }

    /// The bans in force.
    pub async fn bans(&self) -> Result<Vec<Ban>, Error> {
        self.get_json("/v1/admin/bans").await
    }

    /// Accepts the loss of what the departed peer with this key may have held, or any. The node may then deny that.
    pub async fn forget_gaps(&self, peer: Option<&str>) -> Result<Forgotten, Error> {
        self.forget(&peer.map_or("gaps".into(), |key| format!("gaps?peer={}", escape(key)))).await
    }

    /// The same for the IDs that peers have named and not sent, and for what has been lost with a pool or to damage.
    pub async fn forget_missing(&self) -> Result<Forgotten, Error> {
        self.forget("missing").await
    }

    async fn forget(&self, path: &str) -> Result<Forgotten, Error> {
        let response = self.send(Method::DELETE, &format!("/v1/admin/{path}"), Bytes::new()).await?;
        Ok(serde_json::from_slice(&read(require_ok(response).await?).await?)?)
    }

    async fn order(&self, method: Method, path: &str) -> Result<(), Error> {
        let response = self.send(method, &format!("/v1/admin/{path}"), Bytes::new()).await?;
        match response.status() {
            StatusCode::NO_CONTENT => Ok(()),
            status => Err(refusal(status, &read(response).await?)),
        }
    }
}

fn escape(text: &str) -> impl std::fmt::Display {
    percent_encoding::utf8_percent_encode(text, percent_encoding::NON_ALPHANUMERIC)
}
