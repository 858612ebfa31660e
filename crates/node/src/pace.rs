//! Keeps the relay's thread from waking for every packet.
//!
//! A busy node gets some 500 packets a second, and waking for one costs more than handling it: another processor is
//! interrupted, and every cache is cold. So the thread works in *beats*. When it runs out of work it naps until the next
//! beat, and the packets wait in their sockets. That costs a message half a beat. Clients and backlogs do not wait.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A listener passes a batch on at every fifth. Longer ones would save more, and delay payments: see `journal/decisions/flat-profile.md`.
const BEAT: Duration = Duration::from_millis(16);
/// With packets further apart than this, a nap would too often end with nothing to do, and only add a wake-up.
const USUAL_WAIT_MAX: Duration = Duration::from_micros(BEAT.as_micros() as u64 / 2);
/// A thread that works for longer in a beat has little time to spare.
const USUAL_WORK_MAX: Duration = Duration::from_millis(4);
/// How long the thread goes without naps after it has moved part of a backlog.
const HURRY_FOR: Duration = Duration::from_millis(50);

pub(crate) struct Pace {
    state: Mutex<State>,
    /// It gives the kernel a length of time. That of `std` gives a deadline, which is far off if the process is shown a later time.
    bell: Condvar,
}

struct State {
    woke_at: Instant,
    rested_at: Instant,
    /// How long the thread has lately had to wait for a packet, after any nap.
    usual_wait: Duration,
    /// How long it has lately worked at a stretch.
    usual_work: Duration,
    hurries_until: Instant,
    is_wanted: bool,
    is_alert: bool,
}

impl Pace {
    /// Makes a runtime of one thread keep a pace.
    pub fn set_on(runtime: &mut tokio::runtime::Builder) -> Arc<Self> {
        let now = Instant::now();
        let state = State {
            woke_at: now,
            rested_at: now,
            usual_wait: BEAT,
            usual_work: Duration::ZERO,
            hurries_until: now,
            is_wanted: false,
            is_alert: false,
        };
        let pace = Arc::new(Self { state: state.into(), bell: Condvar::new() });
        let (napping, waking) = (pace.clone(), pace.clone());
        runtime.on_thread_park(move || napping.nap()).on_thread_unpark(move || waking.wake());
        pace
    }

    /// Ends the nap, from another thread that has just left some work.
    pub fn interrupt(&self) {
        self.state.lock().is_wanted = true;
        self.bell.notify_one();
    }

    /// Skips the next few naps. A backlog moves only as fast as buffers are emptied, and a link that waits for another
    /// thread only as fast as that is heard from.
    pub fn hurry(&self) {
        self.state.lock().hurries_until = Instant::now() + HURRY_FOR;
    }

    /// While clients wait for what peers reply, it takes no naps at all.
    pub fn set_alert(&self, is_alert: bool) {
        self.state.lock().is_alert = is_alert;
    }

    /// How long its naps are, if it takes them and is idle most of the time.
    pub fn spare_nap(&self) -> Duration {
        let state = self.state.lock();
        if state.takes_naps(Instant::now()) && state.usual_work < USUAL_WORK_MAX { BEAT } else { Duration::ZERO }
    }

    fn nap(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.usual_work = (7 * state.usual_work + (now - state.woke_at).min(BEAT)) / 8;
        if state.takes_naps(now) {
            let rest = (state.woke_at + BEAT).saturating_duration_since(now);
            self.bell.wait_while_for(&mut state, |state| !state.is_wanted, rest);
        }
        (state.rested_at, state.is_wanted) = (Instant::now(), false);
    }

    fn wake(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let wait = (now - state.rested_at).min(2 * BEAT);
        (state.woke_at, state.usual_wait) = (now, (7 * state.usual_wait + wait) / 8);
    }
}

impl State {
    fn takes_naps(&self, now: Instant) -> bool {
        self.usual_wait < USUAL_WAIT_MAX && self.hurries_until <= now && !self.is_alert
    }
}
