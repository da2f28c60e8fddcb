//! Many small reads at once, past the operating system's cache, by Linux's native asynchronous
//! calls. Docker allows those by default, unlike io_uring.
#![expect(unsafe_code, reason = "these system calls have no safe wrapper")]

use std::{cell::RefCell, fs::File, os::fd::AsRawFd};

const AT_ONCE: usize = 128;
const BLOCK: u64 = 4 << 10;

#[repr(C, align(4096))]
#[derive(Clone)]
struct Buffer([u8; 2 * BLOCK as usize]);

struct Queue {
    context: libc::c_ulong,
    buffers: Vec<Buffer>,
}

thread_local! {
    static QUEUE: RefCell<Queue> = {
        let mut context: libc::c_ulong = 0;
        // SAFETY: the kernel writes one number.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, AT_ONCE, &raw mut context) }, 0);
        RefCell::new(Queue { context, buffers: vec![Buffer([0; _]); AT_ONCE] })
    };
}

/// `file` was opened with `O_DIRECT`, and no part is longer than a block.
pub(super) fn read_each(file: &File, parts: &[(u64, usize)], take: &mut dyn FnMut(usize, &[u8])) {
    assert!(parts.len() <= AT_ONCE && parts.iter().all(|part| part.1 as u64 <= BLOCK));
    QUEUE.with_borrow_mut(|Queue { context, buffers }| {
        // Each is a `struct iocb` of a little-endian machine.
        let reads = (0..).zip(parts).zip(&mut *buffers).map(|((place, &(offset, length)), to)| {
            let length = (offset % BLOCK + length as u64).next_multiple_of(BLOCK);
            let file = (file.as_raw_fd() as u64) << 32;
            [place, 0, file, to.0.as_mut_ptr() as u64, length, offset - offset % BLOCK, 0, 0]
        });
        let mut reads = Vec::from_iter(reads);
        let list = Vec::from_iter(reads.iter_mut().map(|read| read.as_mut_ptr()));
        let mut events = [[0_i64; 4]; AT_ONCE];
        // SAFETY: each buffer is long enough, and is left alone until its read has ended.
        let mut left =
            unsafe { libc::syscall(libc::SYS_io_submit, *context, list.len(), list.as_ptr()) };
        while left > 0 {
            // SAFETY: `events` has room for all.
            let count = unsafe {
                libc::syscall(
                    libc::SYS_io_getevents,
                    *context,
                    left,
                    left,
                    events.as_mut_ptr(),
                    0_usize,
                )
            };
            left -= count.max(0);
            for &[place, _, read, _] in &events[..count.max(0) as usize] {
                let ((offset, length), buffer) = (parts[place as usize], &buffers[place as usize]);
                let start = (offset % BLOCK) as usize;
                if read >= (start + length) as i64 {
                    take(place as usize, &buffer.0[start..][..length]);
                }
            }
        }
    });
}
