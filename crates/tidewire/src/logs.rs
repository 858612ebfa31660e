//! The node's log: one line for each event, with its facts as fields.
//!
//! No peer, client or lasting fault can flood it. Each place in the code that logs has a small allowance of lines, and
//! the next line that it gets through says how many were left out. Only `debug` is not held to that. Values are cut
//! short and escaped, so nobody can forge a line either.

use clap::{Args, ValueEnum};
use serde_json::Value;
use std::collections::HashMap;
use std::fmt::{self, Debug};
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};
use tracing::callsite::Identifier;
use tracing::field::{Field, Visit};
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// One place may write this many lines at once, and then one in each [`REFILL_INTERVAL`].
const BURST: u32 = 5;
const REFILL_INTERVAL: Duration = Duration::from_secs(60);
const VALUE_CHARACTERS_MAX: usize = 400;

#[derive(Args)]
#[group(id = "logs")]
pub struct Flags {
    /// How much to say: off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// How to say it: as text, as json, or for systemd's journal
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
    Journal,
}

impl Flags {
    /// Sends the process's log to standard error.
    pub fn start(&self) {
        let lines = Lines { format: self.log_format, allowances: Mutex::default() };
        let logs = tracing_subscriber::fmt().with_max_level(self.log_level).with_writer(std::io::stderr);
        // Otherwise a log that cannot be written, as on a full disk, would be complained of by a panic.
        logs.log_internal_errors(false).event_format(lines).init();
    }
}

struct Lines {
    format: Format,
    allowances: Mutex<HashMap<Identifier, Allowance>>,
}

impl<S, N> FormatEvent<S, N> for Lines
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, _: &FmtContext<'_, S, N>, mut out: Writer<'_>, event: &Event<'_>) -> fmt::Result {
        let (level, mut suppressed) = (*event.metadata().level(), 0);
        if level <= Level::INFO {
            let mut allowances = self.allowances.lock().expect("nothing panics while it is held");
            match allowances.entry(event.metadata().callsite()).or_default().take(Instant::now()) {
                Some(count) => suppressed = count,
                None => return Ok(()),
            }
        }
        let mut line = Line::default();
        event.record(&mut line);
        line.fields.extend((suppressed > 0).then(|| ("suppressed", suppressed.into())));
        line.write(self.format, level, SystemTime::now(), &mut out)
    }
}

#[derive(Default)]
struct Allowance {
    /// When it will have its whole burst back.
    full_at: Option<Instant>,
    suppressed: u64,
}

impl Allowance {
    /// If a line may be written, says how many were not since the last.
    fn take(&mut self, now: Instant) -> Option<u64> {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + REFILL_INTERVAL;
        if full_at > now + REFILL_INTERVAL * BURST {
            self.suppressed += 1;
            return None;
        }
        self.full_at = Some(full_at);
        Some(std::mem::take(&mut self.suppressed))
    }
}

#[derive(Default)]
struct Line {
    message: String,
    fields: Vec<(&'static str, Value)>,
}

impl Line {
    fn write(&self, format: Format, level: Level, time: SystemTime, out: &mut impl fmt::Write) -> fmt::Result {
        let (time, message) = (humantime::format_rfc3339_millis(time), self.message.replace(char::is_control, " "));
        match format {
            Format::Text => write!(out, "{time} {level:>5} {message}")?,
            // The journal adds the time, and takes the level from a prefix as syslog numbers it.
            Format::Journal => write!(out, "<{}>{message}", syslog_priority(level))?,
            Format::Json => {
                let (level, message) = (level.as_str().to_lowercase(), Value::from(message));
                write!(out, r#"{{"time":"{time}","level":"{level}","message":{message}"#)?;
                self.fields.iter().try_for_each(|(name, value)| write!(out, r#","{name}":{value}"#))?;
                return writeln!(out, "}}");
            }
        }
        let is_plain =
            |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'"');
        for (name, value) in &self.fields {
            match value {
                Value::String(text) if is_plain(text) => write!(out, " {name}={text}")?,
                Value::String(text) => write!(out, " {name}={text:?}")?,
                _ => write!(out, " {name}={value}")?,
            }
        }
        writeln!(out)
    }
}

impl Visit for Line {
    fn record_str(&mut self, field: &Field, text: &str) {
        let text: String = text.chars().take(VALUE_CHARACTERS_MAX).collect();
        match field.name() {
            "message" => self.message = text,
            name => self.fields.push((name, text.into())),
        }
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.record_str(field, &format!("{value:?}"));
    }

    fn record_u64(&mut self, field: &Field, number: u64) {
        self.fields.push((field.name(), number.into()));
    }

    fn record_i64(&mut self, field: &Field, number: i64) {
        self.fields.push((field.name(), number.into()));
    }
}

fn syslog_priority(level: Level) -> u8 {
    match level {
        Level::ERROR => 3,
        Level::WARN => 4,
        Level::INFO => 6,
        _ => 7,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Seek};

    fn logged(format: Format, events: impl FnOnce()) -> String {
        let (mut file, lines) = (tempfile::tempfile().unwrap(), Lines { format, allowances: Mutex::default() });
        let logs = tracing_subscriber::fmt().with_writer(file.try_clone().unwrap()).event_format(lines);
        tracing::subscriber::with_default(logs.finish(), events);
        let mut text = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut text)).unwrap();
        text
    }

    #[test]
    fn a_flood_from_one_place_does_not_silence_another() {
        let text = logged(Format::Journal, || {
            (0..10_000).for_each(|peer| tracing::warn!(peer, "misbehaved"));
            tracing::error!(reason = "it is full", "the disk failed");
        });
        let lines: Vec<_> = text.lines().collect();
        assert_eq!(lines[BURST as usize - 1..], ["<4>misbehaved peer=4", r#"<3>the disk failed reason="it is full""#]);
    }

    #[test]
    fn what_was_left_out_is_counted_in_the_next_line() {
        let (mut allowance, start) = (Allowance::default(), Instant::now());
        let written = (0..130).filter_map(|at| Some((at, allowance.take(start + Duration::from_secs(at))?)));
        assert_eq!(written.skip(4).collect::<Vec<_>>(), [(4, 0), (60, 55), (120, 59)]);
    }

    #[test]
    fn a_peer_cannot_forge_a_line_or_write_a_long_one() {
        let forgery = "a\n<3>b\"\x1b[2J".repeat(1000);
        let say = || tracing::warn!(name = forgery, "greeted by {forgery}");
        for format in [Format::Text, Format::Json, Format::Journal] {
            let line = logged(format, say);
            assert!(line.len() < 2000 && !line.trim_end().contains(char::is_control), "{line}");
        }
        let line: Value = serde_json::from_str(&logged(Format::Json, say)).unwrap();
        assert_eq!((&line["level"], &line["name"]), (&"warn".into(), &forgery[..VALUE_CHARACTERS_MAX].into()));
    }
}
