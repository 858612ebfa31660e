//! Figures, as people read them.

use std::time::{Duration, UNIX_EPOCH};

pub use bytesize::ByteSize as Size;
pub use indicatif::HumanCount as Count;

/// Its two largest units, like `2h 5m`.
pub fn time(milliseconds: u64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(milliseconds / 1000)).to_string();
    exact.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

/// In bits, as uplinks are sold.
pub fn bandwidth(bytes: u64, milliseconds: u64) -> String {
    match bytes as f64 * 8.0 / milliseconds.max(1) as f64 {
        kilobits @ ..1000.0 => format!("{kilobits:.1} kbit/s"),
        kilobits => format!("{:.1} Mbit/s", kilobits / 1000.0),
    }
}

pub fn percent(part: u64, whole: u64) -> String {
    format!("{:.0}%", (100.0 * part as f64 / whole.max(1) as f64).floor())
}

/// A range of timestamps, widened to whole seconds.
pub fn stamps(from_ms: u64, to_ms: Option<u64>) -> String {
    /// The end of the year 9999.
    const LAST_PRINTABLE_S: u64 = 253_402_300_799;
    let time =
        |seconds: u64| humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(seconds.min(LAST_PRINTABLE_S)));
    match (from_ms, to_ms.map(|ms| time(ms.div_ceil(1000)))) {
        (0, None) => "at any time".into(),
        (0, Some(to)) => format!("before {to}"),
        (_, None) => format!("from {} on", time(from_ms / 1000)),
        (_, Some(to)) => format!("{} to {to}", time(from_ms / 1000)),
    }
}
