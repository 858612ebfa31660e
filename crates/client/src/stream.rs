//! Many submissions in one request, in order, with none waiting for the answer to another.

use bytes::{BufMut, Bytes};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use hyper::{Method, header};
use hyper_util::client::legacy;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::client::require_ok;
use crate::holders::Run;
use crate::replies::Reply;
use crate::{Answer, Client, Error, SubmitOptions};

/// The calls that may wait for the connection to take their bytes.
const UNSENT_MAX: usize = 1 << 16;
/// A write takes no further call once it has so many bytes.
const WRITE_BYTES: usize = 64 << 10;
/// The longest honest line names 64 parents.
const LINE_BYTES_MAX: usize = 1 << 20;
/// A node answers no opening ping that has come through nginx.
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// One connection that carries submissions in the order of the calls. Clones share it.
///
/// It ends when the last clone and the last awaited answer are dropped, or when the node ends it: at a stop, or after two idle
/// minutes. Like a [`Client`], it neither retries nor gives up.
#[derive(Debug, Clone)]
pub struct SubmissionStream {
    calls: mpsc::Sender<Call>,
    ledger: SharedLedger,
    reader: Arc<JoinSet<()>>,
    pub(crate) run: Option<Run>,
}

type Outcome = Result<Vec<Reply>, Error>;

/// With no transactions it is a ping.
#[derive(Debug)]
struct Call {
    transactions: Vec<Transaction>,
    outcome: oneshot::Sender<Outcome>,
}

/// The calls that have been written, by the index of their first transactions. `None` once the answer has ended.
#[derive(Debug, Clone)]
struct SharedLedger(Arc<Mutex<Option<BTreeMap<u64, Unanswered>>>>);

#[derive(Debug)]
struct Unanswered {
    replies: Vec<(TransactionId, Option<Reply>)>,
    left: usize,
    outcome: oneshot::Sender<Outcome>,
}

impl Client {
    /// Opens a stream, and makes sure that it runs both ways at once.
    ///
    /// A node of 0.2.1 refuses with 404, and behind nginx this fails within 5 s. Through a proxy that waits for the whole
    /// of a request, it never returns.
    pub async fn open_stream(&self, options: SubmitOptions) -> Result<SubmissionStream, Error> {
        let ((calls, unsent), ledger) =
            (mpsc::channel(UNSENT_MAX), SharedLedger(Arc::new(Some(BTreeMap::new()).into())));
        let url = format!("{}/v1/submissions{}", self.endpoint().url(), options.query());
        let request = self.request(&Method::POST, url, self.authorization());
        let request = request.header(header::CONTENT_TYPE, "application/octet-stream");
        let request = request.body(Writer { unsent, ledger: ledger.clone(), count: 0 });
        let http = legacy::Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(self.connector());
        let response = http.request(request.map_err(|error| Error::Connection(error.into()))?).await;
        let response = require_ok(response.map_err(|error| Error::Connection(error.into()))?).await?;
        let (run, mut lines) = (Run::named_in(response.headers()), response.into_body());
        let (outcome, _awaited) = oneshot::channel();
        calls.try_send(Call { transactions: Vec::new(), outcome }).map_err(|_| ended())?;
        let pong = timeout(PING_TIMEOUT, next_piece(&mut lines)).await.unwrap_or(Ok(None))?;
        if pong.is_none_or(|piece| piece != "\n") {
            return Err(Error::Malformed("a stream's ping has no answer".into()));
        }
        let mut reader = JoinSet::new();
        reader.spawn(ledger.clone().read(lines));
        Ok(SubmissionStream { calls, ledger, reader: reader.into(), run })
    }
}

impl SubmissionStream {
    /// Sends a transaction behind those of earlier calls, whether or not its answer is awaited yet.
    ///
    /// After a refusal, its descendants wait at the node for up to 8 s. So send again only what was refused, oldest first.
    /// It fails at once if 65,536 calls have yet to leave. To drop it withdraws one that has not.
    pub fn submit(&self, transaction: Transaction) -> impl Future<Output = Result<Answer, Error>> + use<> {
        let replies = self.send(vec![transaction]);
        async { Ok(replies.await?.swap_remove(0).answer) }
    }

    /// Whether it has ended, so that further calls fail.
    pub fn has_ended(&self) -> bool {
        self.ledger.lock().is_none()
    }

    /// The same for one or more, which are answered together.
    pub(crate) fn send(&self, transactions: Vec<Transaction>) -> impl Future<Output = Outcome> + use<> {
        let ((outcome, awaited), reader) = (oneshot::channel(), self.reader.clone());
        let queued = self.calls.try_send(Call { transactions, outcome }).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => Error::Connection("too many submissions have yet to leave".into()),
            mpsc::error::TrySendError::Closed(_) => ended(),
        });
        async move {
            let _reader = reader;
            queued?;
            awaited.await.unwrap_or_else(|_| Err(ended()))
        }
    }
}

fn ended() -> Error {
    Error::Connection("the stream has ended".into())
}

/// The request's body.
struct Writer {
    unsent: mpsc::Receiver<Call>,
    ledger: SharedLedger,
    count: u64,
}

impl Body for Writer {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let (Self { unsent, ledger, count }, mut bytes) = (self.get_mut(), Vec::new());
        while bytes.len() < WRITE_BYTES {
            let call = if bytes.is_empty() { ready!(unsent.poll_recv(context)) } else { unsent.try_recv().ok() };
            let (Some(Call { transactions, outcome }), Some(ledger)) = (call, &mut *ledger.lock()) else { break };
            if transactions.is_empty() {
                bytes.put_u32(0);
            } else if !outcome.is_closed() {
                bytes.reserve(transactions.iter().map(|it| 4 + it.size()).sum());
                for transaction in &transactions {
                    bytes.put_u32(transaction.size() as u32);
                    bytes.put_slice(transaction.bytes());
                }
                let replies = transactions.iter().map(|it| (*it.id(), None)).collect();
                ledger.insert(*count, Unanswered { replies, left: transactions.len(), outcome });
                *count += transactions.len() as u64;
            }
        }
        Poll::Ready((!bytes.is_empty()).then(|| Ok(Frame::data(bytes.into()))))
    }
}

/// What every line has, and all that an OK has.
#[derive(Deserialize)]
struct Line<'a> {
    index: Option<u64>,
    code: &'a str,
    id: Option<&'a str>,
    expires_at_ms: Option<u64>,
    relayed: Option<bool>,
    #[serde(default)]
    taken: bool,
    status: Option<u16>,
    detail: Option<String>,
}

impl SharedLedger {
    fn lock(&self) -> MutexGuard<'_, Option<BTreeMap<u64, Unanswered>>> {
        self.0.lock().expect("no holder panics")
    }

    async fn read(self, lines: Incoming) {
        let end = self.read_to_the_end(lines).await;
        for Unanswered { replies, left, outcome } in self.lock().take().into_iter().flat_map(BTreeMap::into_values) {
            _ = outcome.send(match &end {
                Ok(busy) => Ok(replies.into_iter().map(|(_, reply)| reply.unwrap_or_else(|| busy.clone())).collect()),
                // A refusal would say that none is stored.
                Err(Error::Refused { .. }) if left < replies.len() => Err(ended()),
                Err(error) => Err(error.clone()),
            });
        }
    }

    /// Returns the `busy` with which the node has ended it, which goes for all that is unanswered.
    async fn read_to_the_end(&self, mut lines: Incoming) -> Result<Reply, Error> {
        let mut rest = Vec::new();
        while let Some(piece) = next_piece(&mut lines).await? {
            rest.extend_from_slice(&piece);
            let end = rest.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
            let whole = str::from_utf8(&rest[..end]).map_err(|flaw| Error::Malformed(flaw.to_string()))?;
            for text in whole.lines().filter(|text| !text.is_empty()) {
                match serde_json::from_str(text)? {
                    line @ Line { index: Some(index), .. } => self.answer(index, reply_in(line, text)?)?,
                    Line { code: "busy", .. } => return Ok(serde_json::from_str(text)?),
                    Line { status: Some(status @ (401 | 403)), detail: Some(detail), .. } => {
                        return Err(Error::Refused { status, detail });
                    }
                    _ => return Err(Error::Malformed(format!("a stream ends with {text:.200}"))),
                }
            }
            rest.drain(..end);
            if rest.len() > LINE_BYTES_MAX {
                return Err(Error::Malformed("a line is too long".into()));
            }
        }
        Err(ended())
    }

    fn answer(&self, index: u64, reply: Reply) -> Result<(), Error> {
        let (mut ledger, unasked) = (self.lock(), || Error::Malformed(format!("an answer to no submission, {index}")));
        let ledger = ledger.as_mut().ok_or_else(ended)?;
        let (&first, call) = ledger.range_mut(..=index).next_back().ok_or_else(unasked)?;
        let at = usize::try_from(index - first).map_err(|_| unasked())?;
        let (sent, place @ None) = call.replies.get_mut(at).ok_or_else(unasked)? else { return Err(unasked()) };
        if matches!(&reply.answer, Answer::Accepted { id, .. } if id != sent) {
            return Err(Error::Malformed(format!("an OK for another ID than {sent}")));
        }
        (*place, call.left) = (Some(reply), call.left - 1);
        if call.left == 0
            && let Some(Unanswered { replies, outcome, .. }) = ledger.remove(&first)
        {
            _ = outcome.send(Ok(replies.into_iter().filter_map(|(_, reply)| reply).collect()));
        }
        Ok(())
    }
}

/// Only a refusal is parsed a second time.
fn reply_in(line: Line, text: &str) -> Result<Reply, Error> {
    let Line { code: "accepted", id: Some(id), expires_at_ms: Some(expires_at_ms), relayed, taken, .. } = line else {
        return Ok(serde_json::from_str(text)?);
    };
    let id = id.parse().map_err(|_| Error::Malformed(format!("{id:.100} is no ID")))?;
    Ok(Reply::of_an_ok(Answer::Accepted { id, expires_at_ms, relayed }, taken))
}

async fn next_piece(lines: &mut Incoming) -> Result<Option<Bytes>, Error> {
    let frame = lines.frame().await.transpose().map_err(|error| Error::Connection(error.into()))?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}
