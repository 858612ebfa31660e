//! The `tidewire` command, which takes any payload.

fn main() -> std::process::ExitCode {
    tidewire::main(None)
}
