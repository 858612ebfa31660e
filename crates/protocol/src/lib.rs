//! Tidewire's relay protocol: a flood that is cheap, fast and allowed to miss, and a repair that is exact.
//!
//! This crate cannot reach a socket, a disk, a clock or a source of entropy. A driver feeds a [`Relay`] with [`Input`]s
//! and carries out its [`Output`]s; the node and the simulator are two such drivers. `docs/protocol.md` specifies what
//! goes over the wire.
//!
//! Each concern is a small machine of its own, and `relay` only passes events between them:
//!
//! | Module      | Decides                                                                       |
//! |-------------|-------------------------------------------------------------------------------|
//! | `links`     | which listeners to know of and dial, whom to let in, and when a link is dead  |
//! | `flood`     | which peers feed this node, and what it announces to whom                     |
//! | `repair`    | where its pool differs from a peer's, and which differences to pay for        |
//! | `downloads` | which one peer each transaction is coming from                                |
//! | `deferrals` | when the repair stops leaving a transaction to another peer                   |
//! | `uploads`   | in what order requested transactions leave                                    |
//! | `intake`    | whether a transaction is admitted now, after its parents, or not at all       |
//! | `pressure`  | when the network is too loaded to take more from clients                      |
//! | `standing`  | how far each peer's word is trusted                                           |
//! | `effort`    | how much work peers may ask of the node                                       |
//! | `ration`    | what still leaves while the uplink is clogged                                 |
//! | `clock`     | how far the wall clock is believed, and so what has expired                   |
//! | `parking`   | which early children are kept                                                 |
//! | `parents`   | when a parked child's parent has to be asked for                              |
//! | `holdings`  | nothing: it is the pool, with the views of it that the others need            |
//! | `node`      | nothing: it is the state that the others share                                |

#![warn(clippy::iter_over_hash_type)]

mod address;
mod allowance;
mod clock;
mod config;
mod context;
mod deferrals;
mod downloads;
mod effort;
mod flood;
mod holdings;
mod intake;
mod io;
mod links;
mod memory_pool;
mod network_name;
mod node;
mod parents;
mod parking;
mod pool;
mod pressure;
mod ration;
mod relay;
mod repair;
mod scale;
mod short_id;
mod standing;
mod status;
mod stretch;
mod time;
mod upload_cap;
mod uploads;
pub mod wire;

pub use address::{Address, MalformedAddress, is_local};
pub use config::Config;
pub use io::{
    Busy, CloseReason, Connection, DIAL_TIMEOUT, Input, LinkId, Mismatch, NodeKey, Output, Parcel, Ticket, Verdict,
};
pub use links::{MalformedEntry, Remembered};
pub use memory_pool::MemoryPool;
pub use network_name::{MalformedNetworkName, NetworkName};
pub use pool::{Pool, Room, Unreadable};
pub use relay::Relay;
pub use short_id::{Salt, ShortId};
pub use status::{Counters, Event, PeerStatus, Status, Traffic};
pub use stretch::Stretch;
pub use time::{Instant, Now};
pub use wire::{MESSAGE_SIZE_MAX, Message, WireError};
