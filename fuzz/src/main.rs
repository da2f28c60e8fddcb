//! One program for all targets, so that there is one build. `./run` drives it.

#![no_main]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::LazyLock,
};

/// The targets' worlds are tiny, so a larger request comes from a length that an input claimed.
const ALLOCATION_BYTES_MAX: usize = 64 << 20;

struct Bounded;

// SAFETY: it passes every call on to the system's allocator, or fails it.
unsafe impl GlobalAlloc for Bounded {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > ALLOCATION_BYTES_MAX {
            return std::ptr::null_mut();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Bounded = Bounded;

static TARGET: LazyLock<String> = LazyLock::new(|| {
    if std::env::var_os("RUST_LOG").is_some() {
        tracing_subscriber::fmt::init();
    }
    let names = || Vec::from_iter(hollowmere_lab::fuzz::names()).join(" ");
    std::env::var("FUZZ_TARGET").unwrap_or_else(|_| {
        println!("{}", names());
        std::process::exit(0)
    })
});

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&TARGET), |input: &[u8]| {
    hollowmere_lab::fuzz::run(&TARGET, input)
});
