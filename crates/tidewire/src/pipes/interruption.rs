//! A signal ends `submit` as it does any program, but only once that has named what was under way.

use anyhow::Result;
use std::time::Duration;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// Output that nobody reads holds the end up for no longer.
const GRACE: Duration = Duration::from_secs(3);

pub(super) struct Interruption {
    caught: watch::Receiver<Option<SignalKind>>,
    runtime: Handle,
}

impl Interruption {
    /// With it comes a future that is ready once SIGINT or SIGTERM has come.
    pub fn watch(runtime: &Runtime) -> Result<(Self, impl Future<Output = ()> + use<>)> {
        let (_context, (catch, caught)) = (runtime.enter(), watch::channel(None));
        for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
            let (mut signals, catch) = (signal(kind)?, catch.clone());
            runtime.spawn(async move {
                if signals.recv().await.is_some() {
                    // The runtime's own thread may be the one that cannot write.
                    std::thread::spawn(move || {
                        std::thread::sleep(GRACE);
                        die_of(kind);
                    });
                    catch.send_replace(Some(kind));
                }
            });
        }
        let interruption = Self { caught, runtime: runtime.handle().clone() };
        let arrival = interruption.arrival();
        Ok((interruption, arrival))
    }

    fn arrival(&self) -> impl Future<Output = ()> + use<> {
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
    let _ = signal_hook::low_level::emulate_default_handler(signal.as_raw_value());
}
