//! Whether a replica that is behind gains on the world, for its operator.

use crate::NoGain;
use hollowmere_host::time::Instant;
use std::time::Duration;

pub const SPAN: Duration = Duration::from_secs(30);
/// So many ticks come and go with a stall, and are neither a gap nor a gain.
const SLACK_TICKS: u64 = 2;

#[derive(Default)]
pub struct Gaining {
    /// When the span began, and how many ticks were lacking then.
    began: Option<(Instant, u64)>,
    execute_ms: u64,
    verdict: Option<NoGain>,
}

impl Gaining {
    pub fn handle_executed(&mut self, ms: u32) {
        self.execute_ms += u64::from(ms);
    }

    /// The verdict on the last whole span. `behind` counts the certified ticks that are not executed.
    pub fn poll(&mut self, behind: u64, now: Instant) -> Option<NoGain> {
        match self.began {
            _ if behind <= SLACK_TICKS => *self = Self::default(),
            Some((at, _)) if now < at + SPAN => {}
            began => {
                let lost = began.filter(|&(_, before)| behind + SLACK_TICKS >= before);
                let percent = |(at, _)| 100 * self.execute_ms / (now.as_ms() - Instant::as_ms(at));
                let verdict =
                    lost.map(|it| NoGain { behind, executing_percent: percent(it).min(100) });
                *self = Self { began: Some((now, behind)), execute_ms: 0, verdict };
            }
        }
        self.verdict.map(|verdict| NoGain { behind, ..verdict })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_span_without_a_gain_counts_and_drawing_level_ends_it() {
        let mut gaining = Gaining::default();
        let verdicts = [100, 90, 89, 60, 70, 2].into_iter().zip(0..).map(|(behind, span)| {
            gaining.handle_executed(27_000);
            gaining.poll(behind, Instant::default() + SPAN * span).map(|it| it.executing_percent)
        });
        assert_eq!(Vec::from_iter(verdicts), [None, None, Some(90), None, Some(90), None]);
    }
}
