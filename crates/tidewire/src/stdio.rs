//! The standard streams. Whoever shares one may have made it non-blocking, as Node.js and `ssh` do.

use std::io::{self, ErrorKind, Read, StderrLock, Stdin, StdoutLock, Write};
use std::os::fd::{AsFd, AsRawFd};

/// Waits where the stream itself would not. To clear its flag would change it for those others too.
pub(crate) struct Blocking<Stream>(Stream);

pub(crate) fn input() -> Blocking<Stdin> {
    Blocking(io::stdin())
}

pub(crate) fn output() -> Blocking<StdoutLock<'static>> {
    Blocking(io::stdout().lock())
}

pub(crate) fn errors() -> Blocking<StderrLock<'static>> {
    Blocking(io::stderr().lock())
}

impl<Stream: AsFd> Blocking<Stream> {
    fn once_ready<T>(&mut self, events: i16, mut call: impl FnMut(&mut Stream) -> io::Result<T>) -> io::Result<T> {
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.wait_for(events),
                outcome => return outcome,
            }
        }
    }

    #[allow(unsafe_code, reason = "the standard library has no `poll`")]
    fn wait_for(&self, events: i16) {
        let mut watched = libc::pollfd { fd: self.0.as_fd().as_raw_fd(), events, revents: 0 };
        // SAFETY: it is given one entry, and told so. If it fails, the call is only made again sooner.
        unsafe { libc::poll(&raw mut watched, 1, -1) };
    }
}

impl<Stream: AsFd + Read> Read for Blocking<Stream> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.once_ready(libc::POLLIN, |stream| stream.read(buffer))
    }
}

impl<Stream: AsFd + Write> Write for Blocking<Stream> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.once_ready(libc::POLLOUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.once_ready(libc::POLLOUT, Write::flush)
    }
}
