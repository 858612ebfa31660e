//! Merges the versions of a peer's debt, of which a few a second are [superseded](super::superseded).
//!
//! None may be left out: what only one of them shows may have come since, and not be synced. They are merged as lines of the
//! record, whose form [`Debt`] gives.

use std::collections::{BTreeMap, BTreeSet};
use tidewire_protocol::{Debt, SliceRange};

/// Beyond so many ranges, a merged debt is abridged.
const RANGES_MAX: usize = 1024;

/// A debt's line, taken apart.
struct Version<'a> {
    series: Series<'a>,
    /// Where its stamps end, when it lapses, and until when its debtor is known to have run. The greatest of each is the safest.
    end: u64,
    lapses: Option<u64>,
    ran_until: Option<u64>,
    ranges: Vec<&'a str>,
}

/// What the versions of one debt have in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Series<'a> {
    key: &'a str,
    name: &'a str,
    kind: &'a str,
    places: Vec<&'a str>,
    is_endless: bool,
}

/// Leaves at most two debts of each series, which keep their debtor and all their stamps.
pub(super) fn merged(debts: &[Debt]) -> Option<Vec<Debt>> {
    let lines = Vec::from_iter(debts.iter().map(Debt::to_string));
    let mut by_series = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (debt, line) in debts.iter().zip(&lines) {
        let version = Version::parse(line)?;
        by_series.entry(version.series.clone()).or_default().extend([(debt, version)]);
    }
    let mut all = Vec::new();
    for (debts, versions) in by_series.into_values() {
        all.extend(if debts.len() > 2 { merge(&versions)? } else { debts.into_iter().cloned().collect() });
    }
    Some(all)
}

/// The counts get a debt of their own. Beside them, another version's range could be taken to say all that a count stands for.
fn merge(versions: &[Version]) -> Option<Vec<Debt>> {
    let Series { key, name, kind, places, .. } = &versions.first()?.series;
    let end = versions.iter().map(|it| it.end).max()?;
    let lapses = versions.iter().filter_map(|it| it.lapses).max().map_or_else(String::new, |at| at.to_string());
    let ran = versions.iter().filter_map(|it| it.ran_until).max().map_or_else(String::new, |at| format!("0/0/{at}/8"));
    let ranges = BTreeSet::from_iter(versions.iter().flat_map(|it| it.ranges.iter().copied()));
    let (counts, others): (Vec<_>, Vec<_>) = ranges.into_iter().partition(|it| it.contains(':'));
    let debt_of = |ranges: Vec<&str>| {
        let line = format!("{key} {name} {kind}{lapses} {end} {} {} {ran}", ranges.join(" "), places.join(" "));
        let debt: Debt = line.parse().ok()?;
        Some(if ranges.len() > RANGES_MAX { debt.abridged() } else { debt })
    };
    [counts, others].into_iter().filter(|it| !it.is_empty()).map(debt_of).collect()
}

impl<'a> Version<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let (key, name, kind, end) = (words.next()?, words.next()?, words.next()?, words.next()?.parse().ok()?);
        let lapses = kind.strip_prefix("until:").and_then(|at| at.parse().ok());
        let kind = if lapses.is_some() { "until:" } else { kind };
        let (mut places, ranges): (Vec<_>, Vec<_>) = words.partition(|it| it.starts_with("0/0/"));
        let ran_until_of = |word: &str| word.strip_prefix("0/0/")?.strip_suffix("/8")?.parse::<u64>().ok();
        let ran_until = places.iter().find_map(|it| ran_until_of(it));
        places.retain(|it| ran_until_of(it).is_none());
        let series = Series { key, name, kind, places, is_endless: end == SliceRange::END_MAX.0 };
        Some(Self { series, end, lapses, ran_until, ranges })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn debt(rest: impl AsRef<str>) -> Debt {
        format!("{:064x} 192.0.2.1:7400 {}", 1, rest.as_ref()).parse().unwrap()
    }

    #[test]
    fn every_range_is_kept_with_its_proof_and_the_latest_times() {
        let versions = [
            "until:7 90 1:2:3 4?5 0/0/1/6 0/0/2/7 0/0/30/8",
            "until:9 99 1:2:4 6?7?3?1?5?6?7 0/0/1/6 0/0/2/7 0/0/50/8",
            "until:8 95 4?5 0/0/1/6 0/0/2/7 0/0/40/8",
        ];
        let expected =
            ["1:2:3 1:2:4", "4?5 6?7?3?1?5?6?7"].map(|it| format!("until:9 99 {it} 0/0/1/6 0/0/2/7 0/0/50/8"));
        assert_eq!(merged(&versions.map(debt)).unwrap(), expected.map(debt));
    }

    #[test]
    fn a_wait_and_the_debt_of_a_namesake_are_no_versions() {
        let own = |at| debt(format!("claimed 90 {at}?9 0/0/1/6 0/0/2/7 0/0/30/8"));
        for other in ["until:7 90 3?9 0/0/1/6 0/0/2/7 0/0/30/8", "claimed 90 3?9 0/0/5/6 0/0/2/7 0/0/30/8"] {
            let debts = [own(1), own(2), debt(other)];
            let kept = merged(&debts).unwrap();
            assert!(debts.iter().all(|it| kept.contains(it)));
        }
    }

    #[test]
    fn too_many_ranges_are_abridged() {
        let versions = Vec::from_iter((1..2000).map(|end| debt(format!("claimed {end} {}?{end}", end - 1))));
        assert_eq!(merged(&versions).unwrap(), [debt("claimed 1999 0?1999")]);
    }
}
