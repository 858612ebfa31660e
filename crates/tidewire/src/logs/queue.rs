//! The records that wait for the log's own thread. A pipe, a file or the journal may take no writes for hours, and only
//! that thread waits for them.
//!
//! Whoever logs still waits a moment for its record, so that a sound log has it before anything that follows, even a kill.

use std::collections::VecDeque;
use std::io;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Beyond this the oldest are dropped and counted, since the last say why a node has ended. It holds about 8,000 lines.
const BYTES_MAX: usize = 1 << 20;
/// What those who log wait in all, until that is [renewed](Queue::renew_patience).
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    records: VecDeque<Vec<u8>>,
    bytes: usize,
    is_writing: bool,
    dropped: u64,
    waited: Duration,
}

impl Queue {
    pub fn push(&self, record: &[u8]) {
        let mut state = self.state();
        while state.bytes + record.len() > BYTES_MAX && state.pop().is_some() {
            state.dropped += 1;
        }
        state.bytes += record.len();
        state.records.push_back(record.to_vec());
        let (began, patience) = (Instant::now(), PATIENCE.saturating_sub(state.waited));
        drop(state);
        self.changed.notify_all();
        if !patience.is_zero() {
            self.is_written_within(patience);
            self.state().waited += began.elapsed();
        }
    }

    /// The work of the log's thread. A record that cannot be written, as on a full disk, counts as dropped.
    pub fn serve(&self, mut write: impl FnMut(&[u8]) -> io::Result<()>) -> ! {
        let mut state = self.state();
        loop {
            let Some(record) = state.pop() else {
                self.changed.notify_all();
                state = self.changed.wait(state).expect("no holder panics");
                continue;
            };
            state.is_writing = true;
            drop(state);
            let outcome = write(&record);
            state = self.state();
            state.is_writing = false;
            state.dropped += u64::from(outcome.is_err());
        }
    }

    /// Waits until nothing is left to write.
    pub fn is_written_within(&self, time: Duration) -> bool {
        let is_behind = |state: &mut State| state.is_writing || !state.records.is_empty();
        !self.changed.wait_timeout_while(self.state(), time, is_behind).expect("no holder panics").1.timed_out()
    }

    pub fn take_dropped(&self) -> u64 {
        std::mem::take(&mut self.state().dropped)
    }

    pub fn renew_patience(&self) {
        self.state().waited = Duration::ZERO;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn pop(&mut self) -> Option<Vec<u8>> {
        self.records.pop_front().inspect(|record| self.bytes -= record.len())
    }
}

/// `tracing_subscriber` gives each line in one call.
impl io::Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, mpsc};

    #[test]
    fn a_log_that_returns_gets_the_newest_records_in_order_and_the_rest_are_counted() {
        let (queue, (sender, written)) = (Arc::new(Queue::default()), mpsc::channel());
        (0..100).for_each(|number| queue.push(&vec![number; BYTES_MAX / 10]));
        assert!(!queue.is_written_within(Duration::ZERO));
        let served = queue.clone();
        std::thread::spawn(move || served.serve(|record| sender.send(record[0]).map_err(io::Error::other)));
        assert!(queue.is_written_within(Duration::from_secs(60)));
        assert_eq!((queue.take_dropped(), Vec::from_iter(written.try_iter())), (90, Vec::from_iter(90..100)));
    }
}
