//! The one place where text becomes a duration, whether a client, a flag or a file has written it.

use std::time::Duration;

/// Longer than anyone can mean. It can be added to any clock, and counted in milliseconds, without overflow.
const DURATION_MAX: Duration = Duration::from_hours(1000 * 366 * 24);

/// Text that is no duration.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum MalformedDuration {
    #[error(transparent)]
    Syntax(#[from] humantime::DurationError),
    #[error("it must be at most 1000 years")]
    TooLong,
}

/// Reads a duration like `500ms` or `1h 30m`, of at most 1,000 years.
#[allow(clippy::disallowed_methods, reason = "this is the guard")]
pub fn parse_duration(text: &str) -> Result<Duration, MalformedDuration> {
    // `humantime` panics if one term's nanoseconds carry into the seconds of those before it, and these overflow. So it
    // sees the whole only once the terms are known to add up to little.
    let mut sum = Duration::ZERO;
    for term in terms(text) {
        sum = sum.saturating_add(humantime::parse_duration(term)?);
        if sum > DURATION_MAX {
            return Err(MalformedDuration::TooLong);
        }
    }
    Ok(humantime::parse_duration(text)?)
}

/// Cuts the text before each number that follows a unit.
fn terms(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let unit = text.find(char::is_alphabetic).unwrap_or(text.len());
        let end = text[unit..].find(|it: char| it.is_ascii_digit()).map_or(text.len(), |digit| unit + digit);
        let term;
        (term, text) = text.split_at(end);
        (!term.is_empty()).then_some(term)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_durations_are_read_and_no_sum_overflows() {
        for (text, millis) in [("0", 0), ("500ms", 500), ("1h 30m", 5_400_000), ("1.5s1000µs", 1501), (" 2 s ", 2000)]
        {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(millis)), "{text}");
        }
        assert!(parse_duration("1000y").is_ok());
        for text in ["18446744073709551615s1000ms", "1 8446744073709551615 s 1000 ms", "500ms18446744073709551615.5s"] {
            assert_eq!(parse_duration(text), Err(MalformedDuration::TooLong), "{text}");
        }
        assert!(["", "5", "5s0", "s", "-1s", "1s!", "600y600y"].iter().all(|text| parse_duration(text).is_err()));
    }
}
