//! Where memory comes from.
//!
//! With glibc a node's threads share one heap, which keeps it small. But that has one lock, and six threads that serve
//! submitters would spend most of their time on it. So those alone use mimalloc, and a node that never needs them never
//! touches that. For all threads it would double an ordinary node's memory: see `journal/decisions/allocator.md`.

#![allow(unsafe_code, reason = "an allocator deals in raw memory")]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct ByThread;

/// A thread can get one of mimalloc's blocks only after this was set, by something that orders the two.
static HAS_HELPERS: AtomicBool = AtomicBool::new(false);
static ARE_ALL_HELPERS: AtomicBool = AtomicBool::new(false);

pub fn use_mimalloc_on_all_threads() {
    ARE_ALL_HELPERS.store(true, Relaxed);
}

fn wants_mimalloc() -> bool {
    let is_helper = tidewire_node::is_helper_thread() || ARE_ALL_HELPERS.load(Relaxed);
    if is_helper && !HAS_HELPERS.load(Relaxed) {
        HAS_HELPERS.store(true, Relaxed);
    }
    is_helper
}

fn is_from_mimalloc(block: *mut u8) -> bool {
    // SAFETY: It only looks the address up, and takes any.
    HAS_HELPERS.load(Relaxed) && unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: Each call is passed on unchanged, and a block always to the allocator that it came from.
unsafe impl GlobalAlloc for ByThread {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        let block = unsafe { if wants_mimalloc() { MiMalloc.alloc(layout) } else { System.alloc(layout) } };
        #[cfg(target_os = "linux")]
        crate::huge_pages::follow(block, layout.size());
        block
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        let block =
            unsafe { if wants_mimalloc() { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } };
        #[cfg(target_os = "linux")]
        crate::huge_pages::follow(block, layout.size());
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: As above.
        unsafe { if is_from_mimalloc(block) { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: As above.
        unsafe {
            if is_from_mimalloc(block) { MiMalloc.realloc(block, old, size) } else { System.realloc(block, old, size) }
        }
    }
}
