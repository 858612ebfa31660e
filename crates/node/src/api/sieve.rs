//! The parts of a feed that a client can ask for by the transactions alone: a shard, and a set of keys.
//!
//! Every node decides alike, so a portable cursor is good for the same part at any node.

use axum::body::Body;
use serde::Deserialize;
use std::cmp::Ordering;
use std::num::NonZeroU64;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::answer::Problem;
use super::customer::{Crowding, Customer, Holding};
use super::submit::receive;
use super::waiters::Topic;
use crate::limiter::Client;

/// As much as a batch: 131,072 keys of 32 bytes.
const KEY_SET_SIZE_MAX: usize = 4 << 20;
const KEY_SETS_SIZE_MAX: usize = 32 * KEY_SET_SIZE_MAX;
/// A set that takes no more memory counts as part of what its connection costs, so no wallet is ever refused for its keys.
const SEAT_SET_SIZE_MAX: usize = 2560;
/// The watcher looks out for a set of up to so many keys. The feed of a larger one reads every admission itself.
const WATCHED_KEYS_MAX: usize = 4096;

/// The numbers that leave one remainder.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Shard {
    pub index: u64,
    pub count: NonZeroU64,
}

/// What a transaction's shard goes by.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum ShardBy {
    Id,
    Key,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct KeySetOptions {
    /// How many bytes each key has. Give it, and keys of another size than the network's are refused and not misread.
    key_size: Option<usize>,
}

/// The keys that one feed follows.
pub(super) struct KeySet {
    /// In ascending order, end to end.
    keys: Box<[u8]>,
    key_size: usize,
    /// One for each key, if they are few enough for the watcher.
    pub topics: Option<Arc<[Topic]>>,
    _room: Option<(OwnedSemaphorePermit, Holding)>,
}

/// The memory that all sets share.
pub(super) struct KeySetRoom(Arc<Semaphore>);

impl Shard {
    pub fn has(self, number: u32) -> bool {
        // Most feeds take all, and are spared the division.
        self.count == NonZeroU64::MIN || u64::from(number) % self.count == self.index
    }
}

impl TryFrom<String> for Shard {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse =
            |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        let shard = text.split_once('/').and_then(parse).filter(|it| it.index < it.count.get());
        shard.ok_or("it must be like 0/4, with the first number below the second")
    }
}

impl KeySet {
    pub fn of_one(key: Vec<u8>) -> Self {
        Self { topics: Some([Topic::of_key(&key)].into()), key_size: key.len(), keys: key.into(), _room: None }
    }

    pub async fn receive(
        api: &Api,
        client: &Client,
        customer: &Arc<Customer>,
        options: KeySetOptions,
        body: Body,
    ) -> Result<Self, Problem> {
        let (bytes, _loan) = receive(client, body, "set of keys", KEY_SET_SIZE_MAX).await?;
        let key_size = api.require_keys()?.size();
        if bytes.is_empty()
            || !bytes.len().is_multiple_of(key_size)
            || options.key_size.is_some_and(|it| it != key_size)
        {
            return Err(Problem::invalid(format_args!("the body must be keys of {key_size} bytes each, end to end")));
        }
        let watched = Some(bytes.len() / key_size).filter(|&count| count <= WATCHED_KEYS_MAX);
        let size = bytes.len() + watched.unwrap_or(0) * Topic::COST;
        let _room = if size > SEAT_SET_SIZE_MAX { Some(Self::take_room(api, customer, size).await?) } else { None };
        let sort = move || {
            let mut keys = Vec::from_iter(bytes.chunks(key_size));
            keys.sort_unstable();
            let topics = watched.map(|_| keys.iter().map(|key| Topic::of_key(key)).collect());
            Self { keys: keys.concat().into(), key_size, topics, _room }
        };
        api.search(sort).await
    }

    async fn take_room(
        api: &Api,
        customer: &Arc<Customer>,
        size: usize,
    ) -> Result<(OwnedSemaphorePermit, Holding), Problem> {
        let shared = api.tokens.get().are_shared().then_some(KEY_SETS_SIZE_MAX);
        let fits = || customer.has_share_for_keys(size, shared) && api.turns.key_sets.0.available_permits() >= size;
        api.turns.abandoned.make_way(customer, || (!fits()).then_some(Crowding::Shared)).await;
        let holding = customer.keep_keys(size, shared)?;
        let room = api.turns.key_sets.0.clone().try_acquire_many_owned(size as u32);
        Ok((room.map_err(|_| Problem::busy("too many keys are being followed"))?, holding))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let (mut low, mut high) = (0, self.keys.len() / self.key_size);
        while low < high {
            let middle = low.midpoint(high);
            match self.keys[middle * self.key_size..][..self.key_size].cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return true,
                Ordering::Greater => high = middle,
            }
        }
        false
    }
}

impl Default for KeySetRoom {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(KEY_SETS_SIZE_MAX)))
    }
}
