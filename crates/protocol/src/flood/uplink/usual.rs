//! How much clients submit while the line has room. Strangers cannot take that from them.

use std::time::Duration;

use crate::Instant;

/// It is the less of the last two spells of this length, since a line is found too thin only some time after it is.
const SPELL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Usual {
    began_at: Instant,
    bytes: usize,
    spells: [usize; 2],
}

impl Usual {
    /// So many bytes have been accepted since the last tick.
    pub fn tick(&mut self, now: Instant, bytes: usize, has_room: bool) {
        self.bytes += bytes;
        if has_room && now - self.began_at < SPELL {
            return;
        }
        if has_room {
            self.spells = [self.spells[1], self.bytes];
        }
        (self.began_at, self.bytes) = (now, 0);
    }

    pub fn per_second(&self) -> f64 {
        self.spells[0].min(self.spells[1]) as f64 / SPELL.as_secs_f64()
    }
}
