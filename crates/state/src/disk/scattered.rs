//! Many small reads at once, through the operating system's cache.
//!
//! A read that may not wait gives what is cached, and otherwise sets the disk to work. So a first
//! pass puts all cold parts in flight, and a second collects them. Reading past the cache lost to
//! this: see `journal/page-reads.md`.

use rustix::{
    fs::{Advice, fadvise},
    io::{ReadWriteFlags, preadv2},
};
use std::{fs::File, io::IoSliceMut, ops::Range, os::unix::fs::FileExt};

/// Parts that are no further apart are read as one, as most of a scrub's or a download's are.
const GAP_MAX: u64 = 4 << 10;

pub(super) fn read_each(
    file: &File,
    parts: &[(u64, usize)],
    take: &mut dyn FnMut(usize, &[u8]),
) -> bool {
    // Or the kernel would fill the cache with the neighbours of each part.
    let _ = fadvise(file, 0, None, Advice::Random);
    let end = |(offset, length): (u64, usize)| offset + length as u64;
    let mut buffer = Vec::new();
    let mut read = |run: Range<usize>, may_wait: bool| {
        let start = parts[run.start].0;
        let length = (end(parts[run.end - 1]) - start) as usize;
        buffer.resize(buffer.len().max(length), 0);
        let buffer = &mut buffer[..length];
        let is_read = if may_wait {
            file.read_exact_at(buffer, start).is_ok()
        } else {
            preadv2(file, &mut [IoSliceMut::new(buffer)], start, ReadWriteFlags::NOWAIT)
                == Ok(length)
        };
        for place in run.filter(|_| is_read) {
            take(place, &buffer[(parts[place].0 - start) as usize..][..parts[place].1]);
        }
        is_read
    };

    let (mut first, mut cold) = (0, Vec::new());
    for run in parts.chunk_by(|&a, b| (end(a)..=end(a) + GAP_MAX).contains(&b.0)) {
        let run = first..first + run.len();
        first = run.end;
        if !read(run.clone(), false) {
            cold.push(run);
        }
    }
    let were_at_hand = cold.is_empty();
    for run in cold {
        // A bad sector costs only the parts that lie in it.
        if !read(run.clone(), true) && run.len() > 1 {
            run.for_each(|place| _ = read(place..place + 1, true));
        }
    }
    were_at_hand
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_inside_the_file_is_given_once_whether_it_is_cached_or_not() {
        let file = tempfile::tempfile().unwrap();
        let bytes = Vec::from_iter((0..250_000_u32).flat_map(u32::to_le_bytes));
        file.write_all_at(&bytes, 0).and_then(|()| file.sync_all()).unwrap();
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        let inside = [(500_000, 4_096), (0, 10), (32, 0), (64, 3_000), (64, 9), (999_000, 900)];
        for _ in ["cold", "cached"] {
            let mut given = Vec::new();
            let parts = [&inside[..], &[(999_936, 100)]].concat();
            read_each(&file, &parts, &mut |place, part| given.push((place, part.to_vec())));
            given.sort();
            let expected =
                inside.map(|(offset, length)| bytes[offset as usize..][..length].to_vec());
            assert!(given.into_iter().eq(expected.into_iter().enumerate()));
        }
    }
}
