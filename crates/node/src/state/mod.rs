//! All that a node keeps in its folder beside the pool.
//!
//! | File | Holds | If it is lost | Module |
//! |---|---|---|---|
//! | `state` | What the protocol has learnt: the time, debts, missing IDs, unbroadcast submissions, diallers | The node assumes the worst | `record`, `copies`, `saver`, `superseded` |
//! | `network`, `bans.txt` | What the operator has decided | The node does not start | `network_file`, `ban_file` |
//! | `addresses.txt`, `secret` | What helps it to find its peers, and to be known by them | That costs only time | `address_file`, `secret_file` |
//!
//! Those of the first two rows have a checksum and a second copy. `migrate` reads the files of earlier releases.

pub mod address_file;
pub mod ban_file;
mod copies;
mod debt_versions;
mod downtime;
mod forget;
mod migrate;
pub mod network_file;
mod provenance;
mod record;
mod rollback;
mod saver;
pub mod second_copy;
pub mod secret_file;
mod set_aside;
pub mod small_file;
mod superseded;
#[cfg(test)]
mod tests;
mod time;
pub mod unsaved;
mod verify;

pub use forget::{Memory, forget};
pub use provenance::Provenance;
pub(crate) use record::Record;
pub(crate) use rollback::PoolEnd;
pub(crate) use saver::{FirstRecord, Saver};
pub(crate) use set_aside::SetAside;
pub(crate) use superseded::syncer_of;
pub use verify::{vanished_pool, verify};
