//! A witness's log and memory must level off under a steady load.

use std::collections::BTreeSet;

use crate::{
    run::Usage,
    schedule::FaultLog,
    workload::{Harm, Workload},
};

/// A shorter phase may be spent filling what is bounded.
const PHASE_MS_MIN: u64 = 100_000;

type Figure = fn(&Usage) -> f64;
/// With the megabytes by which each may rise in every quarter of a phase: a segment, and a cache.
const FIGURES: [(&str, Figure, f64); 2] =
    [("log", |it| it.log_mb, 17.0), ("memory", |it| it.rss_mb, 200.0)];

/// Each log or memory whose low point rose twice in the last three quarters of a long phase, in words.
/// A witness that was itself harmed in the phase may have been loading or catching up.
pub fn growths(
    workload: &Workload,
    start_ms: u64,
    faults: &FaultLog,
    usage: &[Usage],
) -> Vec<String> {
    let witnesses = BTreeSet::from_iter(usage.iter().map(|it| it.witness));
    let spans = workload.timeline().map(|(span, _)| start_ms + span.start..start_ms + span.end);
    let mut cases = Vec::new();
    for span in spans.filter(|span| span.end - span.start >= PHASE_MS_MIN) {
        let is_harmed = |&witness: &usize| {
            faults.faults_of(witness).any(|fault| {
                !matches!(fault.harm, Harm::Byzantine { .. })
                    && (span.start..span.end).contains(&fault.ended_ms.unwrap_or(fault.started_ms))
            })
        };
        for &witness in witnesses.iter().filter(|it| !is_harmed(it)) {
            let own =
                || usage.iter().filter(|it| it.witness == witness && span.contains(&it.at_ms));
            let quarter = |it: &Usage| (it.at_ms - span.start) * 4 / (span.end - span.start);
            for (name, figure, slack_mb) in FIGURES {
                let low = |at| own().filter(|it| quarter(it) == at).map(figure).reduce(f64::min);
                if let Some(lows) = (1..4).map(low).collect::<Option<Vec<_>>>()
                    && lows.windows(2).all(|pair| pair[1] > pair[0] + slack_mb)
                {
                    cases.push(format!("the {name} of witness {witness} went through {lows:?} MB"));
                }
            }
        }
    }
    cases
}

#[cfg(test)]
mod tests {
    use super::*;

    fn growths_of(log_mb: fn(u64) -> u64, rss_mb: fn(u64) -> u64) -> Vec<String> {
        let workload = "name = 'steady'\nseed = 1
            world = { witnesses = 4, citizens = 10, entities = 100, state_mb = 0 }
            phase = [{ for_s = 100, online = 1, actions_per_s = 1 }]";
        let sample = |s| Usage {
            at_ms: s * 1000,
            witness: 2,
            rss_mb: rss_mb(s) as f64,
            log_mb: log_mb(s) as f64,
            ..Usage::default()
        };
        let usage = Vec::from_iter((0..100).map(sample));
        growths(&workload.parse().unwrap(), 0, &FaultLog::default(), &usage)
    }

    #[test]
    fn a_log_or_memory_that_keeps_growing_fails_a_run() {
        let cases = growths_of(|s| 3 * s, |_| 400);
        assert_eq!(cases, ["the log of witness 2 went through [75.0, 150.0, 225.0] MB"]);
        assert!(growths_of(|_| 20, |s| 48 * s)[0].starts_with("the memory of witness 2"));
    }

    #[test]
    fn a_log_that_is_pruned_and_a_cache_that_fills_do_not() {
        assert!(growths_of(|s| 4 * (s % 40), |s| 48 * s.min(50)).is_empty());
    }
}
