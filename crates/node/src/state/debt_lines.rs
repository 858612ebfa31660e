//! Reads the *debts* that 0.1.1 to 0.2.1 kept in place of gaps. No other module knows their form.
//!
//! A line has the peer's key, its address or `~pseudonym` or `-`, a kind, the slice at which its stamps end, and then any of these:
//!
//! | Word | Meant | Becomes |
//! |---|---|---|
//! | `start:end:count` | The node lacks something from `start` on, until it has so many in that range | An awaited gap that ends with those counts |
//! | `start?end`, perhaps with a fingerprint | The peer differed there | A gap that only that peer or expiry ends. Other payments could meet the fingerprint's count |
//! | `slice/salt/salt/hash`, `start=end=count` | The same, in 0.1.1 | The same |
//! | `0/0/number/index` | Where and since when the peer ran | The same |
//!
//! The kind is `claimed`, `delivered` if some had begun to come, `until:slice` for a mere wait, or `ahead:lead:lapse:gain` for an
//! outvoted peer.

use data_encoding::HEXLOWER;
use tidewire_protocol::wire::{Place, Pseudonym, Source};
use tidewire_protocol::{GapCause, GapEnd, Identity, Lead, NodeKey, Run, SavedGap, SliceRange};
use tidewire_transaction::Slice;

use super::gap_lines::{read_range, read_slice};
use super::merging::{COUNTS_MAX, joined};

/// The keys that stood for no one peer.
const NOBODY: [NodeKey; 2] = [NodeKey([0xff; 32]), NodeKey([0xfe; 32])];
/// No pool reaches it. It stood for a peer that would not say what it held.
const ANY_COUNT: u64 = u64::MAX;

#[derive(Default)]
struct Words {
    counts: Vec<(SliceRange, u64)>,
    differences: Vec<SliceRange>,
    /// By their index.
    numbers: [Option<u64>; 11],
}

/// The gaps for a line that was saved at this time, or `None` if it is no debt.
pub(super) fn read_debt(line: &str, saved_at_ms: Option<u64>) -> Option<Vec<SavedGap>> {
    let mut words = line.split_whitespace();
    let (key, name, kind) = (words.next()?.parse().ok()?, words.next()?, words.next()?);
    let end = read_slice(words.next()?.parse().ok()?)?;
    let Words { counts, differences, numbers } = read_words(words)?;
    let peer = Some(read_peer(key, name, numbers)?).filter(|it| it.way.is_some() || !NOBODY.contains(&key));
    let (until, lead) = match (kind.split_once(':').map(|(word, rest)| (word, numbers_in(rest, ':'))), kind) {
        (None, "claimed" | "delivered") => (None, None),
        (Some(("until", Some(numbers))), _) => (Some(GapEnd::Time(read_slice(numbers[0])?)), None),
        (Some(("ahead", Some(numbers))), _) => {
            let gained_ms = numbers.get(2).copied().unwrap_or(0);
            (None, Some(Lead { ms: numbers[0], lapses_ms: *numbers.get(1)?, gained_ms }))
        }
        _ => return None,
    };
    // It had left by then. Zero stands for the start of this run.
    let since = saved_at_ms
        .map(Slice::containing)
        .into_iter()
        .chain([end])
        .filter(|&it| it < SliceRange::END_MAX)
        .min()
        .unwrap_or(Slice(0));
    let gap = |cause, stamps, own_end| SavedGap {
        peer: peer.clone(),
        cause: if until.is_some() || lead.is_some() || peer.is_none() { GapCause::Undescribed } else { cause },
        stamps,
        since,
        end: until.clone().unwrap_or(own_end),
        is_awaited: false,
        is_borne_out: kind == "delivered",
        lead,
    };
    let stamps = joined(counts.iter().map(|&(range, _)| SliceRange { end, ..range }));
    let (is_anything, are_many) = (counts.iter().any(|&(_, count)| count == ANY_COUNT), counts.len() > COUNTS_MAX);
    let lacking = match is_anything || are_many {
        true => gap(GapCause::Undescribed, stamps, GapEnd::Return),
        false => gap(GapCause::Unarrived, stamps, GapEnd::Arrival { ids: Vec::new(), counts }),
    };
    // A peer that had not been asked, since the node's clock was far behind, and that cannot be dialled.
    let is_blind = differences == SavedGap::forgotten().stamps && peer.as_ref().is_some_and(|it| it.dialled.is_none());
    let stamps = joined(differences.into_iter().map(|it| SliceRange { end: it.end.min(end), ..it }));
    let differing = match is_blind && lacking.stamps.is_empty() {
        true => gap(GapCause::Undescribed, stamps, GapEnd::TimeToDial),
        false => gap(GapCause::NoClaim, stamps, GapEnd::Return),
    };
    let gaps = [SavedGap { is_awaited: is_anything || !are_many, ..lacking }, differing];
    Some(gaps.into_iter().filter(|it| !it.stamps.is_empty()).collect())
}

fn read_words<'a>(words: impl Iterator<Item = &'a str>) -> Option<Words> {
    let mut all = Words::default();
    let range = |start, end| read_range([start, end]).filter(|it| it.width() > 0);
    for word in words {
        let separator = word.chars().find(|it| !it.is_ascii_digit())?;
        match (separator, &numbers_in(word, separator)?[..]) {
            (':', &[start, end, count]) => all.counts.push((range(start, end)?, count)),
            ('?', &[start, end] | &[start, end, _, _, _, _, _])
            | ('=', &[start, end, _] | &[start, end, _, _, _, _]) => all.differences.push(range(start, end)?),
            ('/', &[0, 0, number, index]) => *all.numbers.get_mut(usize::try_from(index).ok()?)? = Some(number),
            ('/', &[slice, _, _, _]) => all.differences.push(range(slice, slice.checked_add(1)?)?),
            _ => return None,
        }
    }
    Some(all)
}

fn read_peer(key: NodeKey, name: &str, numbers: [Option<u64>; 11]) -> Option<Identity> {
    // 0.1.1 wrote a listener's folder after an `@`.
    let name = name.split('@').next()?;
    let (dialled, pseudonym) = match name.strip_prefix('~') {
        Some(hex) => (None, Some(Pseudonym(HEXLOWER.decode(hex.as_bytes()).ok()?.try_into().ok()?))),
        None if name == "-" => (None, None),
        None => (Some(name.parse().ok()?), None),
    };
    let three = |first: usize| Some([numbers[first]?, numbers[first + 1]?, numbers[first + 2]?]);
    let [place_dialled, place_dialling] =
        [0, 3].map(|at| three(at).map(|[host, boot, path]| Place { host, boot, path }));
    let run = three(6).map(|[folder, began, lasted]| Run { folder, began_by: Slice(began), lasted_to: Slice(lasted) });
    let (run_name, way) = (numbers[9].map(Source), numbers[10]);
    Some(Identity { key, dialled, pseudonym, place_dialled, place_dialling, run, run_name, way })
}

fn numbers_in(word: &str, separator: char) -> Option<Vec<u64>> {
    word.split(separator).map(|number| number.parse().ok()).collect()
}
