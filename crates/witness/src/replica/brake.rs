//! The cap that this witness's machine can bear, if that is less than the world's.
//!
//! Ordering takes the median of all witnesses' caps, so one slow machine holds nobody back.

/// So many bytes of the newest ticks' pages may wait in memory for a checkpoint. Older ones are spilled,
/// whichever world still names them. The peak writes this much in 40 ticks.
pub const PAGE_BYTES_HELD: usize = 192 << 20;

/// As much work as would take one tick to execute, at the speed of a tick that took `execute_ms`.
pub fn for_processor(cap: u32, tick_ms: u32, work: usize, execute_ms: u32) -> u32 {
    // A light tick's time is mostly overhead, and says little about a full one.
    if execute_ms <= tick_ms / 4 {
        return cap;
    }
    (work as u64 * u64::from(tick_ms) / u64::from(execute_ms)).min(cap.into()) as u32
}

/// Written pages wait in memory until they are spilled. The cap falls once the disk is behind by as
/// much as is held anyway, and at twice that it is as low as it can be.
pub fn for_disk(cap: u32, waiting_page_bytes: usize) -> u32 {
    let room = (3 * PAGE_BYTES_HELD).saturating_sub(waiting_page_bytes).min(PAGE_BYTES_HELD);
    (u64::from(cap) * room as u64 / PAGE_BYTES_HELD as u64) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_that_could_not_keep_up_with_full_ticks_asks_for_less() {
        let ticks = [(10, 150), (27_000, 160), (96_000, 600), (48_000, 600), (96_000, 1_200)];
        let caps = ticks.map(|(work, execute_ms)| for_processor(96_000, 600, work, execute_ms));
        assert_eq!(caps, [96_000, 96_000, 96_000, 48_000, 48_000]);
        let caps = [0, 384, 480, 576, 9_999].map(|mib| for_disk(96_000, mib << 20));
        assert_eq!(caps, [96_000, 96_000, 48_000, 0, 0]);
    }
}
