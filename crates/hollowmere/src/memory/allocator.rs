//! mimalloc, behind arrays of small blocks that were freed.
//!
//! mimalloc links free blocks through the blocks themselves. Most of ours are freed many ticks after
//! their last use, by another thread, so taking one waits for memory, also for a value that lives a
//! microsecond. Here each thread keeps a stack of addresses for each size, and no block is read:
//! `journal/allocator.md`. A thread that frees more than it takes passes batches on through a depot.
//!
//! Every block of a class was got from mimalloc with that class's layout, and is in one place at a
//! time: with the program, on one stack, or in the depot. Nothing here waits for a lock or allocates.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use hollowmere_state::prefetch_bytes;
use mimalloc::MiMalloc;
use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr::null_mut,
    sync::Mutex,
};

/// Enough for a page or a scene's leaf.
const BLOCK_BYTES_MAX: usize = 5 << 10;
const ALIGNMENT: usize = 16;
const CLASS_COUNT: usize = Class::of_size(BLOCK_BYTES_MAX).0 + 1;
/// A stack holds two batches, so a thread keeps 2 MB at most.
const BATCH: usize = 32;
/// Of one class. All depots together hold 92 MB at most.
const DEPOT_BATCHES_MAX: usize = 512;
const DEPOT_BYTES_MAX: usize = 4 << 20;

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Stack::new() }; CLASS_COUNT]) };
}

static DEPOTS: [Mutex<Depot>; CLASS_COUNT] =
    [const { Mutex::new(Depot { count: 0, batches: [[null_mut(); BATCH]; _] }) }; CLASS_COUNT];

/// The `#[global_allocator]` for a program that runs witnesses.
pub struct Allocator;

/// One of mimalloc's own sizes: four up to 64 bytes, and four more for each doubling.
#[derive(Clone, Copy, PartialEq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let is_small = layout.size() <= BLOCK_BYTES_MAX && layout.align() <= ALIGNMENT;
        is_small.then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last = size.saturating_sub(1);
        let doublings = (last | 64).ilog2() as usize - 6;
        Self(4 * doublings + (last >> (doublings + 4)))
    }

    fn layout(self) -> Layout {
        let doublings = (self.0 / 4).saturating_sub(1);
        let size = (self.0 - 4 * doublings + 1) << (doublings + 4);
        Layout::from_size_align(size, ALIGNMENT).expect("it is small")
    }
}

struct Stacks([Stack; CLASS_COUNT]);

struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; 2 * BATCH],
}

struct Depot {
    count: usize,
    batches: [[*mut u8; BATCH]; DEPOT_BATCHES_MAX],
}

// SAFETY: nobody uses its blocks, and mimalloc lets any thread use and free a block.
unsafe impl Send for Depot {}

impl Stack {
    const fn new() -> Self {
        Self { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; _] }
    }

    #[inline]
    fn pop(&self, class: Class) -> Option<*mut u8> {
        let top = self.count.get().checked_sub(1).or_else(|| self.refill(class))?;
        self.count.set(top);
        Some(self.blocks[top].get())
    }

    #[inline]
    fn push(&self, class: Class, block: *mut u8) {
        let count = self.count.get();
        let count = if count < self.blocks.len() { count } else { self.spill(class) };
        self.blocks[count].set(block);
        self.count.set(count + 1);
    }

    /// Returns the place of the top block.
    #[cold]
    fn refill(&self, class: Class) -> Option<usize> {
        let mut depot = DEPOTS[class.0].try_lock().ok()?;
        depot.count = depot.count.checked_sub(1)?;
        self.blocks.iter().zip(depot.batches[depot.count]).for_each(|(to, block)| to.set(block));
        drop(depot);
        let length = class.layout().size().min(256);
        self.blocks[..BATCH].iter().rev().for_each(|it| prefetch_bytes(it.get(), length));
        Some(BATCH - 1)
    }

    /// Gives away the older half of a full stack. Returns how many blocks are left.
    #[cold]
    fn spill(&self, class: Class) -> usize {
        let batch =
            std::array::from_fn(|at| self.blocks[at].replace(self.blocks[BATCH + at].get()));
        let count_max = DEPOT_BATCHES_MAX.min(DEPOT_BYTES_MAX / BATCH / class.layout().size());
        if let Ok(Depot { count, batches }) = DEPOTS[class.0].try_lock().as_deref_mut()
            && *count < count_max
        {
            batches[*count] = batch;
            *count += 1;
        } else {
            // SAFETY: they are of this class, and have left the stack.
            batch.into_iter().for_each(|block| unsafe { MiMalloc.dealloc(block, class.layout()) });
        }
        BATCH
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for (class, stack) in (0..).map(Class).zip(&self.0) {
            for block in &stack.blocks[..stack.count.take()] {
                // SAFETY: it is of this class, and has left the stack.
                unsafe { MiMalloc.dealloc(block.get(), class.layout()) };
            }
        }
    }
}

// SAFETY: a class's layout is at least as large and as aligned as each layout of that class. Callers
// free a block with the layout that they last asked for, so it returns to the class that it came from.
unsafe impl GlobalAlloc for Allocator {
    // Inlined into a program's own crate, these two crash rustc 1.95 in an incremental build.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let kept = STACKS.try_with(|stacks| stacks.0[class.0].pop(class)).ok().flatten();
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.layout()) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        // A thread that is ending may have dropped its stacks.
        if STACKS.try_with(|stacks| stacks.0[class.0].push(class, block)).is_err() {
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let new_layout = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(new_layout)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(new_layout);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..=BLOCK_BYTES_MAX {
            let fitting = (0..CLASS_COUNT).find(|&class| Class(class).layout().size() >= size);
            assert_eq!(Some(Class::of_size(size).0), fitting);
        }
    }

    /// Each of its bytes is `mark`.
    struct Block {
        start: *mut u8,
        layout: Layout,
        mark: u8,
    }

    unsafe impl Send for Block {}

    impl Block {
        fn check(&self, length: usize) {
            assert!(self.start.addr().is_multiple_of(self.layout.align()));
            let bytes = unsafe { std::slice::from_raw_parts(self.start, length) };
            assert!(bytes == vec![self.mark; length], "somebody else has written here");
        }
    }

    impl Drop for Block {
        fn drop(&mut self) {
            self.check(self.layout.size());
            unsafe { Allocator.dealloc(self.start, self.layout) };
        }
    }

    fn new_block(random: &mut StdRng) -> Block {
        let [size, new_size] = [(); 2].map(|()| random.random_range(1..14));
        let [size, new_size] = [size, new_size].map(|bits| random.random_range(1..1 << bits));
        let layout = Layout::from_size_align(size, 1 << random.random_range(0..7)).unwrap();
        let mut block = Block { start: unsafe { Allocator.alloc_zeroed(layout) }, layout, mark: 0 };
        block.check(size);
        block.start = unsafe { Allocator.realloc(block.start, layout, new_size) };
        block.layout = Layout::from_size_align(new_size, layout.align()).unwrap();
        block.check(size.min(new_size));
        block.mark = random.random_range(1..=255);
        unsafe { block.start.write_bytes(block.mark, new_size) };
        block
    }

    #[test]
    fn blocks_never_overlap_while_threads_come_and_go_and_free_each_others() {
        let live = &Mutex::new(Vec::new());
        let churn = |seed: u64| {
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..20 {
                let count = random.random_range(0..1_000);
                let new = Vec::from_iter((0..count).map(|_| new_block(&mut random)));
                let mut live = live.lock().unwrap();
                let kept = live.len().saturating_sub(random.random_range(0..500));
                let old = Vec::from_iter(live.splice(kept.., new));
                drop((live, old));
            }
        };
        for round in 0..12 {
            std::thread::scope(|scope| {
                (0..4).for_each(|thread| drop(scope.spawn(move || churn(4 * round + thread))));
            });
            // So many at once overfill the depots.
            if round % 6 == 5 {
                live.lock().unwrap().clear();
            }
        }
    }
}
