//! `tidewire`, for a network that is bridged: it takes only payments that are stamped as a bridge would stamp them.

use std::process::ExitCode;
use std::sync::Arc;

fn main() -> ExitCode {
    tidewire::main(Some(Arc::new(tidewire_bridge::SignedStamps)))
}
