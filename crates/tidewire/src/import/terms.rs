//! Whether a node keeps what it is sent on the terms that the source has promised: in the same network, and for as long.

use indicatif::HumanCount;
use std::time::Duration;
use tidewire_node::Provenance;
use tidewire_node::status::Report;
use tidewire_transaction::Lifetime;

use super::tally::Tally;

/// Peers' clocks are known only to a second or so.
const TOLERANCE_MIN_MS: u64 = 2000;

/// What the source says of itself, and what the operator vouches for.
#[derive(Default)]
pub struct Terms {
    pub source: Provenance,
    /// The source cannot vouch for those, though it can object.
    pub has_foreign_records: bool,
    pub given_ttl: Option<Duration>,
    pub is_clock_right: bool,
}

impl Terms {
    /// A network of the source's that is not this one.
    pub fn other_network(&self, own: &str) -> Option<&String> {
        self.source.networks.iter().find(|&network| network != own)
    }

    /// How long after its stamp a transaction was to be kept. A source that does not say has the default `ttl`.
    pub fn life_ms(&self, node: &Report) -> u64 {
        let in_ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        let life_of = |ttl_ms: u64| ttl_ms.saturating_add(node.max_clock_error_ms);
        let known = self.source.life.map(in_ms).max(self.given_ttl.map(in_ms).map(life_of));
        known.unwrap_or(life_of(Lifetime::default().ttl_ms))
    }

    /// Whether the source was a network of one. If it does not record that, it passes for one only beside another.
    pub fn was_alone(&self, node: &Report) -> bool {
        self.source.is_alone.unwrap_or(node.address.is_none() && node.known_addresses + node.links.len() == 0)
    }

    /// Why the source must be kept, though the node has answered for these transactions.
    pub fn objections(&self, tally: &Tally, node: &Report) -> Vec<String> {
        let of_living = self.doubt_about_life(node).filter(|_| tally.imported + tally.held > 0);
        let of_expired = self.doubt_about_expiry(tally, node).filter(|_| tally.expired > 0);
        let of_expired =
            of_expired.map(|why| format!("{} are too old for the node, but {why}", HumanCount(tally.expired)));
        of_living.map(String::from).into_iter().chain(of_expired).collect()
    }

    fn doubt_about_life(&self, node: &Report) -> Option<&'static str> {
        if node.ttl_ms.saturating_add(node.max_clock_error_ms) < self.life_ms(node) {
            return Some(if self.is_ttl_known() {
                "the node has a shorter ttl or max-clock-error than these files; if that is meant, `tidewire adopt` it for them"
            } else {
                "the node has a short ttl, and these files do not record theirs; give it with --source-ttl"
            });
        }
        let latest_ms = self.source.reckoned_ms.max(self.source.wall_ms)?;
        let is_ahead = time_of_peers(node).is_none() && node.time_ms.saturating_sub(latest_ms) > 2 * tolerance_ms(node);
        (is_ahead && !self.is_clock_right).then_some(
            "the node's clock is ahead of this folder's time, so it may delete them early; if it is right, say --clock-is-right",
        )
    }

    fn doubt_about_expiry(&self, tally: &Tally, node: &Report) -> Option<&'static str> {
        if !self.is_ttl_known() {
            return Some("these files do not record their ttl; give it with --source-ttl");
        }
        let expiry_ms = tally.newest_expired_ms.filter(|_| !self.is_clock_right)?.saturating_add(self.life_ms(node));
        let has_come_by = |time_ms: u64, slack_ms| expiry_ms.saturating_sub(time_ms) <= slack_ms;
        if self.source.reckoned_ms.is_some_and(|time_ms| !has_come_by(time_ms, 2 * tolerance_ms(node))) {
            return Some("alive by this folder's own time; to give them up, say --clock-is-right");
        }
        let confirmed_ms = time_of_peers(node).max(self.source.earliest_ms.filter(|_| !self.has_foreign_records));
        (!confirmed_ms.is_some_and(|time_ms| has_come_by(time_ms, tolerance_ms(node))))
            .then_some("no peer has confirmed its clock; if that is right, say --clock-is-right")
    }

    fn is_ttl_known(&self) -> bool {
        self.source.life.filter(|_| !self.has_foreign_records).or(self.given_ttl).is_some()
    }
}

/// The time by most of the node's peers. Inbound ones will do, since they can only bear out what its own clock says.
pub fn time_of_peers(node: &Report) -> Option<u64> {
    Some(node.time_ms.saturating_add_signed(node.clock_ahead_ms.or(node.inbound_clock_ahead_ms)?.saturating_neg()))
}

fn tolerance_ms(node: &Report) -> u64 {
    node.max_clock_error_ms.clamp(TOLERANCE_MIN_MS, u64::MAX / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;
    const NOW_MS: u64 = 1000 * HOUR_MS;

    fn node(clock_ahead_ms: Option<i64>) -> Report {
        Report {
            time_ms: NOW_MS,
            ttl_ms: 2 * HOUR_MS,
            max_clock_error_ms: 120_000,
            clock_ahead_ms,
            ..Report::default()
        }
    }

    fn terms(source_ms: Option<u64>) -> Terms {
        let (life, earliest_ms) = (Some(Duration::from_millis(2 * HOUR_MS + 120_000)), source_ms);
        let source = Provenance { life, earliest_ms, reckoned_ms: source_ms, ..Provenance::default() };
        Terms { source, ..Terms::default() }
    }

    #[test]
    fn expiry_takes_the_word_of_peers_of_the_source_or_of_the_operator_and_no_word_against_it() {
        let tally = Tally { expired: 1, newest_expired_ms: Some(NOW_MS - 3 * HOUR_MS), ..Tally::default() };
        let (then, ahead) = (Some(NOW_MS - 3 * HOUR_MS), Some(3 * HOUR_MS as i64));
        for (source_ms, ahead_ms, is_complete) in [
            (None, None, false),
            (None, Some(0), true),
            (None, ahead, false),
            (Some(NOW_MS), None, true),
            (then, None, false),
            (then, Some(0), false),
        ] {
            let (terms, node) = (terms(source_ms), node(ahead_ms));
            assert_eq!(terms.objections(&tally, &node).is_empty(), is_complete, "{source_ms:?}, {ahead_ms:?}");
            assert!(Terms { is_clock_right: true, ..terms }.objections(&tally, &node).is_empty());
        }
    }

    #[test]
    fn a_shorter_ttl_or_an_unconfirmed_clock_that_is_ahead_would_shorten_the_life_of_what_was_sent() {
        let (tally, earlier) = (Tally { held: 1, ..Tally::default() }, Some(NOW_MS - HOUR_MS));
        let brief = Report { ttl_ms: HOUR_MS, ..node(Some(0)) };
        let cases = [(None, node(None)), (earlier, node(Some(0))), (earlier, node(None)), (None, brief)];
        assert_eq!(cases.map(|(source_ms, node)| terms(source_ms).objections(&tally, &node).len()), [0, 0, 1, 1]);
    }
}
