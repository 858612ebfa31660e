//! The pledge on the disk: a head of one sector, which is written whole or not at all, then the [`Book`], and then what is [`Awaited`].
//!
//! An OK appends its rows and rewrites the head. The head has the book's checksum, and an outline that stands in for a book that is
//! torn, or that a full disk has refused. `docs/store.md` has the format.

use bytes::{Buf, BufMut};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use tidewire_store::{Disk, File};
use tidewire_transaction::{Entry, Slice, TransactionId};

use super::book::{Book, Loss, NO_SLICES, Proof, Row, Span};
use super::held::Held;
use crate::state::small_file;

/// Release 0.2.1 overwrites this file with a line of text when it stops. So a run of that leaves no outdated pledge behind.
pub(in crate::state) const NAME: &str = "state.pool-end";
const HEAD_SIZE: usize = 512;
const AWAITED_FIELDS_SIZE: usize = 16;
const VERSION: u8 = 1;
const ROW_SIZE: usize = TransactionId::SIZE + 13;
/// Rows that have expired stay in the file until they take half of it, and so much more.
const EXPIRED_BYTES_MAX: u64 = 64 << 10;
/// A file with no more rows fits in a page, and is written at one go.
const FEW_ROWS: usize = 64;
/// So many pieces of what is [`Held`] fit in the head.
const PIECES_MAX: usize = 7;
const LOSSES: [Option<Loss>; 3] = [None, Some(Loss::Vanished), Some(Loss::Damaged)];

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Head {
    pub pool_tag: u32,
    /// The boot during which OKs have been given without a sync of this file, if any have.
    pub unsynced_in: Option<u32>,
    /// It has had all of those since, and no further OK is given before it is synced without this.
    pub is_resting: bool,
    /// What tells this very file, and the pool's watermark, from copies of them.
    pub identities: [u32; 2],
    /// All that lies before this position, and has had an OK, has been entered.
    pub complete_before: u64,
    pub awaited: Awaited,
    /// Something late in the log that is synced. Nothing later has had an OK.
    pub last: Option<Entry>,
    /// What the book has before this slice has left it, though the file may still list that.
    pub expired_before: Slice,
    /// The last dead letters were stamped before this slice.
    pub filed_before: Slice,
    /// The boot during which it was written. Release 0.3.0 has none of the fields from here on.
    pub boot: Option<u32>,
    /// How many letters are only in memory, since the pool has had to delete them for want of room.
    pub unfiled: u32,
    pub held: Held,
    /// An import has brought something with the stamps of a pool that has vanished, so the operator has not just lost that.
    pub has_imported: bool,
}

/// What has been taken beyond [`Head::complete_before`], and awaits the pool's sync. It tells a start which of the log's last
/// transactions may have had an OK, and which are only peers'.
///
/// Its rows lie where they will once they are in the book. So they are written once, and a kill between two writes spoils nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(super) struct Awaited {
    /// In the order of the log.
    pub rows: Vec<Row>,
    /// They are all that lie before this position.
    pub before: u64,
}

pub(super) enum Found {
    Nothing,
    Damaged,
    Intact(Head, Box<Book>),
}

pub(super) struct PledgeFile {
    disk: Arc<dyn Disk>,
    file: Option<Arc<dyn File>>,
    /// The size and the checksum of the book that it has, unless that is out of date.
    written: Option<(u64, crc32fast::Hasher)>,
    /// What it has behind that book.
    awaited: Vec<u8>,
    buffer: Vec<u8>,
}

/// A folder that `has_had_one` has lost it if there is none, unless 0.2.1 has left its note.
pub(super) fn read(disk: &dyn Disk, has_had_one: bool) -> Found {
    let is_text = |bytes: &[u8]| bytes.iter().all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace());
    let missing = if has_had_one { Found::Damaged } else { Found::Nothing };
    match small_file::insist(|| small_file::read_from(disk, NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => missing,
        // A full disk, or a loss of power, can leave a new file empty.
        Ok(bytes) if bytes.len() < HEAD_SIZE && is_text(&bytes) => {
            if bytes.ends_with(b"\n") {
                Found::Nothing
            } else {
                missing
            }
        }
        bytes => bytes.ok().and_then(|bytes| decode(&bytes)).unwrap_or(Found::Damaged),
    }
}

impl PledgeFile {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, file: None, written: None, awaited: Vec::new(), buffer: Vec::new() }
    }

    /// Makes it if need be.
    pub fn open(&mut self) -> io::Result<Arc<dyn File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let file = match self.disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.disk.create(NAME),
            opened => opened,
        }?;
        self.disk.sync()?;
        Ok(self.file.insert(file).clone())
    }

    /// The book has changed in some other way than by new rows.
    pub fn note_outdated(&mut self) {
        self.written = None;
    }

    pub fn is_open(&self) -> bool {
        self.file.is_some()
    }

    pub fn is_outdated(&self) -> bool {
        self.written.is_none()
    }

    /// Brings it up to date, without a sync. The last so many rows are new.
    pub fn write(&mut self, head: &Head, (book, outline): (&Book, &Book), new_rows: usize) -> io::Result<()> {
        let file = self.open()?;
        if self.write_all(&*file, head, (book, outline), new_rows).is_ok() {
            return Ok(());
        }
        // A full disk still has room for the rows that fit in the file as it is.
        let abridged = || {
            let mut bytes = Vec::new();
            put_book(&mut bytes, &book.abridged(0));
            let room = usize::try_from(file.size().ok()?).ok()?.checked_sub(HEAD_SIZE + bytes.len())?;
            bytes.clear();
            put_book(&mut bytes, &book.abridged(room / ROW_SIZE));
            file.write(HEAD_SIZE as u64, &bytes).ok().map(|()| (bytes.len() as u64, crc32fast::hash(&bytes)))
        };
        let sector = encode_head(head, abridged().unwrap_or((u64::MAX, 0)), [outline, outline], (0, &[]));
        file.write(0, &sector).inspect_err(|_| self.file = None)
    }

    fn write_all(&mut self, file: &dyn File, head: &Head, books: (&Book, &Book), new_rows: usize) -> io::Result<()> {
        let ((book, outline), bytes) = (books, &mut self.buffer);
        let size_max = (2 * book.rows.len() * ROW_SIZE) as u64 + EXPIRED_BYTES_MAX;
        let has_many = book.rows.len() + book.spans.len() + head.awaited.rows.len() > FEW_ROWS;
        let (offset, mut checksum) = self.written.take().filter(|it| has_many && it.0 <= size_max).unwrap_or_default();
        bytes.clear();
        bytes.resize(HEAD_SIZE, 0);
        match offset {
            0 => put_book(bytes, book),
            _ => book.rows[book.rows.len() - new_rows..].iter().for_each(|row| put_row(bytes, row)),
        }
        checksum.update(&bytes[HEAD_SIZE..]);
        let (book_end, size) = (bytes.len(), offset + (bytes.len() - HEAD_SIZE) as u64);
        head.awaited.rows.iter().for_each(|row| put_row(bytes, row));
        let awaited = (head.awaited.before, &bytes[book_end..]);
        let sector = encode_head(head, (size, checksum.clone().finalize()), [book, outline], awaited);
        bytes[..HEAD_SIZE].copy_from_slice(&sector);
        if offset > 0 && !self.awaited.starts_with(&bytes[HEAD_SIZE..]) {
            file.write(HEAD_SIZE as u64 + offset, &bytes[HEAD_SIZE..])?;
        }
        file.write(0, if offset > 0 { &sector } else { bytes })?;
        bytes[book_end..].clone_into(&mut self.awaited);
        if bytes.len() as u64 > EXPIRED_BYTES_MAX && offset == 0 {
            self.buffer = Vec::new();
        }
        self.written = Some((size, checksum));
        Ok(())
    }
}

/// `books` are the one that the file has, which has this size and checksum, and its outline.
fn encode_head(head: &Head, (size, checksum): (u64, u32), books: [&Book; 2], awaited: (u64, &[u8])) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(HEAD_SIZE);
    bytes.put_u32(0);
    put_head(&mut bytes, head);
    bytes.put_u64(size);
    bytes.put_u32(checksum);
    put_book(&mut bytes, books[1]);
    put_additions(&mut bytes, head, books);
    bytes.put_u64(awaited.0);
    bytes.put_u32(awaited.1.len() as u32);
    bytes.put_u32(crc32fast::hash(awaited.1));
    bytes.put_u8(head.is_resting.into());
    assert!(bytes.len() <= HEAD_SIZE, "an outline is small");
    bytes.resize(HEAD_SIZE, 0);
    let own_checksum = crc32fast::hash(&bytes[4..]);
    bytes[..4].copy_from_slice(&own_checksum.to_be_bytes());
    bytes
}

/// They follow all that release 0.3.0 reads, which has zeros there.
fn put_additions(bytes: &mut Vec<u8>, head: &Head, books: [&Book; 2]) {
    bytes.put_u8(1);
    bytes.put_u32(head.boot.unwrap_or(0));
    bytes.put_u32(head.unfiled);
    books.iter().for_each(|book| put_optional_span(bytes, &book.sought));
    let pieces = head.held.widest(PIECES_MAX);
    bytes.put_u8(pieces.len() as u8);
    for (slices, before) in pieces {
        put_range(bytes, slices.start.0..slices.end.0);
        bytes.put_u64(before);
    }
    bytes.put_u8(head.has_imported.into());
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
    put_optional_span(bytes, &book.delivered);
    bytes.put_u8(book.proof.is_some().into());
    if let Some(Proof { span, returns_from }) = &book.proof {
        put_span(bytes, span);
        bytes.put_u64(*returns_from);
    }
    bytes.put_u32(book.spans.len() as u32);
    book.spans.iter().for_each(|span| put_span(bytes, span));
    book.rows.iter().for_each(|row| put_row(bytes, row));
}

fn put_optional_span(bytes: &mut Vec<u8>, span: &Option<Span>) {
    bytes.put_u8(span.is_some().into());
    span.iter().for_each(|span| put_span(bytes, span));
}

fn put_span(bytes: &mut Vec<u8>, Span { positions, slices, sum }: &Span) {
    put_range(bytes, positions.clone());
    put_range(bytes, slices.start.0..slices.end.0);
    bytes.put_u64(*sum);
}

fn put_row(bytes: &mut Vec<u8>, row: &Row) {
    put_entry(bytes, &row.entry);
    let loss = LOSSES.iter().take_while(|&&loss| loss != row.loss).count();
    bytes.put_u8((loss + LOSSES.len() * usize::from(row.is_delivered)) as u8);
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

fn decode(bytes: &[u8]) -> Option<Found> {
    let (mut fields, rest) = bytes.split_at_checked(HEAD_SIZE)?;
    (fields.get_u32() == crc32fast::hash(fields) && fields.get_u8() == VERSION).then_some(())?;
    let mut head = Head {
        pool_tag: fields.get_u32(),
        unsynced_in: (fields.get_u8() == 1).then_some(fields.get_u32()),
        identities: [fields.get_u32(), fields.get_u32()],
        complete_before: fields.get_u64(),
        expired_before: Slice(fields.get_u64()),
        filed_before: Slice(fields.get_u64()),
        last: if fields.get_u8() == 1 { Some(take_entry(&mut fields)?) } else { None },
        awaited: Awaited::default(),
        is_resting: false,
        boot: None,
        unfiled: 0,
        has_imported: false,
        held: Held::default(),
    };
    let (size, checksum) = (fields.get_u64(), fields.get_u32());
    let outline = take_ranges(&mut fields)?;
    let exact = rest.get(..usize::try_from(size).unwrap_or(usize::MAX)).filter(|it| crc32fast::hash(it) == checksum);
    let (mut book, is_outline) = exact.and_then(take_book).map_or((outline, true), |book| (book, false));
    if fields.try_get_u8().ok()? == 1 {
        (head.boot, head.unfiled) = (Some(fields.try_get_u32().ok()?), fields.try_get_u32().ok()?);
        let (sought, outlined) = (take_optional_span(&mut fields)?, take_optional_span(&mut fields)?);
        book.sought = if is_outline { outlined } else { sought };
        let pieces = 0..fields.try_get_u8().ok()?;
        head.held =
            pieces.map(|_| Some((take_slices(&mut fields)?, fields.try_get_u64().ok()?))).collect::<Option<_>>()?;
        head.has_imported = fields.try_get_u8().ok()? == 1;
        let awaited = fields.split_off(..AWAITED_FIELDS_SIZE)?;
        head.awaited = exact.and_then(|book| take_awaited(awaited, &rest[book.len()..])).unwrap_or_default();
        head.is_resting = fields.try_get_u8().ok()? == 1;
    } else {
        // Release 0.3.0 kept there what had had no OK.
        book.delivered = None;
        book.rows.retain(|row| row.entry.id.slice() >= head.expired_before);
    }
    book.expire_before(head.expired_before, |_| false);
    Some(Found::Intact(head, book.into()))
}

fn take_book(mut bytes: &[u8]) -> Option<Book> {
    let ranges = take_ranges(&mut bytes)?;
    Some(Book { rows: take_rows(bytes)?, ..ranges })
}

fn take_awaited(mut fields: &[u8], bytes: &[u8]) -> Option<Awaited> {
    let (before, size, checksum) = (fields.try_get_u64().ok()?, fields.try_get_u32().ok()?, fields.try_get_u32().ok()?);
    Some(Awaited { before, rows: take_rows(bytes.get(..size as usize).filter(|it| crc32fast::hash(it) == checksum)?)? })
}

fn take_rows(bytes: &[u8]) -> Option<Vec<Row>> {
    let row = |mut row: &[u8]| {
        let (entry, kind) = (take_entry(&mut row)?, usize::from(row[0]));
        Some(Row { entry, loss: LOSSES[kind % LOSSES.len()], is_delivered: kind >= LOSSES.len() })
    };
    bytes.chunks_exact(ROW_SIZE).map(row).collect()
}

/// A book, but for its rows.
fn take_ranges(bytes: &mut &[u8]) -> Option<Book> {
    let (vanished, damaged, delivered) = (take_slices(bytes)?, take_slices(bytes)?, take_optional_span(bytes)?);
    let proof = match take_optional_span(bytes)? {
        None => None,
        Some(span) => Some(Proof { span, returns_from: bytes.try_get_u64().ok()? }),
    };
    let spans = (0..bytes.try_get_u32().ok()?).map(|_| take_span(bytes)).collect::<Option<_>>()?;
    Some(Book { spans, vanished, damaged, delivered, proof, ..Book::default() })
}

fn take_optional_span(bytes: &mut &[u8]) -> Option<Option<Span>> {
    if bytes.try_get_u8().ok()? == 0 { Some(None) } else { take_span(bytes).map(Some) }
}

fn take_span(bytes: &mut &[u8]) -> Option<Span> {
    Some(Span { positions: take_range(bytes)?, slices: take_slices(bytes)?, sum: bytes.try_get_u64().ok()? })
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
