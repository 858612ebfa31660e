//! A circuit's cells, as bytes.

use super::Writer;
use crate::wire::{Cell, Setup, Step, tag};

pub(super) fn write(writer: &mut (impl Writer + ?Sized), Cell { label, step }: &Cell) {
    writer.numbers(tag::CIRCUIT, &[*label]);
    match step {
        Step::Open(it) => setup(writer, 0, it),
        Step::Opened(it) => setup(writer, 1, it),
        Step::Carry(message) => {
            writer.byte(2);
            writer.message(message);
        }
        Step::Credit { passed, window } => writer.numbers(3, &[*passed, *window]),
        Step::Close { hops } => writer.bytes(&[4, *hops]),
    }
}

fn setup(writer: &mut (impl Writer + ?Sized), step: u8, setup: &Setup) {
    writer.bytes(&[step, setup.hops]);
    writer.number(setup.features.0);
    writer.salt(&setup.salt);
    writer.bytes(&setup.name.0.to_le_bytes());
    writer.bytes(&setup.path.to_le_bytes());
    writer.bytes(&setup.round_trip_ms.to_le_bytes());
}
