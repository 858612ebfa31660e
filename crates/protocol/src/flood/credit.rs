//! Which peers may push to this node, and how much.
//!
//! A push saves a round trip and a short ID, but nothing can keep it from being a duplicate. So it takes credit, which
//! the receiver grants as QUIC does, up to the sender's [window](crate::measure::Window), and only while next to none of
//! what is pushed is wasted. A sender without credit announces instead, so withholding it never loses anything.

use std::time::Duration;

use super::stream::QUIET_INTERVAL;
use crate::context::{Context, Violation};
use crate::links::Links;
use crate::types::link_map::LinkMap;
use crate::wire::{Receipt, SHORT_IDS_MAX};
use crate::{Event, Instant, LinkId, Message};

/// The credit of a peer that has earned none. A batch beyond it is announced, which only takes longer.
pub(super) const CREDIT_FLOOR: usize = 128;
/// What a listener grants to whoever dials it. Most origins submit too seldom to have earned any.
const FIRST_CREDIT: u64 = 4;
/// A peer that has [rested](crate::links) may push so many beyond its credit. It would read the requests for its last submissions too late.
pub(super) const OVERDRAFT: u64 = 4096;
/// One push in so many may be wasted, which costs about as much as announcing them all would.
const WASTE_RATIO: f64 = 256.0;
/// And so many at once.
const WASTE_BURST: f64 = 8.0;
/// How long a peer that wasted more has to announce. It is four times as long each time, up to five minutes.
const SUSPENSION_MIN: Duration = Duration::from_secs(5);
const SUSPENSIONS_COUNTED: u32 = 3;
/// How long an [`AckNow`](Message::AckNow) holds: longer than an announced batch takes to be fetched.
const HURRY_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Credit {
    links: LinkMap<Account>,
    /// A receipt waits that was asked for at once.
    pub is_urgent: bool,
}

/// What has become of some transactions from a peer, by the worst of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    #[default]
    Admitted,
    Orphaned,
    Dropped,
}

/// A receipt that a peer is due.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Earned {
    pub receipt: Receipt,
    /// Each member is known to be in the pool, so a sync keeps it. Any other receipt is given twice in a row.
    pub is_admitted: bool,
}

#[derive(Default)]
struct Account {
    received: u64,
    granted: u64,
    /// What is in flight may rest on a grant that has since been taken back.
    most_granted: u64,
    overdraft: u64,
    waste: f64,
    suspensions: u32,
    suspended_until: Instant,
    receipts: Vec<Earned>,
    /// The worst of all that it has pushed since it last asked for a receipt. A push may be several messages.
    pushed_fate: Fate,
    acked_at: Instant,
    /// When it last asked for its receipts at once, if that still holds.
    hurried_at: Option<Instant>,
    /// When the credit was last raised or taken back. Any receipt brings an ack, so a peer could keep that time fresh.
    changed_at: Instant,
    pushed_at: Instant,
}

impl Credit {
    /// Lets a new peer push its first submissions. That is too little to be worth taking back.
    pub fn open(&mut self, context: &mut Context, link: LinkId) {
        self.links.entry(link).or_default().most_granted = FIRST_CREDIT;
        context.send(link, Message::Ack { credit: FIRST_CREDIT, receipts: Vec::new() });
    }

    pub fn allow_overdraft(&mut self, link: LinkId) {
        self.links.entry(link).or_default().overdraft = OVERDRAFT;
    }

    /// A peer has pushed so many.
    pub fn pushed(&mut self, now: Instant, link: LinkId, count: usize) -> Result<(), Violation> {
        let account = self.links.entry(link).or_default();
        (account.received, account.pushed_at) = (account.received + count as u64, now);
        account.waste = (account.waste - count as f64 / WASTE_RATIO).max(0.0);
        (account.received <= account.most_granted + account.overdraft)
            .then_some(())
            .ok_or(Violation("a push without credit"))
    }

    /// So many of them were of no use.
    pub fn wasted(&mut self, context: &mut Context, link: LinkId, count: usize) {
        let account = self.links.entry(link).or_default();
        account.waste += count as f64;
        if account.waste > WASTE_BURST {
            account.waste = 0.0;
            if account.suspended_until <= context.now {
                context.count(Event::PushSuspended, 1);
                account.suspended_until = context.now + SUSPENSION_MIN * (1 << (2 * account.suspensions));
                account.suspensions = (account.suspensions + 1).min(SUSPENSIONS_COUNTED);
            }
        }
    }

    /// The node holds what a peer sent with these receipts.
    pub fn confirm(&mut self, link: LinkId, receipts: impl IntoIterator<Item = Earned>) {
        let mut receipts = receipts.into_iter().peekable();
        if receipts.peek().is_some() {
            let Account { receipts: pending, hurried_at, .. } = self.links.entry(link).or_default();
            self.is_urgent |= hurried_at.is_some();
            pending.extend(receipts.take(SHORT_IDS_MAX - pending.len()));
        }
    }

    /// A peer wants its receipts at once.
    pub fn hurry(&mut self, now: Instant, link: LinkId) {
        let account = self.links.entry(link).or_default();
        account.hurried_at = Some(now);
        self.is_urgent |= !account.receipts.is_empty();
    }

    pub fn is_hurried(&self, now: Instant, link: LinkId) -> bool {
        self.links.get(&link).and_then(|it| it.hurried_at).is_some_and(|at| now - at <= HURRY_FOR)
    }

    /// A part of a push has been kept, or not. Its receipt is given only if all before it were kept too.
    pub fn confirm_push(&mut self, link: LinkId, receipt: Option<Receipt>, fate: Fate) {
        let account = self.links.entry(link).or_default();
        account.pushed_fate = account.pushed_fate.max(fate);
        let Some(receipt) = receipt else { return };
        match std::mem::take(&mut account.pushed_fate) {
            Fate::Dropped => {}
            fate => self.confirm(link, [Earned { receipt, is_admitted: fate == Fate::Admitted }]),
        }
    }

    /// Sends the acks that are due. `room` is what a peer may have in flight, and is nothing if it is not to push.
    /// `upstream` is given credit unasked.
    pub fn flush(&mut self, context: &mut Context, upstream: Option<LinkId>, room: impl Fn(LinkId) -> usize) {
        upstream.into_iter().for_each(|link| _ = self.links.entry(link).or_default());
        self.is_urgent = false;
        for (&link, account) in &mut self.links {
            if account.granted <= account.received && account.receipts.is_empty() && upstream != Some(link) {
                continue;
            }
            let room = if account.suspended_until > context.now { 0 } else { room(link) as u64 };
            let left = account.granted.saturating_sub(account.received);
            account.hurried_at.take_if(|at| context.now - *at > HURRY_FOR);
            let is_due = !account.receipts.is_empty()
                && (account.hurried_at.is_some() || context.now - account.acked_at >= QUIET_INTERVAL);
            if is_due || 4 * left < 3 * room && upstream == Some(link) || room == 0 && left > 0 {
                if room > 0 || left > 0 {
                    account.changed_at = context.now;
                }
                (account.granted, account.acked_at) = (account.received + room, context.now);
                account.most_granted = account.most_granted.max(account.granted);
                let receipts = account.take_receipts();
                context.send(link, Message::Ack { credit: account.granted, receipts });
            }
        }
    }

    /// Whether pushes are still coming from a peer that `is_former`, whose credit has just been taken back.
    pub fn is_draining(&self, now: Instant, links: &Links, is_former: impl Fn(LinkId) -> bool) -> bool {
        self.links.iter().filter(|(link, _)| is_former(**link)).any(|(&link, account)| {
            let is_recent =
                links.get(link).is_some_and(|peer| now - account.changed_at < 2 * peer.round_trip().timeout());
            account.received < account.most_granted && now - account.pushed_at < QUIET_INTERVAL && is_recent
        })
    }

    pub fn link_down(&mut self, link: LinkId) {
        self.links.remove(&link);
    }
}

impl Account {
    /// As many as fit in one ack.
    fn take_receipts(&mut self) -> Vec<Receipt> {
        let (times, mut total) = (|it: &Earned| 2 - usize::from(it.is_admitted), 0);
        let count = self.receipts.iter().take_while(|it| (total += times(it), total <= SHORT_IDS_MAX).1).count();
        self.receipts.drain(..count).flat_map(|it| std::iter::repeat_n(it.receipt, times(&it))).collect()
    }
}

#[cfg(test)]
mod tests;
