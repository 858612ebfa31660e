//! A follower's places in the logs of the other nodes that it has read lately.
//!
//! A checkpoint moves on only once a follower has read to the end of one node's log. Behind a load balancer it may change
//! nodes at every page, and would start anew at each. So its cursor also keeps the plain cursor that it last had from each
//! of them. It has had all that comes before such a place, whatever it has read since, so that node can go on from there.

use std::fmt;
use std::str::FromStr;
use tidewire_store::{Cursor, MalformedCursor};

/// Each makes a cursor about 35 characters longer.
const BOOKMARKS_MAX: usize = 16;
/// Among more nodes than that, if each ousted the oldest, none would last until its node's next turn.
const OUSTING_CHANCE: f64 = 1.0 / 8.0;

/// The oldest first. As text, each is behind a `~`.
#[derive(Default)]
pub(super) struct Bookmarks(Vec<Cursor>);

impl Bookmarks {
    pub const NONE: &Self = &Self(Vec::new());

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, cursor: Cursor) {
        if self.0.len() == BOOKMARKS_MAX && rand::random_bool(OUSTING_CHANCE) {
            self.0.remove(0);
        }
        if self.0.len() < BOOKMARKS_MAX {
            self.0.push(cursor);
        }
    }

    /// Takes out those of one pool, and returns the latest.
    pub fn take(&mut self, is_own: impl Fn(Cursor) -> bool) -> Option<Cursor> {
        self.0.extract_if(.., |cursor| is_own(*cursor)).last()
    }
}

impl fmt::Display for Bookmarks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|cursor| write!(formatter, "~{cursor}"))
    }
}

/// From the text behind the first `~`.
impl FromStr for Bookmarks {
    type Err = MalformedCursor;

    fn from_str(text: &str) -> Result<Self, MalformedCursor> {
        text.splitn(BOOKMARKS_MAX, '~').map(str::parse).collect::<Result<_, _>>().map(Self)
    }
}
