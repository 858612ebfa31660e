//! Who a request is from, what they may do, and how much of it.
//!
//! Whoever shows the API's or the admin's token is the customer `default`, and so is everybody if no token is asked for.
//! That one has every scope and no limit.
//!
//! Beside the operator's limits there is one rule, which needs no setting: a customer may begin a request only while it has
//! less under way than is still free. So one that floods holds half at most, two hold a third each, and a newcomer finds room.
//! Waits and sets of keys cost no work while they last, so for those the rule applies only to the last eighth of the room.
//!
//! Refusing a transaction costs half of what accepting it does. So a customer that is refused very many has further batches
//! turned away unread, or its refusals would take the time in which the node could clear its overload.

use axum::http::StatusCode;
use parking_lot::{Mutex, RwLock};
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewire_protocol::{Busy, Verdict};
use tidewire_transaction::TransactionId;
use tokio::time::Instant;

use super::ApiToken;
use super::answer::{Code, Problem};
use super::exposition::Metrics;
use crate::fair_queue::Share;

/// The name of the customer who shows no token of a customer's.
pub const DEFAULT_CUSTOMER: &str = "default";

/// A customer, as the operator describes it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CustomerConfig {
    /// Names it in metrics and refusals.
    pub name: String,
    /// Any of these is its own. Two let it change over without a gap.
    pub tokens: Vec<ApiToken>,
    /// What it may do.
    pub scopes: Vec<Scope>,
    /// How much. One that is not listed does not apply.
    pub limits: Vec<(Limit, NonZeroU64)>,
}

/// A kind of request. Any customer may ask for `/v1/status`, and none may change the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Submitting transactions and batches.
    Submit,
    /// Getting, looking up, following and digesting them.
    Read,
    /// `/metrics`, which names the other customers.
    Metrics,
}

/// Something that a customer may have only so much of. Of a rate, it may use a second's worth at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// Transactions submitted, whatever their answers.
    TransactionsPerSecond,
    /// Their bytes.
    BytesPerSecond,
    /// Requests that read. A look-up counts once for each ID.
    ReadsPerSecond,
    /// Reads that are under way at once, such as streams and waits.
    OpenReads,
}

impl Scope {
    /// Every one.
    pub const ALL: [Self; 3] = [Self::Submit, Self::Read, Self::Metrics];

    /// As an operator writes it.
    pub fn name(self) -> &'static str {
        ["submit", "read", "metrics"][self as usize]
    }
}

impl Limit {
    /// Every one.
    pub const ALL: [Self; 4] =
        [Self::TransactionsPerSecond, Self::BytesPerSecond, Self::ReadsPerSecond, Self::OpenReads];

    /// As an operator writes it.
    pub fn name(self) -> &'static str {
        ["transactions-per-second", "bytes-per-second", "reads-per-second", "open-reads"][self as usize]
    }
}

/// What a refusal and the metrics call the rule that needs no setting.
const FAIR_SHARE: &str = "fair-share";
/// Of a rate, a customer may use so much at once.
const BURST: Duration = Duration::from_secs(1);
/// What a customer is told to wait if it has too much under way.
const CROWDED_WAIT: Duration = Duration::from_secs(1);

/// So many of a customer's transactions a second are read only to be refused for overload, and those of this time at once.
const REFUSALS_READ_MAX: (NonZeroU64, Duration) = (NonZeroU64::new(100_000).unwrap(), Duration::from_millis(200));

/// A customer of a running node. It outlasts a reload that keeps its name.
#[derive(Default)]
pub(crate) struct Customer {
    name: String,
    scopes: RwLock<Vec<Scope>>,
    /// By [`Limit`], with 0 for none.
    limits: [AtomicU64; Limit::ALL.len()],
    /// For each rate, when all that the customer has used will have been paid for.
    paid_at: Mutex<[Option<Instant>; Limit::ALL.len()]>,
    /// The same for what it has been refused for overload.
    refusals_paid_at: Mutex<Option<Instant>>,
    /// By [`Resource`]: what it has under way, and what all customers have.
    held: [AtomicU64; 3],
    held_by_all: Arc<[AtomicU64; 3]>,
    pub at_validator: Share,
    pub at_intake: Share,
    pub(super) answers: [AtomicU64; Code::OF_SUBMISSIONS.len()],
    submitted_bytes: AtomicU64,
    reads: AtomicU64,
    /// By [`Limit`], and then for the fair share.
    refusals: [AtomicU64; Limit::ALL.len() + 1],
}

#[derive(Clone, Copy)]
enum Resource {
    /// In bytes of memory.
    Submissions,
    Reads,
    /// In bytes of memory.
    Keys,
}

/// Whose reads leave a customer no room for another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Crowding {
    Own,
    Shared,
}

/// Counts among what a customer has under way, until it is dropped.
pub(super) struct Holding(Arc<Customer>, Resource, u64);

impl Customer {
    /// The customer `default`, who is a node's first.
    pub(super) fn first() -> Self {
        Self { name: DEFAULT_CUSTOMER.into(), scopes: Scope::ALL.to_vec().into(), ..Self::default() }
    }

    /// Another of the same node.
    pub(super) fn beside(&self, name: &str) -> Self {
        Self { name: name.into(), held_by_all: self.held_by_all.clone(), ..Self::default() }
    }

    pub(super) fn configure(&self, config: &CustomerConfig) {
        self.scopes.write().clone_from(&config.scopes);
        for limit in Limit::ALL {
            let most = config.limits.iter().find(|(it, _)| *it == limit);
            let before = self.limits[limit as usize].swap(most.map_or(0, |(_, most)| most.get()), Relaxed);
            // What it owes is paid off sooner at a higher rate.
            let (paid_at, now) = (&mut self.paid_at.lock()[limit as usize], Instant::now());
            *paid_at = paid_at
                .zip(most)
                .map(|(at, (_, most))| now + (at - now).mul_f64(before as f64 / most.get() as f64).min(at - now));
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub(super) fn require(&self, scope: Scope) -> Result<(), Problem> {
        if self.scopes.read().contains(&scope) {
            return Ok(());
        }
        let detail = format_args!("the customer `{}` lacks the scope `{}`", self.name, scope.name());
        Err(Problem::new(Code::Forbidden, StatusCode::FORBIDDEN, detail))
    }

    /// Charges for transactions of these sizes, from the first on. If not all fit, it says how many do.
    pub(super) fn spend_on(&self, sizes: impl Iterator<Item = usize>) -> Result<(), (usize, Problem)> {
        let limits = [Limit::TransactionsPerSecond, Limit::BytesPerSecond];
        if limits.iter().all(|&limit| self.limit(limit).is_none()) {
            self.submitted_bytes.fetch_add(sizes.sum::<usize>() as u64, Relaxed);
            return Ok(());
        }
        for (count, size) in sizes.enumerate() {
            self.spend(&[(limits[0], 1), (limits[1], size)]).map_err(|problem| (count, problem))?;
            self.submitted_bytes.fetch_add(size as u64, Relaxed);
        }
        Ok(())
    }

    /// Charges a request that has been let in for so many further reads, which are paid off before the next. Others may have
    /// been charged since it was let in.
    pub(super) fn add_reads(&self, count: usize) -> Result<(), Problem> {
        if let Some(rate) = self.limit(Limit::ReadsPerSecond) {
            let (paid_at, now) = (&mut self.paid_at.lock()[Limit::ReadsPerSecond as usize], Instant::now());
            let owed = paid_at.map_or(Duration::ZERO, |at| at - now);
            if owed > BURST {
                return Err(self.refuse(Some(Limit::ReadsPerSecond), owed + cost(1, rate) - BURST));
            }
            *paid_at = Some(now + owed + cost(count, rate));
        }
        self.reads.fetch_add(count as u64, Relaxed);
        Ok(())
    }

    /// Charges for the transactions that found no room on the uplink or in the network.
    pub(super) fn spend_on_refusals(&self, verdicts: &[(TransactionId, Verdict)]) {
        let refused = verdicts.iter().filter(|(_, it)| matches!(it, Verdict::Busy(Busy::Uplink | Busy::Behind)));
        if let count @ 1.. = refused.count() {
            let mut paid_at = self.refusals_paid_at.lock();
            *paid_at = (*paid_at).max(Some(Instant::now())).map(|at| at + cost(count, REFUSALS_READ_MAX.0));
        }
    }

    /// Whether its next batch is worth reading.
    pub(super) fn check_refusals(&self) -> Result<(), Problem> {
        match *self.refusals_paid_at.lock() {
            Some(at) if at - Instant::now() > REFUSALS_READ_MAX.1 => {
                Err(Problem::not_stored("the node is overloaded, and short of processor time"))
            }
            _ => Ok(()),
        }
    }

    /// All or none. An amount of over a second's worth passes once nothing is owed, and has to be paid off afterwards.
    fn spend(&self, amounts: &[(Limit, usize)]) -> Result<(), Problem> {
        let (mut paid_at, now) = (self.paid_at.lock(), Instant::now());
        let mut later = *paid_at;
        for &(limit, amount) in amounts {
            let Some(rate) = self.limit(limit) else { continue };
            let cost = cost(amount, rate);
            let owed = paid_at[limit as usize].map_or(Duration::ZERO, |at| at - now);
            if let Some(wait) = (owed + cost.min(BURST)).checked_sub(BURST).filter(|wait| !wait.is_zero()) {
                return Err(self.refuse(Some(limit), wait));
            }
            later[limit as usize] = Some(now + owed + cost);
        }
        *paid_at = later;
        Ok(())
    }

    /// For a submission that takes so much memory, of so much for all.
    pub(super) fn begin_submission(self: &Arc<Self>, bytes: usize, room: usize) -> Result<Holding, Problem> {
        self.hold(Resource::Submissions, bytes as u64, Some(room))
    }

    /// The answers to one that has begun, until they are sent.
    pub(super) fn keep_answers(self: &Arc<Self>, bytes: usize) -> Holding {
        self.add(Resource::Submissions, bytes as u64)
    }

    /// For a read, with room for so many if it has anybody to share with.
    pub(super) fn begin_read(self: &Arc<Self>, room: Option<usize>) -> Result<Holding, Problem> {
        if self.crowding(room) == Some(Crowding::Own) {
            return Err(self.refuse(Some(Limit::OpenReads), CROWDED_WAIT));
        }
        let holding = self.hold(Resource::Reads, 1, room)?;
        self.spend(&[(Limit::ReadsPerSecond, 1)])?;
        self.reads.fetch_add(1, Relaxed);
        Ok(holding)
    }

    /// The same for a set of keys.
    pub(super) fn keep_keys(self: &Arc<Self>, bytes: usize, room: Option<usize>) -> Result<Holding, Problem> {
        self.hold(Resource::Keys, bytes as u64, room)
    }

    /// What keeps it from opening another read: its own, or those of all customers.
    pub(super) fn crowding(&self, room: Option<usize>) -> Option<Crowding> {
        let open = self.held[Resource::Reads as usize].load(Relaxed);
        match self.limit(Limit::OpenReads) {
            Some(most) if open >= most.get() => Some(Crowding::Own),
            _ => self.is_beyond_share(Resource::Reads, 1, room).then_some(Crowding::Shared),
        }
    }

    pub(super) fn has_share_for_keys(&self, bytes: usize, room: Option<usize>) -> bool {
        !self.is_beyond_share(Resource::Keys, bytes as u64, room)
    }

    fn is_beyond_share(&self, resource: Resource, amount: u64, room: Option<usize>) -> bool {
        let Some(room) = room.map(|room| room as u64) else { return false };
        let free = room.saturating_sub(self.held_by_all[resource as usize].load(Relaxed) + amount);
        let is_contested = matches!(resource, Resource::Submissions) || free < room / 8;
        is_contested && self.held[resource as usize].load(Relaxed) > free
    }

    fn hold(self: &Arc<Self>, resource: Resource, amount: u64, room: Option<usize>) -> Result<Holding, Problem> {
        if self.is_beyond_share(resource, amount, room) {
            return Err(self.refuse(None, CROWDED_WAIT));
        }
        Ok(self.add(resource, amount))
    }

    fn add(self: &Arc<Self>, resource: Resource, amount: u64) -> Holding {
        [&self.held, &self.held_by_all].iter().for_each(|held| _ = held[resource as usize].fetch_add(amount, Relaxed));
        Holding(self.clone(), resource, amount)
    }

    fn limit(&self, limit: Limit) -> Option<NonZeroU64> {
        NonZeroU64::new(self.limits[limit as usize].load(Relaxed))
    }

    fn refuse(&self, limit: Option<Limit>, wait: Duration) -> Problem {
        self.refusals[limit.map_or(Limit::ALL.len(), |limit| limit as usize)].fetch_add(1, Relaxed);
        let reason = match limit.and_then(|limit| Some((limit.name(), self.limit(limit)?))) {
            Some((name, most)) => format!("is at its limit of {most} {name}"),
            None => "has more than its share of this node's requests under way".into(),
        };
        Problem::limited(
            limit.map_or(FAIR_SHARE, Limit::name),
            limit.and_then(|limit| self.limit(limit)).map(NonZeroU64::get),
            wait,
            format_args!("the customer `{}` {reason}", self.name),
        )
    }
}

fn cost(amount: usize, rate: NonZeroU64) -> Duration {
    Duration::from_nanos(amount as u64 * 1_000_000_000 / rate)
}

impl Drop for Holding {
    fn drop(&mut self) {
        let Self(customer, resource, amount) = self;
        [&customer.held, &customer.held_by_all]
            .iter()
            .for_each(|held| _ = held[*resource as usize].fetch_sub(*amount, Relaxed));
    }
}

impl Metrics {
    pub(super) fn add_customers(&mut self, customers: &[Arc<Customer>]) {
        let mut add = |kind, name, help, samples: &dyn Fn(&Customer) -> Vec<(String, &AtomicU64)>| {
            let samples = customers.iter().flat_map(|customer| {
                let name = customer.name.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
                let labelled =
                    move |(more, it): (_, &AtomicU64)| (format!("{{customer=\"{name}\"{more}}}"), it.load(Relaxed));
                samples(customer).into_iter().map(labelled)
            });
            self.family(kind, name, help, samples);
        };
        add("counter", "customer_submissions_total", "Answers to each customer's submissions", &|it| {
            let labels = Code::OF_SUBMISSIONS.map(|code| format!(",code=\"{}\"", <&str>::from(code)));
            labels.into_iter().zip(&it.answers).collect()
        });
        add("counter", "customer_limited_total", "Requests refused with 429, whole or in part", &|it| {
            let names = Limit::ALL.map(Limit::name).into_iter().chain([FAIR_SHARE]);
            names.map(|name| format!(",limit=\"{name}\"")).zip(&it.refusals).collect()
        });
        add("counter", "customer_submitted_bytes_total", "Bytes of the transactions within its limits", &|it| {
            vec![(String::new(), &it.submitted_bytes)]
        });
        add("counter", "customer_reads_total", "Reads within its limits", &|it| vec![(String::new(), &it.reads)]);
        add("gauge", "customer_open_reads", "Its streams, waits and other reads under way", &|it| {
            vec![(String::new(), &it.held[Resource::Reads as usize])]
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::repeat_n;

    fn limited(limits: &[(Limit, u64)]) -> Customer {
        let limits = limits.iter().map(|&(limit, most)| (limit, most.try_into().unwrap())).collect();
        let customer = Customer::first();
        customer.configure(&CustomerConfig { name: "shop".into(), tokens: Vec::new(), scopes: Vec::new(), limits });
        customer
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_counts_transactions_and_saves_up_one_second() {
        let customer = limited(&[(Limit::TransactionsPerSecond, 10)]);
        let taken = || customer.spend_on(repeat_n(400, 1000)).unwrap_err().0;
        assert_eq!([taken(), taken()], [10, 0]);
        tokio::time::advance(Duration::from_millis(350)).await;
        assert_eq!(taken(), 3);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(taken(), 10);
    }

    #[tokio::test(start_paused = true)]
    async fn a_transaction_of_over_a_seconds_bytes_passes_and_is_paid_off() {
        let customer = limited(&[(Limit::TransactionsPerSecond, 1), (Limit::BytesPerSecond, 1000)]);
        for second in 0..=10 {
            assert_eq!(customer.spend_on(repeat_n(5000, 1)).is_ok(), second % 5 == 0, "after {second} s");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }

    /// T1355.
    #[tokio::test(start_paused = true)]
    async fn of_lookups_that_were_let_in_together_only_the_first_passes_the_limit() {
        let customer = Arc::new(limited(&[(Limit::ReadsPerSecond, 50)]));
        assert!((0..40).all(|_| customer.begin_read(None).is_ok()));
        assert_eq!((0..40).filter(|_| customer.add_reads(999).is_ok()).count(), 1);
        tokio::time::advance(Duration::from_secs(20)).await;
        assert!(customer.begin_read(None).is_ok() && customer.add_reads(999).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_raised_limit_shortens_what_is_owed() {
        let customer = limited(&[(Limit::BytesPerSecond, 1)]);
        assert!(customer.spend_on(repeat_n(5000, 1)).is_ok());
        let limits = vec![(Limit::BytesPerSecond, 1000.try_into().unwrap())];
        customer.configure(&CustomerConfig { name: "shop".into(), tokens: Vec::new(), scopes: Vec::new(), limits });
        assert!(customer.spend_on(repeat_n(400, 1)).is_err());
        tokio::time::advance(Duration::from_secs(5)).await;
        assert!(customer.spend_on(repeat_n(400, 1)).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn batches_go_unread_only_while_very_many_are_refused_for_overload() {
        let id = TransactionId { created_ms: 0, hash: [0; 32] };
        // Of 1,000 batches, which come so many milliseconds apart.
        let read = async |verdict: Verdict, pause_ms| {
            let (customer, mut read) = (Customer::first(), 0);
            for _ in 0..1000 {
                if customer.check_refusals().is_ok() {
                    customer.spend_on_refusals(&vec![(id, verdict.clone()); 1000]);
                    read += 1;
                }
                tokio::time::advance(Duration::from_millis(pause_ms)).await;
            }
            read
        };
        assert_eq!(read(Verdict::Busy(Busy::Uplink), 1).await, 120);
        assert_eq!([read(Verdict::Busy(Busy::Uplink), 10).await, read(Verdict::Held, 1).await], [1000; 2]);
    }

    #[test]
    fn reads_and_keys_may_take_all_but_an_eighth_and_a_newcomer_still_finds_room() {
        let first = Customer::first();
        for resource in [Resource::Reads, Resource::Keys] {
            let flood = |name| {
                let customer = Arc::new(first.beside(name));
                Vec::from_iter(std::iter::from_fn(|| customer.hold(resource, 1, Some(16_000)).ok()))
            };
            assert_eq!(["one", "two", "three"].map(flood).each_ref().map(Vec::len), [14_000, 1000, 500]);
        }
    }

    #[test]
    fn however_many_flood_a_newcomer_finds_room() {
        let first = Customer::first();
        let flood = |name| {
            let customer = Arc::new(first.beside(name));
            Vec::from_iter(std::iter::from_fn(|| customer.begin_submission(1, 1000).ok()))
        };
        let held = ["one", "two", "three"].map(flood);
        assert_eq!(held.each_ref().map(Vec::len), [500, 250, 125]);
        drop(held);
        assert_eq!(flood("four").len(), 500);
    }
}
