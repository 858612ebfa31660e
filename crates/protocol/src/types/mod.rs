//! Plain values that every layer uses.

pub mod address;
pub mod arrival;
mod ids;
pub mod link_map;
pub mod names;
pub mod network_name;
pub mod policy;
pub mod range;
pub mod time;

pub(crate) use ids::SeenIndex;
pub use ids::{CustomerId, LinkId, NodeKey, Ticket};
