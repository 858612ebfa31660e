//! A circuit's cells, from bytes.

use super::{Reader, Result, require};
use crate::wire::{Cell, Features, Setup, Source, Step, WireError, tag};

impl Reader {
    pub(super) fn cell(&mut self) -> Result<Cell> {
        let label = self.number()?;
        let step = match self.byte()? {
            0 => Step::Open(self.setup()?),
            1 => Step::Opened(self.setup()?),
            2 => {
                // Cells within cells could be deep enough to overflow the stack.
                require(self.0.first() != Some(&tag::CIRCUIT), "message in a cell")?;
                Step::Carry(self.message()?)
            }
            3 => Step::Credit { passed: self.count()?, window: self.count()? },
            4 => Step::Close { hops: self.byte()? },
            _ => return Err(WireError::OutOfRange("step of a circuit")),
        };
        Ok(Cell { label, step })
    }

    fn setup(&mut self) -> Result<Setup> {
        Ok(Setup {
            hops: self.byte()?,
            features: Features(self.number()?),
            salt: self.salt()?,
            name: Source(u64::from_le_bytes(self.array()?)),
            path: u64::from_le_bytes(self.array()?),
            round_trip_ms: self.half_word()?,
        })
    }
}
