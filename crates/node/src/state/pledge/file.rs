//! The pledge on the disk: a head of one sector, which is written whole or not at all, and then the [`Book`].
//!
//! An OK appends its rows and rewrites the head. The head has the book's checksum, and an outline that stands in for a book that is
//! torn, or that a full disk has refused. `docs/store.md` has the format.

use bytes::{Buf, BufMut};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::book::{Book, Loss, NO_SLICES, Proof, Row, Span};
use crate::state::small_file;

/// Release 0.2.1 overwrites this file with a line of text when it stops. So a run of that leaves no outdated pledge behind.
pub(in crate::state) const NAME: &str = "state.pool-end";
const HEAD_SIZE: usize = 512;
const VERSION: u8 = 1;
const ROW_SIZE: usize = TransactionId::SIZE + 13;
/// Rows that have expired stay in the file until they take half of it, and so much more.
const EXPIRED_BYTES_MAX: u64 = 64 << 10;
const LOSSES: [Option<Loss>; 3] = [None, Some(Loss::Vanished), Some(Loss::Damaged)];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Head {
    pub pool_tag: u32,
    /// The boot during which OKs have been given without a sync of this file, if any have.
    pub unsynced_in: Option<u32>,
    /// What tells this very file, and the pool's watermark, from copies of them.
    pub identities: [u32; 2],
    /// All that lies before this position, and has had an OK, has been entered.
    pub complete_before: u64,
    /// What lies last in the log among those.
    pub last: Option<Entry>,
    /// What the book has before this slice has left it, though the file may still list that.
    pub expired_before: Slice,
    /// The last dead letters were stamped before this slice.
    pub filed_before: Slice,
}

pub(super) enum Found {
    Nothing,
    Damaged,
    Intact(Head, Box<Book>),
}

pub(super) struct PledgeFile {
    path: PathBuf,
    file: Option<Arc<File>>,
    /// The size and the checksum of the book that it has, unless that is out of date.
    written: Option<(u64, crc32fast::Hasher)>,
    buffer: Vec<u8>,
}

/// All in the book has been held `since`.
pub(super) fn read(data_dir: &Path, since: Instant) -> Found {
    match small_file::insist(|| fs::read(data_dir.join(NAME))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Found::Nothing,
        // A full disk, or a loss of power, can leave a new file empty.
        Ok(bytes)
            if bytes.len() < HEAD_SIZE && bytes.iter().all(|&it| it.is_ascii_graphic() || it.is_ascii_whitespace()) =>
        {
            Found::Nothing
        }
        bytes => bytes.ok().and_then(|bytes| decode(&bytes, since)).unwrap_or(Found::Damaged),
    }
}

impl PledgeFile {
    pub fn new(data_dir: &Path) -> Self {
        Self { path: data_dir.join(NAME), file: None, written: None, buffer: Vec::new() }
    }

    /// Makes it if need be.
    pub fn open(&mut self) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        small_file::sync_folder_of(&self.path)?;
        Ok(self.file.insert(Arc::new(file)).clone())
    }

    /// The book has changed in some other way than by new rows.
    pub fn note_outdated(&mut self) {
        self.written = None;
    }

    pub fn is_outdated(&self) -> bool {
        self.written.is_none()
    }

    /// Brings it up to date, without a sync. The last so many rows are new.
    pub fn write(&mut self, head: &Head, (book, outline): (&Book, &Book), new_rows: usize) -> io::Result<()> {
        let file = self.open()?;
        self.written.take_if(|(size, _)| *size > (2 * book.rows.len() * ROW_SIZE) as u64 + EXPIRED_BYTES_MAX);
        self.buffer.clear();
        match self.written {
            Some(_) => book.rows[book.rows.len() - new_rows..].iter().for_each(|row| put_row(&mut self.buffer, row)),
            None => put_book(&mut self.buffer, book),
        }
        let is_whole = self.written.is_none();
        let (offset, mut checksum) = self.written.take().unwrap_or_default();
        checksum.update(&self.buffer);
        let size = offset + self.buffer.len() as u64;
        let has_book = file.write_all_at(&self.buffer, HEAD_SIZE as u64 + offset).is_ok();

        self.buffer.clear();
        self.buffer.put_u32(0);
        put_head(&mut self.buffer, head);
        self.buffer.put_u64(if has_book { size } else { u64::MAX });
        self.buffer.put_u32(checksum.clone().finalize());
        put_book(&mut self.buffer, outline);
        self.buffer.resize(HEAD_SIZE, 0);
        let own_checksum = crc32fast::hash(&self.buffer[4..]);
        self.buffer[..4].copy_from_slice(&own_checksum.to_be_bytes());
        file.write_all_at(&self.buffer, 0)?;
        self.written = has_book.then_some((size, checksum));
        if is_whole {
            self.buffer.shrink_to(HEAD_SIZE);
        }
        Ok(())
    }
}

fn put_head(bytes: &mut Vec<u8>, head: &Head) {
    bytes.put_u8(VERSION);
    bytes.put_u32(head.pool_tag);
    bytes.put_u8(head.unsynced_in.is_some().into());
    bytes.put_u32(head.unsynced_in.unwrap_or(0));
    head.identities.iter().for_each(|&identity| bytes.put_u32(identity));
    bytes.put_u64(head.complete_before);
    bytes.put_u64(head.expired_before.0);
    bytes.put_u64(head.filed_before.0);
    bytes.put_u8(head.last.is_some().into());
    head.last.iter().for_each(|entry| put_entry(bytes, entry));
}

fn put_book(bytes: &mut Vec<u8>, book: &Book) {
    [&book.vanished, &book.damaged].into_iter().for_each(|slices| put_range(bytes, slices.start.0..slices.end.0));
    bytes.put_u8(book.tail.is_some().into());
    book.tail.iter().for_each(|span| put_span(bytes, span));
    bytes.put_u8(book.proof.is_some().into());
    if let Some(Proof { span, returns_from }) = &book.proof {
        put_span(bytes, span);
        bytes.put_u64(*returns_from);
    }
    bytes.put_u32(book.spans.len() as u32);
    book.spans.iter().for_each(|span| put_span(bytes, span));
    book.rows.iter().for_each(|row| put_row(bytes, row));
}

fn put_span(bytes: &mut Vec<u8>, Span { positions, slices, sum, .. }: &Span) {
    put_range(bytes, positions.clone());
    put_range(bytes, slices.start.0..slices.end.0);
    bytes.put_u64(*sum);
}

fn put_row(bytes: &mut Vec<u8>, row: &Row) {
    put_entry(bytes, &row.entry);
    bytes.put_u8(LOSSES.iter().take_while(|&&loss| loss != row.loss).count() as u8);
}

fn put_entry(bytes: &mut Vec<u8>, entry: &Entry) {
    bytes.put_slice(&entry.id.to_bytes());
    bytes.put_u64(entry.position);
    bytes.put_u32(entry.size);
}

fn put_range(bytes: &mut Vec<u8>, range: Range<u64>) {
    bytes.put_u64(range.start);
    bytes.put_u64(range.end);
}

fn decode(bytes: &[u8], since: Instant) -> Option<Found> {
    let (mut fields, rest) = bytes.split_at_checked(HEAD_SIZE)?;
    (fields.get_u32() == crc32fast::hash(fields) && fields.get_u8() == VERSION).then_some(())?;
    let head = Head {
        pool_tag: fields.get_u32(),
        unsynced_in: (fields.get_u8() == 1).then_some(fields.get_u32()),
        identities: [fields.get_u32(), fields.get_u32()],
        complete_before: fields.get_u64(),
        expired_before: Slice(fields.get_u64()),
        filed_before: Slice(fields.get_u64()),
        last: if fields.get_u8() == 1 { Some(take_entry(&mut fields)?) } else { None },
    };
    let (size, checksum) = (fields.get_u64(), fields.get_u32());
    let outline = take_ranges(&mut fields, since)?;
    let exact = rest.get(..usize::try_from(size).unwrap_or(usize::MAX)).filter(|it| crc32fast::hash(it) == checksum);
    let mut book = exact.and_then(|bytes| take_book(bytes, since)).unwrap_or(outline);
    book.expire_before(head.expired_before);
    Some(Found::Intact(head, book.into()))
}

fn take_book(mut bytes: &[u8], since: Instant) -> Option<Book> {
    let ranges = take_ranges(&mut bytes, since)?;
    let row =
        |mut row: &[u8]| Some(Row { entry: take_entry(&mut row)?, loss: *LOSSES.get(usize::from(row[0]))?, since });
    Some(Book { rows: bytes.chunks_exact(ROW_SIZE).map(row).collect::<Option<_>>()?, ..ranges })
}

/// A book, but for its rows.
fn take_ranges(bytes: &mut &[u8], since: Instant) -> Option<Book> {
    let (vanished, damaged) = (take_slices(bytes)?, take_slices(bytes)?);
    let tail = if bytes.try_get_u8().ok()? == 0 { None } else { Some(take_span(bytes, since)?) };
    let proof = match bytes.try_get_u8().ok()? {
        0 => None,
        _ => Some(Proof { span: take_span(bytes, since)?, returns_from: bytes.try_get_u64().ok()? }),
    };
    let spans = (0..bytes.try_get_u32().ok()?).map(|_| take_span(bytes, since)).collect::<Option<_>>()?;
    Some(Book { rows: Vec::new(), spans, vanished, damaged, tail, proof })
}

fn take_span(bytes: &mut &[u8], since: Instant) -> Option<Span> {
    Some(Span { positions: take_range(bytes)?, slices: take_slices(bytes)?, sum: bytes.try_get_u64().ok()?, since })
}

fn take_entry(bytes: &mut &[u8]) -> Option<Entry> {
    let id = TransactionId::from_bytes(bytes.split_off(..TransactionId::SIZE)?.try_into().ok()?);
    Some(Entry { id, position: bytes.try_get_u64().ok()?, size: bytes.try_get_u32().ok()? })
}

fn take_range(bytes: &mut &[u8]) -> Option<Range<u64>> {
    Some(bytes.try_get_u64().ok()?..bytes.try_get_u64().ok()?)
}

fn take_slices(bytes: &mut &[u8]) -> Option<Range<Slice>> {
    take_range(bytes).map(|it| if it.is_empty() { NO_SLICES } else { Slice(it.start)..Slice(it.end) })
}
