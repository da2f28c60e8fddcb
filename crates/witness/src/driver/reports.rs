//! Writes incidents to their files.

use crate::{Config, replica::Incident};
use hollowmere_host::{Runtime, blocking};
use hollowmere_state::Disk;
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// The reports that bind the next run, and that the disk has not taken yet. They outlast a run.
#[derive(Clone, Default)]
pub struct Findings {
    texts: Arc<Mutex<BTreeMap<String, String>>>,
    /// Apart from `texts`, so that a disk that hangs holds up nobody who has a finding.
    writing: Arc<Mutex<()>>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.texts.lock().is_empty()
    }

    /// No run may begin until this succeeds, since it would not know them.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let _turn = self.writing.lock();
        let texts = self.texts.lock().clone();
        texts.iter().try_for_each(|(name, text)| write(disk, name, text))?;
        self.texts.lock().retain(|name, text| texts.get(name) != Some(text));
        Ok(())
    }
}

/// A finding is tried until it is written. Any other report is for the operator, and is tried once.
pub fn record(context: &impl Runtime, config: &Config, findings: &Findings, incident: Incident) {
    let Config { disk, game, founding, .. } = config.clone();
    let name = incident.file_name();
    let is_finding = matches!(incident, Incident::Unstable(_) | Incident::SplitVote(_));
    let text = move || format!("{:#}\n", incident.to_json(game, &founding));
    if !is_finding {
        return drop(blocking(context, move || write(&*disk, &name, &text())));
    }
    findings.texts.lock().insert(name, text());
    let findings = findings.clone();
    let write = move || findings.write(&*disk);
    context.child("findings").spawn(|context| async move {
        while let Ok(Err(_)) = blocking(&context, write.clone()).await {
            context.sleep(RETRY_PAUSE).await;
        }
    });
}

pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Option<Vec<u8>>> {
    let Some((_, length)) = disk.list()?.into_iter().find(|(it, _)| it == name) else {
        return Ok(None);
    };
    let mut bytes = vec![0; length as usize];
    disk.read(name, 0, &mut bytes).map(|()| Some(bytes))
}

pub fn write(disk: &dyn Disk, name: &str, text: &str) -> io::Result<()> {
    let new = format!("{name}.new");
    let _ = disk.remove(&new);
    disk.write(&new, 0, text.as_bytes())
        .and_then(|()| disk.sync(&new))
        .and_then(|()| disk.rename(&new, name))
        .inspect_err(|error| tracing::warn!(%error, name, "a report could not be written"))
}
