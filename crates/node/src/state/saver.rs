//! When the [record](super::record) is saved. That is done in the background, and no trouble with it stops the node.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};
use tidewire_protocol::{Evidence, Saved};
use tidewire_transaction::Lifetime;
use tokio::task::JoinHandle;
use tracing::warn;

use super::copies::Copies;
use super::downtime::Uptime;
use super::record::{GapTexts, Record};
use super::runs::{self, RUNS_MAX, Run};
use super::superseded::{self, SyncPool};
use super::unsaved::Pending;
use super::{merging, migrate, time};
use crate::timed_disk::Calls;

/// How often news about the time is saved, at most.
const TIME_INTERVAL: Duration = Duration::from_secs(1);
/// The same for the diallers, and how often a save that has failed is tried again.
const INTERVAL: Duration = Duration::from_millis(500);
/// Missing IDs and strays wait so long for each byte of the last save, or they would have a heal's gaps written with each change.
const PAUSE_PER_BYTE: Duration = Duration::from_micros(1);
/// How long new evidence waits for a sync of the pool, and how long a save waits after that to leave out the old.
const SYNC_WAIT: Duration = Duration::from_millis(100);
const LONG_SYNC_WAIT: Duration = Duration::from_millis(900);

pub(crate) struct Saver {
    lifetime: Lifetime,
    /// What the node knows, and as of when. A stop may wait seconds for its peers before it saves.
    latest: (Record, Instant),
    /// The same of the last save that was begun.
    given: (Record, Instant),
    /// It is locked while a save is under way.
    writer: Arc<Mutex<Writer>>,
    saving: Option<JoinHandle<()>>,
    /// The save that OKs wait for has yet to begin.
    is_urgent: bool,
    pub first_record: FirstRecord,
    pub(super) pending: Pending,
    pub(super) saves: Calls,
}

struct Writer {
    data_dir: PathBuf,
    copies: Copies,
    sync_pool: SyncPool,
    /// What the disk has.
    kept: Record,
    gap_texts: GapTexts,
    /// That has evidence which only waits for a sync of the pool.
    has_superseded: bool,
    /// A sync that has outlasted its save, with all the evidence from then on.
    slow_sync: Option<(mpsc::Receiver<()>, Saved)>,
    /// Whether this run has saved anything.
    has_saved: bool,
    is_failing: bool,
    /// Of the last text.
    size: usize,
}

impl Saver {
    /// It begins with what [`Record::load`] has given.
    pub fn new(data_dir: &Path, lifetime: Lifetime, (kept, copies): (Record, Copies), sync_pool: SyncPool) -> Self {
        let latest = (kept.clone(), Instant::now());
        let writer = Writer {
            data_dir: data_dir.into(),
            copies,
            sync_pool,
            kept,
            gap_texts: GapTexts::default(),
            has_superseded: false,
            slow_sync: None,
            has_saved: false,
            is_failing: false,
            size: 0,
        };
        let (saving, is_urgent, first_record, pending, saves) = Default::default();
        Self {
            lifetime,
            given: latest.clone(),
            latest,
            writer: Arc::new(Mutex::new(writer)),
            saving,
            is_urgent,
            first_record,
            pending,
            saves,
        }
    }

    /// Call it before [`Self::begin`].
    pub fn note_run(&mut self, name: u64, is_alone: bool) {
        let files = runs::identity_of(&self.writer.lock().expect("panics abort").data_dir.join(crate::POOL_FOLDER));
        let runs = &mut self.latest.0.runs;
        runs.push(Run { name, files: files.unwrap_or(0), is_alone });
        runs.drain(..runs.len().saturating_sub(RUNS_MAX));
    }

    /// Saves a run's first state, and waits for that. The clock may be set ahead, or the node killed, before the next save.
    pub fn begin(&mut self, saved: Saved, as_of: Instant) {
        (self.latest.0.saved, self.latest.1) = (saved, as_of);
        self.saver()();
    }

    /// Takes the protocol's state, and begins to save it if that is due. Call it at each tick.
    ///
    /// If it is `before_next_ok`, a crash just after that OK would otherwise leave nothing to show a clock that has been set back.
    pub fn update(&mut self, saved: Saved, as_of: Instant, before_next_ok: bool) {
        (self.latest.0.saved, self.latest.1) = (saved, as_of);
        if before_next_ok {
            self.first_record.0.lock().expect("panics abort").get_or_insert_default();
            self.is_urgent = true;
        }
        let ((now, at), (then, given_at)) = (&self.latest, &self.given);
        let are_lists_new =
            differ(&now.saved.names, &then.saved.names) || differ(&now.saved.strays, &then.saved.strays);
        let is_weighty = differ(&now.saved.gaps, &then.saved.gaps) || now.has_had_peers != then.has_had_peers;
        if are_lists_new || is_weighty {
            self.pending.note();
        }
        if self.saving.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        let Writer { is_failing, has_superseded, size, .. } = *self.writer.lock().expect("panics abort");
        let age = *at - *given_at;
        let is_due = self.is_urgent
            || is_weighty
            || now.saved.unpaid_before_ms != then.saved.unpaid_before_ms && age >= INTERVAL
            || now.saved.evidence.told != then.saved.evidence.told
            || are_lists_new && age >= INTERVAL.min(PAUSE_PER_BYTE * size as u32)
            || age >= INTERVAL
                && (is_failing
                    || has_superseded
                    || now.saved.claim != then.saved.claim
                    || now.saved.is_carrier != then.saved.is_carrier
                    || (&now.saved.diallers, &now.saved.callbacks) != (&then.saved.diallers, &then.saved.callbacks))
            || age >= TIME_INTERVAL && time::has_news(&now.saved, &then.saved, age, &self.lifetime)
            || age > Duration::from_millis(Evidence::lag_max_ms(&self.lifetime));
        if is_due {
            self.saving = Some(tokio::task::spawn_blocking(self.saver()));
        }
    }

    pub fn has_had_peers(&self) -> bool {
        self.latest.0.has_had_peers
    }

    /// It is saved with the next update.
    pub fn note_peer(&mut self) {
        self.latest.0.has_had_peers = true;
    }

    /// Saves for the last time.
    pub async fn close(&mut self) {
        let ((now, at), (then, given_at)) = (&self.latest, &self.given);
        if now.has_had_peers != then.has_had_peers
            || time::has_news(&now.saved, &then.saved, *at - *given_at, &self.lifetime)
        {
            self.pending.note();
        }
        self.finish().await;
        self.saving = Some(tokio::task::spawn_blocking(self.saver()));
        self.finish().await;
    }

    pub(super) async fn finish(&mut self) {
        if let Some(saving) = self.saving.take() {
            let _ = saving.await;
        }
    }

    /// The OKs that wait already are given once it has succeeded.
    fn saver(&mut self) -> impl FnOnce() + use<> {
        (self.given, self.is_urgent) = (self.latest.clone(), false);
        let ((record, at), writer, pending) = (self.latest.clone(), self.writer.clone(), self.pending.take());
        let mut waiting = Some(self.first_record.clone()).filter(FirstRecord::is_awaited);
        let saves = self.saves.clone();
        move || {
            let uptime = Uptime::now().map(|uptime| uptime.before(at.elapsed().as_millis() as u64));
            let release = || waiting.take().iter().for_each(FirstRecord::release);
            saves.time(|| writer.lock().expect("panics abort").save(record, uptime, release));
            drop(pending);
        }
    }
}

impl Writer {
    /// Calls `when_saved` as soon as the disk has all that is in the record.
    fn save(&mut self, record: Record, uptime: Option<Uptime>, mut when_saved: impl FnMut()) {
        let last = self.unsynced_evidence(&record);
        let sync = superseded::lacks_any(&record.saved, &last).then(|| (self.sync_pool)());
        let is_synced_within = |time| sync.as_ref().is_none_or(|sync| sync.recv_timeout(time).is_ok());
        self.has_superseded = !is_synced_within(SYNC_WAIT);
        if self.has_superseded {
            if self.write(superseded::with_all_of(record.clone(), &last), uptime.clone()) {
                when_saved();
            }
            self.has_superseded = !is_synced_within(LONG_SYNC_WAIT);
        }
        let sync = sync.map(|sync| (sync, record.saved.clone()));
        self.slow_sync = self.slow_sync.take().or(sync).filter(|_| self.has_superseded);
        if !self.has_superseded && self.write(record, uptime) {
            when_saved();
        }
    }

    /// What the next record may leave out only after another sync.
    fn unsynced_evidence(&mut self, next: &Record) -> Saved {
        if let Some((sync, since)) = self.slow_sync.take() {
            match sync.try_recv() {
                Ok(()) => return since,
                Err(mpsc::TryRecvError::Empty) => {
                    self.slow_sync = Some((sync, superseded::with_all_of(next.clone(), &since).saved))
                }
                Err(mpsc::TryRecvError::Disconnected) => {}
            }
        }
        self.kept.saved.clone()
    }

    /// Returns whether it has succeeded.
    fn write(&mut self, record: Record, uptime: Option<Uptime>) -> bool {
        let (mut text_within, mut size) = (record.text(uptime, &mut self.gap_texts), 0);
        let mut measured = |room| {
            let text = text_within(room);
            size = size.max(text.len());
            text
        };
        let mut outcome = self.copies.save(&mut measured);
        if outcome.is_err() && !self.has_saved && migrate::take_over_spares(&self.data_dir) {
            self.copies = Copies::read(&self.data_dir).0;
            outcome = self.copies.save(&mut measured);
        }
        drop(text_within);
        self.size = size;
        let was_failing = std::mem::replace(&mut self.is_failing, outcome.is_err());
        if let Err(error) = outcome {
            if !was_failing {
                warn!(path = %self.data_dir.display(), "cannot save the node's state: {error}");
            }
            let is_incomplete = record.has_had_peers != self.kept.has_had_peers
                || merging::beyond(&record.saved.gaps, &self.kept.saved.gaps).next().is_some();
            if is_incomplete {
                self.copies.declare_incomplete();
            }
            if !self.has_saved {
                migrate::declare_outdated(&self.data_dir, is_incomplete);
            }
            return false;
        }
        if !std::mem::replace(&mut self.has_saved, true) {
            migrate::remove_old_files(&self.data_dir);
        }
        self.kept = record;
        true
    }
}

/// A list may take megabytes, and is mostly the very same from one tick to the next.
fn differ<T: PartialEq>(one: &Arc<[T]>, other: &Arc<[T]>) -> bool {
    !Arc::ptr_eq(one, other) && one != other
}

/// The OKs that wait until the folder has its first record of the time by which they are given, if it lacks that.
#[derive(Clone, Default)]
pub(crate) struct FirstRecord(Arc<Mutex<Option<Vec<Answer>>>>);
type Answer = Box<dyn FnOnce() + Send>;

impl FirstRecord {
    /// Mostly that is at once.
    pub fn after(&self, answer: impl FnOnce() + Send + 'static) {
        if let Some(waiting) = self.0.lock().expect("panics abort").as_mut() {
            return waiting.push(Box::new(answer));
        }
        answer();
    }

    fn is_awaited(&self) -> bool {
        self.0.lock().expect("panics abort").is_some()
    }

    fn release(&self) {
        let waiting = self.0.lock().expect("panics abort").take();
        waiting.into_iter().flatten().for_each(|answer| answer());
    }
}
