//! Tells a game's author why a witness has stopped signing, as it does for nondeterministic rules.

use std::{collections::BTreeSet, time::Duration};

use hollowmere_witness::PhaseLabel;

use super::{Controls, say};
use crate::admin::Report;

const PAUSE: Duration = Duration::from_secs(1);

/// Runs for ever.
pub async fn show(controls: &Controls) {
    let client = reqwest::Client::builder().no_proxy().timeout(5 * PAUSE).build();
    let (client, mut shown) = (client.expect("the settings are sound"), BTreeSet::new());
    loop {
        tokio::time::sleep(PAUSE).await;
        let witnesses = controls.witnesses.lock().await.view();
        for witness in witnesses {
            let url = format!("{}/status", witness.admin_url);
            // A witness that does not answer is starting, or was stopped on purpose.
            if let Ok(answer) = client.get(url).send().await
                && let Ok(report) = answer.json::<Report>().await
                && let PhaseLabel::Stopped(reason) = report.status.phase
                && shown.insert((witness.id, reason.clone()))
            {
                say(format!("{} has stopped signing: {reason}", witness.name));
            }
        }
    }
}
