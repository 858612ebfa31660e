//! Opening the streams among which a follower chooses.

use compact_str::CompactString;
use std::time::Duration;
use tokio::time::{Instant, timeout};

use super::tries::{ANSWER_TIMEOUT, Setback, within};
use super::upload::upload_time;
use crate::{Admission, Admissions, AdmissionsQuery, Client, Error, Start};

/// How long the first request is taken to be on its way, at most.
const MARGIN_MIN: Duration = Duration::from_millis(20);
/// How much faster than this machine's a node's clock may run.
const CLOCK_RATE_MAX: f64 = 1.001;
/// A node waits no longer for a request's body.
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// A node's number, a stream from it, and the first that this has brought.
pub(super) type Candidate = (usize, Admissions, Vec<Admission>);

/// A stream, with the first that it brings. If its node lacks anything, that is a heartbeat which says so.
async fn begin(opening: impl Future<Output = Result<Admissions, Setback>>) -> Option<(Admissions, Vec<Admission>)> {
    let mut stream = opening.await.ok()?;
    let first = timeout(ANSWER_TIMEOUT, stream.next()).await.ok()?.ok()??;
    Some((stream, first))
}

pub(super) async fn first_that(
    is_wanted: impl Fn(&Admissions) -> bool,
    openings: Vec<(usize, impl Future<Output = Result<Admissions, Setback>>)>,
) -> Option<Candidate> {
    for (number, opening) in openings {
        if let Some((stream, first)) = begin(opening).await.filter(|(stream, _)| is_wanted(stream)) {
            return Some((number, stream, first));
        }
    }
    None
}

pub(super) async fn first_cursor(client: &Client, query: &AdmissionsQuery) -> Result<CompactString, Error> {
    let mut stream = client.admissions(query).await?;
    stream.next().await?;
    stream.cursor().map(Into::into).ok_or_else(ended)
}

pub(super) fn ended() -> Error {
    Error::Malformed("the stream ended".into())
}

/// How long a stream may take to open, which includes the upload of its keys.
pub(super) fn opening_time(query: &AdmissionsQuery) -> Duration {
    let size = query.keys.iter().flat_map(|keys| keys.iter().map(Vec::len)).sum();
    ANSWER_TIMEOUT + upload_time(size).min(BODY_TIMEOUT)
}

/// Opens a stream whose start is counted from this moment. A node would count from the one at which it gets the request.
pub(super) async fn open_since(client: &Client, query: AdmissionsQuery, since: Instant) -> Result<Admissions, Setback> {
    let limit = opening_time(&query);
    let open = async |from| within(limit, client.admissions(&AdmissionsQuery { from, ..query.clone() })).await;
    let before_ms = if let Start::Ago(ago_ms) = query.from { ago_ms } else { 0 };
    let back_ms = |ago: Duration| before_ms.saturating_add(ago.as_micros().div_ceil(1000) as u64);
    loop {
        // The request may be on its way for a while too. The answer shows how much too early that starts.
        let (asked_at, ago) = (Instant::now(), since.elapsed());
        // With the rounding, it still starts no more than twice as long ago.
        let margin = (ago * 15 / 16).clamp(MARGIN_MIN, limit);
        match open(Start::Ago(back_ms(ago + margin))).await {
            Ok(_) if asked_at.elapsed() > margin => {}
            opened => {
                let back = Duration::from_millis(before_ms).saturating_add(since.elapsed().mul_f64(CLOCK_RATE_MAX));
                return Ok(opened?.going_back_at_most(back));
            }
        }
    }
}

/// Fails if the node has gone. A quiet network looks the same as a node that has frozen.
pub(super) async fn check_alive(client: &Client) -> Result<(), Setback> {
    match within(ANSWER_TIMEOUT, client.readiness()).await {
        // A gateway may refuse the question, which says nothing against the node.
        Ok(_) | Err(Setback::Failed(Error::Refused { status: 300..500, .. })) => Ok(()),
        Err(setback) => Err(setback),
    }
}
