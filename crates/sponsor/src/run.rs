//! One run of a book: from which slice on it may endorse, and when.

use anyhow::Result;
use std::time::Duration;
use tidewire_grants::{Book, BookFile, LEAD_MS_MAX};
use tidewire_transaction::Slice;
use tracing::warn;

use crate::clock::{Clock, DIFFERENCE_MS_MAX};
use crate::desk::Desk;
use crate::sighting::Sighting;

/// How long a book that may be behind the network watches for the run that got ahead of it, from its first slice on.
const WATCH_MS: u64 = 3_000;
/// With sound clocks, a book's first slice is no further ahead. Wallets are told `later` for so long.
const USUAL_LEAD_MS_MAX: u64 = DIFFERENCE_MS_MAX + 2 * LEAD_MS_MAX;

pub(crate) struct Run {
    /// Its holder may wait for the disk, and the others then leave their threads free.
    pub desk: tokio::sync::Mutex<Desk<BookFile>>,
    first_ms: u64,
    watches_until_ms: u64,
}

impl Run {
    pub fn begin(mut file: BookFile, sighting: &Sighting, clock: &Clock) -> Result<Self> {
        let (key, bound) = Book::inspect(&mut file)?;
        let newest_ms = sighting.newest_ms_of(&key);
        // A run may use stamps up to that lead, so the new one starts beyond the newest payment.
        let book = Book::open(file, clock.latest_ms().max(newest_ms.saturating_sub(LEAD_MS_MAX)))?;
        let doubt = match newest_ms > 0 && Slice::containing(newest_ms) >= bound {
            true => Some("a node has payments that are newer than this book knows"),
            false => (!sighting.is_informed).then_some("its node has not caught up"),
        };
        doubt.inspect(|why| warn!("{why}; watching first for another sponsor with its key"));
        let first_ms = book.floor().start_ms();
        let run =
            Self { desk: Desk::new(book).into(), first_ms, watches_until_ms: doubt.map_or(0, |_| first_ms + WATCH_MS) };
        run.long_wait(clock.earliest_ms()).inspect(|why| tracing::error!("{why}"));
        Ok(run)
    }

    /// Why it endorses nothing at that time, whatever the draft.
    pub fn obstacle(&self, now_ms: u64) -> Option<String> {
        let watching = || "the sponsor is making sure that no other uses its key".into();
        self.long_wait(now_ms).or_else(|| (now_ms < self.watches_until_ms).then(watching))
    }

    fn long_wait(&self, now_ms: u64) -> Option<String> {
        let wait_ms = Some(self.first_ms.saturating_sub(now_ms)).filter(|&it| it > USUAL_LEAD_MS_MAX)?;
        Some(format!(
            "the sponsor endorses nothing for {} s, since its book has been used by a clock that was so far ahead of \
             this one; a new book and grant end the wait",
            Duration::from_millis(wait_ms).as_secs()
        ))
    }
}
