//! Dialling through the test network's proxy, which delays and counts the bytes.

use futures::future::{BoxFuture, Pending};
use libp2p::core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, Transport, tcp};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio_socks::tcp::Socks5Stream;

/// A transport that only dials.
pub struct Socks {
    pub proxy: SocketAddr,
}

impl Transport for Socks {
    type Output = tcp::tokio::TcpStream;
    type Error = io::Error;
    type ListenerUpgrade = Pending<io::Result<Self::Output>>;
    type Dial = BoxFuture<'static, io::Result<Self::Output>>;

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let [Protocol::Ip4(ip), Protocol::Tcp(port)] = address.iter().collect::<Vec<_>>()[..] else {
            return Err(TransportError::MultiaddrNotSupported(address));
        };
        let proxy = self.proxy;
        Ok(Box::pin(async move {
            let stream = Socks5Stream::connect(proxy, (ip, port)).await.map_err(io::Error::other)?.into_inner();
            // As libp2p's own TCP transport does.
            stream.set_nodelay(true)?;
            Ok(tcp::tokio::TcpStream(stream))
        }))
    }

    fn listen_on(&mut self, _: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        Poll::Pending
    }
}
