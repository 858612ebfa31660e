//! The small files of 0.1.0 and of the builds `c1710f9c` and `9c74ffab`. No other module knows their forms.
//!
//! They are removed only once what they said has been saved in today's form. So a start that is killed, or finds
//! the disk full, leaves the old files for the next.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;
use std::{fs, io};
use tidewire_protocol::{Diallers, Evidence, Saved, SavedGap, Stance, Stray, Testimony, TimeSource, Told};
use tidewire_transaction::Lifetime;
use tracing::warn;

use super::ban_file::{self, Bans};
use super::debt_lines::read_debt;
use super::downtime::Uptime;
use super::record::{Record, parse_testimony, union};
use super::{copies, network_file, second_copy, small_file};

const TIME_FILES: [&str; 5] = ["time", "uptime", "expiry", "expiry.tidewire-copy", "wrong-clock"];
/// In the order of their removal. Each mark goes before its list, and each spare after, or the list would be missed.
const OTHER_FILES: [&str; 13] = [
    "clock",
    "clock.tidewire-copy",
    "debts.mark",
    "debts.txt",
    "missing.txt",
    "unbroadcast.txt",
    "diallers.txt",
    "has-had-peers",
    "debts.spare",
    "missing.spare",
    "unbroadcast.spare",
    "diallers.spare",
    "has-had-peers.spare",
];

/// Adds all that they say to a record. Only of the time does it go by the record alone, if that has any.
pub(super) fn add_old_files(record: &mut Record, data_dir: &Path, lifetime: &Lifetime) {
    record.has_had_peers |= has_had_peers(data_dir);
    let saved = &mut record.saved;
    if (saved.time_ms, &saved.evidence) == (None, &Evidence::default())
        && let Some(Record { saved: old, .. }) = time(data_dir, lifetime)
    {
        (saved.time_ms, saved.went_down_ms, saved.evidence) = (old.time_ms, old.time_ms, old.evidence);
    }
    let (gaps, is_whole) = debts(data_dir, Some(saved.evidence.wall_ms).filter(|&ms| ms > 0));
    if !is_whole {
        warn!(path = %data_dir.join("debts.txt").display(), "the list of what peers have shown is damaged, or was not saved");
    }
    saved.gaps = union(&saved.gaps, gaps.into_iter().chain((!is_whole).then(SavedGap::forgotten)));
    saved.names = union(&saved.names, list(data_dir, "missing.txt").0);
    saved.strays = union(&saved.strays, list(data_dir, "unbroadcast.txt").0);
    let is_put_back = fs::metadata(data_dir.join("diallers.txt")).is_ok_and(|it| copies::is_put_back(&it));
    if let Some(Dated(diallers, time_ms)) = list(data_dir, "diallers.txt").0.pop().filter(|_| !is_put_back) {
        (saved.diallers, saved.went_down_ms) = (Some(diallers), saved.went_down_ms.into_iter().chain(time_ms).min());
    }
}

/// Call it once such a record has been saved.
pub(super) fn remove_old_files(data_dir: &Path) {
    TIME_FILES.iter().chain(&OTHER_FILES).for_each(|name| _ = fs::remove_file(data_dir.join(name)));
}

/// For a disk that is full at the upgrade: the blanks that were set aside become the record's. Returns whether any have.
pub(super) fn take_over_spares(data_dir: &Path) -> bool {
    let take_over = |(name, spare): (&str, &str)| {
        let is_free = !data_dir.join(name).exists() && copies::is_intact(&text(data_dir, spare));
        is_free && fs::rename(data_dir.join(spare), data_dir.join(name)).is_ok()
    };
    copies::NAMES.into_iter().zip(["unbroadcast.spare", "diallers.spare"]).take_while(|&it| take_over(it)).count() > 0
}

/// No record can be saved at all, so the next run will read these files again. This leaves the signs that need no room.
pub(super) fn declare_outdated(data_dir: &Path, are_gaps_too: bool) {
    let of_debts = if data_dir.join("debts.mark").exists() { "debts.txt" } else { "debts.spare" };
    let names = ["diallers.txt", "clock.tidewire-copy"].into_iter().chain(are_gaps_too.then_some(of_debts));
    names.for_each(|name| _ = small_file::remove(&data_dir.join(name)));
}

pub(super) fn has_had_peers(data_dir: &Path) -> bool {
    data_dir.join("has-had-peers").try_exists().unwrap_or(true)
}

pub(super) fn damaged_files(data_dir: &Path) -> impl Iterator<Item = &'static str> {
    let verdicts = [
        ("debts.txt", debts(data_dir, None).1),
        ("unbroadcast.txt", list::<Stray>(data_dir, "unbroadcast.txt").1),
        ("diallers.txt", list::<Dated>(data_dir, "diallers.txt").1),
    ];
    verdicts.into_iter().filter(|(_, is_sound)| !is_sound).map(|(name, _)| name)
}

/// As gaps, with whether those are all. A mark without debts shows that some are lost, and so does an empty file without its spare.
fn debts(data_dir: &Path, saved_at_ms: Option<u64>) -> (Vec<SavedGap>, bool) {
    let (debts, is_intact) = list_by(data_dir, "debts.txt", |line| read_debt(line, saved_at_ms));
    let exists = |name| data_dir.join(name).exists();
    let is_voided = fs::metadata(data_dir.join("debts.txt")).is_ok_and(|it| it.len() == 0) && !exists("debts.spare");
    let is_gone = debts.is_empty() && (exists("debts.mark") || is_voided);
    (debts.concat(), is_intact && !is_gone)
}

/// The items that can be read, one a line, and whether those are all. The first line may be a checksum, and blanks may follow the last.
fn list<T: FromStr>(data_dir: &Path, name: &str) -> (Vec<T>, bool) {
    list_by(data_dir, name, |line| line.parse().ok())
}

fn list_by<T>(data_dir: &Path, name: &str, read: impl Fn(&str) -> Option<T>) -> (Vec<T>, bool) {
    let Ok(text) = small_file::read(&data_dir.join(name)).map(Option::unwrap_or_default) else {
        return (Vec::new(), false);
    };
    let sealed = copies::unpadded(&text).strip_prefix("# ");
    let lines = sealed.map_or(copies::unpadded(&text), |it| it.split_once('\n').map_or("", |(_, lines)| lines));
    let items = Vec::from_iter(lines.lines().filter_map(read));
    let is_intact = items.len() >= lines.trim_end().lines().count() && sealed.is_none_or(second_copy::is_sealed);
    (items, is_intact)
}

/// The diallers, with `at:MS` in front if the node had reckoned the time at which they were listed.
struct Dated(Diallers, Option<u64>);

impl FromStr for Dated {
    type Err = <Diallers as FromStr>::Err;

    fn from_str(line: &str) -> Result<Self, Self::Err> {
        let dated = line.strip_prefix("at:").and_then(|rest| rest.split_once(' '));
        let (time_ms, list) = dated.and_then(|(ms, list)| Some((Some(ms.parse().ok()?), list))).unwrap_or((None, line));
        Ok(Self(list.parse()?, time_ms))
    }
}

/// What they knew of the time. 0.1.0 has only `time`, and `clock` has the same lines as today's record.
fn time(data_dir: &Path, lifetime: &Lifetime) -> Option<Record> {
    if let Ok(Some(text)) = second_copy::read_sealed(&data_dir.join("clock")) {
        let mut record = Record::parse(&text);
        if !data_dir.join("clock.tidewire-copy").exists() {
            record.doubt_recency();
        }
        return Some(record);
    }
    let (reckoning, evidence) = (reckoning(data_dir), evidence(data_dir));
    let mut evidence = evidence.or_else(|| {
        let ((time_ms, age_ms), lasts_ms) =
            (reckoning?, lifetime.span_ms().saturating_add(lifetime.max_clock_error_ms));
        let testimonies = vec![Testimony { source: TimeSource::Own, time_ms, lasts_ms }];
        Some(Evidence { wall_ms: time_ms, certain_ms: time_ms, testimonies, age_ms, ..Evidence::default() })
    })?;
    // The two were saved at different moments.
    let reckoned_ms = reckoning.map(|(time_ms, age_ms)| match age_ms.zip(evidence.age_ms) {
        Some((its_ms, others_ms)) => time_ms.saturating_add(its_ms).saturating_sub(others_ms),
        None => time_ms,
    });
    let told = |it: &Testimony| match it.source {
        // A reboot leaves no word for the wall clock.
        TimeSource::Peers(_, Stance::For) if it.time_ms.abs_diff(evidence.wall_ms) <= lifetime.max_clock_error_ms => {
            Told::SinceBoot
        }
        TimeSource::Peers(..) => Told::BeforeBoot,
        _ => Told::Never,
    };
    let has_had_peers = data_dir.join("has-had-peers").exists() || !text(data_dir, "addresses.txt").is_empty();
    let at_least = if has_had_peers { Told::BeforeBoot } else { Told::Never };
    evidence.told = evidence.testimonies.iter().map(told).fold(at_least, Told::max);
    Some(Record {
        saved: Saved { time_ms: reckoned_ms, evidence, ..Saved::default() },
        has_had_peers,
        ..Record::default()
    })
}

/// The number in `time`, or else its copy in `uptime`, and how long ago it was saved. Its checksum, if it has one, is a
/// second line in which each bit is a space or a tab.
fn reckoning(data_dir: &Path) -> Option<(u64, Option<u64>)> {
    let (time, uptime) = (text(data_dir, "time"), text(data_dir, "uptime"));
    let in_time = time.split_once('\n').and_then(|(number, blanks)| {
        let checksum = format!("{:032b}", crc32fast::hash(format!("{number}\n").as_bytes()));
        let is_intact = blanks.is_empty() || blanks == checksum.replace('0', " ").replace('1', "\t");
        number.parse().ok().filter(|_| is_intact)
    });
    let mut readings = intact_lines(&uptime).filter_map(reading);
    match in_time {
        Some(time_ms) => Some(readings.find(|it| it.0 == time_ms).unwrap_or((time_ms, None))),
        None => readings.next().filter(|_| data_dir.join("time").exists()),
    }
}

/// A time, and the age of the machine's uptime that follows it.
fn reading(line: &str) -> Option<(u64, Option<u64>)> {
    let (time_ms, uptime) = line.split_once(' ')?;
    Some((time_ms.parse().ok()?, Uptime::age_of(uptime)))
}

/// From the first copy of `expiry` of which every line is intact.
fn evidence(data_dir: &Path) -> Option<Evidence> {
    let numbers = |line: &str| Vec::from_iter(line.split(' ').filter_map(|word| word.parse::<u64>().ok()));
    ["expiry", "expiry.tidewire-copy"].into_iter().find_map(|name| {
        let text = text(data_dir, name);
        let [first, times, middle @ .., last] = &Vec::from_iter(intact_lines(&text))[..] else { return None };
        let [wall_ms, certain_ms, expiry_ms, count] = numbers(times)[..] else { return None };
        let [passed_over_ms, gained_ms] = numbers(last.strip_prefix("passed ")?)[..] else { return None };
        let testimonies = middle.iter().map(|line| parse_testimony(line)).collect::<Option<Vec<_>>>()?;
        let (age_ms, told) = (reading(first).and_then(|(_, age_ms)| age_ms), Told::Never);
        (testimonies.len() as u64 == count).then_some(Evidence {
            wall_ms,
            certain_ms,
            expiry_ms,
            passed_over_ms,
            gained_ms,
            testimonies,
            acceptances: Vec::new(),
            told,
            age_ms,
            ..Evidence::default()
        })
    })
}

/// The fields of each line that ends with their checksum.
fn intact_lines(text: &str) -> impl Iterator<Item = &str> {
    let is_intact =
        |(fields, checksum): &(&str, &str)| format!("{:08x}", crc32fast::hash(fields.as_bytes())) == *checksum;
    text.lines().filter_map(move |line| Some(line.rsplit_once(' ').filter(is_intact)?.0))
}

/// A file that is missing, or cannot be read, is as good as empty.
fn text(data_dir: &Path, name: &str) -> String {
    small_file::read(&data_dir.join(name)).ok().flatten().unwrap_or_default()
}

/// The settings, if 0.1.0 has recorded them. It names no pool and writes no checksum, so they count beside any label.
pub(crate) fn network(data_dir: &Path) -> io::Result<Option<String>> {
    Ok(match small_file::read(&data_dir.join(network_file::NAME)) {
        Ok(Some(text)) => Some(text).filter(|text| text.starts_with("network ")),
        Ok(None) => small_file::read(&data_dir.join("rule"))?.map(|rule| format!("rule {rule}")),
        Err(_) => None,
    })
}

/// The bans, unless they are in today's form. Each was a line with the time at which it ends, and operators could edit those.
///
/// The clock may have changed since, so what is left of each is reckoned from when the node last ran.
pub(crate) fn bans(data_dir: &Path, now_ms: u64) -> io::Result<Option<Bans>> {
    let Some(ends) = old_bans(data_dir)? else { return Ok(None) };
    let last_ms = evidence(data_dir).map(|it| it.wall_ms).or(reckoning(data_dir).map(|it| it.0)).unwrap_or(now_ms);
    let mut bans = Bans::new();
    for (target, until_ms) in ends.lines().filter_map(ban_file::parse_line).filter(|(_, until_ms)| *until_ms > last_ms)
    {
        let left = bans.entry(target).or_default();
        *left = Duration::from_millis(until_ms - last_ms).max(*left);
    }
    Ok(Some(bans))
}

/// Lines of which some are bans. The file outranks its copy, unless it is malformed, or looks like that copy with a few
/// bytes rotted or the end of a line cut off. Then the bans of both count.
fn old_bans(data_dir: &Path) -> io::Result<Option<String>> {
    let path = data_dir.join(ban_file::NAME);
    let (text, copy) = (small_file::read(&path), second_copy::of(&path));
    if second_copy::read_if_intact(&path).is_some() || copy.as_ref().is_some_and(|it| it.starts_with(ban_file::HEADING))
    {
        return Ok(None);
    }
    let is_list = |text: &str| text.lines().all(|line| ban_file::parse_line(line).is_some());
    let Some(copy) = copy else {
        // An empty file beside a damaged copy may be what is left of today's.
        return Ok(text?.filter(|text| is_list(text) && !(text.is_empty() && second_copy::path_of(&path).exists())));
    };
    let Ok(text) = text.map(Option::unwrap_or_default) else { return Ok(Some(copy)) };
    let differing = text.bytes().zip(copy.bytes()).filter(|(one, other)| one != other).count();
    let has_rotted = text.len() == copy.len() && (1..=4).contains(&differing);
    let is_cut = copy.starts_with(&text) && text.len() < copy.len() && !text.is_empty() && !text.ends_with('\n');
    if is_list(&text) && !has_rotted && !is_cut {
        return Ok(Some(text));
    }
    warn!(path = %path.display(), "the bans are damaged, or were edited wrongly; keeping those of the second copy too");
    Ok(Some(format!("{text}\n{copy}")))
}

/// Whether this small file is sound, and has yet to be migrated.
pub(crate) fn is_pending(data_dir: &Path, name: &str) -> bool {
    match name {
        ban_file::NAME => old_bans(data_dir).is_ok_and(|old| old == Some(text(data_dir, name))),
        network_file::NAME => text(data_dir, name).starts_with("network "),
        _ => false,
    }
}

/// The texts are those that the two programs wrote.
#[cfg(test)]
mod tests {
    use super::*;
    use tidewire_protocol::Voters;

    const TIME_MS: u64 = 1_799_410_577_397;
    const TIME: &str = "1799410577397\n\t\t \t  \t\t\t     \t\t\t\t\t\t  \t \t\t \t\t\t  ";
    const UPTIME: &str = "1799410577397 b9bf8939-fcf7-4dff-89bf-451b280ba0f6 2219300 49c7f0c3\n";
    const EXPIRY: &str = "1799410577397 b9bf8939-fcf7-4dff-89bf-451b280ba0f6 2219278 099f8401\n\
        1799410577397 1799410577397 1799410577397 2 1debc947\nown 1799410577397 7440000 3d3cfc35\n\
        most/1/out/for 1799410577397 7439594 9ddcdb1d\npassed 1799403137344 gained 1799410573887 dd2241a9\n   ";
    const BANS: &str = "192.0.2.0/24 1799414174074\n";
    const BANS_COPY: &str = "crc32 467115df\n192.0.2.0/24 1799414174074\n";

    fn folder(files: &[(&str, &str)]) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        files.iter().for_each(|(name, text)| fs::write(folder.path().join(name), text).unwrap());
        folder
    }

    #[test]
    fn all_that_the_last_release_knew_of_the_time_outlasts_damage_to_any_one_file() {
        let files = [("time", TIME), ("uptime", UPTIME), ("expiry", EXPIRY), ("expiry.tidewire-copy", EXPIRY)];
        let (folder, voters) = (folder(&files), Voters { are_outbound: true, count: 1, are_most: true });
        let assert_is_whole = || {
            let Saved { time_ms: reckoned_ms, evidence, .. } = time(folder.path(), &Lifetime::default()).unwrap().saved;
            assert!(reckoned_ms.is_some_and(|time_ms| time_ms.abs_diff(TIME_MS) < 1000));
            let sources = Vec::from_iter(evidence.testimonies.iter().map(|it| it.source));
            assert_eq!(sources, [TimeSource::Own, TimeSource::Peers(voters, Stance::For)]);
            assert_eq!((evidence.passed_over_ms, evidence.told), (1_799_403_137_344, Told::SinceBoot));
        };
        for (name, sound) in files {
            small_file::with_each_damage(&folder.path().join(name), assert_is_whole);
            fs::write(folder.path().join(name), sound).unwrap();
        }
        remove_old_files(folder.path());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    }

    #[test]
    fn the_first_release_has_been_told_the_time_only_if_it_has_had_peers() {
        for (book, told) in [("", Told::Never), ("192.0.2.1:7400 anchor 95ccb06f\n", Told::BeforeBoot)] {
            let folder = folder(&[("time", "1799410577397\n"), ("addresses.txt", book)]);
            let Saved { time_ms: reckoned_ms, evidence, .. } = time(folder.path(), &Lifetime::default()).unwrap().saved;
            assert_eq!((reckoned_ms, evidence.told, evidence.age_ms), (Some(TIME_MS), told, None));
        }
    }

    /// The clock is a day ahead at the upgrade.
    #[test]
    fn bans_keep_the_time_that_they_had_left_and_edits_by_hand_count() {
        for (text, copy, expected) in [
            (BANS, None, &["192.0.2.0/24"][..]),
            (
                "192.0.2.0/24 1799414174074\n198.51.100.7 1799414174074",
                Some(BANS_COPY),
                &["192.0.2.0/24", "198.51.100.7/32"],
            ),
            ("198.51.100.0/24 1799414174074\n192.0.2.9 5\n", Some(BANS_COPY), &["198.51.100.0/24"]),
            ("", Some(BANS_COPY), &[]),
            ("192.0.3.0/24 1799414174074\n", Some(BANS_COPY), &["192.0.2.0/24", "192.0.3.0/24"]),
            ("\0\0", Some(BANS_COPY), &["192.0.2.0/24"]),
        ] {
            let folder = folder(&[("time", TIME), ("bans.txt", text)]);
            copy.into_iter().for_each(|copy| fs::write(folder.path().join("bans.txt.tidewire-copy"), copy).unwrap());
            for _ in 0..2 {
                let bans = ban_file::load(folder.path(), TIME_MS + 86_400_000).unwrap();
                assert_eq!(Vec::from_iter(bans.keys().map(ToString::to_string)), expected, "{text:?}");
                assert!(bans.values().all(|left| left.as_secs() == 3596));
                assert_eq!(old_bans(folder.path()).unwrap(), None);
            }
        }
    }
}
