//! `POST /v1/submissions`: a request that brings transactions for as long as it lasts, and an answer that says what became of each.
//!
//! What has come is cut into *parts*, and each goes the way of a batch. Several are under way, and reach the driver in order.
//!
//! - A task of its own reads the request, so that a client that reads no answers leaves no part unfinished, with its memory.
//!   Such a client is read no further, and the answers that it has not taken are a loan that can be called in.
//! - Early children do not count against the window, since their parent may be further down the stream. The driver bounds them.

mod frames;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use bytes::Bytes;
use futures_util::future::OptionFuture;
use http_body_util::BodyExt;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::answer::{Answer, Binary, Cause, Code, Problem, to_json};
use super::submit::{Early, MEMBER_COST, Options, Submitter, too_many};
use super::{Api, Shared, stopping};
use crate::limiter::{Client, Loan, Purpose, Reservation, SEAT_BYTES, Upload};
use frames::Frames;

const LINES: &str = "application/x-ndjson";
/// The weight of the parts under way beyond which a stream is read no further: 120 ms of 100,000 a second.
const WINDOW: usize = 8 << 20;
/// What a part takes beside its members.
const PART_COST: usize = 4 << 10;
/// While a part is under way, the next gathers for so long.
const PART_INTERVAL: Duration = Duration::from_millis(1);
/// Nor is it read while so many bytes of answers wait for its client, each write counting for a line at least.
const UNREAD_MAX: usize = 1 << 20;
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
pub(super) async fn open(State(api): Shared, from: Submitter, body: Body) -> Response {
    let ((lines, mut queue), unread) = (mpsc::unbounded_channel(), watch::Sender::new(0));
    let outlet = Outlet { client: from.client.clone(), lines, unread: unread.clone() };
    let shared = Arc::new(Stream { api, from: from.streaming(), outlet, number: rand::random::<u32>() as usize });
    let (frames, partial, tasks, weight, count, seat, last_turn, end) = Default::default();
    let reader =
        Reader { stream: shared, frames, partial, tasks, weight, count, seat, last_turn, end, cut_at: Instant::now() };
    tokio::spawn(reader.run(body));
    let note_read = move |text: Bytes| {
        unread.send_modify(|unread| *unread -= text.len().max(Answer::USUAL_SIZE));
        Ok::<_, Infallible>(text)
    };
    let lines = futures_util::stream::poll_fn(move |context| queue.poll_recv(context).map(|it| it.map(&note_read)));
    let mut response = Response::new(Body::from_stream(lines));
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
}

struct Outlet {
    client: Client,
    /// Bounded by `unread`, and by what was under way when that filled.
    lines: mpsc::UnboundedSender<Bytes>,
    unread: watch::Sender<usize>,
}

/// What a part, or an early child, leaves when it has been answered.
#[derive(Default)]
struct Done {
    weight: usize,
    early: Vec<(u64, Early)>,
    /// Why the stream cannot go on.
    end: Option<Problem>,
}

struct Reader {
    stream: Arc<Stream>,
    frames: Frames,
    /// The memory for a large frame that is still coming, and how much that is.
    partial: Option<(Upload, usize)>,
    tasks: JoinSet<Done>,
    /// Of the parts under way.
    weight: usize,
    /// The transactions in all parts so far.
    count: u64,
    /// While parts are under way.
    seat: Option<Reservation>,
    last_turn: Option<oneshot::Receiver<Infallible>>,
    cut_at: Instant,
    /// Set once nothing more is read: to the reason, unless the request has simply ended.
    end: Option<Option<Problem>>,
}

impl Reader {
    async fn run(mut self, mut body: Body) {
        let (stream, mut active_at) = (self.stream.clone(), Instant::now());
        let (mut last_call, mut gone) = (pin!(stream.api.last_call()), pin!(stream.outlet.lines.closed()));
        let (mut gathering, mut idleness) = (pin!(sleep(PART_INTERVAL)), pin!(sleep(IDLE_TIMEOUT)));
        let mut unread = stream.outlet.unread.subscribe();
        while self.end.is_none() || !self.tasks.is_empty() {
            if self.frames.has_whole() && gathering.deadline() != self.cut_at + PART_INTERVAL {
                gathering.as_mut().reset(self.cut_at + PART_INTERVAL);
            }
            let read = async {
                drop(unread.wait_for(|&unread| unread < UNREAD_MAX).await);
                body.frame().await
            };
            let recall = OptionFuture::from(self.partial.as_ref().map(|(upload, _)| upload.recall()));
            tokio::select! {
                biased;
                Some(Ok(done)) = self.tasks.join_next() => self.finish(done),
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
                () = &mut idleness, if self.end.is_none() => match active_at.elapsed() < IDLE_TIMEOUT {
                    true => idleness.as_mut().reset(active_at + IDLE_TIMEOUT),
                    false => self.stop(Some(Problem::not_stored("the stream has been idle"))),
                },
                () = &mut gone => return,
            }
            if self.weight == 0 {
                self.cut();
            }
        }
        self.end.flatten().inspect(|problem| stream.outlet.send(to_json(problem)));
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
        (self.frames, self.partial) = Default::default();
        self.end = Some(self.end.take().flatten().or(reason));
    }

    /// Sets what has come whole on its way.
    fn cut(&mut self) {
        let (mut members, stream) = (self.frames.take_whole(), self.stream.clone());
        if let pings @ 1.. = members.extract_if(.., |it| it.is_empty()).count() {
            stream.outlet.send(vec![b'\n'; pings]);
        }
        if members.is_empty() {
            return;
        }
        let (Stream { api, from: Submitter { client, .. }, number, .. }, first) = (&*stream, self.count);
        (self.count, self.cut_at) = (first + members.len() as u64, Instant::now());
        self.seat = self.seat.take().or_else(|| client.reserve_seat(Purpose::Submitting));
        if self.seat.is_none() || !client.make_room(Purpose::Submitting) {
            self.seat.take_if(|_| self.weight == 0);
            return stream.refuse(first, members.len(), too_many());
        }
        let size = members.iter().map(Bytes::len).sum::<usize>();
        let weight = PART_COST + size + members.len() * MEMBER_COST;
        self.weight += weight;
        let (next, last_turn) = oneshot::channel();
        let turn = Turn { after: self.last_turn.replace(last_turn), next: Some(next) };
        let loans = [size, PART_COST].map(|bytes| client.lend_for_submission(bytes));
        let runtime =
            api.threads.runtime_at(api.threads.place_for(*number)).map_or_else(Handle::current, Handle::clone);
        let part = async move { Done { weight, ..stream.answer_part(first, members, loans, turn).await } };
        self.tasks.spawn_on(part, &runtime);
    }

    fn finish(&mut self, Done { weight, early, end }: Done) {
        self.weight -= weight;
        self.seat.take_if(|_| self.weight == 0);
        for (index, child) in early {
            let stream = self.stream.clone();
            self.tasks.spawn(async move {
                let answer = stream.api.answer_early(&stream.from, child).await;
                stream.send([(index, &answer)].into_iter());
                Done::default()
            });
        }
        if end.is_some() {
            self.stop(end);
        }
    }
}

impl Stream {
    /// The first loan is for the bodies.
    async fn answer_part(&self, first: u64, members: Vec<Bytes>, loans: [Loan; 2], mut turn: Turn) -> Done {
        let (Self { api, from, .. }, [for_bodies, for_task], count) = (self, loans, members.len());
        // That also measures this thread's load.
        api.threads.place_for(self.number);
        let timer = api.submissions.time();
        let judged = api.submit(from, members, for_bodies, &mut turn).await;
        drop((timer, for_task));
        match judged {
            Ok(mut judged) => {
                let early = Vec::from_iter(judged.early.drain(..).map(|(at, child)| (first + at as u64, child)));
                let answers = api.conclude(from, judged).await;
                let is_answered = |(index, _): &(u64, _)| early.binary_search_by_key(index, |it| it.0).is_err();
                self.send((first..).zip(&answers).filter(is_answered));
                Done { early, ..Done::default() }
            }
            Err(problem) if problem.code() != Code::Busy => Done { end: Some(problem), ..Done::default() },
            Err(problem) => {
                self.refuse(first, count, problem);
                turn.wait().await;
                let end = api.milestones.stops_by().map(|_| stopping().because(Cause::NotStored));
                Done { end, ..Done::default() }
            }
        }
    }

    fn refuse(&self, first: u64, count: usize, problem: Problem) {
        self.send((first..).zip(std::iter::repeat_n(&problem.into(), count)));
    }

    fn send<'a>(&self, answers: impl Iterator<Item = (u64, &'a Answer)> + Clone) {
        self.api.submissions.count(&self.from.customer, answers.clone().map(|(_, answer)| answer.code()));
        let mut text = Vec::with_capacity(Answer::USUAL_SIZE * answers.size_hint().1.unwrap_or(0));
        let mut last = None;
        for (index, answer) in answers {
            text.extend_from_slice(br#"{"index":"#);
            text.extend_from_slice(itoa::Buffer::new().format(index).as_bytes());
            let opening_brace = text.len();
            answer.write(&mut text, &mut last);
            text[opening_brace] = b',';
            text.push(b'\n');
        }
        self.outlet.send(text);
    }
}

impl Outlet {
    fn send(&self, text: Vec<u8>) {
        if !text.is_empty() {
            self.unread.send_modify(|unread| *unread += text.len().max(Answer::USUAL_SIZE));
            // A client that has hung up is owed nothing.
            drop(self.lines.send(self.client.lend_until_sent(Purpose::Submitting, text)));
        }
    }
}
