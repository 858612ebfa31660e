//! Telling a follower that transactions may have expired before it was given them.
//!
//! Its checkpoint says when it last had everything. If that is a `ttl` ago, anything may have come and gone, here or
//! elsewhere. Otherwise only what came late or was there already can have, and this node's pool tells whether any has.
//! Besides, the node may know of something that it never got, or damage may have taken something whose stamp is not known.

use std::sync::Mutex;
use tidewire_store::{Checkpoint, Cursor, Reader, Unread};
use tidewire_transaction::Slice;

use super::Api;
use super::answer::Problem;
use super::feed::find_time;
use super::stall::unless_stalled;

/// One that begins at the start of a pool begins with what is expiring, and needs this part of a `ttl` to get ahead.
const HEAD_START_FRACTION: u64 = 64;
const HEAD_START_MIN_MS: u64 = 2000;

/// A checkpoint may be taken between a debt's expiry and the news of that.
const NEWS_LAG_MS: u64 = 1000;

/// What one feed has yet to ask the pool about.
pub(super) struct Lookout {
    unread: Unread,
    /// It need not hear of debts that had expired when the living stamps began here.
    told_before_ms: u64,
    /// The same as of its checkpoint, and how much damage had been found at its last look.
    alive_from_ms: u64,
    damage_found: u64,
    /// Whether something has expired unread, and the follower has yet to be told.
    pub has_missed: bool,
}

/// The damage that the store had found when a follower last looked.
#[derive(Default)]
pub(crate) struct Damage(Mutex<Found>);

#[derive(Clone, Copy, Default)]
struct Found {
    count: u64,
    /// It lay up to this position.
    reach: u64,
    /// Where the living stamps began when the last was noticed.
    alive_from_ms: u64,
}

impl Damage {
    fn of(&self, pool: &Reader) -> Found {
        let (stats, mut found) = (pool.stats(), self.0.lock().expect("panics abort"));
        // What earlier runs have found counts as one more finding, since no record says which followers they have told.
        let count = stats.damage_found + u64::from(stats.damaged_before > 0);
        if count > found.count {
            let reach = stats.damaged_before.saturating_sub(1).min(pool.end().position());
            *found = Found { count, reach, alive_from_ms: pool.expired_before_ms() };
        }
        *found
    }
}

impl Api {
    /// The time by which checkpoints are dated and judged. It is the clock's, unless the node does not expire by that.
    pub(super) fn believed_ms(&self) -> u64 {
        let (clock_ms, lifetime) = (self.clock.unix_ms(), self.relay.lifetime);
        let (floor_ms, lag_ms) = (self.pool.expired_before_ms(), self.milestones.expiry_lag().as_millis() as u64);
        let expiry_ms = floor_ms.saturating_add(lifetime.span_ms()).saturating_add(lag_ms);
        let agrees = clock_ms.abs_diff(expiry_ms) <= lifetime.max_clock_error_ms + HEAD_START_MIN_MS;
        if agrees || floor_ms == 0 { clock_ms } else { expiry_ms }
    }

    /// For a follower that has had nothing yet. It only says from when on that is to be told.
    pub(super) fn first_checkpoint(&self) -> Checkpoint {
        let head_start_ms = (self.relay.lifetime.ttl_ms / HEAD_START_FRACTION).max(HEAD_START_MIN_MS);
        Checkpoint::of_nothing(self.believed_ms() + head_start_ms)
    }
}

impl Lookout {
    pub async fn begin(api: &Api, checkpoint: &Checkpoint, cursor: Cursor) -> Result<Self, Problem> {
        let (lifetime, taken_at_ms) = (api.relay.lifetime, checkpoint.taken_at_ms());
        let alive_at = |time_ms| Slice::containing(lifetime.oldest_alive_ms(time_ms));
        let unread = Unread { after: 0, admitted_from_ms: 0, stamped_from: alive_at(taken_at_ms) };
        let told_before_ms = lifetime.oldest_alive_ms(taken_at_ms.saturating_sub(NEWS_LAG_MS));
        let fresh = Self { unread, told_before_ms, alive_from_ms: told_before_ms, damage_found: 0, has_missed: false };
        let unread = if checkpoint.is_of_nothing() {
            unread
        } else if api.pool.owns(checkpoint.end()) {
            Unread { after: checkpoint.end().position(), ..unread }
        } else {
            // It was taken by another node's clock.
            let admitted_from_ms = taken_at_ms.saturating_sub(lifetime.max_clock_error_ms);
            let after = unless_stalled(find_time(api, admitted_from_ms)).await?.position();
            let unread =
                Unread { after: cursor.position(), admitted_from_ms, stamped_from: alive_at(admitted_from_ms) };
            if api.pool.has_cleared_away(unread) || was_never_offered(api, checkpoint, unread).await? {
                return Ok(Self { unread: Unread { after, ..unread }, has_missed: true, ..fresh });
            }
            Unread { after, ..unread }
        };
        let mut lookout = Self { unread, ..fresh };
        lookout.look(api, cursor).await.map(|_| lookout)
    }

    /// The follower begins at this cursor, and wants all that was admitted since a time, of which some may have expired.
    pub async fn look_back(&mut self, api: &Api, cursor: Cursor, since_ms: u64) -> Result<(), Problem> {
        let stamped_from = Slice::containing(api.relay.lifetime.oldest_alive_ms(since_ms));
        let unread = Unread { after: cursor.position(), admitted_from_ms: since_ms, stamped_from };
        self.has_missed |=
            api.pool.has_cleared_away(Unread { after: 0, ..unread }) || has_any_expired(api, unread).await?;
        Ok(())
    }

    /// Whether anything after this cursor has expired since the last look.
    pub async fn look(&mut self, api: &Api, cursor: Cursor) -> Result<bool, Problem> {
        let floor = Slice::containing(api.pool.expired_before_ms());
        let unread = Unread { after: self.unread.after.max(cursor.position()), ..self.unread };
        let has_missed = has_any_expired(api, unread).await?;
        let unpaid_before_ms = api.milestones.unpaid_before_ms();
        let damage = api.checkpointer.damage.of(&api.pool);
        let is_damage_ahead = std::mem::replace(&mut self.damage_found, damage.count) < damage.count
            && unread.after < damage.reach
            && self.alive_from_ms < damage.alive_from_ms;
        let has_missed = has_missed || is_damage_ahead || unpaid_before_ms > self.told_before_ms;
        self.told_before_ms = self.told_before_ms.max(unpaid_before_ms);
        self.unread.stamped_from = self.unread.stamped_from.max(floor);
        self.has_missed |= has_missed;
        Ok(has_missed)
    }
}

async fn has_any_expired(api: &Api, unread: Unread) -> Result<bool, Problem> {
    match api.pool.has_any_expired_lately(unread) {
        Some(has_expired) => Ok(has_expired),
        None => {
            let pool = api.pool.clone();
            unless_stalled(api.search(move || pool.has_any_expired(unread))).await
        }
    }
}

/// Whether something ahead of the cursor has expired that this node had before the checkpoint was taken, and the other had
/// not. That one may have been parted from it without knowing.
async fn was_never_offered(api: &Api, checkpoint: &Checkpoint, unread: Unread) -> Result<bool, Problem> {
    let (pool, checkpoint, unread) = (api.pool.clone(), checkpoint.clone(), Unread { admitted_from_ms: 0, ..unread });
    let search = move || if pool.has_any_expired(unread) { pool.may_have_had_more(&checkpoint) } else { Ok(false) };
    unless_stalled(api.search(search)).await?.map_err(Problem::busy)
}
