//! `POST /v1/submissions`: a request that brings transactions for as long as it lasts, and an answer that says what became of each.
//!
//! What has come is cut into *parts*, and each goes the way of a batch. Several are under way, and reach the driver in order.
//!
//! - A task of its own reads the request, so that a client that reads no answers leaves no part unfinished, with its memory.
//!   Such a client is read no further, and the answers that it has not taken wait in the [outlet].
//! - Early children do not count against the window, since their parent may be further down the stream. The driver bounds them.

mod frames;
mod outlet;
mod proxy;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use futures_util::future::OptionFuture;
use http_body_util::BodyExt;
use std::convert::Infallible;
use std::iter::repeat_n;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::answer::{Answer, Binary, Cause, Code, Problem, to_json};
use super::submit::{Batch, Early, Judged, MEMBER_COST, Options, Submitter, too_many};
use super::{Api, Shared, stopping};
use crate::limiter::{Purpose, Reservation, SEAT_BYTES, Upload};
use frames::Frames;
use outlet::{Outlet, write_lines};
use proxy::{STALL_TIMEOUT, is_nginx};

pub(super) const PATH: &str = "/v1/submissions";
const LINES: &str = "application/x-ndjson";
/// The weight of the parts under way beyond which a stream is read no further: 120 ms of 100,000 a second.
const WINDOW: usize = 8 << 20;
/// What a part takes beside its members.
pub(super) const PART_COST: usize = 4 << 10;
/// While a part is under way, the next gathers for so long.
const PART_INTERVAL: Duration = Duration::from_millis(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// A line of the answer.
#[derive(ToSchema)]
#[schema(as = StreamedAnswer)]
#[expect(dead_code, reason = "it only describes")]
struct Line {
    /// How many transactions came before this one. A line without it is the last, and says why the node has ended the stream.
    #[schema(nullable = false)]
    index: Option<u64>,
    #[serde(flatten)]
    answer: Answer,
}

/// Submit a stream
///
/// Any number of transactions, each behind its length (4 bytes, big-endian). They are judged in order as they come, and each
/// is answered by a line as soon as it can be, so read while you send. A length of 0 is answered by an empty line.
#[utoipa::path(post, path = "/v1/submissions", operation_id = "submit_stream", tag = "Submitting", params(Options),
    request_body(content = inline(Binary), content_type = "application/octet-stream"),
    responses((status = 200, description = "A line for each, in any order", body = Line, content_type = LINES))
)]
pub(super) async fn open(State(api): Shared, from: Submitter, headers: HeaderMap, body: Body) -> Response {
    let (outlet, lines) = Outlet::open(from.client.clone());
    let (number, may_stall) = (rand::random::<u32>() as usize, is_nginx(&headers));
    let shared = Arc::new(Stream { api, from: from.streaming(), outlet, number, may_stall });
    let (frames, partial, tasks, weight, count, seat, last_turn, end) = Default::default();
    let reader =
        Reader { stream: shared, frames, partial, tasks, weight, count, seat, last_turn, end, cut_at: Instant::now() };
    tokio::spawn(reader.run(body));
    let mut response = Response::new(lines);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(LINES));
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}

/// A part's place in the order of its stream. Any other submission has the default, which waits for nothing.
#[derive(Default)]
pub(super) struct Turn {
    after: Option<oneshot::Receiver<Infallible>>,
    next: Option<oneshot::Sender<Infallible>>,
}

impl Turn {
    pub async fn wait(&mut self) {
        OptionFuture::from(self.after.as_mut()).await;
        self.after = None;
    }

    pub fn end(&mut self) {
        self.next = None;
    }
}

/// What the tasks of one stream share.
struct Stream {
    api: Arc<Api>,
    from: Submitter,
    outlet: Outlet,
    /// Chooses among the API's threads.
    number: usize,
    /// Whether it comes through a [proxy] that stalls streams.
    may_stall: bool,
}

/// What a part leaves when it has been answered.
#[derive(Default)]
struct Done {
    weight: usize,
    /// The tasks of its early children, if it has any.
    children: Option<JoinSet<()>>,
}

struct Reader {
    stream: Arc<Stream>,
    frames: Frames,
    /// The memory for a large frame that is still coming, and how much that is.
    partial: Option<(Upload, usize)>,
    tasks: JoinSet<Option<Done>>,
    /// Of the parts under way.
    weight: usize,
    /// The transactions in all parts so far.
    count: u64,
    /// While any answer is due.
    seat: Option<(Purpose, Reservation)>,
    last_turn: Option<oneshot::Receiver<Infallible>>,
    cut_at: Instant,
    /// Set once nothing more is read: to the reason, unless the request has simply ended.
    end: Option<Option<Problem>>,
}

impl Reader {
    async fn run(mut self, mut body: Body) {
        let (stream, mut active_at) = (self.stream.clone(), Instant::now());
        let (mut last_call, mut gone) = (pin!(stream.api.last_call()), pin!(stream.outlet.closed()));
        let mut revocation = pin!(stream.api.tokens.refusal(|tokens| stream.from.credentials.confirm(tokens)));
        let (mut gathering, mut idleness) = (pin!(sleep(PART_INTERVAL)), pin!(sleep(STALL_TIMEOUT)));
        while self.end.is_none() || !self.tasks.is_empty() {
            if self.frames.has_whole() && gathering.deadline() != self.cut_at + PART_INTERVAL {
                gathering.as_mut().reset(self.cut_at + PART_INTERVAL);
            }
            let read = async {
                stream.outlet.room().await;
                body.frame().await
            };
            let recall = OptionFuture::from(self.partial.as_ref().map(|(upload, _)| upload.recall()));
            tokio::select! {
                biased;
                Some(done) = self.tasks.join_next() => match done {
                    Ok(Some(done)) => self.finish(done),
                    // Its thread has been stopped. It may have stored something, so no last line may say otherwise.
                    _ => return,
                },
                frame = read, if self.end.is_none() && self.weight < WINDOW => {
                    active_at = Instant::now();
                    match frame {
                        Some(Ok(frame)) => self.take(&frame.into_data().unwrap_or_default()),
                        Some(Err(_)) => self.stop(Some(Problem::not_stored("the request's body has been broken off"))),
                        None => self.stop(self.frames.flaw_at_the_end()),
                    }
                }
                () = &mut gathering, if self.frames.has_whole() => self.cut(),
                Some(()) = recall => self.stop(Some(too_many())),
                () = &mut last_call, if self.end.is_none() => self.stop(Some(stopping().because(Cause::NotStored))),
                problem = &mut revocation, if self.end.is_none() => self.stop(Some(problem)),
                () = &mut idleness, if self.end.is_none() => match self.judge_silence(active_at) {
                    Ok(next_at) => idleness.as_mut().reset(next_at),
                    Err(reason) => self.stop(Some(Problem::not_stored(reason))),
                },
                () = &mut gone => return,
            }
            if self.weight == 0 {
                self.cut();
            }
        }
        self.end.flatten().inspect(|problem| stream.send(to_json(problem)));
    }

    /// When to look again, or why the stream has to end.
    fn judge_silence(&self, active_at: Instant) -> Result<Instant, &'static str> {
        let (silence, is_within_one) = (active_at.elapsed(), self.weight == 0 && self.frames.partial_size() > 0);
        if silence >= IDLE_TIMEOUT {
            Err("the stream has been idle")
        } else if !self.stream.may_stall {
            Ok(active_at + IDLE_TIMEOUT)
        } else if silence >= STALL_TIMEOUT && is_within_one {
            Err("the stream has stalled, as streams do behind nginx, where batches do not")
        } else {
            Ok(Instant::now() + STALL_TIMEOUT / 4)
        }
    }

    fn take(&mut self, bytes: &[u8]) {
        let had = self.frames.partial_size();
        self.frames.extend(bytes);
        while self.frames.is_full() {
            self.cut();
        }
        let has = self.frames.partial_size();
        self.partial.take_if(|_| has != had + bytes.len());
        if let Some(flaw) = self.frames.flaw() {
            self.stop(Some(flaw));
        } else if has > SEAT_BYTES {
            let begin = || (self.stream.from.client.begin_upload(Frames::FRAME_SIZE_MAX), 0);
            let (upload, size) = self.partial.get_or_insert_with(begin);
            if !upload.grow(has - std::mem::replace(size, has)) {
                self.stop(Some(too_many()));
            }
        }
    }

    /// What has come whole is still answered.
    fn stop(&mut self, reason: Option<Problem>) {
        self.cut();
        self.read_no_more(reason);
    }

    fn read_no_more(&mut self, reason: Option<Problem>) {
        (self.frames, self.partial) = Default::default();
        self.end = Some(self.end.take().flatten().or(reason));
    }

    /// Sets what has come whole on its way.
    fn cut(&mut self) {
        let mut members = self.frames.take_whole();
        if let pings @ 1.. = members.extract_if(.., |it| it.is_empty()).count()
            && !(self.stream.may_stall && self.count == 0 && members.is_empty())
        {
            self.stream.outlet.answer_pings(pings);
        }
        if members.is_empty() {
            return;
        }
        let indices = self.count..self.count + members.len() as u64;
        (self.count, self.cut_at) = (indices.end, Instant::now());
        match self.begin_part(indices.clone(), members) {
            Ok(()) => return,
            Err(problem) if problem.code() != Code::Busy => self.read_no_more(Some(problem)),
            Err(problem) => self.stream.refuse(indices, problem),
        }
        if self.stream.api.milestones.stops_by().is_some() {
            self.read_no_more(Some(stopping().because(Cause::NotStored)));
        }
        self.review_seat();
    }

    fn begin_part(&mut self, indices: Range<u64>, members: Vec<Bytes>) -> Result<(), Problem> {
        self.take_seat(Purpose::Submitting).ok_or_else(too_many)?;
        let (stream, size) = (self.stream.clone(), members.iter().map(Bytes::len).sum::<usize>());
        let (Stream { api, from, number, .. }, weight) = (&*stream, PART_COST + size + members.len() * MEMBER_COST);
        let batch = api.let_in(from, members, from.client.lend_for_submission(size))?;
        self.weight += weight;
        let (next, last_turn) = oneshot::channel();
        let turn = Turn { after: self.last_turn.replace(last_turn), next: Some(next) };
        let runtime =
            api.threads.runtime_at(api.threads.place_for(*number)).map_or_else(Handle::current, Handle::clone);
        let part = async move { Some(Done { weight, children: stream.answer_part(indices, batch, turn).await }) };
        self.tasks.spawn_on(part, &runtime);
        Ok(())
    }

    fn finish(&mut self, Done { weight, children }: Done) {
        self.weight -= weight;
        if let Some(mut children) = children {
            self.tasks.spawn(async move {
                while let Some(outcome) = children.join_next().await {
                    outcome.ok()?;
                }
                Some(Done::default())
            });
        }
        self.review_seat();
    }

    /// While only early children wait, it has a waiter's seat if one is free, so that it keeps no submitter out.
    fn review_seat(&mut self) {
        if self.tasks.is_empty() {
            self.seat = None;
        } else if self.weight == 0 {
            self.take_seat(Purpose::Waiting);
        }
    }

    /// If there is none for that, it keeps the one that it has.
    fn take_seat(&mut self, purpose: Purpose) -> Option<()> {
        if self.seat.as_ref().is_none_or(|(taken, _)| *taken != purpose) {
            self.seat = Some((purpose, self.stream.from.client.reserve_seat(purpose)?));
        }
        Some(())
    }
}

impl Stream {
    /// Each answer goes out as soon as it can. Returns the tasks of the early children.
    async fn answer_part(self: Arc<Self>, indices: Range<u64>, batch: Batch, turn: Turn) -> Option<JoinSet<()>> {
        let (Self { api, from, .. }, mut children) = (&*self, None);
        // Thousands may wait for receipts, so all that comes before is boxed.
        let (judged, mut is_due) = Box::pin(self.judge_part(indices.clone(), batch, turn, &mut children)).await?;
        if from.terms.awaits_receipts {
            let is_refusal = |at: usize| is_due[at] && judged.answers[at].code() != Code::Accepted;
            self.send_answers(indices.start, &judged.answers, is_refusal);
            is_due.iter_mut().zip(&judged.answers).for_each(|(is_due, it)| *is_due &= it.code() == Code::Accepted);
        }
        self.send_answers(indices.start, &api.conclude(from, judged).await, |at| is_due[at]);
        children
    }

    /// Unless it is refused as a whole, also says of each answer whether it is the part's to give, and not an early child's.
    async fn judge_part(
        self: &Arc<Self>,
        indices: Range<u64>,
        batch: Batch,
        mut turn: Turn,
        children: &mut Option<JoinSet<()>>,
    ) -> Option<(Judged, Vec<bool>)> {
        let (Self { api, from, .. }, mut is_due) = (&**self, vec![true; indices.clone().count()]);
        // That also measures this thread's load.
        api.threads.place_for(self.number);
        let _timer = api.submissions.time();
        let mut heard = match api.submit(from, batch, &mut turn).await {
            Ok(heard) => heard,
            Err(problem) => {
                self.refuse(indices, problem);
                turn.wait().await;
                return None;
            }
        };
        for (at, child) in std::mem::take(&mut heard.early) {
            is_due[at] = false;
            children.get_or_insert_default().spawn(self.clone().answer_child(indices.start + at as u64, child));
        }
        Some((api.read(from, heard).await, is_due))
    }

    async fn answer_child(self: Arc<Self>, index: u64, child: Box<Early>) {
        let answer = self.api.answer_early(&self.from, child).await;
        self.send_answers(index, &[answer], |_| true);
    }

    fn refuse(&self, indices: Range<u64>, problem: Problem) {
        self.api.submissions.count(&self.from.customer, repeat_n(problem.code(), indices.clone().count()));
        self.outlet.refuse(indices, problem.into());
    }

    /// Those at the places that are due, among the answers from this index on.
    fn send_answers(&self, first: u64, answers: &[Answer], is_due: impl Fn(usize) -> bool) {
        let due = || (first..).zip(answers).filter(|(index, _)| is_due((index - first) as usize));
        self.api.submissions.count(&self.from.customer, due().map(|(_, answer)| answer.code()));
        let mut text = Vec::with_capacity(Answer::USUAL_SIZE * due().count());
        write_lines(&mut text, due());
        self.send(text);
    }

    fn send(&self, text: Vec<u8>) {
        if !text.is_empty() {
            self.outlet.send(self.from.lend_until_sent(text));
        }
    }
}
