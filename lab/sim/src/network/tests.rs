//! Two stacks with nothing on top.

use super::*;
use crate::Machines;
use crate::world::instant;
use tidewire_scenario::{Plan, Scenario};

/// Node 0 listens, and node 1 is a millisecond away.
fn world(more: &str) -> World {
    let network = "network.nodes = 2\nnetwork.listening = 0.5\nnetwork.latency = 'local'";
    let text = format!("warm_up = '0s'\nload.rate = 0\n{network}\n{more}");
    World::new(Plan::new(Scenario::parse(&text, &[]).unwrap(), 1), Machines::default())
}

struct Pair<'w> {
    stacks: [Stack<'w, u32>; 2],
    is_reading: [bool; 2],
    /// The millisecond of the scenario, the node, and what it read.
    log: Vec<(u64, usize, String)>,
}

impl<'w> Pair<'w> {
    fn dialling(world: &'w World) -> Self {
        let mut pair = Self { stacks: [0, 1].map(|node| Stack::new(world, node)), is_reading: [true; 2], log: vec![] };
        pair.stacks[0].is_listening = true;
        pair.run_until(0);
        pair.stacks[1].dial(world.listeners[0].clone());
        pair
    }

    /// With the dialler's name for the link.
    fn linked(world: &'w World) -> (Self, LinkId) {
        let mut pair = Self::dialling(world);
        pair.run_until(100);
        let link = *pair.stacks[1].sockets.keys().next().unwrap();
        (pair, link)
    }

    fn send(&mut self, link: LinkId, message: u32, size: usize, is_body_batch: bool) {
        self.stacks[1].write(link, message, size, is_body_batch);
        self.stacks[1].flush();
    }

    /// Returns what was read meanwhile.
    fn run_until(&mut self, milliseconds: u64) -> Vec<(u64, usize, String)> {
        let (end, mut now) = (instant(Duration::from_millis(milliseconds)), self.stacks[0].now);
        loop {
            for node in [0, 1] {
                self.stacks[node].advance(now);
                while let Some(news) = self.is_reading[node].then(|| self.stacks[node].read()).flatten() {
                    let what = match news {
                        News::Frame(_, messages, _) => format!("{messages:?}"),
                        News::Input(Input::Receiving(_)) => continue,
                        News::Input(input) => format!("{input:?}").split('(').next().unwrap().into(),
                    };
                    self.log.push(((now - instant(Duration::ZERO)).as_millis() as u64, node, what));
                }
                for (at, packet) in std::mem::take(&mut self.stacks[node].departed) {
                    self.stacks[1 - node].expect(at, packet);
                }
            }
            if now == end {
                return std::mem::take(&mut self.log);
            }
            now = self.stacks.iter().filter_map(Stack::deadline).fold(end, Ord::min);
        }
    }
}

fn line(milliseconds: u64, node: usize, what: &str) -> (u64, usize, String) {
    (milliseconds, node, what.into())
}

#[test]
fn a_link_takes_two_round_trips_and_a_frame_18_bytes() {
    let world = world("");
    assert_eq!(Pair::dialling(&world).run_until(100), [line(4, 1, "Connected"), line(5, 0, "Connected")]);

    let (mut pair, link) = Pair::linked(&world);
    pair.stacks[1].write(link, 1, 10, false);
    pair.send(link, 2, 20, false);
    pair.stacks[1].close(link);
    assert_eq!(pair.run_until(200), [line(101, 0, "[1, 2]"), line(101, 0, "Closed")]);
    assert_eq!(pair.stacks[0].traffic, Traffic { received: 34 + 66 + 18 + 10 + 20, sent: 98 });
}

#[test]
fn a_partition_hangs_dials_stalls_streams_and_loses_closes() {
    let cut_at_once = world("fault = [{ kind = 'partition', lasting = '5s' }]");
    assert_eq!(Pair::dialling(&cut_at_once).run_until(9000), [line(2500, 1, "DialFailed")]);

    let world = world("fault = [{ kind = 'partition', at = '1s', lasting = '1s' }]");
    let (mut pair, link) = Pair::linked(&world);
    pair.run_until(1000);
    pair.send(link, 7, 10, false);
    assert_eq!(pair.run_until(9000), [line(1000 + 202 + 404 + 808 + 1, 0, "[7]")]);

    let (mut pair, link) = Pair::linked(&world);
    pair.run_until(1000);
    pair.stacks[0].close(other_end(link));
    assert_eq!(pair.run_until(3000), []);
    pair.send(link, 7, 10, false);
    assert_eq!(pair.run_until(9000), [line(3002, 1, "Closed")]);
}

#[test]
fn a_reader_that_is_paused_or_capped_holds_the_sender_back() {
    let world = world("network.listener_mbit = 8");
    let (mut pair, link) = Pair::linked(&world);
    pair.is_reading[0] = false;
    (0..100).for_each(|body_batch| pair.send(link, body_batch, 50_000, true));
    assert!(pair.run_until(10_000).len() < 10, "only what fits the buffers counts as served");

    pair.is_reading[0] = true;
    let log = pair.run_until(20_000);
    let (last_at, _, last) = log.last().unwrap();
    assert_eq!(last, "[99]");
    assert!((14_800..15_100).contains(last_at), "5 MB at 1 MB/s ended at {last_at}");
}

/// The millisecond at which the last thing was read.
fn last_read(pair: &mut Pair, until: u64) -> u64 {
    pair.run_until(until).last().unwrap().0
}

#[test]
fn a_window_starts_small_doubles_each_round_trip_and_closes_again_when_idle() {
    // The round trip is 100 ms.
    let world = world("fault = [{ kind = 'long-paths', at = '1s', lasting = '59s', degree = 0.098 }]");
    let (mut pair, link) = Pair::linked(&world);
    let mut time_to_send = |from: u64| {
        pair.run_until(from);
        (0..8).for_each(|body_batch| pair.send(link, body_batch, 50_000, false));
        last_read(&mut pair, from + 700) - from
    };
    let [cold, warm, cooled] = [2000, 2700, 9000].map(&mut time_to_send);
    // 14.5 kB, doubled four times, add up to 449 kB. The first time, the receiver's buffer has to grow too.
    assert_eq!((cold, warm, cooled), (550, 150, 450));
}

#[test]
fn a_path_that_grows_shorter_reorders_nothing() {
    let world = world("fault = [{ kind = 'long-paths', at = '1s', lasting = '1s', degree = 0.6 }]");
    let (mut pair, link) = Pair::linked(&world);
    let mut log = Vec::new();
    for at in [1000, 1900, 2100, 2300] {
        log.extend(pair.run_until(at));
        pair.send(link, at as u32, 10, false);
    }
    log.extend(pair.run_until(3000));
    assert_eq!(
        log,
        [line(1301, 0, "[1000]"), line(2201, 0, "[1900]"), line(2201, 0, "[2100]"), line(2301, 0, "[2300]")]
    );
}

#[test]
fn losses_slow_a_stream_about_as_they_slow_reno_and_reorder_nothing() {
    let world = world("network.loss = 0.01\nfault = [{ kind = 'long-paths', lasting = '60s', degree = 0.098 }]");
    let mut pair = Pair::dialling(&world);
    pair.run_until(2400);
    let link = *pair.stacks[1].sockets.keys().next().unwrap();
    (0..100).for_each(|body_batch| pair.send(link, body_batch, 50_000, false));
    let log = pair.run_until(60_000);
    assert!(log.iter().map(|(.., what)| what.clone()).eq((0..100).map(|body_batch| format!("[{body_batch}]"))));
    // Mathis's formula gives 1.22 packets over the root of the loss for each round trip: 28 s.
    let took = log[99].0 - 2400;
    assert!((20_000..45_000).contains(&took), "{took}");
}
