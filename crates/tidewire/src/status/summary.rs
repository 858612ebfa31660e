//! A node on one screen, with the verdict first.

use console::style;
use tidewire_node::status::{CLOCK_TOLERANCE_MS, CatchUp, Recent, Report};

use super::fleet::GAP_ADVICE;
use super::peers::name;
use super::units::{Count, Size, bandwidth, percent, stamps, time};

/// With fewer, the overhead would only show what an idle link costs.
const TRANSACTIONS_MIN: u64 = 100;
const UNREACHABLE: &str = "peers cannot dial it; check `advertise`, the firewall and any NAT";

pub fn describe(api: &str, report: &Report) -> String {
    let verdict = match (&report.busy, &report.not_ready) {
        (Some(reason), _) => style(format!("BUSY: {reason}")).red(),
        (None, Some(reason)) => style(format!("NOT READY: {reason}")).yellow(),
        (None, None) => style("READY".to_owned()).green(),
    };
    let Report { version, transactions, disk_bytes, max_disk_bytes, recent, .. } = report;
    let listening = report.address.as_ref().map_or("only dials".into(), |address| format!("listens as {address}"));
    let (used, limit, share) = (Size(*disk_bytes), Size(*max_disk_bytes), percent(*disk_bytes, *max_disk_bytes));
    let rows = [
        ("Node", Some(format!("{:.8}, version {version}, up {}, {listening}", report.key, time(report.uptime_ms)))),
        ("Pool", Some(format!("{} transactions, {used} of {limit} ({share})", Count(*transactions)))),
        ("Too small", small_pool(report)),
        ("Grants", grants(report)),
        ("Catching up", report.catch_up.as_ref().map(catch_up)),
        ("May lack", may_lack(report)),
        ("Gaps", gaps(report)),
        ("Links", Some(links(report))),
        (
            "Path",
            report.links.iter().find_map(|it| Some(warning(&format!("to {}: {}", name(it), it.trouble.as_ref()?)))),
        ),
        ("Listener", (report.reachable == Some(false)).then(|| warning(UNREACHABLE))),
        ("Pinned", pins(report)),
        ("Banned", (report.bans > 0).then(|| format!("{}; see `tidewire peers bans`", report.bans))),
        ("Upstream", upstream(report)),
        ("Traffic", Some(traffic(recent))),
        ("Delivery", delivery(recent)),
        ("Overhead", Some(overhead(recent))),
        ("Clock", report.clock_ahead_ms.and_then(wrong_clock)),
        ("Damage", (report.damage_found > 0).then(|| warning("found on the disk since the start; see the log"))),
        ("Undelivered", dead_letters(report.dead_letters)),
    ];
    let rows = rows.into_iter().filter_map(|(label, text)| Some(format!("  {:<13}{}\n", style(label).dim(), text?)));
    format!("{api} is {}\n{}", verdict.bold(), rows.collect::<String>())
}

fn dead_letters(count: u64) -> Option<String> {
    (count > 0).then(|| {
        warning(&format!("{} expired, and may have reached nobody; see `tidewire dead-letters`", Count(count)))
    })
}

/// A node that is not ready has given its reason already.
fn may_lack(Report { may_lack, not_ready, .. }: &Report) -> Option<String> {
    let (first, others) = may_lack.split_first().filter(|_| not_ready.is_none())?;
    let more = if others.is_empty() { String::new() } else { format!(" (and {} more: see --json)", others.len()) };
    Some(warning(&format!("{}: {}{more}", first.stamps, first.reason)))
}

fn gaps(Report { gaps, .. }: &Report) -> Option<String> {
    const SHOWN_MAX: usize = 3;
    let mut lines = Vec::from_iter(gaps.iter().take(SHOWN_MAX).map(|it| {
        let created = stamps(it.stamps.from_ms, it.stamps.to_ms);
        warning(&format!("{created}: {} left {} ago ({})", it.peer_name(), time(it.age_ms), it.cause))
    }));
    lines.extend((gaps.len() > SHOWN_MAX).then(|| format!("and {} more: see --json", gaps.len() - SHOWN_MAX)));
    lines.push(GAP_ADVICE.into());
    (!gaps.is_empty()).then(|| lines.join(&format!("\n{:15}", "")))
}

fn small_pool(&Report { needed_disk_bytes, max_disk_bytes, .. }: &Report) -> Option<String> {
    (needed_disk_bytes > max_disk_bytes)
        .then(|| warning(&format!("if this traffic lasts, `max-pool-size` must be {}", Size(needed_disk_bytes))))
}

fn grants(Report { owner, max_disk_bytes, .. }: &Report) -> Option<String> {
    let owner = owner.as_ref()?;
    let live = || owner.grants.iter().filter(|grant| !grant.void);
    let fullest = live().max_by_key(|it| it.used_bytes_per_second * 1000 / it.bytes_per_second.max(1));
    let fullest = fullest.map(|it| {
        format!(", account {} at {} of its budget", it.account, percent(it.used_bytes_per_second, it.bytes_per_second))
    });
    let text = format!("{} in use{}, {} void", live().count(), fullest.unwrap_or_default(), owner.voids.len());
    Some(match owner.granted_disk_bytes {
        needed if needed > *max_disk_bytes => {
            warning(&format!("{text}; used to the full, they need a `max-pool-size` of {}", Size(needed)))
        }
        _ => text,
    })
}

fn catch_up(&CatchUp { duration_ms, fetched, lacking }: &CatchUp) -> String {
    let whole = fetched.saturating_add(lacking);
    let left = lacking.saturating_mul(duration_ms).checked_div(fetched).filter(|&left_ms| left_ms >= 1000);
    let left = left.map_or_else(String::new, |left_ms| format!(", about {} left", time(left_ms)));
    format!(
        "{}, {} of {} fetched in {}{left}",
        percent(fetched, whole),
        Count(fetched),
        Count(whole),
        time(duration_ms)
    )
}

fn links(Report { peers, .. }: &Report) -> String {
    let outbound = format!("{} of {} outbound", peers.outbound, peers.outbound_wanted);
    match peers.inbound_max {
        0 => outbound,
        most => format!("{outbound}, {} of {most} inbound", peers.inbound),
    }
}

fn pins(Report { pins, .. }: &Report) -> Option<String> {
    let unlinked: Vec<_> =
        pins.iter().filter(|pin| !pin.linked).filter_map(|pin| pin.peer.rsplit('@').next()).collect();
    let linked = format!("{} of {} linked", pins.len() - unlinked.len(), pins.len());
    match unlinked[..] {
        [] => (!pins.is_empty()).then_some(linked),
        _ => Some(format!("{linked}; {}", warning(&format!("no link to {}", unlinked.join(", "))))),
    }
}

fn upstream(Report { links, peers, .. }: &Report) -> Option<String> {
    let each =
        links.iter().filter(|link| link.upstream).map(|link| format!("{} ({} ms)", name(link), link.round_trip_ms));
    let all = Some(each.collect::<Vec<_>>().join(", ")).filter(|all| !all.is_empty());
    (!links.is_empty()).then(|| format!("{}; {} downstream", all.as_deref().unwrap_or("none"), peers.downstream))
}

fn traffic(&Recent { duration_ms, transactions, received_bytes, sent_bytes, .. }: &Recent) -> String {
    let rate = match transactions as f64 * 1000.0 / duration_ms.max(1) as f64 {
        rate @ ..10.0 => format!("{rate:.1}"),
        rate => Count(rate.round() as u64).to_string(),
    };
    let (received, sent) = (bandwidth(received_bytes, duration_ms), bandwidth(sent_bytes, duration_ms));
    format!("{rate} transactions/s, {received} in, {sent} out, over the last {}", time(duration_ms))
}

fn delivery(Recent { ages, .. }: &Recent) -> Option<String> {
    let transactions: u64 = ages.iter().map(|bucket| bucket.transactions).sum();
    let within = |percent: u64| {
        let mut counted = 0;
        let bucket = ages.iter().find(|bucket| {
            counted += bucket.transactions;
            100 * counted >= percent * transactions
        })?;
        let bound = bucket.up_to_ms.map(std::time::Duration::from_millis);
        Some(bound.map_or("much later".into(), |bound| format!("within {bound:?}")))
    };
    let (median, nearly_all) = (within(50)?, within(99)?);
    (transactions > 0).then(|| format!("half {median}, 99% {nearly_all}, by their stamps"))
}

fn overhead(&Recent { duration_ms, transactions, overhead_bytes, .. }: &Recent) -> String {
    let rate = bandwidth(overhead_bytes, duration_ms);
    match transactions {
        ..TRANSACTIONS_MIN => rate,
        _ => format!("{:.1} B per transaction, {rate}", overhead_bytes as f64 / transactions as f64),
    }
}

fn wrong_clock(ahead_ms: i64) -> Option<String> {
    let (gap_ms, side) = (ahead_ms.unsigned_abs(), if ahead_ms > 0 { "ahead of" } else { "behind" });
    (gap_ms > CLOCK_TOLERANCE_MS).then(|| warning(&format!("{} {side} most of its peers'", time(gap_ms))))
}

fn warning(text: &str) -> String {
    style(text).red().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_node::status::{AgeBucket, Link, PeerCounts};

    #[test]
    fn a_node_in_trouble_fits_on_one_screen() {
        let near =
            Link { dialled: Some("a.example:7400".into()), round_trip_ms: 12, upstream: true, ..Link::default() };
        let report = Report {
            version: "1.2.3".into(),
            key: "0123456789abcdef".into(),
            uptime_ms: 7_505_000,
            clock_ahead_ms: Some(-200_000),
            inbound_clock_ahead_ms: None,
            transactions: 1_234_567,
            disk_bytes: 8 << 30,
            max_disk_bytes: 32 << 30,
            needed_disk_bytes: 70 << 30,
            peers: PeerCounts { outbound: 2, outbound_wanted: 32, ..PeerCounts::default() },
            links: vec![near, Link::default()],
            recent: Recent {
                duration_ms: 30_000,
                transactions: 210_000,
                received_bytes: 85_575_000,
                overhead_bytes: 1_575_000,
                sent_bytes: 150_000,
                ages: [(300, 105_000), (750, 102_000), (1500, 2000), (2000, 1000)]
                    .map(|(bound, transactions)| AgeBucket { up_to_ms: Some(bound), transactions })
                    .into(),
                ..Recent::default()
            },
            catch_up: Some(CatchUp { duration_ms: 30_000, fetched: 100_000, lacking: 300_000 }),
            not_ready: Some("the node is catching up".into()),
            ..Report::default()
        };
        assert_eq!(
            console::strip_ansi_codes(&describe("127.0.0.1:7401", &report)),
            "127.0.0.1:7401 is NOT READY: the node is catching up
  Node         01234567, version 1.2.3, up 2h 5m, only dials
  Pool         1,234,567 transactions, 8.0 GiB of 32.0 GiB (25%)
  Too small    if this traffic lasts, `max-pool-size` must be 70.0 GiB
  Catching up  25%, 100,000 of 400,000 fetched in 30s, about 1m 30s left
  Links        2 of 32 outbound
  Upstream     a.example:7400 (12 ms); 0 downstream
  Traffic      7,000 transactions/s, 22.8 Mbit/s in, 40.0 kbit/s out, over the last 30s
  Delivery     half within 300ms, 99% within 1.5s, by their stamps
  Overhead     7.5 B per transaction, 420.0 kbit/s
  Clock        3m 20s behind most of its peers'
"
        );
    }
}
