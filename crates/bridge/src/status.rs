//! What a node says of itself, and what a bridge may do by that.
//!
//! A node's clock may be two minutes out, and bridges agree on a stamp only if they agree on the time to within one. So a
//! payment counts as punctual if it is by any time for which there is evidence.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewire_client::{Client, Moment};
use tidewire_transaction::Lifetime;
use tokio::time::Instant;

use crate::Payment;
use crate::envelope::{STEP_MS, nearest_step};

/// A node that has caught up and is still partial after this is not about to be mended by its peers.
const MENDING_TIME: Duration = Duration::from_secs(15);
/// A stamp that is this near to what a node refuses may be refused by the time that it arrives.
const MARGIN_MS: u64 = 10_000;

/// What the bridge needs of its node's status.
#[derive(Deserialize)]
pub(crate) struct Status {
    #[serde(flatten)]
    pub common: tidewire_client::Status,
    pub uptime_ms: u64,
    ttl_ms: u64,
    pub damage_found: u64,
    pub partial: bool,
    not_ready: Option<String>,
    inbound_clock_ahead_ms: Option<i64>,
    #[serde(skip, default = "Moment::now")]
    pub asked: Moment,
}

/// The time at one moment, in milliseconds since 1970.
pub(crate) struct Times {
    pub node_ms: u64,
    /// By the node's peers, if they have said.
    likeliest_ms: u64,
    credible_ms: RangeInclusive<u64>,
    error_max_ms: u64,
}

/// When the node last admitted, by its clock, what no client can just have submitted.
#[derive(Default)]
pub(crate) struct Backlog(Option<u64>);

impl Status {
    pub async fn of(node: &Client) -> Result<Self> {
        let asked = Moment::now();
        let status = Self::deserialize(node.status_json().await?).context("the node's status is malformed")?;
        Ok(Self { asked, ..status })
    }

    pub fn lifetime(&self) -> Result<Lifetime> {
        let max_clock_error_ms = self.common.max_clock_error_ms.unwrap_or(0);
        ensure!(max_clock_error_ms >= STEP_MS, "the network's max-clock-error must be at least {STEP_MS} ms");
        Ok(Lifetime { ttl_ms: self.ttl_ms, max_clock_error_ms })
    }

    /// Earlier releases never say `caught_up` of a network of one. But they name a lost parent only if all else is well.
    pub fn has_caught_up(&self) -> bool {
        self.common.caught_up || self.not_ready.as_ref().is_none_or(|reason| reason.contains("lost a parent"))
    }

    /// For how long at most its clients' payments have had a way out, however long ago it admitted them. Nothing tells
    /// whether it was cut off in its last run.
    pub fn in_touch_for(&self) -> Duration {
        Duration::from_millis(if self.has_caught_up() { self.uptime_ms } else { 0 })
    }

    /// A node that is cut off or catching up may lack an envelope that the others have. One that is unready only for a
    /// parent that nobody has would stay so for longer than payments may wait.
    pub fn allows_wrapping(&self, partial_since: Option<Instant>) -> bool {
        let may_be_mended = partial_since.is_some_and(|since| since.elapsed() < MENDING_TIME);
        self.not_ready.is_none() || self.common.busy.is_none() && self.has_caught_up() && !may_be_mended
    }

    pub fn times(&self, lifetime: &Lifetime) -> Times {
        // Anyone may dial, so what those say counts only within the error that any clock may have.
        let by_inbound =
            self.inbound_clock_ahead_ms.filter(|it| it.unsigned_abs() <= lifetime.max_clock_error_ms + MARGIN_MS);
        Times::new(
            self.common.time_ms,
            self.common.clock_ahead_ms.or(by_inbound),
            self.asked.unix_ms(),
            lifetime.max_clock_error_ms,
        )
    }
}

impl Times {
    fn new(node_ms: u64, ahead_ms: Option<i64>, own_ms: u64, error_max_ms: u64) -> Self {
        let likeliest_ms = node_ms.saturating_sub_signed(ahead_ms.unwrap_or(0));
        let own_ms = if own_ms.abs_diff(node_ms) <= error_max_ms + MARGIN_MS { own_ms } else { node_ms };
        let earliest_ms = node_ms.min(likeliest_ms).min(own_ms);
        let latest_ms = node_ms.max(likeliest_ms).max(own_ms);
        Self { node_ms, likeliest_ms, credible_ms: earliest_ms..=latest_ms, error_max_ms }
    }

    /// The time by which to wrap a payment. If that may be punctual, it gives the payment's own time for a stamp, even one
    /// that the node does not take. Any other stamp would make a second transaction.
    pub fn for_wrapping(&self, payment: &Payment) -> u64 {
        let nearest_ms = payment.time_ms().clamp(*self.credible_ms.start(), *self.credible_ms.end());
        if nearest_step(payment, nearest_ms) == payment.time_ms() {
            nearest_ms
        } else if nearest_step(payment, self.likeliest_ms).abs_diff(self.node_ms) + MARGIN_MS <= self.error_max_ms {
            self.likeliest_ms
        } else {
            self.node_ms
        }
    }

    /// How far the node's clock is likely to be ahead.
    pub fn ahead_ms(&self) -> i64 {
        self.node_ms.wrapping_sub(self.likeliest_ms) as i64
    }

    /// Whether the node takes such a stamp.
    pub fn allow(&self, created_ms: u64) -> bool {
        created_ms.abs_diff(self.node_ms) <= self.error_max_ms
    }
}

impl Backlog {
    pub fn note(&mut self, created_ms: u64, admitted_at_ms: u64, lifetime: &Lifetime) {
        if admitted_at_ms.saturating_sub(created_ms) > 2 * lifetime.max_clock_error_ms + MARGIN_MS {
            self.0 = Some(admitted_at_ms);
        }
    }

    /// Whether a node that is ready, but has been partial for so long, is still getting old envelopes, as from a peer that
    /// is behind. A peer can keep it so, and so that counts only for a part of the time that a payment may wait.
    pub fn is_coming(&self, partial_for: Option<Duration>, now_ms: u64, lifetime: &Lifetime) -> bool {
        partial_for.is_some_and(|time| time < Duration::from_millis(lifetime.ttl_ms / 8))
            && self.0.is_some_and(|at_ms| now_ms.abs_diff(at_ms) < MENDING_TIME.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const NOON_MS: u64 = 1_800_000_000_000;

    /// The stamp of a payment of this age, if the node's clock is so far ahead, and that is known in one of three ways, or not at all.
    fn stamp(age_ms: i64, ahead_ms: i64, witness: u8) -> (Payment, u64, bool) {
        let node_ms = NOON_MS.saturating_add_signed(ahead_ms);
        let times = match witness {
            0 => Times::new(node_ms, Some(ahead_ms), node_ms, STEP_MS),
            1 => Times::new(node_ms, Some(0), NOON_MS, STEP_MS),
            2 => Times::new(node_ms, None, NOON_MS, STEP_MS),
            _ => Times::new(node_ms, None, node_ms, STEP_MS),
        };
        let payment = Payment::new(NOON_MS.saturating_add_signed(-age_ms), &[], b"").unwrap();
        let created_ms = nearest_step(&payment, times.for_wrapping(&payment));
        (payment, created_ms, times.allow(created_ms))
    }

    #[test]
    fn a_node_that_is_behind_after_a_restart_may_be_holding_up_payments_of_its_last_run() {
        let in_touch_s = |(uptime_ms, caught_up): (u64, bool)| {
            let status = format!(
                r#"{{"time_ms":0,"uptime_ms":{uptime_ms},"ttl_ms":0,"damage_found":0,"transactions":9,"caught_up":{caught_up},
                "partial":true,"peers":{{"outbound":0,"inbound":0,"inbound_max":0}},"not_ready":"no peer","unbroadcast":0}}"#
            );
            serde_json::from_str::<Status>(&status).unwrap().in_touch_for().as_secs()
        };
        assert_eq!([(1_000, false), (30_000, false), (3_000, true)].map(in_touch_s), [0, 0, 3]);
    }

    #[test]
    fn a_node_that_only_dials_has_not_caught_up_until_it_says_so() {
        let status = |not_ready: &str| {
            let status = format!(
                r#"{{"time_ms":0,"uptime_ms":0,"ttl_ms":0,"damage_found":0,"transactions":0,"caught_up":false,"partial":true,
                "peers":{{"outbound":1,"inbound":0,"inbound_max":0}},"not_ready":"{not_ready}"}}"#
            );
            serde_json::from_str::<Status>(&status).unwrap()
        };
        assert!(!status("the node is catching up").allows_wrapping(None));
        assert!(status("this node's disk may have lost a parent, which it has yet to get back").allows_wrapping(None));
    }

    #[test]
    fn late_payments_wait_for_a_backlog_but_not_for_wallets_with_wrong_clocks_nor_for_ever() {
        let is_coming = |age_ms: u64, since_ms: u64, partial_s: Option<u64>| {
            let (mut backlog, lifetime) = (Backlog::default(), Lifetime::default());
            backlog.note(NOON_MS - age_ms, NOON_MS, &lifetime);
            backlog.is_coming(partial_s.map(Duration::from_secs), NOON_MS + since_ms, &lifetime)
        };
        assert!(is_coming(600_000, 1000, Some(60)));
        assert!(!is_coming(240_000, 1000, Some(60)) && !is_coming(600_000, 20_000, Some(60)));
        let ahead = Backlog(Some(NOON_MS + 3_600_000));
        assert!(!ahead.is_coming(Some(Duration::ZERO), NOON_MS, &Lifetime::default()), "its clock was wrong");
        assert!(!is_coming(600_000, 1000, Some(1000)) && !is_coming(600_000, 1000, None));
    }

    #[test]
    fn a_late_payment_is_stepped_by_right_clocks_whatever_peers_the_node_has() {
        for witness in 0..4 {
            let (payment, created_ms, is_allowed) = stamp(90_000, 0, witness);
            assert!(is_allowed && created_ms == payment.time_ms() + STEP_MS);
        }
    }

    #[test]
    #[should_panic(expected = "W92")]
    fn a_punctual_one_should_not_be_if_the_node_has_no_peer_and_the_bridge_shares_its_wrong_clock() {
        let (payment, created_ms, _) = stamp(0, 70_000, 3);
        assert!(created_ms == payment.time_ms(), "W92");
    }

    proptest! {
        #[test]
        fn a_punctual_payment_gets_its_own_time_whatever_the_nodes_clock(
            age_ms in -59_999..60_000i64, ahead_ms in -120_000..=120_000i64, witness in 0..3u8,
        ) {
            let (payment, created_ms, _) = stamp(age_ms, ahead_ms, witness);
            prop_assert_eq!(created_ms, payment.time_ms());
        }

        #[test]
        fn none_waits_for_over_a_minute_for_a_stamp_that_the_node_takes(
            age_ms in -600_000..600_000i64, ahead_ms in -120_000..=120_000i64, witness in 0..3u8,
        ) {
            prop_assert!(stamp(age_ms, ahead_ms, witness).2 || stamp(age_ms + 60_001, ahead_ms, witness).2);
        }
    }
}
