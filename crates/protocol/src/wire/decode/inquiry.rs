//! From bytes to an [`Inquiry`].

use tidewire_transaction::Slice;

use super::{Reader, Result, require};
use crate::SliceRange;
use crate::wire::{HalfId, Inquiry, Proof, Remark, Terms, Topic, WireError, Word};

impl Reader {
    pub(super) fn inquiry(&mut self) -> Result<Inquiry> {
        match self.byte()? {
            step @ (0 | 3) => {
                let (wave, (fuel, is_sole_source)) = (u64::from_le_bytes(self.array()?), self.flagged_count()?);
                let terms = Terms { fuel, within_ms: self.count()?, is_sole_source };
                let topic = match step {
                    0 => Topic::Ids(self.half_ids(Inquiry::IDS_MAX)?),
                    _ => Topic::Stamps(self.until_end(Inquiry::IDS_MAX, Self::stamps)?),
                };
                Ok(Inquiry::Ask { wave, terms, topic })
            }
            1 => {
                let words = [Word::Sure, Word::Neutral, Word::Unsure, Word::Pending, Word::Unable];
                let wave = u64::from_le_bytes(self.array()?);
                let word = *words.get(usize::from(self.byte()?)).ok_or(WireError::OutOfRange("word of a reply"))?;
                Ok(Inquiry::Reply { wave, word, remarks: self.until_end(Inquiry::REMARKS_MAX, Self::remark)? })
            }
            2 => self.half_ids(Inquiry::FETCHED_MAX).map(Inquiry::Fetch),
            _ => Err(WireError::OutOfRange("step of an inquiry")),
        }
    }

    fn half_ids(&mut self, max: usize) -> Result<Vec<HalfId>> {
        self.ascending(max, |reader, previous| {
            *previous = reader.slice_after(*previous)?;
            Ok(HalfId { slice: *previous, prefix: reader.array()? })
        })
    }

    fn stamps(&mut self) -> Result<SliceRange> {
        let start = self.slice_after(Slice(0))?;
        Ok(SliceRange { start, end: self.slice_after(start)? })
    }

    fn remark(&mut self) -> Result<(u16, Remark)> {
        let head = self.number()?;
        require(head >> 2 < Inquiry::IDS_MAX as u64, "index of a remark")?;
        let remark = match head & 3 {
            0 => Remark::Held(Proof(self.array()?)),
            1 => Remark::Known(Proof(self.array()?)),
            2 => Remark::Unsure,
            _ => return Err(WireError::OutOfRange("kind of remark")),
        };
        Ok(((head >> 2) as u16, remark))
    }
}
