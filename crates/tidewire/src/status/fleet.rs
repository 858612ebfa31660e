//! Several nodes, a line each, and then their gaps.

use std::collections::BTreeMap;
use tidewire_node::status::{CLOCK_TOLERANCE_MS, Gap, Report};

use super::table::table;
use super::units::{Count, percent, stamps, time};

const HEADINGS: [&str; 9] = ["NODE", "STATE", "VERSION", "UP", "LINKS", "HELD", "POOL", "GAPS", "REMARK"];
const GAP_HEADINGS: [&str; 5] = ["PEER THAT LEFT", "CREATED", "AGE", "CAUSE", "AT"];
pub const GAP_ADVICE: &str = "bring that peer back, import its folder, or accept the loss with `tidewire forget gaps`";

/// A node that could not be asked has no report.
pub fn describe(nodes: &[(&str, Option<Report>)]) -> String {
    let text = table(HEADINGS, nodes.iter().map(|(api, report)| row(api, report.as_ref())), 3..8);
    let mut by_peer = BTreeMap::<_, Vec<(&str, &Gap)>>::new();
    for (api, gap) in
        nodes.iter().flat_map(|(api, report)| report.iter().flat_map(|it| &it.gaps).map(|gap| (*api, gap)))
    {
        by_peer.entry(&gap.peer).or_default().push((api, gap));
    }
    match by_peer.is_empty() {
        true => text,
        false => format!(
            "{text}\n{}To end a gap, {GAP_ADVICE}.\n",
            table(GAP_HEADINGS, by_peer.values().map(|it| gap_row(it)), 2..3)
        ),
    }
}

fn row(api: &str, report: Option<&Report>) -> [String; 9] {
    let Some(report) = report else {
        return std::array::from_fn(|at| [api, "NO ANSWER"].get(at).unwrap_or(&"").to_string());
    };
    let (state, remark) = match (&report.busy, &report.not_ready, report.may_lack.first()) {
        (Some(reason), ..) => ("BUSY", reason.as_str()),
        (_, Some(reason), _) => ("NOT READY", reason.as_str()),
        (.., Some(lack)) => ("PARTIAL", lack.reason.as_str()),
        _ => ("READY", ""),
    };
    let troubles = [
        (!remark.is_empty(), remark),
        (report.dead_letters > 0, "dead letters"),
        (report.damage_found > 0, "damage"),
        (report.clock_ahead_ms.is_some_and(|ms| ms.unsigned_abs() > CLOCK_TOLERANCE_MS), "wrong clock"),
        (report.needed_disk_bytes > report.max_disk_bytes, "pool too small"),
        (report.reachable == Some(false), "cannot be dialled"),
        (report.pins.iter().any(|pin| !pin.linked), "a pinned peer is not linked"),
        (report.links.iter().any(|link| link.trouble.is_some()), "trouble on a path"),
    ];
    [
        api.into(),
        state.into(),
        report.version.clone(),
        time(report.uptime_ms),
        format!("{}+{}", report.peers.outbound, report.peers.inbound),
        Count(report.transactions).to_string(),
        percent(report.disk_bytes, report.max_disk_bytes),
        report.gaps.len().to_string(),
        Vec::from_iter(troubles.into_iter().filter_map(|(is_so, words)| is_so.then_some(words))).join("; "),
    ]
}

/// All that one peer has left, at any of the nodes.
fn gap_row(gaps: &[(&str, &Gap)]) -> [String; 5] {
    let each = || gaps.iter().map(|(_, gap)| gap);
    let distinct = |mut words: Vec<&str>| (words.sort_unstable(), words.dedup(), words.join(",")).2;
    let name = [each().find_map(|it| it.peer.as_deref()?.get(..8)), each().find_map(|it| it.address.as_deref())];
    let from_ms = each().map(|it| it.stamps.from_ms).min().unwrap_or(0);
    let to_ms = each().try_fold(0, |latest, it| it.stamps.to_ms.map(|to_ms| to_ms.max(latest)));
    [
        name.into_iter()
            .flatten()
            .map(String::from)
            .reduce(|key, address| format!("{key} {address}"))
            .unwrap_or("unknown".into()),
        stamps(from_ms, to_ms),
        time(each().map(|it| it.age_ms).max().unwrap_or(0)),
        distinct(each().map(|it| it.cause.as_str()).collect()),
        distinct(gaps.iter().map(|(api, _)| *api).collect()),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_node::status::MayLack;

    #[test]
    fn each_node_takes_a_line_and_so_does_each_peer_that_has_left_gaps() {
        let with_gap = |from_ms: u64, address: Option<&str>| {
            let (stamps, address) = ((from_ms..from_ms + 2500).into(), address.map(String::from));
            let gap = Gap { peer: Some("ab".repeat(32)), address, stamps, age_ms: 65_000, cause: "held_alone".into() };
            let may_lack = vec![MayLack { reason: "a peer has left".into(), stamps }];
            Some(Report { version: "1.2.3".into(), gaps: vec![gap], may_lack, ..Report::default() })
        };
        let damaged = Report { version: "1.2.3".into(), transactions: 1234, damage_found: 1, ..Report::default() };
        let nodes = [
            ("a:1", with_gap(86_400_000, None)),
            ("b:1", with_gap(86_410_000, Some("x:2"))),
            ("c:1", Some(damaged)),
            ("d:1", None),
        ];
        assert_eq!(
            console::strip_ansi_codes(&describe(&nodes)),
            "NODE  STATE      VERSION  UP  LINKS   HELD  POOL  GAPS  REMARK
a:1   PARTIAL    1.2.3    0s    0+0      0    0%     1  a peer has left
b:1   PARTIAL    1.2.3    0s    0+0      0    0%     1  a peer has left
c:1   READY      1.2.3    0s    0+0  1,234    0%     0  damage
d:1   NO ANSWER

PEER THAT LEFT  CREATED                                         AGE  CAUSE       AT
abababab x:2    1970-01-02T00:00:00Z to 1970-01-02T00:00:13Z  1m 5s  held_alone  a:1,b:1
To end a gap, bring that peer back, import its folder, or accept the loss with `tidewire forget gaps`.
"
        );
    }
}
