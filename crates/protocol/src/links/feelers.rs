//! When to dial a listener without wanting a link.
//!
//! A feeler tests an address, or asks a peer for more. It takes no slot at either end. The pace is the node's and not
//! the link's, so that more links cost no more.

use std::time::Duration;

use super::LastDial;
use crate::Instant;
use crate::context::Context;

/// A feeler brings 200 to 400 bytes, so this costs a quarter as much as one idle link.
const PAUSE_AT_REST: Duration = Duration::from_secs(120);
/// A node that is short of addresses asks often while that brings news, and three times less often after each feeler
/// that does not: the network may simply be small.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Feelers {
    pub dial: LastDial,
    /// When the next is due: if the node is short of addresses, and if it is not.
    due_at: Option<(Instant, Instant)>,
    fruitless: u32,
}

impl Feelers {
    /// Says so once, and plans the next.
    pub fn is_due(&mut self, context: &mut Context, is_short: bool) -> bool {
        let is_due = self.due_at.map(|(soon, at_rest)| context.now >= if is_short { soon } else { at_rest });
        if is_due != Some(false) {
            let pause = (PAUSE_MIN * 3u32.pow(self.fruitless.min(4))).min(PAUSE_MAX);
            self.due_at = Some((context.after_about(pause), context.after_about(PAUSE_AT_REST)));
            self.fruitless = self.fruitless.saturating_add(1);
        }
        is_due == Some(true) && !self.dial.is_under_way
    }

    pub fn heard_news(&mut self, now: Instant) {
        self.fruitless = 0;
        if let Some((soon, _)) = &mut self.due_at {
            *soon = (now + PAUSE_MIN).min(*soon);
        }
    }
}
