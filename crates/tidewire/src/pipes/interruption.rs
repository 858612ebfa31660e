//! A signal ends a command that submits as it does any program, but only once that has named what was under way.

use anyhow::Result;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tidewire_client::TransactionId;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::process;

/// Output that nobody reads holds the end up for no longer.
const GRACE: Duration = Duration::from_secs(3);
/// And standard error for no longer after that.
const LAST_WORDS_MAX: Duration = Duration::from_secs(1);

/// The IDs that may spread, by the numbers of their lines, until their answers have left the process.
#[derive(Clone)]
pub struct Unprinted {
    ids: Arc<Mutex<BTreeMap<u64, TransactionId>>>,
    is_by_line: bool,
}

impl Unprinted {
    pub(super) fn new(is_by_line: bool) -> Self {
        Self { ids: Arc::default(), is_by_line }
    }

    /// Returns the one whose place it takes.
    pub fn insert(&self, number: u64, id: TransactionId) -> Option<TransactionId> {
        self.ids.lock().expect("no holder panics").insert(number, id)
    }

    pub(super) fn forget_up_to(&self, number: u64) {
        let mut ids = self.ids.lock().expect("no holder panics");
        *ids = ids.split_off(&(number + 1));
    }

    pub(super) fn name_all(&self) {
        let ids = std::mem::take(&mut *self.ids.lock().expect("no holder panics"));
        for (number, id) in ids {
            let whose = if self.is_by_line { format!("line {number}: its") } else { "the".into() };
            crate::tell(format_args!("error: {whose} answer may not have been printed, and {id} may still spread"));
        }
    }
}

pub struct Interruption {
    caught: watch::Receiver<Option<SignalKind>>,
    runtime: Handle,
}

impl Interruption {
    /// Watches for SIGINT, SIGTERM and SIGHUP. `last_words` is called if the grace runs out.
    pub(super) fn watch<F>(runtime: &Runtime, last_words: F) -> Result<Self>
    where
        F: FnOnce() + Clone + Send + 'static,
    {
        let (_context, (catch, caught)) = (runtime.enter(), watch::channel(None));
        for kind in [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()]
            .into_iter()
            .filter(|&kind| !process::is_ignored(kind.as_raw_value()))
        {
            let (mut signals, catch, last_words) = (signal(kind)?, catch.clone(), last_words.clone());
            runtime.spawn(async move {
                if signals.recv().await.is_some() {
                    // The runtime's own thread may be the one that cannot write.
                    std::thread::spawn(move || {
                        std::thread::sleep(GRACE);
                        last_words();
                        die_of(kind);
                    });
                    std::thread::spawn(move || {
                        std::thread::sleep(GRACE + LAST_WORDS_MAX);
                        die_of(kind);
                    });
                    catch.send_replace(Some(kind));
                }
            });
        }
        process::leave_signals_to_the_command();
        Ok(Self { caught, runtime: runtime.handle().clone() })
    }

    /// It is ready once a signal has come.
    pub fn arrival(&self) -> impl Future<Output = ()> + use<> {
        let mut caught = self.caught.clone();
        async move { _ = caught.wait_for(Option::is_some).await }
    }

    pub fn has_come(&self) -> bool {
        self.caught.borrow().is_some()
    }

    /// Blocks until this is ready, unless a signal comes first.
    pub fn unless_first<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                output = work => Some(output),
                () = self.arrival() => None,
            }
        })
    }

    /// If a signal has come. A mere exit status would let a shell's loop go on with its next payment.
    pub fn end_process(&self) {
        self.caught.borrow().into_iter().for_each(die_of);
    }
}

fn die_of(signal: SignalKind) {
    process::die_of(signal.as_raw_value());
}
