//! A node's links as a table, with those that matter most at the top.

use console::style;
use tidewire_node::status::{Link, Report};

use super::units::{Size, time};

const COLUMNS: usize = 8;
const HEADINGS: [&str; COLUMNS] = ["PEER", "KEY", "LINK", "ROLE", "ROUND TRIP", "AGE", "RECEIVED", "SENT"];
/// The columns after these are figures, and line up on the right.
const WORD_COLUMNS: usize = 4;

pub fn describe(api: &str, Report { mut links, peers, not_ready, .. }: Report) -> String {
    if links.is_empty() {
        return format!("{api}: {}\n", not_ready.as_deref().unwrap_or("the node has no peer"));
    }
    links.sort_by_key(|link| (!link.upstream, !link.downstream, link.dialled.is_none(), link.round_trip_ms));
    let rows: Vec<_> = std::iter::once(HEADINGS.map(String::from)).chain(links.iter().map(row)).collect();
    let widths: [usize; COLUMNS] = std::array::from_fn(|at| rows.iter().map(|row| row[at].len()).max().unwrap_or(0));
    let line = |row: &[String; COLUMNS]| {
        let pad = |(at, (cell, width))| match at {
            ..WORD_COLUMNS => format!("{cell:<width$}"),
            _ => format!("{cell:>width$}"),
        };
        row.iter().zip(widths).enumerate().map(pad).collect::<Vec<_>>().join("  ") + "\n"
    };
    let (headings, body) = (style(line(&rows[0])).dim(), rows[1..].iter().map(line).collect::<String>());
    format!("{api} has {} outbound and {} inbound\n{headings}{body}", peers.outbound, peers.inbound)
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
