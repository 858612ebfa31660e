//! What every machine may use while it handles an event.

use foldhash::fast::FixedState;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use std::collections::VecDeque;
use std::time::Duration;

use crate::upload_cap::UploadCap;
use crate::{Config, Counters, Instant, LinkId, Message, Output, Salt};

/// Peers choose the keys of these tables, so each is hashed under a secret from the node's seed.
pub(crate) type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

/// The time, the settings, the dice and the way out.
pub(crate) struct Context {
    pub now: Instant,
    pub config: Config,
    pub random: ChaCha12Rng,
    pub counters: Counters,
    pub outputs: VecDeque<Output>,
    pub upload_cap: UploadCap,
}

/// A peer did what no correct peer does, and its link must go.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Violation(pub &'static str);

impl Context {
    pub fn new(config: Config, seed: [u8; 32], now: Instant) -> Self {
        let (counters, outputs) = Default::default();
        let upload_cap = UploadCap::new(config.max_upload, now);
        Self { upload_cap, now, config, random: ChaCha12Rng::from_seed(seed), counters, outputs }
    }

    pub fn output(&mut self, output: Output) {
        self.upload_cap.spend(|| match &output {
            Output::Send { message, .. } => message.encoded_size(),
            Output::Serve { parcel, .. } => parcel.entries.iter().map(|entry| entry.size as usize).sum(),
            _ => 0,
        });
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, link: LinkId, message: Message) {
        self.output(Output::Send { link, message });
    }

    pub fn new_salt(&mut self) -> Salt {
        Salt(self.random.random())
    }

    pub fn new_hasher(&mut self) -> FixedState {
        FixedState::with_seed(self.random.random())
    }

    /// A moment between half and one and a half times `mean` from now, so that nodes do not act in step.
    pub fn after_about(&mut self, mean: Duration) -> Instant {
        self.now + mean.mul_f64(self.random.random_range(0.5..1.5))
    }
}
