//! The flood: cheap, fast, and allowed to miss.
//!
//! A node hears of each transaction from two feeds of its own choosing, however many links it has. That is why the cost
//! does not grow with the links, and why no number of inbound peers can capture a node. What the flood misses, the
//! repair finds.

mod announcer;
mod feeds;
mod launch;
mod recents;
mod requester;
mod settling;

pub(crate) use announcer::Announcer;
pub(crate) use feeds::Feeds;
pub(crate) use requester::Requester;
pub(crate) use settling::Settling;
