//! How a program ends where the system's own way is wrong for it: as a container's first process, or with no thread to spare.

use signal_hook::consts::{SIGINT, SIGTERM};
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};

/// A shell reports a death by a signal as this plus its number.
const SIGNALLED: c_int = 128;

static ENDS_AT_SIGNALS: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Has SIGTERM and SIGINT end the program even as process 1, to which Linux gives no signal that it has no handler for.
pub fn end_at_signals() {
    for signal in [SIGTERM, SIGINT].into_iter().filter(|&signal| std::process::id() == 1 && !is_ignored(signal)) {
        let _ = signal_hook::flag::register_conditional_shutdown(signal, SIGNALLED + signal, ENDS_AT_SIGNALS.clone());
    }
}

/// Undoes that, for a command that has begun to listen for those signals itself.
pub(crate) fn leave_signals_to_the_command() {
    ENDS_AT_SIGNALS.store(false, SeqCst);
}

/// Process 1 cannot be killed by a signal of its own, so it exits with the status that stands for that.
pub(crate) fn die_of(signal: c_int) {
    if std::process::id() == 1 {
        signal_hook::low_level::exit(SIGNALLED + signal);
    }
    let _ = signal_hook::low_level::emulate_default_handler(signal);
}

/// A shell starts a background job so, and `trap ''` any command.
#[allow(unsafe_code, reason = "no safe call reads a signal's disposition")]
pub(crate) fn is_ignored(signal: c_int) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only writes the current one there.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Tokio can report that it got no thread only by a panic, and `thread::spawn` does the same. That is no bug of ours, so it
/// ends the program with an error and this status, and not with an abort. A node can meet it only as it starts.
pub fn fail_for_want_of_a_thread(status: u8) {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let message = panic.payload_as_str().unwrap_or_default();
        if ["OS can't spawn worker thread", "failed to spawn thread"].iter().any(|start| message.starts_with(start)) {
            crate::tell(
                "error: cannot start a thread; raise the limit on processes, such as `ulimit -u` or `TasksMax=`",
            );
            std::process::exit(status.into());
        }
        print(panic);
    }));
}
