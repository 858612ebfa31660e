//! Finding transactions by their IDs. A `GET` and a lookup both end here, so `absent` takes exactly what a 404 does.

use tidewire_protocol::{Busy, Finding, Subject};
use tidewire_store::{ReadError, Reader};
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::Semaphore;

use super::answer::{Code, Problem};
use super::expiry::is_cut_short;
use super::{Api, NOT_CAUGHT_UP, stopping};
use crate::driver::Asker;
use crate::milestones::CaughtUp;

/// So few are looked for on the API's own thread, as far as they are in memory. To wake a reader would take longer.
const AT_HAND_MAX: usize = 8;

pub(super) struct Finder<'a, T> {
    pub api: &'a Api,
    pub asker: Asker,
    /// It holds one of these while it reads the pool.
    pub permits: Option<&'a Semaphore>,
    /// Gives what is wanted of each that the pool holds.
    pub fetch: fn(&Reader, &[TransactionId]) -> Vec<Found<T>>,
    /// The same of one that is at hand.
    pub keep: fn(Transaction) -> T,
}

type Found<T> = Result<Option<T>, ReadError>;

/// Why a transaction is not served.
#[derive(Clone)]
pub(super) enum Miss {
    Absent,
    Expired,
    Void,
    NotCaughtUp,
    AtPeer,
    Unsettled,
    Trouble(Box<Problem>),
}

impl<T: Send + 'static> Finder<'_, T> {
    /// An outcome for each, in their order. See [`absence`](super::absence).
    pub async fn find(&self, ids: &[TransactionId]) -> Vec<Result<T, Miss>> {
        let mut outcomes = self.read_after_pause(ids).await;
        if outcomes.iter().all(Result::is_ok) {
            return outcomes;
        }
        let places = Vec::from_iter((0..ids.len()).filter(|&at| matches!(outcomes[at], Err(Miss::Absent))));
        let findings = self.api.ask_peers(self.asker, places.iter().map(|&at| Subject::Id(ids[at])).collect()).await;
        let (denied, others): (Vec<_>, Vec<_>) =
            places.into_iter().zip(findings).partition(|it| it.1 == Finding::Absent);
        let ids_of = |found: &[(usize, Finding)]| Vec::from_iter(found.iter().map(|&(at, _)| ids[at]));
        for (&(at, finding), outcome) in others.iter().zip(self.read(&ids_of(&others), CaughtUp::default()).await) {
            outcomes[at] = outcome.map_err(|miss| match miss {
                Miss::NotCaughtUp if finding == Finding::Exists => Miss::AtPeer,
                Miss::NotCaughtUp => Miss::Unsettled,
                miss => miss,
            });
        }
        for (&(at, _), outcome) in denied.iter().zip(self.read_after_pause(&ids_of(&denied)).await) {
            outcomes[at] = outcome;
        }
        outcomes
    }

    /// A refusal that is owed to a short pause is better replaced by an answer a moment later.
    async fn read_after_pause(&self, ids: &[TransactionId]) -> Vec<Result<T, Miss>> {
        let (api, before) = (self.api, self.api.caught_up());
        let mut outcomes = self.read(ids, before).await;
        let is_unsure = |caught_up, at: usize| matches!(Miss::of(api, ids[at], caught_up), Miss::NotCaughtUp);
        let mut places = Vec::from_iter((0..ids.len()).filter(|&at| outcomes[at].is_err() && is_unsure(before, at)));
        let caught_up = api.caught_up_soon(!places.is_empty()).await;
        places.retain(|&at| !is_unsure(caught_up, at));
        let again = self.read(&Vec::from_iter(places.iter().map(|&at| ids[at])), caught_up).await;
        places.into_iter().zip(again).for_each(|(at, outcome)| outcomes[at] = outcome);
        outcomes
    }

    /// What the pool alone says. No peer has been asked, so a client must not be told that one is absent.
    pub async fn read(&self, ids: &[TransactionId], caught_up: CaughtUp) -> Vec<Result<T, Miss>> {
        if ids.is_empty() {
            return Vec::new();
        }
        let outcomes = self.try_to_read(ids, caught_up).await;
        outcomes.unwrap_or_else(|problem| ids.iter().map(|_| Err(problem.clone().into())).collect())
    }

    async fn try_to_read(&self, ids: &[TransactionId], caught_up: CaughtUp) -> Result<Vec<Result<T, Miss>>, Problem> {
        let (api, mut disputes) = (self.api, Vec::with_capacity(ids.len()));
        let _permit = match self.permits {
            Some(permits) => {
                Some(api.unless_reads_hang(async { permits.acquire().await.map_err(|_| stopping()) }).await?)
            }
            None => None,
        };
        for id in ids {
            match api.let_expire(id.created_ms, id.created_ms.saturating_add(1)).await {
                Err(stall) if stall.code() == Code::Busy => return Err(stall),
                outcome => disputes.push(outcome.map_err(Miss::from)),
            }
        }
        let found = match self.read_at_hand(ids) {
            Some(found) => found,
            None => {
                let (pool, wanted, fetch) = (api.pool.clone(), ids.to_vec(), self.fetch);
                let milestones = api.milestones.clone();
                let read = move || {
                    let found = fetch(&pool, &wanted).into_iter().zip(&wanted);
                    Vec::from_iter(found.map(|(found, id)| (found, is_cut_short(&pool, &milestones, id))))
                };
                Box::pin(api.off_thread(read)).await?
            }
        };
        let outcomes = ids.iter().zip(disputes).zip(found).map(|((&id, dispute), (found, is_cut_short))| {
            dispute?;
            if is_cut_short {
                return Err(Problem::not_ready(Busy::CutShort).into());
            }
            let held = found.map_err(Problem::busy)?.ok_or_else(|| Miss::of(api, id, caught_up))?;
            api.require_undisputed(id.created_ms)?;
            Ok(held)
        });
        Ok(outcomes.collect())
    }

    /// Only what has expired can be [cut short](is_cut_short), and that is left to a reader.
    fn read_at_hand(&self, ids: &[TransactionId]) -> Option<Vec<(Found<T>, bool)>> {
        let pool = &self.api.pool;
        let read = |id: &TransactionId| {
            let found = pool.get_recent(id).filter(|_| !pool.has_expired(id.created_ms))?;
            Some((Ok(found.map(self.keep)), false))
        };
        (ids.len() <= AT_HAND_MAX).then(|| ids.iter().map(read).collect())?
    }
}

impl Miss {
    /// For one that the pool lacks. No peer can bring back what has expired, whatever else from that time is unverified.
    fn of(api: &Api, id: TransactionId, caught_up: CaughtUp) -> Self {
        if api.is_void(&id) {
            return Self::Void;
        }
        let has_expired = api.pool.has_expired(id.created_ms);
        let (miss, stamp) = if has_expired { (Self::Expired, u64::MAX) } else { (Self::Absent, id.created_ms) };
        if caught_up.holds_at(stamp, &api.pool) { miss } else { Self::NotCaughtUp }
    }

    pub fn into_problem(self, id: TransactionId) -> Problem {
        let not_ready = |reason: &str| Problem::not_ready(format_args!("{reason}; ask again later, or elsewhere"));
        match self {
            Self::Absent | Self::Expired => Problem::not_held(id),
            Self::Void => Problem::void(id),
            Self::NotCaughtUp => not_ready(&format!("{NOT_CAUGHT_UP}, and may yet get it")),
            Self::AtPeer => not_ready("it exists, and has yet to reach this node"),
            Self::Unsettled => not_ready("this node could not find out whether its peers hold it"),
            Self::Trouble(problem) => *problem,
        }
    }
}

impl From<Problem> for Miss {
    fn from(problem: Problem) -> Self {
        Self::Trouble(Box::new(problem))
    }
}
