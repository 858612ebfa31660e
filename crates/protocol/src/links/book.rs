//! The listeners that a node knows of.
//!
//! Addresses cost nothing to invent and little to rent, but netgroups are dear. So nothing here counts addresses:
//!
//! - A source is a netgroup too, and has a quota of untried entries. Beyond it, it displaces only its own.
//! - A draw gives each netgroup one chance, however many entries it has and however often they were repeated.
//! - Anyone can dial in and introduce himself. Such entries are dialled only when there is nothing else.
//! - Hearsay is never passed on, so an invented address travels no further than its inventor can send it.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::bans::Bans;
use crate::context::Context;
use crate::io::{Remembered, Trust};
use crate::types::address::Netgroup;
use crate::wire::ADDRESSES_MAX;
use crate::{Address, Instant};

/// Room for nearly all of Kestrel's listeners, in 0.8 MB. Once a book has them all, repeating some gains nothing.
const ENTRIES_MAX: usize = 16_384;
/// The untried entries that one source may have: two answers of a listener's or, if that is more, a sixth of the book.
/// With less, the book of a node that has only eight peers to ask would stop growing.
const HEARD_PER_SOURCE_MIN: usize = 2 * ADDRESSES_MAX;
const HEARD_PER_SOURCE_ONE_IN: usize = 6;
const INTRODUCED_PER_SOURCE_MAX: usize = 4;
/// Further addresses that answer in a netgroup stay on their source's quota.
const REACHED_PER_NETGROUP_MAX: usize = 4;
/// Until it has reached this many, a node has little but introductions to pass on. From then on they are one in eight.
const REACHED_WHEN_MATURE: usize = 256;
const INTRODUCED_ONE_IN: usize = 8;
/// A node has heard of so many within a few hours, if there are so many.
const HEARD_WHEN_BROAD: usize = 1024;
/// The pause after a first failure, which doubles up to the cap.
const PAUSE_MIN: Duration = Duration::from_millis(250);
pub(super) const PAUSE_MAX: Duration = Duration::from_secs(4);
/// For an address that would have been forgotten, if the node had all its links.
const PAUSE_WHEN_HOPELESS: Duration = Duration::from_secs(60);
/// After a breach of the protocol: about a minute at the least.
const PAUSE_IN_DISGRACE: Duration = Duration::from_secs(120);
/// For so long an address that has failed waits behind those that have failed less.
const FAILURES_COUNT_FOR: Duration = Duration::from_secs(60);
/// The failures in a row after which an address that does not answer is forgotten.
const UNTRIED_FAILURES_MAX: u8 = 3;
const REACHED_FAILURES_MAX: u8 = 64;

#[derive(Default)]
pub(super) struct Book {
    /// In order of netgroup, and then of address.
    entries: Vec<Entry>,
    bans: Bans,
    /// The entries that each seed's name has stood for.
    named: BTreeMap<Address, BTreeSet<Address>>,
}

struct Entry {
    address: Address,
    netgroup: Netgroup,
    source: Netgroup,
    trust: Trust,
    /// The operator named it. It is never forgotten, and may share its netgroup.
    is_seed: bool,
    /// It was a seed, and goes when it is given back.
    is_withdrawn: bool,
    /// It is neither dialled nor passed on. The answer is kept, since every draw asks it of every entry.
    is_banned: bool,
    /// The dialer has it, and will give it back.
    is_out: bool,
    /// The last dial found no sound listener.
    is_silent: bool,
    /// Dials in a row that gave no link.
    failures: u8,
    not_before: Instant,
}

const _: () = assert!(size_of::<Entry>() == 48);

/// What a dial showed of an address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finding {
    Sound,
    /// It gave no link, though it may another time.
    Unwelcoming,
    Silent,
    /// It is silent, and the node lacks links. If it was ever reached, it may be beyond a partition.
    Missed,
    /// It is silent, but so is everyone: the fault may be this node's.
    Unreachable,
    Misbehaving,
    /// It has other settings. Either end's may be about to change, or be a mistake, so that is no reason to forget it.
    Foreign,
    /// The same while the node is new or has no outbound link. It may be among the first to have changed, and those alone
    /// hold what they accept.
    Estranged,
}

impl Book {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// How many netgroups have an address that is free to be dialled, with no reason to doubt it.
    pub fn promising(&self) -> usize {
        self.netgroups().filter(|(_, entries)| entries.iter().any(Entry::is_promising)).count()
    }

    /// Whether a draw from it is no better than one from what a single listener names.
    pub fn is_small(&self) -> bool {
        self.entries.iter().filter(|entry| entry.trust != Trust::Introduced).count() < HEARD_WHEN_BROAD
    }

    pub fn has_heard_of(&self, netgroup: Netgroup) -> bool {
        self.within(netgroup).any(|entry| entry.trust != Trust::Introduced)
    }

    pub fn is_seed(&self, address: &Address) -> bool {
        self.get(address).is_some_and(|entry| entry.is_seed)
    }

    /// Whether it is a seed, or one that a seed's name stands for, and there are at most so many seeds.
    pub fn is_among_few_seeds(&self, address: &Address, most: usize) -> bool {
        (self.is_seed(address) || self.named.values().any(|it| it.contains(address))) && self.seeds().count() <= most
    }

    pub fn seeds(&self) -> impl Iterator<Item = &Address> {
        self.entries.iter().map(|it| &it.address).filter(|it| self.is_seed(it))
    }

    pub fn failures(&self, address: &Address) -> u8 {
        self.get(address).map_or(0, |entry| entry.failures)
    }

    /// Seeds find room in a full book, up to half as many as that holds.
    pub fn add_seed(&mut self, address: Address) {
        let at = self.find(&address).or_else(|at| {
            let has_room = self.entries.iter().filter(|entry| entry.is_seed).count() < ENTRIES_MAX / 2;
            has_room.then(|| self.insert(at, address.netgroup(), Trust::Heard, address)).ok_or(())
        });
        if let Ok(at) = at {
            (self.entries[at].is_seed, self.entries[at].is_withdrawn) = (true, false);
        }
    }

    /// Forgets a seed, as soon as the dialer has given it back. One that is kept becomes a listener like any other.
    pub fn remove_seed(&mut self, address: &Address, is_kept: bool) {
        match self.find(address) {
            Ok(at) if self.entries[at].is_out => {
                (self.entries[at].is_seed, self.entries[at].is_withdrawn) = (false, !is_kept);
            }
            Ok(at) => _ = self.entries.remove(at),
            Err(_) => {}
        }
    }

    /// The same for the addresses of a seed's name, but for those that another seed has too. Returns those that go.
    pub fn remove_from_seed(&mut self, name: &Address, are_kept: bool) -> BTreeSet<Address> {
        let mut gone = self.named.remove(name).filter(|_| !are_kept).unwrap_or_default();
        gone.retain(|address| !self.is_seed(address) && self.named.values().all(|others| !others.contains(address)));
        gone.iter().for_each(|address| self.remove_seed(address, false));
        gone
    }

    pub fn is_withdrawn(&self, address: &Address) -> bool {
        self.get(address).is_some_and(|entry| entry.is_withdrawn)
    }

    /// Takes the addresses of a seed's name. They have its quota and no privilege, or whoever answers for the name
    /// could fill every slot from one netgroup.
    pub fn add_from_seed(&mut self, random: &mut impl Rng, name: &Address, addresses: impl Iterator<Item = Address>) {
        let (mut named, addresses) = (self.named.remove(name).unwrap_or_default(), Vec::from_iter(addresses));
        self.add(random, name.netgroup(), Trust::Heard, addresses.iter().cloned());
        named.extend(addresses);
        named.retain(|address| self.find(address).map(|at| self.entries[at].is_withdrawn = false).is_ok());
        self.named.insert(name.clone(), named);
    }

    pub fn is_banned(&self, address: &Address) -> bool {
        self.bans.has_address(address)
    }

    pub fn set_bans(&mut self, bans: Bans) {
        self.entries.iter_mut().for_each(|entry| entry.is_banned = bans.has_address(&entry.address));
        self.bans = bans;
    }

    pub fn end_pauses(&mut self, now: Instant) {
        self.entries.iter_mut().for_each(|entry| entry.not_before = entry.not_before.min(now));
    }

    /// Takes what a source says. Returns whether any of it was news.
    pub fn add(
        &mut self,
        random: &mut impl Rng,
        source: Netgroup,
        trust: Trust,
        addresses: impl IntoIterator<Item = Address>,
    ) -> bool {
        let is_alike = |entry: &Entry| entry.source == source && entry.trust == trust && !entry.is_seed;
        let quota = match trust {
            Trust::Introduced => INTRODUCED_PER_SOURCE_MAX,
            _ => HEARD_PER_SOURCE_MIN.max(self.len() / HEARD_PER_SOURCE_ONE_IN),
        };
        let (mut used, mut has_news) = (self.entries.iter().filter(|entry| is_alike(entry)).count(), false);
        for address in addresses {
            let known = self.get(&address);
            if known.is_some_and(|entry| entry.trust >= trust) {
                continue;
            }
            if used >= quota {
                let own = (0..self.len()).filter(|&at| is_alike(&self.entries[at]) && !self.entries[at].is_out);
                let Some(at) = own.choose(random) else { break };
                self.entries.remove(at);
            } else if known.is_some() || self.make_room(random) {
                used += 1;
            } else {
                break;
            }
            match self.find(&address) {
                Ok(at) => (self.entries[at].source, self.entries[at].trust) = (source, trust),
                Err(at) => _ = self.insert(at, source, trust, address),
            }
            has_news = true;
        }
        has_news
    }

    /// Takes an entry from before a restart.
    pub fn recall(&mut self, Remembered { address, trust, source, .. }: Remembered) {
        match self.find(&address) {
            Ok(at) => self.entries[at].trust = trust.max(self.entries[at].trust),
            Err(at) if self.len() < ENTRIES_MAX => _ = self.insert(at, source, trust, address),
            Err(_) => {}
        }
    }

    pub fn remembered(&self) -> impl Iterator<Item = Remembered> {
        // A seed that was never reached is the operator's to take back.
        let learned = self.entries.iter().filter(|entry| !entry.is_seed || entry.trust == Trust::Reached);
        learned.map(|it| Remembered {
            address: it.address.clone(),
            trust: it.trust,
            source: it.source,
            is_anchor: false,
        })
    }

    /// Hands out addresses to link to, from netgroups that are free. With `seeds_only`, no others.
    pub fn draw(&mut self, context: &mut Context, count: usize, taken: &[Netgroup], seeds_only: bool) -> Vec<Address> {
        let (mut candidates, now) = (Vec::new(), context.now);
        for (start, netgroup) in self.netgroups() {
            let ready = (start..).zip(netgroup).filter(|(_, entry)| entry.is_ready(now));
            let mut lot = |(at, entry): (usize, &Entry)| (entry.lot(context), at);
            candidates.extend(ready.clone().filter(|(_, entry)| entry.is_seed).map(&mut lot));
            if !seeds_only && !taken.contains(&netgroup[0].netgroup) {
                // The winner within the netgroup draws again, or a netgroup would gain by having many entries.
                let winner = ready.filter(|(_, entry)| !entry.is_seed).map(&mut lot).min();
                candidates.extend(winner.map(|(_, at)| lot((at, &self.entries[at]))));
            }
        }
        candidates.sort_unstable();
        candidates.into_iter().take(count).map(|(_, at)| self.hand_out(at)).collect()
    }

    /// Hands out an address that it would be good to know more of.
    pub fn draw_to_test(&mut self, Context { random, now, .. }: &mut Context) -> Option<Address> {
        let wanted = match random.random_range(0..INTRODUCED_ONE_IN) {
            0 => Trust::Introduced,
            1 => Trust::Reached,
            _ => Trust::Heard,
        };
        let is_wanted = |entry: &Entry| entry.trust == wanted && entry.is_ready(*now);
        let (start, netgroup) = self.netgroups().filter(|(_, entries)| entries.iter().any(is_wanted)).choose(random)?;
        let (at, _) = (start..).zip(netgroup).filter(|(_, entry)| is_wanted(entry)).choose(random)?;
        Some(self.hand_out(at))
    }

    /// Hands out this address, if it is here.
    pub fn take(&mut self, address: &Address) -> Option<Address> {
        self.find(address).ok().filter(|&at| self.entries[at].is_free()).map(|at| self.hand_out(at))
    }

    /// Notes that a listener of this network has answered at an address.
    pub fn reached(&mut self, address: &Address) {
        let Ok(at) = self.find(address) else { return };
        let reached = self.within(self.entries[at].netgroup).filter(|entry| entry.is_vouched_for());
        if reached.count() < REACHED_PER_NETGROUP_MAX {
            self.entries[at].trust = Trust::Reached;
        }
        self.entries[at].is_silent = false;
    }

    /// Notes how a dial went, and leaves the address with the dialer.
    pub fn note(&mut self, address: &Address, finding: Finding) {
        let Ok(at) = self.find(address) else { return };
        let entry = &mut self.entries[at];
        entry.failures = if finding == Finding::Sound { 0 } else { entry.failures.saturating_add(1) };
        entry.is_silent = !matches!(finding, Finding::Sound | Finding::Unwelcoming);
    }

    /// Takes back an address that was handed out.
    pub fn give_back(&mut self, context: &mut Context, address: &Address, finding: Finding) {
        self.note(address, finding);
        let Ok(at) = self.find(address) else { return };
        let entry = &mut self.entries[at];
        let failures_max = if entry.trust == Trust::Reached { REACHED_FAILURES_MAX } else { UNTRIED_FAILURES_MAX };
        let is_useless = matches!(finding, Finding::Silent | Finding::Missed | Finding::Foreign);
        let is_dead = is_useless && entry.failures >= failures_max;
        let may_be_back = finding == Finding::Foreign || finding == Finding::Missed && entry.trust == Trust::Reached;
        let pause = match finding {
            Finding::Misbehaving => PAUSE_IN_DISGRACE,
            _ if is_dead && !entry.is_seed => PAUSE_WHEN_HOPELESS,
            _ => pause_after(entry.failures),
        };
        (entry.is_out, entry.not_before) = (false, context.after_about(pause));
        if entry.is_withdrawn || is_dead && !entry.is_seed && !may_be_back {
            self.entries.remove(at);
        }
    }

    pub fn forget(&mut self, address: &Address) {
        if let Some(at) = self.find(address).ok().filter(|&at| !self.entries[at].is_seed) {
            self.entries.remove(at);
        }
    }

    /// Addresses to pass on: none that was last found dead or full. Local ones are only for a peer that is local too.
    pub fn sample(&self, random: &mut impl Rng, with_local: bool) -> Vec<Address> {
        let known_as = |trust| {
            let sound = self
                .entries
                .iter()
                .filter(move |entry| entry.trust == trust && entry.failures == 0 && !entry.is_banned);
            sound.map(|entry| &entry.address).filter(|address| with_local || !address.is_local()).collect::<Vec<_>>()
        };
        let (mut rest, mut introduced) = (known_as(Trust::Reached), known_as(Trust::Introduced));
        if rest.len() < REACHED_WHEN_MATURE {
            rest.append(&mut introduced);
        }
        let mut sample: Vec<_> = introduced.choose_multiple(random, ADDRESSES_MAX / INTRODUCED_ONE_IN).collect();
        sample.extend(rest.choose_multiple(random, ADDRESSES_MAX - sample.len()));
        sample.into_iter().copied().cloned().collect()
    }

    /// A full book gives up the worst of a few entries drawn at random.
    fn make_room(&mut self, random: &mut impl Rng) -> bool {
        if self.len() < ENTRIES_MAX {
            return true;
        }
        let drawn = (0..16).map(|_| random.random_range(0..self.len())).map(|at| (at, &self.entries[at]));
        let spare = drawn.filter(|(_, entry)| !entry.is_out && !entry.is_seed);
        let worst = spare.min_by_key(|(_, entry)| (!entry.is_silent, entry.trust)).map(|(at, _)| at);
        worst.map(|at| self.entries.remove(at)).is_some()
    }

    fn insert(&mut self, at: usize, source: Netgroup, trust: Trust, address: Address) -> usize {
        // Doubling would waste a third of it, and a simulation has 60,000 books.
        if self.len() == self.entries.capacity() {
            self.entries.reserve_exact(ADDRESSES_MAX.max(self.len() / 8));
        }
        let entry = Entry {
            netgroup: address.netgroup(),
            is_banned: self.is_banned(&address),
            address,
            source,
            trust,
            is_seed: false,
            is_withdrawn: false,
            is_out: false,
            is_silent: false,
            failures: 0,
            not_before: Instant::default(),
        };
        self.entries.insert(at, entry);
        at
    }

    /// The entries of each netgroup, with the place of the first.
    fn netgroups(&self) -> impl Iterator<Item = (usize, &[Entry])> {
        let netgroups = self.entries.chunk_by(|one, next| one.netgroup == next.netgroup);
        netgroups.scan(0, |start, entries| Some((std::mem::replace(start, *start + entries.len()), entries)))
    }

    fn within(&self, netgroup: Netgroup) -> impl Iterator<Item = &Entry> {
        let start = self.entries.partition_point(|entry| entry.netgroup < netgroup);
        self.entries[start..].iter().take_while(move |entry| entry.netgroup == netgroup)
    }

    fn hand_out(&mut self, at: usize) -> Address {
        self.entries[at].is_out = true;
        self.entries[at].address.clone()
    }

    fn get(&self, address: &Address) -> Option<&Entry> {
        self.find(address).ok().map(|at| &self.entries[at])
    }

    fn find(&self, address: &Address) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&(address.netgroup(), address), |entry| (entry.netgroup, &entry.address))
    }
}

/// How long to leave an address alone after so many dials in a row have failed.
pub(super) fn pause_after(failures: u8) -> Duration {
    (PAUSE_MIN * (1 << failures.saturating_sub(1).min(8))).min(PAUSE_MAX)
}

impl Entry {
    fn is_free(&self) -> bool {
        !self.is_out && !self.is_banned
    }

    fn is_ready(&self, now: Instant) -> bool {
        self.is_free() && self.not_before <= now
    }

    fn is_promising(&self) -> bool {
        self.is_free() && self.failures == 0 && self.trust != Trust::Introduced
    }

    fn is_vouched_for(&self) -> bool {
        self.trust == Trust::Reached && !self.is_silent
    }

    /// The lowest lots are dialled. A failure counts only for a while, since an attacker's addresses need never fail.
    fn lot(&self, context: &mut Context) -> (bool, u8, u32) {
        let failures = if context.now - self.not_before < FAILURES_COUNT_FOR { self.failures } else { 0 };
        (self.trust == Trust::Introduced, failures, context.random.random())
    }
}

#[cfg(test)]
mod tests;
