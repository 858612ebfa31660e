//! More cores for the work on bytes, while one is not enough.
//!
//! Handing a message to another thread costs a wake-up and cold caches, so links run on the relay's thread as a rule.
//! Once that uses most of a core, a very busy link moves to a worker thread with all that it does: sockets, ciphers,
//! hashing, and reading bodies. It moves back when it has calmed down. The driver and the protocol notice neither.

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle};

use super::Facts;
use super::lanes::Lanes;
use crate::pace::Pace;
use crate::runtime_thread::RuntimeThread;

/// In bytes a second, both ways together. The whole flood at 7,000 tx/s is less than either.
const BUSY_FROM: f64 = 8e6;
const CALM_BELOW: f64 = 4e6;
/// Of a core, for the relay's thread. One that has to share its core never gets so much, and workers would not help it.
const CROWDED_FROM: f64 = 0.55;
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// The work on bytes is less than the protocol's, so a few always keep up with it.
const THREADS_MAX: usize = 3;

thread_local! {
    static IS_WORKER: Cell<bool> = const { Cell::new(false) };
}

/// The threads, which start as they are needed.
pub(crate) struct Workers {
    threads: usize,
    started: Mutex<Vec<RuntimeThread>>,
}

/// All that a link does, on whichever thread.
pub(super) struct Work {
    pub task: Pin<Box<dyn Future<Output = ()> + Send>>,
    pub lanes: Arc<Lanes>,
    pub facts: Arc<Facts>,
    pub pace: Arc<Pace>,
}

impl Workers {
    pub fn new() -> Arc<Self> {
        let spare_cores = std::thread::available_parallelism().map_or(0, |cores| cores.get() - 1);
        Arc::new(Self { threads: spare_cores.min(THREADS_MAX), started: Mutex::default() })
    }

    /// Ends the links that they run. Those may have timers of the relay's runtime, so call it before that is dropped.
    pub fn stop(&self) {
        let started = std::mem::take(&mut *self.started.lock());
        drop(started);
    }

    /// Runs a link to its end, from the relay's thread.
    pub(super) async fn run(&self, mut work: Work) -> Option<()> {
        loop {
            let mut used = None;
            let is_too_much = move |rate: f64, period: Duration| {
                let before = std::mem::replace(&mut used, (rate > BUSY_FROM && self.threads > 0).then(thread_time));
                used.zip(before).is_some_and(|(used, before)| (used - before).div_duration_f64(period) > CROWDED_FROM)
            };
            work = work.run_until(is_too_much, |_| {}).await?;
            work = self.run_until_calm(work).await?;
        }
    }

    pub(super) async fn run_until_calm(&self, work: Work) -> Option<Work> {
        let Some(runtime) = self.least_busy() else { return Some(work) };
        let away = runtime.spawn(async {
            work.lanes.move_here().ok()?;
            // The driver has only a few messages in hand, and must not nap while more are waiting for their turn.
            work.run_until(|rate, _| rate < CALM_BELOW, Pace::hurry).await
        });
        away.await.ok()?.filter(|work| work.lanes.move_here().is_ok())
    }

    /// Starts another if all have a link. `None` if there is none, and the system has no thread to spare.
    fn least_busy(&self) -> Option<Handle> {
        let (mut started, links) = (self.started.lock(), |it: &&RuntimeThread| it.runtime.metrics().num_alive_tasks());
        if started.len() < self.threads.max(1) && started.iter().all(|it| links(&it) > 0) {
            started.extend(RuntimeThread::start("link", || {
                IS_WORKER.set(true);
                let mut builder = Builder::new_current_thread();
                builder.enable_all();
                builder
            }));
        }
        started.iter().min_by_key(links).map(|it| it.runtime.clone())
    }
}

impl Work {
    /// Runs until the link ends, or `is_to_move` says so of the bytes a second that it has carried over a period.
    async fn run_until(
        mut self,
        mut is_to_move: impl FnMut(f64, Duration) -> bool,
        on_poll: fn(&Pace),
    ) -> Option<Self> {
        let carried = || self.facts.received.load(Relaxed) + self.facts.sent.load(Relaxed);
        let (mut reviewed_at, mut before) = (Instant::now(), carried());
        let goes_on = poll_fn(|context| {
            on_poll(&self.pace);
            if self.task.as_mut().poll(context).is_ready() {
                return Poll::Ready(false);
            }
            let period = reviewed_at.elapsed();
            if period < REVIEW_INTERVAL {
                return Poll::Pending;
            }
            let rate = (carried() - before) as f64 / period.as_secs_f64();
            (reviewed_at, before) = (reviewed_at + period, carried());
            if is_to_move(rate, period) { Poll::Ready(true) } else { Poll::Pending }
        });
        goes_on.await.then_some(self)
    }
}

/// Whether the calling link has left the relay's thread.
pub(super) fn is_on_worker() -> bool {
    IS_WORKER.get()
}

/// The processor time that this thread has used.
fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
