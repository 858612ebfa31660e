//! The *remains*: what the pools that have been [set aside](crate::state::set_aside) hold, and the present one lacks.
//!
//! No peer's word outweighs those, since they are there to be read. A thread goes through them, and waits at whatever is not back.

use std::io;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use tidewire_store::{Export, Reader};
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
    left: Left,
    news: Receiver<Left>,
    /// It ends when the sender is dropped.
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

struct Search {
    pool: Reader,
    stopped: Receiver<()>,
}

impl Remains {
    pub fn look_for(data_dir: &Path, pool: Reader) -> io::Result<Self> {
        let paths = Vec::from_iter(set_aside::other_pools(data_dir).map(|(path, _)| path));
        let ((tell, news), (stop, stopped), data_dir) = (mpsc::channel(), mpsc::channel(), data_dir.to_owned());
        if paths.is_empty() {
            return Ok(Self { left: Left::Unreadable, news, thread: None });
        }
        let run = move || _ = Search { pool, stopped }.run(&data_dir, &paths, |left| _ = tell.send(left));
        let thread = Some((stop, thread::Builder::new().name("remains".into()).spawn(run)?));
        Ok(Self { left: Left::Some, news, thread })
    }

    pub fn left(&mut self) -> Left {
        self.left = self.news.try_iter().fold(self.left, Left::max);
        self.left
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
    fn run(&self, data_dir: &Path, paths: &[PathBuf], tell: impl Fn(Left)) -> ControlFlow<()> {
        let mut are_sound = true;
        for path in paths {
            are_sound &= self.await_all_of(path)?;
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
        ControlFlow::Continue(flaws.is_empty() && last_unnamed.is_none() && path.exists())
    }

    /// Or until the operator has removed their pool.
    fn await_each(&self, path: &Path, ids: &mut Vec<TransactionId>) -> ControlFlow<()> {
        self.wait(|| {
            let is_there = path.try_exists().unwrap_or(true);
            ids.retain(|id| is_there && !self.pool.has_expired(id.created_ms) && !self.pool.is_void(id));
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
