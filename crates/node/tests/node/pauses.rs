//! Noticing that a crowded machine has paused a node, which rightly denies nothing until it has caught up again.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tidewire_node::{Config, Interceptor};
use tidewire_protocol::{Input, Now, Output};

use crate::harness::TestNode;

/// What a node counts as one, and the time that it gets to catch up.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const RECOVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pauses(Vec<Arc<Mutex<Pulse>>>);

struct Pulse {
    last_input_at: Instant,
    resumed_at: Instant,
}

struct Watcher(Arc<Mutex<Pulse>>, VecDeque<Output>);

impl Pauses {
    /// Starts a node that is watched. With a seed it only dials.
    pub fn start(&mut self, seed: Option<&TestNode>, adjust: impl FnOnce(&mut Config)) -> TestNode {
        let pulse = Arc::new(Mutex::new(Pulse { last_input_at: Instant::now(), resumed_at: Instant::now() }));
        self.0.push(pulse.clone());
        TestNode::start_behind(Some(Box::new(Watcher(pulse, VecDeque::new()))), |config| {
            if let Some(seed) = seed {
                (config.seeds, config.listen) = (vec![seed.node.listen_address().unwrap().into()], None);
            }
            adjust(config);
        })
    }

    /// Whether one of those has been paused since shortly before this time.
    pub fn bear_on(&self, time: Instant) -> bool {
        let mut pulses = self.0.iter().map(|pulse| pulse.lock().unwrap());
        pulses.any(|pulse| pulse.last_input_at.elapsed() > PAUSE_MIN || pulse.resumed_at + RECOVERY > time)
    }
}

impl Interceptor for Watcher {
    fn handle(&mut self, _: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>) {
        let (mut pulse, now) = (self.0.lock().unwrap(), Instant::now());
        if now - std::mem::replace(&mut pulse.last_input_at, now) > PAUSE_MIN {
            pulse.resumed_at = now;
        }
        drop(pulse);
        self.1.extend(protocol(input));
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.1.pop_front()
    }
}
