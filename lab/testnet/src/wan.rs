//! The wide-area network between the nodes.
//!
//! Each node dials through a SOCKS5 port of its own, so both ends of every link are known. A dial takes a round trip,
//! and each direction of a link is a [`pipe`]. A partition tells nobody: what would cross it, closes and dials too, is
//! tried again at doubling intervals as TCP would, so a link that was kept through it stays silent well past the heal.

mod gate;
mod pipe;
mod socks;
#[cfg(test)]
mod tests;

use parking_lot::{Mutex, RwLock};
use socket2::SockRef;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidewire_scenario::{Conditions, Plan, Traffic};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;

use pipe::{Cap, Pipe};

/// Whatever the kernel buffers is a queue that no real network would have.
const SOCKET_BUFFER: usize = 64 << 10;
/// Between machines a buffer must also cover a real round trip, which grows to tens of milliseconds when they are busy.
const SOCKET_BUFFER_AFAR: usize = 256 << 10;
/// Loopback's own segments are as large as those buffers, which makes TCP stall.
const SEGMENT_SIZE: u32 = 16_000;
const DIAL_RETRY: Duration = Duration::from_secs(1);
const RETRY_MAX: Duration = Duration::from_secs(120);

/// The network.
pub(crate) struct Wan {
    pub plan: Arc<Plan>,
    hosts: Vec<Host>,
    listeners: HashMap<SocketAddr, usize>,
    /// The partitions in force, by their places in the plan.
    partitions: RwLock<BTreeSet<usize>>,
    links_held: AtomicUsize,
    /// Dials that failed through our own fault, such as a lack of file descriptors.
    failures: AtomicU64,
}

/// One node's connection to the network.
struct Host {
    uplink: Cap,
    downlink: Cap,
    sent: AtomicU64,
    received: AtomicU64,
    is_unplugged: AtomicBool,
    /// It is on the far side of a partition that is not in the plan.
    is_apart: AtomicBool,
    behind_gate: OnceLock<SocketAddr>,
}

impl Wan {
    /// A network in which nodes can be dialled at these addresses.
    pub fn new(plan: Arc<Plan>, listeners: HashMap<SocketAddr, usize>) -> Arc<Self> {
        let host = |node| Host {
            uplink: Cap::new(plan.topology.bandwidth(node)),
            downlink: Cap::new(plan.topology.bandwidth(node)),
            sent: AtomicU64::new(0),
            received: AtomicU64::new(0),
            is_unplugged: AtomicBool::new(false),
            is_apart: AtomicBool::new(false),
            behind_gate: OnceLock::new(),
        };
        let hosts = (0..plan.topology.machines()).map(host).collect();
        let (partitions, links_held, failures) = Default::default();
        Arc::new(Self { plan, hosts, listeners, partitions, links_held, failures })
    }

    /// Opens the port that a node dials through, and serves it on `runtime`.
    pub fn open_proxy(self: &Arc<Self>, node: usize, runtime: &Handle) -> io::Result<SocketAddr> {
        let _entered = runtime.enter();
        let listener = listen((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.local_addr()?;
        runtime.spawn(self.clone().serve(listener, move |wan, stream| wan.dial(node, stream)));
        Ok(address)
    }

    /// Begins or ends the partition that is this episode of the plan.
    pub fn set_partition(&self, episode: usize, is_in_force: bool) {
        let mut partitions = self.partitions.write();
        _ = if is_in_force { partitions.insert(episode) } else { partitions.remove(&episode) };
    }

    /// Changes a node's caps.
    pub fn set_caps(&self, node: usize, conditions: &Conditions) {
        self.hosts[node].uplink.set(conditions.uplink);
        self.hosts[node].downlink.set(conditions.downlink);
    }

    /// Cuts one node off from all others, or ends that.
    pub fn set_unplugged(&self, node: usize, is_unplugged: bool) {
        self.hosts[node].is_unplugged.store(is_unplugged, Relaxed);
    }

    /// Moves a node to the far side of a partition that is not in the plan, or back.
    pub fn set_apart(&self, node: usize, is_apart: bool) {
        self.hosts[node].is_apart.store(is_apart, Relaxed);
    }

    /// The bytes of streams that a node has sent and been handed, without TCP's or IP's headers.
    pub fn traffic(&self, node: usize) -> Traffic {
        Traffic { received: self.hosts[node].received.load(Relaxed), sent: self.hosts[node].sent.load(Relaxed) }
    }

    /// The links between two different nodes on which the listener has answered and that neither end has closed.
    pub fn links_held(&self) -> usize {
        self.links_held.load(Relaxed)
    }

    /// How many dials failed through no fault of a node's.
    pub fn failures(&self) -> u64 {
        self.failures.load(Relaxed)
    }

    async fn serve<F>(self: Arc<Self>, listener: TcpListener, handle: impl Fn(Arc<Self>, TcpStream) -> F)
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        loop {
            match listener.accept().await {
                // A dialler that goes away half-way is its own affair.
                Ok((stream, _)) => drop(tokio::spawn(handle(self.clone(), stream))),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(_) => {
                    self.failures.fetch_add(1, Relaxed);
                    sleep(DIAL_RETRY).await;
                }
            }
        }
    }

    async fn dial(self: Arc<Self>, from: usize, mut dialler: TcpStream) -> io::Result<()> {
        dialler.set_nodelay(true)?;
        let address = socks::read_request(&mut dialler).await?;
        let Some((address, &to)) = address.and_then(|address| Some((address, self.listeners.get(&address)?))) else {
            return socks::reply(&mut dialler, socks::UNREACHABLE).await;
        };
        if !self.plan.topology.may_link(from, to) {
            return socks::reply(&mut dialler, socks::REFUSED).await;
        }
        let handshake = async {
            retry_while(|| self.is_cut(from, to) || self.is_cut(to, from), DIAL_RETRY).await;
            sleep(self.plan.topology.round_trip(from, to)).await;
            let address = self.behind_gate(to).unwrap_or(address);
            tight_socket(address)?.connect(address).await
        };
        let listener = tokio::select! {
            listener = handshake => listener,
            // A dialler is silent until it has our reply, so this is its giving up.
            _ = dialler.read_u8() => return Ok(()),
        };
        let mut listener = match listener {
            Ok(listener) => listener,
            Err(error) => {
                use io::ErrorKind::{
                    ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable, TimedOut,
                };
                let is_down = [ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable, TimedOut]
                    .contains(&error.kind());
                self.failures.fetch_add(u64::from(!is_down), Relaxed);
                return socks::reply(&mut dialler, socks::REFUSED).await;
            }
        };
        socks::reply(&mut dialler, socks::CONNECTED).await?;
        self.carry(from, dialler.split(), to, listener.split()).await;
        Ok(())
    }

    /// Carries a link until both of its directions have ended.
    async fn carry<R, W>(&self, from: usize, dialler: (R, W), to: usize, listener: (R, W))
    where
        R: AsyncRead + Unpin,
        W: AsyncWrite + Unpin,
    {
        let is_counted = from != to && self.plan.topology.way(from).is_none();
        let link = Link { wan: self, stage: Mutex::new(if is_counted { Stage::Dialled } else { Stage::Over }) };
        let (there, back) = (Pipe::new(self, from, to), Pipe::new(self, to, from));
        tokio::join!(
            there.run(dialler.0, listener.1, |bytes| link.note_opening(bytes), || link.advance(Stage::Over)),
            back.run(listener.0, dialler.1, |_| link.advance(Stage::Answered), || link.advance(Stage::Over)),
        );
    }

    fn is_cut(&self, from: usize, to: usize) -> bool {
        let is_unplugged = |node: usize| self.hosts[node].is_unplugged.load(Relaxed);
        let is_apart = |node: usize| self.hosts[node].is_apart.load(Relaxed);
        let cuts = |&episode: &usize| self.plan.episodes[episode].cuts(from, to);
        is_unplugged(from)
            || is_unplugged(to)
            || is_apart(from) != is_apart(to)
            || self.partitions.read().iter().any(cuts)
    }
}

/// Keeps the count of links held.
struct Link<'a> {
    wan: &'a Wan,
    stage: Mutex<Stage>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Dialled,
    Answered,
    Over,
}

impl Link<'_> {
    /// A connection that begins with a ticket is one more lane of another link.
    fn note_opening(&self, bytes: &[u8]) {
        if bytes.starts_with(&[255, 255]) && *self.stage.lock() == Stage::Dialled {
            self.advance(Stage::Over);
        }
    }

    fn advance(&self, next: Stage) {
        let mut stage = self.stage.lock();
        match (*stage, next) {
            (Stage::Dialled, Stage::Answered) => _ = self.wan.links_held.fetch_add(1, Relaxed),
            (Stage::Answered, Stage::Over) => _ = self.wan.links_held.fetch_sub(1, Relaxed),
            _ => {}
        }
        *stage = next.max(*stage);
    }
}

/// Waits as TCP does for a packet to get through, doubling the pause after each one that is lost.
async fn retry_while(is_lost: impl Fn() -> bool, mut pause: Duration) {
    while is_lost() {
        sleep(pause).await;
        pause = (2 * pause).min(RETRY_MAX);
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = tight_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

/// A socket that holds little back, for dialling an address or listening at it.
fn tight_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let buffer_size = if address.ip().is_loopback() { SOCKET_BUFFER } else { SOCKET_BUFFER_AFAR };
    let socket = TcpSocket::new_v4()?;
    let options = SockRef::from(&socket);
    options.set_tcp_nodelay(true)?;
    options.set_recv_buffer_size(buffer_size)?;
    options.set_send_buffer_size(buffer_size)?;
    // Some systems allow this only once connected, and have smaller segments anyway.
    _ = options.set_tcp_mss(SEGMENT_SIZE);
    Ok(socket)
}
