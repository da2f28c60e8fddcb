//! Asking for memory before it is needed.
//!
//! The state is far larger than any processor's cache. One pointer after another, each wait for memory
//! is paid in full. A short loop that asks for many places waits for dozens at once, and the work that
//! follows finds them in the cache.
//!
//! The loop must be short. A request for a page of memory that the processor has not lately used holds
//! up all but the next few hundred instructions, until that page is found: about 130 ns alone, and
//! 6 ns among many. So ask for [the starts](prefetch_starts) first, and only for the rest amid other work.

/// Items to work on at a time: enough to overlap the waits, few enough to stay in the cache.
pub const BATCH: usize = 32;

/// Starts to bring all of `value` into the cache, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<u8>();
    let mut line = start.wrapping_sub(start.addr() % LINE_BYTES);
    while line < start.wrapping_add(size_of_val(value)) {
        prefetch_line(line);
        line = line.wrapping_add(LINE_BYTES);
    }
}

/// Of each value's first bytes. Keep the iterator plain, and collect what takes branches or searches.
#[inline]
pub fn prefetch_starts<'a, T: ?Sized + 'a>(values: impl IntoIterator<Item = &'a T>) {
    values.into_iter().for_each(|value| prefetch_line(std::ptr::from_ref(value).cast()));
}

/// Of the counts that a clone or a drop will change.
#[inline]
pub fn prefetch_counts<T>(shared: &std::sync::Arc<T>) {
    prefetch_counts_before(std::sync::Arc::as_ptr(shared).cast());
}

/// The same, given the address of the value in an `Arc`.
#[inline]
pub fn prefetch_counts_before(value: *const u8) {
    prefetch_line(value.wrapping_sub(size_of::<[usize; 2]>()));
}

/// Does nothing on other processors than x86-64 and 64-bit ARM.
#[inline]
#[allow(unsafe_code, unused_variables, reason = "stable Rust has no safe prefetch")]
fn prefetch_line(address: *const u8) {
    // SAFETY: every x86-64 has this instruction. It is a hint, and faults on no address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    // SAFETY: likewise.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
