//! What it takes to pass the pool off as whole: the node has caught up, it then turns out to hold all that its peers did when
//! the client asked, and it has still caught up after that.

use std::ops::Range;
use std::time::Duration;
use tidewire_protocol::{Finding, SliceRange, Subject};
use tidewire_transaction::Slice;

use super::Api;
use super::answer::Problem;
use crate::driver::Asker;

/// A busy node admits more than a page while it asks its peers. A reader would never reach the end if it had to ask again.
const PAGES_SHARE_FOR: Duration = Duration::from_secs(2);

impl Api {
    /// Refuses unless the node holds all that its peers do with these stamps. Read the pool after it.
    pub(super) async fn confirm_whole(&self, stamps: Range<u64>) -> Result<(), Problem> {
        if stamps.is_empty() {
            return Ok(());
        }
        let slices =
            SliceRange { start: Slice::containing(stamps.start), end: Slice::containing(stamps.end - 1).next() };
        if self.ask_peers(Asker::default(), vec![Subject::Stamps(slices)]).await != [Finding::Absent] {
            let reason = "a peer has shown more with these stamps than this node holds, or has not said what it has";
            return Err(Problem::not_ready(format_args!("{reason}; ask again later, elsewhere, or with partial=true")));
        }
        self.require_whole_pool(self.caught_up_soon(true).await, stamps, None)
    }

    /// Whether a page that reaches the end has to be confirmed. An empty one does. One with admissions must not be held up if
    /// its client is waiting for them.
    pub(super) fn must_confirm_page(&self, is_empty: bool, is_awaited: bool) -> bool {
        is_empty || !is_awaited && !self.milestones.was_page_confirmed_within(PAGES_SHARE_FOR)
    }
}
