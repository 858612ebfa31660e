//! Paths that silently drop large packets, as a tunnel does where ICMP is filtered (RFC 2923).
//!
//! Over such a path the handshake succeeds, and the first large packet is sent again and again until the link is closed.
//! Linux would probe for the path's MTU, but only if the whole machine is set to. So each end probes its own direction:
//!
//! 1. A link that ends while a large packet is being sent again makes its IP address a *suspect*. A partition does that too.
//! 2. The next link to a suspect sends a *probe*: one full packet of padding. If that is acknowledged, all is well.
//! 3. If it is not, though the handshake was, the path is *narrow*. The link is reset, and later ones send small packets.
//!
//! The tunnel may be at this end. So for a while after a dialled link has ended that way, all that are dialled send a probe.

use parking_lot::Mutex;
use socket2::SockRef;
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tracing::warn;

use super::Facts;
use super::lanes::Lanes;
use crate::socket::{Flight, UNANSWERED_MAX};

/// With its headers, such a packet fits the 576 bytes that every path of IPv4 has to carry.
const SMALL_SEGMENT: usize = 512;
/// A jumbo frame. Only loopback has larger packets.
const PROBE_MAX: usize = 9000;
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Then a narrow path is only a suspect.
const NARROW_FOR: Duration = Duration::from_secs(600);
const ALL_SUSPECT_FOR: Duration = Duration::from_secs(60);
const REMEMBERED_MAX: usize = 1024;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

const PROBING: &str = "it is testing the path's MTU, since a large packet was lost on an earlier link";
const NARROW: &str = "it sends small packets, since large ones were lost: check the path's MTU";

#[derive(Default)]
pub(crate) struct BlackHoles(Mutex<State>);

#[derive(Default)]
struct State {
    /// What was last found of each address that is not clear, and when.
    paths: HashMap<IpAddr, (Instant, Path)>,
    dialled_loss_at: Option<Instant>,
    warned_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum Path {
    Clear,
    Suspect,
    Narrow,
}

impl BlackHoles {
    /// What a new link is to expect.
    pub(super) fn path_to(&self, ip: IpAddr, is_dialled: bool) -> Path {
        let state = self.0.lock();
        match state.paths.get(&ip) {
            Some((at, Path::Narrow)) if at.elapsed() < NARROW_FOR => Path::Narrow,
            Some(_) => Path::Suspect,
            None if is_dialled && state.dialled_loss_at.is_some_and(|at| at.elapsed() < ALL_SUSPECT_FOR) => {
                Path::Suspect
            }
            None => Path::Clear,
        }
    }

    /// Probes a suspect's path, and tells the operator what it finds. Returns only if the link is stuck for good.
    pub(super) async fn watch(&self, lanes: &Lanes, facts: &Facts) {
        if lanes.path() == Path::Suspect {
            *facts.trouble.lock() = Some(PROBING);
            if !is_probe_acknowledged(lanes, facts).await {
                return lanes.reset_when_dropped();
            }
            lanes.clear_path();
            facts.remote.inspect(|remote| _ = self.0.lock().paths.remove(&remote.ip()));
        }
        *facts.trouble.lock() = (lanes.path() == Path::Narrow).then_some(NARROW);
        std::future::pending().await
    }

    /// Learns from how a link has ended. A dialler that has stand-ins gives one up after a retransmission or two.
    pub(super) fn link_ended(&self, lanes: &Lanes, facts: &Facts, is_dialled: bool) {
        let is_lost = |it: Flight| it.retransmits > 0 && it.sent.saturating_sub(it.acked) > SMALL_SEGMENT as u64;
        if let Some(remote) = facts.remote.filter(|_| lanes.flight().is_some_and(is_lost)) {
            self.note_loss(remote.ip(), lanes.path(), is_dialled);
        }
    }

    fn note_loss(&self, ip: IpAddr, expected: Path, is_dialled: bool) {
        let (found, now) = match expected {
            Path::Clear if self.path_to(ip, false) != Path::Narrow => (Path::Suspect, Instant::now()),
            Path::Suspect => (Path::Narrow, Instant::now()),
            _ => return,
        };
        let State { paths, dialled_loss_at, warned_at } = &mut *self.0.lock();
        if paths.len() >= REMEMBERED_MAX {
            let least = paths.iter().min_by_key(|(_, (at, path))| (*path == Path::Narrow, *at)).map(|(&ip, _)| ip);
            least.inspect(|least| _ = paths.remove(least));
        }
        paths.insert(ip, (now, found));
        if is_dialled {
            *dialled_loss_at = Some(now);
        }
        if found == Path::Narrow && warned_at.is_none_or(|at| now - at > WARNING_INTERVAL) {
            *warned_at = Some(now);
            warn!(peer = %ip, "large packets are lost, so links send small ones: the path's MTU may be too small, with ICMP filtered");
        }
    }
}

/// The greetings go first, or the dialler would take a link that fails for a refusal. What cannot be tested passes.
async fn is_probe_acknowledged(lanes: &Lanes, facts: &Facts) -> bool {
    let mut end = None;
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        let Some(flight) = lanes.flight() else { return true };
        if flight.retransmits >= UNANSWERED_MAX {
            return false;
        } else if end.is_some_and(|end| flight.acked >= end) {
            return true;
        } else if end.is_none() && facts.sent.load(Relaxed).min(facts.received.load(Relaxed)) > 0 {
            end = Some(lanes.pad(flight.segment.min(PROBE_MAX)).map_or(0, |size| flight.written + size as u64));
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const OTHER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));

    #[test]
    fn only_a_lost_probe_makes_a_path_narrow() {
        let holes = BlackHoles::default();
        for (expected, next) in [
            (Path::Clear, Path::Suspect),
            (Path::Clear, Path::Suspect),
            (Path::Suspect, Path::Narrow),
            (Path::Clear, Path::Narrow),
            (Path::Narrow, Path::Narrow),
        ] {
            holes.note_loss(ONE, expected, false);
            assert_eq!([holes.path_to(ONE, false), holes.path_to(OTHER, true)], [next, Path::Clear]);
        }
    }

    #[test]
    fn a_loss_on_a_dialled_link_has_all_that_are_dialled_probed() {
        let holes = BlackHoles::default();
        holes.note_loss(ONE, Path::Suspect, true);
        assert_eq!([holes.path_to(OTHER, true), holes.path_to(OTHER, false)], [Path::Suspect, Path::Clear]);
    }
}
