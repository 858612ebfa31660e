//! An example of a bridge that carries payments both ways between Tidewire and the *legacy* network, which floods.
//!
//! Run as many bridges as you like. They do not know of each other, and keep nothing on disk.
//!
//! - **One payment makes one transaction**, because its [`envelope()`] follows from the payment and not from when or
//!   where it crosses. Two bridges submit the same bytes.
//! - **Nothing loops.** A payment that comes back is one that the network already has. Its envelope expires at a fixed
//!   time, after which it does not cross, so it cannot come back after the network has forgotten it either.
//! - **Parents survive.** Each network hands a parent over before its child, and a bridge keeps that order. Its index of the pool
//!   turns the legacy IDs in a payment into the full IDs for its envelope.
//!
//! `docs/migration.md` is the guide. To adapt this to a real network, replace [`Payment`] and [`legacy`].

mod bridge;
mod early;
mod envelope;
mod epoch;
mod held;
mod horizon;
mod inbox;
mod index;
pub mod legacy;
mod payment;
mod remembered;
mod replay;
mod spreading;
pub mod stand_in;
mod status;

pub use bridge::run;
pub use envelope::{SignedStamps, envelope};
pub use payment::{Payment, PaymentId};
