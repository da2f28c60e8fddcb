//! A walk through a table of keys, which is sorted by citizen as a tick's actions are.

use hollowmere_protocol::EntityId;

const WINDOW: usize = 16;
/// So many keys are read ahead at once, and their cache misses overlap.
const AHEAD_KEYS: usize = 128;

#[derive(Default)]
pub(super) struct Cursor {
    at: usize,
}

impl Cursor {
    /// The first place in `sorted` with `citizen` or a later one. `read` reads any part of a place's key.
    #[inline(always)]
    pub fn seek(
        &mut self,
        sorted: &[EntityId],
        citizen: EntityId,
        read: impl Fn(usize) -> u64,
    ) -> usize {
        let at = seek(sorted, self.at, citizen);
        // After a longer step, most of the next keys will not be needed.
        if at / AHEAD_KEYS > self.at / AHEAD_KEYS && at - self.at < WINDOW {
            let ahead = (at..sorted.len()).take(AHEAD_KEYS);
            std::hint::black_box(ahead.fold(0, |all, at| all ^ read(at)));
        }
        self.at = at;
        at
    }
}

/// Quick if the place is a little after `near`.
#[inline(always)]
fn seek(sorted: &[EntityId], near: usize, citizen: EntityId) -> usize {
    if let Some(window) = sorted.get(near..).and_then(<[_]>::first_chunk::<WINDOW>) {
        let before_count = window.iter().filter(|&&it| it < citizen).count();
        if (1..WINDOW).contains(&before_count) {
            return near + before_count;
        }
        if window[0] == citizen && (near == 0 || sorted[near - 1] < citizen) {
            return near;
        }
    }
    sorted.partition_point(|&it| it < citizen)
}
