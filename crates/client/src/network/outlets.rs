//! The streams of submissions to one node.
//!
//! A client that submits now and then needs none. One is opened beside the requests once those follow closely on each other,
//! and takes their place when it has been seen to work. A node of 0.2.1 has none, and many proxies let none through.
//!
//! Some let one through until a write blocks, and then no further. So after a stream has been silent, requests stay, unless
//! the node answers no request either.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::{Instant, timeout};

use super::tries::{ANSWER_TIMEOUT, Setback};
use crate::client::{IDLE_TIMEOUT, REDIAL_INTERVAL};
use crate::{Client, SubmissionStream, SubmitOptions};

/// So many requests in a row, each begun within a second of the last, are worth a stream.
const REQUESTS_MIN: u32 = 4;
const GAP_MAX: Duration = Duration::from_secs(1);
/// After one that could not be opened.
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// After one that has stalled, since a try can cost 21 s.
const RETRY_AFTER_A_STALL: Duration = Duration::from_hours(6);
/// If a short question then has no answer in this time, it was the node that was silent.
const SILENT_AFTER: Duration = Duration::from_secs(3);

/// One for each set of terms, since those are the whole request's.
#[derive(Debug, Default)]
pub(super) struct Outlets([Arc<Mutex<Outlet>>; 8]);

#[derive(Debug, Default)]
struct Outlet {
    /// With when it was opened.
    stream: Option<(SubmissionStream, Instant)>,
    used_at: Option<Instant>,
    requests: u32,
    /// While one is being opened, and after one has failed: when the next may be.
    due_at: Option<Instant>,
}

impl Outlets {
    /// The stream for a submission that is about to be sent, if there is one.
    pub fn take(&self, client: &Client, options: SubmitOptions, tag: Option<u64>) -> Option<SubmissionStream> {
        let terms = [options.until_relayed, options.wait_for_parents, tag.is_some()];
        let shared = &self.0[terms.into_iter().fold(0, |number, term| 2 * number + usize::from(term))];
        let (mut outlet, now) = (lock(shared), Instant::now());
        let gap = outlet.used_at.replace(now).map_or(Duration::MAX, |at| now - at);
        outlet.stream.take_if(|(stream, _)| stream.has_ended() || gap > IDLE_TIMEOUT);
        if let Some((stream, _)) = &outlet.stream {
            return Some(stream.clone());
        }
        outlet.requests = if gap > GAP_MAX { 1 } else { outlet.requests.saturating_add(1) };
        if outlet.requests >= REQUESTS_MIN && outlet.due_at.is_none_or(|at| now >= at) {
            let due_at = *outlet.due_at.insert(now + RETRY_AFTER);
            let (shared, client) = (shared.clone(), client.as_submitter(tag));
            tokio::spawn(async move {
                if let Ok(Ok(stream)) = timeout(ANSWER_TIMEOUT, client.open_stream(options)).await {
                    let mut outlet = lock(&shared);
                    if outlet.due_at.take_if(|at| *at == due_at).is_some() {
                        (outlet.stream, outlet.requests) = (Some((stream, Instant::now())), 0);
                    }
                }
            });
        }
        None
    }

    /// For what was sent on a stream.
    pub fn note_failure(&self, client: &Client, setback: &Setback) {
        // Many calls may fail with one stream.
        let is_known = || lock(&self.0[0]).due_at > Some(Instant::now() + RETRY_AFTER);
        if !matches!(setback, Setback::Silent(_)) || is_known() {
            return;
        }
        for mut outlet in self.0.iter().map(|it| lock(it)) {
            (outlet.stream, outlet.due_at) = (None, Some(Instant::now() + RETRY_AFTER_A_STALL));
        }
        let (outlets, client) = (self.0.clone(), client.clone());
        tokio::spawn(async move {
            if timeout(SILENT_AFTER, client.health()).await.is_err() {
                outlets.iter().for_each(|it| lock(it).due_at = None);
            }
        });
    }

    /// As [`Client::dial_anew`].
    pub fn dial_anew(&self) {
        for outlet in &self.0 {
            lock(outlet).stream.take_if(|(_, opened_at)| opened_at.elapsed() >= REDIAL_INTERVAL);
        }
    }
}

fn lock(outlet: &Mutex<Outlet>) -> MutexGuard<'_, Outlet> {
    outlet.lock().expect("no holder panics")
}
