//! The near end of outbound connections, for a host with several addresses, or a firewall or shaper that goes by ports.

use rand::Rng;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::str::FromStr;
use tokio::net::{TcpSocket, TcpStream};

/// A dial tries so many ports at most. Links to different peers share a port, so the first nearly always does.
const TRIES_MAX: usize = 16;

/// Where a node dials from: an IP address, and perhaps a range of ports, written like `0.0.0.0:7500-7599`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Source {
    ip: IpAddr,
    /// Never empty. With port 0 the system picks one.
    ports: RangeInclusive<u16>,
}

/// Text that is no [`Source`].
#[derive(Debug, thiserror::Error)]
#[error("write an IP address, with a range of ports or without, like 192.0.2.7 or 0.0.0.0:7500-7599")]
pub struct BadSource;

impl FromStr for Source {
    type Err = BadSource;

    fn from_str(text: &str) -> Result<Self, BadSource> {
        let with_ports = || {
            let (first, last) = text.rsplit_once('-')?;
            let first: SocketAddr = first.parse().ok()?;
            let ports = first.port()..=last.parse().ok()?;
            (first.port() > 0 && !ports.is_empty()).then_some(Self { ip: first.ip().to_canonical(), ports })
        };
        text.parse()
            .ok()
            .map(|ip: IpAddr| Self { ip: ip.to_canonical(), ports: 0..=0 })
            .or_else(with_ports)
            .ok_or(BadSource)
    }
}

impl Source {
    /// An address of the other IP version is out of reach.
    pub(super) async fn connect(&self, address: SocketAddr) -> io::Result<TcpStream> {
        if address.is_ipv4() != self.ip.is_ipv4() {
            return Err(io::Error::other(format!("{} cannot reach {}", self.ip, address.ip())));
        }
        let first = rand::rng().random_range(self.ports.clone());
        let others = self.ports.clone().cycle().skip_while(|&port| port != first).skip(1);
        let mut outcome = self.connect_from(first, address).await;
        for port in others.take(self.ports.len().min(TRIES_MAX) - 1) {
            // Something listens at that port, or an earlier link from it to this peer is still closing.
            let is_taken = |kind| matches!(kind, io::ErrorKind::AddrInUse | io::ErrorKind::AddrNotAvailable);
            if !outcome.as_ref().is_err_and(|error| is_taken(error.kind())) {
                break;
            }
            outcome = self.connect_from(port, address).await;
        }
        outcome
    }

    async fn connect_from(&self, port: u16, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if self.ip.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind((self.ip, port).into())?;
        socket.connect(address).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[test]
    fn a_range_must_have_a_port() {
        let ports = |text: &str| text.parse::<Source>().ok().map(|source| source.ports);
        assert_eq!(["::1", "[::]:5-6", "0.0.0.0:5-5"].map(ports), [Some(0..=0), Some(5..=6), Some(5..=5)]);
        assert_eq!(["0.0.0.0:6-5", "0.0.0.0:0-5", "0.0.0.0:5", "host:5-6"].map(ports), [const { None }; 4]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn peers_share_the_ports_and_one_that_is_taken_is_passed_over() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peers = [listen().await, listen().await];
        let addresses = peers.each_ref().map(|peer| peer.local_addr().unwrap());
        // Named after a port that is ours, so no other test has this address.
        let [high, low] = addresses[0].port().to_be_bytes();
        let source: Source = format!("127.{high}.{low}.200:7000-7002").parse().unwrap();
        let _taken = TcpListener::bind((source.ip, 7001)).await.unwrap();
        let mut links = Vec::new();
        for address in addresses {
            let pair = [source.connect(address).await.unwrap(), source.connect(address).await.unwrap()];
            let mut ends = pair.each_ref().map(|link| link.local_addr().unwrap());
            ends.sort();
            assert_eq!(ends, [7000, 7002].map(|port| SocketAddr::new(source.ip, port)));
            assert!(source.connect(address).await.is_err());
            links.push(pair);
        }
    }
}
