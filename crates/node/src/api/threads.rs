//! More threads for submitters, while the API's own is not enough.
//!
//! A node at an ordinary load has one thread for its API, and pays nothing for this module. When that thread runs hot, the
//! connections that submit move to *helpers*, each between two requests. They move back when the load has passed, and for
//! any other request. So readers and followers have the first thread to themselves, however many submit.
//!
//! A helper has a runtime of its own, and so shares no queue, timer or poller. A runtime that steals work would wake a second
//! thread for most requests even at a low load: see `journal/decisions/gateway-threads.md`.

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle};

use super::Metronome;
use super::movable::Guests;
use crate::runtime_thread::RuntimeThread;

/// Beyond so many, it is the relay's thread that cannot keep up.
const HELPERS_MAX: usize = 8;
/// For the relay's thread, and for the store's writer and the API's first thread together.
const CORES_FOR_OTHERS: usize = 2;
/// A thread's load is its share of a core over at least so long.
const LOAD_INTERVAL: Duration = Duration::from_millis(40);
/// Above this load on any thread the helpers double. Once all have been below the next for a while, they halve.
const HOT: f64 = 0.75;
const WARM: f64 = 0.3;
const COOL_FOR: Duration = Duration::from_secs(2);

thread_local! {
    static IS_HELPER: Cell<bool> = const { Cell::new(false) };
    /// When this thread last measured its load, and its processor time then.
    static MEASURED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

pub(crate) struct Threads {
    first: Handle,
    /// The first one's.
    pub(super) metronome: Metronome,
    pub(super) guests: Guests,
    /// Each is started when it is first needed. `None` if that failed, or the node has stopped.
    helpers: Vec<OnceLock<Option<Helper>>>,
    /// How many of them are in use.
    width: AtomicUsize,
    /// When that last changed, and when a thread was last warm.
    history: Mutex<(Instant, Instant)>,
}

struct Helper {
    runtime: Handle,
    thread: Mutex<Option<RuntimeThread>>,
}

/// A helper's number, or `None` for the first thread.
pub(super) type Place = Option<usize>;

impl Threads {
    pub fn beside(first: Handle, metronome: Metronome) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let helpers = (0..helpers_for(cores)).map(|_| OnceLock::new()).collect();
        let history = (Instant::now(), Instant::now()).into();
        Self { first, metronome, guests: Guests::default(), helpers, width: 0.into(), history }
    }

    pub(super) fn helpers_in_use(&self) -> usize {
        self.width.load(Relaxed)
    }

    /// Where the connection with this number should submit. Call it on the thread that it is on.
    pub(super) fn place_for(&self, connection: usize) -> Place {
        let (now, last) = (Instant::now(), MEASURED.get());
        if last.is_none_or(|(at, _)| now - at >= LOAD_INTERVAL) {
            let spent = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            MEASURED.set(Some((now, spent)));
            last.inspect(|&(at, before)| self.note_load(now, spent.saturating_sub(before).div_duration_f64(now - at)));
        }
        connection.checked_rem(self.helpers_in_use())
    }

    fn note_load(&self, now: Instant, load: f64) {
        let ((changed_at, warm_at), width) = (&mut *self.history.lock(), self.helpers_in_use());
        if load >= WARM {
            *warm_at = now;
        }
        let wanted = if load >= HOT && now - *changed_at >= LOAD_INTERVAL {
            (2 * width).max(2).min(self.helpers.len())
        } else if now - (*warm_at).max(*changed_at) >= COOL_FOR {
            width / 2
        } else {
            width
        };
        if wanted != width {
            *changed_at = now;
            self.width.store(wanted, Relaxed);
        }
    }

    pub(super) fn runtime_at(&self, place: Place) -> Option<&Handle> {
        let Some(number) = place else { return Some(&self.first) };
        let start = || Helper::start().inspect_err(|error| tracing::warn!("cannot start a thread: {error}")).ok();
        self.helpers[number].get_or_init(start).as_ref().map(|helper| &helper.runtime)
    }

    /// Ends the helpers, and with them their connections. Call it outside the first thread's runtime, which must not run again.
    ///
    /// A task that has moved has timers in other runtimes, and to poll one of those after its end is a panic. So no runtime ends
    /// before all polling has.
    pub fn stop(&self) {
        self.guests.shut_out();
        let helpers = self.helpers.iter().filter_map(|helper| helper.get_or_init(|| None).as_ref());
        drop(Vec::from_iter(helpers.filter_map(|helper| helper.thread.lock().take()?.halt())));
    }
}

/// One helper would take no more than the first thread does, so a small machine has two, which share their cores with the others.
fn helpers_for(cores: usize) -> usize {
    if cores > 1 { (cores - CORES_FOR_OTHERS).clamp(2, HELPERS_MAX) } else { 0 }
}

impl Helper {
    fn start() -> std::io::Result<Self> {
        let thread = RuntimeThread::start("api-helper", || {
            IS_HELPER.set(true);
            runtime()
        })?;
        Ok(Self { runtime: thread.runtime.clone(), thread: Some(thread).into() })
    }
}

/// Whether this is one of the threads that a node starts for submitters under a heavy load. They allocate a lot, all at the
/// same time, so a program's allocator may want to know. This allocates nothing.
#[inline]
pub fn is_helper_thread() -> bool {
    IS_HELPER.get()
}

/// For one of the API's threads.
///
/// What another thread wakes goes first, since that is an answer. By default it would get one turn in 31 beside new requests,
/// so under overload the submissions under way would keep their seats, and the thread would do little but say `busy`.
pub(crate) fn runtime() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().global_queue_interval(1);
    builder
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::movable::{move_to, spawn_movable};
    use futures_util::FutureExt;
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use tokio::sync::oneshot;

    fn with_six_helpers() -> Threads {
        Threads {
            helpers: (0..6).map(|_| OnceLock::new()).collect(),
            ..Threads::beside(Handle::current(), Metronome::start())
        }
    }

    #[tokio::test]
    async fn helpers_double_under_load_and_go_only_once_all_threads_have_cooled() {
        let (threads, mut now) = (with_six_helpers(), Instant::now());
        let mut after = |time, loads: [f64; 2]| {
            now += time;
            loads.into_iter().for_each(|load| threads.note_load(now, load));
            threads.helpers_in_use()
        };
        assert_eq!([0.7, 1.0, 1.0, 1.0, 1.0].map(|load| after(LOAD_INTERVAL, [load; 2])), [0, 2, 4, 6, 6]);
        assert_eq!([0.5, 0.1, 0.1, 0.1].map(|load| after(COOL_FOR, [load, 0.1])), [6, 3, 1, 0]);
        assert!(threads.helpers.iter().all(|helper| helper.get().is_none()), "no connection has needed one");
    }

    #[tokio::test]
    async fn a_task_moves_to_a_helper_and_back_with_a_timer_that_it_has_begun() {
        let (threads, (tell, told)) = (with_six_helpers(), oneshot::channel());
        let runtimes = [Some(3), None].map(|place| threads.runtime_at(place).unwrap().clone());
        let task = async move {
            let mut visited = Vec::new();
            for runtime in runtimes {
                tokio::join!(tokio::time::sleep(Duration::from_millis(5)), move_to(runtime));
                visited.push(std::thread::current().name() == Some("api-helper"));
            }
            tell.send(visited).unwrap();
        };
        spawn_movable(&Handle::current(), threads.guests.clone(), Box::pin(task));
        assert_eq!(told.await.unwrap(), [true, false]);
        std::thread::scope(|outside| _ = outside.spawn(|| threads.stop()));
        assert!(threads.runtime_at(Some(0)).is_none());
    }

    /// H1760.
    #[tokio::test]
    async fn at_a_stop_no_helper_polls_a_timer_of_one_that_has_ended() {
        let (threads, (tell, told)) = (with_six_helpers(), oneshot::channel());
        let runtimes = [0, 1, 2, 3, 4, 5].map(|place| threads.runtime_at(Some(place)).unwrap().clone());
        let (report, panics) = std::sync::mpsc::channel();
        let last = runtimes[5].clone();
        let task = async move {
            let mut timer = Box::pin(tokio::time::sleep(Duration::from_secs(1000)));
            move_to(last).await;
            tell.send(()).unwrap();
            loop {
                report.send(catch_unwind(AssertUnwindSafe(|| timer.as_mut().now_or_never())).is_err()).unwrap();
                tokio::task::yield_now().await;
            }
        };
        spawn_movable(&runtimes[0], threads.guests.clone(), Box::pin(task));
        told.await.unwrap();
        std::thread::scope(|outside| _ = outside.spawn(|| threads.stop()));
        assert!(!panics.iter().any(|has_panicked| has_panicked));
    }
}
