//! Connecting to a name that has several addresses, of which some may be dead.
//!
//! The addresses race, each starting a little after the one before it (RFC 8305). The winner is tried first from then on,
//! until it is found wanting: a machine may accept connections and answer nothing.

use hyper::Uri;
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// How long an address has before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(250);
/// A follower sends nothing, so only TCP's own probes can tell it that the node's machine has forgotten the connection.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(15));

/// Connects to whichever of a name's addresses answers first. Clones share what they learn.
#[derive(Debug, Clone, Default)]
pub struct Dialler(Arc<Mutex<Option<Winner>>>);

#[derive(Debug, Clone, Copy)]
struct Winner {
    address: SocketAddr,
    has_failed: bool,
}

impl Dialler {
    /// Fails only if every address does, and has no timeout of its own.
    pub async fn connect(&self, name: impl ToSocketAddrs) -> io::Result<TcpStream> {
        let mut addresses = self.in_order(lookup_host(name).await?.collect()).into_iter();
        let (mut attempts, mut failure) = (JoinSet::new(), io::Error::other("the name has no address"));
        loop {
            if let Some(address) = addresses.next() {
                attempts.spawn(async move { Ok((address, TcpStream::connect(address).await?)) });
            }
            let outcome = tokio::select! {
                outcome = attempts.join_next() => outcome,
                () = sleep(HEAD_START), if addresses.len() > 0 => continue,
            };
            match outcome.transpose()? {
                Some(Ok((address, stream))) => {
                    *self.0.lock().expect("no holder panics") = Some(Winner { address, has_failed: false });
                    return Ok(stream);
                }
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            }
        }
    }

    /// Has the next connection begin with the address after the last one's.
    pub(crate) fn move_on(&self) {
        self.0.lock().expect("no holder panics").iter_mut().for_each(|winner| winner.has_failed = true);
    }

    fn in_order(&self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        if let Some(winner) = *self.0.lock().expect("no holder panics")
            && let Some(place) = addresses.iter().position(|&address| address == winner.address)
        {
            addresses.rotate_left(place + usize::from(winner.has_failed));
        }
        addresses
    }
}

impl tower_service::Service<Uri> for Dialler {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
        let (dialler, name) = (self.clone(), format!("{}:{port}", url.host().unwrap_or_default()));
        Box::pin(async move {
            let stream = dialler.connect(name).await?;
            stream.set_nodelay(true)?;
            SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
            Ok(TokioIo::new(stream))
        })
    }
}
