//! One sponsor's API: one request for each call, and no retries.

use data_encoding::HEXLOWER as HEX;
use hyper::Method;
use serde::Deserialize;
use tidewire_grants::keys::{PublicKey, SigningKey};
use tidewire_grants::{Network, request};
use tidewire_transaction::Transaction;

use crate::client::{read, require_ok};
use crate::{Client, Error};

/// A client for one sponsor. Clones share their connections.
#[derive(Debug, Clone)]
pub struct Sponsor {
    client: Client,
    has_token: bool,
}

/// What a sponsor says of itself.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct SponsorStatus {
    /// Its public key, which a signed request names.
    #[serde(deserialize_with = "key")]
    pub key: PublicKey,
    /// The [ID](Network::id) of its network.
    #[serde(deserialize_with = "key")]
    pub network_id: [u8; 32],
    /// Its clock, to stamp drafts by.
    pub time_ms: u64,
}

/// A sponsor's answers to one request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Endorsements {
    /// Its clock.
    pub time_ms: u64,
    /// One for each draft.
    pub results: Vec<Result<Transaction, Denial>>,
}

/// Why a sponsor has not endorsed a draft. It has then counted nothing.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize, thiserror::Error)]
#[serde(tag = "code", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message says it")]
pub enum Denial {
    #[error("the budget for that stamp is used up; sign again with {stamp_ms}")]
    Later { stamp_ms: u64 },
    #[error("the stamp is more than 2 s ahead of the sponsor's clock, or a minute behind")]
    Clock,
    #[error("the payer or its customer is at its limit for {wait_ms} ms")]
    Limit { wait_ms: u64 },
    #[error("{detail}")]
    Unavailable { detail: String },
    #[error("{detail}")]
    Refused { detail: String },
}

impl Sponsor {
    /// The sponsor at `HOST:PORT`, or at a URL, as for [`Client::new`].
    pub fn new(address: &str) -> Result<Self, Error> {
        Ok(Self { client: Client::new(address)?, has_token: false })
    }

    /// Sends this bearer token with every request. A payer then need not sign them.
    pub fn with_token(self, token: &str) -> Result<Self, Error> {
        Ok(Self { client: self.client.with_token(token)?, has_token: true })
    }

    /// Its `HOST:PORT`, or its URL if that says more.
    pub fn address(&self) -> &str {
        self.client.address()
    }

    /// Its key, its network and its time.
    pub async fn status(&self) -> Result<SponsorStatus, Error> {
        self.client.get_json("/v1/sponsor").await
    }

    /// With the network's `max-clock-error`, if it says that.
    pub(crate) async fn status_with_clock_error(&self) -> Result<(SponsorStatus, Option<u64>), Error> {
        #[derive(Deserialize)]
        struct Status {
            #[serde(flatten)]
            status: SponsorStatus,
            max_clock_error_ms: Option<u64>,
        }
        let Status { status, max_clock_error_ms } = self.client.get_json("/v1/sponsor").await?;
        Ok((status, max_clock_error_ms))
    }

    /// For a gateway with a token: asks for the endorsement of any payers' drafts, up to [`request::BYTES_MAX`] in all.
    pub async fn endorse(&self, drafts: &[&[u8]]) -> Result<Endorsements, Error> {
        self.post("/v1/endorsements", request::join(drafts.iter().copied()), drafts).await
    }

    /// The same for one payer's drafts. Without a token, that payer signs the request, for the sponsor with this key.
    pub(crate) async fn endorse_for(
        &self,
        payer: &SigningKey,
        (network, key): (&Network, &PublicKey),
        drafts: &[&[u8]],
    ) -> Result<Endorsements, Error> {
        if self.has_token {
            return self.endorse(drafts).await;
        }
        let body = request::join(drafts.iter().copied());
        let signature = HEX.encode(&request::sign(network, key, &body, payer));
        self.post(&format!("/v1/endorsements?signature={signature}"), body, drafts).await
    }

    pub(crate) fn dial_anew(&self) {
        self.client.dial_anew();
    }

    async fn post(&self, path: &str, body: Vec<u8>, drafts: &[&[u8]]) -> Result<Endorsements, Error> {
        #[derive(Deserialize)]
        struct Answers {
            time_ms: u64,
            results: Vec<Answer>,
        }
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Answer {
            Endorsed { tail: String },
            Denied(Denial),
        }
        let response = require_ok(self.client.send(Method::POST, path, body.into()).await?).await?;
        let Answers { time_ms, results } = serde_json::from_slice(&read(response).await?)?;
        if results.len() != drafts.len() {
            return Err(Error::Malformed(format!("{} answers to {} drafts", results.len(), drafts.len())));
        }
        let join = |(answer, draft): (Answer, &&[u8])| match answer {
            Answer::Denied(denial) => Ok(Err(denial)),
            Answer::Endorsed { tail } => {
                let tail = HEX.decode(tail.as_bytes()).ok().filter(|it| it.len() == tidewire_grants::TAIL_SIZE);
                let whole = tail.and_then(|tail| Transaction::parse([draft, &tail[..]].concat().into()).ok());
                whole.map(Ok).ok_or_else(|| Error::Malformed("that is no endorsement".into()))
            }
        };
        Ok(Endorsements { time_ms, results: results.into_iter().zip(drafts).map(join).collect::<Result<_, _>>()? })
    }
}

fn key<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
    tidewire_grants::keys::parse(<&str>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
