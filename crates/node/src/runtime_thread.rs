//! Runtimes that outlast a system with no thread to spare, as under `ulimit -u`, `TasksMax=` or a pod's limit of PIDs.
//!
//! Tokio panics if it has blocking work, no thread for that, and cannot start one. With one thread it queues the work instead.
//! So each of the two runtimes that a node starts with [keeps a reader](with_readers) from then on. A runtime that is added
//! under load is a [`RuntimeThread`], whose start may fail, and which has its parent's readers do its blocking work.

use std::cell::RefCell;
use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

const FOR_GOOD: Duration = Duration::from_hours(100 * 365 * 24);

thread_local! {
    static PARENT: RefCell<Option<Handle>> = const { RefCell::new(None) };
}

/// Gives a runtime up to so many threads for blocking work, none of which ends for being idle.
pub(crate) fn with_readers(builder: &mut Builder, readers_max: usize) -> &mut Builder {
    builder.max_blocking_threads(readers_max).thread_keep_alive(FOR_GOOD).thread_name("reader")
}

pub(crate) fn start_first_reader(runtime: &Runtime) {
    runtime.spawn_blocking(|| ());
}

/// The runtime that does this thread's blocking work.
pub(crate) fn home() -> Handle {
    PARENT.with_borrow(Clone::clone).unwrap_or_else(Handle::current)
}

/// For polling another thread's task, whose blocking work must go to that thread's [`home`].
pub(crate) fn with_home<T>(home: &Handle, poll: impl FnOnce() -> T) -> T {
    let own = PARENT.replace(Some(home.clone()));
    let outcome = poll();
    PARENT.set(own);
    outcome
}

/// A thread with a runtime of its own. Dropping it ends both, and their tasks.
pub(crate) struct RuntimeThread {
    pub runtime: Handle,
    /// It ends when the sender is dropped. If that is used, it leaves its runtime to whoever joins it.
    thread: Option<(oneshot::Sender<()>, JoinHandle<Option<Runtime>>)>,
}

impl RuntimeThread {
    /// Call it in a runtime. `prepare` runs on the new thread.
    pub fn start(name: &str, prepare: fn() -> Builder) -> io::Result<Self> {
        let (parent, (stop, stopped), (tell, told)) = (home(), oneshot::channel(), std::sync::mpsc::channel());
        let run = move || match prepare().build() {
            Ok(runtime) => {
                PARENT.set(Some(parent));
                let _ = tell.send(Ok(runtime.handle().clone()));
                runtime.block_on(stopped).is_ok().then_some(runtime)
            }
            Err(error) => {
                let _ = tell.send(Err(error));
                None
            }
        };
        let thread = thread::Builder::new().name(name.into()).spawn(run)?;
        Ok(Self { runtime: told.recv().map_err(io::Error::other)??, thread: Some((stop, thread)) })
    }

    /// Ends only the thread. The runtime's tasks, sockets and timers last until that is dropped.
    pub fn halt(mut self) -> Option<Runtime> {
        let (stop, thread) = self.thread.take()?;
        stop.send(()).ok()?;
        thread.join().ok()?
    }
}

impl Drop for RuntimeThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            // One of its own tasks may have held the last reference. A thread that panicked has said so itself.
            if thread.thread().id() != thread::current().id() {
                let _ = thread.join();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocking::BlockingPool;

    #[test]
    fn an_added_thread_has_its_blocking_work_done_by_the_reader_that_is_already_there() {
        let parent = with_readers(&mut Builder::new_current_thread(), 1).build().unwrap();
        let reader_of_caller = || async { BlockingPool::at_most(1).run(|| thread::current().id()).await.unwrap() };
        parent.block_on(async {
            let added = RuntimeThread::start("added", Builder::new_current_thread).unwrap();
            assert_eq!(added.runtime.spawn(reader_of_caller()).await.unwrap(), reader_of_caller().await);
        });
    }
}
