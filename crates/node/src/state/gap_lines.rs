//! Gaps and the claim as they lie in the [record](super::record): a line of JSON each.
//!
//! These types are the format, so that the protocol's own can change. A member that is added later needs a default.

use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::str::FromStr;
use tidewire_protocol::wire::{
    Announcement, Claim, Fingerprint, HalfId, Method, Naming, Parity, Place, Pseudonym, Query, Source,
};
use tidewire_protocol::{GapCause, GapEnd, Identity, Lead, Print, Run, Salt, SavedGap, ShortId, SliceRange};
use tidewire_transaction::Slice;

/// The first slice, and the one after the last.
type Slices = [u64; 2];
/// A fingerprint's range, whether it is a sum, its count, hash and parity, and the node's own count.
type PrintItem = (Slices, bool, u64, u32, Vec<u8>, u64);
/// An announcement's checksum, and the slice and tag of each member.
type AnnouncementItem = (u64, Vec<(u64, u32)>);

#[derive(Serialize, Deserialize)]
struct GapLine {
    peer: Option<Peer>,
    #[serde(with = "Cause")]
    cause: GapCause,
    slices: Vec<Slices>,
    since: u64,
    awaited: bool,
    borne_out: bool,
    /// Its size, when it lapses, and the clock's gain, in milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    lead: Option<[u64; 3]>,
    end: End,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "GapCause", rename_all = "snake_case")]
enum Cause {
    Unarrived,
    HeldAlone,
    NeverCovered,
    NoClaim,
    Undescribed,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum End {
    Return,
    /// An ID is its slice and its bytes.
    Arrival {
        ids: Vec<(u64, u64)>,
        counts: Vec<(Slices, u64)>,
    },
    Match {
        salt: [u64; 2],
        prints: Vec<PrintItem>,
    },
    Announced {
        salt: [u64; 2],
        bits: u8,
        announcements: Vec<AnnouncementItem>,
    },
    Import(String),
    Time(u64),
    TimeToDial,
}

#[derive(Serialize, Deserialize)]
struct Peer {
    key: String,
    dialled: Option<String>,
    pseudonym: Option<u128>,
    /// Each has the host, the boot and the path.
    places: [Option<[u64; 3]>; 2],
    /// Its folder, by when it had begun, and until when it had lasted.
    run: Option<[u64; 3]>,
    run_name: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    way: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ClaimLine {
    slices: Option<Slices>,
    last: Option<String>,
    names: Vec<(u64, u64)>,
}

pub(super) fn write_gap(gap: &SavedGap) -> String {
    let end = match &gap.end {
        GapEnd::Return => End::Return,
        GapEnd::Arrival { ids, counts } => End::Arrival {
            ids: ids.iter().map(write_id).collect(),
            counts: counts.iter().map(|&(range, count)| (write_range(range), count)).collect(),
        },
        GapEnd::Match { salt, prints } => End::Match { salt: salt.0, prints: prints.iter().map(write_print).collect() },
        GapEnd::Announced { naming, announcements } => End::Announced {
            salt: naming.salt.0,
            bits: naming.bits,
            announcements: announcements.iter().map(write_announcement).collect(),
        },
        GapEnd::Import(last) => End::Import(last.to_string()),
        GapEnd::Time(until) => End::Time(until.0),
        GapEnd::TimeToDial => End::TimeToDial,
    };
    to_json(&GapLine {
        peer: gap.peer.as_ref().map(write_peer),
        cause: gap.cause,
        slices: gap.stamps.iter().copied().map(write_range).collect(),
        since: gap.since.0,
        awaited: gap.is_awaited,
        borne_out: gap.is_borne_out,
        lead: gap.lead.map(|it| [it.ms, it.lapses_ms, it.gained_ms]),
        end,
    })
}

pub(super) fn read_gap(text: &str) -> Option<SavedGap> {
    let line: GapLine = serde_json::from_str(text).ok()?;
    let end = match line.end {
        End::Return => GapEnd::Return,
        End::Arrival { ids, counts } => GapEnd::Arrival {
            ids: all(ids, read_id)?,
            counts: all(counts, |(range, count)| Some((read_range(range)?, count)))?,
        },
        End::Match { salt, prints } => GapEnd::Match { salt: Salt(salt), prints: all(prints, read_print)? },
        End::Announced { salt, bits, announcements } => GapEnd::Announced {
            naming: Naming::BITS.contains(&bits).then_some(Naming { salt: Salt(salt), bits })?,
            announcements: all(announcements, read_announcement)?,
        },
        End::Import(last) => GapEnd::Import(parse(last)?),
        End::Time(until) => GapEnd::Time(read_slice(until)?),
        End::TimeToDial => GapEnd::TimeToDial,
    };
    Some(SavedGap {
        peer: if_any(line.peer, read_peer)?,
        cause: line.cause,
        stamps: all(line.slices, read_range)?,
        since: read_slice(line.since)?,
        end,
        is_awaited: line.awaited,
        is_borne_out: line.borne_out,
        lead: line.lead.map(|[ms, lapses_ms, gained_ms]| Lead { ms, lapses_ms, gained_ms }),
    })
}

fn write_peer(peer: &Identity) -> Peer {
    Peer {
        key: peer.key.to_string(),
        dialled: peer.dialled.as_ref().map(text),
        pseudonym: peer.pseudonym.map(|it| u128::from_be_bytes(it.0)),
        places: [peer.place_dialled, peer.place_dialling].map(|place| place.map(|it| [it.host, it.boot, it.path])),
        run: peer.run.map(|it| [it.folder, it.began_by.0, it.lasted_to.0]),
        run_name: peer.run_name.map(|it| it.0),
        way: peer.way,
    }
}

fn read_peer(peer: Peer) -> Option<Identity> {
    let [place_dialled, place_dialling] = peer.places.map(|it| it.map(|[host, boot, path]| Place { host, boot, path }));
    Some(Identity {
        key: parse(peer.key)?,
        dialled: if_any(peer.dialled, parse)?,
        pseudonym: peer.pseudonym.map(|it| Pseudonym(it.to_be_bytes())),
        place_dialled,
        place_dialling,
        run: peer.run.map(|[folder, began, lasted]| Run { folder, began_by: Slice(began), lasted_to: Slice(lasted) }),
        run_name: peer.run_name.map(Source),
        way: peer.way,
    })
}

fn write_print(Print { query, theirs, parity, ours }: &Print) -> PrintItem {
    (write_range(query.range), query.method == Method::Sum, theirs.count, theirs.hash, parity.0.clone(), *ours)
}

fn read_print((range, is_sum, count, hash, parity, ours): PrintItem) -> Option<Print> {
    let query = Query { range: read_range(range)?, method: if is_sum { Method::Sum } else { Method::Tree } };
    Some(Print { query, theirs: Fingerprint { count, hash }, parity: Parity(parity), ours })
}

fn write_announcement(it: &Announcement) -> AnnouncementItem {
    (it.checksum, it.short_ids.iter().map(|it| (it.slice.0, it.tag)).collect())
}

fn read_announcement((checksum, members): AnnouncementItem) -> Option<Announcement> {
    let short_ids = all(members, |(at, tag)| Some(ShortId { slice: read_slice(at)?, tag }))?;
    Some(Announcement { short_ids, checksum, receipt: None })
}

fn write_id(id: &HalfId) -> (u64, u64) {
    (id.slice.0, u64::from_be_bytes(id.prefix))
}

fn read_id((at, prefix): (u64, u64)) -> Option<HalfId> {
    Some(HalfId { slice: read_slice(at)?, prefix: prefix.to_be_bytes() })
}

pub(super) fn write_claim(Claim { stamps, last, names }: &Claim) -> String {
    to_json(&ClaimLine {
        slices: stamps.map(write_range),
        last: last.map(text),
        names: names.iter().map(write_id).collect(),
    })
}

pub(super) fn read_claim(text: &str) -> Option<Claim> {
    let ClaimLine { slices, last, names } = serde_json::from_str(text).ok()?;
    Some(Claim { stamps: if_any(slices, read_range)?, last: if_any(last, parse)?, names: all(names, read_id)? })
}

fn write_range(range: SliceRange) -> Slices {
    [range.start.0, range.end.0]
}

pub(super) fn read_range([start, end]: Slices) -> Option<SliceRange> {
    (start <= end).then_some(SliceRange { start: read_slice(start)?, end: read_slice(end)? })
}

pub(super) fn read_slice(number: u64) -> Option<Slice> {
    Some(Slice(number)).filter(|&slice| slice <= SliceRange::END_MAX)
}

fn to_json(line: &impl Serialize) -> String {
    serde_json::to_string(line).expect("it has no map")
}

fn text(value: impl Display) -> String {
    value.to_string()
}

fn parse<T: FromStr>(text: String) -> Option<T> {
    text.parse().ok()
}

/// `None` if any is malformed.
fn all<T, U>(items: Vec<T>, read: impl Fn(T) -> Option<U>) -> Option<Vec<U>> {
    items.into_iter().map(read).collect()
}

/// The same for one that may be missing.
fn if_any<T, U>(item: Option<T>, read: impl Fn(T) -> Option<U>) -> Option<Option<U>> {
    item.map_or(Some(None), |it| read(it).map(Some))
}
