//! How the machines wait for each other before a run.
//!
//! Each tells the first machine, over UDP, which [`Stage`] it has reached, and is told since when all have. A machine
//! learns nothing but that time, and does with it what its own command line says. The first machine answers throughout
//! the run, so one that comes late learns the same times.

use anyhow::{Context, Result};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::pin;
use std::time::{Duration, SystemTime};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::ports::bindable;
use crate::progress;

const TELL_EVERY: Duration = Duration::from_millis(100);
/// The first two ports are the clock's and the prober's.
const PORT_OFFSET: u16 = 2;

/// What the machines wait for, in order.
#[derive(Debug, Clone, Copy)]
pub(super) enum Stage {
    /// It is done with any earlier run, and can start its nodes. Listeners that started early would get most links.
    Present,
    /// Its [founder](super::founders) is ready, and has its links. Only a network that grows has this stage.
    Founded,
    /// Its nodes are ready, and have their links.
    Linked,
}

const STAGES: [&str; 3] = ["present", "founded", "linked"];

/// The run, the stage, the machine, and then whether it has reached that, or in an answer since when all have.
type Packet = [[u8; 8]; 4];

/// One machine's end of it.
pub(super) struct Barrier {
    socket: UdpSocket,
    first: SocketAddr,
    run: u64,
    machine: usize,
    patience: Duration,
    _task: JoinSet<()>,
}

/// The end of a wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Passage {
    /// When all had reached the stage, or the wait for them was given up, in milliseconds since 1970.
    pub at_ms: u64,
    /// Whether this machine had.
    pub was_ready: bool,
}

impl Barrier {
    /// The first of the `hosts` waits for the others for as long as `patience`, at each stage.
    pub async fn open(hosts: &[SocketAddr], machine: usize, run: u32, patience: Duration) -> Result<Self> {
        let (first, mut task) = (SocketAddr::new(hosts[0].ip(), hosts[0].port() + PORT_OFFSET), JoinSet::new());
        if machine == 0 {
            let socket = UdpSocket::bind(bindable(first)).await.with_context(|| format!("cannot listen at {first}"))?;
            task.spawn(count(socket, run.into(), hosts.len(), patience));
        }
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
        Ok(Self { socket, first, run: run.into(), machine, patience, _task: task })
    }

    /// Waits until all machines have reached a stage, as this one has once `reaching` is done.
    pub async fn pass(&self, stage: Stage, reaching: impl Future<Output = ()>) -> Passage {
        let (mut reaching, mut giving_up) = (pin!(reaching), pin!(sleep(2 * self.patience)));
        let (mut turns, mut answer, mut was_ready) = (interval(TELL_EVERY), Packet::default(), false);
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                () = &mut reaching, if !was_ready => was_ready = true,
                Ok(32) = self.socket.recv(answer.as_flattened_mut()) => {
                    let [run, passed, _, at_ms] = answer.map(u64::from_be_bytes);
                    if [run, passed] == [self.run, stage as u64] {
                        return Passage { at_ms, was_ready };
                    }
                }
                _ = turns.tick() => {
                    let news: Packet = [self.run, stage as u64, self.machine as u64, was_ready.into()].map(u64::to_be_bytes);
                    _ = self.socket.send_to(news.as_flattened(), self.first).await;
                }
                () = &mut giving_up => {
                    progress::say("The first machine does not answer, so this one goes on by itself");
                    return Passage { at_ms: unix_ms(), was_ready };
                }
            }
        }
    }
}

/// What the first machine knows of one stage.
struct Tally {
    awaited: Vec<usize>,
    first_heard_at: Option<Instant>,
    passed_at_ms: Option<u64>,
}

async fn count(socket: UdpSocket, run: u64, machines: usize, patience: Duration) {
    let mut tallies =
        STAGES.map(|_| Tally { awaited: (0..machines).collect(), first_heard_at: None, passed_at_ms: None });
    let mut packet = Packet::default();
    loop {
        let Ok((32, sender)) = socket.recv_from(packet.as_flattened_mut()).await else { continue };
        let [their_run, stage, machine, is_ready] = packet.map(u64::from_be_bytes);
        let Some(tally) = tallies.get_mut(stage as usize).filter(|_| their_run == run) else { continue };
        tally.awaited.retain(|&other| is_ready == 0 || other as u64 != machine);
        let waited = tally.first_heard_at.get_or_insert_with(Instant::now).elapsed();
        if tally.passed_at_ms.is_none() && (tally.awaited.is_empty() || waited >= patience) {
            tally.passed_at_ms = Some(unix_ms());
            let but = if tally.awaited.is_empty() { String::new() } else { format!(" but {:?}", tally.awaited) };
            progress::say(&format!("All machines{but} are {} after {waited:.1?}", STAGES[stage as usize]));
        }
        if let Some(at_ms) = tally.passed_at_ms {
            packet[3] = at_ms.to_be_bytes();
            _ = socket.send_to(packet.as_flattened(), sender).await;
        }
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::pending;

    async fn two_machines(runs: [u32; 2], patience: Duration) -> [Barrier; 2] {
        let free = UdpSocket::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap();
        let hosts = [SocketAddr::new(free.ip(), free.port() - PORT_OFFSET); 2];
        let open = async |machine: usize| Barrier::open(&hosts, machine, runs[machine], patience).await.unwrap();
        [open(0).await, open(1).await]
    }

    #[tokio::test]
    async fn all_pass_when_the_last_is_ready_and_one_that_asks_again_learns_the_same_time() {
        let ([first, second], began_ms) = (two_machines([1, 1], Duration::from_secs(60)).await, unix_ms());
        let slow = sleep(Duration::from_millis(500));
        let (one, other) = tokio::join!(first.pass(Stage::Linked, async {}), second.pass(Stage::Linked, slow));
        assert!(one == other && one.was_ready && one.at_ms >= began_ms + 500);
        assert_eq!(second.pass(Stage::Linked, async {}).await, one);
    }

    #[tokio::test]
    async fn a_machine_that_is_never_ready_holds_the_rest_only_so_long_and_knows_it() {
        let [first, second] = two_machines([1, 1], Duration::from_secs(2)).await;
        let (one, other) = tokio::join!(first.pass(Stage::Linked, async {}), second.pass(Stage::Linked, pending()));
        assert_eq!(other, Passage { at_ms: one.at_ms, was_ready: false });
    }

    #[tokio::test]
    async fn a_machine_of_another_run_does_not_count() {
        let ([first, second], began_ms) = (two_machines([2, 1], Duration::from_millis(500)).await, unix_ms());
        let (one, other) = tokio::join!(first.pass(Stage::Present, async {}), second.pass(Stage::Present, async {}));
        assert!(one.at_ms >= began_ms + 500 && other.at_ms >= began_ms + 1000);
    }
}
