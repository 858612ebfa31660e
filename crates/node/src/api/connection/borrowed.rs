//! A connection's socket, as its requests are read from it and their answers written.

use bytes::{BufMut, Bytes};
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use super::Connection;
use crate::api::unparsed;

/// The read that begins a request, which is as long as hyper's would be.
const FIRST_READ_MAX: usize = 8 << 10;
/// A read in a crowd. Hyper doubles a buffer that a read has filled.
const READ_IN_A_CROWD_MAX: usize = 2 << 10;
/// Hyper parses all the blank lines before a request again whenever another comes, so a stranger may send only a few.
const BLANK_READS_MAX: usize = 8;

/// A socket that can be watched while hyper uses it. How it ends is left to its owner.
pub(super) struct Borrowed<'a> {
    connection: &'a Connection<'a>,
    /// What has been read and put back.
    pub unread: Bytes,
    /// How many reads in a row have brought nothing but ends of lines from a stranger.
    blank_reads: usize,
    /// Whether the last write had to wait for the client.
    was_full: bool,
}

impl<'a> Borrowed<'a> {
    pub fn of(connection: &'a Connection<'a>) -> Self {
        Self { connection, unread: Bytes::new(), blank_reads: 0, was_full: false }
    }

    /// Shows what one read brings. It has no buffer while it waits.
    pub fn poll_first_read<T>(&mut self, context: &mut Context, look: impl FnOnce(&[u8]) -> T) -> Poll<io::Result<T>> {
        let mut room = Vec::with_capacity(FIRST_READ_MAX);
        let mut buffer = ReadBuf::uninit(room.spare_capacity_mut());
        Pin::new(self).poll_read(context, &mut buffer).map_ok(|()| look(buffer.filled()))
    }

    fn note_read(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.connection.exchange.lock().note_read(bytes.len());
        let is_blank = !self.connection.is_known.load(Relaxed)
            && !bytes.is_empty()
            && bytes.iter().all(|byte| b"\r\n".contains(byte));
        self.blank_reads = if is_blank { self.blank_reads + 1 } else { 0 };
        if self.blank_reads > BLANK_READS_MAX { Err(io::ErrorKind::InvalidData.into()) } else { Ok(()) }
    }
}

impl AsyncRead for Borrowed<'_> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.unread.is_empty() {
            let size = self.unread.len().min(buffer.remaining());
            buffer.put_slice(&self.unread[..size]);
            self.unread = Bytes::copy_from_slice(&self.unread[size..]);
            return Poll::Ready(Ok(()));
        }
        let (start, stream) = (buffer.filled().len(), self.connection.stream());
        loop {
            if stream.poll_read_ready(context)?.is_pending() {
                self.connection.has_waited.store(true, Relaxed);
                return Poll::Pending;
            }
            // A read that leaves room has emptied the socket. Saying so spares the system call that would find that out.
            let most = if self.connection.client.is_in_a_crowd() { READ_IN_A_CROWD_MAX } else { usize::MAX };
            let room = &mut (&mut *buffer).limit(most);
            let read = || match stream.try_read_buf(room)? {
                1.. if room.has_remaining_mut() => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            };
            match stream.try_io(Interest::READABLE, read) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Poll::Ready(Err(error)),
                Err(_) if buffer.filled().len() == start => {}
                _ => return Poll::Ready(self.note_read(&buffer.filled()[start..])),
            }
        }
    }
}

impl AsyncWrite for Borrowed<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let (true, [head]) = (self.connection.is_flushed.swap(false, Relaxed), parts)
            && let Some(answer) = unparsed::replacement(head)
        {
            *self.connection.last_word.lock() = Some(answer);
            return Poll::Ready(Ok(head.len()));
        }
        let stream = self.connection.stream();
        loop {
            ready!(stream.poll_write_ready(context))?;
            // Unlike `writev`, this does not go through the layers for files.
            match stream.try_io(Interest::WRITABLE, || SockRef::from(&*stream).send_vectored(parts)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.was_full = true,
                outcome => {
                    if std::mem::take(&mut self.was_full) {
                        self.connection.client.note_reading();
                    }
                    return Poll::Ready(outcome);
                }
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.connection.is_flushed.store(true, Relaxed);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
