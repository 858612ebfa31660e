//! Carrying the clients' submissions to the nodes, and the answers back.
//!
//! A batch is answered when its slowest member is, and a late OK would flatter the time from OK to delivery. So only
//! transactions without parents share batches, and each child goes alone for as long as there are connections to spare.
//! In a scenario with gateways, children share batches too. Only the time from the first submission means much there.
//! With [`Requests::Singles`] each goes alone, and waits if no connection is left. With [`Requests::Streams`] none shares its answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tidewire_client::{self as api, BATCH_BYTES_MAX, BATCH_LENGTH_MAX, Client, SubmissionStream, SubmitOptions};
use tidewire_scenario::{ANSWER_TIMEOUT, Answer, Clients, FaultKind, Requests, Submission};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

use crate::run::Run;

const TICK: Duration = Duration::from_millis(5);
/// How long clients collect a batch in a scenario with gateways.
const GATEWAY_TICK: Duration = Duration::from_millis(20);
const OPEN_TIMEOUT: Duration = Duration::from_secs(1);
/// Requests in flight beyond which children are batched too: to one node, and to all.
const NODE_REQUESTS_MAX: u32 = 512;
const REQUESTS_MAX: usize = 3000;
/// The most of them with single submissions. A process is usually allowed 20,000 files.
const SINGLES_MAX: usize = 12_000;

pub(crate) fn requests_max(requests: Requests) -> usize {
    if requests == Requests::Singles { SINGLES_MAX } else { REQUESTS_MAX }
}

/// The submissions to one node, with parents or without.
#[derive(Default)]
struct Lane {
    waiting: VecDeque<Submission>,
    singles: u32,
    batches: u32,
    last_batch_at: Duration,
    stream: Option<SubmissionStream>,
    /// The last that it has begun to open, and when.
    opening: Option<(oneshot::Receiver<SubmissionStream>, Duration)>,
}

impl Lane {
    /// If there is none, it tries for one every so often.
    fn stream(&mut self, client: &Client, now: Duration) -> Option<SubmissionStream> {
        let opened = self.opening.as_mut().and_then(|(opening, _)| opening.try_recv().ok());
        self.stream = opened.or(self.stream.take()).filter(|stream| !stream.has_ended());
        if self.stream.is_none() && self.opening.as_ref().is_none_or(|&(_, since)| now > since + OPEN_TIMEOUT) {
            let ((opened, opening), client) = (oneshot::channel(), client.clone());
            self.opening = Some((opening, now));
            let open = async move { client.open_stream(SubmitOptions::default()).await.map(|it| opened.send(it)) };
            tokio::spawn(timeout(OPEN_TIMEOUT, open));
        }
        self.stream.clone()
    }

    /// The next batch. The more are unanswered the longer it waits, so a frozen node ties up 70 connections at most.
    fn take_batch(&mut self, now: Duration) -> Option<Vec<Submission>> {
        let mut bytes = 0;
        let fitting = self.waiting.iter().take(BATCH_LENGTH_MAX).take_while(|submission| {
            bytes += 4 + submission.transaction.size();
            bytes <= BATCH_BYTES_MAX
        });
        let length = fitting.count();
        let is_full = length < self.waiting.len();
        if length == 0 || (!is_full && now < self.last_batch_at + TICK * self.batches) {
            return None;
        }
        self.batches += 1;
        self.last_batch_at = now;
        Some(self.waiting.drain(..length).collect())
    }
}

/// A request that has been answered, or has failed.
struct Exchange {
    lane: usize,
    is_batch: bool,
    ended_at: Duration,
    answers: Vec<(Submission, Answer)>,
}

/// Sends the whole load, and returns when the last client has had its last answer.
pub(crate) async fn send(run: Arc<Run>) {
    send_for(&run, &mut Clients::new(run.checker.clone()).making_ahead(), |_, _| {}).await;
}

/// The same for the clients of this machine's nodes. It also shows the answers to each request to `overhear`.
pub(crate) async fn send_for(
    run: &Arc<Run>,
    clients: &mut Clients,
    overhear: impl Fn(Duration, &[(Submission, Answer)]),
) {
    let mut lanes: Vec<_> = (0..2 * (run.nodes.len() + run.attackers.len())).map(|_| Lane::default()).collect();
    let mut requests = JoinSet::new();
    let load = &run.plan.scenario.load;
    let are_batches = load.requests == Requests::Batches;
    let mut ticks = interval(if are_batches && !load.gateways.is_empty() { GATEWAY_TICK } else { TICK });
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while !clients.are_done() {
        ticks.tick().await;
        while let Some(Ok(Exchange { lane, is_batch, ended_at, answers })) = requests.try_join_next() {
            let lane = &mut lanes[lane];
            *(if is_batch { &mut lane.batches } else { &mut lane.singles }) -= 1;
            lane.stream.take_if(|_| !is_batch && answers[0].1 == Answer::None);
            overhear(ended_at, &answers);
            clients.answered_all(ended_at, answers);
        }
        let now = run.now();
        while let Some(submission) = clients.poll(now) {
            let has_parents = are_batches && submission.transaction.parents().len() > 0;
            lanes[2 * (submission.node - run.nodes[0].index) + usize::from(has_parents)].waiting.push_back(submission);
        }
        lanes.iter_mut().enumerate().for_each(|(index, lane)| dispatch(run, index, lane, &mut requests));
    }
}

fn dispatch(run: &Arc<Run>, index: usize, lane: &mut Lane, requests: &mut JoinSet<Exchange>) {
    if run.plan.scenario.load.requests == Requests::Singles {
        // A node that does not answer leaves connections for the others.
        while requests.len() + lane.singles as usize / 2 < SINGLES_MAX
            && let Some(single) = lane.waiting.pop_front()
        {
            lane.singles += 1;
            requests.spawn(exchange(run.clone(), index, false, vec![single]));
        }
        return;
    }
    if let Some(first) = lane.waiting.front().filter(|_| run.plan.scenario.load.requests == Requests::Streams)
        && let Some(stream) = lane.stream(&run.machine(first.node).client, run.now())
    {
        for single in lane.waiting.drain(..) {
            let answer = stream.submit(single.transaction.clone());
            lane.singles += 1;
            requests.spawn(await_answers(run.clone(), (index, false), vec![single], async { Ok(vec![answer.await?]) }));
        }
    }
    let go_alone = index % 2 == 1 && run.plan.scenario.load.gateways.is_empty();
    while go_alone && lane.singles < NODE_REQUESTS_MAX && requests.len() < REQUESTS_MAX {
        let Some(child) = lane.waiting.pop_front() else { return };
        lane.singles += 1;
        requests.spawn(exchange(run.clone(), index, false, vec![child]));
    }
    while let Some(batch) = lane.take_batch(run.now()) {
        requests.spawn(exchange(run.clone(), index, true, batch));
    }
}

async fn exchange(run: Arc<Run>, lane: usize, is_batch: bool, submissions: Vec<Submission>) -> Exchange {
    let transactions: Vec<_> = submissions.iter().map(|submission| submission.transaction.clone()).collect();
    let client = &run.machine(submissions[0].node).client;
    let request = async {
        if is_batch {
            client.submit_batch(&transactions).await
        } else {
            Ok(vec![client.submit(&transactions[0]).await?])
        }
    };
    await_answers(run.clone(), (lane, is_batch), submissions, request).await
}

async fn await_answers(
    run: Arc<Run>,
    (lane, is_batch): (usize, bool),
    submissions: Vec<Submission>,
    request: impl Future<Output = Result<Vec<api::Answer>, api::Error>>,
) -> Exchange {
    let (node, now) = (submissions[0].node, run.now());
    // No answer comes once an outage has begun, and it is for the clients to say when they notice that.
    let outages =
        run.plan.episodes.iter().filter(|it| it.kind == FaultKind::Outage && it.stops(node, now, Duration::MAX));
    let patience = outages.map(|it| it.from.saturating_sub(now)).fold(ANSWER_TIMEOUT, Duration::min);
    let answers = match timeout(patience, request).await {
        Ok(Ok(answers)) => {
            answers.iter().for_each(|answer| run.note_answer(answer));
            answers.iter().zip(&submissions).map(|(answer, sent)| understand(answer, sent)).collect()
        }
        Err(_) | Ok(Err(api::Error::Connection(_))) => vec![Answer::None; submissions.len()],
        Ok(Err(_)) => vec![Answer::Malformed; submissions.len()],
    };
    Exchange { lane, is_batch, ended_at: run.now(), answers: submissions.into_iter().zip(answers).collect() }
}

fn understand(answer: &api::Answer, sent: &Submission) -> Answer {
    let is_parent = |id: &_| sent.transaction.parents().any(|parent| parent == *id);
    match answer {
        api::Answer::Accepted { id, .. } if id == sent.transaction.id() => Answer::Accepted,
        api::Answer::MissingParents { missing } if missing.iter().all(is_parent) => Answer::MissingParents,
        api::Answer::Accepted { .. } | api::Answer::MissingParents { .. } => Answer::Malformed,
        api::Answer::Busy { .. } => Answer::Busy,
        api::Answer::Clock { .. } => Answer::Clock,
        api::Answer::Invalid { .. } | api::Answer::Void { .. } => Answer::Invalid,
    }
}
