//! Asking for the parents that nothing else is going to bring.
//!
//! Whoever sent a child holds its parents. So a parent that is neither on its way nor in a stretch being repaired is
//! asked of that peer, and a peer that does not supply it loses all that it has parked.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::TransactionId;

use crate::node::Node;
use crate::repair::Seeker;
use crate::wire::FULL_IDS_MAX;
use crate::{Event, LinkId, Pool};

/// An honest peer needs one request. But a parent that was on its way at that time may have failed to come since.
const REQUESTS_PER_CHILD_MAX: u8 = 3;
/// A busy peer may answer with nothing, so it is given time to recover.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// Requests the lost parents of these parked children from whoever sent them. Returns the peers that have been asked
/// too often in vain, whose parked children are now gone.
pub(crate) fn request_lost(
    node: &mut Node<impl Pool>,
    seeker: &Seeker,
    children: impl IntoIterator<Item = TransactionId>,
) -> Vec<LinkId> {
    let (mut wanted, mut failed) = (BTreeMap::<LinkId, Vec<_>>::new(), Vec::new());
    for id in children {
        let Some(child) = node.holdings.parked.get_mut(&id) else { continue };
        let (transaction, asked) = (child.transaction.clone(), child.note.asked);
        if node.context.now < child.note.ask_at {
            continue;
        }
        // If its sender is gone, the repair will bring the parents.
        let Some(link) = child.note.source.link().filter(|&link| node.links.get(link).is_some()) else { continue };
        // Spares the pool thousands of look-ups at every tick of a catch-up.
        if transaction.parents().all(|parent| seeker.is_about_to_bring(parent.slice())) {
            continue;
        }
        let mut lost = node.missing_for_peer(&transaction);
        lost.retain(|parent| {
            !node.holdings.parked.contains(parent)
                && !node.downloads.is_on_its_way(&node.holdings.naming.short_id(parent))
                && !seeker.is_about_to_bring(parent.slice())
        });
        if asked >= REQUESTS_PER_CHILD_MAX {
            // Clocks disagree, so the peer may have seen a parent expire that has not expired here yet.
            let lifetime = node.context.config.lifetime;
            let oldest_certain_ms = node.clock.expiry_ms().saturating_sub(lifetime.ttl_ms);
            if lost.iter().any(|parent| parent.created_ms > oldest_certain_ms) {
                node.drop_parked_from(link, usize::MAX);
                failed.push(link);
            }
        } else if !lost.is_empty() && wanted.get(&link).map_or(0, Vec::len) + lost.len() <= FULL_IDS_MAX {
            if let Some(child) = node.holdings.parked.get_mut(&id) {
                (child.note.asked, child.note.ask_at) = (asked + 1, node.context.now + REQUEST_INTERVAL);
            }
            wanted.entry(link).or_default().extend(lost);
        }
    }
    for (link, parents) in wanted {
        let count = node.downloads.request_named(&mut node.context, &node.links, node.holdings.naming, link, parents);
        node.context.counters.count(Event::ParentRequested, count);
    }
    failed
}
