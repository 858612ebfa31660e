//! Opening the streams among which a follower chooses.

use std::time::Duration;
use tokio::time::{Instant, timeout};

use super::tries::{ANSWER_TIMEOUT, Setback, within};
use crate::{Admission, Admissions, AdmissionsQuery, Client, Error, Readiness, Start};

/// A request that is made so soon has the same "now" as its caller.
const JUST_NOW: Duration = Duration::from_millis(100);
/// A node that takes longer may have been paused before it read the request.
const SLOW_ANSWER: Duration = Duration::from_secs(1);

/// A node's number, a stream from it, and the first that this has brought.
pub(super) type Candidate = (usize, Admissions, Vec<Admission>);

/// A stream, with the first that it brings. If its node lacks anything, that is a heartbeat which says so.
pub(super) async fn begin(
    opening: impl Future<Output = Result<Admissions, Setback>>,
) -> Option<(Admissions, Vec<Admission>)> {
    let beginning = async {
        let mut stream = opening.await.ok()?;
        let first = stream.next().await.ok()??;
        Some((stream, first))
    };
    timeout(ANSWER_TIMEOUT, beginning).await.ok()?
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

pub(super) fn ended() -> Error {
    Error::Malformed("the stream ended".into())
}

/// A cursor as earlier releases take it, if it has places in other nodes' logs. Those begin at its second `~`.
pub(super) fn without_bookmarks(cursor: &str) -> Option<String> {
    let (end, _) = cursor.match_indices('~').nth(1)?;
    Some(cursor[..end].trim_end_matches('~').into())
}

/// Opens a stream whose start is counted from this moment. A node would count from the one at which it gets the request.
pub(super) async fn open_since(client: &Client, query: AdmissionsQuery, since: Instant) -> Result<Admissions, Setback> {
    let open = async |from| within(ANSWER_TIMEOUT, client.admissions(&AdmissionsQuery { from, ..query.clone() })).await;
    let before_ms = if let Start::Ago(ago_ms) = query.from { ago_ms } else { 0 };
    let back_ms = |ago: Duration| before_ms.saturating_add(ago.as_millis() as u64);
    // Whoever asks for the past is not put out by a little more of it.
    let prompt = if before_ms == 0 { SLOW_ANSWER } else { JUST_NOW };
    loop {
        // The request may be on its way for a while too. To start too early only repeats.
        let (asked_at, ago) = (Instant::now(), since.elapsed());
        let margin = if ago < prompt { Duration::ZERO } else { ago.min(ANSWER_TIMEOUT) };
        let from = if ago < JUST_NOW && before_ms == 0 { Start::Now } else { Start::Ago(back_ms(ago + margin)) };
        match open(from).await {
            Err(Setback::Failed(Error::Refused { status: 400, .. })) if from != Start::Now => break,
            Ok(_) if asked_at.elapsed() > margin.max(prompt) => {}
            opened => return opened,
        }
    }
    // An earlier release must be told a time by its own clock. Behind a load balancer the status may be of another.
    match within(ANSWER_TIMEOUT, client.status()).await {
        Ok(status) => {
            let margin_ms = status.error_max_ms().saturating_mul(2);
            let start_ms = status.time_ms.saturating_sub(back_ms(since.elapsed()));
            open(Start::At(start_ms.saturating_sub(margin_ms))).await
        }
        // A gateway keeps that private, so it is too late for any start but the beginning unless this one is prompt.
        Err(Setback::Failed(Error::Refused { status: 300..408, .. })) => match open(Start::Now).await {
            Ok(_) if since.elapsed() > SLOW_ANSWER || before_ms > 0 => open(Start::Beginning).await,
            opened => opened,
        },
        Err(setback) => Err(setback),
    }
}

/// Fails unless the node's word counts that it has nothing more. An earlier release gives that even while it is cut off.
pub(super) async fn require_a_sound_word(client: &Client) -> Result<(), Setback> {
    let setback = match within(ANSWER_TIMEOUT, readiness(client)).await {
        Ok(Readiness::Ready) => return Ok(()),
        Ok(Readiness::NotReady(reason)) => Setback::NotReady(reason),
        // A gateway may also refuse by hanging up, or with a 502.
        Err(Setback::Failed(_)) => {
            let status = within(ANSWER_TIMEOUT, client.status_json()).await.unwrap_or_default();
            let Some(reason) = status["not_ready"].as_str() else { return Ok(()) };
            Setback::NotReady(reason.into())
        }
        Err(silence) => silence,
    };
    // A release whose pages say `behind` withholds its word by itself, and may be unready for another reason.
    let page = client.get_json::<serde_json::Value>("/v1/admissions/page?from=now&limit=1");
    match within(ANSWER_TIMEOUT, page).await {
        Ok(page) if page.get("behind").is_some() => Ok(()),
        _ => Err(setback),
    }
}

/// A gateway may refuse the question. If it refuses the status too, that says nothing against the node.
pub(super) async fn readiness(client: &Client) -> Result<Readiness, Error> {
    let reason = match client.readiness().await {
        Err(Error::Refused { status: 300..500, .. }) => match client.status_json().await {
            Err(Error::Refused { status: 300..500, .. }) => None,
            status => status?["not_ready"].as_str().map(String::from),
        },
        // That is also how some gateways refuse.
        Ok(Readiness::NotReady(reason)) => match timeout(SLOW_ANSWER, client.status_json()).await {
            Ok(Ok(status)) if status.get("not_ready").is_some_and(|it| it.is_null()) => None,
            _ => Some(reason),
        },
        answer => return answer,
    };
    Ok(reason.map_or(Readiness::Ready, Readiness::NotReady))
}
