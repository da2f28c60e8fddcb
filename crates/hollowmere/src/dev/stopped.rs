//! Tells a game's author what is wrong with the rules: why a witness has stopped signing, which call
//! failed or does not end, and when an edit no longer fits the world.

use std::{collections::BTreeSet, time::Duration};

use hollowmere_witness::PhaseLabel;

use super::{Controls, say};

const PAUSE: Duration = Duration::from_secs(1);
const EDITED: &str = "These rules no longer fit this world: they give another result for a tick that it \
    has certified. Undo the edit, make it a new version of the rules, or delete the world's folder.";

/// Runs for ever.
pub async fn show(controls: &Controls) {
    let mut shown = BTreeSet::new();
    loop {
        tokio::time::sleep(PAUSE).await;
        let (mut lines, mut phases) = (Vec::new(), Vec::new());
        for (witness, report) in controls.reports().await {
            lines.extend(report.faults.iter().map(|fault| format!("A bug in the rules: {fault}")));
            lines.extend(match &report.status.phase {
                PhaseLabel::Stopped(why) => {
                    Some(format!("{} has stopped signing: {why}", witness.name))
                }
                PhaseLabel::Stuck(why) => Some(format!("Stuck: {why}")),
                _ => None,
            });
            phases.push(report.status.phase);
        }
        // With nobody left to repair it from, a divergence is no fault of one machine.
        if !phases.is_empty() && phases.iter().all(|phase| *phase == PhaseLabel::Diverged) {
            lines.push(EDITED.into());
        }
        lines.into_iter().filter(|line| shown.insert(line.clone())).for_each(say);
    }
}
