//! The line that shows how a run is going.

use std::io::{IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tidewire_scenario::report::Backlog;

use crate::run::Run;

/// A log gets one line in so many seconds. A terminal gets one line, rewritten.
const LOG_EVERY: u64 = 5;
/// Which of those periods the last line was in. A harness that is held up may skip any one second.
static LOGGED_PERIOD: AtomicU64 = AtomicU64::new(u64::MAX);

pub(crate) fn show(run: &Run, backlog: &Backlog) {
    show_with(run, run.wan.links_held(), &format!("backlog {:.0}, at worst {}", backlog.mean, backlog.worst));
}

/// One machine of several cannot know the backlog.
pub(crate) fn show_holding(run: &Run, links: usize, least: u64) {
    show_with(run, links, &format!("every node has {least}"));
}

fn show_with(run: &Run, links: usize, delivery: &str) {
    let (scenario, now) = (&run.plan.scenario, run.now());
    let fault = run.plan.episodes.iter().find(|episode| (episode.from..episode.until).contains(&now));
    let phase = match fault {
        Some(episode) => episode.kind.name(),
        None if now < scenario.warm_up => "warming up",
        None if now < scenario.load_end() => "measuring",
        None => "draining",
    };
    let answers = run.checker.answers();
    let (seconds, end) = (now.as_secs(), scenario.load_end().as_secs());
    let line = format!(
        "{seconds:>4} of {end} s  {phase:<10}  {links} links  {} accepted  {} busy  {delivery}",
        answers.accepted, answers.busy
    );
    if std::io::stderr().is_terminal() {
        write(&format!("\r\x1b[K{line}"));
    } else if LOGGED_PERIOD.swap(seconds / LOG_EVERY, Relaxed) != seconds / LOG_EVERY {
        write(&format!("{line}\n"));
    }
}

/// Shows a line that stays.
pub(crate) fn say(line: &str) {
    let clear = if std::io::stderr().is_terminal() { "\r\x1b[K" } else { "" };
    write(&format!("{clear}{line}\n"));
}

/// A closed pipe must not panic us out of cleaning up.
fn write(text: &str) {
    _ = std::io::stderr().write_all(text.as_bytes());
}
