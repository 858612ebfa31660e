//! Telling that the lateness is the node's own.
//!
//! A node that is short of processor time or of downlink reads everything late, and that looks just like slow peers. If
//! it gives their requests up and asks others, it gets the bodies twice and falls further behind. That mistake is also
//! the proof: the second peer is late too, and brings what the first has sent after all. The node is then **swamped**,
//! and waits a few seconds for any peer that is sending at a good pace.
//!
//! Only peers that the node chose can give the proof. Two hostile ones can stage it, but must then keep up that pace. And
//! it is put to the test again now and then.

use std::time::Duration;

use super::lateness::AFTERMATH;
use crate::Instant;

/// Each test costs a second or two of bodies.
const SPELL_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Swamp {
    spell: Option<Spell>,
}

struct Spell {
    proven_at: Instant,
    late_at: Instant,
}

impl Swamp {
    pub fn proven(&mut self, now: Instant) {
        self.spell.get_or_insert(Spell { proven_at: now, late_at: now });
    }

    /// A feed's parcel has come late.
    pub fn still_late(&mut self, now: Instant) {
        self.spell.iter_mut().for_each(|spell| spell.late_at = now);
    }

    pub fn tick(&mut self, now: Instant) {
        self.spell.take_if(|spell| now - spell.late_at >= AFTERMATH || now - spell.proven_at >= SPELL_MAX);
    }

    pub fn is_current(&self) -> bool {
        self.spell.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds a node is swamped whose feeds are late for so many after the proof.
    fn lasts(late_seconds: u64) -> usize {
        let (mut swamp, at) = (Swamp::default(), |seconds| Instant::from_start(Duration::from_secs(seconds)));
        swamp.proven(at(0));
        let is_swamped = |&second: &u64| {
            if second <= late_seconds {
                swamp.still_late(at(second));
            }
            swamp.tick(at(second));
            swamp.is_current()
        };
        (0..100).filter(is_swamped).count()
    }

    #[test]
    fn it_lasts_while_the_feeds_are_late_but_not_for_ever_on_one_proof() {
        assert_eq!([0, 5, 100].map(lasts), [10, 15, 30]);
    }
}
