//! The *remains*: what the pools that have been [set aside](crate::state::set_aside) hold, and the present one lacks.
//!
//! No peer's word outweighs those, since they are there to be read. A thread goes through them, and waits at whatever is not back.

use std::cell::Cell;
use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tidewire_store::{Export, Reader, Store};
use tidewire_transaction::TransactionId;

use crate::state::set_aside;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
const BATCH: usize = 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Left {
    Some,
    /// Only what damage has taken from those pools, or what one that has vanished held.
    Unreadable,
    Nothing,
}

pub(super) struct Remains {
    data_dir: PathBuf,
    /// With the latest stamp that was passed over as expired.
    left: (Left, Option<u64>),
    news: Receiver<(Left, Option<u64>)>,
    /// It ends when the sender is dropped.
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Search {
    pool: Reader,
    expired_ms: Cell<Option<u64>>,
    stopped: Receiver<()>,
}

impl Remains {
    pub fn look_for(data_dir: &Path, pool: Reader) -> io::Result<Self> {
        let ((tell, news), (stop, stopped), own) = (mpsc::channel(), mpsc::channel(), data_dir.to_owned());
        let search = Search { pool, expired_ms: None.into(), stopped };
        let run = move || _ = search.run(&own, |left| _ = tell.send((left, search.expired_ms.get())));
        let thread = Some((stop, thread::Builder::new().name("remains".into()).spawn(run)?));
        Ok(Self { data_dir: data_dir.into(), left: (Left::Some, None), news, thread })
    }

    /// It begins anew if a clock that was ahead has been put right.
    pub fn left(&mut self, store: &Store) -> Left {
        self.left = self.news.try_iter().last().unwrap_or(self.left);
        if self.left.1.is_none_or(|created_ms| store.reader().has_expired(created_ms)) {
            return self.left.0;
        }
        let _ = Self::look_for(&self.data_dir, store.reader()).map(|anew| *self = anew);
        Left::Some
    }
}

impl Drop for Remains {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.thread.take() {
            drop(stop);
            // A thread that panicked has said so itself.
            let _ = thread.join();
        }
    }
}

impl Search {
    fn run(&self, data_dir: &Path, tell: impl Fn(Left)) -> ControlFlow<()> {
        let paths = Vec::from_iter(set_aside::other_pools(data_dir).map(|(path, _)| path));
        let mut are_sound = !paths.is_empty();
        for path in &paths {
            are_sound &= self.await_all_of(path)?;
        }
        // One that has gone may only have been renamed.
        if !paths.iter().all(|it| it.exists()) {
            return self.run(data_dir, tell);
        }
        tell(Left::Unreadable);
        if are_sound {
            self.wait(|| data_dir.join(set_aside::MARK).try_exists().unwrap_or(true))?;
            tell(Left::Nothing);
        }
        ControlFlow::Continue(())
    }

    /// Returns whether that was all that it has ever had.
    fn await_all_of(&self, path: &Path) -> ControlFlow<(), bool> {
        let Ok(former) = Export::unlocked(path) else { return ControlFlow::Continue(false) };
        let (mut ids, last_unnamed) = former.losses();
        let flaws = former.read_in_detail(|found| {
            ids.extend((!found.is_torn_off).then(|| *found.transaction.id()));
            if ids.len() < BATCH { ControlFlow::Continue(()) } else { self.await_each(path, &mut ids) }
        });
        self.await_each(path, &mut ids)?;
        ControlFlow::Continue(flaws.is_empty() && last_unnamed.is_none())
    }

    /// Or until the operator has removed their pool.
    fn await_each(&self, path: &Path, ids: &mut Vec<TransactionId>) -> ControlFlow<()> {
        self.wait(|| {
            let is_there = path.try_exists().unwrap_or(true);
            let expired = ids.extract_if(.., |id| self.pool.has_expired(id.created_ms)).map(|id| id.created_ms);
            self.expired_ms.set(expired.chain(self.expired_ms.get()).max());
            ids.retain(|id| is_there && !self.pool.is_void(id));
            let mut served = self.pool.serves(ids).into_iter();
            ids.retain(|_| served.next() != Some(Ok(true)));
            !ids.is_empty()
        })
    }

    /// Breaks once the node stops.
    fn wait(&self, mut goes_on: impl FnMut() -> bool) -> ControlFlow<()> {
        loop {
            let pause = if goes_on() { LOOK_INTERVAL } else { Duration::ZERO };
            match self.stopped.recv_timeout(pause) {
                Err(RecvTimeoutError::Timeout) if pause.is_zero() => return ControlFlow::Continue(()),
                Err(RecvTimeoutError::Timeout) => {}
                _ => return ControlFlow::Break(()),
            }
        }
    }
}
