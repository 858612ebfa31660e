//! The children that peers sent before a parent.
//!
//! 1. Nobody is asked for an orphan's parent. The flood is bringing it, or else the repair will, as it would anyway.
//! 2. Dropping an orphan only means downloading it again. So a peer that has filled its share is asked for nothing but
//!    what could be a parent.
//! 3. Orphans are free to forge. So a peer's share is small, and grows by what it has delivered that could be admitted.
//! 4. What could be a parent may be one more orphan, so all peers have one overdraft between them. Orphans are dropped
//!    only once that or the whole room is used up, from the peer that is furthest over its share.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::{Slice, Transaction, TransactionId};

use super::Source;
use super::waiting::{Child, Waiting};
use crate::{Instant, LinkId, SliceRange};

/// The memory for all of them: 6 s of the peak, and less than a node takes otherwise.
const SIZE_MAX: usize = 32 << 20;
/// A window that is full at the peak, twice over.
const OVERDRAFT_MAX: usize = 8 << 20;
/// Each peer's share at first, and at the most. 152 strangers can take 10 MB.
const SHARE_MIN: usize = 64 << 10;
const SHARE_MAX: usize = SIZE_MAX / 2;

#[derive(Default)]
pub(crate) struct Orphans {
    children: Waiting<Source>,
    accounts: BTreeMap<LinkId, Account>,
    /// How many have been dropped, for the owner to take and count.
    pub dropped: usize,
}

#[derive(Default)]
struct Account {
    held: usize,
    earned: usize,
    /// None of its orphans has had a later parent, since it last had none.
    newest_awaited: Slice,
}

impl Account {
    /// Negative while it is within its share.
    fn excess(&self) -> isize {
        self.held as isize - (SHARE_MIN + self.earned) as isize
    }
}

impl Orphans {
    pub fn size(&self) -> usize {
        self.children.size()
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.children.contains(id)
    }

    pub fn ids_in(&self, slice: Slice) -> impl Iterator<Item = TransactionId> {
        self.children.ids_in(SliceRange::of_slice(slice))
    }

    pub fn oldest_awaited(&self) -> Option<TransactionId> {
        self.children.oldest_awaited()
    }

    /// If a peer has filled its share, the last slice that it may still be asked for.
    pub fn limit_of(&self, link: LinkId) -> Option<Slice> {
        let account = self.accounts.get(&link)?;
        (account.excess() > 0).then_some(account.newest_awaited)
    }

    /// So many bytes from a peer have been admitted.
    pub fn credit(&mut self, link: LinkId, bytes: usize) {
        let account = self.accounts.entry(link).or_default();
        account.earned = (account.earned + bytes).min(SHARE_MAX);
    }

    /// Files a child that is not yet an orphan.
    pub fn add(&mut self, child: &Transaction, awaited: TransactionId, source: Source, since: Instant) {
        let size = self.children.add(child, awaited, source, since);
        let account = self.accounts.entry(source.link).or_default();
        let newest = if account.held == 0 { Slice(0) } else { account.newest_awaited };
        (account.held, account.newest_awaited) = (account.held + size, newest.max(awaited.slice()));
        let overdraft = || self.accounts.values().map(|account| account.excess().max(0) as usize).sum::<usize>();
        if (self.size() > SIZE_MAX || self.size() > OVERDRAFT_MAX && overdraft() > OVERDRAFT_MAX)
            && let Some((&link, account)) = self.accounts.iter().max_by_key(|(_, it)| (it.excess().max(0), it.held))
        {
            self.trim(link, account.held * 3 / 4);
        }
    }

    /// Takes out the children that are filed under this parent.
    pub fn remove_children_of(&mut self, parent: &TransactionId) -> Vec<Child<Source>> {
        let children = self.children.remove_children_of(parent);
        children.iter().for_each(|child| self.write_off(child));
        children
    }

    /// A peer that has left keeps only what it earned, or it could come back for a new share again and again.
    pub fn link_down(&mut self, link: LinkId) {
        self.trim(link, self.accounts.get(&link).map_or(0, |account| account.earned));
    }

    /// Drops a peer's orphans, the newest first, until they take no more than this.
    pub fn trim(&mut self, link: LinkId, size: usize) {
        let mut held = self.accounts.get(&link).map_or(0, |account| account.held);
        if held <= size {
            return;
        }
        let its_own = self.children.iter().rev().filter(|child| child.note.link == link);
        let surplus = its_own.take_while(|child| (held > size, held = held.saturating_sub(child.size())).0);
        self.discard(surplus.map(|child| *child.transaction.id()).collect());
    }

    /// Drops those that have waited too long, and the accounts of peers that have gone.
    pub fn sweep(&mut self, now: Instant, age_max: Duration, is_linked: impl Fn(LinkId) -> bool) {
        self.discard(self.children.older_than(age_max, now));
        self.accounts.retain(|&link, account| account.held > 0 || is_linked(link));
    }

    fn discard(&mut self, ids: Vec<TransactionId>) {
        self.dropped += ids.len();
        for id in ids {
            self.children.remove(&id).inspect(|child| self.write_off(child));
        }
    }

    fn write_off(&mut self, child: &Child<Source>) {
        self.accounts.get_mut(&child.note.link).expect("every orphan is on its sender's account").held -= child.size();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD_SIZE: usize = 16 << 10;

    /// Adds a little less than so much, each child newer than those before.
    fn fill(orphans: &mut Orphans, link: u64, size: usize) {
        let (parent, source) = (
            TransactionId { created_ms: 640, hash: [0; 32] },
            Source { link: LinkId(link), is_pulled: true, is_flooded: false, seen_index: None },
        );
        for _ in 0..size / CHILD_SIZE {
            let created_ms = 640 + (orphans.children.iter().count() + orphans.dropped) as u64;
            let child = Transaction::new(created_ms, &[parent], &[0; CHILD_SIZE - 512]).unwrap();
            orphans.add(&child, parent, source, Instant::default());
        }
    }

    #[test]
    fn a_share_grows_with_what_a_peer_has_delivered() {
        let mut orphans = Orphans::default();
        orphans.credit(LinkId(1), 4 * SHARE_MIN);
        [1, 2].into_iter().for_each(|link| fill(&mut orphans, link, 2 * SHARE_MIN));
        assert_eq!([1, 2].map(|link| orphans.limit_of(LinkId(link))), [None, Some(Slice(10))]);
        [1, 2].into_iter().for_each(|link| orphans.link_down(LinkId(link)));
        assert!(orphans.children.iter().all(|child| child.note.link == LinkId(1)) && orphans.size() > SHARE_MIN);
    }

    fn count_from(orphans: &Orphans, link: u64) -> usize {
        orphans.children.iter().filter(|child| child.note.link == LinkId(link)).count()
    }

    #[test]
    fn at_the_limit_the_peer_with_the_most_pays_though_another_brings_the_last() {
        let mut orphans = Orphans::default();
        for (link, size) in [(1, SHARE_MAX), (2, SHARE_MAX), (3, SIZE_MAX / 8)] {
            orphans.credit(LinkId(link), SHARE_MAX);
            fill(&mut orphans, link, size);
        }
        assert!(orphans.size() <= SIZE_MAX);
        assert_eq!(count_from(&orphans, 3), SIZE_MAX / 8 / CHILD_SIZE);
    }

    #[test]
    fn strangers_have_one_overdraft_between_them_and_push_out_nothing_that_was_earned() {
        let mut orphans = Orphans::default();
        orphans.credit(LinkId(0), SHARE_MAX);
        fill(&mut orphans, 0, SHARE_MAX);
        let earned = orphans.size();
        (1..=3).for_each(|link| fill(&mut orphans, link, SIZE_MAX));
        assert!(orphans.size() - earned <= OVERDRAFT_MAX + 3 * SHARE_MIN, "{} B", orphans.size());
        assert_eq!(count_from(&orphans, 0), SHARE_MAX / CHILD_SIZE);
    }
}
