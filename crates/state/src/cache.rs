//! Asking for memory before it is needed.
//!
//! The state is far larger than any processor's cache, so a tick's cost is mostly waiting for
//! memory. One pointer after another, each wait is paid in full. A short loop that only reads from
//! many places waits for a dozen at once, and the work that follows finds them in the cache.

/// Items to work on at a time: enough to overlap the waits, few enough to stay in the cache.
pub(crate) const BATCH: usize = 64;

const LINE_BYTES: usize = 64;

/// Reads one word from each of many places.
pub(crate) fn touch(words: impl IntoIterator<Item = usize>) {
    std::hint::black_box(words.into_iter().fold(0, |sum, word| sum ^ word));
}

pub(crate) fn touch_bytes<'a>(slices: impl IntoIterator<Item = &'a [u8]>) {
    let lines = |bytes: &'a [u8]| bytes.iter().step_by(LINE_BYTES).chain(bytes.last());
    touch(slices.into_iter().flat_map(lines).map(|&byte| byte.into()));
}
