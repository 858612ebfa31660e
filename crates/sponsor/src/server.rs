//! HTTP, with a bound on the connections and on how long each may be silent.

use axum::Router;
use axum::http::{HeaderValue, header};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tracing::warn;

/// Each may hold a whole request, so all take at most 300 MB.
const CONNECTIONS_MAX: usize = 2048;
/// For a request's head, on a new connection or an idle one, and again for its body.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);
const HEAD_BYTES_MAX: usize = 16 << 10;
/// A client that never reads its answer loses its place after so long. The others are asked to close before that.
const CONNECTION_LIFE: Duration = Duration::from_secs(60);
const ACCEPT_REST: Duration = Duration::from_millis(100);

/// When a connection was made, or last brought a request.
type LastUse = Arc<Mutex<Instant>>;

#[derive(Default)]
struct Connections {
    tasks: JoinSet<()>,
    open: HashMap<Id, (LastUse, AbortHandle)>,
}

/// A newcomer always gets in, if need be in place of the connection that has gone longest without a request.
pub(crate) async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let mut connections = Connections::default();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => connections.add(socket, routes.clone()),
            Err(error) => {
                warn!("cannot accept a connection: {error}");
                connections.close_the_idlest();
                tokio::time::sleep(ACCEPT_REST).await;
            }
        }
    }
}

impl Connections {
    fn add(&mut self, socket: TcpStream, routes: Router) {
        while let Some(ended) = self.tasks.try_join_next_with_id() {
            self.open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
        }
        if self.open.len() >= CONNECTIONS_MAX {
            warn!("all {CONNECTIONS_MAX} connections are taken; closing the one that has been idle longest");
            self.close_the_idlest();
        }
        let last_use = LastUse::new(Instant::now().into());
        let task = self.tasks.spawn(converse(socket, routes, last_use.clone()));
        self.open.insert(task.id(), (last_use, task));
    }

    /// That is safe even amid a request, since a draft that comes again gets the same voucher.
    fn close_the_idlest(&mut self) {
        let idlest = self.open.iter().min_by_key(|(_, (last_use, _))| *last_use.lock()).map(|(&id, _)| id);
        idlest.and_then(|id| self.open.remove(&id)).inspect(|(_, task)| task.abort());
    }
}

async fn converse(socket: TcpStream, routes: Router, last_use: LastUse) {
    let _ = socket.set_nodelay(true);
    let routes = TowerToHyperService::new(routes);
    let answer = service_fn(move |request| {
        *last_use.lock() = Instant::now();
        let response = routes.call(request);
        async {
            let mut response = response.await?;
            // A cache must not go on saying "ready" of a sponsor that has halted.
            response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
            Ok::<_, Infallible>(response)
        }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT).max_buf_size(HEAD_BYTES_MAX);
    let mut connection = Box::pin(http.serve_connection(TokioIo::new(socket), answer));
    if tokio::time::timeout(CONNECTION_LIFE, &mut connection).await.is_err() {
        connection.as_mut().graceful_shutdown();
        let _ = tokio::time::timeout(2 * READ_TIMEOUT, connection).await;
    }
}
