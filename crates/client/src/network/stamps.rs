//! The time to stamp by.
//!
//! A node that has met no peer cannot know that its clock is wrong, and would accept by it what no other node will take.
//! So a node's time is believed, for a stamp or for finding one too old, only if it is [confirmed](crate::clock).

use foldhash::HashMap;
use foldhash::quality::RandomState;
use std::hash::BuildHasher;
use std::time::Duration;
use tidewire_transaction::{Transaction, TransactionId};
use tokio::time::sleep;

use super::tries::{ANSWER_TIMEOUT, Setback, within};
use super::{Network, Node, SubmitError};
use crate::{ClockVerdict, Moment, Status};

/// How long one reading of a node's clock is counted on from.
const CLOCK_TRUSTED: Duration = Duration::from_secs(10);
const CLOCK_TRUSTED_IF_BUSY: Duration = Duration::from_secs(1);
/// While only its peers can confirm a node's clock, it is asked again after so long at most, and so often.
const CLOCK_WAIT: Duration = Duration::from_secs(4);
const CLOCK_WAITS_MAX: usize = 4;
/// Stamps are remembered for at least so many payloads.
const REMEMBERED_MIN: usize = 100_000;
/// Beyond this lead over the clock, each equal payload takes its millisecond.
const LEAD_MAX_MS: u64 = 500;
/// An earlier stamp that is further ahead was made by a clock that has since been put right.
const CLOCK_ERROR_MAX_MS: u64 = 120_000;
/// It bounds the parents' stamps that are kept: five times what nodes allow by default.
const AHEAD_MAX_MS: u64 = 600_000;

/// Equal payloads with equal parents and stamps would be one transaction, so each is stamped a millisecond after the last.
#[derive(Debug, Default)]
pub(super) struct Stamps {
    hasher: RandomState,
    /// The last stamps by a hash of the contents, newer and older. A collision only costs a millisecond.
    young: HashMap<u64, u64>,
    old: HashMap<u64, u64>,
    /// By the latest parent's stamp: the last stamp that was ahead of the clock, and so could be made again.
    ahead: HashMap<u64, u64>,
    /// What that was when stamps were last forgotten. New ones lie beyond it.
    floors: HashMap<u64, u64>,
}

impl Stamps {
    /// With whether it has to take its millisecond.
    fn next(&mut self, now_ms: u64, parents: &[TransactionId], payload: &[u8]) -> (u64, bool) {
        if self.young.len() >= REMEMBERED_MIN {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.ahead.retain(|_, stamp_ms| *stamp_ms >= now_ms);
            self.floors = self.ahead.clone();
        }
        let parents_ms = parents.iter().map(|parent| parent.created_ms).max().unwrap_or(0);
        let (earliest_ms, hash) = (now_ms.max(parents_ms), self.hasher.hash_one((parents, payload)));
        let lead_beyond = |last_ms: Option<&u64>| {
            let lead_ms = last_ms.and_then(|it| it.saturating_add(1).checked_sub(earliest_ms));
            lead_ms.filter(|&it| it < CLOCK_ERROR_MAX_MS).unwrap_or(0)
        };
        let lead_ms = lead_beyond(self.young.get(&hash).or(self.old.get(&hash)));
        let stamp_ms = earliest_ms + lead_ms.max(lead_beyond(self.floors.get(&parents_ms)));
        self.young.insert(hash, stamp_ms);
        if (1..=AHEAD_MAX_MS).contains(&(stamp_ms - now_ms)) {
            self.ahead.entry(parents_ms).and_modify(|it| *it = stamp_ms.max(*it)).or_insert(stamp_ms);
        }
        (stamp_ms, lead_ms > LEAD_MAX_MS)
    }
}

impl Network {
    /// An envelope that this network has not made before, stamped with this time or with the latest parent's.
    pub(super) async fn envelope(
        &self,
        now_ms: u64,
        parents: &[TransactionId],
        payload: &[u8],
    ) -> Result<Transaction, SubmitError> {
        let mut stamps = self.shared.stamps.lock().await;
        let (stamp_ms, must_wait) = stamps.next(now_ms, parents, payload);
        if must_wait {
            sleep(Duration::from_millis(1)).await;
        }
        Transaction::new(stamp_ms, parents, payload).map_err(|rule| SubmitError::Invalid(rule.to_string()))
    }

    /// The time by the first node that can be believed, which is then the first to be offered what is stamped with it.
    pub(super) async fn time_ms(&self) -> Result<u64, Vec<(&Node, Setback)>> {
        let mut setbacks = Vec::new();
        for (number, node) in self.round() {
            match node.time_ms().await {
                Ok(time_ms) => {
                    self.prefer(number);
                    return Ok(time_ms);
                }
                Err(setback) => {
                    node.note_setback(&setback);
                    setbacks.push((node, setback));
                }
            }
        }
        Err(setbacks)
    }
}

impl Node {
    async fn time_ms(&self) -> Result<u64, Setback> {
        let reading = *self.clock.lock().expect("no holder panics");
        match reading.filter(|(_, heard)| heard.age() < CLOCK_TRUSTED) {
            Some((time_ms, heard)) => Ok(heard.count_on(time_ms)),
            None => Ok(self.check_clock().await?.stamp_ms(Moment::now().unix_ms())),
        }
    }

    /// The status of a busy node gives a time that suits the other nodes, or none.
    pub(super) fn note_busy(&self, is_clock_refuted: bool) {
        let mut reading = self.clock.lock().expect("no holder panics");
        reading.take_if(|(_, heard)| is_clock_refuted || heard.age() > CLOCK_TRUSTED_IF_BUSY);
    }

    /// The node's status, if its clock can be believed.
    pub(super) async fn check_clock(&self) -> Result<Status, Setback> {
        let mut waits_left = CLOCK_WAITS_MAX;
        loop {
            let asked = Moment::now();
            let status = within(ANSWER_TIMEOUT, self.client.status()).await?;
            let verdict = self.clock_check.lock().expect("no holder panics").judge(&status, asked);
            let heard = Moment::now();
            let reading = (verdict == ClockVerdict::Confirmed).then(|| (status.stamp_ms(heard.unix_ms()), heard));
            *self.clock.lock().expect("no holder panics") = reading;
            match verdict {
                ClockVerdict::Confirmed => return Ok(status),
                ClockVerdict::Pending(wait) if waits_left > 0 => sleep(wait.min(CLOCK_WAIT)).await,
                ClockVerdict::Pending(_) | ClockVerdict::Unconfirmed => return Err(unconfirmed(status.time_ms)),
                ClockVerdict::Disputed => return Err(Setback::DisputedClock(status.time_ms)),
            }
            waits_left -= 1;
        }
    }
}

/// What a `clock` means, given a status that was asked for after it. Behind a load balancer, or once that clock has been
/// put right, the status is of another clock, which must find the stamp too old as well.
pub(super) fn weigh_verdict(time_ms: u64, created_ms: u64, status: &Status) -> Setback {
    let is_good = |error_ms| created_ms < time_ms && status.time_ms.saturating_sub(created_ms) <= error_ms;
    let is_the_same =
        status.time_ms.abs_diff(time_ms) <= status.error_max_ms() && !status.max_clock_error_ms.is_some_and(is_good);
    if is_the_same { Setback::Clock { created_ms, time_ms: status.time_ms } } else { unconfirmed(time_ms) }
}

fn unconfirmed(time_ms: u64) -> Setback {
    Setback::UnconfirmedClock { time_ms, own_ms: Moment::now().unix_ms() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W1403.
    #[test]
    fn a_stamp_that_is_forgotten_is_not_made_again_and_moves_no_other_parents_child() {
        let (mut stamps, parents) = (Stamps::default(), [TransactionId { created_ms: 101_000, hash: [1; 32] }]);
        let first = [(); 3].map(|()| stamps.next(1000, &parents, b"equal").0);
        (0..3 * REMEMBERED_MIN).for_each(|it| assert_eq!(stamps.next(2000, &[], &it.to_le_bytes()).0, 2000));
        assert_eq!((first, stamps.next(3000, &parents, b"equal").0), ([101_000, 101_001, 101_002], 101_003));
    }
}
