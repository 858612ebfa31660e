//! An OK covers a transaction's ancestors too, which damage may have taken from the disk since they were admitted.
//!
//! The store cannot say cheaply who descends from what it has lost. So while it may lack any parent, every child waits as
//! it would for its own, and then gets `busy`.

use std::time::Duration;
use tidewire_transaction::Transaction;
use tokio::time::{Instant, sleep};

use super::Api;
use super::answer::{Answer, Problem};
use crate::driver::LACKS_ANCESTORS;

/// In all, with any wait for a parent of its own. The contract allows 10 s.
const WAIT_MAX: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The members of a batch that have parents.
pub(super) struct Children {
    places: Vec<usize>,
    deadline: Instant,
}

impl Children {
    pub fn among(members: &[Transaction]) -> Self {
        let places = (0..members.len()).filter(|&at| members[at].parents().next().is_some());
        Self { places: places.collect(), deadline: Instant::now() + WAIT_MAX }
    }
}

impl Api {
    /// Waits until the children's OKs are true, or takes them back.
    pub(super) async fn vouch_for_ancestors(
        &self,
        Children { mut places, deadline }: Children,
        answers: &mut [Answer],
    ) {
        places.retain(|&at| answers.get(at).is_some_and(|answer| !matches!(answer, Answer::Refused(_))));
        while !places.is_empty() && !self.pool.has_all_ancestors() {
            if Instant::now() >= deadline || self.milestones.stops_by().is_some() {
                return places.into_iter().for_each(|at| answers[at] = Problem::busy(LACKS_ANCESTORS).into());
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
