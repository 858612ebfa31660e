//! The thread that keeps the pledge up to date between OKs: with what peers hold, what the pool lacks, and what has expired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};
use tidewire_protocol::wire::HalfId;
use tidewire_store::Reader;
use tracing::{info, warn};

use super::book::{Book, NO_SUM, Span};
use super::file::Head;
use super::losses::LossWatch;
use super::{Doubt, Expiry, NO_SLICE, NO_SLICES, Shared, expiring, hull};
use crate::state::SetAside;
use crate::state::dead_letters::DeadLetters;

const INTERVAL: Duration = Duration::from_millis(200);
/// A loss of power leaves the pledge at most about so far behind.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Upkeep {
    shared: Arc<Shared>,
    pool: Reader,
    set_aside: SetAside,
    folder: DeadLetters,
    losses: LossWatch,
    /// The last that this thread has written.
    written: Option<Head>,
    sync_at: Instant,
    is_failing: bool,
}

impl Upkeep {
    pub fn new(shared: Arc<Shared>, pool: Reader, set_aside: SetAside, folder: DeadLetters) -> Self {
        let losses = LossWatch::new(pool.clone(), shared.written_before.load(SeqCst));
        Self { shared, pool, set_aside, folder, losses, written: None, sync_at: Instant::now(), is_failing: false }
    }

    pub fn run(mut self) {
        let mut due_at = Instant::now() + INTERVAL;
        loop {
            let mut news = self.shared.news.lock();
            self.shared.bell.wait_while_until(&mut news, |news| news.waiting.is_empty() && !news.is_closing, due_at);
            let (waiting, is_closing) = (std::mem::take(&mut news.waiting), news.is_closing);
            drop(news);
            if let Some(end) = waiting.iter().map(|(end, _)| *end).max() {
                let outcome = self.shared.write_before(end).map_err(|error| error.kind());
                waiting.into_iter().for_each(|(_, done)| done(outcome));
            }
            if is_closing {
                return self.close();
            }
            if Instant::now() >= due_at {
                self.round();
                due_at = Instant::now() + INTERVAL;
            }
        }
    }

    pub fn round(&mut self) {
        // The pool's losses come first, since a comparison says nothing of what the pool lacked.
        self.losses.review(&self.shared, self.set_aside.is_there());
        if std::mem::take(&mut self.shared.news.lock().gives_up_losses) {
            let mut writer = self.shared.writer.lock();
            writer.book.forget_losses();
            writer.note_change();
        }
        self.shared.apply_signs(&mut self.shared.writer.lock());
        self.file_dead_letters();
        self.publish();
        self.save();
    }

    fn close(mut self) {
        self.losses.review(&self.shared, self.set_aside.is_there());
        let mut writer = self.shared.writer.lock();
        self.shared.apply_signs(&mut writer);
        self.shared.catch_up(&mut writer.head);
        (writer.head.unsynced_in, writer.is_armed) = (None, false);
        // If this fails or is lost, the next start takes the stop for a crash.
        let _ = writer.write(0);
        self.folder.report();
    }

    fn file_dead_letters(&mut self) {
        let Expiry { before, cut_short, is_alone } = self.shared.news.lock().expiry.clone();
        let writer = self.shared.writer.lock();
        let is_none_due = is_alone || writer.outline.first_slice() >= before;
        let mut due = if is_none_due { Book::default() } else { writer.book.before(before) };
        let slices = cut_short.start.max(writer.head.filed_before)..cut_short.end.min(before);
        drop(writer);
        due.add_span(Span { positions: 0..u64::MAX, slices, sum: NO_SUM, since: Instant::now() });
        let done_before = expiring::file(&due, before, &self.pool, &mut self.folder);
        self.folder.tick();

        let mut writer = self.shared.writer.lock();
        if due != Book::default() {
            writer.head.filed_before = writer.head.filed_before.max(done_before);
        }
        writer.expire_before(done_before);
    }

    /// Tells the relay's thread what is in doubt, and what it must not delete yet.
    fn publish(&self) {
        let writer = self.shared.writer.lock();
        let Book { spans, vanished, damaged, .. } = &writer.outline;
        let slices = hull(if self.set_aside.is_there() { vanished.clone() } else { NO_SLICES }, damaged.clone());
        let rows = if writer.outline.has_losses() { &writer.book.rows[..] } else { &[] };
        let ids = Vec::from_iter(rows.iter().filter(|row| row.loss.is_some()).map(|row| HalfId::of(&row.entry.id)));

        let mut news = self.shared.news.lock();
        let cut_short = news.expiry.cut_short.start.max(writer.head.filed_before)..news.expiry.cut_short.end;
        let ranges = spans.iter().map(|span| &span.slices).chain([&cut_short]).filter(|it| !it.is_empty());
        // What has been taken, and has expired before it could be synced, has had no OK.
        let taken = news.taken.iter().map(|entry| entry.id.slice().max(news.expiry.before));
        news.oldest = ranges.map(|slices| slices.start).chain(taken).min().unwrap_or(NO_SLICE);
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

    fn save(&mut self) {
        let (mut writer, is_due) = (self.shared.writer.lock(), Instant::now() >= self.sync_at);
        if is_due && writer.head.unsynced_in.is_some() {
            // Or after a loss of power all that has come from peers since the last OK would count as pledged.
            self.shared.catch_up(&mut writer.head);
        }
        let mut outcome = Ok(());
        if self.written != Some(writer.head) || writer.file.is_outdated() {
            outcome = if self.written.is_none() { writer.identify() } else { Ok(()) }.and_then(|()| writer.write(0));
            self.written = outcome.is_ok().then_some(writer.head);
        }
        if outcome.is_ok() && is_due && !std::mem::replace(&mut writer.is_synced, true) {
            let file = writer.file.open();
            // No OK waits for this sync.
            drop(writer);
            outcome = file.and_then(|file| file.sync_data());
            if outcome.is_err() {
                self.shared.writer.lock().disarm();
            }
            self.sync_at = Instant::now() + SYNC_INTERVAL;
        }
        if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, outcome.is_err()), outcome) {
            warn!("cannot write `{}`, and accepts nothing until it can: {error}", super::NAME);
        }
    }
}
