//! The relay's end of all that concerns grants. Whatever takes a disk or more than a few milliseconds is done by readers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewire_grants::{Evidence, Full, Voids};
use tidewire_protocol::Ticket;
use tidewire_store::{BufferedStore, Reader, Store};
use tidewire_transaction::{Entry, Lifetime, Slice, Transaction};
use tokio::sync::mpsc;
use tracing::{error, info, warn};

use super::lookout::{Audited, Lookout};
use super::usage::{Budgets, Usage};
use super::view::{Reading, View};
use super::{Filed, Known, Owner, is_revocation};
use crate::Config;
use crate::pace::Pace;
use crate::state::void_file;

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
    /// The revocations that clients have submitted in this turn.
    submitted: BTreeMap<Ticket, Transaction>,
    /// Until the audits that a start has begun have ended.
    unsearched_from_ms: Option<u64>,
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
    Audited(Audited),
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
            submitted: BTreeMap::new(),
            unsearched_from_ms: None,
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
        let unsaved_from_ms = last_ms.map_or(0, |it| it.saturating_sub(lifetime.max_clock_error_ms + UNSAVED_MS));
        let from_ms = unsaved_from_ms.min(saved.unsearched_from_ms.unwrap_or(u64::MAX));
        warden.lookout.review(store.kept(), Slice::containing(from_ms)..Slice(u64::MAX));
        warden.unsearched_from_ms = Some(from_ms);
        // What had lapsed in the last run takes no room now. The first tick brings the true floor.
        warden.known.set_floor(Slice::containing(lifetime.oldest_alive_ms(unsaved_from_ms)));
        warden.take(saved.evidence, store);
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

    /// The slices of the voids that have no room.
    pub fn unheeded(&self) -> Range<Slice> {
        self.known.unheeded()
    }

    /// Whether it keeps that very evidence, in force or not.
    pub fn has(&self, bytes: &[u8]) -> bool {
        self.known.evidence().any(|known| known.bytes() == bytes)
    }

    /// A revocation takes effect even if it gets `busy`, so that the owner can still act when pools are full.
    pub fn submitted(&mut self, first: Ticket, transactions: &[Transaction]) {
        let revocations = (first.0..).map(Ticket).zip(transactions).filter(|(_, it)| is_revocation(it.id()));
        self.submitted.extend(revocations.map(|(ticket, it)| (ticket, it.clone())));
    }

    /// But not if its client is told that it has been refused for good.
    pub fn refused(&mut self, ticket: Ticket) {
        self.submitted.remove(&ticket);
    }

    pub fn admitted(&mut self, store: &mut BufferedStore, transaction: &Transaction, entry: &Entry, now_ms: u64) {
        debug_assert!(!self.view.covers(&entry.id), "the protocol takes what is void for held");
        self.view.admitted(&entry.id);
        self.usage.admitted(&self.owner.rule, transaction, now_ms);
        self.lookout.admitted(store, &self.known.voids, transaction, entry);
    }

    /// Of what has been admitted or submitted since the last call, and what the time has moved. It must be [taken](Self::take)
    /// at once. The store must have been flushed.
    pub fn find_evidence(&mut self) -> Vec<Evidence> {
        let mut found = if self.known.floor() == self.floor { Vec::new() } else { self.known.set_floor(self.floor) };
        let submitted = std::mem::take(&mut self.submitted).into_values();
        found.extend(self.lookout.take_evidence(submitted, (&self.owner, &self.known), &self.pool));
        found
    }

    /// Files evidence, and returns that of the living voids which is news. The store must have been flushed.
    pub fn take(&mut self, found: Vec<Evidence>, store: &Store) -> Vec<(Evidence, Filed)> {
        if found.is_empty() {
            return Vec::new();
        }
        let had_room = self.unheeded().is_empty();
        let mut news = Vec::from_iter(found.into_iter().filter_map(|it| self.known.file(&it).map(|filed| (it, filed))));
        if had_room && !self.unheeded().is_empty() {
            error!("{Full}; this node calls nothing absent in the periods of those that it has no room for");
        }
        // Clients' threads hear of it first, so that none takes the protocol's word that a void payment is held.
        self.owner.known.send_replace(self.known.clone());
        let voids = self.known.voids.clone();
        self.view.set_voids(voids.clone());
        self.is_saved &= news.is_empty();
        let mut in_force = news.iter().filter(|(_, filed)| *filed == Filed::InForce).peekable();
        if in_force.peek().is_some() {
            store.set_void(Arc::new(move |id| voids.covers(id)));
        }
        in_force.for_each(|(it, _)| self.view.unsettle(store.kept(), it.void().period.slices()));
        news.retain(|(_, filed)| *filed != Filed::Lapsed);
        news
    }

    pub fn may_be_overspent(&self) -> bool {
        self.lookout.may_be_overspent()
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
        if std::mem::replace(&mut self.floor, floor) != floor {
            self.view.expire_before(floor);
            self.lookout.expire_before(floor);
        }
    }

    pub fn tick(&mut self, now_ms: u64) {
        if self.reviewed_at.elapsed() >= REVIEW_INTERVAL {
            self.reviewed_at = Instant::now();
            self.view.retry();
            self.lookout.retry();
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
        if !self.readers.is_auditing && self.lookout.is_idle() && self.unsearched_from_ms.take().is_some() {
            self.is_saved = false;
        }
        if !self.is_saved && !std::mem::replace(&mut self.readers.is_saving, true) {
            let (owner, known, data_dir) = (self.owner.clone(), self.known.clone(), self.data_dir.clone());
            let unsearched_from_ms = self.unsearched_from_ms;
            self.is_saved = true;
            self.readers.begin(move || {
                let outcome = void_file::save(&data_dir, &known, unsearched_from_ms);
                if outcome.is_err() && *owner.saved.borrow() < known.edition {
                    _ = void_file::declare_outdated(&data_dir);
                }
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
            Outcome::Audited(audited) => {
                self.readers.is_auditing = false;
                return (self.lookout.conclude(audited), Vec::new());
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
