//! How far this machine's clock is from the first machine's, which every machine compares its own with.
//!
//! The other clock was read between the sending of a question and the coming of its answer. That bounds the difference
//! on both sides, whatever the network's delays, and each exchange narrows the bounds. Where the network is meant to add a
//! round trip, each way is taken to have half of it, or far machines could never be known to agree.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tidewire_scenario::fleet::ClockReading;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::ports::bindable;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// Tells the time and asks it, until it is dropped.
pub(super) struct Comparer {
    bounds: Arc<Mutex<Option<ClockReading>>>,
    _tasks: JoinSet<()>,
}

impl Comparer {
    pub async fn start(own: SocketAddr, first: SocketAddr, round_trip: Duration) -> Result<Self> {
        let teller = UdpSocket::bind(bindable(own)).await.with_context(|| format!("cannot listen at {own}"))?;
        let asker = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        let (bounds, mut tasks) = (Arc::default(), JoinSet::new());
        tasks.spawn(tell(teller));
        tasks.spawn(ask(asker, first, round_trip.as_secs_f64() * 1e3 / 2.0, Arc::clone(&bounds)));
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

/// Questions and answers are not paired off, or one late answer would make all the rest seem late.
async fn ask(socket: UdpSocket, first: SocketAddr, way_ms: f64, bounds: Arc<Mutex<Option<ClockReading>>>) {
    let (mut turns, mut answer) = (interval(ASK_EVERY), Packet::default());
    turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = turns.tick() => {
                _ = socket.send_to([unix_ms().to_be_bytes(), [0; 8]].as_flattened(), first).await;
            }
            Ok(16) = socket.recv(answer.as_flattened_mut()) => {
                let [asked_ms, theirs_ms] = answer.map(f64::from_be_bytes);
                let new = ClockReading { least_ms: asked_ms + way_ms - theirs_ms, most_ms: unix_ms() - way_ms - theirs_ms };
                narrow(&mut bounds.lock(), new);
            }
        }
    }
}

fn narrow(bounds: &mut Option<ClockReading>, new: ClockReading) {
    let old = bounds.unwrap_or(new);
    *bounds = Some(ClockReading { least_ms: old.least_ms.max(new.least_ms), most_ms: old.most_ms.min(new.most_ms) });
}

fn unix_ms() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_answer_that_comes_late_does_not_hold_up_the_next() {
        let first = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let comparer =
            Comparer::start("127.0.0.1:0".parse().unwrap(), first.local_addr().unwrap(), Duration::ZERO).await.unwrap();
        let mut questions = [Packet::default(); 3];
        let (_, asker) = first.recv_from(questions[0].as_flattened_mut()).await.unwrap();
        first.recv(questions[1].as_flattened_mut()).await.unwrap();
        for [asked, _] in &questions[..2] {
            first.send_to([*asked, 0_f64.to_be_bytes()].as_flattened(), asker).await.unwrap();
        }
        first.recv(questions[2].as_flattened_mut()).await.unwrap();
        tokio::task::yield_now().await;
        let asked_ms = f64::from_be_bytes(questions[1][0]);
        assert_eq!(comparer.reading().map(|it| it.least_ms), Some(asked_ms));
    }
}
