//! A node's links as a table, with those that matter most at the top.

use tidewire_node::status::{Link, Report};

use super::table::table;
use super::units::{Size, time};

const COLUMNS: usize = 8;
const HEADINGS: [&str; COLUMNS] = ["PEER", "KEY", "LINK", "ROLE", "ROUND TRIP", "AGE", "RECEIVED", "SENT"];

pub fn describe(api: &str, Report { mut links, peers, not_ready, .. }: Report) -> String {
    if links.is_empty() {
        return format!("{api}: {}\n", not_ready.as_deref().unwrap_or("the node has no peer"));
    }
    links.sort_by_key(|link| (!link.upstream, !link.downstream, link.dialled.is_none(), link.round_trip_ms));
    let table = table(HEADINGS, links.iter().map(row), 4..COLUMNS);
    format!("{api} has {} outbound and {} inbound\n{table}", peers.outbound, peers.inbound)
}

/// The address by which an operator would know the peer.
pub fn name(link: &Link) -> &str {
    link.dialled.as_deref().or(link.remote.as_deref()).unwrap_or("unknown")
}

fn row(link: &Link) -> [String; COLUMNS] {
    let roles = [(link.upstream, "upstream"), (link.downstream, "downstream"), (link.pinned, "pinned")];
    let roles: Vec<_> = roles.into_iter().filter_map(|(has, role)| has.then_some(role)).collect();
    [
        name(link).into(),
        format!("{:.8}", link.key),
        (if link.dialled.is_some() { "out" } else { "in" }).into(),
        if roles.is_empty() { "-".into() } else { roles.join(", ") },
        format!("{} ms", link.round_trip_ms),
        time(link.age_ms),
        Size(link.received_bytes).to_string(),
        Size(link.sent_bytes).to_string(),
    ]
}
