//! Telling an uplink that is too thin from one that is cut.
//!
//! Both back up every link that carries this node's submissions, and on a thin one the first late answer can take many
//! seconds. But the launch then moves to idle links. Behind a cut those never answer, or else stay prompt. On a thin
//! uplink they answer once, since an announcement is small, and then back up in their turn. It has to be the
//! same link that does both: when only some are cut, those back up while the others answer.
//!
//! When a cut ends, a link answers and is backed up too. But its answers come ever sooner, and on a thin uplink ever later.
//! That takes a few round trips to show, since TCP begins again with a small window.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::flood::Passage;
use crate::{Instant, LinkId};

/// How long links that have begun to answer get to work off what a cut held up, beside the round trips.
const GRACE: Duration = Duration::from_millis(600);
const GRACE_ROUND_TRIPS: u32 = 2;
/// Prompt answers differ by less than this among themselves.
const GAIN_MIN: Duration = Duration::from_millis(300);
/// An older answer no longer shows that the node is not cut off.
const PROOF_LASTS: Duration = Duration::from_secs(3);
/// A link that has not answered for this long has been closed as silent, or is no longer told anything.
const ANSWER_REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Two spells of being backed up that are further apart than this have nothing to do with each other.
const SPELL_GAP_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Clog {
    spell: Option<Spell>,
}

struct Spell {
    backed_up_at: Instant,
    /// Each link's first and last answer since it began.
    answers: BTreeMap<LinkId, (Answer, Answer)>,
}

#[derive(Clone, Copy)]
struct Answer {
    at: Instant,
    /// How long after its announcement it came.
    age: Duration,
    round_trip: Duration,
}

impl Clog {
    /// A peer has answered an announcement of submissions, however late.
    pub fn answered(&mut self, link: LinkId, age: Duration, round_trip: Duration, now: Instant) {
        if let Some(spell) = &mut self.spell {
            let answer = Answer { at: now, age, round_trip };
            spell.answers.entry(link).or_insert((answer, answer)).1 = answer;
        }
    }

    /// Returns whether the uplink is clogged. If it `was_clogged` lately, one link that clears does not acquit it.
    pub fn tick(
        &mut self,
        now: Instant,
        passage: Passage,
        was_clogged: bool,
        is_backed_up: impl Fn(LinkId) -> bool,
    ) -> bool {
        let is_acquitted = passage == Passage::Cleared && !was_clogged;
        self.spell.take_if(|spell| is_acquitted || now - spell.backed_up_at > SPELL_GAP_MAX);
        if passage != Passage::BackedUp {
            return false;
        }
        let spell = self.spell.get_or_insert(Spell { backed_up_at: now, answers: BTreeMap::new() });
        spell.backed_up_at = now;
        spell.answers.retain(|_, &mut (_, last)| now - last.at < ANSWER_REMEMBERED_FOR);
        let is_slow = |&(first, last): &(Answer, Answer)| {
            let is_gaining = last.age + GAIN_MIN < first.age && !was_clogged;
            let grace = GRACE + GRACE_ROUND_TRIPS * first.round_trip;
            now - first.at >= grace && now - last.at < PROOF_LASTS && !is_gaining
        };
        spell.answers.iter().any(|(&link, answers)| is_slow(answers) && is_backed_up(link))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a tick: `#` backed up, `!` that and an answer, `.` an answer and free, `c` an answer and cleared,
    /// `o` free and an answer from another link, which never backs up. A digit is like `!`, with an answer so many
    /// seconds late.
    fn is_ever_clogged(ticks: &str) -> bool {
        is_ever_clogged_at(Duration::ZERO, ticks)
    }

    fn is_ever_clogged_at(round_trip: Duration, ticks: &str) -> bool {
        let mut clog = Clog::default();
        ticks.chars().zip(0..).any(|(tick, number)| {
            let now = Instant::from_start(Duration::from_millis(100 * number));
            if tick != '#' {
                let age = Duration::from_secs(tick.to_digit(10).unwrap_or(0).into());
                clog.answered(LinkId((tick == 'o').into()), age, round_trip, now);
            }
            let passage = match tick {
                '.' | 'o' => Passage::Free,
                'c' => Passage::Cleared,
                _ => Passage::BackedUp,
            };
            clog.tick(now, passage, false, |link| link == LinkId(0))
        })
    }

    #[test]
    fn only_an_uplink_that_answers_and_stays_backed_up_is_clogged() {
        assert!(!is_ever_clogged("...###................................#########"), "a cut");
        assert!(!is_ever_clogged("...##########!!!....................."), "the end of one");
        assert!(!is_ever_clogged("...###................................#########"), "another, later");
        assert!(!is_ever_clogged("...###c#######################"), "another, at once");
        assert!(!is_ever_clogged("...#oooooooooooo####"), "a cut of some links");
        assert!(is_ever_clogged("...#.......####"), "an idle link backs up in its turn");
        assert!(is_ever_clogged("...##########!##########"), "a trickle");
        assert!(!is_ever_clogged("...##########4443333222211c..."), "the slow end of a cut");
        assert!(is_ever_clogged("...##########1112222"), "a queue that grows");
    }

    #[test]
    fn a_distant_peer_gets_the_time_that_tcp_needs_to_open_its_window_again() {
        let round_trip = Duration::from_millis(200);
        assert!(!is_ever_clogged_at(round_trip, "...##########3####4##211c..."), "the end of a cut");
        assert!(is_ever_clogged_at(round_trip, "...##########3####4####4#"), "a trickle");
    }
}
