//! Telling an uplink that is too thin from one that is cut.
//!
//! Both back up every link that carries this node's submissions, and on a thin one the first late answer can take many
//! seconds. But the launch then moves to idle links. Behind a cut those never answer, or else stay prompt. On a thin
//! uplink they answer once, since an announcement is small, and then back up in their turn.

use std::time::Duration;

use crate::Instant;
use crate::flood::Passage;

/// How long links that have begun to answer get to work off what a cut held up.
const GRACE: Duration = Duration::from_millis(600);
/// An older answer no longer shows that the node is not cut off.
const PROOF_LASTS: Duration = Duration::from_secs(3);
/// Two spells of being backed up that are further apart than this have nothing to do with each other.
const SPELL_GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Clog {
    spell: Option<Spell>,
}

struct Spell {
    backed_up_at: Instant,
    /// The first and the last answer since it began.
    answers: Option<(Instant, Instant)>,
}

impl Clog {
    /// A peer has answered an announcement of submissions, however late.
    pub fn answered(&mut self, now: Instant) {
        if let Some(Spell { answers, .. }) = &mut self.spell {
            *answers = Some((answers.map_or(now, |(first, _)| first), now));
        }
    }

    /// Returns whether the uplink is clogged. If it `was_clogged` lately, one link that clears does not acquit it.
    pub fn tick(&mut self, now: Instant, passage: Passage, was_clogged: bool) -> bool {
        let is_acquitted = passage == Passage::Cleared && !was_clogged;
        self.spell.take_if(|spell| is_acquitted || now - spell.backed_up_at > SPELL_GAP_MAX);
        if passage != Passage::BackedUp {
            return false;
        }
        let spell = self.spell.get_or_insert(Spell { backed_up_at: now, answers: None });
        spell.backed_up_at = now;
        spell.answers.is_some_and(|(first, last)| now - first >= GRACE && now - last < PROOF_LASTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a tick: `#` backed up, `!` that and an answer, `.` an answer and free, `c` an answer and cleared.
    fn is_ever_clogged(ticks: &str) -> bool {
        let mut clog = Clog::default();
        ticks.chars().zip(0..).any(|(tick, number)| {
            let now = Instant::from_start(Duration::from_millis(100 * number));
            if tick != '#' {
                clog.answered(now);
            }
            let passage = match tick {
                '.' => Passage::Free,
                'c' => Passage::Cleared,
                _ => Passage::BackedUp,
            };
            clog.tick(now, passage, false)
        })
    }

    #[test]
    fn only_an_uplink_that_answers_and_stays_backed_up_is_clogged() {
        assert!(!is_ever_clogged("...###................................#########"), "a cut");
        assert!(!is_ever_clogged("...##########!!!....................."), "the end of one");
        assert!(!is_ever_clogged("...###................................#########"), "another, later");
        assert!(!is_ever_clogged("...###c#######################"), "another, at once");
        assert!(is_ever_clogged("...#.......####"), "an idle link backs up in its turn");
        assert!(is_ever_clogged("...##########!##########"), "a trickle");
    }
}
