//! Keeps old builds off the log of a world that has the corrected counting. They would go on counting
//! the first way, and a quorum of them could certify a tick that no new build can replay.

use super::folder::Label;
use hollowmere_governance::counting::Counting;
use hollowmere_witness::{Handle, Recent};
use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_secs(10);

pub async fn bar(handle: &Handle, log_folder: &Path) -> Infallible {
    let is_corrected = |recent: &Arc<Recent>| {
        recent.newest().is_some_and(|newest| Counting::of(&newest.world).is_corrected())
    };
    if handle.watch().wait_for(is_corrected).await.is_ok() {
        loop {
            let folder = log_folder.to_owned();
            let written = tokio::task::spawn_blocking(move || Label::bar_old_builds(&folder)).await;
            let Ok(Err(error)) = written else { break };
            tracing::warn!(%error, "cannot label the log against old builds; trying again");
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
    std::future::pending().await
}
