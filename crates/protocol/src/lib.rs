//! Tidewire's relay protocol.

mod config;
mod pool;
mod time;

pub use config::Config;
pub use pool::{Pool, Room};
pub use time::{Instant, Now};
