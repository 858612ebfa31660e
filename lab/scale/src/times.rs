//! Durations, and how they are reported.

use std::fmt;
use std::time::Duration;

pub struct Times(Vec<Duration>);

impl FromIterator<Duration> for Times {
    fn from_iter<Durations: IntoIterator<Item = Duration>>(durations: Durations) -> Self {
        let mut sorted = Vec::from_iter(durations);
        sorted.sort_unstable();
        Self(sorted)
    }
}

impl fmt::Display for Times {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Some(longest) = self.0.last() else { return formatter.write_str("none") };
        let [p50, p99] = [50, 99].map(|percent| self.0[self.0.len() * percent / 100]);
        write!(formatter, "p50 {p50:.1?}, p99 {p99:.1?}, max {longest:.1?}")
    }
}
