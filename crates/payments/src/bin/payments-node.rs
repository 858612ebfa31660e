//! The whole `tidewire` command, for a network of signed payments.

use std::process::ExitCode;
use std::sync::Arc;

fn main() -> ExitCode {
    tidewire::main(Some(Arc::new(tidewire_payments::SignedPayments)))
}
