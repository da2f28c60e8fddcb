//! Makes each edit of the rules the world's, by the same vote and upload as in any other world.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use futures::future::join_all;
use hollowmere_governance::amendment::Amendment;
use hollowmere_protocol::Tick;

use super::{Controls, say, source::Source};
use crate::{admin::Report, candidate::Candidate, commands::amend::propose, node::config};

/// From the newest tick that is known here: the vote, the first chunk, and the last one's certificate.
const VOTE_TICKS: u64 = 6;
/// About what a witness of a dev world uploads.
const BYTES_PER_TICK: u32 = 100_000;
const POLL: Duration = Duration::from_millis(100);

pub struct Edits<'a> {
    pub controls: &'a Controls,
    pub folder: &'a Path,
    /// The version to stay at, if not the module's newest.
    pub version: Option<u32>,
}

impl Edits<'_> {
    /// Runs for ever. `first` is what the source gave at the start.
    pub async fn follow(&self, mut source: Source, first: Candidate) {
        let (mut built, mut since) = (Ok(first), Instant::now());
        loop {
            let adopted = async { anyhow::Ok((self.adopt(built?).await?, since.elapsed())) };
            match adopted.await {
                Ok((Some(rules), took)) => {
                    say(format!("{rules}, after {:.1} s.", took.as_secs_f32()))
                }
                Ok((None, _)) => {}
                Err(error) => say(format!("The old rules stay: {error:#}")),
            }
            source.edited().await;
            since = Instant::now();
            built = source.build().await;
        }
    }

    /// Votes until the module is in force, and says from when. `None` if it was in force already.
    async fn adopt(&self, module: Candidate) -> anyhow::Result<Option<String>> {
        let founding = &self.controls.founding;
        let wanted = self.version.unwrap_or(module.module.about().version_newest);
        let upload_ticks = module.name.length.div_ceil(BYTES_PER_TICK);
        let (mut lead, mut voted_for) = (VOTE_TICKS + u64::from(upload_ticks), None::<Tick>);
        loop {
            let report = self.report_after(voted_for).await;
            let version = module.version_in(founding, Some(wanted.max(report.rules_version)))?;
            if (report.modules.in_force, report.rules_version) == (Some(module.name), version) {
                let hash = module.name.hash;
                let from = |tick| {
                    format!(
                        "The edit is in force from tick {tick}, as version {version}, module {hash:.16}"
                    )
                };
                return Ok(voted_for.map(from));
            }
            let first_tick = report.status.saved + lead + u64::from(founding.notice_ticks);
            self.vote(&module, Amendment { version, first_tick, tick_work: 0 }).await;
            // A vote or an upload that came too late is void, but the bytes stay.
            (voted_for, lead) = (Some(first_tick), lead + 2);
        }
    }

    async fn vote(&self, module: &Candidate, amendment: Amendment) {
        let witnesses = self.controls.witnesses.lock().await.view();
        let votes = witnesses.iter().filter(|witness| witness.running).map(|witness| {
            let config = Some(self.folder.join(&witness.name).join(config::FILE_NAME));
            propose(config::Args { config, ..Default::default() }, &module.wasm, amendment)
        });
        let votes = join_all(votes).await;
        let quorum = self.controls.founding.committees.newest().quorum();
        if votes.iter().flatten().count() < quorum {
            let why = votes.into_iter().find_map(Result::err).map(|error| format!("{error:#}"));
            say(format!("The edit waits: {}", why.as_deref().unwrap_or("too few witnesses run")));
        }
    }

    /// The newest, once that tick is certified and no module is being uploaded.
    async fn report_after(&self, tick: Option<Tick>) -> Report {
        loop {
            let reports = self.controls.reports().await.into_iter().map(|(_, report)| report);
            if let Some(report) = reports.max_by_key(|report| report.status.saved)
                && report.status.saved >= tick.unwrap_or(Tick(1))
                && report.modules.upload.is_none()
            {
                return report;
            }
            tokio::time::sleep(POLL).await;
        }
    }
}
