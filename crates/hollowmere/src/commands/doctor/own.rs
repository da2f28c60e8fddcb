//! The doctor's look at this node itself: whether it would start, how it is doing, and its archive.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use anyhow::Context;
use hollowmere_history::whole_through;
use hollowmere_protocol::{Founding, Hash};
use hollowmere_witness::PhaseLabel;
use tokio::time::timeout;

use super::{Finding, patiently};
use crate::{
    admin::{explain, stands_still},
    commands::{local_http, status},
    node::{
        bugs,
        config::{Config, local_url},
        folder::{self, Label, Mounts, foreign},
        key_file,
        key_note::NoteFile,
    },
    remote::Remotes,
};

/// The node answers within 2 s, however large its archive is.
const SURVEY_PATIENCE: Duration = Duration::from_secs(5);

pub(super) async fn check_node(config: &Config, founding: &Founding) -> Finding {
    let world = founding.id();
    if let Err(error) = patiently(config, move |config| check_start(config, world)).await {
        return Finding::Bad(format!("{error:#}"));
    }
    let url = local_url(config.listen_admin);
    let report = match status::fetch(&url).await {
        Ok(report) => report,
        Err(error) if error.is::<serde_json::Error>() => return Finding::Doubt(error.to_string()),
        Err(_) => return Finding::Doubt(format!("it does not answer at {url}; start it")),
    };
    if report.world != founding.id() {
        return Finding::Bad(format!("another world's node has {url}; change `listen_admin`"));
    }
    if let Some((kind, remote)) = report.dialled().find(|(_, it)| !it.has_link) {
        let advice = "start it, see whether the line `urls` names it, and open its `listen_followers` for UDP";
        return Finding::Bad(format!("it has no link to the {kind} {}; {advice}", remote.url));
    }
    if let Some(error) = report.status.disk_error() {
        return Finding::Bad(error);
    }
    let (phase, meaning) = explain(&report.status.phase);
    let text = format!("it is {phase}: {meaning}");
    match report.status.phase {
        PhaseLabel::Twin | PhaseLabel::Stalled | PhaseLabel::LeftOut => Finding::Bad(text),
        _ if stands_still(&report.status) => Finding::Bad(text),
        PhaseLabel::Signing | PhaseLabel::Following => Finding::Good(text),
        _ => Finding::Doubt(text),
    }
}

/// For a sentry, which cannot call its witness.
pub(super) async fn check_witness_link(config: &Config) -> Finding {
    match status::fetch(&local_url(config.listen_admin)).await {
        Ok(report) if report.sources.iter().all(|it| it.has_link) => {
            Finding::Good("its witness is linked".into())
        }
        Ok(_) => Finding::Bad(
            "its witness has not called; name this sentry's URL in the witness's `sentries`, and open \
             `listen_followers` for UDP".into(),
        ),
        Err(_) => Finding::Doubt("its witness can call only once it runs".into()),
    }
}

/// The tick that is noted beside the key shows a restored log, unless the two were restored together.
pub(super) fn check_keys_disk(config: &Config) -> Option<Finding> {
    let beside = std::path::absolute(config.seal_beside(config.key.as_ref()?)).ok()?;
    let device = |folder: &Path| fs::metadata(folder).ok().map(|about| about.dev());
    Some(match device(beside.parent()?)? == device(&config.log_folder)? {
        true => Finding::Doubt(
            "its folder is on the log's device, so a restored snapshot of that would go unnoticed and \
             could fork the world; put `log_folder` on a disk of its own, or never restore this one"
                .into(),
        ),
        false => Finding::Good("its folder is on another device than the log".into()),
    })
}

pub(super) fn check_note_of_mounts(config: &Config) -> Option<Finding> {
    let text = "no folder off the log's disk takes a note of it, so a start without that disk would begin a \
                second log; let this user write to the key's folder or to that of the settings";
    (!Mounts::of(config).would_miss_the_logs_disk()).then(|| Finding::Doubt(text.into()))
}

/// What the next start would refuse.
fn check_start(config: &Config, world: Hash) -> anyhow::Result<()> {
    config.refuse_an_index_on_a_witness()?;
    config.page.as_deref().map(crate::page::Page::read).transpose()?;
    bugs::refuse_to_start_after_one(&config.log_folder)?;
    let key = config.key.as_deref().map(key_file::read).transpose()?;
    let key = key.map(|key| key.ed25519().public());
    Label::log(world, key).check(&config.log_folder)?;
    if let Some((key, file)) = key.zip(config.key.as_ref()) {
        crate::node::mark::check(&config.mark_folder, world, key)?;
        Mounts::of(config).check_the_keys_disk()?;
        NoteFile::of_readable_tick(&config.seal_beside(file), world, key)?;
    }
    Label::state(world).check(&config.state_folder)?;
    foreign::find(&config.log_folder)?;
    for folder in [&config.log_folder, &config.state_folder] {
        check_place(config, folder)?;
        let files = folder::files_in(folder);
        check_writable(if files.exists() { &files } else { folder })?;
    }
    Ok(())
}

/// A bucket is judged by the running node alone, which has the credentials.
pub(super) async fn check_archive(config: &Config) -> Finding {
    if let Err(error) = hollowmere_history::Archive::check_location(&config.archive) {
        return Finding::Bad(error.to_string());
    }
    let check = |config: &Config| {
        let Some(folder) = config.archive_folder() else { return Ok(()) };
        check_place(config, folder).and_then(|()| check_writable(folder))
    };
    if let Err(error) = patiently(config, check).await {
        return Finding::Bad(format!("{error:#}"));
    }
    let url = local_url(config.listen_admin) + "/metrics";
    let metrics = async { local_http()?.get(url).send().await?.text().await };
    let metrics = metrics.await.unwrap_or_default();
    let gauge = |name: &str| {
        let name = format!("hollowmere_history_{name} ");
        metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok())
    };
    match (gauge("archive_failing"), gauge("missing_ticks"), gauge("damaged_segments")) {
        (Some(1.0), ..) => {
            Finding::Bad("it fails or hangs; `hollowmere status` has the error".into())
        }
        (_, Some(0.0), Some(0.0)) => check_segments(config).await,
        (_, Some(missing), Some(damaged)) => Finding::Doubt(format!(
            "{missing} ticks and {damaged} damaged segments are still to be fetched from peers"
        )),
        _ => Finding::Doubt("no running node has listed it yet".into()),
    }
}

/// A listing shows only names, and a file may be half a copy. The question makes the node read and sync
/// each segment that it has not written or checked itself.
async fn check_segments(config: &Config) -> Finding {
    let ask = async {
        let saved = status::fetch(&local_url(config.listen_admin)).await.ok()?.status.saved;
        let node = Remotes::new([local_url(config.listen_public)]).ok()?.peers();
        Some((saved, whole_through(&node, 0).await?))
    };
    match timeout(SURVEY_PATIENCE, ask).await.ok().flatten() {
        Some((saved, whole)) if whole >= saved => Finding::Good("history is whole".into()),
        Some((_, whole)) => Finding::Doubt(format!(
            "every tick is listed, but those after tick {whole} are still being checked; ask again, and \
             keep any other copy until then"
        )),
        None => Finding::Doubt(
            "every tick is listed, but `listen_public` does not say which are sound".into(),
        ),
    }
}

fn check_place(config: &Config, folder: &Path) -> anyhow::Result<()> {
    let mounts = Mounts::of(config);
    mounts.check(folder)?;
    mounts.make(folder).with_context(|| cannot_write(folder)).map(drop)
}

/// Asks the kernel and writes nothing, since the times of a log's folders are evidence of a restore.
fn check_writable(folder: &Path) -> anyhow::Result<()> {
    rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).with_context(|| cannot_write(folder))
}

fn cannot_write(folder: &Path) -> String {
    format!("cannot write to {}; mend its disk or its owner", folder.display())
}
