//! HTTP, with a bound on the connections and on how long each may be silent.

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

/// Each may hold a whole request, so all take at most 300 MB. Further ones wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 2048;
/// For a request's head, on a new connection or an idle one, and again for its body.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(10);
const HEAD_BYTES_MAX: usize = 16 << 10;
/// A client that never reads its answer loses its place after so long. The others are asked to close before that.
const CONNECTION_LIFE: Duration = Duration::from_secs(60);
const ACCEPT_REST: Duration = Duration::from_millis(100);

pub(crate) async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= CONNECTIONS_MAX {
            connections.join_next().await;
        }
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_REST).await;
                continue;
            }
        };
        let _ = socket.set_nodelay(true);
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(READ_TIMEOUT).max_buf_size(HEAD_BYTES_MAX);
        let mut connection =
            Box::pin(http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes.clone())));
        connections.spawn(async move {
            if tokio::time::timeout(CONNECTION_LIFE, &mut connection).await.is_err() {
                connection.as_mut().graceful_shutdown();
                let _ = tokio::time::timeout(2 * READ_TIMEOUT, connection).await;
            }
        });
    }
}
