//! The thread that keeps the pledge up to date between OKs: with what peers hold, what the pool lacks, and what has expired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewire_protocol::wire::HalfId;
use tidewire_store::Reader;
use tidewire_transaction::{Entry, Slice};
use tracing::{error, info, warn};

use super::book::{Book, Loss};
use super::expiring::Filing;
use super::file::Head;
use super::losses::LossWatch;
use super::writer::Writer;
use super::{Doubt, NO_SLICE, NO_SLICES, Room, Shared, hull};
use crate::state::SetAside;

const INTERVAL: Duration = Duration::from_millis(200);
/// A loss of power leaves the pledge at most about so far behind.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// Without an OK for so long, the pledge rests. A loss of power then leaves no doubt whether it is complete.
const REST_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Upkeep {
    shared: Arc<Shared>,
    pool: Reader,
    set_aside: SetAside,
    pub filing: Filing,
    losses: LossWatch,
    /// The last that this thread has written.
    written: Option<Head>,
    sync_at: Instant,
    /// When a round last found that an OK had been given, or was awaited.
    busy_at: Instant,
    /// The head's `filed_before` and `unfiled`, as of the last sync.
    filed: (Slice, u32),
    /// The same `unfiled`, as of the last save that has failed.
    pub unrecorded: u32,
    /// The first that waited for the pool's sync at the last round, and something late in the log that still does.
    waiting: Option<u64>,
    unsynced: Option<Entry>,
}

impl Upkeep {
    pub fn new(shared: Arc<Shared>, pool: Reader, set_aside: SetAside, filing: Filing) -> Self {
        let (losses, sync_at) = (LossWatch::new(pool.clone()), Instant::now());
        Self {
            shared,
            pool,
            set_aside,
            filing,
            losses,
            written: None,
            sync_at,
            busy_at: sync_at,
            filed: (Slice(0), 0),
            unrecorded: 0,
            waiting: None,
            unsynced: None,
        }
    }

    pub fn run(mut self) {
        loop {
            let mut news = self.shared.news.lock();
            self.shared.upkeep_bell.wait_while_for(
                &mut news,
                |news| !news.is_closing && !std::mem::take(&mut news.is_hurried),
                INTERVAL,
            );
            let is_closing = news.is_closing;
            drop(news);
            if is_closing {
                return self.close();
            }
            self.round(Instant::now());
        }
    }

    pub fn round(&mut self, now: Instant) {
        // The pool's losses come first, since a comparison says nothing of what the pool lacked.
        self.losses.review(&self.shared, self.set_aside.is_there());
        if std::mem::take(&mut self.shared.news.lock().gives_up_losses) {
            let mut writer = self.shared.writer.lock();
            writer.book.forget_losses();
            writer.note_change();
        }
        if std::mem::take(&mut self.shared.news.lock().has_imported) {
            self.shared.writer.lock().head.has_imported = true;
        }
        self.follow_the_log();
        self.shared.apply_signs(&mut self.shared.writer.lock());
        self.filing.turn(&self.shared, now, self.set_aside.is_there());
        self.save(now);
        self.publish();
    }

    pub fn close(mut self) {
        self.losses.review(&self.shared, self.set_aside.is_there());
        self.unsynced = None;
        self.follow_the_log();
        self.filing.folder.flush();
        let mut writer = self.shared.writer.lock();
        self.shared.apply_signs(&mut writer);
        self.shared.catch_up(&mut writer.head, true);
        (writer.head.unsynced_in, writer.head.is_resting) = (None, false);
        writer.head.unfiled = writer.head.unfiled.min(self.filing.folder.unwritten_count());
        writer.disarm();
        // If this fails or is lost, the next start takes the stop for a crash.
        let _ = writer.write(0);
        self.filing.folder.report();
    }

    /// Enters what no client has waited for, and notes how far the pool is synced.
    fn follow_the_log(&mut self) {
        let news = self.shared.news.lock();
        let rows = news.taken.first().into_iter().chain(news.taken.last()).chain(&news.repeats);
        let positions = rows.map(|row| row.entry.position);
        let (ends, newest) = (positions.clone().min().zip(positions.max()), news.newest);
        drop(news);
        let has_waited = std::mem::replace(&mut self.waiting, ends.map(|it| it.0)) == self.waiting;
        if let Some((_, last)) = ends.filter(|&(_, last)| has_waited && self.pool.hasten_sync_of(last)) {
            // No OK depends on it, and `save` tries again.
            let _ = self.shared.write_before(last + 1);
        }
        self.unsynced = self.unsynced.or(newest);
        let synced = self.unsynced.take_if(|entry| self.pool.has_secured(entry.position));
        if let Some(entry) =
            synced.filter(|entry| !self.pool.has_expired(entry.id.created_ms) && self.pool.soundness().is_some())
        {
            self.shared.writer.lock().note_synced(entry);
        }
    }

    /// Tells the relay's thread what is in doubt, and what it must not delete yet.
    fn publish(&self) {
        let (writer, has_earlier_pool) = (self.shared.writer.lock(), self.set_aside.is_there());
        let mut news = self.shared.news.lock();
        let Book { rows, vanished, damaged, .. } = &writer.book;
        let mut slices = hull(if has_earlier_pool { vanished.clone() } else { NO_SLICES }, damaged.clone());
        // What was not listed cannot be refused by its ID once its pool is given up.
        let unlisted =
            writer.book.sought.iter().filter(|span| span.positions.end < u64::MAX && !writer.head.has_imported);
        slices = unlisted
            .filter(|span| span.slices.end > news.expiry.before)
            .map(|span| span.slices.clone())
            .fold(slices, hull);
        let (mut ids, rows) = (Vec::new(), if writer.outline.has_losses() { &rows[..] } else { &[] });
        for row in rows.iter().filter(|row| row.loss.is_some() && row.entry.id.slice() >= news.expiry.before) {
            let (id, is_doubted) = (HalfId::of(&row.entry.id), has_earlier_pool || row.loss == Some(Loss::Damaged));
            slices = hull(slices, if is_doubted { id.slice..id.slice.next() } else { NO_SLICES });
            ids.push(id);
        }

        let Book { spans, delivered, sought, .. } = &writer.outline;
        let cut_short = news.expiry.cut_short.start.max(writer.head.filed_before)..news.expiry.cut_short.end;
        // A file in quarantine goes once its slices are deleted. The outline's span has the rows that the pool lacks, too.
        let sought =
            sought.iter().filter_map(|span| span.within(writer.filing_before..NO_SLICE)).map(|span| span.slices);
        let ranges =
            spans.iter().map(|span| span.slices.clone()).chain([cut_short]).chain(sought).filter(|it| !it.is_empty());
        // A full disk may have to delete what has expired before it could be synced. That has had no OK.
        let from = if news.expiry.room == Room::None { news.expiry.before } else { Default::default() };
        let taken = news.taken.iter().chain(&news.repeats).map(|row| row.entry.id.slice().max(from));
        // A start counts as lost what is on the disk's list, and has been deleted.
        let listed =
            (writer.head.filed_before != self.filed.0 && news.expiry.room != Room::None).then_some(news.oldest);
        news.oldest =
            ranges.map(|slices| slices.start).chain(taken).chain(listed).fold(self.filing.sought_from, Ord::min);
        let waiting =
            news.taken.iter().chain(&news.repeats).map(|row| row.entry.id.slice()..row.entry.id.slice().next());
        news.pledged =
            spans.iter().chain(delivered).map(|span| span.slices.clone()).chain(waiting).fold(NO_SLICES, hull);
        drop((news, writer));

        let doubt = Arc::new(Doubt { slices, ids: BTreeSet::from_iter(ids) });
        let old = std::mem::replace(&mut *self.shared.doubt.lock(), doubt.clone());
        match (old.slices.is_empty(), doubt.slices.is_empty()) {
            (true, false) => warn!(
                listed = doubt.ids.len(),
                stamps = ?doubt.stamps(),
                "the pool lacks accepted transactions that no peer is known to hold, so none with these stamps is called absent"
            ),
            (false, true) => info!("the stamps of what the pool lacked are no longer in doubt"),
            _ => {}
        }
    }

    /// Returns whether to arm it while a first OK waits for the pool's syncs anyway, and whether it has come to rest.
    fn follow_the_clients(&mut self, writer: &mut Writer, now: Instant) -> (bool, bool) {
        let mut news = self.shared.news.lock();
        let is_awaited = !news.taken.is_empty() || !news.repeats.is_empty();
        if std::mem::take(&mut writer.has_had_ok) || is_awaited {
            self.busy_at = now;
        }
        let rests = now.saturating_duration_since(self.busy_at) >= REST_AFTER && writer.rest();
        news.is_resting |= rests;
        (is_awaited && !writer.is_armed && !writer.is_apart, rests)
    }

    fn save(&mut self, now: Instant) {
        let shared = self.shared.clone();
        let mut writer = shared.writer.lock();
        let filed = (writer.head.filed_before, writer.head.unfiled);
        let (arms, rests) = self.follow_the_clients(&mut writer, now);
        let (is_due, failures) = (now >= self.sync_at || filed != self.filed || arms || rests, writer.failures);
        let mut outcome = if arms { writer.allow_oks() } else { Ok(()) };
        if outcome.is_ok() && (arms || self.written.as_ref() != Some(&writer.head) || writer.file.is_outdated()) {
            outcome = if self.written.is_none() { writer.identify() } else { Ok(()) }.and_then(|()| writer.write(0));
            self.written = outcome.is_ok().then(|| writer.head.clone());
        }
        if outcome.is_ok() && is_due && (!std::mem::replace(&mut writer.is_synced, true) || filed != self.filed) {
            let file = writer.file.open();
            // No OK waits for this sync.
            drop(writer);
            outcome = file.and_then(|file| file.sync());
            let mut writer = self.shared.writer.lock();
            match outcome {
                Ok(()) => (self.sync_at, self.filed) = (now + SYNC_INTERVAL, filed),
                Err(_) => writer.disarm(),
            }
            writer.is_armed |= arms && writer.failures == failures;
        }
        if outcome.is_err() && filed.1 > std::mem::replace(&mut self.unrecorded, filed.1) {
            error!(count = filed.1, "dead letters are only in memory, and a restart could not even count them");
        }
        if outcome.is_ok() && is_due {
            self.losses.note_synced();
        }
        if let (false, Err(error)) = (self.shared.is_failing.swap(outcome.is_err(), SeqCst), outcome) {
            warn!("cannot write `{}`, and accepts nothing until it can: {error}", super::NAME);
        }
    }
}
