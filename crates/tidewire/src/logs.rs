//! The node's log: one line for each event, with its facts as fields.
//!
//! No peer, client or lasting fault can flood it. Each place in the code that logs has its own rate limit, and once a
//! minute the log says how many lines each has lost. That does not hold at `debug`, nor for what a reload says. Nobody can forge a line either:
//! text and JSON are escaped, and the journal takes each event as one record.
//!
//! `journalctl` shows only the message unless it is asked for more, so a warning gives its cause there and not in a field.

mod journal;
mod queue;

use anyhow::{Context as _, Result};
use clap::{Args, ValueEnum};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use std::collections::HashMap;
use std::fmt::{self, Debug};
use std::io::Write;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;
use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber, warn};
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::{Writer, debug_fn};
use tracing_subscriber::layer::Context;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Layer, Registry, reload};

use journal::{Journal, Records};
use queue::Queue;

/// One place may write five lines at once, and then one a minute.
const QUOTA: Quota = Quota::per_minute(NonZeroU32::MIN).allow_burst(NonZeroU32::new(5).unwrap());
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// The target of the lines that count what was left out, which are never left out themselves.
const REPORT: &str = "suppressed";
/// How long the end of the process waits for the log. After a signal, the stop's own limit comes first.
const FINISH_SECONDS: u32 = 16;
const SECOND: Duration = Duration::from_secs(1);

/// Set once the log has started.
static QUEUE: OnceLock<Queue> = OnceLock::new();

#[derive(Args)]
#[group(id = "logs")]
pub struct Flags {
    /// How much to say: off, error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// How to say it: as text or json on standard error, or to systemd's journal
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
    pub fn level(&self) -> LevelFilter {
        self.log_level
    }

    /// Starts the process's log.
    pub fn start(&self) -> Result<Verbosity> {
        let (level, handle) = reload::Layer::new(self.log_level);
        let limits = Limits::default();
        let are_lifted = limits.are_lifted.clone();
        are_lifted.store(self.log_level >= LevelFilter::DEBUG, Relaxed);
        let queue = QUEUE.get_or_init(Queue::default);
        let journal = matches!(self.log_format, Format::Journal).then(Journal::open).and_then(Result::ok);
        let output = if journal.is_some() { Records::new(queue).boxed() } else { self.log_format.layer(move || queue) };
        let write = move || match journal {
            Some(journal) => queue.serve(|record| journal.send(record)),
            None => queue.serve(|line| std::io::stderr().write_all(line)),
        };
        std::thread::Builder::new().name("log-output".into()).spawn(write).context("cannot start the log's thread")?;
        bound_panics(queue);
        tracing_subscriber::registry().with(output).with(limits.clone()).with(level).init();
        let report = move || {
            loop {
                std::thread::sleep(REPORT_INTERVAL);
                queue.renew_patience();
                limits.report();
                report_dropped(queue);
            }
        };
        std::thread::Builder::new().name("log".into()).spawn(report).context("cannot start the log's thread")?;
        Ok(Box::new(move |level| {
            are_lifted.store(level >= LevelFilter::DEBUG, Relaxed);
            handle.reload(level).expect("the log lasts as long as the process");
        }))
    }
}

/// Waits until the log has taken all that has been said.
pub fn is_written_within(time: Duration) -> bool {
    QUEUE.get().is_none_or(|queue| {
        queue.is_written_within(time) && {
            report_dropped(queue);
            queue.is_written_within(time)
        }
    })
}

/// Lets a slow log catch up before the process ends, and then has the `last_words` written to standard error. One that
/// hangs must not keep a failed node from being restarted. It counts single seconds, so that a pause is only one.
pub fn finish(last_words: Option<String>) {
    if QUEUE.get().is_none() {
        return last_words.into_iter().for_each(crate::tell);
    }
    let mut seconds = 0..FINISH_SECONDS;
    _ = seconds.any(|_| is_written_within(SECOND));
    let (Some(words), (told, telling)) = (last_words, mpsc::channel()) else { return };
    let copy = words.clone();
    let tell = move || {
        crate::tell(copy);
        told.send(())
    };
    match std::thread::Builder::new().spawn(tell) {
        Ok(_) => _ = seconds.chain(0..1).any(|_| telling.recv_timeout(SECOND).is_ok()),
        Err(_) => crate::tell(words),
    }
}

fn report_dropped(queue: &Queue) {
    if let dropped @ 1.. = queue.take_dropped() {
        warn!(target: REPORT, dropped, "dropped {dropped} lines that the log did not take");
    }
}

/// A panic ends the process once its message is written, and that must not wait for a log that hangs.
fn bound_panics(queue: &'static Queue) {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(FINISH_SECONDS * SECOND);
            std::process::abort()
        });
        queue.is_written_within(SECOND);
        print(panic);
    }));
}

/// Sets how much the running log says.
pub type Verbosity = Box<dyn Fn(LevelFilter)>;

impl Format {
    /// Where there is no journal, as when a service's settings are tried in a terminal, that format falls back to text.
    fn layer(
        self,
        writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    ) -> Box<dyn Layer<Registry> + Send + Sync> {
        // Otherwise a log that cannot be written, as on a full disk, would be complained of by a panic.
        let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false).with_target(false);
        match self {
            Self::Json => lines.json().flatten_event(true).boxed(),
            Self::Text | Self::Journal => lines.fmt_fields(debug_fn(write_field).delimited(" ")).boxed(),
        }
    }
}

/// As `tracing_subscriber` would write it, except that it lets no line break through.
fn write_field(out: &mut Writer<'_>, field: &Field, value: &dyn Debug) -> fmt::Result {
    let value = format!("{value:?}").replace(char::is_control, " ");
    if field.name() == "message" { out.write_str(&value) } else { write!(out, "{field}={value}") }
}

/// A rate limit for each place that logs. There are only as many as the program has.
#[derive(Clone, Default)]
struct Limits {
    places: Arc<Mutex<HashMap<Identifier, Place>>>,
    are_lifted: Arc<AtomicBool>,
}

struct Place {
    name: &'static str,
    limiter: DefaultDirectRateLimiter,
    suppressed: u64,
}

impl Limits {
    /// Logs how many lines each place has lost since the last report.
    fn report(&self) {
        let take = |place: &mut Place| (place.name, std::mem::take(&mut place.suppressed));
        let counts: Vec<_> = self.places.lock().expect("no holder panics").values_mut().map(take).collect();
        for (place, suppressed) in counts.into_iter().filter(|&(_, suppressed)| suppressed > 0) {
            warn!(target: REPORT, suppressed, "left out {suppressed} lines of the {place}");
        }
    }
}

impl<S: Subscriber> Layer<S> for Limits {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        if self.are_lifted.load(Relaxed) || [REPORT, crate::reload::LOG_TARGET].contains(&metadata.target()) {
            return true;
        }
        let mut places = self.places.lock().expect("no holder panics");
        let new = || Place { name: metadata.name(), limiter: RateLimiter::direct(QUOTA), suppressed: 0 };
        let place = places.entry(metadata.callsite()).or_insert_with(new);
        let is_allowed = place.limiter.check().is_ok();
        place.suppressed += u64::from(!is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::Value;
    use std::io::{Read, Seek};

    fn logged(format: Format, events: impl FnOnce(&Limits)) -> String {
        let (mut file, limits) = (tempfile::tempfile().unwrap(), Limits::default());
        let logs = tracing_subscriber::registry().with(format.layer(file.try_clone().unwrap())).with(limits.clone());
        tracing::subscriber::with_default(logs, || events(&limits));
        let mut text = String::new();
        file.rewind().and_then(|()| file.read_to_string(&mut text)).unwrap();
        text
    }

    #[test]
    fn a_flood_from_one_place_does_not_silence_another() {
        let text = logged(Format::Text, |_| {
            (0..10_000).for_each(|peer| warn!(peer, "misbehaved"));
            tracing::error!(reason = "it is full", "the disk failed");
        });
        let lines: Vec<_> = text.lines().map(|line| line.split_once(' ').unwrap().1).collect();
        assert_eq!(lines[4..], [" WARN misbehaved peer=4", r#"ERROR the disk failed reason="it is full""#]);
    }

    #[test]
    fn what_was_left_out_is_counted_once() {
        let text = logged(Format::Json, |limits| {
            for _ in 0..7 {
                (0..100).for_each(|peer| warn!(peer, "misbehaved"));
                limits.report();
                limits.report();
            }
        });
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let counts: Vec<_> = lines.filter_map(|line| line["suppressed"].as_u64()).collect();
        assert_eq!(counts, [95, 100, 100, 100, 100, 100, 100]);
    }

    #[test]
    fn a_peer_cannot_forge_a_line() {
        let forgery = "a\n<3>b\"\x1b[2J";
        let say = |_: &Limits| warn!(name = forgery, shown = %forgery, "greeted by {forgery}");
        for format in [Format::Text, Format::Json] {
            let line = logged(format, say);
            assert!(!line.trim_end().contains(char::is_control), "{line}");
        }
        let line: Value = serde_json::from_str(&logged(Format::Json, say)).unwrap();
        assert_eq!((&line["level"], &line["name"]), (&"WARN".into(), &forgery.into()));
    }
}
