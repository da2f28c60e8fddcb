//! What pages may take of memory and of the disk's time. It grows with the world's cap.

use hollowmere_protocol::Founding;

/// `journal/page-patches.md` has the measurements behind each.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The memory that all patches may take.
    pub patch_bytes: usize,
    /// Pages that stay in memory after they were read or written: two full ticks of the usual mix.
    pub warm_pages: usize,
    /// A tick that leaves more whole pages in memory needs the room for its records and scenes, so
    /// they are spilled at once. A full tick of the usual mix writes fewer, even with no patches.
    pub tick_pages: usize,
    /// A gentle checkpoint rests whenever it has written so much.
    pub bytes_between_rests: usize,
}

impl Budget {
    pub fn of(founding: &Founding) -> Self {
        Self::for_work(founding.capacity().tick_work().max(96_000))
    }

    pub(crate) fn for_work(tick_work: usize) -> Self {
        Self {
            patch_bytes: tick_work.saturating_mul(2 << 10),
            warm_pages: tick_work / 3,
            tick_pages: tick_work / 12,
            bytes_between_rests: tick_work * 20,
        }
    }
}
