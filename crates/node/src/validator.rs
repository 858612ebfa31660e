//! A network's own rule for what is valid, and the threads that apply it. `docs/validator.md` has the consequences.
//!
//! Transactions are checked on their way to the driver, by the task that read them, so the protocol never sees one that
//! the rule refuses and neither the relay's thread nor the API's does any of the work.
//!
//! The workers' queue needs no limit of its own, because whoever has put work in it waits. A link has no more chunks
//! there than there are workers, and reads nothing meanwhile, so links take turns and TCP slows a peer that sends too
//! much. All clients together have [`CLIENTS_SHARE`] transactions there, and the rest are told `busy`.

use futures_util::{StreamExt, TryStreamExt, stream};
use std::borrow::Cow;
use std::fmt::Debug;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tidewire_transaction::Transaction;
use tokio::sync::{Semaphore, oneshot};

/// Transactions that a worker takes at once: enough for a batch of signatures to pay, and only a few milliseconds of work.
const CHUNK_SIZE: usize = 64;
/// Two full batches, so that one is ready when the other is done.
const CLIENTS_SHARE: usize = 2000;
/// How long a submission waits for room in that share. It leaves time to check and sync within the second.
const CLIENT_TIMEOUT: Duration = Duration::from_millis(400);

/// What a network demands of a transaction beyond its form, such as a signature.
///
/// Nodes that disagree about one transaction hang up on each other. So the verdict must depend on the transaction's
/// bytes alone: not on a clock, a ledger or what else is held. Those bytes come from anyone, and a panic stops the node.
///
/// In particular it must not count. To limit each payer, demand the signature of someone who does: `docs/validator.md`.
pub trait Validator: Debug + Send + Sync {
    /// Names the rule, like `payments-1`, as part of the network's name. Nodes link only if they have the same, so it
    /// must change if any verdict does.
    fn name(&self) -> &str;

    /// Judges one transaction.
    fn check(&self, transaction: &Transaction) -> Result<(), Refusal>;

    /// A short cut for many: true only if [`check`](Self::check) would pass every one.
    ///
    /// False is always safe, since the node then checks them one at a time.
    fn all_pass(&self, _transactions: &[Transaction]) -> bool {
        false
    }

    /// How many bytes a [`key`](Self::key) has, if the rule gives any.
    fn key_size(&self) -> Option<usize> {
        None
    }

    /// What clients may wait for this transaction by, such as its payee's account. It has passed [`check`](Self::check).
    ///
    /// This is asked of every transaction while anyone waits, and on the API's thread, so it must be quick.
    fn key<'a>(&self, _transaction: &'a Transaction) -> Option<Cow<'a, [u8]>> {
        None
    }
}

/// Why a [`Validator`] refuses a transaction. A client reads this as the `detail` of its `invalid`.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(Cow<'static, str>);

impl Refusal {
    /// A refusal for this reason.
    pub fn new(reason: impl Into<Cow<'static, str>>) -> Self {
        Self(reason.into())
    }
}

/// A validator and its threads, which end when this is dropped.
pub(crate) struct Checker {
    validator: Arc<dyn Validator>,
    workers: rayon::ThreadPool,
    clients_share: Semaphore,
    pub usage: Arc<Usage>,
}

/// What the workers have done since the start.
#[derive(Default)]
pub(crate) struct Usage {
    pub transactions: AtomicU64,
    pub nanoseconds: AtomicU64,
}

impl Checker {
    /// By default it leaves one core to the rest of the node.
    pub fn start(validator: Arc<dyn Validator>, threads: Option<NonZeroUsize>) -> io::Result<Self> {
        let spare_cores = || std::thread::available_parallelism().map_or(1, |cores| (cores.get() - 1).clamp(1, 8));
        let workers = rayon::ThreadPoolBuilder::new().num_threads(threads.map_or_else(spare_cores, NonZeroUsize::get));
        let workers = workers.thread_name(|_| "validator".into()).build().map_err(io::Error::other)?;
        Ok(Self { validator, workers, clients_share: Semaphore::new(CLIENTS_SHARE), usage: Arc::default() })
    }

    /// A verdict on each of a client's transactions, in order, unless too many are being checked already.
    pub async fn check_submitted(&self, transactions: &[Transaction]) -> Option<Vec<Result<(), Refusal>>> {
        let room = self.clients_share.acquire_many(transactions.len().min(CLIENTS_SHARE) as u32);
        let _room = tokio::time::timeout(CLIENT_TIMEOUT, room).await.ok()?.ok()?;
        Some(self.judge::<Vec<_>>(transactions).concat().await)
    }

    /// Stops at the first refusal. It costs the peer its link, so the other verdicts are not worth their work.
    pub async fn check_relayed(&self, transactions: &[Transaction]) -> Result<(), Refusal> {
        self.judge::<Result<(), Refusal>>(transactions).try_collect().await
    }

    /// The verdicts on each chunk, gathered into a `V`, in order.
    fn judge<V>(&self, transactions: &[Transaction]) -> impl stream::Stream<Item = V>
    where
        V: FromIterator<Result<(), Refusal>> + Send + 'static,
    {
        // Equal chunks, so that no small remainder misses the benefit of a batch.
        let size = transactions.len().div_ceil(transactions.len().div_ceil(CHUNK_SIZE).max(1)).max(1);
        let chunks: Vec<_> = transactions.chunks(size).map(<[_]>::to_vec).collect();
        stream::iter(chunks).map(|chunk| self.judge_chunk(chunk)).buffered(self.workers.current_num_threads())
    }

    async fn judge_chunk<V>(&self, chunk: Vec<Transaction>) -> V
    where
        V: FromIterator<Result<(), Refusal>> + Send + 'static,
    {
        let (validator, usage, (reply, verdicts)) = (self.validator.clone(), self.usage.clone(), oneshot::channel());
        self.workers.spawn_fifo(move || {
            if reply.is_closed() {
                return;
            }
            let start = Instant::now();
            let all_pass = chunk.len() > 1 && validator.all_pass(&chunk);
            let verdicts = chunk.iter().map(|each| if all_pass { Ok(()) } else { validator.check(each) }).collect();
            usage.transactions.fetch_add(chunk.len() as u64, Relaxed);
            usage.nanoseconds.fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
            let _ = reply.send(verdicts);
        });
        verdicts.await.expect("a worker answers whoever still waits")
    }
}
