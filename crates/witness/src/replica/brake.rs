//! The cap that this witness's machine can bear, if that is less than the world's.
//!
//! Ordering takes the cap that a quorum can bear, so a slow third holds nobody back.

use crate::Stages;

/// So many bytes of the newest ticks' pages may wait in memory for a checkpoint. Older ones are spilled,
/// whichever world still names them. The peak writes this much in 40 ticks.
pub const PAGE_BYTES_HELD: usize = 192 << 20;

/// As much work as would take one tick to execute, at the speed of a tick that took `execute_ms`.
///
/// A light tick's time is partly overhead, so this underrates the machine until heavier ticks come.
/// To wait for those would be worse: three more are admitted before the first is timed.
pub fn for_processor(cap: u32, tick_ms: u32, work: usize, execute_ms: u32) -> u32 {
    if execute_ms <= tick_ms / 30 {
        return cap;
    }
    (work as u64 * u64::from(tick_ms) / u64::from(execute_ms)).min(cap.into()) as u32
}

/// As much work as the witnesses who sign get through in a tick, and less while ticks queue for them.
///
/// With a third down or withholding, a certificate waits for the slowest of the rest, whose word on
/// the cap counts for little. So each witness also times the certificates of a tick and the one `before`.
pub fn for_quorum(cap: u32, tick_ms: u32, work: usize, stages: Stages, before: Stages) -> u32 {
    let borne = || {
        let (tick_ms, ordered) = (i64::from(tick_ms), stages.ordered?);
        let queued_ms = (before.certified? - tick_ms - ordered).max(0);
        let took_ms = stages.certified? - ordered - queued_ms;
        // A time no longer than the two rounds of votes may be distance alone.
        let is_work = took_ms > (ordered - stages.proposed?).max(tick_ms / 4);
        is_work.then(|| work as i64 * (tick_ms - queued_ms).max(tick_ms / 2) / took_ms)
    };
    borne().map_or(cap, |work| work.min(cap.into()) as u32)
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
        let ticks = [(10, 20), (27_000, 160), (96_000, 600), (48_000, 600), (96_000, 1_200)];
        let caps = ticks.map(|(work, execute_ms)| for_processor(96_000, 600, work, execute_ms));
        assert_eq!(caps, [96_000, 96_000, 96_000, 48_000, 48_000]);
        let caps = [0, 384, 480, 576, 9_999].map(|mib| for_disk(96_000, mib << 20));
        assert_eq!(caps, [96_000, 96_000, 48_000, 0, 0]);
    }

    #[test]
    fn slow_certificates_lower_the_cap_and_a_queue_lowers_it_further_but_distance_does_not() {
        let cap = |[proposed, ordered, certified, before]: [i64; 4]| {
            let [proposed, ordered] = [proposed, ordered].map(Some);
            let at = |ms| Stages { proposed, ordered, certified: Some(ms), ..Stages::default() };
            for_quorum(96_000, 600, 48_000, at(certified), at(before))
        };
        assert_eq!(cap([100, 300, 400, 400]), 96_000);
        assert_eq!(cap([500, 1_500, 2_000, 2_000]), 96_000);
        assert_eq!(cap([100, 300, 1_100, 400]), 36_000);
        assert_eq!(cap([100, 300, 1_300, 1_100]), 24_000);
    }
}
