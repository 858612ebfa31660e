//! Outbound connections.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tidewire_protocol::{Address, DIAL_TIMEOUT};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tracing::debug;

use super::{LinkError, Network, News};
use crate::socket;

/// How long one address of a name has to itself, before the next is tried beside it (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

impl Network {
    /// Dials a listener, and reports [`News::Connected`] or [`News::DialFailed`].
    pub async fn dial(self, address: Address) {
        let attempt = async {
            let stream = self.connect(&address).await?;
            socket::tune(&stream)?;
            // A name may lead to another listener next time.
            let redial = if self.proxy.is_some() { address.clone() } else { stream.peer_addr()?.into() };
            self.shake_hands(stream, Some(redial)).await
        };
        match attempt.await {
            Ok(channel) => self.report(News::Connected { channel, dialled: Some(address) }).await,
            Err(error) => {
                debug!(%address, %error, "cannot dial");
                let was_refused = matches!(&error, LinkError::Io(it) if it.kind() == io::ErrorKind::ConnectionRefused);
                self.report(News::DialFailed { address, reason: error.to_string(), was_refused }).await;
            }
        }
    }

    pub(super) async fn connect(&self, address: &Address) -> Result<TcpStream, LinkError> {
        if let Some(proxy) = &self.proxy {
            return proxy.connect(address).await;
        }
        let found = self.resolve(address).await?;
        Ok(timeout(DIAL_TIMEOUT, self.connect_to_any(&found)).await??)
    }

    async fn connect_to_any(&self, mut addresses: &[SocketAddr]) -> io::Result<TcpStream> {
        let connect = async |address: SocketAddr| match &self.source {
            Some(source) => source.connect(address).await,
            None => TcpStream::connect(address).await,
        };
        let (mut attempts, mut failure) = (FuturesUnordered::new(), io::Error::other("the name has no address"));
        loop {
            attempts.extend(addresses.split_off_first().copied().map(connect));
            match timeout(HEAD_START, attempts.next()).await {
                Ok(Some(Ok(stream))) => return Ok(stream),
                // That one address of a name refuses says more than that another has no route.
                Ok(Some(Err(error))) if failure.kind() != io::ErrorKind::ConnectionRefused => failure = error,
                Ok(None) => return Err(failure),
                _ => {}
            }
        }
    }

    async fn resolve(&self, address: &Address) -> Result<Vec<SocketAddr>, LinkError> {
        if let Some(literal) = address.socket() {
            return Ok(vec![literal]);
        }
        let mut found = self.lookups.find(address).await?;
        // One may answer and be of no use, so it must not always come first.
        found.shuffle(&mut rand::rng());
        let addresses = found.iter().map(|&socket| socket.into()).collect();
        self.report(News::Resolved { name: address.clone(), addresses }).await;
        Ok(found)
    }
}
