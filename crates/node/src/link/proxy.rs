//! Connecting through a SOCKS5 proxy, which may have a name to look up or a circuit to build.
//!
//! Nothing tells a slow proxy from a listener that does not answer, and a dial that waits for one of those keeps its slot,
//! and notices a heal late. So a dial gets twice as long as the proxy has lately needed. To learn what that is, a few
//! connections that come too late for their dials are still waited for.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_protocol::{Address, DIAL_TIMEOUT};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_socks::tcp::Socks5Stream;

use super::LinkError;

const TIMEOUT_MAX: Duration = Duration::from_secs(60);
const LATE_MAX: usize = 4;

/// Clones share what is known of its pace.
#[derive(Clone)]
pub(crate) struct Proxy {
    address: SocketAddr,
    timeout: Arc<Mutex<Duration>>,
    late: Arc<Semaphore>,
}

impl Proxy {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, timeout: Arc::new(Mutex::new(DIAL_TIMEOUT)), late: Arc::new(Semaphore::new(LATE_MAX)) }
    }

    pub(super) async fn connect(&self, to: &Address) -> Result<TcpStream, LinkError> {
        let limit = *self.timeout.lock().expect("panics abort");
        let mut attempt = Box::pin(self.clone().connect_and_measure(to.to_string()));
        let outcome = timeout(limit, &mut attempt).await;
        if outcome.is_err()
            && let Ok(permit) = self.late.clone().try_acquire_owned()
        {
            tokio::spawn(async move { (timeout(TIMEOUT_MAX, attempt).await, permit) });
        }
        outcome?
    }

    /// Names go to the proxy unresolved, or the name server would learn whom a node behind Tor talks to.
    async fn connect_and_measure(self, to: String) -> Result<TcpStream, LinkError> {
        let began = Instant::now();
        let stream = Socks5Stream::connect(self.address, to).await?;
        let mut limit = self.timeout.lock().expect("panics abort");
        *limit = (2 * began.elapsed()).max(*limit / 2).clamp(DIAL_TIMEOUT, TIMEOUT_MAX);
        Ok(stream.into_inner())
    }
}
