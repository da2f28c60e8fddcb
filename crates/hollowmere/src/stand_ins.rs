//! A follower's source may have left for good, so a newcomer stands in for one that does not serve.
//!
//! A newcomer may cheat, and say that it is ready. So it stands in only while the follower keeps up
//! with the world, and only until the source that the operator named is back.

use std::time::Duration;

use futures::future::join_all;
use hollowmere_gateway::json;
use hollowmere_protocol::{Founding, keys::SecretKey};
use hollowmere_witness::{PhaseLabel, Status};
use tokio::time::{Instant, sleep, timeout};

use crate::remote::Remotes;

/// A status waits for a round of probes.
const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// How long a source has to show that it serves.
const TRIAL: Duration = Duration::from_secs(10);
const DIAL_PAUSE: Duration = Duration::from_secs(3);
const DOWNLOAD_BYTES_MIN: u64 = 1_000_000;
/// For so long a named source is not believed, once it has failed a trial.
const DISTRUST: Duration = Duration::from_secs(60);

/// Also keeps a link to each source. Runs for ever, on a Tokio runtime. `status` is the follower's own.
pub async fn choose(remotes: Remotes, founding: &Founding, status: impl Fn() -> Status) {
    let tending = (0..remotes.urls().len()).map(|remote| tend(&remotes, remote, founding, &status));
    // A source asks no follower who it is.
    let key = SecretKey::from_seed(&rand::random());
    tokio::select! {
        _ = join_all(tending) => {}
        never = remotes.keep_links((&key, founding.id()), DIAL_PAUSE, drop) => match never {},
    }
}

async fn tend(remotes: &Remotes, remote: usize, founding: &Founding, status: impl Fn() -> Status) {
    let (mut began, mut distrusted_until) = ((Instant::now(), status()), Instant::now());
    loop {
        sleep(PROBE_EVERY).await;
        if founding.committees.newcomers().next().is_none() {
            began = (Instant::now(), status());
            continue;
        }
        let has_named = remotes.is_asked_as_named(remote);
        if !has_named
            && Instant::now() >= distrusted_until
            && is_ready(remotes.status_as_named(remote)).await
        {
            remotes.restore(remote);
        } else if !is_ready(remotes.status(remote)).await {
            remotes.replace(remote, founding);
        } else if began.0.elapsed() < TRIAL {
            continue;
        } else if !was_served(&began.1, &status(), began.0.elapsed(), founding.tick_ms) {
            if has_named {
                distrusted_until = Instant::now() + DISTRUST;
            }
            remotes.replace(remote, founding);
        }
        began = (Instant::now(), status());
    }
}

async fn is_ready(status: impl Future<Output = Option<json::Status>>) -> bool {
    timeout(PATIENCE, status).await.ok().flatten().is_some_and(|status| status.ready)
}

/// A tick now and then is not enough, or a cheat could keep a follower ever further behind.
fn was_served(before: &Status, after: &Status, took: Duration, tick_ms: u32) -> bool {
    let fetched = |status: &Status| status.download.map_or(0, |download| download.fetched_bytes);
    matches!(after.phase, PhaseLabel::Opening | PhaseLabel::Following)
        || u128::from(after.saved.since(before.saved)) * u128::from(tick_ms) > took.as_millis()
        || fetched(after) >= fetched(before) + DOWNLOAD_BYTES_MIN
}
