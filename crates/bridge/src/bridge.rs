//! The bridge itself, between one Tidewire node and one legacy node.
//!
//! It works in rounds, and the order within a round matters: it reads the node's clock, then the node's admissions to
//! their end, and only then wraps what is not among them. So however long it has been down or paused, it does not wrap a
//! payment that its node already holds. If it is held up in the middle of a round, it wraps nothing until the next.
//! A listing takes round trips to the node's slowest peer, so one serves for all that had come before it, in many batches.
//!
//! A node may fall behind or fill up at any time. Meanwhile what it admits still crosses, but nothing is wrapped.
//! So it is while nothing confirms the node's clock.
//!
//! After any failure it starts over, and both nodes tell it again what they hold. So it does when its node has
//! [restarted, or had its clock set](crate::epoch). If that has found damage on its disk, the bridge reads its pool anew, and
//! has what is gone [sent again](crate::replay).

mod unwrapping;
mod wrapping;

use anyhow::{Context, Result, ensure};
use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tidewire_client::{Admission, Admissions, AdmissionsQuery, Client, ClockCheck, ClockVerdict, Moment};
use tidewire_transaction::{Lifetime, TransactionId};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::{info, warn};

use self::wrapping::BATCH_BYTES_MIN;
use crate::early::Early;
use crate::epoch::{Epoch, Reading};
use crate::held::Held;
use crate::horizon::Horizon;
use crate::inbox::{self, Inbox};
use crate::index::Index;
use crate::legacy::Limits;
use crate::remembered::Remembered;
use crate::replay::{Links, NoSecondLink, Replays};
use crate::spreading::Spreading;
use crate::status::Status;
use crate::{Payment, legacy};

/// The rest after a round that left no backlog. It is also what a crossing adds to delivery, at the most.
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A node that has frozen keeps its connections open, so only its silence shows that it is time to connect again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// Nothing is wrapped by a reading of the clock, and of the pool, that is older than this.
const ROUND_TIME_MAX: Duration = Duration::from_secs(60);
/// A round takes payments from the legacy node for no longer than this, and submits for this or as long as its listing took.
const TURN_TIME: Duration = Duration::from_secs(1);
/// After reading the node's pool the bridge works for as long as that took, within these limits, before it reads it anew.
const REREADING_REST: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(30);

/// Why a bridge does not run.
#[derive(Debug, thiserror::Error)]
#[error("the node takes no imports from this bridge, so late payments could not cross")]
struct NoImports;

/// Carries payments between a Tidewire node and the legacy node at `legacy_address`, which keeps to these limits.
///
/// It fails only if some payments could never cross: the limits are too large, the node refuses imports, or the legacy
/// node has never granted a second link.
pub async fn run(node: Client, legacy_address: &str, limits: Limits) -> Result<Infallible> {
    limits.check()?;
    // If the next dial succeeds after a link has timed out, the legacy node is only slow to read.
    let mut has_timed_out = false;
    let links = Arc::default();
    loop {
        let Err(error) = connect_and_carry(&node, legacy_address, limits, &links, &mut has_timed_out).await;
        if error.is::<NoSecondLink>() || error.is::<NoImports>() {
            return Err(error);
        }
        warn!("starting over: {error:#}");
        if error.is::<Elapsed>() {
            node.dial_anew();
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn require_imports(node: &Client) -> Result<()> {
    match within(ANSWER_TIMEOUT, node.import(&[], false)).await? {
        Err(refusal @ tidewire_client::Error::Refused { status: 401 | 403 | 404, .. }) => {
            Err(refusal).context(NoImports)
        }
        // Any other trouble shows again next.
        _ => Ok(()),
    }
}

async fn connect_and_carry(
    node: &Client,
    legacy_address: &str,
    limits: Limits,
    links: &Arc<Links>,
    has_timed_out: &mut bool,
) -> Result<Infallible> {
    let status = status_of(node).await?;
    let (lifetime, damage_found) = (status.lifetime()?, status.damage_found);
    require_imports(node).await?;
    let is_slow = std::mem::take(has_timed_out);
    let (mut reader, legacy) = legacy::dial(legacy_address).await?;
    is_slow.then(|| legacy.wait_for_a_slow_reader()).transpose()?;
    info!(node = node.address(), legacy = legacy_address, "bridging");
    let (sender, inbox) = inbox::channel();
    let read = async {
        loop {
            let payment = reader.receive().await?;
            links.first_has_spoken.store(true, Relaxed);
            sender.send(payment).await?;
        }
    };
    let bridge = Bridge {
        node,
        lifetime,
        legacy,
        inbox,
        limits,
        replays: Replays::new(legacy_address, links.clone()),
        waiting: VecDeque::new(),
        held: Held::default(),
        batch_bytes: BATCH_BYTES_MIN,
        margin: wrapping::MARGIN_MAX,
        epoch: Epoch::default(),
        damage_found: Some(damage_found),
        read_from: Instant::now(),
        reread_at: None,
        partial_since: None,
        clock_check: ClockCheck::default(),
        is_clock_in_doubt: false,
        reading: (status.common.time_ms, status.asked),
        connected_at_ms: status.common.time_ms,
        index: Index::default(),
        misdated: Index::default(),
        misdated_at_ms: 0,
        short_lived: Index::default(),
        expired: Remembered::new(),
        barred: Remembered::new(),
        oversized: Remembered::new(),
        early: Early::new(lifetime),
        horizon: None,
        spreading: Spreading::default(),
        passed_over: 0,
        report_at: Instant::now(),
        orphans: BTreeSet::new(),
        cursor: None,
        following: None,
    };
    let Err(error): Result<Infallible> = tokio::select! {
        end = read => end,
        end = bridge.carry() => end,
    };
    *has_timed_out = error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::TimedOut);
    Err(error)
}

async fn within<T>(limit: Duration, request: impl Future<Output = T>) -> Result<T> {
    timeout(limit, request).await.with_context(|| format!("the node has not answered in {} s", limit.as_secs()))
}

/// On a thin line one admission can take any time, so only silence counts.
async fn next_of(admissions: &mut Admissions) -> Result<Result<Option<Vec<Admission>>, tidewire_client::Error>> {
    let mut since = Instant::now();
    loop {
        match timeout_at(since + ANSWER_TIMEOUT, admissions.next()).await {
            Err(_) if admissions.heard_at() > since => since = admissions.heard_at(),
            next => return next.context("the node has fallen silent"),
        }
    }
}

async fn status_of(node: &Client) -> Result<Status> {
    within(ANSWER_TIMEOUT, Status::of(node)).await?
}

/// The time by a reading of the node's clock that is so old, unless the node has to be asked again.
fn count_on(time_ms: u64, age: Duration, lifetime: &Lifetime) -> Option<u64> {
    let age_ms = age.as_millis() as u64;
    (age <= ANSWER_TIMEOUT && age_ms <= lifetime.ttl_ms / 16).then(|| time_ms + age_ms)
}

struct Bridge<'a> {
    node: &'a Client,
    lifetime: Lifetime,
    legacy: legacy::Writer,
    inbox: Inbox,
    limits: Limits,
    replays: Replays,
    /// Payments from the legacy node that Tidewire may lack: about what an inbox holds, and those that were held.
    waiting: VecDeque<Payment>,
    held: Held,
    /// The next batch is full at this size.
    batch_bytes: usize,
    /// How long it may take to arrive.
    margin: Duration,
    epoch: Epoch,
    /// How much the node had found before the bridge began to read its pool. `None` if it has lost something since.
    damage_found: Option<u64>,
    /// When that was, and, once it has ended, when it may be begun anew.
    read_from: Instant,
    reread_at: Option<Instant>,
    /// Since when the node has been partial although it has caught up.
    partial_since: Option<Instant>,
    clock_check: ClockCheck,
    is_clock_in_doubt: bool,
    /// What the node's clock last read, and when it was asked.
    reading: (u64, Moment),
    /// By the node's clock.
    connected_at_ms: u64,
    index: Index,
    /// The payments in it that the legacy node has not been sent, since their own time is far from their stamp.
    misdated: Index,
    /// When the last of those was admitted.
    misdated_at_ms: u64,
    /// Envelopes that do not [last](crate::envelope::lasts). A child names one if its parent has no other, as a wallet would.
    short_lived: Index,
    /// Envelopes that have expired, or would have if they had been made. A child that crosses late still names them.
    expired: Remembered<TransactionId>,
    /// Payments that cannot cross to Tidewire, and their descendants, which a ledger must not be given without them.
    barred: Remembered<()>,
    /// Payments on Tidewire that are beyond the legacy limits, and their descendants, which a legacy node drops.
    oversized: Remembered<()>,
    early: Early,
    /// Set when the first payment is wrapped, and so by a clock that is confirmed.
    horizon: Option<Horizon>,
    spreading: Spreading,
    /// How many it has not been sent and have yet to be reported, and when they may be.
    passed_over: usize,
    report_at: Instant,
    /// The envelopes in the node's pool that descend from one that it has lost.
    orphans: BTreeSet<TransactionId>,
    /// How far the node's admissions have been read.
    cursor: Option<String>,
    /// A stream from there, if the last round ended amid one of its lines.
    following: Option<Admissions>,
}

impl Bridge<'_> {
    async fn carry(mut self) -> Result<Infallible> {
        loop {
            self.report_passed_over();
            let status = self.status().await?;
            let now_ms = status.common.time_ms;
            self.expire(now_ms);
            self.replays.advance(&mut self.held, &mut self.waiting, self.lifetime.oldest_alive_ms(now_ms))?;
            self.take_from_legacy(now_ms).await;
            self.held.release_due(&mut self.waiting);
            self.legacy.send(&self.spreading.take_due()).await?;
            let has_rested = self.reread_at.is_some_and(|at| Instant::now() >= at);
            if self.damage_found != Some(status.damage_found) && has_rested {
                self.forget_the_pool(&status);
            }
            let listed_from = Instant::now();
            if !self.believes_clock(&status) || !status.allows_wrapping(self.partial_since) || !self.read_all().await? {
                self.follow_for(RETRY_INTERVAL).await?;
                continue;
            }
            let rest = self.read_from.elapsed().clamp(*REREADING_REST.start(), *REREADING_REST.end());
            self.reread_at.get_or_insert(Instant::now() + rest);
            let deadline = Instant::now() + listed_from.elapsed().max(TURN_TIME);
            while status.asked.age() <= ROUND_TIME_MAX && Instant::now() < deadline {
                if !self.carry_to_tidewire(listed_from).await? {
                    sleep(RETRY_INTERVAL).await;
                    break;
                } else if self.waiting.is_empty() {
                    sleep(ROUND_INTERVAL).await;
                    break;
                }
            }
        }
    }

    /// All that the legacy node has sent is missing until the node lists it again.
    fn forget_the_pool(&mut self, status: &Status) {
        warn!("the node may have lost payments to damage, so its pool is read anew");
        self.held.add_missing(self.index.take_sent());
        (self.misdated, self.short_lived, self.orphans, self.cursor, self.following) = Default::default();
        (self.damage_found, self.connected_at_ms) = (Some(status.damage_found), status.common.time_ms);
        (self.read_from, self.reread_at) = (Instant::now(), None);
    }

    fn report_passed_over(&mut self) {
        if self.passed_over > 0 && Instant::now() >= self.report_at {
            warn!(
                "passed over {} of Tidewire's payments, whose time is too far from now or which are beyond the legacy limits",
                self.passed_over
            );
            (self.passed_over, self.report_at) = (0, Instant::now() + REPORT_INTERVAL);
        }
    }

    fn expire(&mut self, now_ms: u64) {
        let oldest_ms = self.lifetime.oldest_alive_ms(now_ms);
        for (payment, carrier) in self.index.forget_before(oldest_ms) {
            self.expired.insert(payment, carrier, now_ms);
        }
        self.expired.forget_before(oldest_ms);
        self.misdated.forget_before(oldest_ms);
        self.short_lived.forget_before(oldest_ms);
        self.barred.forget_before(oldest_ms);
        self.oversized.forget_before(oldest_ms);
        self.early.forget_before(oldest_ms);
        self.orphans = self.orphans.split_off(&TransactionId { created_ms: oldest_ms, hash: [0; 32] });
    }

    async fn status(&mut self) -> Result<Status> {
        let asked_at = Instant::now();
        let status = status_of(self.node).await?;
        let (time_ms, uptime_ms) = (status.common.time_ms, status.uptime_ms);
        let is_the_same = self.epoch.continues(Reading { time_ms, uptime_ms, asked_at, took: asked_at.elapsed() });
        ensure!(is_the_same, "the node has restarted, its clock has been set, or another answers in its place");
        let is_partial = status.partial && status.common.caught_up;
        self.partial_since = is_partial.then_some(self.partial_since.unwrap_or(asked_at));
        self.reading = (time_ms, status.asked);
        Ok(status)
    }

    fn believes_clock(&mut self, status: &Status) -> bool {
        let verdict = self.clock_check.judge(&status.common, status.asked);
        let is_in_doubt = matches!(verdict, ClockVerdict::Unconfirmed | ClockVerdict::Disputed);
        if !std::mem::replace(&mut self.is_clock_in_doubt, is_in_doubt) && is_in_doubt {
            warn!("nothing crosses to Tidewire while the node's clock is disputed, or no other confirms it");
        }
        verdict == ClockVerdict::Confirmed
    }

    /// The node's time. A slow legacy node can hold a round up for any length of time.
    async fn now_ms(&mut self) -> Result<u64> {
        match count_on(self.reading.0, self.reading.1.age(), &self.lifetime) {
            Some(now_ms) => Ok(now_ms),
            None => Ok(self.status().await?.common.time_ms),
        }
    }

    /// Carries over all that the node has admitted. Returns whether that is all that it can get.
    ///
    /// A node may vouch for no listing until expiry, if one peer shows what it never sends, or a parent is lost. By then
    /// every payment that waited would be too old to cross, which is worse than a second envelope.
    async fn read_all(&mut self) -> Result<bool> {
        if self.read_to_end(self.query(false)).await? {
            self.orphans.clear();
            return Ok(true);
        }
        Ok(self.status().await?.allows_wrapping(self.partial_since)
            && self.read_to_end(AdmissionsQuery { partial: true, ..self.query(false) }).await?)
    }

    /// Carries over what a listing has. Returns whether it came to its end.
    async fn read_to_end(&mut self, query: AdmissionsQuery) -> Result<bool> {
        // A node that is no longer ready refuses the listing, or breaks it off. Any other trouble shows again next.
        let Ok(mut admissions) = within(ANSWER_TIMEOUT, self.node.admissions(&query)).await? else {
            return Ok(false);
        };
        self.following = None;
        loop {
            match next_of(&mut admissions).await? {
                Ok(Some(admitted)) => self.carry_to_legacy(admitted, query.partial).await?,
                end => return Ok(end.is_ok()),
            }
        }
    }

    /// Carries over what comes in this time. While a node is not ready, a partial listing may give a child without its parent.
    async fn follow_for(&mut self, time: Duration) -> Result<()> {
        let mut admissions = match self.following.take() {
            Some(admissions) => admissions,
            None => within(ANSWER_TIMEOUT, self.node.admissions(&self.query(true))).await??,
        };
        let deadline = Instant::now() + time;
        while Instant::now() < deadline
            && let Ok(admitted) = timeout_at(deadline, admissions.next()).await
        {
            self.carry_to_legacy(admitted?.context("the node's stream has ended")?, false).await?;
        }
        self.following = Some(admissions).filter(|it| it.is_amid_a_line() && it.heard_at().elapsed() < ANSWER_TIMEOUT);
        Ok(())
    }

    fn query(&self, follow: bool) -> AdmissionsQuery {
        AdmissionsQuery { after: self.cursor.clone(), follow, bodies: true, ..AdmissionsQuery::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_of_the_clock_is_counted_on_from_and_then_replaced() {
        let after = |seconds| count_on(5, Duration::from_secs(seconds), &Lifetime::default());
        assert_eq!([2, 31].map(after), [Some(2005), None]);
    }
}
