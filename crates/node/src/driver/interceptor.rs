//! A way for tests to make a node misbehave, without any such code in the node.

use tidewire_protocol::{Input, Now, Output};

/// Stands between the driver and the protocol, and decides what each hears of the other. A node that has one dials
/// under a new key each time.
pub trait Interceptor: Send {
    /// Takes an input in the protocol's place. `protocol` gives that one, and returns what comes of it.
    fn handle(&mut self, now: Now, input: Input, protocol: &mut dyn FnMut(Input) -> Vec<Output>);

    /// The next thing for the driver to do, if any.
    fn poll_output(&mut self) -> Option<Output>;
}
