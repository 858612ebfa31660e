//! *Securing* what no client waits for, so that a loss of power takes no more than a kill does.
//!
//! That takes one sync, since the watermark need not be on the disk. It is done at each tick, and at once for what a client has
//! been served. On a slow disk it runs beside the writer, so that no OK waits behind it.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::record::Position;
use crate::shared::Shared;
use crate::{DiskError, File};

/// What nobody has asked for is secured so often.
pub(crate) const INTERVAL: Duration = Duration::from_millis(250);
/// And nothing more often than this, however often clients read.
const INTERVAL_MIN: Duration = Duration::from_millis(10);
/// The disk then rests for so many times as long as the sync took, but not beyond what a peer that stops can wait.
const REST_FACTOR: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(500);
/// Beside a sync that takes so long, a thread costs nothing.
const SLOW_FROM: Duration = Duration::from_millis(5);

/// Where the log ended at a sync: the offset in its segment, and its last record.
pub(crate) type End = (u32, Position);

pub(crate) struct Securing {
    /// When it may next secure what has been asked for, and when it is to secure the rest.
    rested_at: Instant,
    due_at: Instant,
    is_slow: bool,
    beside: Option<JoinHandle<Outcome>>,
}

struct Outcome {
    end: io::Result<End>,
    time: Duration,
}

impl Securing {
    pub fn new() -> Self {
        Self { rested_at: Instant::now(), due_at: Instant::now(), is_slow: false, beside: None }
    }

    pub fn due_at(&self, is_asked_for: bool) -> Instant {
        if is_asked_for { self.rested_at } else { self.due_at }
    }

    /// It has fallen due, whether or not there is anything to do.
    pub fn note_due(&mut self, has_trouble: bool) {
        self.due_at = Instant::now() + INTERVAL;
        self.rested_at = Instant::now() + if has_trouble { INTERVAL } else { INTERVAL_MIN };
    }

    /// A sync for clients has done the same.
    pub fn note_sync(&mut self, began: Instant) {
        self.due_at = self.due_at.max(began + INTERVAL);
    }

    /// Returns the end if that is secured by now. Otherwise the writer is woken when it is.
    pub fn begin(&mut self, shared: &Arc<Shared>, file: &Arc<dyn File>, end: End) -> Result<Option<End>, DiskError> {
        if self.beside.is_none() && self.is_slow {
            let (shared, file) = (shared.clone(), file.clone());
            let run = move || (Outcome::of(&*file, end), shared.note_end_of_securing()).0;
            self.beside = thread::Builder::new().name("store-securer".into()).spawn(run).ok();
        }
        if self.beside.is_some() { Ok(None) } else { self.conclude(Outcome::of(&**file, end)).map(Some) }
    }

    /// Waits for the sync beside the writer, if there is one.
    ///
    /// The system may tell only one of two syncs that a write has failed. So neither counts until both have succeeded.
    pub fn join(&mut self, shared: &Shared) -> Result<Option<End>, DiskError> {
        let Some(thread) = self.beside.take() else { return Ok(None) };
        let outcome = thread.join().expect("panics abort");
        shared.tail().has_securing_ended = false;
        self.conclude(outcome).map(Some)
    }

    fn conclude(&mut self, Outcome { end, time }: Outcome) -> Result<End, DiskError> {
        self.rested_at = self.rested_at.max(Instant::now() + REST_MAX.min(REST_FACTOR * time));
        (self.due_at, self.is_slow) = (self.due_at.max(self.rested_at), time >= SLOW_FROM);
        end.map_err(DiskError::failed)
    }
}

impl Outcome {
    fn of(file: &dyn File, end: End) -> Self {
        let began = Instant::now();
        Self { end: file.sync().map(|()| end), time: began.elapsed() }
    }
}
