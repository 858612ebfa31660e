//! Lines that a spare finds too old, while the node that may hold them is out of reach.

mod scripted;

use scripted::{now_ms, ok_for, reply, serve, take_frames};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tidewire_client::{Client, Network, Submission, SubmitOptions, Transaction};

/// Only ends a test that would otherwise take the whole patience.
const DEADLINE: Duration = Duration::from_secs(120);
const CLOCK: &str = r#""code":"clock","time_ms":NOW"#;
const UNDECIDED: &str = r#""code":"busy","cause":"may_be_repeat""#;

/// Submits old lines of these sizes, and then so many fresh ones, which are too large to share a batch with one small line.
/// The spare is away for those seconds. Returns how many were accepted and how many not, and how often the first node was asked.
async fn submit(old: &[usize], fresh: u64, refusal: &'static str, away: Range<u64>) -> ((usize, usize), usize) {
    let (began, tries) = (Instant::now(), Arc::new(AtomicUsize::new(0)));
    let counted = tries.clone();
    let first = serve(move |head, _, stream| {
        counted.fetch_add(usize::from(!head.contains("/v1/submissions")), SeqCst);
        reply(stream, 502, "")
    });
    let spare = serve(move |head, mut body, stream| {
        let verdict = |bytes: &Vec<u8>| match bytes.ends_with(b"fresh") {
            true => format!("{{{}}}", ok_for(bytes)),
            false => format!(r#"{{{},"detail":""}}"#, refusal.replace("NOW", &now_ms().to_string())),
        };
        let answer = match head.split(['/', '?', ' ']).nth(3) {
            _ if away.contains(&began.elapsed().as_secs()) => None,
            Some("batches") => Some(Vec::from_iter(take_frames(&mut body).iter().map(verdict)).join(","))
                .map(|results| format!(r#"{{"results":[{results}]}}"#)),
            Some("transactions") => Some(verdict(&body)),
            Some("status") => {
                Some(format!(r#"{{"time_ms":{},"transactions":0,"peers":{{"outbound":0,"inbound":0}}}}"#, now_ms()))
            }
            _ => None,
        };
        async move { reply(stream, if answer.is_some() { 200 } else { 502 }, &answer.unwrap_or_default()).await }
    });
    let network = Network::new([first.await, spare.await].map(|it| Client::new(&it).unwrap()));
    let (outcomes, (queue, input)) = (Mutex::new(Vec::new()), tokio::sync::mpsc::channel(256));
    let old = old.iter().zip(0..).map(|(&size, number)| Transaction::new(1, &[], &vec![number; size]));
    for line in old.chain((0..fresh).map(|it| Transaction::new(now_ms() + it, &[], &b"fresh".repeat(12_000)))) {
        let note = |outcome: Result<_, _>| outcomes.lock().unwrap().push(outcome.is_ok());
        assert!(queue.try_send((Submission::Whole(line.unwrap()), note)).is_ok());
    }
    drop(queue);
    let network = network.with_patience(Duration::from_secs(3600));
    tokio::time::timeout(DEADLINE, network.submit_all(input, SubmitOptions::default())).await.unwrap();
    let (accepted, others): (Vec<_>, _) = outcomes.into_inner().unwrap().into_iter().partition(|&it| it);
    ((accepted.len(), others.len()), tries.load(SeqCst))
}

/// T2072.
#[tokio::test]
async fn they_give_way_to_a_line_that_has_left_the_channel() {
    assert_eq!(submit(&[100], 1, CLOCK, 0..0).await.0, (1, 1));
}

/// T2073.
#[tokio::test]
async fn the_run_keeps_its_patience_if_the_spare_is_away_at_the_end_of_their_wait() {
    assert_eq!(submit(&[100], 2, CLOCK, 2..11).await.0, (2, 1));
}

/// T2082.
#[tokio::test]
async fn they_also_give_way_if_the_spare_cannot_tell_whether_they_are_repeats() {
    assert_eq!(submit(&[100], 2, UNDECIDED, 0..0).await.0, (2, 1));
}

/// T2074.
#[tokio::test]
async fn their_batches_share_one_wait() {
    let (outcomes, tries) = submit(&[60_000; 200], 1, CLOCK, 0..0).await;
    assert_eq!(outcomes, (1, 200));
    assert!(tries < 25, "the first node was asked {tries} times for over 25 batches");
}
