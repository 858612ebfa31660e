//! The store, through its public interface, on a simulated disk and on a real one.

mod ancestry;
mod buffered;
mod checkpoints;
mod clocks;
mod damage;
mod faults;
mod foreign;
mod forgery;
mod identity;
mod memory;
mod migrate;
mod model;
mod power;
mod prepared;
mod quarantine;
mod real;
mod room;
mod scattered;
mod seek;
mod simulated;
mod stuffed;
mod support;
mod unreadable;
mod upkeep;
mod vanishing;
mod verify;
