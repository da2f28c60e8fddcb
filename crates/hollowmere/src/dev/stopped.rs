//! Tells a game's author what is wrong with the rules: why a witness has stopped signing, which call
//! failed or does not end, and when an edit no longer fits the world.

use std::{collections::BTreeSet, time::Duration};

use hollowmere_witness::PhaseLabel;

use super::{Controls, say};
use crate::admin::Report;

const PAUSE: Duration = Duration::from_secs(1);
const EDITED: &str = "These rules no longer fit this world: they give another result for a tick that it \
    has certified. Undo the edit, make it a new version of the rules, or delete the world's folder.";

/// Runs for ever.
pub async fn show(controls: &Controls) {
    let client = reqwest::Client::builder().no_proxy().timeout(5 * PAUSE).build();
    let (client, mut shown) = (client.expect("the settings are sound"), BTreeSet::new());
    loop {
        tokio::time::sleep(PAUSE).await;
        let witnesses = controls.witnesses.lock().await.view();
        let (mut lines, mut phases) = (Vec::new(), Vec::new());
        for witness in witnesses {
            let url = format!("{}/status", witness.admin_url);
            // A witness that does not answer is starting, or was stopped on purpose.
            let Ok(answer) = client.get(url).send().await else { continue };
            let Ok(report) = answer.json::<Report>().await else { continue };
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
