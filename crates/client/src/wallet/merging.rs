//! A request costs as much as several payments, so calls that find four under way to their sponsor share the next one.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use tidewire_grants::keys::{PublicKey, SigningKey};
use tidewire_grants::{Draft, request};
use tokio::sync::oneshot;

use super::patiently;
use crate::{Denial, Endorsements, Sponsor};

const UNDER_WAY_MAX: usize = 4;

/// One payer's requests to one sponsor.
pub(super) struct Merging {
    pub sponsor: Sponsor,
    payer: SigningKey,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// Each has a caller that waits, or did until the requests ahead of it ended.
    waiting: VecDeque<Call>,
    under_way: usize,
}

struct Call {
    drafts: Vec<Draft>,
    /// The sponsor's, as the caller knows it.
    key: PublicKey,
    answer: oneshot::Sender<Result<Endorsements, Denial>>,
}

/// One of the places for a request. It is given back even if its runtime ends first.
struct Place(Option<Arc<Mutex<Queue>>>);

impl Merging {
    pub fn new(sponsor: Sponsor, payer: SigningKey) -> Self {
        Self { sponsor, payer, queue: Arc::default() }
    }

    /// There must be a draft, and all must fit into one request. A task sends them, so that cancelling fails no other call.
    pub async fn endorse(&self, key: PublicKey, drafts: Vec<Draft>) -> Result<Endorsements, Denial> {
        let (answer, answered) = oneshot::channel();
        let has_room = {
            let mut queue = self.queue.lock().expect("no holder panics");
            queue.waiting.push_back(Call { drafts, key, answer });
            let has_room = queue.under_way < UNDER_WAY_MAX;
            queue.under_way += usize::from(has_room);
            has_room
        };
        if has_room {
            tokio::spawn(send_all(self.sponsor.clone(), self.payer, Place(Some(self.queue.clone()))));
        }
        answered.await.unwrap_or_else(|_| Err(Denial::Unavailable { detail: "the request was interrupted".into() }))
    }
}

async fn send_all(sponsor: Sponsor, payer: SigningKey, mut place: Place) {
    while let Some(calls) = place.take_calls() {
        let drafts = Vec::from_iter(calls.iter().flat_map(|call| &call.drafts).map(Draft::bytes));
        let addressed = (calls[0].drafts[0].network(), &calls[0].key);
        match patiently(drafts.iter().map(|it| it.len()).sum(), sponsor.endorse_for(&payer, addressed, &drafts)).await {
            Ok(Endorsements { time_ms, results }) => {
                let mut results = results.into_iter();
                for call in calls {
                    let results = results.by_ref().take(call.drafts.len()).collect();
                    let _ = call.answer.send(Ok(Endorsements { time_ms, results }));
                }
            }
            Err(denial) => {
                // Those that wait would each wait as long for a silent sponsor.
                let queue = place.0.as_ref().expect("it has had calls");
                let waiting = std::mem::take(&mut queue.lock().expect("no holder panics").waiting);
                calls.into_iter().chain(waiting).for_each(|call| drop(call.answer.send(Err(denial.clone()))));
            }
        }
    }
}

impl Place {
    /// The oldest that fit into one request. If none waits it gives the place back, before another can come.
    fn take_calls(&mut self) -> Option<Vec<Call>> {
        let shared = self.0.take()?;
        let mut queue = shared.lock().expect("no holder panics");
        if queue.waiting.is_empty() {
            queue.under_way -= 1;
            return None;
        }
        let (mut count, mut size) = (0, 0);
        let fits = |call: &&Call| {
            count += call.drafts.len();
            size += call.drafts.iter().map(|it| 4 + it.bytes().len()).sum::<usize>();
            count <= request::DRAFTS_MAX && size <= request::BYTES_MAX
        };
        let fitting = queue.waiting.iter().take_while(fits).count().max(1);
        self.0 = Some(shared.clone());
        Some(queue.waiting.drain(..fitting).collect())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(shared) = &self.0 {
            let mut queue = shared.lock().expect("no holder panics");
            queue.under_way -= 1;
            queue.waiting.clear();
        }
    }
}
