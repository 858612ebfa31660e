//! The bytes of each node, as the kernel counts them at its sockets: those of the streams, once each, without headers.
//!
//! A connection belongs to the node in whose block its local port is. The open ones are listed at each census, and the
//! kernel tells of each that closes, so one that comes and goes between two is counted too, as are those of a node that
//! is killed. The end of a stream counts as a byte.

use anyhow::Result;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::Traffic;

use super::{Block, diag};
use crate::ports::bindable;

/// The round trip of a link that has been silent for longer is no longer news.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// What the kernel says of one socket.
pub(super) struct Connection {
    /// No other socket ever has the same.
    pub cookie: u64,
    pub local: SocketAddr,
    pub peer: SocketAddr,
    pub is_established: bool,
    pub counts: Counts,
    pub unread: u64,
    pub round_trip: Duration,
    pub silent_for: Duration,
}

/// Since a connection opened.
#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub traffic: Traffic,
    pub packets: u64,
    pub resent: u64,
}

/// The running totals of a machine's nodes, and their links at one moment.
#[derive(Clone, Default)]
pub(in crate::fleet) struct Census {
    /// For each node.
    pub traffic: Vec<Traffic>,
    /// Whether the kernel had no room to tell of some closures, so that the totals may be too low.
    pub has_gaps: bool,
    pub(super) packets: u64,
    pub(super) resent: u64,
    pub(super) unread: u64,
    pub(super) links: Vec<Link>,
}

/// An open connection on which the peer has spoken.
#[derive(Clone)]
pub(super) struct Link {
    pub peer: SocketAddr,
    pub round_trip: Option<Duration>,
    /// The node here that dialled it, if one did.
    dialler: Option<usize>,
}

impl Census {
    /// The links that this machine's nodes have dialled and hold. A busy one has several connections.
    pub fn links_held(&self) -> usize {
        self.links.iter().filter_map(|link| Some((link.dialler?, link.peer))).collect::<HashSet<_>>().len()
    }
}

pub(super) struct Sockets {
    host: SocketAddr,
    nodes: usize,
    /// Held through a whole listing, or a connection that closed meanwhile could be taken for a new one.
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    /// How much of each open connection is in the totals.
    counted: HashMap<u64, Counts>,
    totals: Census,
}

impl Sockets {
    /// Counts from now on, for the nodes whose blocks begin at this address.
    pub fn watch(host: SocketAddr, nodes: usize) -> Result<Arc<Self>> {
        let mut closures = diag::Closures::subscribe(host.port()..Block::of(host, nodes).first.port())?;
        let sockets = Arc::new(Self { host, nodes, ledger: Mutex::default() });
        // The connections of earlier processes may linger.
        let mut ledger = sockets.ledger.lock();
        ledger.totals.traffic = vec![Traffic::default(); nodes];
        diag::list(sockets.source(), |it| _ = sockets.owner(&it).map(|_| ledger.counted.insert(it.cookie, it.counts)))?;
        drop(ledger);

        let watched = Arc::downgrade(&sockets);
        std::thread::spawn(move || {
            while let Some(sockets) = watched.upgrade() {
                if closures.wait(|connection| sockets.close(&connection)).is_err() {
                    sockets.ledger.lock().totals.has_gaps = true;
                }
            }
        });
        Ok(sockets)
    }

    pub fn census(&self) -> Result<Census> {
        let (mut ledger, mut links, mut unread) = (self.ledger.lock(), Vec::new(), 0);
        diag::list(self.source(), |connection| {
            let Some((node, is_outbound)) = self.owner(&connection) else { return };
            ledger.count(node, &connection);
            if connection.is_established && connection.counts.traffic.received > 0 {
                let round_trip = (connection.silent_for < SILENCE_MAX).then_some(connection.round_trip);
                links.push(Link { peer: connection.peer, round_trip, dialler: is_outbound.then_some(node) });
                unread += connection.unread;
            }
        })?;
        Ok(Census { links, unread, ..ledger.totals.clone() })
    }

    /// The address that the nodes' sockets are bound to.
    fn source(&self) -> Ipv4Addr {
        if let IpAddr::V4(ip) = bindable(self.host).ip() { ip } else { Ipv4Addr::UNSPECIFIED }
    }

    fn close(&self, connection: &Connection) {
        let Some((node, _)) = self.owner(connection) else { return };
        let mut ledger = self.ledger.lock();
        ledger.count(node, connection);
        ledger.counted.remove(&connection.cookie);
    }

    /// The place of the node that has this connection, and whether it dialled it.
    fn owner(&self, Connection { local, .. }: &Connection) -> Option<(usize, bool)> {
        // Several hosts may be addresses of one loopback interface, and one behind a router does not have its own.
        let is_here =
            if self.host.ip().is_loopback() { local.ip() == self.host.ip() } else { !local.ip().is_loopback() };
        let offset = local.port().checked_sub(self.host.port()).filter(|_| is_here)?;
        let node = usize::from(offset / Block::SIZE);
        (node < self.nodes).then_some((node, !offset.is_multiple_of(Block::SIZE)))
    }
}

impl Ledger {
    fn count(&mut self, node: usize, connection: &Connection) {
        let (counted, now) = (self.counted.entry(connection.cookie).or_default(), connection.counts);
        let catch_up = |total: &mut u64, counted: &mut u64, now: u64| {
            *total += now.saturating_sub(*counted);
            *counted = now.max(*counted);
        };
        let Census { traffic, packets, resent, .. } = &mut self.totals;
        catch_up(&mut traffic[node].received, &mut counted.traffic.received, now.traffic.received);
        catch_up(&mut traffic[node].sent, &mut counted.traffic.sent, now.traffic.sent);
        catch_up(packets, &mut counted.packets, now.packets);
        catch_up(resent, &mut counted.resent, now.resent);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use socket2::{Domain, Socket, Type};
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::Instant;

    #[test]
    fn every_byte_counts_once_whether_its_connection_lasts_closes_or_is_reset() {
        let claim = UdpSocket::bind("127.0.0.1:0").unwrap();
        let [high, low] = claim.local_addr().unwrap().port().to_be_bytes();
        let host = SocketAddr::from(([127, high, low, 1], 7600));
        let listener = TcpListener::bind(host).unwrap();
        // The second node dials the first, and sends it this much.
        let link = |port: u16, bytes: usize| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket.set_reuse_address(true).unwrap();
            socket.bind(&SocketAddr::new(host.ip(), 7616 + port).into()).unwrap();
            socket.connect(&host.into()).unwrap();
            let (mut near, mut far) = (TcpStream::from(socket), listener.accept().unwrap().0);
            near.write_all(&vec![0; bytes]).unwrap();
            far.read_exact(&mut vec![0; bytes]).unwrap();
            far.write_all(&[0; 10]).unwrap();
            near.peek(&mut [0]).unwrap();
            (near, far)
        };
        let _earlier = link(1, 50_000);
        let sockets = Sockets::watch(host, 2).unwrap();
        let (_lasting, mut seen_once) = (link(2, 100), link(3, 1000));
        let dialled = |census: &Census| census.links.iter().filter(|link| link.dialler.is_some()).count();
        let census = sockets.census().unwrap();
        assert_eq!((dialled(&census), census.links_held()), (3, 1));
        seen_once.0.read_exact(&mut [0; 10]).unwrap();
        seen_once.0.write_all(&[0; 1000]).unwrap();
        seen_once.1.read_exact(&mut [0; 1000]).unwrap();
        // The second is never listed, and ends as a killed node's would, with bytes unread.
        drop((seen_once, link(4, 10_000)));

        let began_at = Instant::now();
        while sockets.census().unwrap().traffic[0].received < 12_100 || sockets.ledger.lock().counted.len() > 4 {
            assert!(began_at.elapsed() < Duration::from_secs(60), "a closure was lost");
            std::thread::sleep(Duration::from_millis(10));
        }
        let census = sockets.census().unwrap();
        assert_eq!((census.traffic[0].received / 10, dialled(&census)), (1210, 2));
    }
}
