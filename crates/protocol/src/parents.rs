//! Asking for the parents that nothing else is going to bring.
//!
//! Whoever sent a child holds its parents. So a parent that is neither on its way nor in a stretch being repaired is
//! asked of that peer, and a peer that does not supply it loses all that it has parked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};

use crate::node::Node;
use crate::parking::LOOK_INTERVAL_MIN;
use crate::repair::Seeker;
use crate::wire::FULL_IDS_MAX;
use crate::{Event, LinkId, Pool};

/// An honest peer needs one request. But a parent that was on its way at that time may have failed to come since.
const REQUESTS_PER_CHILD_MAX: u8 = 3;
/// A busy peer may answer with nothing, so it is given time to recover.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A child that has waited long is most likely waiting for a backlog. So it is looked into again after half the time
/// that it has waited, up to this.
const LOOK_INTERVAL_MAX: Duration = Duration::from_secs(4);

/// Looks into the parked children that are due, and requests their lost parents from whoever sent them. Returns the
/// peers that have been asked too often in vain, whose parked children are now gone.
pub(crate) fn request_lost(node: &mut Node<impl Pool>, seeker: &Seeker) -> Vec<LinkId> {
    let (mut wanted, mut failed, now) = (BTreeMap::<LinkId, Vec<_>>::new(), Vec::new(), node.context.now);
    for id in node.holdings.parked.due(now) {
        let children = node.holdings.parked.children();
        let Some(child) = children.get(&id) else { continue };
        let (transaction, note, waited) = (child.transaction.clone(), child.note, now - child.since);
        if node.has_waited_too_long(waited) {
            node.drop_parked(vec![id]);
            continue;
        }
        let is_in_line = !waited.is_zero() && children.contains(&child.awaited);
        let mut has_asked = false;
        // If its sender is gone, the repair will bring the parents.
        if let Some(link) = note.source.link().filter(|&link| !is_in_line && node.links.get(link).is_some()) {
            let lost = lost_parents(node, seeker, &transaction, note.last_request, link);
            if note.asked < REQUESTS_PER_CHILD_MAX {
                has_asked = !lost.is_empty() && wanted.get(&link).map_or(0, Vec::len) + lost.len() <= FULL_IDS_MAX;
                if has_asked {
                    wanted.entry(link).or_default().extend(lost);
                }
            } else if lost.iter().any(|parent| is_alive_everywhere(node, parent)) {
                node.drop_parked_from(link, usize::MAX);
                failed.push(link);
            }
        }
        let pause = if has_asked { REQUEST_INTERVAL } else { (waited / 2).clamp(LOOK_INTERVAL_MIN, LOOK_INTERVAL_MAX) };
        node.holdings.parked.put_off(&id, now + pause, has_asked);
    }
    // Children from several peers may share a parent, and one of them is enough to ask.
    let mut requested = BTreeSet::new();
    for (link, mut parents) in wanted {
        parents.retain(|parent| requested.insert(*parent));
        let count = node.downloads.request_named(&mut node.context, &node.links, node.holdings.naming, link, parents);
        node.context.counters.count(Event::ParentRequested, count);
    }
    failed
}

/// The pool is asked last, since it may have to read the disk.
fn lost_parents(
    node: &mut Node<impl Pool>,
    seeker: &Seeker,
    child: &Transaction,
    last_request: u64,
    sender: LinkId,
) -> Vec<TransactionId> {
    let is_lost = |parent: &TransactionId| {
        !node.holdings.parked.children().contains(parent)
            && !node.downloads.is_on_its_way(&node.holdings.naming.short_id(parent), last_request, sender)
            && !seeker.is_about_to_bring(parent.slice())
            && node.is_awaited(parent) == Ok(true)
    };
    child.parents().filter(is_lost).collect()
}

/// Clocks disagree, so a peer may have seen a parent expire that has not expired here yet.
fn is_alive_everywhere(node: &Node<impl Pool>, parent: &TransactionId) -> bool {
    parent.created_ms > node.clock.expiry_ms().saturating_sub(node.context.config.lifetime.ttl_ms)
}
