//! The members of an announcement that have no long ID yet.
//!
//! Any message from its peer may bring a look at them, and in a heavy flood a full window is refilled 150 at a time. So a
//! cursor passes each member once, and files it under the request that it waits for. It is looked at again when that has ended.

use std::ops::{Range, RangeInclusive};

use crate::flood::seen::Hold;

/// Members that wait for further requests are gone through at every look.
const GROUPS_MAX: usize = 32;

pub(super) struct Unmatched {
    /// The indices that the cursor has yet to pass.
    fresh: Range<u16>,
    /// None is empty.
    groups: Vec<Group>,
}

/// One index in the announcement.
#[derive(Clone, Copy)]
pub(super) struct Member {
    pub at: u16,
    /// Of this peer.
    pub is_asked: bool,
    /// Under which it was last found to be owed.
    pub hold: Option<Hold>,
}

struct Group {
    hold: Option<Hold>,
    members: Vec<Member>,
    span: RangeInclusive<u16>,
}

/// What a look has found of a member.
pub(super) enum Finding {
    Matched,
    Waits,
    /// It would be asked for if the window had room, so the look ends there.
    Starved,
}

impl Unmatched {
    pub fn new(count: u16) -> Self {
        Self { fresh: 0..count, groups: Vec::new() }
    }

    /// Takes out, in order, the members that are filed under no hold that `lasts`. Give them to [`look`](Self::look).
    pub fn take_due(&mut self, lasts: impl Fn(Hold) -> bool) -> Vec<Member> {
        let groups = self.groups.extract_if(.., |group| !group.hold.is_some_and(&lasts)).map(|group| group.members);
        let mut due = groups.reduce(|mut all, more| (all.extend(more), all).1).unwrap_or_default();
        due.sort_unstable_by_key(|member| member.at);
        due
    }

    /// Shows those, and then moves the cursor on. Returns how many steps that took, and whether a member starved.
    pub fn look(&mut self, due: Vec<Member>, mut find: impl FnMut(&mut Member) -> Finding) -> (usize, bool) {
        let (mut steps, mut is_starved) = (self.groups.len() + due.len(), false);
        for mut member in due {
            match if is_starved { Finding::Waits } else { find(&mut member) } {
                Finding::Matched => continue,
                Finding::Waits => {}
                Finding::Starved => is_starved = true,
            }
            self.file(member);
        }
        while !is_starved && !self.fresh.is_empty() {
            let mut member = Member { at: self.fresh.start, is_asked: false, hold: None };
            match find(&mut member) {
                Finding::Matched => {}
                Finding::Waits => self.file(member),
                Finding::Starved => return (steps + 1, true),
            }
            (self.fresh.start, steps) = (self.fresh.start + 1, steps + 1);
        }
        (steps, is_starved)
    }

    pub fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.groups.is_empty()
    }

    pub fn len(&self) -> usize {
        self.fresh.len() + self.groups.iter().map(|group| group.members.len()).sum::<usize>()
    }

    /// The first index and the last.
    pub fn span(&self) -> Option<RangeInclusive<u16>> {
        let fresh = (!self.fresh.is_empty()).then(|| self.fresh.start..=self.fresh.end - 1);
        self.groups.iter().map(|group| group.span.clone()).chain(fresh).reduce(hull)
    }

    fn file(&mut self, member: Member) {
        let find = |groups: &[Group], hold| groups.iter().rposition(|group| group.hold == hold);
        let hold = member.hold.filter(|_| self.groups.len() < GROUPS_MAX || find(&self.groups, member.hold).is_some());
        match find(&self.groups, hold).map(|place| &mut self.groups[place]) {
            Some(group) => {
                group.span = hull(group.span.clone(), member.at..=member.at);
                group.members.push(member);
            }
            None => self.groups.push(Group { hold, members: vec![member], span: member.at..=member.at }),
        }
    }
}

fn hull(one: RangeInclusive<u16>, other: RangeInclusive<u16>) -> RangeInclusive<u16> {
    *one.start().min(other.start())..=*one.end().max(other.end())
}
