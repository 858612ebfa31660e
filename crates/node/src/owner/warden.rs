//! The relay's end of all that concerns grants. Whatever takes a disk or more than a few milliseconds is done by readers.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_grants::{Evidence, Full, Voids};
use tidewire_store::{BufferedStore, Reader, Store};
use tidewire_transaction::{Entry, Lifetime, Slice, Transaction};
use tokio::sync::mpsc;
use tracing::{error, info, warn};

use super::lookout::Lookout;
use super::usage::{Budgets, Usage};
use super::view::{Reading, View};
use super::{Known, Owner, is_revocation};
use crate::Config;
use crate::pace::Pace;
use crate::state::{hull, void_file};

/// After so long, what the disk has failed is tried again, and the budgets are looked at.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A reader rests for so many times as long as it has been kept from a processor.
const REST_PER_WAIT: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(150);
/// The last run has saved the time at least so shortly before it ended.
const UNSAVED_MS: u64 = 60_000;

pub(crate) struct Warden {
    owner: Arc<Owner>,
    known: Known,
    pub view: View,
    lookout: Lookout,
    usage: Usage,
    /// The slices of the voids for which there was no room. Peers leave out what this node does not.
    pub unheeded: Range<Slice>,
    floor: Slice,
    pool: Reader,
    data_dir: PathBuf,
    limits: (Lifetime, u64),
    readers: Readers,
    is_saved: bool,
    has_save_failed: bool,
    could_overfill: bool,
    reviewed_at: Instant,
}

/// What is under way on other threads.
struct Readers {
    results: (mpsc::UnboundedSender<Finished>, mpsc::UnboundedReceiver<Finished>),
    pace: Arc<Pace>,
    /// How many more readings may begin.
    free: usize,
    is_auditing: bool,
    is_saving: bool,
}

/// The result of a reader's work.
pub(crate) struct Finished(Outcome);

enum Outcome {
    Read(Reading),
    Audited(Vec<Evidence>),
    Saved(std::io::Result<()>),
}

impl Warden {
    /// Begins with the voids of the last run, which ended about at `last_ms`.
    pub fn new(owner: Arc<Owner>, config: &Config, store: &Store, last_ms: Option<u64>, pace: Arc<Pace>) -> Self {
        let (known, lifetime) = (owner.known(), config.relay.lifetime);
        let free = std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 2).clamp(1, 2));
        let mut warden = Self {
            owner: owner.clone(),
            view: View::new(known.voids.clone()),
            known,
            lookout: Lookout::new(),
            usage: Usage::default(),
            unheeded: Slice(0)..Slice(0),
            floor: Slice(0),
            pool: store.reader(),
            data_dir: config.data_dir.clone(),
            limits: (lifetime, config.max_pool_size),
            readers: Readers { results: mpsc::unbounded_channel(), pace, free, is_auditing: false, is_saving: false },
            is_saved: false,
            has_save_failed: false,
            could_overfill: false,
            reviewed_at: Instant::now(),
        };
        let saved = void_file::load(&config.data_dir, &owner);
        // Peers bring back the evidence of what they have sent. A client's has a stamp of the time at which it came.
        let doubted_from_ms = last_ms
            .filter(|_| saved.is_some())
            .map_or(0, |it| it.saturating_sub(lifetime.max_clock_error_ms + UNSAVED_MS));
        warden.lookout.review(store.kept(), Slice::containing(doubted_from_ms)..Slice(u64::MAX));
        saved.iter().flatten().for_each(|evidence| _ = warden.take(evidence, store));
        warden.is_saved = saved.is_some();
        owner.saved.send_replace(warden.known.edition);
        warden
    }

    pub fn owner(&self) -> &Owner {
        &self.owner
    }

    pub fn voids(&self) -> &Arc<Voids> {
        &self.known.voids
    }

    pub fn budgets(&self, now_ms: u64) -> Budgets {
        self.usage.budgets(self.voids(), self.limits.0, now_ms)
    }

    /// A revocation takes effect whatever its verdict, so that the owner can still act when pools are full.
    pub fn submitted(&mut self, transactions: &[Transaction]) {
        self.lookout.revocations.extend(transactions.iter().filter(|it| is_revocation(it.id())).cloned());
    }

    pub fn admitted(&mut self, store: &mut BufferedStore, transaction: &Transaction, entry: &Entry, now_ms: u64) {
        debug_assert!(!self.view.covers(&entry.id), "the protocol takes what is void for held");
        self.view.admitted(&entry.id);
        self.usage.admitted(&self.owner.rule, transaction, now_ms);
        self.lookout.admitted(store, &self.known.voids, transaction, entry);
    }

    /// Of what has been admitted since the last call. The store must have been flushed.
    pub fn find_evidence(&mut self) -> Vec<Evidence> {
        self.lookout.take_evidence(&self.owner, &self.pool)
    }

    /// Puts a void in force. Returns whether it is news. The store must have been flushed.
    pub fn take(&mut self, evidence: &Evidence, store: &Store) -> bool {
        let (slices, revocation) = (evidence.void().period.slices(), evidence.revocation_id());
        let heed = |owner: &Owner| revocation.iter().for_each(|id| _ = owner.unheeded.lock().remove(id));
        if slices.end <= self.floor || self.voids().includes(evidence.void()) {
            heed(&self.owner);
            return false;
        }
        let mut voids = Voids::clone(self.voids());
        voids.expire_before(self.floor);
        if let Err(Full) = voids.add(evidence.clone()) {
            if self.unheeded.is_empty() {
                error!("{Full}; this node calls nothing absent in the periods of those that it has no room for");
            }
            self.unheeded = hull(self.unheeded.clone(), slices);
            self.owner.unheeded.lock().extend(revocation);
            return false;
        }
        self.publish(voids);
        heed(&self.owner);
        let voids = self.known.voids.clone();
        store.set_void(Arc::new(move |id| voids.covers(id)));
        self.view.unsettle(store.kept(), slices);
        true
    }

    pub fn damaged(&mut self, store: &Store, slices: &[Slice]) {
        for &slice in slices {
            self.view.damaged(store.kept(), slice);
            self.lookout.damaged(slice);
        }
        if !slices.is_empty() {
            store.strike_void_losses();
        }
    }

    /// The pool has deleted the slices before this one.
    pub fn expire_before(&mut self, floor: Slice) {
        if std::mem::replace(&mut self.floor, floor) == floor {
            return;
        }
        if self.voids().evidence().any(|it| it.void().period.slices().end <= floor) {
            let mut voids = Voids::clone(self.voids());
            voids.expire_before(floor);
            self.publish(voids);
        }
        self.view.expire_before(floor);
        self.lookout.expire_before(floor);
        self.unheeded.start = self.unheeded.start.max(floor);
        self.owner.unheeded.lock().retain(|id| id.slice() >= floor);
    }

    /// Clients' threads hear of it first, so that none takes the protocol's word that a void payment is held.
    fn publish(&mut self, voids: Voids) {
        self.known = Known { voids: voids.into(), edition: self.known.edition + 1 };
        self.owner.known.send_replace(self.known.clone());
        self.view.set_voids(self.known.voids.clone());
        self.is_saved = false;
    }

    pub fn tick(&mut self, now_ms: u64) {
        if self.reviewed_at.elapsed() >= REVIEW_INTERVAL {
            self.reviewed_at = Instant::now();
            self.view.retry();
            self.is_saved &= !self.has_save_failed;
            self.usage.expire_before(self.floor);
            self.check_budgets(now_ms);
        }
        self.hand_out(now_ms);
    }

    fn check_budgets(&mut self, now_ms: u64) {
        let (granted_disk_bytes, max_disk_bytes) = (self.budgets(now_ms).disk_bytes, self.limits.1);
        let could_overfill = granted_disk_bytes > max_disk_bytes;
        match (std::mem::replace(&mut self.could_overfill, could_overfill), could_overfill) {
            (false, true) => warn!(granted_disk_bytes, max_disk_bytes, "the grants in use could overfill the pool"),
            (true, false) => info!("the grants in use fit into the pool again"),
            _ => {}
        }
    }

    /// Begins whatever work waits, as far as there are readers for it.
    pub fn hand_out(&mut self, now_ms: u64) {
        if !self.is_saved && !std::mem::replace(&mut self.readers.is_saving, true) {
            let (owner, known, data_dir) = (self.owner.clone(), self.known.clone(), self.data_dir.clone());
            self.is_saved = true;
            self.readers.begin(move || {
                let outcome = void_file::save(&data_dir, &known.voids);
                Outcome::Saved(outcome.inspect(|()| _ = owner.saved.send_replace(known.edition)))
            });
        }
        while self.readers.free > 0
            && let Some(reading) = self.view.next_reading(self.pool.kept(), Slice::containing(now_ms))
        {
            let pool = self.pool.clone();
            self.readers.free -= 1;
            self.readers.begin(move || Outcome::Read(yielding(|| reading.run(&pool))));
        }
        if !self.readers.is_auditing
            && let Some(audit) = self.lookout.next_audit(self.pool.kept())
        {
            let (owner, pool) = (self.owner.clone(), self.pool.clone());
            self.readers.is_auditing = true;
            self.readers.begin(move || Outcome::Audited(audit.run(&owner, &pool)));
        }
    }

    pub async fn finished(&mut self) -> Option<Finished> {
        self.readers.results.1.recv().await
    }

    /// Returns the evidence that a reader has found, and the slices that now show something else. The store must have been flushed.
    pub fn conclude(&mut self, Finished(outcome): Finished) -> (Vec<Evidence>, Vec<Slice>) {
        match outcome {
            Outcome::Read(reading) => {
                self.readers.free += 1;
                return (Vec::new(), self.view.settle(self.pool.kept(), reading));
            }
            Outcome::Audited(evidence) => {
                self.readers.is_auditing = false;
                return (evidence, Vec::new());
            }
            Outcome::Saved(outcome) => {
                self.readers.is_saving = false;
                if let (false, Err(error)) = (std::mem::replace(&mut self.has_save_failed, outcome.is_err()), outcome) {
                    warn!(
                        "cannot write `{}`, and accepts no child or revocation until it can: {error}",
                        void_file::NAME
                    );
                }
            }
        }
        Default::default()
    }
}

impl Readers {
    fn begin(&self, work: impl FnOnce() -> Outcome + Send + 'static) {
        let (results, pace) = (self.results.0.clone(), self.pace.clone());
        tokio::task::spawn_blocking(move || {
            _ = results.send(Finished(work()));
            pace.interrupt();
        });
    }
}

/// Rests after the work if the machine is short of processor time, which new payments need more. A node may not be allowed to
/// lower a thread's priority.
fn yielding<T>(work: impl FnOnce() -> T) -> T {
    let (before, outcome) = (time_in_run_queue(), work());
    let waited = time_in_run_queue().zip(before).map(|(after, before)| after.saturating_sub(before));
    std::thread::sleep((REST_PER_WAIT * waited.unwrap_or_default()).min(REST_MAX));
    outcome
}

/// How long this thread has waited for a processor in all, if the system says.
fn time_in_run_queue() -> Option<Duration> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(figures.split(' ').nth(1)?.parse().ok()?))
}
