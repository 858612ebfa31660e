//! Which page to offer of a slice that is too full for one offer.
//!
//! Pages go in the order admitted, so that parents come first, and the asker probably has the earlier ones. But the
//! flood may have brought it later ones instead. So whenever a page has left its count as it was, the next starts a page
//! further on, which goes round the whole slice.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewire_transaction::Slice;

use crate::wire::SHORT_IDS_MAX;
use crate::{Instant, LinkId};

/// Longer than an asker doubts a peer whose page brought nothing.
const REMEMBERED_FOR: Duration = Duration::from_secs(120);

/// The last page of each asker.
#[derive(Default)]
pub(super) struct Paging(BTreeMap<LinkId, Page>);

struct Page {
    slice: Slice,
    their_count: usize,
    skipped: usize,
    offered_at: Instant,
}

impl Paging {
    /// Where the page starts for an asker that holds so many of the slice. It may be beyond the end, and then wraps.
    pub fn turn(&mut self, link: LinkId, slice: Slice, their_count: usize, now: Instant) -> usize {
        self.0.retain(|_, page| now - page.offered_at < REMEMBERED_FOR);
        let skipped = match self.0.get(&link).filter(|last| last.slice == slice) {
            Some(last) if last.their_count == their_count => last.skipped + SHORT_IDS_MAX,
            Some(last) => last.skipped,
            None => 0,
        };
        self.0.insert(link, Page { slice, their_count, skipped, offered_at: now });
        their_count.wrapping_add(skipped)
    }
}
