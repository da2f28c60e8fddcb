//! Whether a follower's actions have a way to a lane, by what its sources have said.
//!
//! That a source takes actions is not enough, since it may be counting on this follower. So each source also says
//! how many hops it is from a lane, and a follower is one further than its nearest. In a ring that has lost
//! its last witness those numbers rise with each probe, until they are too high to count as a way.
//!
//! A source without a lease still takes actions, which outlast a short halt in its lane. But if the follower has a
//! lease, there is no halt: that source is cut off, and gets no actions while another has a lease. If that lasts, it is no way.

use std::time::Duration;
use tokio::time::Instant;

const HOPS_MAX: u8 = 16;
/// A source is cut off after so many, which take about 2 s. Fewer can come of a busy moment.
const DOUBTS_MAX: u8 = 8;
/// Between probes for [`HURRY`] after the way got longer, so that a ring soon counts to its end.
pub const PAUSE_MIN: Duration = Duration::from_millis(50);
const HURRY: Duration = Duration::from_secs(1);
/// Between probes of a follower, a source without a lease or one that has just admitted actions, and of anybody while
/// there is no way.
pub const PAUSE_SHORT: Duration = Duration::from_millis(250);
/// Between probes of the one witness that an idle follower counts on, so that both shut within a tick.
const PAUSE_WATCHFUL: Duration = Duration::from_millis(500);
/// A source that has given no answer for so long is no way. One late answer must not turn all players away.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const PAUSE_LONG: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Source {
    /// Whether the last request got an answer.
    answers: bool,
    /// When the first of the requests failed that have had no answer since.
    silent_since: Option<Instant>,
    /// Whether the last answer was that it takes actions, unless [`SILENCE_MAX`] has passed since.
    was_open: bool,
    hops: Option<u8>,
    has_lease: bool,
    /// How many probes in a row it had no lease while the follower had one.
    doubt_count: u8,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Undoubted,
    /// The source has no lease, and the follower has one.
    Doubted,
    CutOff,
}

pub struct Ways {
    /// The follower's own.
    pub has_lease: bool,
    sources: Vec<Source>,
    lengthened_at: Option<Instant>,
    /// When the [watched](Self::watched) source last ceased to be a way.
    let_down_at: Option<Instant>,
}

impl Ways {
    pub fn new(count: usize) -> Self {
        let sources = vec![Source::default(); count];
        Self { has_lease: false, sources, lengthened_at: None, let_down_at: None }
    }

    /// `takes_actions` is `None` if the source did not answer.
    pub fn handle_answer(&mut self, remote: usize, takes_actions: Option<bool>, now: Instant) {
        let old = self.sources[remote];
        let answers = takes_actions.is_some();
        let silent_since = (!answers).then(|| old.silent_since.unwrap_or(now));
        let is_gone = silent_since.is_some_and(|since| now >= since + SILENCE_MAX);
        let was_open = takes_actions.unwrap_or(old.was_open && !is_gone);
        self.set(remote, Source { answers, silent_since, was_open, ..old }, now);
    }

    pub fn handle_hops(
        &mut self,
        remote: usize,
        (hops, has_lease): (Option<u8>, bool),
        now: Instant,
    ) {
        let old = self.sources[remote];
        let is_doubted = self.has_lease && !has_lease;
        let doubt_count = if is_doubted { old.doubt_count.saturating_add(1) } else { 0 };
        self.set(remote, Source { hops, has_lease, doubt_count, ..old }, now);
    }

    pub fn is_up(&self, remote: usize) -> bool {
        self.sources[remote].answers && self.sources[remote].was_open
    }

    fn is_any_up(&self) -> bool {
        (0..self.sources.len()).any(|remote| self.is_up(remote))
    }

    /// Whether the source's lane leads into ticks, by what it has said of its lease.
    pub fn reach(&self, remote: usize) -> Reach {
        match self.sources[remote].doubt_count {
            0 => Reach::Undoubted,
            DOUBTS_MAX.. => Reach::CutOff,
            _ => Reach::Doubted,
        }
    }

    /// The first witness that is a way. While there is one, the door stays open whatever the others say.
    fn watched(&self) -> Option<usize> {
        let is_lane = |it: &Source| it.hops == Some(0) && it.has_lease;
        (0..self.sources.len()).find(|&remote| self.is_up(remote) && is_lane(&self.sources[remote]))
    }

    pub fn is_worth_a_batch(&self, remote: usize) -> bool {
        let is_current = |remote| self.is_up(remote) && self.sources[remote].has_lease;
        let is_passed_over = || self.has_lease && (0..self.sources.len()).any(is_current);
        is_current(remote) || self.is_up(remote) && !is_passed_over()
    }

    /// A short silence counts as a way only while no source says anything.
    pub fn hops(&self) -> Option<u8> {
        let is_only_silence = self.sources.iter().all(|it| !it.answers);
        let open = self.sources.iter().filter(|it| it.was_open && (it.answers || is_only_silence));
        let nearest =
            open.filter(|it| it.doubt_count < DOUBTS_MAX).filter_map(|it| it.hops).min()?;
        (nearest < HOPS_MAX).then(|| nearest + 1)
    }

    pub fn probe_pause(&self, remote: usize, now: Instant) -> Duration {
        let Source { hops, has_lease, .. } = self.sources[remote];
        if self.lengthened_at.is_some_and(|at| now < at + HURRY) {
            PAUSE_MIN
        } else if self.hops().is_none()
            || !self.is_any_up()
            || self.let_down_at.is_some_and(|at| now < at + PAUSE_SHORT)
            || self.is_up(remote) && (hops != Some(0) || !has_lease)
        {
            PAUSE_SHORT
        } else if self.watched() == Some(remote) {
            PAUSE_WATCHFUL
        } else {
            PAUSE_LONG
        }
    }

    fn set(&mut self, remote: usize, source: Source, now: Instant) {
        let (before, was_watched) = (self.hops(), self.watched() == Some(remote));
        self.sources[remote] = source;
        if was_watched && self.watched() != Some(remote) {
            self.let_down_at = Some(now);
        }
        if before.is_some() && self.hops() > before {
            self.lengthened_at = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beside(hops: &[u8], now: Instant) -> Ways {
        let mut ways = Ways::new(hops.len());
        for (remote, &hops) in hops.iter().enumerate() {
            ways.handle_answer(remote, Some(true), now);
            ways.handle_hops(remote, (Some(hops), true), now);
        }
        ways
    }

    #[test]
    fn a_source_that_claims_to_be_far_shuts_no_other_way() {
        assert_eq!(beside(&[u8::MAX, 2], Instant::now()).hops(), Some(3));
        assert_eq!(beside(&[u8::MAX], Instant::now()).hops(), None);
    }

    #[test]
    fn a_source_that_is_cut_off_gets_no_actions_but_a_claim_of_a_lease_in_a_halt_gains_none() {
        let now = Instant::now();
        let mut ways = beside(&[0, 0], now);
        let chosen = |ways: &Ways| [0, 1].map(|remote| ways.is_worth_a_batch(remote));
        ways.handle_hops(1, (Some(0), false), now);
        assert_eq!(chosen(&ways), [true, true]);
        ways.has_lease = true;
        assert_eq!(chosen(&ways), [true, false]);
        ways.handle_answer(0, None, now);
        assert_eq!(chosen(&ways), [false, true]);
    }

    #[test]
    fn a_follower_shuts_if_its_only_open_source_stays_cut_off_but_not_in_a_halt() {
        let now = Instant::now();
        let mut ways = beside(&[0], now);
        for (has_lease, hops) in [(false, Some(1)), (true, None)] {
            ways.has_lease = has_lease;
            for _ in 0..DOUBTS_MAX {
                assert_eq!(ways.hops(), Some(1));
                ways.handle_hops(0, (Some(0), false), now);
            }
            assert_eq!(ways.hops(), hops);
        }
        ways.handle_hops(0, (Some(0), true), now);
        assert_eq!(ways.hops(), Some(1));
    }

    #[test]
    fn an_idle_follower_shuts_within_a_tick_of_its_witnesses() {
        for count in [1, 64] {
            let shut_at = Instant::now();
            let (mut ways, mut now) = (beside(&vec![0; count], shut_at), shut_at);
            let mut probed_at = vec![shut_at; count];
            while ways.hops().is_some() {
                now += PAUSE_MIN;
                for (remote, probed_at) in probed_at.iter_mut().enumerate() {
                    if now >= *probed_at + ways.probe_pause(remote, now) {
                        *probed_at = now;
                        ways.handle_answer(remote, Some(false), now);
                    }
                }
            }
            assert!(now - shut_at <= Duration::from_millis(600), "the follower is still ready");
        }
    }

    #[test]
    fn a_follower_bears_a_short_silence_of_its_only_source_and_shuts_in_a_long_one() {
        let now = Instant::now();
        let mut ways = beside(&[0], now);
        let silences =
            [(0, None), (1_900, None), (1_950, Some(true)), (2_000, None), (4_000, None)];
        let hops = silences.map(|(ms, takes_actions)| {
            ways.handle_answer(0, takes_actions, now + Duration::from_millis(ms));
            ways.hops().is_some()
        });
        assert_eq!(hops, [true, true, true, true, false]);
    }

    #[test]
    fn a_silent_source_counts_only_while_no_other_says_anything() {
        let now = Instant::now();
        let mut ways = beside(&[0, 5], now);
        ways.handle_answer(0, None, now);
        assert_eq!((ways.hops(), ways.probe_pause(0, now)), (Some(6), PAUSE_MIN));
        ways.handle_answer(1, None, now);
        assert_eq!((ways.hops(), ways.probe_pause(0, now + HURRY)), (Some(1), PAUSE_SHORT));
        ways.handle_answer(1, Some(false), now);
        assert_eq!(ways.hops(), None);
    }
}
