//! Noticing that the flood has stopped reaching this node, and is not going to resume by itself.
//!
//! A feed whose children fill their share of the parking is ignored. What it announces meanwhile comes seconds later by
//! the repair, so the next children are early too. That can go on for as long as the load does. No parcel is late, and the
//! repair is so busy that it looks like a heal.

use std::time::Duration;

use crate::Instant;

/// A node that recovers by itself has done so by now.
const PERSISTENCE: Duration = Duration::from_secs(5);
/// Time for an ignored feed to be replaced, and for its successor to fill its share.
const GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Starvation {
    /// When a feed was first and last ignored in the latest spell.
    spell: Option<(Instant, Instant)>,
}

impl Starvation {
    pub fn ignored_feed(&mut self, now: Instant) {
        let first = self.spell.filter(|&(_, last)| now - last < GAP_MAX).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
    }

    pub fn is_current(&self, now: Instant) -> bool {
        self.spell.is_some_and(|(first, last)| last - first >= PERSISTENCE && now - last < GAP_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a second, and `#` is one in which a feed is ignored.
    fn is_starved_after(seconds: &str) -> bool {
        let (mut starvation, at) = (Starvation::default(), |second| Instant::from_start(Duration::from_secs(second)));
        seconds.match_indices('#').for_each(|(second, _)| starvation.ignored_feed(at(second as u64)));
        starvation.is_current(at(seconds.len() as u64 - 1))
    }

    #[test]
    fn only_a_spell_that_lasts_is_starvation() {
        assert!(!is_starved_after("..####"), "one stall");
        assert!(!is_starved_after("..###...###"), "two");
        assert!(is_starved_after("..##.##.#"), "one feed after another");
        assert!(!is_starved_after("..#######..."), "over");
    }
}
