//! Events as records of systemd's journal, in its native protocol.
//!
//! `tracing-journald` would send each on the thread that logs it, which then hangs whenever journald does.

use std::fmt::Debug;
use std::io;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

use super::queue::Queue;

const SOCKET: &str = "/run/systemd/journal/socket";
/// A longer value is cut, so that its record fits a datagram.
const VALUE_BYTES_MAX: usize = 16 << 10;

pub struct Journal(UnixDatagram);

impl Journal {
    /// Fails if there is none. One that has stalled is there.
    pub fn open() -> io::Result<Self> {
        let journal = Self(UnixDatagram::unbound()?);
        journal.0.set_nonblocking(true)?;
        match journal.send(&[]) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => journal.0.set_nonblocking(false).map(|()| journal),
        }
    }

    pub fn send(&self, record: &[u8]) -> io::Result<()> {
        self.0.send_to(record, SOCKET).map(drop)
    }
}

/// Queues a record for each event.
pub struct Records {
    queue: &'static Queue,
    program: String,
}

impl Records {
    pub fn new(queue: &'static Queue) -> Self {
        let path = PathBuf::from(std::env::args_os().next().unwrap_or_default());
        Self { queue, program: path.file_name().unwrap_or_default().to_string_lossy().into() }
    }
}

impl<S: Subscriber> Layer<S> for Records {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut record, metadata) = (Record(Vec::new()), event.metadata());
        let priority = match *metadata.level() {
            Level::ERROR => "3",
            Level::WARN => "4",
            Level::INFO => "6",
            _ => "7",
        };
        record.add("PRIORITY", priority);
        record.add("TARGET", metadata.target());
        record.add("CODE_FILE", metadata.file().unwrap_or_default());
        record.add("CODE_LINE", &metadata.line().unwrap_or_default().to_string());
        record.add("SYSLOG_IDENTIFIER", &self.program);
        event.record(&mut record);
        self.queue.push(&record.0);
    }
}

struct Record(Vec<u8>);

impl Record {
    /// The value's length goes first, so no value can forge a field.
    fn add(&mut self, name: &str, value: &str) {
        let value = &value[..value.floor_char_boundary(VALUE_BYTES_MAX)];
        self.0.extend(name.to_ascii_uppercase().bytes().chain(*b"\n"));
        self.0.extend((value.len() as u64).to_le_bytes());
        self.0.extend(value.bytes().chain(*b"\n"));
    }
}

impl Visit for Record {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.add(field.name(), value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.add(field.name(), &format!("{value:?}"));
    }
}
