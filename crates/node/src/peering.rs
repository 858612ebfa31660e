//! The operator's word on peers, from the settings and through the API. The driver hands it to the protocol.
//!
//! As in Bitcoin Core, bans are kept across a restart, and a peer that is pinned at run time is not: the settings are
//! the place for that.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tidewire_protocol::{Address, BanTarget, PeerAddress, Policy};
use tracing::warn;

use crate::state::ban_file::{self, Bans};
use crate::{Config, StartError};

/// Each is a link beyond the node's slots, and is looked at in every tick.
const PINS_MAX: usize = 64;
/// The whole file is written at each change: 80 kB at most.
const BANS_MAX: usize = 1024;
/// How often the time that the bans have left is saved. A crash lengthens them by no more.
const COUNTDOWN_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Peering {
    lists: Mutex<Lists>,
    /// Held while the bans are written, so that an older list cannot overwrite a newer.
    data_dir: Mutex<PathBuf>,
}

#[derive(Default)]
struct Lists {
    seeds: Vec<PeerAddress>,
    /// The pins of the settings, when those were last read.
    configured: Vec<PeerAddress>,
    pins: BTreeMap<Address, Pin>,
    /// When each began to be counted down, and from how much. No wall clock has a say, since any may be wrong.
    bans: BTreeMap<BanTarget, (Instant, Duration)>,
    /// When the file is to be written next, unless it is known to have no ban.
    save_at: Option<Instant>,
    /// Whether the protocol has yet to hear of them.
    is_changed: bool,
}

struct Pin {
    peer: PeerAddress,
    is_from_settings: bool,
}

/// A list has no room for more.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum TooMany {
    #[error("at most {PINS_MAX} peers can be pinned")]
    Pins,
    #[error("there can be at most {BANS_MAX} bans; lift some, or ban whole subnets")]
    Bans,
}

impl Peering {
    /// If both copies of the bans are damaged the node does not start, rather than let in whom it was to keep out.
    pub fn load(config: &Config, now_ms: u64) -> Result<Self, StartError> {
        let failure = |error| StartError::Bans(config.data_dir.join(ban_file::NAME), error);
        let (bans, now) = (ban_file::load(&config.data_dir, now_ms).map_err(failure)?, Instant::now());
        let save_at = (!bans.is_empty()).then(|| now + COUNTDOWN_INTERVAL);
        let bans = bans.into_iter().map(|(target, left)| (target, (now, left))).collect();
        let lists = Mutex::new(Lists { bans, save_at, ..Lists::default() });
        let peering = Self { lists, data_dir: Mutex::new(config.data_dir.clone()) };
        peering.configure(config)?;
        Ok(peering)
    }

    /// Whether a node could start with the pins of these settings.
    pub fn check(config: &Config) -> Result<(), TooMany> {
        Self { lists: Mutex::default(), data_dir: Mutex::default() }.configure(config)
    }

    /// Takes the seeds and pins of the settings, in place of their earlier ones. On an error nothing has changed.
    pub fn configure(&self, config: &Config) -> Result<(), TooMany> {
        let mut lists = self.change();
        let added = lists.pins.values().filter(|pin| !pin.is_from_settings).map(|pin| (&pin.peer, false));
        let all = added.chain(config.pinned.iter().map(|peer| (peer, true)));
        let pin = |(peer, is_from_settings): (&PeerAddress, _)| Pin { peer: peer.clone(), is_from_settings };
        let mut all: Vec<_> = all.map(pin).collect();
        // Of those with one address the last stands: one with a key if there is any, and then the operator's later word.
        let is_news = |pin: &Pin| pin.is_from_settings && !lists.configured.contains(&pin.peer);
        all.sort_by_key(|pin| (pin.peer.key.is_some(), is_news(pin), !pin.is_from_settings));
        let pins: BTreeMap<_, _> = all.into_iter().map(|pin| (pin.peer.address.clone(), pin)).collect();
        if pins.len() > PINS_MAX {
            return Err(TooMany::Pins);
        }
        (lists.seeds, lists.configured, lists.pins) = (config.seeds.clone(), config.pinned.clone(), pins);
        Ok(())
    }

    /// One without a key keeps the key that its address is pinned with.
    pub fn pin(&self, mut peer: PeerAddress) -> Result<(), TooMany> {
        let pins = &mut self.change().pins;
        if pins.len() >= PINS_MAX && !pins.contains_key(&peer.address) {
            return Err(TooMany::Pins);
        }
        peer.key = peer.key.or(pins.get(&peer.address).and_then(|pin| pin.peer.key));
        pins.insert(peer.address.clone(), Pin { peer, is_from_settings: false });
        Ok(())
    }

    /// Returns whether it was pinned.
    pub fn unpin(&self, address: &Address) -> bool {
        self.change().pins.remove(address).is_some()
    }

    pub fn pinned(&self) -> Vec<PeerAddress> {
        self.lock().pinned()
    }

    /// For so much of the node's running time.
    pub fn ban(&self, target: BanTarget, duration: Duration) -> Result<(), TooMany> {
        let (mut lists, now) = (self.change(), Instant::now());
        lists.end_bans();
        if lists.bans.len() >= BANS_MAX && !lists.bans.contains_key(&target) {
            return Err(TooMany::Bans);
        }
        lists.bans.insert(target, (now, duration));
        lists.save_at = Some(now + COUNTDOWN_INTERVAL);
        Ok(())
    }

    /// Returns whether it was banned.
    pub fn unban(&self, target: BanTarget) -> bool {
        let mut lists = self.change();
        lists.end_bans();
        lists.bans.remove(&target).is_some()
    }

    pub fn bans(&self) -> Bans {
        let mut lists = self.lock();
        lists.end_bans();
        lists.bans.iter().map(|(&target, &(from, term))| (target, term.saturating_sub(from.elapsed()))).collect()
    }

    /// Waits for the disk.
    pub fn save_bans(&self) -> io::Result<()> {
        let (data_dir, bans) = (self.data_dir.lock().expect("panics abort"), self.bans());
        ban_file::save(&data_dir, &bans)?;
        let mut lists = self.lock();
        if bans.is_empty() && lists.bans.is_empty() {
            lists.save_at = None;
        }
        Ok(())
    }

    /// Saves in the background how long the bans have left, if that is due.
    pub fn save_if_due(self: &Arc<Self>) {
        let now = Instant::now();
        if let Some(save_at) = self.lock().save_at.as_mut().filter(|save_at| now >= **save_at) {
            *save_at = now + COUNTDOWN_INTERVAL;
            drop(self.save_in_background());
        }
    }

    /// Saves for the last time.
    pub async fn close(self: &Arc<Self>) {
        if self.lock().save_at.is_some() {
            let _ = self.save_in_background().await;
        }
    }

    fn save_in_background(self: &Arc<Self>) -> tokio::task::JoinHandle<()> {
        let peering = self.clone();
        let save = move || peering.save_bans().unwrap_or_else(|error| warn!("cannot save the bans: {error}"));
        tokio::task::spawn_blocking(save)
    }

    /// The policy, if it has changed since the last call.
    pub fn take_update(&self) -> Option<Policy> {
        let mut lists = self.lock();
        lists.end_bans();
        std::mem::take(&mut lists.is_changed).then(|| Policy {
            seeds: lists.seeds.clone(),
            pinned: lists.pinned(),
            banned: lists.bans.keys().copied().collect(),
        })
    }

    fn change(&self) -> MutexGuard<'_, Lists> {
        let mut lists = self.lock();
        lists.is_changed = true;
        lists
    }

    fn lock(&self) -> MutexGuard<'_, Lists> {
        self.lists.lock().expect("panics abort")
    }
}

impl Lists {
    fn end_bans(&mut self) {
        let (now, count) = (Instant::now(), self.bans.len());
        self.bans.retain(|_, (from, term)| now - *from < *term);
        if self.bans.len() < count {
            (self.is_changed, self.save_at) = (true, Some(now));
        }
    }

    fn pinned(&self) -> Vec<PeerAddress> {
        self.pins.values().map(|pin| pin.peer.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::path::Path;

    #[test]
    fn a_pin_without_a_key_never_takes_the_place_of_one_with() {
        let peering = Peering { lists: Mutex::default(), data_dir: Mutex::default() };
        let [keyed, bare]: [PeerAddress; 2] =
            [format!("{}@192.0.2.1:7400", "5a".repeat(32)), "192.0.2.1:7400".into()].map(|it| it.parse().unwrap());
        peering.pin(keyed.clone()).unwrap();
        for pinned in [vec![bare.clone()], vec![keyed.clone(), bare]] {
            peering.configure(&Config { pinned, ..Config::local(Path::new("")) }).unwrap();
            assert!(peering.pinned() == [keyed.clone()]);
        }
    }

    #[test]
    fn of_two_keys_for_an_address_the_one_that_was_given_later_stands() {
        let peering = Peering { lists: Mutex::default(), data_dir: Mutex::default() };
        let [old, new, newest]: [PeerAddress; 3] =
            ["11", "22", "33"].map(|it| format!("{}@192.0.2.1:7400", it.repeat(32)).parse().unwrap());
        let reload = |pin: &PeerAddress| {
            peering.configure(&Config { pinned: vec![pin.clone()], ..Config::local(Path::new("")) }).unwrap();
            peering.pinned().remove(0)
        };
        reload(&old);
        peering.pin("192.0.2.1:7400".parse().unwrap()).unwrap();
        assert!(peering.pinned() == [old.clone()]);
        peering.pin(new.clone()).unwrap();
        assert!(reload(&old) == new);
        assert!(reload(&newest) == newest);
    }

    #[test]
    fn a_full_list_has_room_only_once_a_ban_has_ended() {
        let peering = Peering { lists: Mutex::default(), data_dir: Mutex::default() };
        let target = |number: usize| format!("10.0.{}.{}", number / 256, number % 256).parse().unwrap();
        (0..BANS_MAX).for_each(|number| peering.ban(target(number), Duration::MAX).unwrap());
        assert!(peering.ban(target(5000), Duration::MAX).is_err());
        peering.ban(target(7), Duration::ZERO).unwrap();
        peering.ban(target(5000), Duration::MAX).unwrap();
        assert_eq!(peering.bans().len(), BANS_MAX);
    }
}
