//! What the real network does, found by echoes between the machines' harnesses.
//!
//! Ten times a second each machine probes another, drawn at random, and so learns whether the round trips are those of the
//! scenario. If there is to be a partition it also probes one on the other side, and a long silence from there is the cut.
//! Every packet carries the earliest end of a silence that its sender knows of, so that soon all time the heal from there.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tidewire_scenario::fleet::Fleet;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::ports::bindable;

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// A run cannot pass if the way to some region takes less than this share of its round trip.
const SHARE_MIN: f64 = 0.8;

/// Probes and answers, until it is dropped.
pub(in crate::fleet) struct Prober {
    findings: Arc<Mutex<Findings>>,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct Findings {
    far_side: Option<FarSide>,
    /// On any machine.
    earliest_end: Option<Duration>,
    /// The answers since the last reading, and those of the whole run from each region.
    recent: RoundTrips,
    by_region: BTreeMap<&'static str, RoundTrips>,
}

/// Sums.
#[derive(Default)]
struct RoundTrips {
    count: u32,
    measured: Duration,
    intended: Duration,
}

/// Finds the cut in the answers from the other side of it.
struct FarSide {
    /// A shorter silence is a loss of packets, or a machine that is slow.
    silence_min: Duration,
    /// When the last probe that was answered had been sent.
    heard_at: Option<Duration>,
    silence: Option<Range<Duration>>,
}

impl Prober {
    pub async fn start(fleet: Fleet, machine: usize, hosts: &[SocketAddr], began_at: Instant) -> Result<Self> {
        let hosts: Vec<_> = hosts.iter().map(|host| SocketAddr::new(host.ip(), host.port() + 1)).collect();
        let socket = UdpSocket::bind(bindable(hosts[machine])).await;
        let socket = socket.with_context(|| format!("cannot listen at {}", hosts[machine]))?;
        let cut = fleet.real_partition();
        let side = |machine| cut.as_ref().map(|cut| cut.strikes(fleet.nodes_of(machine).start));
        let others: Vec<_> = (0..hosts.len()).filter(|&other| other != machine).collect();
        let far = others.iter().copied().filter(|&other| side(other) != side(machine)).collect();
        // A machine that has restarted cannot know since when it would have heard nothing.
        let heard_at = began_at.elapsed().is_zero().then_some(Duration::ZERO);
        let far_side = cut.map(|cut| FarSide { silence_min: (cut.until - cut.from) / 2, heard_at, silence: None });
        let (findings, mut task) = (Arc::new(Mutex::new(Findings { far_side, ..Findings::default() })), JoinSet::new());
        task.spawn(Echoes { socket, fleet, machine, hosts, others, far, began_at, findings: findings.clone() }.run());
        Ok(Self { findings, _task: task })
    }

    /// When this machine heard nothing from the other side, once that is over.
    pub fn silence(&self) -> Option<Range<Duration>> {
        self.findings.lock().far_side.as_ref()?.silence.clone()
    }

    /// When the first machine was joined again.
    pub fn cut_end(&self) -> Option<Duration> {
        self.findings.lock().earliest_end
    }

    /// How much longer than intended the round trips have been since this was last asked, as a mean.
    pub fn take_excess_ms(&self) -> Option<f32> {
        let RoundTrips { count, measured, intended } = std::mem::take(&mut self.findings.lock().recent);
        (count > 0).then(|| 1e3 * (measured.as_secs_f32() - intended.as_secs_f32()) / count as f32)
    }

    /// Names each region that was nearer than the scenario has it.
    pub fn shortcuts(&self) -> Vec<String> {
        let findings = self.findings.lock();
        let short = findings.by_region.iter().filter(|(_, it)| it.measured < it.intended.mul_f64(SHARE_MIN));
        let complaint = |(region, &RoundTrips { count, measured, intended })| {
            format!("its round trip to {region} was {:.0?}, and should be {:?}", measured / count, intended / count)
        };
        short.map(complaint).collect()
    }
}

struct Echoes {
    socket: UdpSocket,
    fleet: Fleet,
    machine: usize,
    hosts: Vec<SocketAddr>,
    others: Vec<usize>,
    /// Those on the other side of the partition, in ascending order.
    far: Vec<usize>,
    began_at: Instant,
    findings: Arc<Mutex<Findings>>,
}

/// The run's start, the machine that is asked, when it was asked, and the earliest end. Its own number tells a machine
/// that it has a question. Times are in microseconds.
type Packet = [[u8; 8]; 4];
const NO_END: u64 = u64::MAX;

impl Echoes {
    async fn run(self) {
        let (mut turns, mut packet) = (interval_at(self.began_at, PROBE_EVERY), Packet::default());
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                _ = turns.tick() => {
                    let drawn = [&self.others, &self.far].map(|machines| machines.choose(&mut rand::rng()));
                    for &asked in drawn.into_iter().flatten() {
                        self.send(asked, self.began_at.elapsed(), self.hosts[asked]).await;
                    }
                }
                Ok((32, sender)) = self.socket.recv_from(packet.as_flattened_mut()) => self.receive(packet, sender).await,
            }
        }
    }

    async fn send(&self, asked: usize, asked_at: Duration, to: SocketAddr) {
        let end = self.findings.lock().earliest_end.map_or(NO_END, |end| end.as_micros() as u64);
        let packet: Packet =
            [self.fleet.epoch_ms, asked as u64, asked_at.as_micros() as u64, end].map(u64::to_be_bytes);
        _ = self.socket.send_to(packet.as_flattened(), to).await;
    }

    async fn receive(&self, packet: Packet, sender: SocketAddr) {
        let [epoch_ms, asked, asked_at, end] = packet.map(u64::from_be_bytes);
        let (asked, asked_at) = (asked as usize, Duration::from_micros(asked_at));
        if epoch_ms != self.fleet.epoch_ms || asked >= self.hosts.len() {
            return;
        }
        self.findings.lock().learn_end((end != NO_END).then(|| Duration::from_micros(end)));
        if asked == self.machine {
            return self.send(asked, asked_at, sender).await;
        }
        let findings = &mut *self.findings.lock();
        let (measured, intended) =
            (self.began_at.elapsed().saturating_sub(asked_at), self.fleet.round_trip(self.machine, asked));
        let of_region = self.fleet.region_of(asked).map(|region| findings.by_region.entry(region).or_default());
        for sums in of_region.into_iter().chain([&mut findings.recent]) {
            *sums = RoundTrips {
                count: sums.count + 1,
                measured: sums.measured + measured,
                intended: sums.intended + intended,
            };
        }
        let far_side = findings.far_side.as_mut().filter(|_| self.far.binary_search(&asked).is_ok());
        let end = far_side.and_then(|far_side| far_side.answered(asked_at));
        findings.learn_end(end);
    }
}

impl Findings {
    fn learn_end(&mut self, end: Option<Duration>) {
        self.earliest_end = self.earliest_end.into_iter().chain(end).min();
    }
}

impl FarSide {
    /// Takes in the answer to a probe that was sent at this time, and returns the end of the silence if that is known.
    ///
    /// The end is put at the probe before, which got none. Answers from far machines may come after later ones from near.
    fn answered(&mut self, asked_at: Duration) -> Option<Duration> {
        match self.heard_at.filter(|&heard_at| heard_at + self.silence_min <= asked_at) {
            Some(heard_at) => {
                let end = asked_at.saturating_sub(PROBE_EVERY).max(heard_at);
                self.silence = Some(heard_at..self.silence.as_ref().map_or(end, |known| known.end.min(end)));
            }
            None if self.silence.is_none() => self.heard_at = self.heard_at.max(Some(asked_at)),
            None => {}
        }
        self.silence.as_ref().map(|silence| silence.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cut_is_the_long_silence_in_whatever_order_the_answers_come() {
        let silence = |heard_at, answers: &[u64]| {
            let mut far_side = FarSide { silence_min: Duration::from_secs(5), heard_at, silence: None };
            answers.iter().for_each(|&ms| _ = far_side.answered(Duration::from_millis(ms)));
            far_side.silence.map(|it| it.start.as_millis()..it.end.as_millis())
        };
        let from_the_start = Some(Duration::ZERO);
        assert_eq!(silence(from_the_start, &[100, 3000, 2900, 7000]), None);
        assert_eq!(silence(from_the_start, &[3000, 2900, 13_200, 13_000, 13_300, 30_000]), Some(3000..12_900));
        assert_eq!(silence(from_the_start, &[10_000]), Some(0..9900));
        assert_eq!(silence(None, &[10_000, 10_100]), None);
    }
}
