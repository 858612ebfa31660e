//! Outbound connections.

use rand::seq::SliceRandom;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use tidewire_protocol::{Address, DIAL_TIMEOUT};
use tokio::net::TcpStream;
use tokio_socks::tcp::Socks5Stream;
use tracing::debug;

use super::handshake::Role;
use super::{LinkError, Network, News};
use crate::socket;

impl Network {
    /// Dials a listener, and reports [`News::Connected`] or [`News::DialFailed`].
    pub async fn dial(self, address: Address) {
        let attempt = async {
            let stream = tokio::time::timeout(DIAL_TIMEOUT, self.connect(&address)).await??;
            socket::tune(&stream)?;
            self.shake_hands(stream, Role::Dialler).await
        };
        match attempt.await {
            Ok(channel) => self.report(News::Connected { channel, dialled: Some(address) }).await,
            Err(error) => {
                debug!(%address, %error, "cannot dial");
                self.report(News::DialFailed(address, error.to_string())).await;
            }
        }
    }

    async fn connect(&self, address: &Address) -> Result<TcpStream, LinkError> {
        Ok(match (self.proxy, &self.source) {
            // Names go to the proxy unresolved, or the name server would learn whom a node behind Tor talks to.
            (Some(proxy), _) => Socks5Stream::connect(proxy, address.to_string()).await?.into_inner(),
            (None, Some(source)) => source.connect(&self.resolve(address).await?).await?,
            (None, None) => TcpStream::connect(&self.resolve(address).await?[..]).await?,
        })
    }

    async fn resolve(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Some(literal) = address.socket() {
            return Ok(vec![literal]);
        }
        let name = address.to_string();
        let mut found: Vec<_> = self.lookups.run(move || name.to_socket_addrs()).await??.collect();
        // One that does not answer uses up the whole attempt, so it must not always come first.
        found.shuffle(&mut rand::rng());
        let addresses = found.iter().map(|&socket| socket.into()).collect();
        self.report(News::Resolved { name: address.clone(), addresses }).await;
        Ok(found)
    }
}
