//! What a peer is known by when it is back, perhaps with a new key.
//!
//! A listener has its address. For a node that only dials there is the *pseudonym*: it keeps one secret with its pool, and
//! gives each address that it dials another hash of it. So no listener can pass for it at another, nor can two tell by that
//! that they have the same dialler. Copies of one folder share that secret, so two that are seen at once are known by their keys alone.
//!
//! A load balancer gives several listeners one address. So a listener also says when it started, and the name and age of its
//! folder:
//!
//! 1. Two that were running at the same time are not one, even if they were cloned from one disk.
//! 2. Otherwise, the same name is the same listener.
//! 3. Another name is another listener, if that folder was there already when the first last answered.
//! 4. A newer folder may as well be the first's after a wipe, and only the first can say that it has lost what it showed.
//!    It is taken for that, unless the address has been seen to lead to several.
//!
//! All of that gives way to the [place](super::place) in which a peer says that it runs, where that decides.
//!
//! Only whoever answers at the address can lie about these, and it could as well stay away, or show nothing.

use sha2::{Digest, Sha256};
use std::fmt;
use std::net::IpAddr;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::wire::{Folder, Place, Pseudonym};
use crate::{Address, Instant, NodeKey, SliceRange};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Identity {
    /// A node may have a new one at each start.
    pub key: NodeKey,
    /// Where it has been dialled, on this link or another.
    pub dialled: Option<Address>,
    /// What it calls itself when it dials this node.
    pub pseudonym: Option<Pseudonym>,
    /// Another has been seen to do so at the same time.
    is_cloned: bool,
    /// Unless the node has restarted since.
    pub run: Option<Run>,
    pub listener: Listener,
    /// Where it runs, as it says when it is dialled, and when it dials.
    pub place_dialled: Option<Place>,
    pub place_dialling: Option<Place>,
}

/// A time by both clocks. The steady one stands still while a machine is suspended, and the other may be stepped.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Moment {
    pub instant: Instant,
    pub slice: Slice,
}

impl Moment {
    pub fn back_to(self, instant: Instant) -> Self {
        let slices = ((self.instant - instant).as_millis() as u64).div_ceil(Slice::MS);
        Self { instant, slice: Slice(self.slice.0.saturating_sub(slices)) }
    }

    /// The most that a peer's clock can have counted since, or zero if that was no earlier. No two go at quite the same rate.
    fn since(self, earlier: Self) -> Duration {
        let by_wall_clock = Duration::from_millis(self.slice.start_ms().saturating_sub(earlier.slice.start_ms()));
        let between = (self.instant - earlier.instant).max(by_wall_clock);
        between + between / 100
    }
}

/// When a link with a peer came up, and for how long the peer says that it had been running by then.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Run {
    linked: Moment,
    uptime: Duration,
}

impl Run {
    /// Whether the later peer was running when the earlier linked.
    fn overlaps(self, other: Self) -> bool {
        let (earlier, later) = if self.linked.instant <= other.linked.instant { (self, other) } else { (other, self) };
        later.uptime > later.linked.since(earlier.linked)
    }
}

/// What tells a listener from others at its address. As text it is `@name@slice@is_shared`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Listener {
    name: Name,
    /// When it gave that, and how old its folder was then. Without these, the folder may be of any age.
    age: Option<(Moment, Duration)>,
    /// The latest at which it was surely running.
    alive: Moment,
    /// Its address has been seen to lead to another too.
    is_shared: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Name {
    /// It comes before any answer, so such a peer can neither leave a debt nor settle one.
    #[default]
    Awaited,
    Given(u64),
}

impl Listener {
    /// Whether the two have different folders, each of which was there while the other was alive.
    fn was_beside(self, other: Self) -> bool {
        let was_there =
            |one: Self, then: Moment| one.age.is_none_or(|(given, age): (Moment, Duration)| age >= given.since(then));
        self.name != other.name && was_there(self, other.alive) && was_there(other, self.alive)
    }

    fn is_other_than(self, other: Self) -> bool {
        ![self.name, other.name].contains(&Name::Awaited)
            && self.name != other.name
            && (self.is_shared || other.is_shared || self.was_beside(other))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut parts = text.splitn(3, '@');
        let name = match parts.next()? {
            // A saved debt may be of a peer that gave none.
            "-" => Name::Given(0),
            hex => Name::Given(u64::from_str_radix(hex, 16).ok()?),
        };
        let slice = parts.next()?.parse().ok().map(Slice).filter(|&slice| slice <= SliceRange::END_MAX)?;
        Some(Self { name, age: None, alive: Moment { slice, ..Moment::default() }, is_shared: parts.next()? == "1" })
    }
}

impl fmt::Display for Listener {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.name {
            Name::Awaited => return Ok(()),
            Name::Given(name) => write!(out, "@{name:x}")?,
        }
        write!(out, "@{}@{}", self.alive.slice.0, u8::from(self.is_shared))
    }
}

impl Identity {
    pub fn new(key: NodeKey, dialled: Option<Address>, pseudonym: Option<Pseudonym>) -> Self {
        Self { key, dialled, pseudonym, ..Self::default() }
    }

    pub fn is(&self, other: &Self) -> bool {
        let has_same_pseudonym = || self.own_pseudonym().is_some_and(|it| Some(it) == other.own_pseudonym());
        self.key == other.key
            || self.has_address_of(other) && !self.is_other_listener_than(other)
            || Place::are_same(self.place_dialling, other.place_dialling, true).unwrap_or_else(has_same_pseudonym)
    }

    /// Its pseudonym, unless that is another's too.
    pub fn own_pseudonym(&self) -> Option<Pseudonym> {
        self.pseudonym.filter(|_| !self.is_cloned)
    }

    /// Whether it was still running after another with its pseudonym had linked. A restart cannot look like that.
    pub fn is_clone_of(&self, later: &Self) -> bool {
        let was_beside = |(own, other): (Run, Run)| {
            (own.linked.instant..self.listener.alive.instant).contains(&other.linked.instant)
        };
        self.pseudonym.is_some()
            && self.pseudonym == later.pseudonym
            && self.key != later.key
            && self.run.zip(later.run).is_some_and(was_beside)
    }

    /// It is from now on known by its key alone.
    pub fn note_clone(&mut self) {
        self.is_cloned = true;
    }

    fn has_address_of(&self, other: &Self) -> bool {
        self.dialled.is_some() && self.dialled == other.dialled
    }

    fn is_other_listener_than(&self, other: &Self) -> bool {
        let has_overlapped = self.run.zip(other.run).is_some_and(|(one, other)| one.overlaps(other));
        let is_other = || has_overlapped || self.listener.is_other_than(other.listener);
        let have_same_folder = self.listener.name == other.listener.name;
        Place::are_same(self.place_dialled, other.place_dialled, have_same_folder)
            .map_or_else(is_other, |is_same| !is_same)
    }

    /// A link with it has come up.
    pub fn link(&mut self, now: Moment) {
        self.run = Some(Run { linked: now, uptime: Duration::ZERO });
        self.listener = Listener { alive: now, ..Listener::default() };
    }

    /// It is from the node's last run, and the steady clock has begun anew.
    pub fn recall(&mut self, now: Instant) {
        (self.run, self.listener.age, self.listener.alive.instant) = (None, None, now);
    }

    pub fn note_uptime(&mut self, uptime: Duration) {
        self.run.iter_mut().for_each(|run| run.uptime = uptime);
    }

    pub fn note_alive(&mut self, then: Moment) {
        self.listener.alive = then;
    }

    /// Takes the first folder that a link brings. Returns whether this was that.
    pub fn note_folder(&mut self, now: Moment, Folder { name, age_s }: Folder) -> bool {
        let is_first = self.listener.name == Name::Awaited;
        if is_first {
            (self.listener.name, self.listener.age) = (Name::Given(name), Some((now, Duration::from_secs(age_s))));
        }
        is_first
    }

    /// Tells all that have its address whether one of them is another listener.
    pub fn note_if_shared<'a>(&self, all: impl Iterator<Item = &'a mut Self>) {
        let there: Vec<_> = all.filter(|it| self.has_address_of(it)).collect();
        let is_shared = there.iter().any(|it| it.key != self.key && self.is_other_listener_than(it));
        there.into_iter().for_each(|it| it.listener.is_shared |= is_shared);
    }

    /// Each of two links to one peer learns where the other has dialled it.
    pub fn share_address(&mut self, twin: &mut Self) {
        self.dialled = self.dialled.take().or_else(|| twin.dialled.clone());
        twin.dialled = twin.dialled.take().or_else(|| self.dialled.clone());
        self.place_dialled = self.place_dialled.or(twin.place_dialled);
    }

    /// Takes the first pseudonym that a link brings. Returns whether this was that.
    pub fn name(&mut self, pseudonym: Pseudonym, ip: Option<IpAddr>) -> bool {
        let is_first = self.pseudonym.is_none();
        // Machines that were cloned from one disk share their secret, and must not pass for each other.
        self.pseudonym.get_or_insert_with(|| derive(&pseudonym.0, &ip.map_or_else(String::new, |ip| ip.to_string())));
        is_first
    }
}

pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    /// For a pool that has none yet. It tells nothing of the seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Sha256::new().chain_update(b"tidewire pool secret").chain_update(seed).finalize().into())
    }

    /// For a folder that has none yet. No address is empty, so it is no pseudonym.
    pub fn folder_name(&self) -> u64 {
        u128::from_le_bytes(derive(&self.0, "").0) as u64
    }

    pub fn pseudonym_at(&self, listener: &Address) -> Pseudonym {
        derive(&self.0, &listener.to_string())
    }
}

fn derive(secret: &[u8], place: &str) -> Pseudonym {
    let digest = Sha256::new().chain_update(secret).chain_update(place).finalize();
    Pseudonym(std::array::from_fn(|at| digest[at]))
}
