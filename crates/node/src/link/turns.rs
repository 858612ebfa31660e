//! Fair shares of a thread's time, for links that want more of it than there is.
//!
//! A message can cost a microsecond or ten milliseconds, so taking turns message by message gives nearly all to whoever
//! sends the heaviest. This is self-clocked fair queueing instead: each link is charged the time that it has really cost,
//! and the next turn goes to the link that will have had the least once that turn is over. Nobody waits while there is
//! room, and no link is closed for what it costs.
//!
//! Anyone can make inbound links, so they have their own queue and their own room. However many they are, outbound
//! links keep theirs. A new link starts with no savings, so reconnecting gains nothing.
//!
//! A 120th of the thread would not carry one wallet's node at the peak. So what brings new transactions is refunded.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::oneshot;

/// The queues for one thread, or one pool of them.
#[derive(Clone)]
pub(crate) struct Turns {
    inbound: Arc<Queue>,
    outbound: Arc<Queue>,
}

struct Queue {
    room: usize,
    /// The longest that a turn takes, in nanoseconds. It is the most that a link can save up, and the most that one
    /// charge counts for, since anything longer means that the thread was not running.
    turn_max: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    taken: usize,
    /// The virtual time: what a link would have used by now if it had always been waiting.
    clock: u64,
    arrivals: u64,
    /// By the virtual time at which their turns would end. A link has a few here at most.
    waiting: BTreeMap<(u64, u64), (usize, oneshot::Sender<Turn>)>,
}

/// What one link has used, in nanoseconds of its queue's virtual time.
pub(crate) struct Account {
    queue: Arc<Queue>,
    used: AtomicU64,
}

/// Holds some of the room until it is dropped.
pub(crate) struct Turn {
    queue: Arc<Queue>,
    room: usize,
}

impl Turns {
    /// The turns of inbound links may take so much room at once, and so may those of outbound links.
    pub fn new(room: usize, turn_max: Duration) -> Self {
        let queue = || Arc::new(Queue { room, turn_max: turn_max.as_nanos() as u64, state: Mutex::default() });
        Self { inbound: queue(), outbound: queue() }
    }

    pub fn open_account(&self, is_outbound: bool) -> Account {
        let queue = if is_outbound { &self.outbound } else { &self.inbound };
        Account { used: queue.state.lock().clock.into(), queue: queue.clone() }
    }
}

impl Account {
    /// Waits for a turn that takes so much room, or all there is, and is expected to cost about so much.
    pub async fn take_turn(&self, room: usize, estimate: Duration) -> Turn {
        let room = room.min(self.queue.room);
        let granted = {
            let mut state = self.queue.state.lock();
            let least = state.clock.saturating_sub(self.queue.turn_max);
            let ends_at = self.used.fetch_max(least, Relaxed).max(least) + estimate.as_nanos() as u64;
            if state.waiting.is_empty() && state.taken + room <= self.queue.room {
                return self.queue.begin(&mut state, room, ends_at);
            }
            let (grant, granted) = oneshot::channel();
            state.arrivals += 1;
            let place = (ends_at, state.arrivals);
            state.waiting.retain(|_, (_, grant)| !grant.is_closed());
            state.waiting.insert(place, (room, grant));
            granted
        };
        self.queue.grant();
        granted.await.expect("whoever still waits is granted a turn")
    }

    pub fn charge(&self, time: Duration) {
        self.used.fetch_add((time.as_nanos() as u64).min(self.queue.turn_max), Relaxed);
    }

    /// No more of it can be saved up than of any other time.
    pub fn refund(&self, time: Duration) {
        let _ = self.used.fetch_update(Relaxed, Relaxed, |used| Some(used.saturating_sub(time.as_nanos() as u64)));
    }
}

impl Queue {
    /// Nobody overtakes the first in line, or a large turn would never find room.
    fn grant(self: &Arc<Self>) {
        let next = || {
            let state = &mut *self.state.lock();
            while state.waiting.first_entry().filter(|it| it.get().1.is_closed()).map(|it| it.remove()).is_some() {}
            let first = state.waiting.first_entry().filter(|it| state.taken + it.get().0 <= self.room)?;
            let ((ends_at, _), (room, grant)) = first.remove_entry();
            Some((self.begin(state, room, ends_at), grant))
        };
        while let Some((turn, grant)) = next() {
            let _ = grant.send(turn);
        }
    }

    fn begin(self: &Arc<Self>, state: &mut State, room: usize, ends_at: u64) -> Turn {
        (state.taken, state.clock) = (state.taken + room, state.clock.max(ends_at));
        Turn { queue: self.clone(), room }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.queue.state.lock().taken -= self.room;
        self.queue.grant();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use tokio::time::{sleep, timeout};

    const HEAVY: Duration = Duration::from_millis(10);
    const LIGHT: Duration = Duration::from_millis(1);
    const RUN: Duration = Duration::from_secs(100);

    async fn work(account: &Account, cost: Duration, estimate: Duration) {
        let _turn = account.take_turn(1, estimate).await;
        sleep(cost).await;
        account.charge(cost);
    }

    /// How much time a link with light turns gets beside nine with heavy ones.
    async fn share(is_outbound: bool, reconnects: bool, heavy_estimate: Duration) -> f64 {
        let turns = Turns::new(1, 2 * HEAVY);
        for turns in vec![turns.clone(); 9] {
            tokio::spawn(timeout(RUN, async move {
                let mut account = turns.open_account(false);
                loop {
                    work(&account, HEAVY, heavy_estimate).await;
                    account = if reconnects { turns.open_account(false) } else { account };
                }
            }));
        }
        let (account, mut count) = (turns.open_account(is_outbound), 0);
        let keep_busy = async {
            loop {
                work(&account, LIGHT, 4 * LIGHT).await;
                count += 1;
            }
        };
        let _: Result<(), _> = timeout(RUN, keep_busy).await;
        (count * LIGHT).div_duration_f64(RUN)
    }

    /// A link that is not in line when its turn ends lets one other by, so it can have one part in eleven at most.
    #[tokio::test(start_paused = true)]
    async fn heavy_turns_gain_no_more_time_by_hiding_their_cost_or_by_reconnecting() {
        for (reconnects, estimate) in [(false, HEAVY), (false, Duration::ZERO), (true, HEAVY)] {
            assert!(share(false, reconnects, estimate).await > 0.08);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_outbound_link_does_not_wait_for_inbound_ones() {
        assert!(share(true, false, HEAVY).await > 0.99);
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_whose_turns_are_refunded_does_not_wait_for_a_round_of_others() {
        let turns = Turns::new(1, 2 * HEAVY);
        for account in [(); 100].map(|()| turns.open_account(false)) {
            tokio::spawn(timeout(RUN, async move {
                loop {
                    work(&account, LIGHT, LIGHT).await;
                }
            }));
        }
        let (account, began) = (turns.open_account(false), tokio::time::Instant::now());
        for _ in 0..100 {
            work(&account, HEAVY, LIGHT).await;
            account.refund(2 * HEAVY);
        }
        assert!(began.elapsed() < 200 * HEAVY, "{:?}", began.elapsed());
    }

    #[tokio::test]
    async fn a_link_that_stops_waiting_holds_nobody_up() {
        let turns = Turns::new(2, HEAVY);
        let [first, gone, last] = [(); 3].map(|()| turns.open_account(false));
        let _held = first.take_turn(1, LIGHT).await;
        assert!(gone.take_turn(2, LIGHT).now_or_never().is_none());
        assert!(last.take_turn(1, HEAVY).now_or_never().is_some());
    }
}
