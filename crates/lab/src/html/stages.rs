//! Where each tick's time went, at the median witness.

use std::{collections::BTreeMap, fs, path::Path};

use hollowmere_protocol::Tick;
use hollowmere_witness::Stages;

use super::plot::Line;
use crate::{check::TickPoint, run};

type Reading = fn(&Stages) -> Option<i64>;

/// When each stage ended. One that ran in the shadow of an earlier one adds nothing to the tick.
const ENDS: [(&str, Reading); 7] = [
    ("propose", |stages| stages.proposed),
    ("order", |stages| stages.ordered),
    ("execute and hash", |stages| stages.executed),
    ("compare", |stages| stages.compared),
    ("sign and sync", |stages| stages.attested),
    ("certify", |stages| stages.certified),
    ("save", |stages| stages.saved),
];

const DURATIONS: [(&str, Reading); 3] = [
    ("spread", |stages| stages.spread_ms),
    ("check", |stages| stages.check_ms),
    ("execute and hash", |stages| Some(stages.executed? - stages.executing?)),
];

pub struct Timings(BTreeMap<Tick, Vec<Stages>>);

impl Timings {
    pub fn read(dir: &Path) -> Self {
        let mut by_tick = BTreeMap::<_, Vec<_>>::new();
        for path in run::witness_files(dir, run::STAGES) {
            let text = fs::read_to_string(path).unwrap_or_default();
            for (tick, stages) in text.lines().filter_map(|line| serde_json::from_str(line).ok()) {
                by_tick.entry(tick).or_default().push(stages);
            }
        }
        Self(by_tick)
    }

    /// Among the witnesses that took part in the tick, and did not fetch it later.
    fn median(&self, tick: Tick, reading: Reading) -> Option<f64> {
        let took_part = self.0.get(&tick)?.iter().filter(|stages| stages.ordered.is_some());
        let mut values: Vec<_> = took_part.filter_map(reading).collect();
        values.sort_unstable();
        values.get(values.len() / 2).map(|&ms| ms as f64)
    }

    /// What each stage added to each tick, from its boundary until the median player had verified it.
    pub fn added(&self, ticks: &[TickPoint]) -> Vec<Line> {
        let names = ENDS.iter().map(|(name, _)| *name).chain(["deliver"]);
        let mut lines: Vec<_> = names.map(|name| Line::new(name, [])).collect();
        for point in ticks.iter().filter(|point| self.0.contains_key(&point.tick)) {
            let ends = ENDS.iter().map(|(_, end)| self.median(point.tick, *end));
            let mut so_far = 0.0;
            for (line, end) in
                lines.iter_mut().zip(ends.chain([point.players_p50_ms.map(|ms| ms as f64)]))
            {
                let end = end.unwrap_or(0.0).max(so_far);
                line.points.push((point.at_s, end - so_far));
                so_far = end;
            }
        }
        lines
    }

    /// How long the work took that should stay in the shadow of the network.
    pub fn work(&self, ticks: &[TickPoint]) -> Vec<Line> {
        let line = |&(name, duration): &(&str, Reading)| {
            Line::new(
                name,
                ticks
                    .iter()
                    .filter_map(|point| Some((point.at_s, self.median(point.tick, duration)?))),
            )
        };
        DURATIONS.iter().map(line).collect()
    }
}
