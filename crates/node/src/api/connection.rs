//! One client's connection, from its first byte to its end.
//!
//! - Requests take turns with those of other connections, however many a client sends at once.
//! - A client that has closed its side may be gone, or may be waiting for its answer. Nothing tells the two apart until
//!   something is written. So it is still served, but has no claim to a seat, and [not for long](super::patience).
//! - An answer that only the close delimits, as a stream over HTTP/1.0, ends in a reset unless it is whole.

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, Method, Request, Version, header};
use axum::response::Response;
use bytes::BufMut;
use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use super::customer::Customer;
use super::parting::Exchange;
use super::patience::HalfClosed;
use super::submit::{BATCHES, Options, Submitter};
use super::threads::{self, Place};
use super::token::{is_open, scope_of};
use super::{Api, Scope, stream, unparsed};
use crate::limiter::{Client, Purpose};
use crate::socket;

/// How long a connection may sit between requests. Longer than clients' pools keep one, so that they hang up first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// Limits a request's head, and each read of its body.
const BUFFER_SIZE: usize = 16 << 10;
/// A read in a crowd. Hyper doubles a buffer that a read has filled, and keeps it for as long as the connection lasts.
const READ_IN_A_CROWD_MAX: usize = 2 << 10;
/// How long the unread rest of a refused request is swallowed, and a submitter may then acknowledge none of its answers.
const LINGER: Duration = Duration::from_secs(2);
/// After the last call, how long a request or its rest may take to come.
const LAST_CALL_GRACE: Duration = Duration::from_millis(50);
/// How often to look for a close that comes behind unread bytes.
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// And whether a reader's machine still acknowledges what it is sent.
const RESPONSE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A waiter that sends so much behind its request may fill the kernel's buffer, and then no close could arrive.
const UNREAD_MAX: usize = 4 << 10;
/// Hyper parses all the blank lines before a request again whenever another comes, so a stranger may send only a few.
const BLANK_READS_MAX: usize = 8;

struct Connection<'a> {
    api: &'a Api,
    number: usize,
    /// With the thread whose runtime it belongs to.
    stream: Mutex<(Arc<TcpStream>, Place)>,
    from: SocketAddr,
    client: Client,
    routes: TowerToHyperService<Router>,
    is_half_closed: watch::Sender<bool>,
    exchange: Mutex<Exchange>,
    /// The customer among whose open reads its last request counts.
    reader: Mutex<Option<Arc<Customer>>>,
    has_asked: AtomicBool,
    /// Whether it has had to wait for its client since the last request, which gave others their turn.
    has_waited: AtomicBool,
    /// Whether it has asked for anything that a stranger could not.
    is_known: AtomicBool,
    /// Whether the client would take an orderly close for the end of its answer.
    ends_by_close: AtomicBool,
    /// Whether its last request submits, and whether that is a stream, which is read while it waits.
    submits: AtomicBool,
    is_stream: AtomicBool,
    /// The answer to a request that could not be [parsed](unparsed).
    last_word: Mutex<Option<Vec<u8>>>,
}

/// A connection that has just been accepted, and how many were before it.
pub(super) type Newcomer = (TcpStream, SocketAddr, usize);

/// It must be [movable](threads::spawn_movable).
pub(super) async fn converse(api: Arc<Api>, (stream, from, number): Newcomer, client: Client, routes: Router) {
    // A waiter's machine may vanish, and nothing else would tell. Some sandboxes lack the option.
    let _ = SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT));
    let (is_half_closed, has_asked, has_waited, is_known, ends_by_close) = Default::default();
    let (submits, is_stream, last_word) = Default::default();
    let connection = Connection {
        api: &api,
        number,
        stream: Mutex::new((Arc::new(stream), None)),
        from,
        client,
        routes: TowerToHyperService::new(routes),
        is_half_closed,
        exchange: Mutex::new(Exchange::begin()),
        reader: Mutex::default(),
        has_asked,
        has_waited,
        is_known,
        ends_by_close,
        submits,
        is_stream,
        last_word,
    };
    let Some(is_whole) = connection.serve_until_reset().await else { return };
    let stream = connection.stream();
    let socket = SockRef::from(&*stream);
    if connection.ends_by_close.into_inner() && !(is_whole && socket.set_linger(None).is_ok()) {
        return;
    }
    if let Some(answer) = connection.last_word.into_inner() {
        let _ = timeout(LINGER, stream.async_io(Interest::WRITABLE, || socket.send(&answer))).await;
    }
    // Closing with bytes unread resets the connection, and a client that is still sending would lose the answer.
    let _ = socket.shutdown(Shutdown::Write);
    let lingering = async {
        let _ = timeout(LINGER, after_last_call(&api)).await;
        if connection.submits.into_inner() {
            delivery(&connection.client, &stream).await;
        }
    };
    tokio::select! {
        _ = swallow(&api, &stream) => {}
        () = lingering => {}
    }
}

/// Waits until the other machine has acknowledged all that was written, for as long as that gets anywhere. A reset would drop the rest.
/// Returns whether it has.
async fn delivery(client: &Client, stream: &TcpStream) -> bool {
    let mut progress = (0, Instant::now());
    while let Some(flight) = socket::flight(stream).filter(|it| it.acked < it.written) {
        if flight.acked > progress.0 {
            progress = (flight.acked, Instant::now());
        } else if progress.1.elapsed() > LINGER {
            return false;
        }
        // A stop ends once nothing happens any more.
        client.note_activity();
        sleep(LAST_CALL_GRACE).await;
    }
    true
}

/// Reads and drops what comes. Anyone can be refused, and can then send without end, so it goes at a stranger's pace.
async fn swallow(api: &Api, stream: &TcpStream) {
    let read = || stream.try_read_buf(&mut Vec::with_capacity(BUFFER_SIZE));
    while stream.async_io(Interest::READABLE, read).await.is_ok_and(|size| size > 0) {
        wait_as_a_stranger(api).await;
    }
}

async fn wait_as_a_stranger(api: &Api) {
    let _turn = api.turns.strangers.lock().await;
    yield_now().await;
}

async fn after_last_call(api: &Api) {
    api.last_call().await;
    sleep(LAST_CALL_GRACE).await;
}

impl Connection<'_> {
    fn stream(&self) -> Arc<TcpStream> {
        self.stream.lock().0.clone()
    }

    /// Returns whether all went well. Whatever went wrong is the client's business, and hyper has told it if it could.
    async fn serve_until_reset(&self) -> Option<bool> {
        let mut serving = pin!(self.serve());
        let mut displacement = pin!(self.displacement_once_unresponsive());
        loop {
            let stream = self.stream();
            let has_moved = || !Arc::ptr_eq(&stream, &self.stream.lock().0);
            tokio::select! {
                biased;
                outcome = &mut serving => return Some(outcome.is_ok()),
                () = poll_fn(|_| if has_moved() { Poll::Ready(()) } else { Poll::Pending }) => {}
                () = self.watch_until_reset(&stream) => return None,
                () = &mut displacement => return None,
            }
        }
    }

    /// A machine that has lost its power closes nothing, and the kernel tries it for a quarter of an hour. Its reads give way sooner.
    async fn displacement_once_unresponsive(&self) {
        let lost_reader = || self.reader.lock().clone().filter(|_| socket::is_unresponsive(&self.stream()));
        loop {
            let reader = lost_reader();
            let displacement = reader.as_ref().map(|it| Box::pin(self.api.turns.abandoned.displacement(it)));
            tokio::select! {
                Some(()) = OptionFuture::from(displacement) => if lost_reader().is_some() { return },
                () = sleep(RESPONSE_CHECK_INTERVAL) => {}
            }
        }
    }

    async fn serve(&self) -> hyper::Result<()> {
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_SIZE).half_close(true);
        let socket = TokioIo::new(Borrowed { connection: self, blank_reads: 0, was_full: false, is_flushed: true });
        let mut serving = pin!(http.serve_connection(socket, service_fn(|request| self.answer(request))));
        // In there it is polled only when it is woken. Each poll takes a lock that all connections share.
        let mut last_call = FuturesUnordered::from_iter([self.quiet_after_last_call()]);
        tokio::select! {
            biased;
            outcome = &mut serving => return outcome,
            _ = last_call.next() => serving.as_mut().graceful_shutdown(),
        }
        self.while_answers_leave(serving).await
    }

    async fn quiet_after_last_call(&self) {
        after_last_call(self.api).await;
        let quiet = async {
            while !self.exchange.lock().is_quiet() || self.has_unread_bytes() {
                sleep(LAST_CALL_GRACE).await;
            }
        };
        self.while_answers_leave(Box::pin(quiet)).await;
    }

    /// Keeps a stop waiting meanwhile, if a submitter is still taking its answers. A full socket shows that too seldom.
    async fn while_answers_leave<T>(&self, work: impl Future<Output = T> + Unpin) -> T {
        let leaving = Box::pin(async {
            while !self.submits.load(Relaxed) || delivery(&self.client, &self.stream()).await {
                sleep(LAST_CALL_GRACE).await;
            }
            std::future::pending().await
        });
        futures_util::future::select(work, leaving).await.factor_first().0
    }

    /// It asks the kernel, since a runtime that is overloaded hears of them late.
    fn has_unread_bytes(&self) -> bool {
        SockRef::from(&*self.stream()).peek(&mut [MaybeUninit::uninit()]).is_ok_and(|unread| unread > 0)
    }

    /// Whether a stop ends the connection with the answer to this exchange.
    fn is_last(&self, may_be_pipelined: bool, submits: bool) -> bool {
        let is_due = self.api.milestones.stops_by().is_some() && (submits || *self.api.is_closing.borrow());
        is_due && !(self.api.has_time_for_newcomers() && (may_be_pipelined || self.has_unread_bytes()))
    }

    /// If the system has no thread or file to spare, it stays where it is.
    async fn move_to(&self, place: Place) {
        let Some(runtime) = self.api.threads.runtime_at(place) else { return };
        let copy = SockRef::from(&*self.stream()).try_clone().and_then(|copy| {
            let _context = runtime.enter();
            TcpStream::from_std(copy.into())
        });
        if let Ok(copy) = copy {
            *self.stream.lock() = (Arc::new(copy), place);
            threads::move_to(runtime.clone()).await;
        }
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let (customer, is_stranger, has_token) = {
            let tokens = self.api.tokens.get();
            let customer = tokens.customer(request.headers());
            // Anyone could have sent it, even to a node that asks for a token.
            let is_stranger = customer.is_none() || !tokens.are_required && is_open(request.uri().path());
            (customer.cloned(), is_stranger, tokens.are_required)
        };
        self.client.note_request(is_stranger);
        self.exchange.lock().note_request(&request);
        self.is_known.fetch_or(!is_stranger, Relaxed);
        // A submission makes its own reservation, once its body has come.
        let _reservation = (request.method() == Method::GET).then(|| self.client.reserve_seat(Purpose::Reading));
        let scope = scope_of(request.uri().path());
        *self.reader.lock() = customer.as_ref().filter(|_| has_token && scope == Some(Scope::Read)).cloned();
        let submits = !is_stranger && scope == Some(Scope::Submit);
        self.submits.store(submits, Relaxed);
        self.is_stream.store(request.uri().path() == stream::PATH, Relaxed);
        let place = submits.then(|| self.api.threads.place_for(self.number)).flatten();
        if place != self.stream.lock().1 {
            self.move_to(place).await;
        }
        match (self.has_asked.swap(true, Relaxed), self.has_waited.swap(false, Relaxed)) {
            (true, _) if is_stranger => wait_as_a_stranger(self.api).await,
            (true, false) => yield_now().await,
            _ => {}
        }
        let mut response = match (customer, Options::if_plain(&request, has_token)) {
            (Some(customer), Some(options)) if customer.require(Scope::Submit).is_ok() => {
                let from = Submitter::new(self.client.clone(), customer, request.headers(), options);
                // The head would keep hyper's first buffer, and a body that comes later would take another.
                match (request.uri().path() == BATCHES, Body::new(request.into_body())) {
                    (true, body) => self.api.answer_batch(&from, body).await,
                    (false, body) => self.api.submit_one(&from, body).await,
                }
            }
            (customer, _) => Box::pin(self.route(request, customer)).await?,
        };
        // Nearly any answer can change: a 404 with the next admission, and a 200 with an expiry or a revoked token.
        response.headers_mut().insert(header::CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
        if submits {
            response.headers_mut().insert(super::name::HEADER, self.api.name());
        }
        let may_be_pipelined = self.exchange.lock().end();
        if self.is_last(may_be_pipelined, submits) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    async fn route(
        &self,
        mut request: Request<Incoming>,
        customer: Option<Arc<Customer>>,
    ) -> Result<Response, Infallible> {
        customer.map(|customer| request.extensions_mut().insert(customer));
        request.extensions_mut().insert(self.client.clone());
        request.extensions_mut().insert(self.from);
        request.extensions_mut().insert(HalfClosed(self.is_half_closed.subscribe()));
        let version = request.version();
        let response = self.routes.call(request).await?;
        if version == Version::HTTP_10 && response.body().size_hint().exact().is_none() {
            // Left to the kernel from now on, so that it holds even if the process is killed.
            let _ = SockRef::from(&*self.stream()).set_linger(Some(Duration::ZERO));
            self.ends_by_close.store(true, Relaxed);
        }
        Ok(response)
    }

    /// Hyper reads nothing while an answer is under way, so it is the socket that is asked what the client has done.
    async fn watch_until_reset(&self, stream: &TcpStream) {
        while let Ok(ready) = stream.ready(Interest::READABLE).await
            && !ready.is_read_closed()
            && !self.could_leave_unseen(stream)
        {
            sleep(CLOSE_CHECK_INTERVAL).await;
        }
        self.client.note_half_closed();
        self.is_half_closed.send_replace(true);
        let _ = stream.ready(Interest::ERROR).await;
    }

    /// If nothing is unread, this also makes the socket wait for more before it says again that it is readable.
    fn could_leave_unseen(&self, stream: &TcpStream) -> bool {
        let peek = || SockRef::from(stream).peek(&mut [MaybeUninit::uninit(); UNREAD_MAX]);
        stream.try_io(Interest::READABLE, peek).is_ok_and(|unread| unread == UNREAD_MAX)
            && !self.is_stream.load(Relaxed)
            && self.client.is_waiter()
    }
}

/// A socket that can be watched while hyper uses it. How it ends is left to its owner.
struct Borrowed<'a> {
    connection: &'a Connection<'a>,
    /// How many reads in a row have brought nothing but ends of lines from a stranger.
    blank_reads: usize,
    /// Whether the last write had to wait for the client.
    was_full: bool,
    /// Whether hyper has written nothing since it last had all sent.
    is_flushed: bool,
}

impl Borrowed<'_> {
    fn note_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.connection.exchange.lock().note_read(bytes.len());
        let is_blank = !self.connection.is_known.load(Relaxed)
            && !bytes.is_empty()
            && bytes.iter().all(|byte| b"\r\n".contains(byte));
        self.blank_reads = if is_blank { self.blank_reads + 1 } else { 0 };
        if self.blank_reads > BLANK_READS_MAX { Err(io::ErrorKind::InvalidData.into()) } else { Ok(()) }
    }
}

impl AsyncRead for Borrowed<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (start, stream) = (buffer.filled().len(), self.connection.stream());
        loop {
            if stream.poll_read_ready(context)?.is_pending() {
                self.connection.has_waited.store(true, Relaxed);
                return Poll::Pending;
            }
            // A read that leaves room has emptied the socket. Saying so spares the system call that would find that out.
            let most = if self.connection.client.is_in_a_crowd() { READ_IN_A_CROWD_MAX } else { usize::MAX };
            let room = &mut (&mut *buffer).limit(most);
            let read = || match stream.try_read_buf(room)? {
                1.. if room.has_remaining_mut() => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            };
            match stream.try_io(Interest::READABLE, read) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                Err(_) if buffer.filled().len() == start => {}
                _ => return Poll::Ready(self.note_read(&buffer.filled()[start..])),
            }
        }
    }
}

impl AsyncWrite for Borrowed<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let (true, [head]) = (std::mem::take(&mut self.is_flushed), parts)
            && let Some(answer) = unparsed::replacement(head)
        {
            *self.connection.last_word.lock() = Some(answer);
            return Poll::Ready(Ok(head.len()));
        }
        let stream = self.connection.stream();
        loop {
            ready!(stream.poll_write_ready(context))?;
            // Unlike `writev`, this does not go through the layers for files.
            match stream.try_io(Interest::WRITABLE, || SockRef::from(&*stream).send_vectored(parts)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.was_full = true,
                outcome => {
                    if std::mem::take(&mut self.was_full) {
                        self.connection.client.note_reading();
                    }
                    return Poll::Ready(outcome);
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.is_flushed = true;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
