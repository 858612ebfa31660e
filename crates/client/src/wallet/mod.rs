//! Paying on a network that has an owner: sign a draft, have a sponsor endorse it, and submit it.
//!
//! A draft is stamped by its sponsor's clock, and signed again whenever that asks for another stamp. Until its endorsement
//! has come back nothing has been submitted, so that makes no second payment.

mod merging;
mod paying;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_grants::keys::{PublicKey, SigningKey};
use tidewire_grants::{Draft, LEAD_MS_MAX, request};
use tidewire_transaction::{Lifetime, Transaction, TransactionId};
use tokio::time::{Instant, sleep, timeout};

use crate::network::upload_time;
use crate::replies::root_cause;
use crate::{Denial, Error, Moment, Network, Sponsor, SubmitError};
use merging::Merging;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const REST_MIN: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(2);
/// A sponsor's clock may be put back a little between two requests.
const LEAD_MS: u64 = LEAD_MS_MAX - 100;
/// A draft's length, and its payer's key and signature.
const FRAME_SIZE: usize = 4 + 32 + 64;

/// One payer's key, and its sponsors. Clones share what they learn, and their connections.
#[derive(Clone)]
pub struct Wallet {
    shared: Arc<Shared>,
    patience: Duration,
}

struct Shared {
    network: tidewire_grants::Network,
    secret: SigningKey,
    sponsors: Vec<(Merging, Mutex<Option<Known>>)>,
    preferred: AtomicUsize,
}

/// A sponsor's key, and what its clock read at some moment.
#[derive(Clone, Copy)]
struct Known {
    key: PublicKey,
    time_ms: u64,
    heard: Moment,
    /// For how long an endorsement may be kept from its caller: half of what nodes allow.
    keeps_for: Duration,
}

/// With its sponsor's number.
type Endorsed = Result<(Transaction, usize), EndorseError>;

/// What a payer wants relayed.
#[derive(Debug, Clone, Copy)]
pub struct Payment<'a> {
    /// The transactions that must be admitted first.
    pub parents: &'a [TransactionId],
    /// Any bytes. They need a serial number: equal terms may become one transaction, and one payment may become two.
    pub terms: &'a [u8],
}

/// Why a payment has no endorsement.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EndorseError {
    /// It is malformed, or every sponsor finds fault with it, its payer or the token.
    #[error("no sponsor will endorse the payment: {0}")]
    Refused(String),
    /// It may be tried again later.
    #[error("no sponsor has endorsed the payment in time: {0}")]
    Unavailable(String),
}

/// Why [`Wallet::pay`] has no receipt.
#[derive(Debug, thiserror::Error)]
pub enum PayError {
    /// Nothing was submitted.
    #[error("nothing was submitted")]
    Unendorsed(#[from] EndorseError),
    /// The payment was endorsed. [`SubmitError::Void`] says that no sponsor had a sound grant in time.
    #[error("the payment is not confirmed")]
    Unaccepted(#[from] SubmitError),
}

/// A payment that has yet to be endorsed.
struct Open<'a> {
    number: usize,
    payment: Payment<'a>,
    /// By its parents' stamps, and by what a sponsor has asked for.
    earliest_ms: u64,
    /// By how many sponsors in a row.
    refusals: usize,
    /// Whether the sponsor that is being asked will not endorse it for now.
    is_held_up: bool,
    words: String,
}

impl Wallet {
    /// Signs for that network alone, whatever a sponsor says. It starts with the first sponsor.
    ///
    /// # Panics
    /// If there is none.
    pub fn new(
        network: tidewire_grants::Network,
        secret: SigningKey,
        sponsors: impl IntoIterator<Item = Sponsor>,
    ) -> Self {
        let sponsors =
            Vec::from_iter(sponsors.into_iter().map(|sponsor| (Merging::new(sponsor, secret), Mutex::default())));
        assert!(!sponsors.is_empty(), "a wallet needs at least one sponsor");
        let shared = Arc::new(Shared { network, secret, sponsors, preferred: AtomicUsize::new(0) });
        Self { shared, patience: Network::PATIENCE_DEFAULT }
    }

    /// Gives up once every sponsor has been tried, and none has endorsed anything for this long.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// The transaction that nodes take, for [`Network::submit_transaction`]. Its ID can be a parent at once.
    pub async fn endorse(&self, payment: Payment<'_>) -> Result<Transaction, EndorseError> {
        self.endorse_all(&[payment]).await.remove(0)
    }

    /// The same for many, in few requests. Submit them at once.
    ///
    /// It returns before the first is half as old as nodes allow. Those that a limit has held up so long are `Unavailable`.
    pub async fn endorse_all(&self, payments: &[Payment<'_>]) -> Vec<Result<Transaction, EndorseError>> {
        self.endorse_each(payments).await.into_iter().map(|it| Ok(it?.0)).collect()
    }

    async fn endorse_each(&self, payments: &[Payment<'_>]) -> Vec<Endorsed> {
        let mut results = vec![None; payments.len()];
        let mut open = Vec::from_iter(payments.iter().enumerate().map(|(number, &it)| Open::new(number, it)));
        let (count, mut number) = (self.shared.sponsors.len(), self.shared.preferred.load(Relaxed));
        let (mut served_at, mut rest, mut failures) = (Instant::now(), REST_MIN, 0);
        let mut due_at = None::<Instant>;
        while !open.is_empty() {
            let (before, asked_at) = (open.len(), Instant::now());
            let time_left = due_at.map_or(Duration::MAX, |at| at.saturating_duration_since(asked_at));
            if time_left.is_zero() {
                open.drain(..).for_each(|it| results[it.number] = Some(Err(it.left_for_the_next_call())));
                break;
            }
            let left = self.patience.saturating_sub(served_at.elapsed()).min(time_left);
            let keeps_for = self.offer(number, &mut open, &mut results, left).await;
            due_at = due_at.or(keeps_for.map(|it| Instant::now() + it));
            if open.len() < before {
                (served_at, rest, failures) = (Instant::now(), REST_MIN, 0);
            }
            let is_late = served_at.elapsed() > self.patience.max(REST_MAX);
            if open.iter().all(|it| !it.is_held_up) && !is_late {
                continue;
            }
            for it in open.extract_if(.., |it| it.refusals >= count) {
                results[it.number] = Some(Err(EndorseError::Refused(it.words)));
            }
            (number, failures) = (self.pass_over(number), failures + 1);
            if failures % count == 0 && !open.is_empty() {
                if served_at.elapsed() >= self.patience {
                    open.drain(..).for_each(|it| results[it.number] = Some(Err(EndorseError::Unavailable(it.words))));
                } else {
                    sleep(rest.mul_f32(rand::random_range(1.0..1.5))).await;
                    rest = REST_MAX.min(2 * rest);
                }
            }
        }
        results.into_iter().map(|result| result.expect("none is open")).collect()
    }

    /// Returns the next sponsor's number.
    fn pass_over(&self, number: usize) -> usize {
        let next = (number + 1) % self.shared.sponsors.len();
        let _ = self.shared.preferred.compare_exchange(number, next, Relaxed, Relaxed);
        next
    }

    /// Asks one sponsor for as many as one request holds, and takes those that are settled out of `open`.
    ///
    /// If it has endorsed any, returns for how long they keep.
    async fn offer(
        &self,
        number: usize,
        open: &mut Vec<Open<'_>>,
        results: &mut [Option<Endorsed>],
        wait_max: Duration,
    ) -> Option<Duration> {
        let (Merging { sponsor, .. }, known) = &self.shared.sponsors[number];
        open.iter_mut().for_each(|it| it.is_held_up = false);
        match self.ask(number, open, wait_max).await {
            Ok((answers, keeps_for)) => {
                let has_endorsed = answers.iter().any(|(_, answer)| matches!(answer, Ok(Ok(_))));
                for (at, answer) in answers {
                    results[open[at].number] = open[at].note(sponsor, answer).map(|it| Ok((it?, number)));
                }
                open.retain(|it| results[it.number].is_none());
                has_endorsed.then_some(keeps_for)
            }
            Err(setback) => {
                // It may have a new key, or be another behind the same address.
                *known.lock().expect("no holder panics") = None;
                sponsor.dial_anew();
                open.iter_mut().for_each(|it| drop(it.note(sponsor, Ok(Err(setback.clone())))));
                None
            }
        }
    }

    /// Each answer comes with its place in `open`. A failure of the whole request is the same denial for all.
    async fn ask(
        &self,
        number: usize,
        open: &[Open<'_>],
        wait_max: Duration,
    ) -> Result<(Vec<(usize, Answer)>, Duration), Denial> {
        let (Shared { network, secret, .. }, (requests, known)) = (&*self.shared, &self.shared.sponsors[number]);
        let Known { key, time_ms, heard, keeps_for } = self.known(number).await?;
        let first_ms = open.iter().map(|it| it.earliest_ms).min().unwrap_or(0);
        let wait = Duration::from_millis(first_ms.saturating_sub(heard.count_on(time_ms) + LEAD_MS));
        if wait > wait_max.max(REST_MAX) {
            let detail = format!("the earliest stamp that it or a parent allows is {} s away", wait.as_secs());
            return Err(Denial::Unavailable { detail });
        } else if !wait.is_zero() {
            sleep(wait).await;
        }
        let (now_ms, mut size) = (heard.count_on(time_ms), 0);
        let due = open.iter().enumerate().filter(|(_, it)| it.earliest_ms <= first_ms.max(now_ms + LEAD_MS));
        let fitting = due.take(request::DRAFTS_MAX).take_while(|(_, Open { payment, .. })| {
            let is_first = size == 0;
            size += FRAME_SIZE + Transaction::size_of(payment.parents.len(), payment.terms.len());
            is_first || size <= request::BYTES_MAX
        });
        let (mut answers, mut drafts) = (Vec::new(), Vec::new());
        for (at, Open { payment, earliest_ms, .. }) in fitting {
            match Draft::sign(network, now_ms.max(*earliest_ms), payment.parents, payment.terms, secret) {
                Ok(draft) => drafts.push((at, draft)),
                Err(flaw) => answers.push((at, Err(flaw))),
            }
        }
        if !drafts.is_empty() {
            let (places, drafts): (Vec<_>, Vec<_>) = drafts.into_iter().unzip();
            let reply = requests.endorse(key, drafts).await?;
            *known.lock().expect("no holder panics") =
                Some(Known { key, time_ms: reply.time_ms, heard: Moment::now(), keeps_for });
            answers.extend(places.into_iter().zip(reply.results.into_iter().map(Ok)));
        }
        Ok((answers, keeps_for))
    }

    async fn known(&self, number: usize) -> Result<Known, Denial> {
        let (Merging { sponsor, .. }, known) = &self.shared.sponsors[number];
        if let Some(known) = *known.lock().expect("no holder panics") {
            return Ok(known);
        }
        let (status, error_max_ms) = patiently(0, sponsor.status_with_clock_error()).await?;
        if status.network_id != *self.shared.network.id() {
            return Err(Denial::Refused { detail: "it serves a network of another name or owner".into() });
        }
        let keeps_for = Duration::from_millis(error_max_ms.unwrap_or(Lifetime::default().max_clock_error_ms) / 2);
        Ok(Known { key: status.key, time_ms: status.time_ms, heard: Moment::now(), keeps_for })
    }
}

/// A sponsor's answer, unless the payment cannot even be signed.
type Answer = Result<Result<Transaction, Denial>, tidewire_grants::Invalid>;

impl<'a> Open<'a> {
    fn new(number: usize, payment: Payment<'a>) -> Self {
        let earliest_ms = payment.parents.iter().map(|parent| parent.created_ms).max().unwrap_or(0);
        Self { number, payment, earliest_ms, refusals: 0, is_held_up: false, words: "it was not its turn".into() }
    }

    fn left_for_the_next_call(&self) -> EndorseError {
        EndorseError::Unavailable(format!("{}, and the others must be submitted before they grow too old", self.words))
    }

    /// Returns its result, if this settles it.
    fn note(&mut self, sponsor: &Sponsor, answer: Answer) -> Option<Result<Transaction, EndorseError>> {
        let denial = match answer {
            Ok(Err(denial)) => denial,
            Ok(Ok(transaction)) => return Some(Ok(transaction)),
            Err(flaw) => return Some(Err(EndorseError::Refused(flaw.to_string()))),
        };
        self.words = format!("{}: {denial}", sponsor.address());
        self.refusals = if matches!(denial, Denial::Refused { .. }) { self.refusals + 1 } else { 0 };
        self.is_held_up = !matches!(denial, Denial::Later { .. });
        let parents_ms = Self::new(0, self.payment).earliest_ms;
        self.earliest_ms = if let Denial::Later { stamp_ms } = denial { stamp_ms.max(parents_ms) } else { parents_ms };
        None
    }
}

/// For a request that sends so many bytes.
async fn patiently<T>(size: usize, request: impl Future<Output = Result<T, Error>>) -> Result<T, Denial> {
    let limit = ANSWER_TIMEOUT + upload_time(size);
    match timeout(limit, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(Error::Refused { status: 400 | 401 | 403 | 405 | 413, detail })) => Err(Denial::Refused { detail }),
        Ok(Err(Error::Refused { detail, .. })) => Err(Denial::Unavailable { detail }),
        Ok(Err(error)) => Err(Denial::Unavailable { detail: root_cause(&error).to_string() }),
        Err(_) => Err(Denial::Unavailable { detail: format!("no answer in {} s", limit.as_secs()) }),
    }
}
