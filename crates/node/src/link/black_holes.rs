//! Paths that silently drop large packets, as a tunnel does where ICMP is filtered (RFC 2923).
//!
//! Over such a path the handshake succeeds, and the first large packet is sent again and again until the link is closed.
//! Linux would probe for the path's MTU, but only if the whole machine is set to. So a node watches each new link for that
//! sign, and its later links to the same IP address send small packets. Each end does so for its own direction.
//!
//! An old link is not watched, since a partition stalls it just so. If it was a black hole, the next link shows that.

use parking_lot::Mutex;
use socket2::SockRef;
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tracing::warn;

use super::Facts;
use super::lanes::Lanes;
use crate::socket;

/// With its headers, such a packet fits the 576 bytes that every path of IPv4 has to carry.
const SMALL_SEGMENT: usize = 512;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// What has stalled the last link is sent again well within this time.
const WATCHED_FOR: Duration = Duration::from_secs(15);
/// Then a new link tries large packets again.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
const REMEMBERED_MAX: usize = 1024;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

const STUCK: &str =
    "nothing gets through since a large packet was lost: the path's MTU may be too small, with ICMP filtered";
const NARROW: &str = "it sends small packets, since large ones were lost: check the path's MTU";

#[derive(Default)]
pub(crate) struct BlackHoles(Mutex<State>);

#[derive(Default)]
struct State {
    seen_at: HashMap<IpAddr, Instant>,
    warned_at: Option<Instant>,
}

impl BlackHoles {
    /// Whether a new link to this address is to send small packets.
    pub(super) fn lies_before(&self, ip: IpAddr) -> bool {
        self.0.lock().seen_at.get(&ip).is_some_and(|at| at.elapsed() < REMEMBERED_FOR)
    }

    /// Watches a new link, and tells the operator what it finds. A link that gets going again had only lost some packets.
    pub(super) async fn watch(&self, lanes: &Lanes, facts: &Facts) {
        let Some(ip) = facts.remote.map(|remote| remote.ip()) else { return };
        if lanes.sends_small_packets() {
            *facts.trouble.lock() = Some(NARROW);
            return;
        }
        let mut was_stuck = false;
        while was_stuck || facts.opened_at.elapsed() < WATCHED_FOR {
            tokio::time::sleep(WATCH_INTERVAL).await;
            // A connection that has been closed says nothing more.
            let Some(is_stuck) = lanes.is_stuck() else { return };
            if std::mem::replace(&mut was_stuck, is_stuck) != is_stuck {
                *facts.trouble.lock() = is_stuck.then_some(STUCK);
                if is_stuck { self.note(ip) } else { _ = self.0.lock().seen_at.remove(&ip) }
            }
        }
    }

    fn note(&self, ip: IpAddr) {
        let State { seen_at, warned_at } = &mut *self.0.lock();
        if let Some((&oldest, _)) = seen_at.iter().min_by_key(|it| it.1).filter(|_| seen_at.len() >= REMEMBERED_MAX) {
            seen_at.remove(&oldest);
        }
        seen_at.insert(ip, Instant::now());
        if warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            warn!(peer = %ip, "a new link is stuck: {STUCK}. If it stays so, the next link sends small packets");
        }
    }
}

/// Whether the kernel keeps sending in vain what may be a large packet, unless the connection has ended.
pub(super) fn is_stuck(stream: &TcpStream) -> Option<bool> {
    socket::bytes_stuck(stream).map(|bytes| bytes > SMALL_SEGMENT as u64)
}

/// As `try_write`, but no packet carries more than a small segment.
///
/// `TCP_MAXSEG` has to be set before the connection is made, so a listener could not set it for one peer.
/// `MSG_EOR` keeps the kernel from joining a write to the next.
pub(super) fn try_write_small(stream: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        let segment = &bytes[written..bytes.len().min(written + SMALL_SEGMENT)];
        let send = || SockRef::from(stream).send_with_flags(segment, libc::MSG_EOR | libc::MSG_NOSIGNAL);
        match stream.try_io(Interest::WRITABLE, send) {
            Ok(size) => written += size,
            Err(_) if written > 0 => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
