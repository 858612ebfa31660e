//! The bytes of an [`Inquiry`].

use tidewire_transaction::Slice;

use super::Writer;
use crate::wire::{HalfId, Inquiry, Remark, Topic, tag};

pub(super) fn write(out: &mut (impl Writer + ?Sized), inquiry: &Inquiry) {
    match inquiry {
        Inquiry::Ask { wave, terms, topic } => {
            out.bytes(&[tag::INQUIRY, if matches!(topic, Topic::Ids(_)) { 0 } else { 3 }]);
            out.bytes(&wave.to_le_bytes());
            out.number(terms.fuel << 1 | u64::from(terms.is_sole_source));
            out.number(terms.within_ms);
            match topic {
                Topic::Ids(ids) => half_ids(out, ids),
                Topic::Stamps(ranges) => {
                    ranges.iter().flat_map(|it| [it.start.0, it.width()]).for_each(|it| out.number(it))
                }
            }
        }
        Inquiry::Reply { wave, word, remarks } => {
            out.bytes(&[tag::INQUIRY, 1]);
            out.bytes(&wave.to_le_bytes());
            out.byte(*word as u8);
            for (index, remark) in remarks {
                let (kind, proof) = match remark {
                    Remark::Held(proof) => (0, &proof.0[..]),
                    Remark::Known(proof) => (1, &proof.0[..]),
                    Remark::Unsure => (2, &[][..]),
                };
                out.number(u64::from(*index) << 2 | kind);
                out.bytes(proof);
            }
        }
        Inquiry::Fetch(ids) => {
            out.bytes(&[tag::INQUIRY, 2]);
            half_ids(out, ids);
        }
    }
}

fn half_ids(out: &mut (impl Writer + ?Sized), ids: &[HalfId]) {
    ids.iter().fold(Slice(0), |previous, id| {
        out.number(id.slice.0 - previous.0);
        out.bytes(&id.prefix);
        id.slice
    });
}
