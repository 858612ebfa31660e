//! One client's connection, from its first byte to its end.
//!
//! - [Plain](plain) submissions need no buffer of its own. Hyper has it for other requests, and gives it up between those if it
//!   submits or is in a crowd.
//! - Requests take turns with those of other connections, however many a client sends at once.
//! - A client that has closed its side may be gone, or may be waiting for its answer. Nothing tells the two apart until
//!   something is written. So it is still served, but has no claim to a seat, and [not for long](super::patience).
//! - An answer that only the close delimits, as a stream over HTTP/1.0, ends in a reset unless it is whole.

mod borrowed;
mod idleness;
mod plain;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderValue, Method, Request, Version, header};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use std::convert::Infallible;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, ready};
use std::time::Duration;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use super::customer::Customer;
use super::parting::{Exchange, size_of_request};
use super::patience::HalfClosed;
use super::submit::{Options, Submitter};
use super::threads::Place;
use super::token::{is_open, scope_of};
use super::{Api, Scope, movable, stream};
use crate::limiter::{Client, Purpose, Reservation};
use crate::socket;
use borrowed::Borrowed;
use idleness::{IDLE_TIMEOUT, Idleness};
use plain::Plain;

/// Limits a request's head, and each read of its body.
const BUFFER_SIZE: usize = 16 << 10;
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
    idleness: Idleness,
    /// Whether a stop has found it quiet, so that it takes no further request.
    is_ending: AtomicBool,
    /// Whether hyper has written nothing since it last had all sent.
    is_flushed: AtomicBool,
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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    Whole,
    /// Whatever went wrong is the client's business, and it has been told if it could be.
    Broken,
    Reset,
}

/// What comes of a connection after an exchange.
type Next = ControlFlow<Ending>;

/// Whom a request is from.
struct Caller {
    customer: Option<Arc<Customer>>,
    /// Whether the node asks for one.
    has_token: bool,
    /// Anyone could have sent it, even to a node that asks for a token.
    is_stranger: bool,
    submits: bool,
}

/// A connection that has just been accepted, and how many were before it.
pub(super) type Newcomer = (TcpStream, SocketAddr, usize);

/// It must be [movable](movable::spawn_movable).
pub(super) async fn converse(api: Arc<Api>, (stream, from, number): Newcomer, client: Client, routes: Router) {
    // A waiter's machine may vanish, and nothing else would tell. Some sandboxes lack the option.
    let _ = SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT));
    let (is_half_closed, has_asked, has_waited, is_known, ends_by_close) = Default::default();
    let (submits, is_stream, last_word, is_ending, is_flushed) = Default::default();
    let connection = Connection {
        api: &api,
        number,
        stream: Mutex::new((Arc::new(stream), None)),
        from,
        client,
        routes: TowerToHyperService::new(routes),
        is_half_closed,
        exchange: Mutex::new(Exchange::begin()),
        idleness: Idleness::from_now(),
        is_ending,
        is_flushed,
        reader: Mutex::default(),
        has_asked,
        has_waited,
        is_known,
        ends_by_close,
        submits,
        is_stream,
        last_word,
    };
    let ending = connection.serve().await;
    let stream = connection.stream();
    let socket = SockRef::from(&*stream);
    if ending == Ending::Reset
        || connection.ends_by_close.into_inner() && !(ending == Ending::Whole && socket.set_linger(None).is_ok())
    {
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

    async fn serve(&self) -> Ending {
        let mut serving = pin!(self.serve_requests());
        // In there it is polled only when it is woken. Each poll takes a lock that all connections share.
        let mut end = FuturesUnordered::from_iter([async {
            tokio::select! {
                () = self.idleness.timeout(|| self.has_unread_bytes()) => Break(Ending::Broken),
                () = self.quiet_after_last_call() => Continue(()),
            }
        }]);
        tokio::select! {
            biased;
            ending = &mut serving => return ending,
            next = end.next() => if let Some(Break(ending)) = next { return ending },
        }
        self.is_ending.store(true, Relaxed);
        self.while_answers_leave(serving).await
    }

    /// Each exchange is boxed, so that a connection takes little room between them.
    async fn serve_requests(&self) -> Ending {
        let mut socket = Borrowed::of(self);
        loop {
            let plain = match socket.unread.is_empty() {
                true => self.await_request(&mut socket).await,
                false => Continue(None),
            };
            let next = match plain {
                Continue(Some(plain)) => Box::pin(self.serve_plainly(&mut socket, plain)).await,
                Continue(None) => Box::pin(self.serve_until_reset(&mut socket)).await,
                Break(ending) => Break(ending),
            };
            if let Break(ending) = next {
                return ending;
            }
        }
    }

    /// Unless the request is plain, what has come of it is put back.
    async fn await_request(&self, socket: &mut Borrowed<'_>) -> ControlFlow<Ending, Option<Plain>> {
        let look = |bytes: &[u8]| self.plain_request(bytes).ok_or_else(|| Bytes::copy_from_slice(bytes));
        let read = poll_fn(|context| match self.is_ending.load(Relaxed) {
            true => Poll::Ready(Ok(Err(Bytes::new()))),
            false => socket.poll_first_read(context, look),
        });
        match read.await {
            Ok(Ok(plain)) => Continue(Some(plain)),
            Ok(Err(bytes)) if bytes.is_empty() => Break(Ending::Whole),
            Ok(Err(bytes)) => {
                socket.unread = bytes;
                Continue(None)
            }
            Err(_) => Break(Ending::Broken),
        }
    }

    async fn serve_until_reset(&self, socket: &mut Borrowed<'_>) -> Next {
        let mut serving = pin!(self.serve_by_hyper(socket));
        let mut displacement = pin!(self.displacement_once_unresponsive());
        loop {
            let stream = self.stream();
            let has_moved = || !Arc::ptr_eq(&stream, &self.stream.lock().0);
            tokio::select! {
                biased;
                next = &mut serving => return next,
                () = poll_fn(|_| if has_moved() { Poll::Ready(()) } else { Poll::Pending }) => {}
                () = self.watch_until_reset(&stream) => return Break(Ending::Reset),
                () = &mut displacement => return Break(Ending::Reset),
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
                () = self.api.threads.metronome.sleep_about(RESPONSE_CHECK_INTERVAL) => {}
            }
        }
    }

    /// It may end once it has answered a request, has sent all, and has to wait for the next.
    async fn serve_by_hyper(&self, socket: &mut Borrowed<'_>) -> Next {
        let mut http = hyper::server::conn::http1::Builder::new();
        http.timer(self.idleness.clone()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_SIZE).half_close(true);
        self.is_flushed.store(true, Relaxed);
        let has_served = AtomicBool::new(false);
        let service = service_fn(|request| {
            self.idleness.end();
            has_served.store(true, Relaxed);
            Box::pin(self.answer(request))
        });
        let (mut serving, mut is_told) = (http.serve_connection(TokioIo::new(socket), service), false);
        let is_idle = || has_served.load(Relaxed) && self.idleness.since().is_some() && self.is_flushed.load(Relaxed);
        // To begin anew would cost a reader a fifth more for each request.
        let is_done = || is_idle() && (self.submits.load(Relaxed) || self.client.is_in_a_crowd());
        let next = poll_fn(|context| {
            if self.is_ending.load(Relaxed) && !std::mem::replace(&mut is_told, true) {
                Pin::new(&mut serving).graceful_shutdown();
            }
            match Pin::new(&mut serving).poll(context) {
                Poll::Pending if is_done() => Poll::Ready(Continue(())),
                outcome => Poll::Ready(Break(ready!(outcome).map_or(Ending::Broken, |()| Ending::Whole))),
            }
        });
        next.await?;
        // It may have read the start of another.
        let parts = serving.into_parts();
        parts.io.into_inner().unread = Bytes::copy_from_slice(&parts.read_buf);
        Continue(())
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
            movable::move_to(runtime.clone()).await;
        }
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let caller = self.caller(request.uri().path(), request.headers());
        let _reservation = self.begin(&caller, request.method(), request.uri().path(), size_of_request(&request)).await;
        let plain = Options::if_plain(&request, caller.has_token);
        let mut response =
            match plain.and_then(|(path, it)| Some((path, self.submitter(&caller, request.headers(), it)?))) {
                Some((path, from)) => {
                    // The head would keep hyper's first buffer, and a body that comes later would take another.
                    let body = Body::new(request.into_body());
                    Box::pin(self.api.submit_to(path, &from, body)).await
                }
                None => Box::pin(self.route(request, caller.customer)).await?,
            };
        self.finish(&mut response, caller.submits);
        Ok(response)
    }

    fn caller(&self, path: &str, headers: &HeaderMap) -> Caller {
        let tokens = self.api.tokens.get();
        let (customer, has_token) = (tokens.customer(headers).cloned(), tokens.are_required);
        let is_stranger = customer.is_none() || !has_token && is_open(path);
        Caller { customer, has_token, is_stranger, submits: !is_stranger && scope_of(path) == Some(Scope::Submit) }
    }

    fn submitter(&self, caller: &Caller, headers: &HeaderMap, options: Options) -> Option<Submitter> {
        let customer = caller.customer.as_ref().filter(|customer| customer.require(Scope::Submit).is_ok())?;
        Some(Submitter::new(self.client.clone(), customer.clone(), headers, options))
    }

    /// Notes a request of about so many bytes, and waits for its turn, on the thread that it belongs on.
    async fn begin(&self, caller: &Caller, method: &Method, path: &str, size: u64) -> Option<Reservation> {
        let &Caller { ref customer, has_token, is_stranger, submits } = caller;
        self.client.note_request(is_stranger);
        self.exchange.lock().note_request(size);
        self.is_known.fetch_or(!is_stranger, Relaxed);
        // A submission makes its own reservation, once its body has come.
        let reservation = (method == Method::GET).then(|| self.client.reserve_seat(Purpose::Reading)).flatten();
        *self.reader.lock() = customer.as_ref().filter(|_| has_token && scope_of(path) == Some(Scope::Read)).cloned();
        self.submits.store(submits, Relaxed);
        self.is_stream.store(path == stream::PATH, Relaxed);
        movable::be_at_home().await;
        let place = submits.then(|| self.api.threads.place_for(self.number)).flatten();
        if place != self.stream.lock().1 {
            self.move_to(place).await;
        }
        match (self.has_asked.swap(true, Relaxed), self.has_waited.swap(false, Relaxed)) {
            (true, _) if is_stranger => wait_as_a_stranger(self.api).await,
            (true, false) => yield_now().await,
            _ => {}
        }
        reservation
    }

    fn finish(&self, response: &mut Response, submits: bool) {
        // Nearly any answer can change: a 404 with the next admission, and a 200 with an expiry or a revoked token.
        response.headers_mut().insert(header::CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
        if submits {
            response.headers_mut().insert(super::name::HEADER, self.api.name());
        }
        let may_be_pipelined = self.exchange.lock().end();
        if self.is_last(may_be_pipelined, submits) {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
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
