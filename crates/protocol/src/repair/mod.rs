//! The repair: exact, and paced per node.
//!
//! Every link carries a probe about once a second. A probe that does not match is only a hint, a **lead**, and it is
//! the node that may lack something that decides whether to follow it, by starting an **exchange**:
//!
//! - A **survey** asks for a claim about each part of a wide stretch. The parts that differ become new leads.
//! - A **trade** describes what the node has in a narrow stretch. The peer works out the difference from
//!   sketches and offers it, or offers its whole list if that is cheaper.
//!   The next comparison of digests confirms the result.
//!
//! Nothing here ever falls back to flooding, and no peer can make a node send more than it was asked for.

mod budget;
mod difference;
mod exchange;
mod leads;
mod paging;
mod probes;
mod queue;
mod readiness;
mod responder;
mod searched;
mod seeker;
mod stragglers;
mod window;

pub(crate) use probes::{Bounds, Probes};
pub(crate) use readiness::Readiness;
pub(crate) use responder::{Asker, Responder};
pub(crate) use seeker::Seeker;

/// A request for up to this many transactions mends a miss of the flood: it travels in the live lane and is announced
/// onward, since the node's subscribers probably missed it too. A larger one is catching up.
const SMALL_REPAIR_MAX: usize = 64;
/// A peer that lacks more than this in one trade has a backlog, of which a node serves only a few at a time.
const BACKLOG_MIN: usize = 1024;
/// How many exchanges a node keeps open with one peer. Several at once hide the round trips of a catch-up.
const EXCHANGES_PER_PEER_MAX: usize = 4;
