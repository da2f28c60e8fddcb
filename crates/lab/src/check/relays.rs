//! What the relays of a trial used, and how soon one served again after a restart.

use std::path::Path;

use anyhow::Result;

use super::{RelayRestart, Report, join::busiest};
use crate::{
    bots::Plan,
    run::{self, RelayRecords, read_json},
};

pub fn add_to(report: &mut Report, plan: &Plan, dir: &Path) -> Result<()> {
    let mut all = RelayRecords::default();
    for relay in plan.workload.relays() {
        let path = run::relay_folder(dir, relay).join(run::RELAY_RECORDS);
        if path.exists() {
            let RelayRecords { starts, usage } = read_json(&path)?;
            all.starts.extend(starts);
            all.usage.extend(usage);
        }
    }
    for (phase, at) in report.phases.iter_mut().zip(0..).filter(|_| !all.usage.is_empty()) {
        phase.relay = plan.span(at).map(|span| busiest(&all.usage, span));
        for row in &mut phase.gateways {
            let own = all.usage.iter().filter(|it| it.witness == usize::from(row.gateway));
            row.relay = plan.span(at).map(|span| busiest(&Vec::from_iter(own.copied()), span));
        }
    }
    report.relay_restarts = all.starts.iter().filter_map(|it| RelayRestart::of(it, plan)).collect();
    Ok(())
}

impl RelayRestart {
    /// `None` for a start before the first phase.
    pub fn of(start: &run::RelayStart, plan: &Plan) -> Option<Self> {
        Some(Self {
            relay: start.relay,
            at_s: start.at_ms.checked_sub(plan.start_ms)? as f64 / 1000.0,
            serving_again_s: start.serving_ms.map(|ms| (ms - start.at_ms) as f64 / 1000.0),
        })
    }
}
