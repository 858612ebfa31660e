//! How far this machine's clock is from the first machine's, which every machine compares its own with.
//!
//! The other clock was read between the sending of a question and the coming of its answer. That bounds the difference
//! on both sides, whatever the network's delays, and each exchange narrows the bounds.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tidewire_scenario::fleet::ClockReading;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::bindable;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// Tells the time and asks it, until it is dropped.
pub(super) struct Comparer {
    bounds: Arc<Mutex<Option<ClockReading>>>,
    _tasks: JoinSet<()>,
}

impl Comparer {
    pub async fn start(own: SocketAddr, first: SocketAddr) -> Result<Self> {
        let teller = UdpSocket::bind(bindable(own)).await.with_context(|| format!("cannot listen at {own}"))?;
        let asker = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        let (bounds, mut tasks) = (Arc::default(), JoinSet::new());
        tasks.spawn(tell(teller));
        tasks.spawn(ask(asker, first, Arc::clone(&bounds)));
        Ok(Self { bounds, _tasks: tasks })
    }

    /// The bounds so far. If a clock has drifted or jumped they have crossed, and are then as far apart as it has moved.
    pub fn reading(&self) -> Option<ClockReading> {
        let ClockReading { least_ms, most_ms } = (*self.bounds.lock())?;
        Some(ClockReading { least_ms: least_ms.min(most_ms), most_ms: least_ms.max(most_ms) })
    }
}

/// A question is the asker's time and room for ours, so an answer is no larger.
type Packet = [[u8; 8]; 2];

async fn tell(socket: UdpSocket) {
    let mut packet = Packet::default();
    loop {
        if let Ok((16, asker)) = socket.recv_from(packet.as_flattened_mut()).await {
            packet[1] = unix_ms().to_be_bytes();
            _ = socket.send_to(packet.as_flattened(), asker).await;
        }
    }
}

async fn ask(socket: UdpSocket, first: SocketAddr, bounds: Arc<Mutex<Option<ClockReading>>>) {
    loop {
        let mut packet = [unix_ms().to_be_bytes(), [0; 8]];
        _ = socket.send_to(packet.as_flattened(), first).await;
        if let Ok(Ok(16)) = timeout(ASK_EVERY, socket.recv(packet.as_flattened_mut())).await {
            let [asked_ms, theirs_ms] = packet.map(f64::from_be_bytes);
            let new = ClockReading { least_ms: asked_ms - theirs_ms, most_ms: unix_ms() - theirs_ms };
            let mut bounds = bounds.lock();
            let old = bounds.unwrap_or(new);
            *bounds =
                Some(ClockReading { least_ms: old.least_ms.max(new.least_ms), most_ms: old.most_ms.min(new.most_ms) });
        }
        sleep(ASK_EVERY).await;
    }
}

fn unix_ms() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1e3
}
