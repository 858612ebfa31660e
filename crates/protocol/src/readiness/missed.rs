//! The peers whose links have ended, and that may be about to come back.
//!
//! A proof has to cover the peers that the node had when it lapsed, and not just those that happen to be linked. So each
//! is waited for until it is back, or has had the time that a dial takes. Inbound ones are not while an outbound peer vouches.
//!
//! Peers that dial in later and leave again are not waited for, or strangers could keep that up for ever.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use super::TIMEOUT;
use super::witness::Witness;
use crate::Identity;
use crate::Instant;
use crate::links::{SILENCE_MAX, time_to_be_dialled, time_to_redial};
use crate::wire::Pseudonym;

const GONE_MAX: usize = 32;
/// The words for how long a node's diallers may have been gone when it last ran.
const GONE_FOR: [(&str, Duration); 3] =
    [("linked", Duration::ZERO), ("lately", TIMEOUT.saturating_mul(2)), ("earlier", Duration::MAX)];

#[derive(Default)]
pub(super) struct Missed {
    /// Oldest first.
    gone: Vec<Gone>,
    /// For inbound ones that did not fit, or of which the last run has kept nothing.
    unknown: Option<Wait>,
    /// For how long the node last stood still, and until when the links may end that its peers gave up meanwhile.
    pause: (Duration, Instant),
}

struct Gone {
    peer: Identity,
    wait: Wait,
}

#[derive(Clone, Copy)]
struct Wait {
    is_outbound: bool,
    /// How long a link may take, by how long it has been gone.
    time_to_link: fn(Duration) -> Duration,
    /// For how long it had been gone at this time.
    gone_for: (Duration, Instant),
    until: Instant,
}

impl Wait {
    fn gone_for(&self, now: Instant) -> Duration {
        self.gone_for.0.saturating_add(now - self.gone_for.1)
    }

    fn begin(&mut self, now: Instant) {
        self.until = now + (self.time_to_link)(self.gone_for(now));
    }
}

impl Missed {
    /// The node listens, and has been down for so long. It may not know who had dialled it.
    pub fn expect_diallers(&mut self, now: Instant, downtime: Duration, diallers: Option<Diallers>) {
        let Diallers { all, has_others, gone } =
            diallers.unwrap_or(Diallers { all: Vec::new(), has_others: true, gone: 0 });
        let gone_for = downtime.saturating_add(GONE_FOR[gone].1);
        let wait = Wait { is_outbound: false, time_to_link: time_to_be_dialled, gone_for: (gone_for, now), until: now };
        self.gone.extend(all.into_iter().map(|peer| Gone { wait, peer }));
        self.unknown = has_others.then_some(wait);
        self.returned(now);
    }

    /// Those that the node's next run is to wait for.
    ///
    /// One with other settings may have dialled, last `foreign_dial_at`. The next run may have those settings too.
    pub fn diallers<'a>(
        &'a self,
        now: Instant,
        linked: impl Iterator<Item = &'a Witness>,
        foreign_dial_at: Option<Instant>,
    ) -> Diallers {
        let has_foreign = foreign_dial_at.is_some_and(|at| now - at < TIMEOUT);
        let gone = self.gone.iter().filter(|it| !it.wait.is_outbound);
        let longest = gone.clone().map(|it| &it.wait).chain(&self.unknown).map(|it| it.gone_for(now)).max();
        // Those that seem linked after a pause may have given up at its start.
        let longest =
            longest.max((now < self.pause.1).then_some(self.pause.0)).max(has_foreign.then_some(Duration::MAX));
        let all = linked.filter(|it| !it.is_outbound).map(|it| &it.identity).chain(gone.map(|it| &it.peer));
        let mut all = Vec::from_iter(all.take(GONE_MAX + 1).map(|it| Identity::new(it.key, None, it.pseudonym)));
        let has_others = self.unknown.is_some() || has_foreign || all.len() > GONE_MAX;
        // They would all be waited for as long anyway, and the list would keep changing.
        all.retain(|_| !has_others);
        all.sort_unstable_by_key(|it| it.key);
        Diallers { all, has_others, gone: GONE_FOR.partition_point(|it| it.1 < longest.unwrap_or_default()) }
    }

    /// A link has ended, and its dialler will try again. The peer `is_awaited` if a lapse has yet to be made up with it.
    pub fn add(&mut self, now: Instant, witness: &Witness, is_awaited: bool) {
        let gone_for = if now < self.pause.1 { self.pause.0 } else { Duration::ZERO };
        let is_outbound = witness.is_outbound;
        // An outbound one is dialled as a lost peer, almost without pause. A pin is not.
        let time_to_link = if is_outbound && !witness.is_pinned { time_to_redial } else { time_to_be_dialled };
        let mut wait = Wait { is_outbound, time_to_link, gone_for: (gone_for, now), until: now };
        if is_awaited {
            wait.begin(now);
        }
        self.gone.push(Gone { peer: witness.identity.clone(), wait });
        if self.gone.len() > GONE_MAX {
            let least = self.gone.iter().enumerate().min_by_key(|(_, it)| (it.wait.is_outbound, now < it.wait.until));
            let Gone { wait, .. } = self.gone.remove(least.map_or(0, |(at, _)| at));
            self.unknown = self.unknown.filter(|it| it.until > wait.until).or(Some(wait));
        }
    }

    /// The node has stood still for so long, and its steady clock with it.
    pub fn paused(&mut self, now: Instant, duration: Duration) {
        if duration > SILENCE_MAX {
            self.pause = (duration, now + 2 * SILENCE_MAX);
            self.waits().for_each(|wait| wait.gone_for.0 = wait.gone_for.0.saturating_add(duration));
        }
    }

    /// The node has been out of reach until now.
    pub fn returned(&mut self, now: Instant) {
        self.waits().for_each(|wait| wait.begin(now));
    }

    fn waits(&mut self) -> impl Iterator<Item = &mut Wait> {
        self.gone.iter_mut().map(|it| &mut it.wait).chain(&mut self.unknown)
    }

    /// Forgets those that are back, and returns whether this peer is one.
    pub fn is_back(&mut self, witness: &Witness) -> bool {
        let is_it = |it: &mut Gone| witness.identity.may_be(&it.peer) && (witness.is_outbound || !it.wait.is_outbound);
        self.gone.extract_if(.., is_it).count() > 0
    }

    /// The node has its proof. Whoever stays away from such a node for long is beyond a partition.
    pub fn forget_old(&mut self, now: Instant) {
        self.unknown.take_if(|wait| wait.gone_for(now) >= TIMEOUT);
        self.gone.retain(|it| it.wait.gone_for(now) < TIMEOUT);
    }

    /// How many are waited for.
    pub fn awaited(&self, now: Instant, are_inbound_counted: bool) -> usize {
        let gone = self.gone.iter().filter(|it| it.wait.is_outbound || are_inbound_counted).map(|it| &it.wait);
        gone.chain(self.unknown.iter().filter(|_| are_inbound_counted)).filter(|wait| now < wait.until).count()
    }
}

/// All the peers that have dialled a node lately. They are kept from one run to the next.
///
/// As text it is one line: each one's key, with `~pseudonym` if it has given that. Then comes `others` if those are not all.
/// The last word is `linked`, or `lately` if some have been gone for up to a minute, or `earlier`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Diallers {
    all: Vec<Identity>,
    has_others: bool,
    /// A place in [`GONE_FOR`].
    gone: usize,
}

impl Diallers {
    /// For a node that has run without keeping them. They may have been out of reach for any time.
    pub fn unknown() -> Self {
        Self { all: Vec::new(), has_others: true, gone: GONE_FOR.len() - 1 }
    }
}

/// A line that is no [`Diallers`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("diallers are written like KEY KEY~PSEUDONYM lately")]
pub struct MalformedDiallers;

impl fmt::Display for Diallers {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for Identity { key, pseudonym, .. } in &self.all {
            write!(out, "{key}{} ", pseudonym.map_or(String::new(), |it| format!("~{}", const_hex::encode(it.0))))?;
        }
        write!(out, "{}{}", if self.has_others { "others " } else { "" }, GONE_FOR[self.gone].0)
    }
}

impl FromStr for Diallers {
    type Err = MalformedDiallers;

    fn from_str(line: &str) -> Result<Self, MalformedDiallers> {
        let dialler = |word: &str| match word.split_once('~') {
            Some((key, hex)) => Some((key.parse().ok()?, Some(Pseudonym(const_hex::decode_to_array(hex).ok()?)))),
            None => Some((word.parse().ok()?, None)),
        };
        let mut words = line.split_whitespace().rev().peekable();
        let gone =
            words.next().and_then(|word| GONE_FOR.iter().position(|it| it.0 == word)).ok_or(MalformedDiallers)?;
        let has_others = words.next_if_eq(&"others").is_some();
        let all = words.rev().map(|word| dialler(word).map(|(key, pseudonym)| Identity::new(key, None, pseudonym)));
        let all = all.collect::<Option<Vec<_>>>().filter(|all| all.len() <= GONE_MAX).ok_or(MalformedDiallers)?;
        Ok(Self { all, has_others, gone })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeKey;

    #[test]
    fn diallers_are_read_as_they_were_written_and_no_part_passes_for_all() {
        let line = format!("{} {}~{} earlier", NodeKey([1; 32]), NodeKey([2; 32]), "07".repeat(16));
        for line in [line.as_str(), "lately", "others linked"] {
            assert_eq!(line.parse::<Diallers>().unwrap().to_string(), line);
            assert!((0..line.len()).all(|length| line[..length].parse::<Diallers>().is_err()));
        }
    }
}
