//! Writes incidents to their files.

mod spares;

use super::Error;
use crate::{
    Config,
    replica::{Incident, SplitVote},
};
use hollowmere_host::{Runtime, blocking};
use hollowmere_state::Disk;
use parking_lot::Mutex;
use spares::Spare;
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
    fn is_empty(&self) -> bool {
        self.texts.lock().is_empty()
    }

    /// Gives the state folder every finding of earlier runs and processes. No run may begin before that.
    pub async fn restore(&self, context: &impl Runtime, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        for spare in Spare::UNWRITTEN {
            self.add_earlier(spare.read(context).await.map_err(Error::Notes)?);
        }
        // A spare that cannot be read matters only beside a damaged note.
        if let Some(spare) = Spare::LastSplitVote.read(context).await.transpose() {
            let disk = disk.clone();
            if super::blocking(context, move || has_damaged_split_vote(&*disk)).await? {
                self.add_earlier(Some(spare.map_err(Error::Notes)?));
            }
        }
        if !self.is_empty() {
            self.write_out(context, disk).await?;
            for spare in Spare::UNWRITTEN {
                spare.remove(context).await.map_err(Error::Notes)?;
            }
        }
        Ok(())
    }

    fn add_earlier(&self, finding: Option<(String, String)>) {
        if let Some((name, text)) = finding {
            self.texts.lock().entry(name).or_insert(text);
        }
    }

    /// Returns once the state folder has this finding. Meanwhile the log folder keeps it.
    async fn keep(&self, context: &impl Runtime, disk: &Arc<dyn Disk>, name: String, text: String) {
        let is_split = name == SplitVote::FILE_NAME;
        let spare = if is_split { Spare::UnwrittenSplitVote } else { Spare::UnwrittenUnstable };
        let mut has_spare = false;
        while self.write_out(context, disk).await.is_err() {
            has_spare = has_spare || spare.write(context, &name, &text).await.is_ok();
            context.sleep(RETRY_PAUSE).await;
        }
        let mut result = spare.remove(context).await;
        if is_split {
            result = result.and(Spare::LastSplitVote.write(context, &name, &text).await);
        }
        if let Err(error) = result {
            tracing::warn!(%error, name, "the log folder's copy of a report is out of date");
        }
    }

    async fn write_out(&self, context: &impl Runtime, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        let (findings, disk) = (self.clone(), disk.clone());
        Ok(super::blocking(context, move || findings.write(&*disk)).await??)
    }

    /// Two reports of one name would otherwise remove each other's unfinished file.
    fn write_report(&self, disk: &dyn Disk, name: &str, text: &str) -> io::Result<()> {
        let _turn = self.writing.lock();
        write(disk, name, text)
    }

    fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let _turn = self.writing.lock();
        let texts = self.texts.lock().clone();
        texts.iter().try_for_each(|(name, text)| write(disk, name, text))?;
        self.texts.lock().retain(|name, text| texts.get(name) != Some(text));
        Ok(())
    }
}

/// A finding is tried until it is written. Any other report is for the operator, and is tried once.
pub fn record(context: &impl Runtime, config: &Config, findings: &Findings, incident: Incident) {
    let Config { disk, rulebook, founding, .. } = config.clone();
    let name = incident.file_name();
    let is_finding = matches!(incident, Incident::Unstable(_) | Incident::SplitVote(_));
    let text = move || format!("{:#}\n", incident.to_json(rulebook, &founding));
    if !is_finding {
        let findings = findings.clone();
        return drop(blocking(context, move || findings.write_report(&*disk, &name, &text())));
    }
    let (findings, text) = (findings.clone(), text());
    findings.texts.lock().insert(name.clone(), text.clone());
    context.child("findings").spawn(|context| async move {
        findings.keep(&context, &disk, name, text).await;
    });
}

/// A note that cannot be read is left alone, and ends the run when it is recalled.
fn has_damaged_split_vote(disk: &dyn Disk) -> bool {
    let note = read(disk, SplitVote::FILE_NAME);
    matches!(note, Ok(Some(it)) if serde_json::from_slice::<SplitVote>(&it).is_err())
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

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Clock, Runner, deterministic};
    use std::fs;

    const NOTE: &str = r#"{"result":1}"#;

    async fn record_note(context: &impl Runtime, disk: &Arc<dyn Disk>) {
        let (findings, name) = (Findings::default(), SplitVote::FILE_NAME.to_owned());
        findings.texts.lock().insert(name.clone(), NOTE.into());
        findings.keep(context, disk, name, NOTE.into()).await;
    }

    #[test]
    fn a_finding_that_the_state_folder_refuses_outlasts_a_kill_but_not_its_deletion() {
        let home = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(hollowmere_state::Folder::open(home.path()).unwrap());
        let note = home.path().join(SplitVote::FILE_NAME);
        let obstacle = note.with_extension("json.new");
        fs::create_dir(&obstacle).unwrap();
        deterministic::Runner::default().start(async |context| {
            commonware_macros::select! {
                () = record_note(&context, &disk) => panic!("the folder took the note"),
                () = context.sleep(3 * RETRY_PAUSE) => {},
            }
            assert!(Findings::default().restore(&context, &disk).await.is_err());
            fs::remove_dir(obstacle).unwrap();
            Findings::default().restore(&context, &disk).await.unwrap();
            assert_eq!(fs::read_to_string(&note).unwrap(), NOTE);
            fs::remove_file(&note).unwrap();
            Findings::default().restore(&context, &disk).await.unwrap();
            assert!(!note.exists());
        });
    }

    #[test]
    fn reports_of_one_name_that_are_written_at_once_all_succeed() {
        let home = tempfile::tempdir().unwrap();
        let disk = hollowmere_state::Folder::open(home.path()).unwrap();
        let findings = Findings::default();
        let write = || (0..50).try_for_each(|_| findings.write_report(&disk, "fork.json", NOTE));
        std::thread::scope(|scope| {
            let writers = [(); 4].map(|()| scope.spawn(write));
            writers.into_iter().for_each(|writer| writer.join().unwrap().unwrap());
        });
        assert_eq!(fs::read_to_string(home.path().join("fork.json")).unwrap(), NOTE);
    }

    #[test]
    fn a_damaged_note_of_a_split_vote_is_mended() {
        let home = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(hollowmere_state::Folder::open(home.path()).unwrap());
        let note = home.path().join(SplitVote::FILE_NAME);
        deterministic::Runner::default().start(async |context| {
            record_note(&context, &disk).await;
            fs::write(&note, "{").unwrap();
            Findings::default().restore(&context, &disk).await.unwrap();
            assert_eq!(fs::read_to_string(&note).unwrap(), NOTE);
        });
    }
}
