//! Outbound connections.

use rand::seq::SliceRandom;
use std::net::SocketAddr;
use tidewire_protocol::{Address, DIAL_TIMEOUT};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tracing::debug;

use super::{LinkError, Network, News};
use crate::socket;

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
                let was_refused =
                    matches!(&error, LinkError::Io(it) if it.kind() == std::io::ErrorKind::ConnectionRefused);
                self.report(News::DialFailed { address, reason: error.to_string(), was_refused }).await;
            }
        }
    }

    pub(super) async fn connect(&self, address: &Address) -> Result<TcpStream, LinkError> {
        if let Some(proxy) = &self.proxy {
            return proxy.connect(address).await;
        }
        let found = self.resolve(address).await?;
        Ok(match &self.source {
            Some(source) => timeout(DIAL_TIMEOUT, source.connect(&found)).await??,
            None => timeout(DIAL_TIMEOUT, TcpStream::connect(&found[..])).await??,
        })
    }

    async fn resolve(&self, address: &Address) -> Result<Vec<SocketAddr>, LinkError> {
        if let Some(literal) = address.socket() {
            return Ok(vec![literal]);
        }
        let mut found = self.lookups.find(address).await?;
        // One that does not answer uses up the whole attempt, so it must not always come first.
        found.shuffle(&mut rand::rng());
        let addresses = found.iter().map(|&socket| socket.into()).collect();
        self.report(News::Resolved { name: address.clone(), addresses }).await;
        Ok(found)
    }
}
