//! A node wakes with a cold TLB, so it asks for its code and its heap in huge pages. Linux may refuse either.
//!
//! `journal/decisions/cache-misses.md` has what each gains.

#![allow(unsafe_code, reason = "a running process has no other way to tell the kernel and its allocator")]

use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

const HUGE_PAGE: usize = 2 << 20;
/// The heap grows by this, of which only the pages that it touches take memory.
const HEAP_STEP: i32 = 28 << 20;
/// Only so much of it is asked for. Beyond that it is mostly the buffers of a crowd of clients, which are half untouched, unless
/// the flood is so heavy that its last seconds take more.
const HUGE_HEAP_MAX: usize = 128 << 20;
const HEAP_PER_RATE: usize = 4096;
const HUGE_BLOCK_FROM: usize = 16 << 20;

/// The part of the heap that has been asked for. Both are null unless the process is a node.
static HEAP_START: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
static HEAP_END: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());

unsafe extern "C" {
    /// The linker puts these before the program's constants, and behind its code.
    static __executable_start: c_void;
    static etext: c_void;
}

/// Call it before any thread is started.
pub fn ask() {
    // SAFETY: `mallopt` only affects later allocations, and `sbrk(0)` changes nothing.
    unsafe {
        // glibc gives each thread a heap, and each stays as large as it has ever been: 15 MB more if all readers are busy.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // Otherwise it comes to take large blocks from the heap too, where each table that doubles leaves a hole of its size.
        libc::mallopt(libc::M_MMAP_THRESHOLD, HUGE_PAGE as i32);
        libc::mallopt(libc::M_TOP_PAD, HEAP_STEP);
        libc::mallopt(libc::M_TRIM_THRESHOLD, HEAP_STEP + 2 * HUGE_PAGE as i32);
        HEAP_START.store(libc::sbrk(0), Relaxed);
    }
    // These stay pages of the program's file, which all its processes share. `build.rs` has aligned them.
    advise((&raw const __executable_start).cast_mut(), (&raw const etext).cast_mut(), libc::MADV_COLLAPSE);
}

/// Asks for what the heap has gained since the last call. If that is nothing, it takes no system call.
fn follow_heap() {
    // SAFETY: As above.
    let (start, end) = (HEAP_START.load(Relaxed), unsafe { libc::sbrk(0) });
    if !start.is_null() && HEAP_END.load(Relaxed) != end {
        HEAP_END.store(end, Relaxed);
        let most = HUGE_HEAP_MAX.max(HEAP_PER_RATE * tidewire_node::highest_flood_rate());
        advise(start, end.min(start.wrapping_byte_add(most)), libc::MADV_HUGEPAGE);
    }
}

/// Call it for each new block. One that lies outside the heap is asked for if a part of a page more does not count beside it.
pub fn follow(block: *mut u8, size: usize) {
    follow_heap();
    if size >= HUGE_BLOCK_FROM && !block.is_null() {
        advise(block.cast(), block.wrapping_add(size).cast(), libc::MADV_HUGEPAGE);
    }
}

fn advise(start: *mut c_void, end: *mut c_void, advice: i32) {
    let start = start.map_addr(|address| address.next_multiple_of(HUGE_PAGE));
    // SAFETY: Neither advice changes any contents, and both pass over what is not mapped.
    unsafe { libc::madvise(start, end.addr().saturating_sub(start.addr()), advice) };
}
