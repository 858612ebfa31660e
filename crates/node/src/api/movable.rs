//! A connection's task, which is not bound to the thread that it began on.
//!
//! - Under load it [moves](move_to) to a [helper](super::threads), and back.
//! - At a low load, waking the API's thread for an answer costs more than writing it. So the thread that has just synced a
//!   submission may [carry its task on](resumed_by_its_sender) until that has to wait again. See `journal/decisions/api-cost.md`.

use parking_lot::{Mutex, RwLock};
use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};
use tokio::runtime::Handle;
use tokio::task::yield_now;

use crate::runtime_thread;

type Work = Pin<Box<dyn Future<Output = ()> + Send>>;

thread_local! {
    /// The task that its runtime is polling.
    static CURRENT: RefCell<Option<Arc<Task>>> = const { RefCell::new(None) };
    /// Where that wants to go.
    static DESTINATION: RefCell<Option<Handle>> = const { RefCell::new(None) };
    /// Whether this thread is carrying one on.
    static IS_GUEST: Cell<bool> = const { Cell::new(false) };
}

struct Task {
    /// Whoever polls it holds the lock.
    work: Mutex<Option<Work>>,
    runtime: Handle,
    /// The runtime that does its blocking work.
    home: Handle,
    waker: Waker,
    guests: Guests,
    /// Its runtime has come for it while another thread had it.
    is_wanted: AtomicBool,
}

/// The threads that carry a node's tasks on. Each holds the lock meanwhile, which says whether they are shut out.
#[derive(Clone, Default)]
pub(super) struct Guests(Arc<RwLock<bool>>);

/// The work may hold wakers of its task, so it is dropped with this.
struct Owner(Arc<Task>);

pub(super) fn spawn_movable(runtime: &Handle, guests: Guests, work: Work) {
    runtime.spawn(async move {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let (runtime, home) = (Handle::current(), runtime_thread::home());
        let task = Task { work: Some(work).into(), runtime, home, waker, guests, is_wanted: false.into() };
        let Owner(task) = &Owner(task.into());
        if let Some((next, work)) = poll_fn(|context| task.poll(context)).await {
            spawn_movable(&next, task.guests.clone(), work);
        }
    });
}

/// Goes on in another runtime, with all else that the task is doing. Its sockets and timers still wake it from the old one.
pub(super) async fn move_to(runtime: Handle) {
    be_at_home().await;
    DESTINATION.set(Some(runtime));
    poll_fn(|_| if DESTINATION.with_borrow(Option::is_some) { Poll::Pending } else { Poll::Ready(()) }).await;
}

/// Waits for a message. If that is sent by a thread without a runtime, the task goes on there and then, so the sender must
/// hold no lock that the API takes.
pub(super) async fn resumed_by_its_sender<T>(message: impl Future<Output = T>) -> T {
    let mut message = pin!(message);
    let poll = |context: &mut Context| match CURRENT.with_borrow(Clone::clone) {
        Some(task) => message.as_mut().poll(&mut Context::from_waker(&task.into())),
        None => message.as_mut().poll(context),
    };
    poll_fn(poll).await
}

/// Leaves the rest to the task's own thread, if another is carrying it on.
pub(super) async fn be_at_home() {
    if IS_GUEST.get() {
        yield_now().await;
    }
}

impl Guests {
    /// Waits until all have left.
    pub fn shut_out(&self) {
        *self.0.write() = true;
    }
}

impl Task {
    /// Ends with the work, if that is to move.
    fn poll(self: &Arc<Self>, context: &mut Context) -> Poll<Option<(Handle, Work)>> {
        let ask_for_it = || {
            self.is_wanted.store(true, SeqCst);
            std::sync::atomic::fence(SeqCst);
            self.work.try_lock()
        };
        let Some(mut slot) = self.work.try_lock().or_else(ask_for_it) else { return Poll::Pending };
        let Some(work) = &mut *slot else { return Poll::Ready(None) };
        CURRENT.set(Some(self.clone()));
        let outcome = work.as_mut().poll(context);
        CURRENT.set(None);
        match (outcome, DESTINATION.take()) {
            (Poll::Pending, None) => Poll::Pending,
            (outcome, next) => Poll::Ready(next.filter(|_| outcome.is_pending()).zip(slot.take())),
        }
    }

    /// Returns whether it now waits for something that will wake it.
    fn carry_on(&self) -> bool {
        let Some(_pass) = self.guests.0.try_read().filter(|are_shut_out| !**are_shut_out) else { return false };
        let Some(mut slot) = self.work.try_lock().filter(|_| Handle::try_current().is_err()) else { return false };
        let (Some(work), _context) = (&mut *slot, self.runtime.enter()) else { return false };
        IS_GUEST.set(true);
        let poll = || work.as_mut().poll(&mut Context::from_waker(&self.waker));
        let is_waiting = runtime_thread::with_home(&self.home, poll).is_pending();
        IS_GUEST.set(false);
        slot.take_if(|_| !is_waiting);
        drop(slot);
        std::sync::atomic::fence(SeqCst);
        !self.is_wanted.swap(false, SeqCst) && is_waiting
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.carry_on() {
            self.waker.wake_by_ref();
        }
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        let work = self.0.work.lock().take();
        drop(work);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocking::BlockingPool;
    use crate::runtime_thread::{RuntimeThread, with_readers};
    use std::thread;
    use tokio::runtime::Builder;
    use tokio::sync::{mpsc, oneshot};

    #[tokio::test]
    async fn the_sender_carries_a_task_on_until_it_asks_to_be_at_home() {
        let ((send, message), (tell, mut told)) = (oneshot::channel(), mpsc::unbounded_channel());
        let work = async move {
            tell.send(thread::current().id()).unwrap();
            resumed_by_its_sender(message).await.unwrap();
            tell.send(thread::current().id()).unwrap();
            be_at_home().await;
            tell.send(thread::current().id()).unwrap();
        };
        spawn_movable(&Handle::current(), Guests::default(), Box::pin(work));
        let home = told.recv().await.unwrap();
        let sender = thread::spawn(|| send.send(()).unwrap()).thread().id();
        assert_eq!([told.recv().await, told.recv().await, told.recv().await], [Some(sender), Some(home), None]);
    }

    /// H2070.
    #[test]
    fn a_helpers_task_needs_no_new_reader_while_it_is_carried_on() {
        let first = with_readers(&mut Builder::new_current_thread(), 1).build().unwrap();
        let reader = || async { BlockingPool::at_most(1).run(|| thread::current().id()).await.unwrap() };
        first.block_on(async {
            let helper = RuntimeThread::start("helper", Builder::new_current_thread).unwrap();
            let ((send, message), (tell, mut told)) = (oneshot::channel(), mpsc::unbounded_channel());
            let work = async move {
                tell.send(thread::current().id()).unwrap();
                resumed_by_its_sender(message).await.unwrap();
                tell.send(thread::current().id()).unwrap();
                tell.send(reader().await).unwrap();
            };
            spawn_movable(&helper.runtime, Guests::default(), Box::pin(work));
            told.recv().await;
            // By now it is waiting.
            helper.runtime.spawn(async {}).await.unwrap();
            let sender = thread::spawn(|| send.send(()).unwrap()).thread().id();
            assert_eq!([told.recv().await, told.recv().await], [Some(sender), Some(reader().await)]);
        });
    }

    #[tokio::test]
    async fn no_sender_does_once_the_node_stops() {
        let ((send, message), (tell, mut told), guests) =
            (oneshot::channel(), mpsc::unbounded_channel(), Guests::default());
        let work = async move {
            tell.send(thread::current().id()).unwrap();
            resumed_by_its_sender(message).await.unwrap();
            tell.send(thread::current().id()).unwrap();
        };
        spawn_movable(&Handle::current(), guests.clone(), Box::pin(work));
        let home = told.recv().await;
        guests.shut_out();
        thread::spawn(|| send.send(()).unwrap());
        assert_eq!(told.recv().await, home);
    }

    #[tokio::test]
    async fn no_wake_is_lost_while_both_threads_come_for_a_task() {
        let ((ask, asked), (tell, told)) = (std::sync::mpsc::channel::<oneshot::Sender<()>>(), oneshot::channel());
        thread::spawn(move || asked.into_iter().for_each(|reply| reply.send(()).unwrap()));
        let work = async move {
            for _ in 0..20_000 {
                let (reply, message) = oneshot::channel();
                ask.send(reply).unwrap();
                resumed_by_its_sender(message).await.unwrap();
                be_at_home().await;
            }
            tell.send(()).unwrap();
        };
        spawn_movable(&Handle::current(), Guests::default(), Box::pin(work));
        told.await.unwrap();
    }
}
