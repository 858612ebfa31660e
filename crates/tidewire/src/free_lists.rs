//! Each thread keeps the last few blocks of each size that it has freed, and takes those first.
//!
//! A node wakes with cold caches. glibc then pays a miss for each neighbour and list that it looks at, and often returns memory
//! that is cold as well. Its own lists of this kind end at 1 kB and at seven blocks. See `journal/decisions/flat-profile.md`.
//!
//! The price is that sizes are rounded up by a quarter at most, and that a thread can keep up to 2 MB.

#![allow(unsafe_code, reason = "an allocator deals in raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use crate::heap::ByThread as Heap;

const ALIGN: usize = 16;
const SIZE_MAX: usize = 128 << 10;
/// A list takes no more once it has so many blocks, or so many bytes.
const LIST_BLOCKS_MAX: usize = 128;
const LIST_BYTES_MAX: usize = 32 << 10;
const CLASSES: usize = Class::of_size(SIZE_MAX).index + 1;

/// Stands in front of the heap, which sees every layout that has a class [rounded] up to that.
pub struct FreeLists;

/// The sizes that share a list. There are four classes to each doubling.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    size: usize,
}

/// For each class the first free block, which begins with the address of the next, and how many there are.
struct Lists([Cell<(*mut u8, usize)>; CLASSES]);

thread_local! {
    static LISTS: Lists = const { Lists([const { Cell::new((ptr::null_mut(), 0)) }; CLASSES]) };
}

// SAFETY: Every block comes from the heap with its rounded layout, and goes back with the same. One that is on a list belongs to
// that list alone.
unsafe impl GlobalAlloc for FreeLists {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = Class::of(layout).and_then(|class| LISTS.try_with(|lists| lists.pop(class)).ok()?);
        // SAFETY: As above.
        kept.unwrap_or_else(|| unsafe { Heap.alloc(rounded(layout)) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above. Only a block that is there is written to, and within its size.
        unsafe {
            if Class::of(layout).is_none() {
                return Heap.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: As above. The caller has given the block up.
        unsafe {
            if !Class::of(layout).is_some_and(|class| LISTS.try_with(|lists| lists.push(class, block)) == Ok(true)) {
                Heap.dealloc(block, rounded(layout));
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: As above. The caller vouches for the new size, and what is copied lies within both blocks.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match Class::of(new) {
                None => Heap.realloc(block, rounded(old), size),
                class if class == Class::of(old) => block,
                Some(_) => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

fn rounded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

impl Class {
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= SIZE_MAX && layout.align() <= ALIGN).then(|| Self::of_size(layout.size()))
    }

    /// The size must not be 0.
    const fn of_size(size: usize) -> Self {
        let shift = ((size - 1) | (4 * ALIGN)).ilog2() - 2;
        let steps = (size - 1) >> shift;
        Self { index: 4 * (shift - ALIGN.ilog2()) as usize + steps, size: (steps + 1) << shift }
    }

    fn layout(self) -> Layout {
        // SAFETY: The alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(self.size, ALIGN) }
    }
}

impl Lists {
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let (first, count) = self.0[class.index].get();
        let rest = count.checked_sub(1)?;
        // SAFETY: `push` has written that address, and nobody else has the block.
        self.0[class.index].set((unsafe { first.cast::<*mut u8>().read() }, rest));
        Some(first)
    }

    /// Returns whether it has taken the block, which must be unused and of this class.
    unsafe fn push(&self, class: Class, block: *mut u8) -> bool {
        let (first, count) = self.0[class.index].get();
        let has_room = count < LIST_BLOCKS_MAX && count * class.size < LIST_BYTES_MAX;
        if has_room {
            // SAFETY: The least class has the size and the alignment for an address.
            unsafe { block.cast::<*mut u8>().write(first) };
            self.0[class.index].set((block, count + 1));
        }
        has_room
    }
}

impl Drop for Lists {
    fn drop(&mut self) {
        let classes = std::iter::successors(Some(Class::of_size(1)), |class| Some(Class::of_size(class.size + 1)));
        for class in classes.take(CLASSES) {
            while let Some(block) = self.pop(class) {
                // SAFETY: The heap gave it with this layout, and it is on no list any more.
                unsafe { Heap.dealloc(block, class.layout()) };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_fits_its_class_and_each_class_has_a_list_of_its_own() {
        let mut previous = Class { index: 0, size: ALIGN };
        for size in 1..=SIZE_MAX {
            let class = Class::of_size(size);
            assert!((size..size + ALIGN.max(size / 4 + 1)).contains(&class.size));
            assert!(class == previous || (class.index, size) == (previous.index + 1, previous.size + 1));
            previous = class;
        }
    }

    /// This crate's tests run on its allocator.
    #[test]
    fn contents_survive_growing_shrinking_and_a_move_to_another_thread() {
        let mut blocks = vec![Vec::new(); 50];
        for round in 0..20 {
            let resize_all = move || {
                for (at, block) in blocks.iter_mut().enumerate() {
                    let size = (at * 7919 + round * 104_729) % (2 << ((at + round) % 19));
                    assert!(
                        block.iter().all(|&byte| byte == at as u8) && vec![0_u8; size].iter().all(|&byte| byte == 0)
                    );
                    block.resize(size, at as u8);
                    block.shrink_to_fit();
                }
                blocks
            };
            blocks = std::thread::spawn(resize_all).join().unwrap();
        }
    }

    #[test]
    fn a_thread_keeps_less_than_two_megabytes() {
        drop(Vec::from_iter(
            (1..=SIZE_MAX).step_by(ALIGN).flat_map(|size| vec![size; 1 + 4096 / size]).map(Vec::<u8>::with_capacity),
        ));
        let classes = (1..=SIZE_MAX).map(Class::of_size).enumerate().filter(|(at, class)| at + 1 == class.size);
        let kept: usize = LISTS.with(|lists| classes.map(|(_, class)| lists.0[class.index].get().1 * class.size).sum());
        assert!((1_000_000..2_000_000).contains(&kept), "{kept}");
    }
}
