//! The operator's word on peers, from the settings and through the API. The driver hands it to the protocol.
//!
//! As in Bitcoin Core, bans are kept across a restart, and a peer that is pinned at run time is not: the settings are
//! the place for that.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tidewire_protocol::{Address, BanTarget, PeerAddress, Policy};
use tracing::warn;

use crate::{Config, StartError, second_copy, small_file};

pub(crate) const BANS_FILE: &str = "bans.txt";
/// Each is a link beyond the node's slots, and is looked at in every tick.
const PINS_MAX: usize = 64;
/// The whole file is written at each change: 80 kB at most.
const BANS_MAX: usize = 1024;
/// The two clocks are not read at the same moment, and they drift. A ban's end is moved only by more than this.
const BAN_SLACK_MS: u64 = 2000;
/// Damage to more bytes than this hardly ever leaves each of them a digit.
const ROTTEN_BYTES_MAX: usize = 4;

pub(crate) struct Peering {
    lists: Mutex<Lists>,
    /// Held while the file is written, so that an older list cannot overwrite a newer.
    ban_file: Mutex<PathBuf>,
}

#[derive(Default)]
struct Lists {
    seeds: Vec<PeerAddress>,
    /// The pins of the settings, when those were last read.
    configured: Vec<PeerAddress>,
    pins: BTreeMap<Address, Pin>,
    /// When each ends, in milliseconds since 1970. One that has stays until its room is needed, as the clock may be wrong.
    bans: BTreeMap<BanTarget, u64>,
    /// When those of this run were made, and for how long. That holds whatever the clock showed.
    terms: BTreeMap<BanTarget, (Instant, Duration)>,
    /// The time by which they were last judged.
    unix_ms: u64,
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
    /// A file of bans that cannot be read, and has no copy, keeps the node from starting, rather than let in whom it was to keep out.
    pub fn load(config: &Config) -> Result<Self, StartError> {
        let path = config.data_dir.join(BANS_FILE);
        let bans = load_bans(&path).map_err(|error| StartError::Bans(path.clone(), error))?;
        let peering = Self { lists: Mutex::new(Lists { bans, ..Lists::default() }), ban_file: Mutex::new(path) };
        peering.configure(config)?;
        Ok(peering)
    }

    /// Whether a node could start with the pins of these settings.
    pub fn check(config: &Config) -> Result<(), TooMany> {
        Self { lists: Mutex::default(), ban_file: Mutex::default() }.configure(config)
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

    /// For so long from now, which is thought to be this time.
    pub fn ban(&self, target: BanTarget, now_ms: u64, duration: Duration) -> Result<(), TooMany> {
        let Lists { bans, terms, unix_ms, .. } = &mut *self.change();
        if bans.len() >= BANS_MAX && !bans.contains_key(&target) {
            let first = bans.iter().min_by_key(|(_, until_ms)| **until_ms);
            let (&ended, _) = first.filter(|(_, until_ms)| **until_ms <= *unix_ms).ok_or(TooMany::Bans)?;
            bans.remove(&ended);
            terms.remove(&ended);
        }
        bans.insert(target, now_ms.saturating_add(duration.as_millis() as u64));
        terms.insert(target, (Instant::now(), duration));
        Ok(())
    }

    /// Peers bear out this time, so the bans of this run end when their terms do by that. Returns whether any has moved.
    pub fn confirm_time(&self, unix_ms: u64) -> bool {
        let (Lists { bans, terms, is_changed, .. }, now) = (&mut *self.lock(), Instant::now());
        let mut has_moved = false;
        terms.retain(|target, &mut (made_at, duration)| {
            let end_ms = (unix_ms + duration.as_millis() as u64).saturating_sub((now - made_at).as_millis() as u64);
            if let Some(until_ms) = bans.get_mut(target).filter(|until_ms| until_ms.abs_diff(end_ms) > BAN_SLACK_MS) {
                (*until_ms, has_moved) = (end_ms, true);
            }
            end_ms > unix_ms
        });
        *is_changed |= has_moved;
        has_moved
    }

    /// Returns whether it was banned.
    pub fn unban(&self, target: BanTarget) -> bool {
        let mut lists = self.change();
        lists.terms.remove(&target);
        lists.bans.remove(&target).is_some_and(|until_ms| until_ms > lists.unix_ms)
    }

    pub fn bans(&self) -> BTreeMap<BanTarget, u64> {
        self.lock().bans_in_force().collect()
    }

    /// Waits for the disk.
    pub fn save_bans(&self) -> io::Result<()> {
        let path = self.ban_file.lock().expect("panics abort");
        let text = text_of(&self.lock().bans);
        if second_copy::of(&path).is_some_and(|copy| are_bans_damaged(&text, &copy)) {
            // Else a crash between the two would pass for damage.
            second_copy::discard(&path);
        }
        small_file::replace(&path, &text).inspect(|()| second_copy::keep(&path, &text))
    }

    /// The policy, if it has changed since the last call, or the bans that are in force have.
    pub fn take_update(&self, unix_ms: u64) -> Option<Policy> {
        let mut lists = self.lock();
        let count = lists.bans_in_force().count();
        lists.unix_ms = unix_ms;
        (std::mem::take(&mut lists.is_changed) || lists.bans_in_force().count() != count).then(|| Policy {
            seeds: lists.seeds.clone(),
            pinned: lists.pinned(),
            banned: lists.bans_in_force().map(|(target, _)| target).collect(),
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
    fn bans_in_force(&self) -> impl Iterator<Item = (BanTarget, u64)> {
        self.bans.iter().map(|(&target, &until_ms)| (target, until_ms)).filter(|&(_, until_ms)| until_ms > self.unix_ms)
    }

    fn pinned(&self) -> Vec<PeerAddress> {
        self.pins.values().map(|pin| pin.peer.clone()).collect()
    }
}

/// Nothing tells damage from a slip in an edit. So a bad file yields all that it still says, besides the copy's bans, and
/// is left for the operator to see until the next change.
fn load_bans(path: &Path) -> io::Result<BTreeMap<BanTarget, u64>> {
    let (mut legible, earlier) = (Vec::new(), second_copy::of(path).unwrap_or_default());
    let is_damaged = |text: &str, copy: &str| {
        if let Err(error) = parse_bans(text) {
            warn!(path = %path.display(), "{error}");
        }
        legible.extend(text.lines().filter_map(parse_ban));
        are_bans_damaged(text, copy)
    };
    let text = second_copy::read(path, is_damaged)?.unwrap_or_default();
    let mut bans = parse_bans(&text)?;
    for (target, _) in earlier.lines().filter_map(parse_ban).filter(|(target, _)| !bans.contains_key(target)) {
        warn!(path = %path.display(), "the ban of {target} is no longer in the file, and so is lifted");
    }
    second_copy::keep(path, &text);
    for (target, until_ms) in legible {
        bans.entry(target).and_modify(|known_ms| *known_ms = until_ms.max(*known_ms)).or_insert(until_ms);
    }
    Ok(bans)
}

/// Whether it is malformed, or is what rot or a cut within a line would leave of its copy. An edit that looks the same
/// adds its bans, and lifts none.
pub(crate) fn are_bans_damaged(text: &str, copy: &str) -> bool {
    let differing = text.bytes().zip(copy.bytes()).filter(|(one, other)| one != other).count();
    let has_rotted = text.len() == copy.len() && (1..=ROTTEN_BYTES_MAX).contains(&differing);
    let is_cut = text.len() < copy.len() && differing == 0 && !text.is_empty() && !text.ends_with('\n');
    // Earlier releases kept the copy in their own spelling.
    parse_bans(text).ok().is_none_or(|bans| (has_rotted || is_cut) && parse_bans(copy).ok() != Some(bans))
}

fn parse_bans(text: &str) -> io::Result<BTreeMap<BanTarget, u64>> {
    let flaw = |number: usize| io::Error::other(format!("line {number} is not like `192.0.2.0/24 1800000000000`"));
    (1..).zip(text.lines()).map(|(number, line)| parse_ban(line).ok_or_else(|| flaw(number))).collect()
}

fn parse_ban(line: &str) -> Option<(BanTarget, u64)> {
    line.split_once(' ').and_then(|(target, until_ms)| target.parse().ok().zip(until_ms.parse().ok()))
}

fn text_of(bans: &BTreeMap<BanTarget, u64>) -> String {
    bans.iter().map(|(target, until_ms)| format!("{target} {until_ms}\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_without_a_key_never_takes_the_place_of_one_with() {
        let peering = Peering { lists: Mutex::default(), ban_file: Mutex::default() };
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
        let peering = Peering { lists: Mutex::default(), ban_file: Mutex::default() };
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
    fn a_full_list_makes_room_by_the_one_ban_that_ended_first() {
        let peering = Peering { lists: Mutex::default(), ban_file: Mutex::default() };
        let target = |number: u64| format!("10.0.{}.{}", number / 256, number % 256).parse().unwrap();
        (0..BANS_MAX as u64).for_each(|number| peering.ban(target(number), 1000 + number, Duration::ZERO).unwrap());
        assert!(peering.ban(target(5000), 9000, Duration::ZERO).is_err());

        // The clock is far ahead for a moment.
        peering.take_update(8000);
        peering.ban(target(5000), 9000, Duration::ZERO).unwrap();
        peering.take_update(1000);
        assert_eq!(peering.bans().len(), BANS_MAX);
    }
}
