//! Whom to dial, and when.

use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::{Address, Instant, Output};

/// Addresses remembered. Beyond this, new ones are ignored.
const ADDRESSES_MAX: usize = 4096;
/// The pause after a first failure, which doubles up to the cap.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// A lost peer is dialled almost without pause at first, since a heal is noticed no sooner than a dial succeeds.
const LOST_PAUSE: Duration = Duration::from_millis(300);
const LOST_EAGERLY_FOR: Duration = Duration::from_secs(5 * 60);
/// Later it is more likely gone for good. The dials of a whole side are spread out, so some still come early.
const LONG_LOST_PAUSE: Duration = Duration::from_secs(20);
const LOST_FOR_GOOD: Duration = Duration::from_secs(24 * 60 * 60);
/// A node that starts during a partition has lost nobody, and would fill up from its own side for good. So a few
/// addresses that do not answer count as lost too.
const HOPED_FOR_MAX: usize = 2;

#[derive(Default)]
pub(super) struct Dialer {
    /// Every address that is neither in use nor lost.
    idle: BTreeMap<Address, Idle>,
    /// Addresses that fill a slot: linked, or being dialled. With the failures that they have had in a row.
    busy: BTreeMap<Address, u32>,
    /// Peers that went away without being told to. Dialling them fills no slot.
    lost: BTreeMap<Address, Lost>,
    /// Addresses that lead back to this node.
    own: BTreeSet<Address>,
}

#[derive(Default)]
struct Idle {
    failures: u32,
    not_before: Instant,
}

struct Lost {
    since: Instant,
    seniority: Instant,
    /// `None` while a dial is under way.
    dial_at: Option<Instant>,
}

/// How a dial, or the link that it made, ended.
pub(super) enum Ending {
    Unanswered,
    /// One end did not want the link.
    Unwelcome,
    Itself,
    Lost {
        seniority: Instant,
    },
}

impl Dialer {
    pub fn learn(&mut self, address: Address) {
        let is_known = self.busy.contains_key(&address) || self.lost.contains_key(&address);
        if !is_known && !self.own.contains(&address) && self.idle.len() < ADDRESSES_MAX {
            self.idle.entry(address).or_default();
        }
    }

    /// When a lost peer was first linked.
    pub fn seniority(&self, address: &Address) -> Option<Instant> {
        self.lost.get(address).map(|lost| lost.seniority)
    }

    pub fn linked(&mut self, address: &Address) {
        self.lost.remove(address);
        self.busy.insert(address.clone(), 0);
    }

    pub fn ended(&mut self, context: &mut Context, address: &Address, ending: Ending) {
        let failures = self.busy.remove(address).unwrap_or(0);
        let lost = self.lost.remove(address);
        match (ending, lost) {
            (Ending::Itself, _) => drop(self.own.insert(address.clone())),
            (Ending::Lost { seniority }, _) => {
                let dial_at = Some(context.after_about(LOST_PAUSE));
                self.lost.insert(address.clone(), Lost { since: context.now, seniority, dial_at });
                self.forget_surplus_lost(context.config.outbound);
            }
            (Ending::Unanswered, Some(lost)) if context.now - lost.since < LOST_FOR_GOOD => {
                let pause = if context.now - lost.since < LOST_EAGERLY_FOR { LOST_PAUSE } else { LONG_LOST_PAUSE };
                self.lost.insert(address.clone(), Lost { dial_at: Some(context.after_about(pause)), ..lost });
            }
            (Ending::Unanswered, None) if self.lost.len() < HOPED_FOR_MAX => {
                let dial_at = Some(context.after_about(LOST_PAUSE));
                self.lost.insert(address.clone(), Lost { since: context.now, seniority: context.now, dial_at });
            }
            (Ending::Unanswered | Ending::Unwelcome, _) => {
                let not_before = context.after_about((PAUSE_MIN * (1 << failures.min(8))).min(PAUSE_MAX));
                self.idle.insert(address.clone(), Idle { failures: failures.saturating_add(1), not_before });
            }
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        for (address, lost) in &mut self.lost {
            if lost.dial_at.take_if(|&mut at| at <= now).is_some() {
                context.output(Output::Dial(address.clone()));
            }
        }
        let vacancies = context.config.outbound.saturating_sub(self.busy.len());
        if vacancies == 0 {
            return;
        }
        let ready = self.idle.iter().filter(|(_, idle)| idle.not_before <= now);
        let mut ready: Vec<_> = ready.map(|(address, idle)| (idle.failures, address.clone())).collect();
        ready.shuffle(&mut context.random);
        ready.sort_by_key(|&(failures, _)| failures);
        for (failures, address) in ready.into_iter().take(vacancies) {
            self.idle.remove(&address);
            self.busy.insert(address.clone(), failures);
            context.output(Output::Dial(address));
        }
    }

    /// No more peers can come back than there are slots, so only the most recently lost are worth dialling.
    fn forget_surplus_lost(&mut self, slots: usize) {
        let resting = self.lost.iter().filter(|(_, lost)| lost.dial_at.is_some());
        let longest_lost = resting.min_by_key(|(_, lost)| lost.since).map(|(address, _)| address.clone());
        if let Some(address) = longest_lost.filter(|_| self.lost.len() > slots) {
            self.lost.remove(&address);
            self.idle.insert(address, Idle { failures: 1, ..Idle::default() });
        }
    }
}
