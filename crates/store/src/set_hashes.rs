//! The digests of very large slices, which are kept up to date on a thread of their own.
//!
//! Beyond 128,000 transactions a second every slice has a [`SetHash`], and adding one member takes as long as all else that
//! the store does for it. So the owner only notes the new members. Whoever wants the digest adds those that are still left.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use tidewire_transaction::{SetHash, Summary};

use crate::error::POISONED;

/// The thread is woken for so many members, which take it a millisecond at most.
const WAKES_AT: usize = 1024;
/// Whoever wants a digest may have to wait for the thread to add so many.
const STEP: usize = 128;
/// Slices that may wait for the thread. Any more wait until their digest is wanted, which is when they are sealed at the latest.
const QUEUED_MAX: usize = 64;

/// The set hash of one slice.
pub(crate) struct RunningHash {
    /// Locked before the next, and for as long as any member is in neither.
    hash: Mutex<SetHash>,
    unhashed: Mutex<Vec<[u8; 32]>>,
}

impl RunningHash {
    pub fn new(hash: SetHash, unhashed: Vec<[u8; 32]>) -> Arc<Self> {
        Arc::new(Self { hash: hash.into(), unhashed: unhashed.into() })
    }

    /// Notes new members.
    pub fn extend(self: &Arc<Self>, members: impl Iterator<Item = [u8; 32]>, thread: &mut HashingThread) {
        let mut unhashed = self.unhashed.lock().expect(POISONED);
        let before = unhashed.len();
        unhashed.extend(members);
        let is_due = unhashed.len() / WAKES_AT > before / WAKES_AT;
        drop(unhashed);
        if is_due {
            thread.catch_up(self.clone());
        }
    }

    pub fn summary(&self) -> Summary {
        self.catch_up();
        self.hash.lock().expect(POISONED).summary()
    }

    pub fn catch_up(&self) {
        while self.step() {}
    }

    fn step(&self) -> bool {
        let mut hash = self.hash.lock().expect(POISONED);
        let members = match &mut *self.unhashed.lock().expect(POISONED) {
            unhashed if unhashed.len() > STEP => unhashed.split_off(unhashed.len() - STEP),
            unhashed => std::mem::take(unhashed),
        };
        members.iter().for_each(|member| hash.add(member));
        !members.is_empty()
    }
}

/// It starts when it is first needed, and ends when this is dropped.
#[derive(Default)]
pub(crate) struct HashingThread(Option<SyncSender<Arc<RunningHash>>>);

impl HashingThread {
    /// No digest depends on this, so it may fail.
    pub fn catch_up(&mut self, hash: Arc<RunningHash>) {
        let start = || {
            let (queue, queued) = sync_channel::<Arc<RunningHash>>(QUEUED_MAX);
            let run = move || queued.iter().for_each(|hash| hash.catch_up());
            let _ = std::thread::Builder::new().name("store-hasher".into()).spawn(run);
            queue
        };
        let _ = self.0.get_or_insert_with(start).try_send(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_covers_every_member_wherever_the_thread_has_got_to() {
        let member = |number: u32| std::array::from_fn(|at| number.to_be_bytes()[at % 4]);
        let (mut expected, mut thread, mut members) = (SetHash::of([]), HashingThread::default(), (0..).map(member));
        let running = RunningHash::new(expected.clone(), Vec::new());
        for count in (1..3 * WAKES_AT).step_by(97) {
            let added = Vec::from_iter(members.by_ref().take(count));
            added.iter().for_each(|member| expected.add(member));
            running.extend(added.into_iter(), &mut thread);
            assert_eq!(running.summary(), expected.summary());
        }
    }
}
