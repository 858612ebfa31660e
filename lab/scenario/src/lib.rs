//! What to do to a network, and how to judge what it did. Nothing here knows how a node works, or touches a socket.
//!
//! A [`Scenario`] and a seed make a [`Plan`]: the [`Topology`] and the fault [`Episode`]s. A *driver*, which is the
//! test network or a simulator, then
//!
//! 1. starts the nodes, waits until they are linked, and makes a [`Checker`] and the [`Clients`];
//! 2. carries each [`Submission`] to its node and the [`Answer`] back, and carries out [`Plan::steps`];
//! 3. tells the checker what each node admits, and once a second how many bytes each has moved;
//! 4. stops when the clients are done and no backlog is left, or at [`Scenario::deadline`], and takes the [`Report`].
//!
//! Every time in this crate is a [`Duration`](std::time::Duration) since the load began, and every node is an index.

mod checker;
mod clients;
mod conditions;
mod faults;
mod file;
pub mod fleet;
mod load;
mod plan;
pub mod report;
mod scenario;
mod topology;

pub use checker::{Checker, Finding, Footprint, Measurements, MergeError, Traffic, Usage, merge};
pub use clients::{ANSWER_TIMEOUT, Answer, Clients, Submission};
pub use conditions::Conditions;
pub use faults::{Episode, Step};
pub use file::{Override, ScenarioError};
pub use plan::Plan;
pub use report::{Comparison, Outcome, Report};
pub use scenario::{
    Bursts, Fault, FaultKind, Hostile, Latency, Limits, Load, Network, NodeSettings, Requests, Scenario, Way,
};
pub use topology::Topology;
