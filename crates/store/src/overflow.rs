//! The [promotions](crate::ancestry) for which memory has no room.
//!
//! They are rows in a file, in the order in which streams list them. It has no name, so it goes with the check that wrote it.
//! Memory keeps only [`Marks`] of their positions and places.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::{Buf, BufMut};
use tidewire_transaction::{Slice, TransactionId};

use crate::ancestry::Member;
use crate::marks::Marks;
use crate::record::{Checksum, Position};
use crate::walk::STEP_RECORDS;
use crate::{Disk, File};

/// The file has it for a moment.
pub(crate) const OVERFLOW: &str = "overflow";
/// A checksum, the place, the position, the time of admission and the ID.
const ROW_SIZE: usize = Checksum::SIZE + 3 * 8 + 40;
/// So many rows are read or written at once.
const BLOCK_ROWS: usize = 64;

#[derive(Clone)]
pub(crate) struct RowFile {
    file: Arc<dyn File>,
    checksum: Checksum,
    count: usize,
}

/// What memory keeps.
pub(crate) struct Overflow {
    pub rows: RowFile,
    blocks: Vec<Block>,
    pub places: Marks,
    pub promoted: Marks,
    pub last_slice: Slice,
}

struct Block {
    /// That of its first row.
    place: Position,
    /// Its members lie within these.
    positions: RangeInclusive<Position>,
}

/// The rows among which one place's group lies.
pub(crate) struct Group {
    rows: RowFile,
    blocks: Range<usize>,
    place: Position,
    /// Where the last member lies that a stream has given, and the blocks that may have that.
    last: Option<Position>,
    candidates: Vec<usize>,
}

impl RowFile {
    pub fn create(disk: &dyn Disk) -> io::Result<Self> {
        let file = disk.create(OVERFLOW)?;
        disk.remove(OVERFLOW).map(|()| Self { file, checksum: Checksum::new(rand::random(), 0), count: 0 })
    }

    /// No place may come before the last.
    pub fn append(mut self, place: Position, members: &[Member]) -> io::Result<Self> {
        for block in members.chunks(BLOCK_ROWS) {
            let mut bytes = Vec::with_capacity(block.len() * ROW_SIZE);
            for (number, Member { position, id, admitted_at_ms }) in (self.count..).zip(block) {
                self.checksum.append(number as u32, &mut bytes, |row| {
                    [place.0, position.0, *admitted_at_ms, id.created_ms].into_iter().for_each(|it| row.put_u64(it));
                    row.put_slice(&id.hash);
                });
            }
            self.file.write((self.count * ROW_SIZE) as u64, &bytes)?;
            self.count += block.len();
        }
        Ok(self)
    }

    /// `None` if it is damaged or cannot be read.
    fn block(&self, number: usize) -> Option<Vec<(Position, Member)>> {
        let first = number * BLOCK_ROWS;
        let mut bytes = vec![0; BLOCK_ROWS.min(self.count - first) * ROW_SIZE];
        self.file.read((first * ROW_SIZE) as u64, &mut bytes).ok()?;
        let decode = |(number, row)| {
            let mut row = self.checksum.verify(number as u32, row)?;
            let [place, position, admitted_at_ms, created_ms] = [(); 4].map(|()| row.get_u64());
            let id = TransactionId { created_ms, hash: row.try_into().ok()? };
            Some((Position(place), Member { position: Position(position), id, admitted_at_ms }))
        };
        (first..).zip(bytes.chunks(ROW_SIZE)).map(decode).collect()
    }
}

impl Overflow {
    pub fn new(rows: RowFile) -> Self {
        Self { rows, blocks: Vec::new(), places: Marks::default(), promoted: Marks::default(), last_slice: Slice(0) }
    }

    /// These members have been appended, which has given these rows.
    pub fn add(&mut self, rows: RowFile, place: Position, members: &[Member]) {
        self.rows = rows;
        self.places.insert(place);
        for (row, member) in (self.rows.count - members.len()..).zip(members) {
            match self.blocks.get_mut(row / BLOCK_ROWS) {
                Some(Block { positions, .. }) => {
                    *positions = member.position.min(*positions.start())..=member.position.max(*positions.end())
                }
                None => self.blocks.push(Block { place, positions: member.position..=member.position }),
            }
            self.promoted.insert(member.position);
            self.last_slice = self.last_slice.max(member.id.slice());
        }
    }

    pub fn group_at(&self, place: Position, last: Option<Position>) -> Option<Group> {
        let start = self.blocks.partition_point(|block| block.place < place).saturating_sub(1);
        let blocks = start..self.blocks.partition_point(|block| block.place <= place);
        let may_have_last = |&number: &usize| last.is_some_and(|last| self.blocks[number].positions.contains(&last));
        let candidates = blocks.clone().filter(may_have_last).collect();
        self.places.contains(place).then(|| Group { rows: self.rows.clone(), blocks, place, last, candidates })
    }
}

impl Group {
    /// A few members after the last, or from the first if that is none of them. `None` if the file fails.
    ///
    /// A group may have millions, so the search for that one begins at the block in which the last has ended.
    pub fn part_after(&self, hint: &mut usize) -> Option<Vec<Member>> {
        let Range { start, end } = self.blocks;
        let (earlier, later) = self.candidates.split_at(self.candidates.partition_point(|number| number < hint));
        let (mut next, mut part) = (start, Vec::new());
        for &number in later.iter().chain(earlier) {
            let mut members = self.members_in(number)?;
            if let Some(at) = members.iter().position(|member| Some(member.position) == self.last) {
                (*hint, next, part) = (number, number + 1, members.split_off(at + 1));
                break;
            }
        }
        while part.len() < STEP_RECORDS && next < end {
            part.extend(self.members_in(next)?);
            next += 1;
        }
        Some(part)
    }

    fn members_in(&self, block: usize) -> Option<Vec<Member>> {
        Some(self.rows.block(block)?.into_iter().filter(|(place, _)| *place == self.place).map(|(_, it)| it).collect())
    }
}
