//! The file `bans.txt`: each ban, and how long it has left.
//!
//! Only the node writes it. It and its copy each have a checksum, so any other change is damage, and lifts no ban.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::Duration;
use tidewire_protocol::BanTarget;
use tracing::warn;

use super::{migrate, second_copy, small_file};

pub(crate) const NAME: &str = "bans.txt";
pub(crate) const HEADING: &str =
    "# Milliseconds left. Change these with `tidewire peers ban` and `unban`, and not by hand.\n";

/// How long each has left.
pub(crate) type Bans = BTreeMap<BanTarget, Duration>;

/// Goes by whichever copy is intact, and mends the other.
pub(crate) fn load(data_dir: &Path, now_ms: u64) -> io::Result<Bans> {
    let path = data_dir.join(NAME);
    let bans = match migrate::bans(data_dir, now_ms)? {
        Some(bans) => bans,
        None => match second_copy::read_sealed(&path)? {
            Some(text) => parse(&text).ok_or_else(|| io::Error::other("it is not a list of bans"))?,
            None => return Ok(Bans::new()),
        },
    };
    if let Err(error) = save(data_dir, &bans) {
        warn!(path = %path.display(), "cannot save the bans: {error}");
    }
    Ok(bans)
}

pub(crate) fn save(data_dir: &Path, bans: &Bans) -> io::Result<()> {
    let lines = bans.iter().map(|(target, left)| format!("{target} {}\n", left.as_millis()));
    let (path, text) = (data_dir.join(NAME), HEADING.to_owned() + &String::from_iter(lines));
    if second_copy::read_if_intact(&path).as_ref() != Some(&text) {
        small_file::replace(&path, &second_copy::sealed(&text))?;
    }
    second_copy::keep(&path, &text);
    Ok(())
}

fn parse(text: &str) -> Option<Bans> {
    let ban = |line| parse_line(line).map(|(target, left_ms)| (target, Duration::from_millis(left_ms)));
    text.strip_prefix(HEADING)?.lines().map(ban).collect()
}

/// A target and a number.
pub(crate) fn parse_line(line: &str) -> Option<(BanTarget, u64)> {
    line.split_once(' ').and_then(|(target, number)| target.parse().ok().zip(number.parse().ok()))
}
