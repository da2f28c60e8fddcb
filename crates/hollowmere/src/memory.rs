//! A witness frees and needs much the same memory in every tick. The allocator would give back all that is
//! free once a second, and the kernel would then clear it again. Worse, each piece that goes back breaks
//! up the huge page around it, and the kernel takes over an hour to join them again. See `journal/memory.md`.

use libmimalloc_sys::{mi_option_set, mi_option_t};

/// `mi_option_purge_delay` in `mimalloc.h`. The bindings have no name for it.
const PURGE_DELAY: mi_option_t = 15;
const KEEP_MS: std::ffi::c_long = 6 * 3_600_000;

/// Call it before any thread is started.
#[expect(unsafe_code, reason = "the allocator has no safe way to set an option")]
pub fn keep_what_is_freed() {
    // SAFETY: it stores one integer, which no other thread is there to read.
    unsafe { mi_option_set(PURGE_DELAY, KEEP_MS) }
}

#[cfg(test)]
mod tests {
    #[test]
    #[expect(unsafe_code, reason = "the allocator has no safe way to read an option")]
    fn the_number_still_names_the_delay_of_one_second() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1_000);
    }

    #[test]
    #[expect(unsafe_code, reason = "the allocator has no safe way to ask this")]
    fn the_allocator_was_built_without_large_pages() {
        // SAFETY: it only computes. With large pages it would round up to a size class, of 320 KiB.
        let size = unsafe { libmimalloc_sys::mi_good_size(257 << 10) };
        assert!(size < 320 << 10, "CFLAGS lacks the flag in .cargo/config.toml");
    }
}
